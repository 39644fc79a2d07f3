import { hasFormat2 } from "../../protocol/write.js";
import { UnconfirmedError, type WriteState } from "../results.js";
import { completeWrite, detachWrite } from "./call.js";
import { isEvictable } from "./chain.js";
import { createConflictError, createWithdrawalError } from "./errors.js";
import { needsForcing, trackDeletion } from "./forcing.js";
import type { Outbox } from "./outbox.js";
import { changeQueue, dequeueWrite, enqueueWrite, inferKnownVersion, type KeyQueue } from "./queue.js";
import {
  computeCost,
  insertBySequence,
  isActive,
  isFinished,
  isUnresolved,
  type OwnWrite,
  removeVersions,
  type WriteRecord,
} from "./record.js";
import { changeArchive, indexWrite, saveFields } from "./savepoint.js";

/** Ends a call under "require" whose write another client of the store has sent. */
export const UNCONFIRMED_ELSEWHERE = new UnconfirmedError("unconfirmed", "another client of the store has sent the write");

/**
 * Adds or replaces `records`, which are ascending by sequence number and have every property. `isShared` says that another running
 * client of the store has made these changes. Otherwise the store may be a copy, whose original has sent the writes with other versions.
 */
export function loadRecords(outbox: Outbox, records: WriteRecord[], isShared: boolean): void {
  const receiptedVersions = new Map<string, number>();
  for (const record of records) {
    const queue = changeQueue(outbox, record.write.key);
    const known = outbox.writesById.get(record.write.operationId);
    saveFields(outbox, [known]);
    if (known) unlinkWrite(outbox, known);
    const loaded: OwnWrite = Object.assign(known ?? {}, record, { isLoaded: true, isRemoved: record.isArchived });
    loaded.isRestored ||= !isShared;
    const receiptedVersion = receiptedVersions.get(queue.key) ?? 0;
    if (record.state === "receipted") receiptedVersions.set(queue.key, Math.max(receiptedVersion, record.write.version));
    insertWrite(outbox, loaded);
    // The store lacks the known version of a write of an earlier release, and its rise after an earlier write's receipt.
    if (isActive(loaded)) {
      loaded.knownVersion = Math.max(loaded.knownVersion, inferKnownVersion(queue, loaded));
      loaded.chainedVersions = removeVersions(loaded.chainedVersions, loaded.knownVersion);
    }
    if (!isShared && isUnresolved(loaded) && !loaded.isStopped) assumeCopiedStore(outbox, queue, loaded, receiptedVersion);
    enqueueWrite(queue, loaded);
    if (loaded.waitingTask && !isActive(loaded)) completeSharedWrite(outbox, loaded);
    // The provider has had an earlier client's time, and this one may close soon.
    trackDeletion(outbox, loaded, isShared ? outbox.forceDelayMs : outbox.minForceDelayMs / 2);
  }
}

/**
 * Sets the versions with which the original of the store may have sent `loaded`. There, an unconditional write moves down if an earlier
 * one is canceled, and up behind each stopped one that applies. A call that was still running signs it, and so moves the later ones, to any higher version.
 */
function assumeCopiedStore(outbox: Outbox, queue: KeyQueue, loaded: OwnWrite, receiptedVersion: number): void {
  let first = loaded.write.version;
  let last = first;
  if (loaded.isUnconditional) {
    if (loaded.isQueued) first = Math.min(first, loaded.knownVersion + 1);
    // A stopped write may have an unconfirmed receipt, which moves nothing yet. It will move the first pending write, and so the later ones.
    const knownVersion = Math.min(loaded.knownVersion, (queue.pendingWrites[0] ?? loaded).knownVersion);
    if (loaded.state === "pending") last += Math.max(0, receiptedVersion - knownVersion);
    loaded.mayBeRetried ||= loaded.state === "pending" && !loaded.isDetached;
    const followsRetried =
      loaded.state === "pending" && hasFormat2(outbox.logBinding) && queue.pendingWrites.some((earlier) => earlier.mayBeRetried);
    last = loaded.mayBeRetried || followsRetried ? Number.MAX_SAFE_INTEGER : last + queue.stoppedWrites.length;
    // Once a successor has made that stopped write pending again, only the overlap of the versions shows the move.
    if (loaded.state === "pending")
      last = Math.max(last, Math.min((queue.pendingWrites.at(-1)?.copyVersions?.[1] ?? 0) + 1, Number.MAX_SAFE_INTEGER));
  }
  // The original may have forced a deletion since, over the holder of its version. searchCopyVersions follows that holder's chain.
  if (needsForcing(outbox, loaded) && loaded.isUnconditional && hasFormat2(loaded.write.binding))
    last = Math.min(last + 1, Number.MAX_SAFE_INTEGER);
  const [storedFirst, storedLast] = loaded.copyVersions ?? [first, last];
  loaded.copyVersions = [Math.min(first, storedFirst), Math.max(last, storedLast)];
  loaded.isDetached = true;
  loaded.isStopped = loaded.state === "withdrawn";
}

