// The stored form of a write.
import type { Hex } from "../protocol/bytes.js";
import { enumeration, hash, type Infer, list, optional, struct, trailing, uint, versioned } from "../protocol/codec.js";
import { hashKey } from "../protocol/hash.js";
import { TreeHead } from "../protocol/merkle.js";
import { OperationId, Write } from "../protocol/write.js";
import { WRITE_STATES, type WriteStatus } from "./results.js";

/** Prefixes of store keys that end with an operation ID. */
export const WRITE_PREFIX = "write/";
export const VALUE_PREFIX = "value/";
/** The number of removed writes whose last state is kept. */
export const MAX_OUTCOMES = 1024;

/** A `queued` write is pending and was never sent, because it follows an unresolved one. A `canceled` one was queued, and has failed. */
const StoredState = enumeration([...WRITE_STATES, "queued", "canceled"]);
const StoredReceipt = optional(struct({ log: hash, head: TreeHead, index: uint, leafHash: hash }));

/** A signed write that no consistent epoch covers yet. Its value is stored under its own key. */
export const OutboxWrite = versioned(
  struct({
    write: Write,
    valueByteCount: uint,
    state: StoredState,
    receipt: StoredReceipt,
    /** The earlier write of the key on whose outcome the version depends. Only an unconditional write has one. */
    predecessorId: trailing(OperationId),
  }),
);
export type OutboxWrite = Infer<typeof OutboxWrite>;

/** The last states of the most recently removed writes, for the clients that did not see them. */
export const Outcomes = versioned(
  list(struct({ operationId: OperationId, version: uint, state: StoredState, receipt: StoredReceipt }), MAX_OUTCOMES),
);
export type Outcome = Infer<typeof Outcomes>[number];

/** Returns the prefix under which the store has the operation ID of each pending write of `key`. */
export function getPendingPrefix(key: string): string {
  return `pending/${hashKey(key)}/`;
}

/** Reports whether the write is still to be sent. */
export function isPending({ state }: OutboxWrite): boolean {
  return state === "pending" || state === "queued";
}

/** Reports whether the write has no receipt and is no longer sent. */
export function isFinished(entry: OutboxWrite): boolean {
  return !isPending(entry) && !entry.receipt;
}

/** Returns the last state of an outbox entry. */
export function getOutcome({ write: { operationId, version }, state, receipt }: OutboxWrite): Outcome {
  return { operationId, version, state, receipt };
}

/** Returns the application's view of the `outcome` of a write. */
export function buildStatus({ key, valueHash }: { key: string; valueHash: Hex }, outcome: Outcome): WriteStatus {
  const state = outcome.state === "queued" ? "pending" : outcome.state === "canceled" ? "failed" : outcome.state;
  return { ...outcome, key, valueHash, state, confirmed: false };
}

/** Returns the application's view of an outbox entry. */
export function getStatus(entry: OutboxWrite): WriteStatus {
  return buildStatus(entry.write, getOutcome(entry));
}
