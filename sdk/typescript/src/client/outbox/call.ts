import { TallyrodError } from "../../errors.js";
import { type Hex, ZERO_HASH } from "../../protocol/bytes.js";
import { describeError } from "../../protocol/check.js";
import type { Write } from "../../protocol/write.js";
import { DeletionForcedError, DeletionPendingError, UnknownOutcomeError } from "../results.js";
import { canExtendChain, countInFlight, moveWritesUp, needsHolder } from "./chain.js";
import { createConditionError } from "./errors.js";
import { listUnresolvedCopies } from "./forced-copy.js";
import { addForcing, deferFailure, finishDeferredTask, type Forcing, wakeForcing } from "./forcing.js";
import type { Outbox } from "./outbox.js";
import { changeQueue, enqueueWrite, getBaseVersion, type KeyQueue, reopenWrite, stopWrite } from "./queue.js";
import {
  awaitsCondition,
  compareSequences,
  computeCost,
  getStatus,
  isDurable,
  mayApply,
  NO_SIGNATURE,
  omitElement,
  type OwnWrite,
  sumCosts,
} from "./record.js";
import type { OutboxRequest } from "./request.js";
import { trackAssignments } from "./savepoint.js";
import { insertWrite } from "./table.js";
import { findRegistration, isRecent } from "./versions.js";

// If the backlog of a key is as long as the calls' timeout, each call starts with less time than a write takes. It would cancel
// its request and leave one more pending write to its successor, so no call would succeed again while others keep arriving.
/** The number of writes, at the key's rate during a task's wait, for which the task's remaining time must suffice. */
const MIN_REMAINING_WRITES = 4;
/** Bounds that time to a fifth of the call's timeout. */
const MIN_COUNTED_WRITES = 4 * MIN_REMAINING_WRITES;

/** A change to one key that the signer may make. The outbox owns `value`. */
export interface Mutation {
  /** Is random, and identifies the write under each of its signatures. */
  operationId: Hex;
  key: string;
  value?: Uint8Array;
  /** Is zero for a deletion. */
  valueHash: Hex;
  expectedVersion?: number;
}

/** The outcome of a mutation or a cancellation. It has no `lastRecord` if no write exists for it. */
export interface CallResult {
  lastRecord?: OwnWrite;
  error?: unknown;
}

/** A mutation on its way to a result. It is in its queue's waiting list, or has a write, or has a result. */
export interface Task extends Mutation {
  parentCall: OutboxCall;
  keyQueue: KeyQueue;
  ownWrite?: OwnWrite;
  result?: CallResult;
  /** The queue's version at `submittedAt`. */
  initialVersion: number;
  submittedAt: number;
  /** Says that the queue's version is from a read by the task's own call. */
  hasRead?: boolean;
  /** Is set for a deletion that the client may force. `deferredError` ends such a task once the members have been asked. */
  forcing?: Forcing;
  deferredError?: { cause: unknown };
}

/** A group of tasks with distinct keys, whose caller waits for their results. */
export interface OutboxCall {
  tasks: readonly Task[];
  /** Says that the call serves the writes for which no other call waits. It is done while there are none. */
  isBackground?: boolean;
  requiresConfirmation?: boolean;
  skipsConfirmation?: boolean;
  runningRequest?: OutboxRequest;
  /** Says that the call must be polled again. The driver clears it. */
  isWoken?: boolean;
  /** Says that its requests no longer repeat a failed confirmation, because a call that needs none waits for them. */
  stopsRetries?: boolean;
  /** Bounds the time for which the call repeats the send of one write. */
  repeatTimeoutMs?: number;
  /** The first write of the latest send, and when that was sent for the second time. */
  repeatedId?: Hex;
  firstRepeatAt?: number;
  isOverdue?: boolean;
  /** Says that the caller waits for nothing more. The driver sets it before the last {@link detachCall}. */
  isDetached?: boolean;
  /** The write that the call cancels, and the operation ID of the write that takes its version, if that is needed. */
  canceledWrite?: OwnWrite;
  replacementId?: Hex;
  /** The record whose value a cancellation is to fetch. It is confirmed, because the signed copy of a write that lost its version would be valid in the audited log. */
  copiedRecord?: Write;
  /** Why a cancellation has ended before its write had an outcome. */
  error?: unknown;
}

