// In entry format 2, a queued write may also be sent with a chained signature, which names the signature of the previous write as its
// predecessor. That signature applies only if the client's earlier writes hold every version between `knownVersion` and its own.
// So at most one signature of a write applies, and the write keeps its queued one for the time when it is the first of its key.
import { getElement } from "../../protocol/check.js";
import { createChainLink, hasFormat2, type Write } from "../../protocol/write.js";
import type { OutboxCall } from "./call.js";
import { createConflictError } from "./errors.js";
import { listUnresolvedCopies } from "./forced-copy.js";
import { canRetry } from "./history.js";
import type { Outbox } from "./outbox.js";
import { canSign, type KeyQueue, listUnresolved, reopenWrite, stopWrite } from "./queue.js";
import { awaitsCondition, isSameWrite, mayApply, NO_SIGNATURE, type OwnWrite, type WriteRecord } from "./record.js";
import { isForEarlierLog } from "./successor.js";

/** Reports whether a running request has the write with its present version, binding and registration. */
function isInFlight(own: OwnWrite): boolean {
  const { write, sentWrite } = own;
  return (
    !!own.runningSend &&
    mayApply(own) &&
    sentWrite?.version === write.version &&
    sentWrite.binding?.nonce === write.binding?.nonce &&
    sentWrite.registrationVersion === write.registrationVersion
  );
}

/**
 * Returns the number of leading pending writes that the running requests can apply one after the other.
 * A write that follows any other would be refused too, so each later one would take two round trips.
 */
export function countInFlight({ pendingWrites }: KeyQueue): number {
  const count = pendingWrites.findIndex(
    (next, index) =>
      !isInFlight(next) ||
      (index > 0 && next.previousSendId !== pendingWrites[index - 1]?.sendId && next.knownVersion + 1 < next.write.version),
  );
  return count < 0 ? pendingWrites.length : count;
}

/**
 * Reports whether a write of `valueByteCount` may be sent behind the first `count` pending writes of `queue`.
 * A server stages a large value only once the version before it is taken.
 */
export function canExtendChain(outbox: Outbox, queue: KeyQueue, count: number, valueByteCount: number): boolean {
  return (
    count > 0 &&
    count < outbox.maxChainWrites &&
    hasFormat2(outbox.logBinding) &&
    listUnresolvedCopies(queue).length === 0 &&
    Math.max(valueByteCount, getElement(queue.pendingWrites, count - 1).valueByteCount) <= outbox.maxChainedValueBytes
  );
}

/**
 * Returns the pending write after the first `count`, which are in flight, if it may be sent behind them.
 * It is sent once for each send of its predecessor, so it needs no backoff. A conditional write is not, because it could not move down.
 * Both must have the same `knownVersion`, so that a holder which breaks the chain of one breaks that of the other.
 */
export function findChainable(outbox: Outbox, queue: KeyQueue, count: number): OwnWrite | undefined {
  const [previous, next] = [queue.pendingWrites[count - 1], queue.pendingWrites[count]];
  if (!previous || !next || !canExtendChain(outbox, queue, count, next.valueByteCount)) return undefined;
  // During an outage no chain starts behind a write whose call has failed, so the later one can still be canceled at once.
  if (!previous.waitingTask && !previous.previousSendId && !next.chainedVersions && !queue.isDraining) return undefined;
  const isDue = !next.runningSend && next.previousSendId !== previous.sendId && next.isQueued && next.isUnconditional;
  const follows =
    next.write.version === previous.write.version + 1 &&
    next.knownVersion === previous.knownVersion &&
    next.write.registrationVersion === previous.write.registrationVersion;
  return isDue && follows && canSign(outbox, next) && !isForEarlierLog(outbox, next) ? next : undefined;
}

/** Returns the write with which a further request of `queue` may start behind the running ones. */
export function findChainStart(outbox: Outbox, queue: KeyQueue): OwnWrite | undefined {
  const inFlight = queue.pendingWrites.slice(0, countInFlight(queue));
  const requestCount = inFlight.filter((sent, index) => sent.runningSend !== inFlight[index - 1]?.runningSend).length;
  return requestCount < outbox.maxChainRequests ? findChainable(outbox, queue, inFlight.length) : undefined;
}

/** Reports whether a request of `call` that has the predecessor of `next` may also have `next`. It gets the confirmation policy of `call`. */
export function mayCarry(call: OutboxCall, next: OwnWrite): boolean {
  const other = next.waitingTask?.parentCall ?? call;
  const hasSamePolicy = call.requiresConfirmation === other.requiresConfirmation && call.skipsConfirmation === other.skipsConfirmation;
  return other === call || (!call.isBackground && !call.canceledWrite && hasSamePolicy);
}

