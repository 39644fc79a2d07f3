import { hashWrite, type Write } from "../../protocol/write.js";
import type { WriteReceipt, WriteState, WriteStatus } from "../results.js";
import type { Task } from "./call.js";
import type { Forcing } from "./forcing.js";
import type { OutboxRequest } from "./request.js";

/** Marks a queued write whose version has changed, until a client with its signer signs it. */
export const NO_SIGNATURE = "00".repeat(64);
/** What a write costs besides its key and value. */
export const RECORD_OVERHEAD_BYTES = 512;

/** The first and the last of some consecutive versions. */
export type VersionRange = readonly [number, number];

/** What is stored of a write, besides its value. */
export interface WriteRecord {
  /** Numbers the writes of a store in the order in which they were first signed. */
  sequence: number;
  write: Readonly<Write>;
  valueByteCount: number;
  state: WriteState;
  /** The highest version that the write may replace. Every version between it and that of `write` must be the client's own. */
  knownVersion: number;
  receipt?: WriteReceipt;
  /** The receipt of `write` in an earlier log, until the write has another receipt or signature. */
  previousReceipt?: WriteReceipt;
  /** The versions with which the original of a copied store may have sent the write, and whose holders are not known yet. */
  copyVersions?: VersionRange;
  /** The versions with which the write was sent behind a predecessor, and whose holders are not known yet. */
  chainedVersions?: VersionRange;
  /** No server can apply the present signature: this store never sent it, or it is proven invalid. */
  isQueued?: boolean;
  /** The write may be signed again with another version. */
  isUnconditional?: boolean;
  /** The checkpoint of the receipt was confirmed. A write keeps this while it is pending in a successor log. */
  isConfirmed?: boolean;
  /** The write only takes the version of a canceled one. */
  isReplacement?: boolean;
  /** The write was pending when its call ended. */
  isDetached?: boolean;
  /** The write has left the outbox, and is kept without its value. */
  isArchived?: boolean;
  /** An unconditional write was loaded from a store that lacks the end of its call. */
  mayBeRetried?: boolean;
  /** The write has no outcome yet, and is never sent or signed again. */
  isStopped?: boolean;
  /** No node retains the entry of a version that the write may hold. */
  hasMissingHolder?: boolean;
  /** A copy other than `forcedCopy` may have applied or may still apply: one of an earlier release, or one without a provable outcome. */
  hasForcedCopy?: boolean;
  /** The latest signature of the deletion for the members. Its earlier ones have the same version and replace no more. */
  forcedCopy?: Readonly<Write> | undefined;
  /** The deletion had no version before `forcedCopy`, and has no ordinary signature beside it. So that copy needs no limit. */
  isForcedOnly?: boolean;
  /** A later deletion of the key has had a copy, so the write gets no other version and no new copy. */
  precedesForcedCopy?: boolean;
  /** The pending write that this conditional one expected is gone, so its version does not imply its `knownVersion`. */
  hasGap?: boolean;
  /** The expected version plus 1 of a deletion that is `isUnconditional` only so that it moves down behind a put without space. */
  conditionalVersion?: number;
  /** The write was canceled, so a call in another client of the store must not repeat its mutation. */
  isCanceled?: boolean;
  /** Another client of the store has failed the write, and its call has repeated the mutation. */
  isRepeated?: boolean;
}

/** A write in the outbox. */
export interface OwnWrite extends WriteRecord {
  /** Why the write is finished or still pending. */
  problem?: unknown;
  /** Says that `problem` is a refusal that no inspection has examined yet. */
  isRefused?: boolean;
  /** Says that another client of the store has obtained the receipt. */
  isSentElsewhere?: boolean;
  /** Says that the write is from a store. */
  isLoaded?: boolean;
  /** Says that the store had the write when the client started, so that store may be a copy. */
  isRestored?: boolean;
  /** Says that a call of this client has created the write. */
  isLocal?: boolean;
  /** Says that the write is archived or deleted. */
  isRemoved?: boolean;
  /** Is set for a deletion that the client may force. */
  forcing?: Forcing;
  /** Is set while a call waits for the write. */
  waitingTask?: Task;
  /** The value of a new write, until the driver has stored it. */
  unstoredValue?: Uint8Array;
  /** The running request that has the write. */
  runningSend?: OutboxRequest;
  /** The signature of the latest send, the number of that send, and the number of the predecessor's send. */
  sentWrite?: Write;
  sendId?: number;
  previousSendId?: number;
}

