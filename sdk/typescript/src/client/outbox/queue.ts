import { hasCode, TallyrodError } from "../../errors.js";
import { describeVersion } from "../../protocol/write.js";
import { completeWrite, detachWrite, isBehindCopy, isNext, type OutboxCall, type Task } from "./call.js";
import { findChainStart } from "./chain.js";
import { createConditionError } from "./errors.js";
import { awaitsCopy, findHeldVersion, getLimit } from "./forced-copy.js";
import { type Forcing, settleForcings } from "./forcing.js";
import type { Outbox } from "./outbox.js";
import { awaitsCondition, insertBySequence, isSigned, mayApply, NO_SIGNATURE, omitElement, type OwnWrite } from "./record.js";
import { changeQueues, trackAccesses } from "./savepoint.js";
import { evictFinished, removeWrite, setState } from "./table.js";

/** When the next attempt may start, and the delay after that one. */
export interface Backoff {
  retryAt: number;
  retryDelayMs: number;
}

/** What the failures of a key's first pending write have left. */
interface RetryState extends Backoff {
  /** The latest replicas that refused the write. */
  refusedBy: readonly string[];
  /** Omits the refusals that may end by themselves. */
  permanentRefusalCount: number;
  /** Bounds a request that carries the write together with any other. */
  maxRequestBytes: number;
}

/** The unresolved writes of one key. */
export interface KeyQueue extends RetryState {
  key: string;
  /** Both are ascending by sequence number. Only the first pending write is sent without a predecessor. */
  pendingWrites: OwnWrite[];
  stoppedWrites: OwnWrite[];
  /** These follow the pending writes, and are not signed yet. */
  waitingTasks: Task[];
  /** Those of the key's deletions, with or without a write, in order of creation. */
  forcings: Forcing[];
  /** The calls that have an open task of the key, and repeat a failed confirmation. */
  retryingCalls: Set<OutboxCall>;
  /** A lower bound of the key's version. */
  version: number;
  /** Says that `version` is probably the current one. */
  isVersionRecent?: boolean;
  /** Says that a request sends or inspects the first pending write. */
  isBusy?: boolean;
  /** Says that the latest send of the key has ended with a receipt. */
  isDraining?: boolean;
}

const INITIAL_RETRY_STATE: RetryState = { refusedBy: [], permanentRefusalCount: 0, maxRequestBytes: Infinity, retryAt: 0, retryDelayMs: 0 };

/** Forgets the failures of the first pending write. */
export function resetRetries(queue: KeyQueue): void {
  Object.assign(queue, INITIAL_RETRY_STATE);
}

/** Lets the first retry start at once, and doubles the delay of each later one. */
export function postponeRetry(outbox: Outbox, backoff: Backoff): void {
  backoff.retryAt = outbox.now + backoff.retryDelayMs;
  backoff.retryDelayMs = Math.min(Math.max(2 * backoff.retryDelayMs, outbox.minResendDelayMs), outbox.maxResendDelayMs);
}

/** Returns the queue of `key`, which is settled before the event ends. */
export function changeQueue(outbox: Outbox, key: string): KeyQueue {
  const queue =
    outbox.queues.get(key) ??
    trackAccesses(outbox, {
      ...INITIAL_RETRY_STATE,
      key,
      pendingWrites: [],
      stoppedWrites: [],
      waitingTasks: [],
      forcings: [],
      retryingCalls: new Set(),
      version: 0,
    });
  if (!outbox.queues.has(key)) changeQueues(outbox).set(key, queue);
  outbox.unsettledQueues.add(queue);
  return queue;
}

/** Adds a write to `queue` if it is unresolved. */
export function enqueueWrite(queue: KeyQueue, added: OwnWrite): void {
  if (added.isStopped) insertBySequence(queue.stoppedWrites, added);
  else if (added.state === "pending") insertBySequence(queue.pendingWrites, added);
}

/** Takes a write out of `queue`. */
export function dequeueWrite(queue: KeyQueue, removed: OwnWrite): void {
  if (queue.pendingWrites[0] === removed) resetRetries(queue);
  queue.pendingWrites = omitElement(queue.pendingWrites, removed);
  queue.stoppedWrites = omitElement(queue.stoppedWrites, removed);
}