/** Ends the task of a write that another client of the store has decided. */
export function completeSharedWrite(outbox: Outbox, decided: OwnWrite): void {
  const { state, write } = decided;
  if (state === "withdrawn" || (state === "failed" && decided.isCanceled)) completeWrite(outbox, decided, createWithdrawalError(write));
  else if (state === "failed") completeWrite(outbox, decided, createConflictError(write));
  else if (state === "saved" || (state === "receipted" && (decided.isConfirmed || !decided.waitingTask?.parentCall.requiresConfirmation)))
    completeWrite(outbox, decided);
  // A copy can still give it a receipt.
  else if (!decided.runningSend && !(state === "pending" && decided.forcedCopy)) detachWrite(outbox, decided, UNCONFIRMED_ELSEWHERE);
}

/** Adds a write to the outbox's lists, but not to its queue. */
export function insertWrite(outbox: Outbox, added: OwnWrite): void {
  indexWrite(outbox, added.write.operationId, added);
  outbox.nextSequence = Math.max(outbox.nextSequence, added.sequence + 1);
  if (added.isArchived) return void changeArchive(outbox).add(added);
  insertBySequence(outbox.listedWrites, added);
  outbox.byteCount += computeCost(added);
  if (isFinished(added)) outbox.finishedWrites.add(added);
  else if (added.state === "receipted" && !added.isConfirmed) outbox.unconfirmedWrites.add(added);
}

/** Takes a write out of its queue and the outbox's lists. */
function unlinkWrite(outbox: Outbox, removed: OwnWrite): void {
  dequeueWrite(changeQueue(outbox, removed.write.key), removed);
  if (outbox.archivedWrites.has(removed)) return void changeArchive(outbox).delete(removed);
  outbox.listedWrites.splice(outbox.listedWrites.indexOf(removed), 1);
  outbox.finishedWrites.delete(removed);
  outbox.byteCount -= computeCost(removed);
}

/** Archives or deletes a write. */
export function removeWrite(outbox: Outbox, removed: OwnWrite, shouldArchive: boolean): void {
  unlinkWrite(outbox, removed);
  releaseWrite(outbox, removed, shouldArchive);
}

/** Archives or deletes a write that is in no list. */
export function releaseWrite(outbox: Outbox, released: OwnWrite, shouldArchive: boolean): void {
  outbox.dirtyWrites.add(released);
  if (!released.isArchived) {
    saveFields(outbox, [released]);
    released.isRemoved = true;
  }
  if (!shouldArchive) return indexWrite(outbox, released.write.operationId, undefined);
  const archivedWrites = changeArchive(outbox);
  released.isArchived = true;
  const [oldest] = archivedWrites.add(released);
  if (oldest && archivedWrites.size > outbox.maxArchivedWrites && archivedWrites.delete(oldest)) releaseWrite(outbox, oldest, false);
}

/** Enforces both limits on finished writes. It takes a withdrawn write last, because that has no outcome yet. */
export function evictFinished(outbox: Outbox): void {
  while (outbox.finishedWrites.size > outbox.maxFinishedWrites || outbox.byteCount > outbox.maxByteCount) {
    const finished = [...outbox.finishedWrites];
    const evicted = finished.find(({ state }) => state !== "withdrawn") ?? finished.find((withdrawn) => isEvictable(outbox, withdrawn));
    if (!evicted) return;
    removeWrite(outbox, evicted, evicted.state !== "withdrawn");
  }
}

/** Records a change of a write's state or version. */
export function setState(outbox: Outbox, changed: OwnWrite, state: WriteState, problem?: unknown): void {
  changed.state = state;
  changed.problem = problem;
  changed.isRefused = false;
  outbox.dirtyWrites.add(changed);
  outbox.stateChanges.push({ ...changed });
}
