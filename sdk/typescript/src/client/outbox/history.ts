import type { Write } from "../../protocol/write.js";
import type { WriteReceipt, WriteState } from "../results.js";
import { completeWrite } from "./call.js";
import { createConflictError, createWithdrawalError } from "./errors.js";
import type { Outbox } from "./outbox.js";
import { confirmWrite } from "./progress.js";
import { dequeueWrite, type KeyQueue, listUnresolved, reopenWrite, stopWrite } from "./queue.js";
import { isActive, isSameReceipt, isSameWrite, isUnresolved, type OwnWrite, removeCopyVersions, type WriteRecord } from "./record.js";
import { isForEarlierLog, mayHaveMovedDown, recordPredecessors } from "./successor.js";
import { setState } from "./table.js";
import { recordVersion } from "./versions.js";

/** The write that has a version of a key in a signed log, and the entry that shows it. */
export interface Holder {
  write: Write;
  receipt: WriteReceipt;
}

/** What one response shows about the versions of one key. */
export interface KeyHistory {
  /** Both are ascending. A searched version below the last holder's is missing if it has no holder. */
  holders: Holder[];
  searchedVersions: number[];
  /** Says that the log is confirmed or saved. Any other decides nothing about a write but the holder itself. */
  isConfirmed: boolean;
  /** Says that no node is left to ask for the missing versions. */
  isExhaustive?: boolean;
}

function hasHolder({ holders }: KeyHistory, version: number): boolean {
  return holders.some(({ write }) => write.version === version);
}

function isMissing(history: KeyHistory, version: number): boolean {
  return (
    history.searchedVersions.includes(version) &&
    history.holders.some(({ write }) => write.version > version) &&
    !hasHolder(history, version)
  );
}

/** Reports whether the write may replace any record, because its caller still waits and has set no condition. */
export function canRetry({ waitingTask, hasMissingHolder }: OwnWrite): boolean {
  return waitingTask !== undefined && waitingTask.expectedVersion === undefined && !hasMissingHolder;
}

/** Also accepts another signature of the write, as from the original of a copied store, if a confirmed log shows that it is valid. */
export function isOwnHolder({ write }: WriteRecord, holder: Write, isConfirmed: boolean): boolean {
  return isConfirmed
    ? write.key === holder.key && write.signer === holder.signer && write.valueHash === holder.valueHash
    : isSameWrite(write, holder);
}

/** Takes the client's own holders first, so that no conflict stops a write that has applied with another version. */
export function recordHistory(outbox: Outbox, queue: KeyQueue, history: KeyHistory): void {
  for (const holder of history.holders) recordHolder(outbox, queue, holder, history.isConfirmed);
  if (!history.isConfirmed) return;
  for (const version of history.searchedVersions)
    if (isMissing(history, version)) recordMissingVersion(outbox, queue, version, history.isExhaustive);
  for (const { write } of history.holders) recordTakenVersion(outbox, queue, write.version);
  for (const stopped of queue.stoppedWrites) searchCopyVersions(outbox, stopped, history);
}

/** Gives a holder its receipt if it is the client's own, and lets the client's later writes replace it. */
function recordHolder(outbox: Outbox, queue: KeyQueue, { write, receipt }: Holder, isConfirmed: boolean): void {
  const own = outbox.writesById.get(write.operationId);
  if (!own || !isOwnHolder(own, write, isConfirmed)) {
    outbox.keyVersions.removeVersion(queue.key);
    queue.isVersionRecent = false;
  } else if (isUnresolved(own)) {
    own.write = write;
    if (isConfirmed && isForEarlierLog(outbox, own)) recordPredecessors(outbox, queue, own, receipt);
    recordReceipt(outbox, queue, own, "receipted", receipt, isConfirmed);
    recordVersion(outbox, queue.key, write.version);
  } else if (isConfirmed) {
    if (isSameReceipt(own.receipt, receipt)) confirmWrite(outbox, own);
    followWrite(queue, own, write.version, true);
  }
}

/** Resolves `own`, which a log holds. */
export function recordReceipt(
  outbox: Outbox,
  queue: KeyQueue,
  own: OwnWrite,
  state: WriteState,
  receipt: WriteReceipt,
  isConfirmed: boolean,
): void {
  // A later write has moved down to the version of a stopped one, and only a confirmed log may move it up again.
  if (isConfirmed || isActive(own)) followWrite(queue, own, own.write.version, isConfirmed);
  dequeueWrite(queue, own);
  outbox.finishedWrites.delete(own);
  if (!isConfirmed) outbox.unconfirmedWrites.add(own);
  own.receipt = receipt;
  own.isConfirmed = isConfirmed;
  own.previousReceipt = own.copyVersions = undefined;
  own.isQueued = own.isStopped = own.mayBeRetried = own.hasMissingHolder = false;
  setState(outbox, own, state);
  if (!own.runningSend) completeWrite(outbox, own); // Otherwise its call first waits for the confirmation.
}

/** Lets the writes after `own` replace it. The store needs no change, because a load infers that from their versions. */
function followWrite(queue: KeyQueue, own: OwnWrite, version: number, isConfirmed: boolean): void {
  for (const later of listUnresolved(queue)) {
    if (later.sequence <= own.sequence) continue;
    later.knownVersion = Math.max(later.knownVersion, version);
    if (isConfirmed) removeCopyVersions(later, version);
  }
}

/** Takes the fact that an unknown write holds `version`. That may be any write which was sent with it. */
function recordMissingVersion(outbox: Outbox, queue: KeyQueue, version: number, includesPending = false): void {
  for (const own of listUnresolved(queue))
    if ((own.write.version === version || mayHaveMovedDown(outbox, own, version)) && !own.isQueued && (includesPending || own.isStopped))
      own.isQueued = own.hasMissingHolder = true;
  if (includesPending) recordTakenVersion(outbox, queue, version);
}

/**
 * Takes the fact that a confirmed log has `version`, and that no unresolved write is known to hold it. A write that
 * was made without knowing that version must not replace it, because it may be a revocation, unless its caller still waits.
 */
export function recordTakenVersion(outbox: Outbox, queue: KeyQueue, version: number): void {
  const taken = { key: queue.key, version };
  queue.version = Math.max(queue.version, version);
  for (const own of listUnresolved(queue)) {
    if (own.write.version === version && !own.isQueued) {
      own.isQueued = true;
      own.problem = createConflictError(taken);
    }
    if (own.isStopped) continue;
    if (own.hasMissingHolder) stopWrite(outbox, own, own.problem ?? new Error("the write is superseded"));
    else if (version <= own.knownVersion || version > own.write.version) continue;
    // An earlier release has sent it, or a previous log held it.
    else if (!own.isQueued) stopWrite(outbox, own, createWithdrawalError(own.write, `would replace another client's version ${version}`));
    else if (own.waitingTask && canRetry(own)) {
      own.waitingTask.hasRead = false;
      reopenWrite(outbox, own, version);
    } else stopWrite(outbox, own, createConflictError(taken));
  }
}

/** Removes the leading `copyVersions` of `stopped` that `history` covers. */
export function searchCopyVersions(outbox: Outbox, stopped: OwnWrite, history: KeyHistory): void {
  while (stopped.copyVersions) {
    const [version] = stopped.copyVersions;
    if (isMissing(history, version)) stopped.hasMissingHolder = true;
    else if (!hasHolder(history, version)) return;
    removeCopyVersions(stopped, version);
    outbox.dirtyWrites.add(stopped);
  }
}
