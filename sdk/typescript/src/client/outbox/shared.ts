// What several running clients of one store need, besides the rules of the Go package.
import type { Hex } from "../../protocol/bytes.js";
import { detachWrite } from "./call.js";
import { createConflictError, createNotFoundError, createWithdrawalError } from "./errors.js";
import type { Outbox } from "./outbox.js";
import { abortSend, changeQueue } from "./queue.js";
import { compareSequences, isActive, isSameWrite, type OwnWrite, type WriteRecord } from "./record.js";
import { saveFields } from "./savepoint.js";
import { loadRecords, removeWrite } from "./table.js";

/** Takes the stored records that differ from the outbox's, by operation ID. Undefined stands for one that the store no longer has. */
export function mergeRecords(outbox: Outbox, changed: Map<Hex, WriteRecord | undefined>, isShared: boolean, generateId: () => Hex): void {
  const records = new Map<Hex, WriteRecord>();
  for (const [operationId, record] of changed) {
    const own = outbox.writesById.get(operationId);
    saveFields(outbox, [own]);
    if (own && !own.receipt && !(record && isActive(record))) abortSend(own);
    if (record) records.set(operationId, record);
    else if (own) {
      detachWrite(outbox, own, createNotFoundError(operationId));
      removeWrite(outbox, own, false);
      outbox.dirtyWrites.delete(own);
      outbox.unconfirmedWrites.delete(own);
    }
  }
  for (const [operationId, record] of [...records]) {
    const { key, version } = record.write;
    const queue = changeQueue(outbox, key);
    const own = outbox.writesById.get(operationId);
    // Loading the unchanged pending writes too raises their known versions.
    for (const pending of queue.pendingWrites) if (!records.has(pending.write.operationId)) records.set(pending.write.operationId, pending);
    if (record.receipt?.log === outbox.logId) {
      const known = outbox.keyVersions.findVersion(key);
      known.version = Math.max(known.version, version);
      queue.version = Math.max(queue.version, version);
    }
    if (own && !own.receipt) own.isSentElsewhere = record.receipt !== undefined;
    if (own && !isSameWrite(own.write, record.write)) own.isRefused = false; // The refusal was of another signature.
    if (own && record.isStopped && !own.isStopped)
      own.problem = (record.isCanceled ? createWithdrawalError : createConflictError)(record.write);
    const isLater = (other: WriteRecord) => other.write.key === key && other.sequence > record.sequence;
    if (
      own?.waitingTask &&
      record.state === "failed" &&
      !record.isCanceled &&
      !record.isReplacement &&
      ![...outbox.writesById.values(), ...records.values()].some(isLater)
    ) {
      records.set(operationId, { ...record, isRepeated: true });
      repeatMutation(outbox, own, generateId());
    }
  }
  // Vite's minifier inlines a direct call here as `let e = t, t = ...`, which throws. package.test.ts runs that build.
  const loadArguments: Parameters<typeof loadRecords> = [outbox, [...records.values()].sort(compareSequences), isShared];
  Reflect.apply(loadRecords, undefined, loadArguments);
}

/** Gives the task of `failed` a new write. The client that failed it could not know that its caller still waits. */
function repeatMutation(outbox: Outbox, failed: OwnWrite, operationId: Hex): void {
  const task = failed.waitingTask;
  if (!task) return;
  failed.waitingTask = task.ownWrite = undefined;
  task.operationId = operationId;
  task.hasRead = task.keyQueue.isVersionRecent = false;
  task.keyQueue.waitingTasks.unshift(task);
  outbox.dirtyWrites.add(failed);
}

/** Keeps the call of a write without a receipt from repeating its mutation. */
export function markCanceled(outbox: Outbox, canceled: OwnWrite | undefined): void {
  if (!canceled || canceled.receipt) return;
  saveFields(outbox, [canceled]);
  canceled.isCanceled = true;
  outbox.dirtyWrites.add(canceled);
}
