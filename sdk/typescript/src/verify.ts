import { createInvalidError } from "./errors.js";
import { hexToBytes } from "./protocol/bytes.js";
import { check } from "./protocol/check.js";
import { checkFormatVersion, decode, encode, FORMAT_VERSION } from "./protocol/codec.js";
import { verifyEvidence } from "./protocol/evidence.js";
import { countToleratedFaults, RecordProof, verifyRecordProof } from "./protocol/finality.js";
import { decodeGenesis, type Genesis } from "./protocol/genesis.js";
import { convertFromJson, convertToJson, countTokens, findMismatch, isContainer, parseJson } from "./protocol/json.js";
import { Log } from "./protocol/log.js";
import { LedgerRecord } from "./protocol/record.js";

const MAX_FILE_BYTES = 16 << 20;

/** A final ledger record and its proof. */
export interface ProvenRecord {
  record: LedgerRecord;
  proof: RecordProof;
}

/** A verified verdict or conviction. */
export interface VerdictFile extends ProvenRecord {
  /** The conviction on which a `convicted` verdict rests. */
  cause: ProvenRecord | undefined;
  /** The file proves finality only if at most so many validators are faulty. Without votes that can be 0. */
  toleratedFaultCount: number;
}

/** Validates genesis.json, given as text or as the object that a bundler imports. */
export function parseGenesis(source: string | object): Genesis {
  try {
    return decodeGenesis(typeof source === "string" ? source : JSON.stringify(source));
  } catch (error) {
    throw createInvalidError("genesis", error);
  }
}

/**
 * Verifies a verdict file offline: that its record is final on the ledger of `genesis`, that any
 * evidence convicts, and that every readable field agrees with the proven bytes.
 */
export async function verifyVerdictFile(genesis: Genesis, content: string | Uint8Array): Promise<VerdictFile> {
  try {
    check(content.length <= MAX_FILE_BYTES, `its size of ${content.length} exceeds the limit of ${MAX_FILE_BYTES} bytes`);
    return await verifyText(genesis, typeof content === "string" ? content : new TextDecoder("utf-8", { ignoreBOM: true }).decode(content));
  } catch (error) {
    throw createInvalidError("verdict file", error);
  }
}

async function verifyText(genesis: Genesis, text: string): Promise<VerdictFile> {
  const stated = parseJson(text);
  checkFormatVersion(stated.format_version);
  const [{ record, proof }, hasVotes] = await verifyRecord(genesis, stated);
  check(record.verdict ?? record.conviction, "the record is neither a verdict nor a conviction");
  const convictionIndex = record.verdict?.convictionIndex;
  const cause = stated.cause === undefined ? undefined : (await verifyRecord(genesis, stated.cause))[0];
  check((convictionIndex === undefined) === (cause === undefined), "cause must be present if and only if the verdict is convicted");
  const isNamedCause = cause?.record.conviction && cause.record.log === record.log && cause.proof.index === convictionIndex;
  check(!cause || isNamedCause, `cause is not the conviction at record index ${convictionIndex}`);

  const expected = convertToJson({ formatVersion: FORMAT_VERSION, record, proof, cause });
  const isEqual = (first: unknown, second: unknown) =>
    convertToJson(first) === convertToJson(second) && !isContainer(first) && !isContainer(second);
  const mismatch = findMismatch(stated, expected, isEqual) ?? findMismatch(expected, stated, isEqual);
  check(!mismatch, `field ${mismatch} differs from the record that the proof covers`);
  check(countTokens(text) === countTokens(JSON.stringify(expected)), "a field is repeated");
  return { record, proof, cause, toleratedFaultCount: countToleratedFaults(genesis, proof, hasVotes) };
}

/** Checks finality, and judges evidence again rather than trusting the validators with it. */
async function verifyRecord(genesis: Genesis, stated: unknown): Promise<[proven: ProvenRecord, hasVotes: boolean]> {
  check(isContainer(stated) && isContainer(stated.proof), "proof is missing");
  const proof = decode(RecordProof, encode(RecordProof, convertFromJson(stated.proof) as RecordProof));
  const hasVotes = await verifyRecordProof(genesis, proof);
  const record = decode(LedgerRecord, hexToBytes(proof.record));
  if (record.conviction) {
    const log = new Log(record.conviction.descriptor);
    const isOfDirectory = log.id === record.log && log.directoryId === new Log(genesis.log.descriptor).directoryId;
    check(isOfDirectory, "the conviction is not of a log of this genesis file's directory");
    await verifyEvidence(log, record.conviction.evidence);
  }
  return [{ record, proof }, hasVotes];
}