/** Returns the stopped and then the pending writes. */
export function listUnresolved(queue: KeyQueue): OwnWrite[] {
  return [...queue.stoppedWrites, ...queue.pendingWrites];
}

/** Returns the key's version once all its pending writes have applied. */
export function getBaseVersion(queue: KeyQueue): number {
  return Math.max(queue.version, queue.pendingWrites.at(-1)?.write.version ?? 0);
}

/** Returns the `knownVersion` that the version of `next` and the pending writes before it imply. */
export function inferKnownVersion(queue: KeyQueue, next: OwnWrite): number {
  if (next.hasGap) return next.knownVersion;
  const previous = queue.pendingWrites.findLast(({ sequence }) => sequence < next.sequence);
  return previous?.write.version === next.write.version - 1 ? previous.knownVersion : next.write.version - 1;
}

/** Reports whether no call is sending the first pending write or waiting for it. */
export function needsResend({ pendingWrites: [first], isBusy }: KeyQueue): boolean {
  return first !== undefined && !first.waitingTask && !first.runningSend && !isBusy;
}

/** Reports whether only the holders of its `copyVersions`, or a forced copy, keep a stopped write from its outcome. */
export function needsSearch(queue: KeyQueue): boolean {
  return queue.stoppedWrites.some((stopped) => !mayApply(stopped)) || needsSearchForCopy(queue);
}

/** Reports whether a stopped write has a copy, or has a version that a copy may have skipped or that ends its chain. */
export function needsSearchForCopy({ stoppedWrites, version }: KeyQueue): boolean {
  return stoppedWrites.some(
    (stopped) =>
      stopped.forcedCopy ??
      ((!!stopped.precedesForcedCopy || !!stopped.hasForcedCopy || !!stopped.chainedVersions) &&
        mayApply(stopped) &&
        findHeldVersion(stopped, 0) <= version),
  );
}

/** Ends the sending of a pending write for good. */
export function stopWrite(outbox: Outbox, stopped: OwnWrite, problem: unknown): void {
  const queue = changeQueue(outbox, stopped.write.key);
  dequeueWrite(queue, stopped);
  stopped.isStopped = true;
  stopped.problem = problem;
  stopped.isRefused = false;
  outbox.dirtyWrites.add(stopped);
  enqueueWrite(queue, stopped);
}

/** Has {@link assignVersions} sign a pending write again, above `knownVersion`. No server must be able to apply its present signature. */
export function reopenWrite(outbox: Outbox, reopened: OwnWrite, knownVersion: number, binding = outbox.logBinding): void {
  const queue = changeQueue(outbox, reopened.write.key);
  if (queue.pendingWrites[0] === reopened) resetRetries(queue);
  reopened.knownVersion = knownVersion;
  reopened.write = { ...reopened.write, version: 0, binding };
  reopened.isQueued = true;
  reopened.isRefused = false;
}

/** Derives the versions and states of the changed keys' writes from their facts, and wakes the calls that can advance them. */
export function settleQueues(outbox: Outbox): void {
  for (const queue of outbox.unsettledQueues) {
    assignVersions(outbox, queue);
    for (const stopped of queue.stoppedWrites) settleStopped(outbox, queue, stopped);
    settleForcings(outbox, queue);
    for (const { waitingTask } of queue.stoppedWrites) if (waitingTask && awaitsCopy(queue)) waitingTask.parentCall.isWoken = true;
    const [nextTask] = queue.waitingTasks;
    for (const woken of [queue.pendingWrites.find(({ waitingTask }) => waitingTask), findChainStart(outbox, queue)])
      if (woken?.waitingTask) woken.waitingTask.parentCall.isWoken = true;
    if (nextTask && (isNext(outbox, nextTask) || isBehindCopy(nextTask))) nextTask.parentCall.isWoken = true;
    outbox.isBackgroundWoken ||= needsResend(queue) || needsSearch(queue);
    if (listUnresolved(queue).length + queue.forcings.length === 0 && !nextTask && !queue.isBusy) changeQueues(outbox).delete(queue.key);
    outbox.unsettledQueues.delete(queue);
    evictFinished(outbox);
  }
}

