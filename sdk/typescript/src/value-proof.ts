import { createInvalidError } from "./errors.js";
import { type Hex, hexToBytes } from "./protocol/bytes.js";
import { check } from "./protocol/check.js";
import { decode, encode, hash, optional, struct, trailing, versioned } from "./protocol/codec.js";
import { FinalityProof, RecordProof, verifyFinality, verifyRecordProof } from "./protocol/finality.js";
import { type Genesis, parseStartTime } from "./protocol/genesis.js";
import { buildStatement, hashBytes } from "./protocol/hash.js";
import { Checkpoint, Log, LogDescriptor } from "./protocol/log.js";
import { ProvenRanges, RangeProof } from "./protocol/merkle.js";
import { getObservedRecord, Observation, verifyObservation } from "./protocol/observation.js";
import { deriveNonce } from "./protocol/receipt.js";
import { LedgerRecord } from "./protocol/record.js";

const MAGIC = "tallyrod value proof\n";

/** What a proof must show. */
export interface ExpectedValue {
  key: string;
  value: Uint8Array;
  maxAgeMs: number;
  /** Accepts a proof of the fourth release, although a replaced key and the provider could forge one. Set it only if its origin is trusted. */
  allowUnsaved?: boolean;
}

/** A value that was current at or after `currentAt`, by the validators' clocks, in a saved log that the verdict of `epoch` calls consistent. */
export interface ProvenValue {
  version: number;
  signer: Hex;
  currentAt: Date;
  epoch: number;
}

/** Verifies a file from `tallyrod get --proof` offline. */
export async function verifyValueProof(genesis: Genesis, content: Uint8Array, expected: ExpectedValue): Promise<ProvenValue> {
  try {
    return await verifyContent(genesis, content, expected);
  } catch (error) {
    throw createInvalidError("value proof", error);
  }
}

async function verifyContent(genesis: Genesis, content: Uint8Array, expected: ExpectedValue): Promise<ProvenValue> {
  const { key, value, maxAgeMs } = expected;
  check(new TextDecoder().decode(content.subarray(0, MAGIC.length)) === MAGIC, "it is not a proof from 'tallyrod get --proof'");
  const ValueProof = struct({
    anchor: FinalityProof,
    salt: hash,
    view: optional(Checkpoint),
    descriptor: LogDescriptor,
    observation: Observation,
    auditProof: optional(RangeProof),
    verdictProof: RecordProof,
    progressProof: trailing(RecordProof),
  });
  const proof = decode(versioned(ValueProof), content.subarray(MAGIC.length));
  const { anchor, observation, auditProof } = proof;
  await verifyFinality(genesis, anchor);
  await verifyRecordProof(genesis, proof.verdictProof);
  const log = new Log(proof.descriptor);
  const { log: logId, verdict } = decode(LedgerRecord, hexToBytes(proof.verdictProof.record));
  check(verdict?.outcome === "consistent" && verdict.audited && logId === log.id, "the record is not a consistent verdict on the log");
  await verifyObservation(log, observation);
  const nonce = deriveNonce(hashBytes(buildStatement("value proof", proof.salt, encode(FinalityProof, anchor))), proof.view);
  check(observation.read?.nonce === nonce, "the nonce of the read does not contain the final block");
  const { size, root } = observation.checkpoint;
  check(auditProof && new ProvenRanges(auditProof, verdict.audited).getPrefixRoot(size) === root, "the read is not in the audited log");
  // A verdict also covers the entries that follow a withheld owner policy or deletion, which are not saved.
  if (proof.progressProof) {
    await verifyRecordProof(genesis, proof.progressProof);
    const { log: progressLogId, progress } = decode(LedgerRecord, hexToBytes(proof.progressProof.record));
    check(progress && progressLogId === log.id && progress.saved.size >= size, "no progress record shows that the read is saved");
  } else check(expected.allowUnsaved, "it has the format of the fourth release, which does not show that the value is saved");

  const record = getObservedRecord(observation);
  check(observation.key === key, `the proof is for key ${JSON.stringify(observation.key)}`);
  check(record?.valueHash === hashBytes(value), "the proof shows another value");
  const currentAt = new Date(parseStartTime(genesis.startTime) + anchor.header.slot * genesis.ledger.blockIntervalMs);
  check(Math.abs(Date.now() - currentAt.getTime()) <= maxAgeMs, `the value is proven current at ${currentAt.toISOString()}`);
  return { version: record.version, signer: record.signer, currentAt, epoch: verdict.epoch };
}
