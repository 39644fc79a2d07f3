// The stored form of a write.
import type { Hex } from "../protocol/bytes.js";
import { tryCall } from "../protocol/check.js";
import {
  bool,
  decode,
  enumeration,
  hash,
  type Infer,
  list,
  merge,
  optional,
  struct,
  trailing,
  uint,
  versioned,
} from "../protocol/codec.js";
import { hashKey } from "../protocol/hash.js";
import { TreeHead } from "../protocol/merkle.js";
import { OperationId, Write } from "../protocol/write.js";
import { WRITE_STATES, type WriteStatus } from "./results.js";
import { decodeStored } from "./state.js";

/** Prefixes of store keys that end with an operation ID. */
export const WRITE_PREFIX = "write/";
export const VALUE_PREFIX = "value/";
export const PENDING_PREFIX = "pending/";
/** Marks a queued write whose version has changed, until a client with its signer signs it. */
export const NO_SIGNATURE = "00".repeat(64);
export const NO_PREDECESSOR = "00".repeat(16);
/** The number of removed writes whose last state is kept. */
export const MAX_OUTCOMES = 1024;

/** A `queued` write is pending and was never sent, because it follows an unresolved one. A `canceled` one has failed, and is not retried. */
const StoredState = enumeration([...WRITE_STATES, "queued", "canceled"]);
const StoredReceipt = optional(struct({ log: hash, head: TreeHead, index: uint, leafHash: hash }));

/** The fields of an {@link OutboxEntry} that earlier releases stored. */
export const OutboxWrite = versioned(
  struct({
    write: Write,
    valueByteCount: uint,
    state: StoredState,
    receipt: StoredReceipt,
    /** In the second release, the earlier write on whose outcome an unconditional write's version depends. */
    predecessorId: trailing(OperationId),
  }),
);
export type OutboxWrite = Infer<typeof OutboxWrite>;

/** A write that no consistent epoch covers yet. Its value is stored under its own key. */
export const OutboxEntry = merge(
  OutboxWrite,
  struct({
    /** Orders the writes of one key by their calls. It is 0 until an entry of an earlier release is migrated. */
    sequence: uint,
    /** The key's highest version that the client knew during the call. Every later one below the write's must be the client's own. */
    knownVersion: uint,
    /** Allows signing the write again with another version. */
    isUnconditional: bool,
    /** Whether the receipt was confirmed. A write keeps it while it is pending in a successor log. */
    isConfirmed: bool,
    /** The receipt of the write in an earlier log, until it is signed again. */
    previousReceipt: StoredReceipt,
  }),
);
export type OutboxEntry = Infer<typeof OutboxEntry>;

/** Decodes the entry that any release has stored under `storeKey`. */
export function decodeEntry(storeKey: string, stored: Uint8Array): OutboxEntry {
  const legacy = tryCall(() => decode(OutboxWrite, stored));
  if (!legacy) return decodeStored(OutboxEntry, storeKey, stored);
  const { predecessorId = NO_PREDECESSOR } = legacy;
  return {
    ...legacy,
    predecessorId,
    sequence: 0,
    knownVersion: 0,
    isUnconditional: predecessorId !== NO_PREDECESSOR,
    isConfirmed: false,
    previousReceipt: undefined,
  };
}

/** The last states of the most recently removed writes, for the clients that did not see them. */
export const Outcomes = versioned(
  list(struct({ operationId: OperationId, version: uint, state: StoredState, receipt: StoredReceipt }), MAX_OUTCOMES),
);
export type Outcome = Infer<typeof Outcomes>[number];

/** Returns the prefix under which the store has the operation ID of each pending write of `key`. */
export function getPendingPrefix(key: string): string {
  return `${PENDING_PREFIX}${hashKey(key)}/`;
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