/** Returns a new member of `runningCalls`. */
export function addCall(outbox: Outbox, fields: Partial<OutboxCall>): OutboxCall {
  const call = trackAssignments(outbox, { tasks: [], ...fields });
  outbox.runningCalls.add(call);
  return call;
}

/** Gives `call` a task that puts `mutation` behind the unresolved writes of its key. `remainingMs` is infinite for a call without a deadline. */
export function submitMutation(outbox: Outbox, call: OutboxCall, mutation: Mutation, remainingMs: number): void {
  const task = addTask(outbox, call, mutation);
  if (!outbox.forcesDeletions || task.valueHash !== ZERO_HASH) return;
  const delayMs = Math.min(outbox.forceDelayMs, Math.max(remainingMs / 2, outbox.minForceDelayMs));
  task.forcing = addForcing(outbox, { keyQueue: task.keyQueue, operationId: task.operationId, firstTask: task }, delayMs);
}

/** Is {@link submitMutation} without the forcing of a deletion. */
export function addTask(outbox: Outbox, call: OutboxCall, mutation: Mutation): Task {
  const queue = changeQueue(outbox, mutation.key);
  if (call.requiresConfirmation) queue.retryingCalls.add(call);
  else {
    for (const earlier of queue.retryingCalls) earlier.stopsRetries = true;
    queue.retryingCalls.clear();
  }
  // The new call may let the copy be offered.
  const [forced] = listUnresolvedCopies(queue).sort(compareSequences);
  if (forced?.forcing && !forced.waitingTask && !forced.forcing.mayOffer)
    wakeForcing(outbox, (forced.forcing.retryAt = Math.min(forced.forcing.retryAt, outbox.now + outbox.minResendDelayMs)));
  const known = outbox.keyVersions.findVersion(mutation.key);
  queue.version = Math.max(queue.version, known.version);
  queue.isVersionRecent = isRecent(outbox, known);
  queue.retryAt = 0;
  const task = trackAssignments(outbox, {
    ...mutation,
    parentCall: call,
    keyQueue: queue,
    initialVersion: queue.version,
    submittedAt: outbox.now,
  });
  call.tasks = [...call.tasks, task];
  queue.waitingTasks.push(task);
  return task;
}

/** Returns the tasks without a result. */
export function listOpenTasks(call: OutboxCall): Task[] {
  return call.tasks.filter((task) => !task.result);
}

/** Reports whether `task` is the next to be signed for its key. It waits for the end of an earlier call, unless it can follow a running request. */
export function isNext(outbox: Outbox, task: Task): boolean {
  const { keyQueue: queue, expectedVersion, value } = task;
  const count = queue.pendingWrites.length;
  return (
    queue.waitingTasks[0] === task &&
    !isBehindCopy(task) &&
    (!queue.pendingWrites.at(-1)?.waitingTask ||
      (expectedVersion === undefined && canExtendChain(outbox, queue, count, value?.length ?? 0) && countInFlight(queue) > 0))
  );
}

/** Reports whether `task` must stay unsigned until a forced copy has an outcome. */
export function isBehindCopy({ valueHash, expectedVersion, keyQueue }: Task): boolean {
  return (valueHash !== ZERO_HASH || expectedVersion !== undefined) && listUnresolvedCopies(keyQueue).length > 0;
}

/** Returns the task's write if that is the next to be sent, for the first time with its signature. */
export function findUnsent({ ownWrite, keyQueue }: Task): OwnWrite | undefined {
  return ownWrite && !mayApply(ownWrite) && ownWrite === keyQueue.pendingWrites[0] ? ownWrite : undefined;
}

/** Reports whether the task's write is the next to be sent, although the pending write that it expected is gone. */
export function lacksExpectedVersion(task: Task): boolean {
  const unsent = findUnsent(task);
  return !!unsent && awaitsCondition(unsent) && unsent.knownVersion < (task.expectedVersion ?? 0);
}

