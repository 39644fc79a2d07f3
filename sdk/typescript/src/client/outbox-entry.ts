// The stored form of a write, and its conversion from those of earlier releases.
import type { Hex } from "../protocol/bytes.js";
import {
  bool,
  type Codec,
  encode,
  enumeration,
  hash,
  type Infer,
  list,
  optional,
  refine,
  struct,
  trailing,
  uint,
  versioned,
} from "../protocol/codec.js";
import { hashKey } from "../protocol/hash.js";
import { TreeHead } from "../protocol/merkle.js";
import { OperationId, Write } from "../protocol/write.js";
import { isSigned, NO_SIGNATURE, type VersionRange, type WriteRecord } from "./outbox/record.js";
import { WRITE_STATES, type WriteState } from "./results.js";

/** Prefixes of store keys that end with an operation ID. */
export const WRITE_PREFIX = "write/";
export const ARCHIVE_PREFIX = "archive/";
export const VALUE_PREFIX = "value/";
export const PENDING_PREFIX = "pending/";
export const NO_PREDECESSOR = "00".repeat(16);
/** The number of removed writes whose last state is kept. */
export const MAX_OUTCOMES = 1024;

/** Only earlier releases store "queued" and "canceled", in place of two flags. */
const StoredState = enumeration([...WRITE_STATES, "queued", "canceled"]);
const StoredReceipt = optional(struct({ log: hash, head: TreeHead, index: uint, leafHash: hash }));
const StoredRange = optional(refine(list(uint, 2), ({ length }) => length === 2, "expected 2 versions")) as Codec<VersionRange | undefined>;
const flag: Codec<boolean | undefined> = { ...bool, write: (writer, value = false) => bool.write(writer, value) };

/** A write without its value, which is stored under its own key. Each release has added one trailing field. */
export const OutboxEntry = versioned(
  struct({
    write: Write,
    valueByteCount: uint,
    state: StoredState,
    receipt: StoredReceipt,
    /** In the second release, the earlier write on whose outcome an unconditional write's version depends. */
    predecessorId: trailing(OperationId),
    order: trailing(
      struct({ sequence: uint, knownVersion: uint, isUnconditional: flag, isConfirmed: flag, previousReceipt: StoredReceipt }),
    ),
    facts: trailing(
      struct({
        isQueued: flag,
        isReplacement: flag,
        isDetached: flag,
        mayBeRetried: flag,
        isStopped: flag,
        hasMissingHolder: flag,
        isCanceled: flag,
        isRepeated: flag,
        copyVersions: StoredRange,
        chainedVersions: StoredRange,
      }),
    ),
    hasForcedCopy: trailing(bool),
    orderingFacts: trailing(
      struct({
        forcedCopy: optional(Write),
        precedesForcedCopy: flag,
        isForcedOnly: flag,
        hasGap: flag,
        conditionalVersion: trailing(uint),
      }),
    ),
  }),
);
export type OutboxEntry = Infer<typeof OutboxEntry>;

/** The last states of the writes that an earlier release has removed. */
export const Outcomes = versioned(
  list(struct({ operationId: OperationId, version: uint, state: StoredState, receipt: StoredReceipt }), MAX_OUTCOMES),
);
export type Outcome = Infer<typeof Outcomes>[number];

/** Returns the prefix under which the store has the operation ID of each write of `key` that is being sent. */
export function getPendingPrefix(key: string): string {
  return `${PENDING_PREFIX}${hashKey(key)}/`;
}

/** Returns the state that the application sees. */
export function convertState(state: Outcome["state"]): WriteState {
  return state === "queued" ? "pending" : state === "canceled" ? "failed" : state;
}

/** Returns the stored form of `record`. */
export function encodeRecord(record: WriteRecord): Uint8Array {
  const hasOrderingFacts = [record.forcedCopy, record.precedesForcedCopy, record.hasGap, record.conditionalVersion].some(Boolean);
  return encode(OutboxEntry, {
    ...record,
    predecessorId: NO_PREDECESSOR,
    order: record,
    facts: record,
    hasForcedCopy: hasOrderingFacts || record.hasForcedCopy ? !!record.hasForcedCopy : undefined,
    orderingFacts: hasOrderingFacts ? record : undefined,
  } as OutboxEntry);
}

/** Converts the entry of any release. One without `order` gets the sequence number 0, until {@link orderRecords}. */
export function convertEntry(
  {
    write,
    valueByteCount,
    state,
    receipt,
    predecessorId = NO_PREDECESSOR,
    order,
    facts,
    hasForcedCopy = false,
    orderingFacts,
  }: OutboxEntry,
  isArchived: boolean,
): WriteRecord {
  const isUnconditional = predecessorId !== NO_PREDECESSOR;
  const record: WriteRecord = {
    write,
    valueByteCount,
    state: convertState(state),
    receipt,
    isArchived,
    sequence: 0,
    knownVersion: 0,
    isUnconditional,
    ...order,
    ...facts,
    hasForcedCopy,
    forcedCopy: undefined,
    precedesForcedCopy: false,
    isForcedOnly: false,
    hasGap: false,
    ...orderingFacts,
  };
  if (facts) return record;
  record.isQueued = state === "queued" || !isSigned(record);
  record.isCanceled = state === "canceled";
  record.mayBeRetried = state === "withdrawn" && record.isUnconditional;
  if (receipt) record.previousReceipt = undefined;
  return record;
}

/** Gives the records of the first two releases, which map to their predecessors, an order and known versions. Those renumbered a queued write only when it was next. */
export function orderRecords(predecessorIds: Map<WriteRecord, Hex | undefined>, outcomes: Outcome[]): void {
  // The first release could give a put and the deletion after it one version. The deletion must win.
  const records = [...predecessorIds.keys()].sort(
    ({ write: first }, { write: second }) => first.version - second.version || Number(second.tombstone) - Number(first.tombstone),
  );
  const freeVersions = new Map<WriteRecord, number | undefined>();
  let sequence = 0;
  const orderRecord = (record: WriteRecord) => {
    if (freeVersions.has(record)) return;
    freeVersions.set(record, undefined);
    const predecessorId = predecessorIds.get(record);
    const predecessor = records.find(({ write }) => write.operationId === predecessorId);
    if (predecessor) orderRecord(predecessor);
    let version: number | undefined = record.write.version;
    const isUnsent = record.isQueued === true || record.isCanceled;
    if (isUnsent) {
      const removed = outcomes.find(({ operationId }) => operationId === predecessorId);
      version = predecessor ? freeVersions.get(predecessor) : removed?.receipt && removed.version + 1;
    }
    record.sequence = ++sequence;
    record.knownVersion = isUnsent && predecessor ? predecessor.knownVersion : (version ?? 1) - 1;
    if (record.isQueued && version !== record.write.version) {
      if (version) record.write = { ...record.write, version, signature: NO_SIGNATURE };
      else record.state = "failed";
    }
    if (version && (record.state === "pending" || record.receipt)) freeVersions.set(record, version + 1);
    else if (record.state === "withdrawn" || record.isCanceled) freeVersions.set(record, version);
  };
  records.forEach(orderRecord);
}