/**
 * Gives each queued write the version after its known one and the previous pending write's. A higher one would
 * let a server keep the write and apply it later. A write that must keep its version is stopped instead.
 */
export function assignVersions(outbox: Outbox, queue: KeyQueue): void {
  let previousVersion = 0;
  for (const next of queue.pendingWrites) {
    // Below the limit of its forced copy, or above that copy, a deletion could apply twice.
    let version = Math.max(previousVersion + 1, next.knownVersion + 1, getLimit(outbox, next));
    if (next.forcedCopy && next.isQueued && next.forcedCopy.version < version) {
      ({ version } = next.forcedCopy);
      // It counts as sent, so only the holder of that version lets it pass.
      if (next.write.version === version) outbox.dirtyWrites.add(Object.assign(next, { isQueued: false }));
    }
    const hasGap = version < next.write.version && awaitsCondition(next);
    if (hasGap !== !!next.hasGap) outbox.dirtyWrites.add(Object.assign(next, { hasGap }));
    if (next.isQueued && version !== next.write.version && !hasGap) {
      if (!next.isUnconditional && next.write.version > 0) {
        stopWrite(outbox, next, createConditionError({ key: queue.key, version: version - 1 }, next.write.version - 1));
        continue;
      }
      if (next.precedesForcedCopy && next.write.version > 0) {
        const message = `${describeVersion(next.write)} needs another version, but a later deletion of it is forced`;
        stopWrite(outbox, next, new TallyrodError("conflict", message));
        continue;
      }
      next.isQueued = !next.isUnconditional || version !== next.forcedCopy?.version;
      next.write = { ...next.write, version, signature: NO_SIGNATURE };
      next.isConfirmed = false;
      next.previousReceipt = undefined;
      signIfPossible(outbox, next);
      setState(outbox, next, "pending");
    }
    previousVersion = Math.max(previousVersion, next.write.version);
  }
}

/** Gives a stopped write its outcome once no signature of it can apply, and none may have applied unnoticed. */
function settleStopped(outbox: Outbox, queue: KeyQueue, stopped: OwnWrite): void {
  const { problem, waitingTask } = stopped;
  if (stopped.forcedCopy) return;
  if (!mayApply(stopped) && !stopped.copyVersions) {
    const isUnknown = stopped.hasMissingHolder === true || stopped.hasForcedCopy;
    setState(outbox, stopped, isUnknown ? "superseded" : "failed", problem);
    if (isUnknown) detachWrite(outbox, stopped, problem);
    completeWrite(outbox, stopped, problem);
    stopped.isStopped = false;
    dequeueWrite(queue, stopped);
  } else if (stopped.state !== "withdrawn" && (mayApply(stopped) || hasCode(problem, "withdrawn"))) {
    stopped.isDetached = true;
    setState(outbox, stopped, "withdrawn", problem);
    abortSend(stopped);
    if (!hasCode(problem, "withdrawn")) detachWrite(outbox, stopped, problem); // Any other error would say that it never applies.
    completeWrite(outbox, stopped, problem);
  } else return;
  // A failed write is not listed if its caller has the problem.
  if (stopped.state === "failed" && waitingTask) removeWrite(outbox, stopped, true);
  else outbox.finishedWrites.add(stopped);
}

/** Ends the request that has a write which must no longer be sent. */
export function abortSend({ runningSend }: OwnWrite): void {
  if (runningSend) runningSend.isAborted = true;
}

/** Reports whether the outbox has the signing key of `pending`. Several signing keys may share one store. */
export function canSign(outbox: Outbox, pending: OwnWrite): boolean {
  return outbox.signerKey === pending.write.signer;
}

/** Signs `pending` if it lacks a signature that this outbox can make. */
export function signIfPossible(outbox: Outbox, pending: OwnWrite): void {
  if (isSigned(pending) || !canSign(outbox, pending) || pending.isForcedOnly) return;
  const unsigned = { ...pending.write };
  delete unsigned.predecessor;
  delete unsigned.chainDepth;
  delete unsigned.forced;
  delete unsigned.maxChainStart;
  delete unsigned.replacedVersion;
  pending.write = { ...unsigned, signature: outbox.getSignature(unsigned) };
}