/** Reports whether the next task of a key can be neither signed nor refused without a read. */
export function needsRead(outbox: Outbox, task: Task): boolean {
  return findRegistration(outbox, task.key) === undefined || !task.keyQueue.isVersionRecent || !(meetsCondition(task) || task.hasRead);
}

function meetsCondition({ expectedVersion, keyQueue }: Task): boolean {
  return expectedVersion === undefined || expectedVersion === getBaseVersion(keyQueue);
}

/** Does what an open task needs no request for. */
export function advanceTask(outbox: Outbox, task: Task, remainingMs: number): void {
  const { keyQueue: queue, expectedVersion } = task;
  const unsent = findUnsent(task);
  const isConditional = expectedVersion !== undefined;
  if (task.deferredError) finishDeferredTask(outbox, task, task.deferredError.cause);
  else if (unsent && !isConditional && unsent.write.version <= queue.version && !needsHolder(outbox, queue)) moveWritesUp(outbox, queue);
  else if (unsent && lacksExpectedVersion(task) && expectedVersion === queue.version)
    outbox.dirtyWrites.add(Object.assign(unsent, { knownVersion: queue.version }));
  else if (unsent && isConditional && (expectedVersion < queue.version || (lacksExpectedVersion(task) && task.hasRead)))
    stopWrite(outbox, unsent, createConditionError(queue, expectedVersion));
  else if (isBacklogged(outbox, task, remainingMs)) {
    const message = `key ${JSON.stringify(task.key)} was not written, because its earlier writes used most of the timeout`;
    failTask(outbox, task, new TallyrodError("unavailable", message));
  } else if (isNext(outbox, task) && !needsRead(outbox, task)) {
    if (meetsCondition(task)) {
      const capacityError = findCapacityError(outbox, task);
      if (!capacityError) createWrite(outbox, task);
      else if (!deferFailure(outbox, task, capacityError)) failTask(outbox, task, capacityError);
    }
    // Any other condition holds only if a pending write does not apply.
    else if (isConditional && (expectedVersion < queue.version || expectedVersion > getBaseVersion(queue)))
      failTask(outbox, task, createConditionError(queue, expectedVersion));
  }
}

/**
 * Reports whether `task` is the first unsigned one of its key, delays later ones, and has too little `remainingMs`.
 * A key whose version has not advanced has an outage instead of a backlog, so its tasks still become pending writes.
 */
function isBacklogged(outbox: Outbox, task: Task, remainingMs: number): boolean {
  const { waitingTasks, version } = task.keyQueue;
  const writeCount = version - task.initialVersion;
  const writeMs = (outbox.now - task.submittedAt) / Math.max(writeCount, MIN_COUNTED_WRITES);
  return waitingTasks.length > 1 && waitingTasks[0] === task && writeCount > 0 && remainingMs < MIN_REMAINING_WRITES * writeMs;
}

/** Returns the error of a task whose write would not fit the outbox. */
function findCapacityError(outbox: Outbox, task: Task): TallyrodError | undefined {
  const unfinishedBytes = outbox.byteCount - sumCosts(outbox.finishedWrites);
  const cost = computeCost({ write: task, valueByteCount: task.value?.length ?? 0 });
  if (unfinishedBytes + cost <= outbox.maxByteCount) return undefined;
  const message = `the outbox holds ${unfinishedBytes} bytes that no consistent epoch covers; ${cost} more would exceed maxOutboxBytes ${outbox.maxByteCount}`;
  return new TallyrodError("outbox_full", message);
}

/** Returns the new write of `task`, which is the first waiting one of its key. */
export function createWrite(outbox: Outbox, task: Task): OwnWrite {
  const { key, valueHash, operationId, keyQueue: queue } = task;
  const created: OwnWrite = {
    sequence: outbox.nextSequence,
    write: {
      key,
      version: 0,
      tombstone: valueHash === ZERO_HASH,
      valueHash,
      registrationVersion: findRegistration(outbox, key) ?? 0,
      operationId,
      signer: outbox.signerKey ?? ZERO_HASH,
      signature: NO_SIGNATURE,
    },
    valueByteCount: task.value?.length ?? 0,
    state: "pending",
    knownVersion: 0,
    isUnconditional: task.expectedVersion === undefined,
    isReplacement: task.parentCall.canceledWrite !== undefined,
    isLocal: true,
    unstoredValue: task.value,
  };
  attachWrite(task, created);
  insertWrite(outbox, created);
  enqueueWrite(queue, created);
  reopenWrite(outbox, created, queue.version);
  return created;
}

