import { TallyrodError } from "../../errors.js";
import { type Hex, ZERO_HASH } from "../../protocol/bytes.js";
import { describeError } from "../../protocol/check.js";
import type { Write } from "../../protocol/write.js";
import { UnknownOutcomeError } from "../results.js";
import { canExtendChain, countInFlight, moveWritesUp, needsHolder } from "./chain.js";
import { createConditionError } from "./errors.js";
import type { Outbox } from "./outbox.js";
import { changeQueue, enqueueWrite, getBaseVersion, type KeyQueue, reopenWrite, stopWrite } from "./queue.js";
import { computeCost, getStatus, isActive, mayApply, NO_SIGNATURE, omitElement, type OwnWrite, sumCosts } from "./record.js";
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
  /** The version of the deletion's forced copy, while that can apply. */
  forcedVersion?: number | undefined;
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
  /** Forbids a version above the known one, whose holder may be that deletion. */
  precedesForcedDeletion?: boolean;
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

/** Gives `call` a task that puts `mutation` behind the unresolved writes of its key. */
export function submitMutation(outbox: Outbox, call: OutboxCall, mutation: Mutation): void {
  const queue = changeQueue(outbox, mutation.key);
  if (call.requiresConfirmation) queue.retryingCalls.add(call);
  else {
    for (const earlier of queue.retryingCalls) earlier.stopsRetries = true;
    queue.retryingCalls.clear();
  }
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
    (!queue.pendingWrites.at(-1)?.waitingTask ||
      (expectedVersion === undefined && canExtendChain(outbox, queue, count, value?.length ?? 0) && countInFlight(queue) > 0))
  );
}

/** Returns the task's write if that is the next to be sent, for the first time with its signature. */
export function findUnsent({ ownWrite, keyQueue }: Task): OwnWrite | undefined {
  return ownWrite && !mayApply(ownWrite) && ownWrite === keyQueue.pendingWrites[0] ? ownWrite : undefined;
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
  if (unsent && !isConditional && unsent.write.version <= queue.version && !needsHolder(outbox, queue)) moveWritesUp(outbox, queue);
  else if (unsent && isConditional && expectedVersion < queue.version)
    stopWrite(outbox, unsent, createConditionError(queue, expectedVersion));
  else if (isBacklogged(outbox, task, remainingMs)) {
    const message = `key ${JSON.stringify(task.key)} was not written, because its earlier writes used most of the timeout`;
    failTask(outbox, task, new TallyrodError("unavailable", message));
  } else if (!task.ownWrite && task.precedesForcedDeletion) failTask(outbox, task, createForcedOrderError(task.key));
  else if (isNext(outbox, task) && !needsRead(outbox, task)) {
    if (meetsCondition(task)) createWrite(outbox, task);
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

function createWrite(outbox: Outbox, task: Task): void {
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
    ...(task.forcedVersion && { hasForcedCopy: true }),
    state: "pending",
    knownVersion: 0,
    isUnconditional: task.expectedVersion === undefined,
    isReplacement: task.parentCall.canceledWrite !== undefined,
    waitingTask: task,
    unstoredValue: task.value,
  };
  const unfinishedBytes = outbox.byteCount - sumCosts(outbox.finishedWrites);
  if (unfinishedBytes + computeCost(created) > outbox.maxByteCount) {
    const message = `the outbox holds ${unfinishedBytes} bytes that no consistent epoch covers; ${computeCost(created)} more would exceed maxOutboxBytes ${outbox.maxByteCount}`;
    return failTask(outbox, task, new TallyrodError("outbox_full", message));
  }
  insertWrite(outbox, (task.ownWrite = created));
  queue.waitingTasks.shift();
  enqueueWrite(queue, created);
  reopenWrite(outbox, created, queue.version);
}

/** Takes the fact that the client is about to force a deletion of `key`, which follows every open put of that key. It changes no record. */
export function recordForcedDeletion(outbox: Outbox, { key, operationId, version }: Pick<Write, "key" | "operationId" | "version">): void {
  const queue = outbox.queues.get(key);
  for (const task of queue ? [...queue.waitingTasks, ...queue.pendingWrites.map(({ waitingTask }) => waitingTask)] : [])
    if (task?.operationId === operationId) task.forcedVersion = version;
    else if (task && task.valueHash !== ZERO_HASH && task.expectedVersion === undefined) task.precedesForcedDeletion = true;
}

/** Is the part of {@link recordForcedDeletion} that changes a record. */
export function markForcedCopy(outbox: Outbox, operationId: Hex): void {
  const deletion = outbox.writesById.get(operationId);
  if (!deletion || !(isActive(deletion) || deletion.isStopped)) return;
  deletion.hasForcedCopy = true;
  outbox.dirtyWrites.add(deletion);
}

/** Returns the error of an unsigned put that could undo a forced deletion. */
export function createForcedOrderError(key: string): TallyrodError {
  return new TallyrodError("unavailable", `key ${JSON.stringify(key)} was not written, because a later deletion of it is forced`);
}

/** Ends a call without a running request, whose caller stops waiting. Its signed writes stay pending, and its other mutations are never written. */
export function detachCall(outbox: Outbox, call: OutboxCall, cause: unknown): void {
  for (const task of listOpenTasks(call)) {
    if (task.ownWrite) detachWrite(outbox, task.ownWrite, cause);
    else failTask(outbox, task, cause);
  }
  call.error = cause;
}

/** Tells the caller of `unresolved`, if it has one, that the outcome is unknown. */
export function detachWrite(outbox: Outbox, unresolved: OwnWrite, cause: unknown): void {
  const { problem, waitingTask } = unresolved;
  if (!waitingTask) return;
  if (unresolved.state === "pending") {
    unresolved.isDetached = true;
    outbox.dirtyWrites.add(unresolved);
  }
  const error = new UnknownOutcomeError(getStatus(unresolved), cause);
  if (problem && problem !== cause) error.message += `; earlier error: ${describeError(problem)}`;
  completeWrite(outbox, unresolved, error);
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
