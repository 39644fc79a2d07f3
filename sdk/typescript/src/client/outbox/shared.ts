// What several running clients of one store need, besides the rules of the Go package.
import { TallyrodError } from "../../errors.js";
import type { Hex } from "../../protocol/bytes.js";
import { attachWrite, completeWrite, detachWrite, failEarlierTasks } from "./call.js";
import { createConflictError, createNotFoundError, createWithdrawalError } from "./errors.js";
import { addForcing } from "./forcing.js";
import type { Outbox } from "./outbox.js";
import { abortSend, changeQueue, type KeyQueue } from "./queue.js";
import { compareSequences, isActive, isSameWrite, type OwnWrite, type WriteRecord } from "./record.js";
import { saveFields } from "./savepoint.js";
import { insertWrite, loadRecords, removeWrite } from "./table.js";

/** Takes the stored records that differ from the outbox's, by operation ID. Undefined stands for one that the store no longer has. */
export function mergeRecords(outbox: Outbox, changed: Map<Hex, WriteRecord | undefined>, isShared: boolean, generateId: () => Hex): void {
  const records = new Map<Hex, WriteRecord>();
  for (const [operationId, record] of changed) {
    const own = outbox.writesById.get(operationId);
    saveFields(outbox, [own]);
    if (own && !own.receipt && !(record && isActive(record))) abortSend(own);
    if (record) records.set(operationId, record);
    else if (own) {
      removeWrite(outbox, own, false);
      detachWrite(outbox, own, createNotFoundError(operationId));
      outbox.dirtyWrites.delete(own);
      outbox.unconfirmedWrites.delete(own);
    }
  }
  for (const [operationId, record] of [...records]) {
    const { key, version } = record.write;
    const queue = changeQueue(outbox, key);
    const own = outbox.writesById.get(operationId) ?? adoptRecord(outbox, queue, record);
    // Loading the unchanged pending writes too raises their known versions.
    for (const pending of queue.pendingWrites) if (!records.has(pending.write.operationId)) records.set(pending.write.operationId, pending);
    if (record.receipt?.log === outbox.logId) {
      const known = outbox.keyVersions.findVersion(key);
      known.version = Math.max(known.version, version);
      queue.version = Math.max(queue.version, version);
    }
    if (own && !own.receipt) own.isSentElsewhere = record.receipt !== undefined;
    if (own && !isSameWrite(own.write, record.write)) own.isRefused = false; // The refusal was of another signature.
    if (own?.forcing && own.forcedCopy?.signature !== record.forcedCopy?.signature)
      own.forcing.isAcknowledged = own.forcing.mayOffer = own.forcing.isCopyStale = false;
    if (own && record.isStopped && !own.isStopped)
      own.problem = (record.isCanceled ? createWithdrawalError : createConflictError)(record.write);
  }
  // Each repeated task goes before the waiting ones, so the latest is first.
  for (const record of [...records.values()].sort(compareSequences).reverse()) {
    const own = outbox.writesById.get(record.write.operationId);
    if (!own?.waitingTask || record.state !== "failed" || record.isCanceled || record.isReplacement) continue;
    if (isOvertaken(outbox, records, record)) {
      const message = `key ${JSON.stringify(record.write.key)} was not written, because a later write of it has been sent`;
      completeWrite(outbox, own, new TallyrodError("unavailable", message));
    } else {
      records.set(record.write.operationId, { ...record, isRepeated: true });
      repeatMutation(outbox, own, generateId());
    }
  }
  // Vite's minifier inlines a direct call here as `let e = t, t = ...`, which throws. package.test.ts runs that build.
  const loadArguments: Parameters<typeof loadRecords> = [outbox, [...records.values()].sort(compareSequences), isShared];
  Reflect.apply(loadRecords, undefined, loadArguments);
}

/** Gives `record` to the task that has made it in a commit which has failed, but was stored. */
function adoptRecord(outbox: Outbox, queue: KeyQueue, record: WriteRecord): OwnWrite | undefined {
  const task = queue.waitingTasks.find(({ operationId }) => operationId === record.write.operationId);
  if (!task) return undefined;
  const adopted: OwnWrite = { ...record, isLocal: true };
  failEarlierTasks(outbox, task);
  attachWrite(task, adopted);
  insertWrite(outbox, adopted);
  return adopted;
}

/**
 * Reports whether a write that must follow `failed` has applied or still can. `changed` has the records that are not loaded yet.
 * A write of another client is concurrent with the waiting call, so it may precede that, unless it is a forced deletion.
 */
function isOvertaken({ writesById }: Outbox, changed: Map<Hex, WriteRecord>, failed: WriteRecord): boolean {
  return (
    !!failed.precedesForcedCopy ||
    [...new Map<Hex, WriteRecord>([...writesById, ...changed])].some(
      ([operationId, { write, sequence, state }]) =>
        write.key === failed.write.key && sequence > failed.sequence && state !== "failed" && writesById.get(operationId)?.isLocal,
    )
  );
}

/** Gives the task of `failed` a new write. The client that failed it could not know that its caller still waits. */
function repeatMutation(outbox: Outbox, failed: OwnWrite, operationId: Hex): void {
  const task = failed.waitingTask;
  if (!task) return;
  failed.waitingTask = task.ownWrite = undefined;
  task.operationId = operationId;
  // A round that is running names the failed write, so the task gets another forcing. It keeps its turn among those of the key.
  if (task.forcing) {
    const { keyQueue, retryAt, remainingRounds } = task.forcing;
    const index = keyQueue.forcings.indexOf(task.forcing);
    task.forcing = addForcing(outbox, { keyQueue, operationId, firstTask: task }, Math.max(0, retryAt - outbox.now));
    task.forcing.remainingRounds = remainingRounds;
    keyQueue.forcings.splice(index, 0, ...keyQueue.forcings.splice(-1));
  }
  task.hasRead = task.keyQueue.isVersionRecent = false;
  task.keyQueue.waitingTasks.unshift(task);
  outbox.dirtyWrites.add(failed);
}

/** Keeps the call of a write without a receipt from repeating its mutation. */
export function markCanceled(outbox: Outbox, canceled: OwnWrite | undefined): void {
  if (!canceled || canceled.receipt || canceled.forcedCopy) return;
  saveFields(outbox, [canceled]);
  canceled.isCanceled = true;
  outbox.dirtyWrites.add(canceled);
}