/** Makes `own` the write of `task`, which is the first waiting one of its key. */
export function attachWrite(task: Task, own: OwnWrite): void {
  [task.ownWrite, own.waitingTask, own.forcing] = [own, task, task.forcing];
  if (task.forcing) task.forcing.ownWrite = own;
  task.keyQueue.waitingTasks.shift();
}

/** Fails the unsigned tasks before `deletion`, which could undo its forced copy. */
export function failEarlierTasks(outbox: Outbox, deletion: Task): void {
  const { key, keyQueue: queue } = deletion;
  const message = `key ${JSON.stringify(key)} was not written, because a later deletion of it is forced`;
  for (const earlier of queue.waitingTasks.slice(0, queue.waitingTasks.indexOf(deletion)))
    failTask(outbox, earlier, new TallyrodError("unavailable", message));
}

/**
 * Ends a call without a running request. Its signed writes stay pending, and its other mutations are never written.
 * Unless the call `isDetached`, its deletions end at a later poll, once the members have been asked.
 */
export function detachCall(outbox: Outbox, call: OutboxCall, cause: unknown): void {
  for (const task of listOpenTasks(call)) if (!deferFailure(outbox, task, cause)) endTask(outbox, task, task.deferredError?.cause ?? cause);
  call.error = cause;
}

/** Ends the task of `unresolved`, if it has one, with an unknown outcome. A deletion is forced first. */
export function detachWrite(outbox: Outbox, { waitingTask }: OwnWrite, cause: unknown): void {
  if (waitingTask && !deferFailure(outbox, waitingTask, cause)) endTask(outbox, waitingTask, cause);
}

/** Gives up on an open task. The outcome of one with a write is unknown, and any other is never written. */
export function endTask(outbox: Outbox, task: Task, cause: unknown): void {
  const { ownWrite: unresolved } = task;
  if (!unresolved) return failTask(outbox, task, isBehindCopy(task) ? new DeletionPendingError(task.key, { cause }) : cause);
  if (isDurable(unresolved)) return completeWrite(outbox, unresolved);
  if (unresolved.state === "pending") {
    unresolved.isDetached = true;
    outbox.dirtyWrites.add(unresolved);
  }
  const error = createOutcomeError(unresolved, cause);
  if (unresolved.problem && unresolved.problem !== cause) error.message += `; earlier error: ${describeError(unresolved.problem)}`;
  completeWrite(outbox, unresolved, error);
}

/** Returns the error that describes a write without an outcome. */
export function createOutcomeError(own: OwnWrite, cause: unknown): UnknownOutcomeError {
  return new (own.forcedCopy && own.forcing?.isAcknowledged ? DeletionForcedError : UnknownOutcomeError)(getStatus(own), cause);
}

/** Gives the caller of `completed`, if it has one, its record and `error`. */
export function completeWrite(outbox: Outbox, completed: OwnWrite, error?: unknown): void {
  const task = completed.waitingTask;
  if (!task) return;
  completed.waitingTask = task.ownWrite = undefined;
  completeTask(outbox, task, { lastRecord: { ...completed }, error });
}

/** Ends a task without a write. */
export function failTask(outbox: Outbox, task: Task, error: unknown): void {
  task.keyQueue.waitingTasks = omitElement(task.keyQueue.waitingTasks, task);
  completeTask(outbox, task, { error });
}

function completeTask(outbox: Outbox, task: Task, result: CallResult): void {
  task.result = result;
  changeQueue(outbox, task.key).retryingCalls.delete(task.parentCall);
  task.parentCall.isWoken = true;
}