/** Returns the bytes that a write takes in the outbox. */
export function computeCost({ write, valueByteCount }: { write: Pick<Write, "key">; valueByteCount: number }): number {
  return RECORD_OVERHEAD_BYTES + write.key.length + valueByteCount;
}

/** Returns the total cost of `records`. */
export function sumCosts(records: Iterable<WriteRecord>): number {
  return [...records].reduce((sum, record) => sum + computeCost(record), 0);
}

/** Reports whether the write has no receipt and is no longer sent. */
export function isFinished({ state }: WriteRecord): boolean {
  return state === "failed" || state === "superseded" || state === "withdrawn";
}

/** Reports whether the write is in the pending list of its queue. */
export function isActive({ state, isStopped }: WriteRecord): boolean {
  return state === "pending" && !isStopped;
}

/** Reports whether the write has no outcome yet. */
export function isUnresolved({ state }: WriteRecord): boolean {
  return state === "pending" || state === "withdrawn";
}

/** Reports whether the write has a receipt that is not confirmed. */
export function awaitsConfirmation({ state, isConfirmed }: WriteRecord): boolean {
  return state === "receipted" && !isConfirmed;
}

/** Reports whether the write has a signature for its present fields. */
export function isSigned({ write }: Pick<WriteRecord, "write">): boolean {
  return write.signature !== NO_SIGNATURE;
}

/** Compares all fields. */
export function isSameWrite(first: Write, second: Write): boolean {
  return first === second || hashWrite(first) === hashWrite(second);
}

/** Compares all fields. The root of a head determines its size. */
export function isSameReceipt(first: WriteReceipt | undefined, second: WriteReceipt): boolean {
  return (
    first?.log === second.log && first.head.root === second.head.root && first.index === second.index && first.leafHash === second.leafHash
  );
}

/** Reports whether a server may hold a valid signature of the write. */
export function mayApply({ isQueued, chainedVersions }: WriteRecord): boolean {
  return !isQueued || chainedVersions !== undefined;
}

/** Reports whether the write is conditional, unsent and has a caller, so that a read can still show the version that it expects. */
export function awaitsCondition(own: OwnWrite): boolean {
  return !!own.waitingTask && !own.isUnconditional && !own.isReplacement && !own.precedesForcedCopy && !mayApply(own);
}

/** Reports whether the write has a receipt that meets every confirmation policy. */
export function isDurable({ state, isConfirmed }: WriteRecord): boolean {
  return state === "saved" || (state === "receipted" && !!isConfirmed);
}

/** Returns `range` without `version` and all lower ones. */
export function removeVersions(range: VersionRange | undefined, version: number): VersionRange | undefined {
  const [first, last] = range ?? [0, 0];
  return version < last ? [Math.max(first, version + 1), last] : undefined;
}

/** Orders writes from the oldest. */
export function compareSequences(first: WriteRecord | undefined, second: WriteRecord | undefined): number {
  return (first?.sequence ?? 0) - (second?.sequence ?? 0);
}

/** Keeps `writes` ascending by sequence number. */
export function insertBySequence(writes: OwnWrite[], added: OwnWrite): void {
  writes.splice(writes.findLastIndex(({ sequence }) => sequence < added.sequence) + 1, 0, added);
}

/** Returns `elements` without `removed`. */
export function omitElement<T>(elements: T[], removed: T): T[] {
  return elements.filter((element) => element !== removed);
}

/** Returns the application's view of a write. */
export function getStatus({ write: { key, version, valueHash, operationId }, state, receipt, isConfirmed }: WriteRecord): WriteStatus {
  return { key, version, state, valueHash, operationId, receipt, confirmed: state === "saved" || (state === "receipted" && !!isConfirmed) };
}