/** Reports whether a call other than `call` waits for the write. */
export function isAwaitedByAnother({ waitingTask }: OwnWrite, call: OutboxCall): boolean {
  return (waitingTask?.parentCall ?? call) !== call;
}

/** Sets the signature with which the pending write of `queue` with that `index` is sent. */
export function prepareSend(outbox: Outbox, queue: KeyQueue, index: number): void {
  const [previous, next] = [queue.pendingWrites[index - 1], getElement(queue.pendingWrites, index)];
  next.sendId = ++outbox.sentCount;
  next.previousSendId = previous?.sendId;
  next.sentWrite = next.write;
  if (next.isQueued) outbox.dirtyWrites.add(next);
  if (!previous?.sentWrite) return void (next.isQueued = false);
  const unsigned = { ...next.write, ...createChainLink(previous.sentWrite), signature: NO_SIGNATURE };
  const [first, last] = next.chainedVersions ?? [unsigned.version, unsigned.version];
  next.sentWrite = { ...unsigned, signature: outbox.getSignature(unsigned) };
  next.chainedVersions = [Math.min(first, unsigned.version), Math.max(last, unsigned.version)];
}

/**
 * Reports whether `holder` is the write with one of its chained versions and any predecessor. Each send has another chained
 * signature, and the store has none of them. A forged one gains nothing: a server can put the real one into any unconfirmed log.
 */
export function isChainedForm(own: OwnWrite, holder: Write): boolean {
  const { version, predecessor, chainDepth = 0, signature } = holder;
  return (
    !!predecessor && isChainedVersion(own, version) && isSameWrite({ ...own.write, version, predecessor, chainDepth, signature }, holder)
  );
}

/** Reports whether a chained signature of the write may hold `version`. */
export function isChainedVersion({ chainedVersions }: WriteRecord, version: number): boolean {
  return chainedVersions !== undefined && chainedVersions[0] <= version && version <= chainedVersions[1];
}

/**
 * Takes the fact that `version` has a holder in a confirmed log, after the client's own holders have been resolved.
 * Another holder of a later version decides nothing, because a lower version may have the write.
 */
export function breakChains(outbox: Outbox, queue: KeyQueue, version: number): void {
  for (const own of listUnresolved(queue))
    if (own.knownVersion < version && version <= (own.chainedVersions?.[0] ?? 0)) clearChainedVersions(outbox, own);
}

/** Takes the fact that no chained signature of `own` has applied or can apply. */
export function clearChainedVersions(outbox: Outbox, own: OwnWrite): void {
  own.chainedVersions = undefined;
  outbox.dirtyWrites.add(own);
}

/**
 * Signs the first pending write of `queue` again, above every version that the client knows.
 * A later write follows it only if its own caller still waits.
 */
export function moveWritesUp(outbox: Outbox, queue: KeyQueue): void {
  for (const pending of queue.pendingWrites) {
    if (pending.knownVersion >= queue.version || (awaitsCondition(pending) && queue.version < pending.write.version)) continue;
    if (canRetry(pending) && !mayApply(pending)) reopenWrite(outbox, pending, queue.version);
    else stopWrite(outbox, pending, createConflictError(queue));
  }
}

/**
 * Reports whether {@link moveWritesUp} would stop a write of `queue` for a version that an earlier write of the client may hold.
 * The first pending write then keeps its version, and the response to it shows the holder.
 */
export function needsHolder(outbox: Outbox, queue: KeyQueue): boolean {
  const { key, version, pendingWrites } = queue;
  const isEarlier = (own: OwnWrite) => own.write.key === key && own.sequence < getElement(pendingWrites, 0).sequence;
  return (
    pendingWrites.some((pending) => pending.knownVersion < version && (!canRetry(pending) || mayApply(pending))) &&
    (listUnresolvedCopies(queue).length > 0 ||
      outbox.listedWrites.some(
        (own) => isEarlier(own) && mayApply(own) && (own.write.version === version || isChainedVersion(own, version)),
      ))
  );
}

/**
 * Reports whether the outbox may forget a withdrawn write. If that were forgotten and then applied,
 * it would pass for another client's, and so for the proof that the chained writes behind it cannot apply.
 */
export function isEvictable(outbox: Outbox, { write, sequence }: OwnWrite): boolean {
  const queue = outbox.queues.get(write.key);
  return !queue || !listUnresolved(queue).some((later) => later.sequence > sequence && later.chainedVersions);
}
