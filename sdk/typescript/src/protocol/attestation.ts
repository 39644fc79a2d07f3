import { bytesToHex, type Hex } from "./bytes.js";
import { check } from "./check.js";
import {
  bool,
  boundedUint,
  encode,
  enumeration,
  hash,
  type Infer,
  list,
  merge,
  publicKey,
  refine,
  signature,
  struct,
  uint,
  versioned,
} from "./codec.js";
import { MAX_GROUP_SIZE } from "./configuration.js";
import { buildStatement, hashHex, hashLeaf, Prefix } from "./hash.js";
import { Checkpoint } from "./log.js";
import { BatchPath, computeBatchRoot, TreeHead } from "./merkle.js";
import { Observation } from "./observation.js";
import { MAX_VIEWS } from "./receipt.js";
import { type SeedKey, verifySignature } from "./signature.js";
import { Key } from "./write.js";

/** Limits of an attestation and of the receipts that may follow it. */
export const MAX_ATTESTED_OPERATIONS = 2 ** 24;
export const MAX_UPLOADED_RECEIPTS = 64;

const DIRECT_ATTESTATION_POSITION = 2;

/** One leaf of a client's operation log. The secret `salt` hides the key. */
export const Operation = versioned(struct({ isWrite: bool, key: Key, version: uint, valueHash: hash, head: TreeHead, salt: hash }));
export type Operation = Infer<typeof Operation>;

const UnsignedAttestation = versioned(
  struct({
    log: hash,
    client: publicKey,
    operations: refine(TreeHead, (head) => head.size <= MAX_ATTESTED_OPERATIONS, `size exceeds ${MAX_ATTESTED_OPERATIONS}`),
    rejectedCount: boundedUint(MAX_ATTESTED_OPERATIONS),
    views: list(Checkpoint, MAX_VIEWS),
  }),
);

/** A client's signed commitment to its operations since its previous attestation. */
export const Attestation = merge(UnsignedAttestation, struct({ signature }));
export type Attestation = Infer<typeof Attestation>;

/** Whether a view is on an aggregator's log. */
export const ViewStatus = enumeration(["matched", "unknown", "conflicting"]);
const ViewStatuses = list(ViewStatus, MAX_VIEWS);

/** An aggregator's promise to bundle an attestation in `epoch`, with its unproven opinion of each view. */
export const Acknowledgment = struct({
  epoch: uint,
  statuses: ViewStatuses,
  path: BatchPath,
  signature,
  requestsReceipts: bool,
  configurationSequence: uint,
});
export type Acknowledgment = Infer<typeof Acknowledgment>;

/** The response of `/v1/relay/attest`. `member` is an index in the client's group. */
export const RelayedAcknowledgments = list(struct({ member: uint, acknowledgment: Acknowledgment }), MAX_GROUP_SIZE);

/** Gives an aggregator the receipts behind an attestation whose views it could not match. */
export const ReceiptUpload = struct({ attestationHash: hash, observations: list(Observation, MAX_UPLOADED_RECEIPTS) });

/** Tells a client when to attest. */
export const EpochResponse = struct({ epoch: uint, msToBoundary: uint, configurationSequence: uint });
export type EpochResponse = Infer<typeof EpochResponse>;

const UnsignedTransaction = versioned(struct({ ledger: hash, log: hash, sender: publicKey, bodyPosition: uint, attestation: Attestation }));
const Transaction = merge(UnsignedTransaction, struct({ signature }));

/** Returns the attestation of `content` by `key`. */
export function signAttestation(content: Omit<Attestation, "client" | "signature">, key: SeedKey): Attestation {
  const unsigned = { ...content, client: key.publicKey };
  return { ...unsigned, signature: key.sign(buildStatement("attestation", encode(UnsignedAttestation, unsigned))) };
}

/** Returns the identity of `attestation`, which is also its leaf hash in a bundle. */
export function hashAttestation(attestation: Attestation): Hex {
  return hashLeaf(encode(Attestation, attestation));
}

/** Returns the ledger transaction that posts `attestation` without aggregators. */
export function sealDirectAttestation(ledger: Hex, attestation: Attestation, key: SeedKey): Uint8Array<ArrayBuffer> {
  const unsigned = { ledger, log: attestation.log, sender: key.publicKey, bodyPosition: DIRECT_ATTESTATION_POSITION, attestation };
  return encode(Transaction, { ...unsigned, signature: key.sign(buildStatement("transaction", encode(UnsignedTransaction, unsigned))) });
}

/** Throws unless `aggregatorKey` acknowledged `attestation`. A relayed acknowledgment also signs `relayLedger` and its configuration. */
export async function verifyAcknowledgment(
  aggregatorKey: Hex,
  attestation: Attestation,
  { epoch, statuses, path, signature, configurationSequence }: Acknowledgment,
  relayLedger?: Hex,
): Promise<void> {
  check(
    statuses.length === attestation.views.length,
    `acknowledgment has ${statuses.length} statuses for ${attestation.views.length} views`,
  );
  const leafHash = hashHex(Prefix.batchLeaf, hashAttestation(attestation), bytesToHex(encode(ViewStatuses, statuses)));
  const batch = [encode(uint, epoch), computeBatchRoot(path, leafHash)];
  const statement = relayLedger
    ? buildStatement("relayed-acknowledgment", relayLedger, attestation.log, encode(uint, configurationSequence), ...batch)
    : buildStatement("acknowledgment", attestation.log, ...batch);
  check(await verifySignature(aggregatorKey, statement, signature), "acknowledgment has an invalid signature");
}
