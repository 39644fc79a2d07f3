// Schedules the rounds in which the client asks the members. forced-copy.ts has the rules of the copy itself.
import type { Hex } from "../../protocol/bytes.js";
import { FORMAT_2_NONCE_FLAG, REGISTRATION_PREFIX, type Write } from "../../protocol/write.js";
import { endTask, type Task } from "./call.js";
import { findHeldVersion, getLimit, isAcknowledged, type MemberAnswer, type MemberClaim, recordMemberAnswer } from "./forced-copy.js";
import type { Outbox } from "./outbox.js";
import { type Backoff, canSign, changeQueue, type KeyQueue, listUnresolved } from "./queue.js";
import { awaitsConfirmation, isSameWrite, type OwnWrite } from "./record.js";
import { trackAssignments } from "./savepoint.js";

/** One request for every member of group 0. {@link finishRound} ends it. */
export interface ForceRound {
  /** The operation ID that names the round. */
  deletionId: Hex;
  /** The log at the start. */
  logId: Hex;
  key: string;
  /** Unless it is 0, asks whether the write of `operationId` holds it. */
  version: number;
  operationId: Hex;
  /** The copy that the members are to enforce. The driver sends it only after the commit of the event. */
  offeredCopy?: Write | undefined;
  /** Says that no caller waits. */
  isDetached?: boolean;
  /** Says that the deletion has had an earlier round. */
  isRepeated?: boolean;
}

/** The progress of one deletion at the members. It is not stored, and no rule of safety depends on its survival. `retryAt` is the start of its next round. */
export interface Forcing extends Backoff {
  keyQueue: KeyQueue;
  operationId: Hex;
  /** Is undefined until the deletion has an entry. Only until then does `firstTask` matter. */
  ownWrite?: OwnWrite;
  firstTask?: Task;
  runningRound?: ForceRound;
  /** The start of the latest round. */
  startedAt?: number;
  /** Counts down while the caller waits only for the forcing. */
  remainingRounds: number;
  /** Bounds the key's version in the latest answer. */
  claimedVersion: number;
  /** Says that the latest answer permits the copy, and that no timer has run since. */
  mayOffer?: boolean;
  /** Says that 2f + 1 members hold the present copy, or have its version. */
  isAcknowledged?: boolean;
  /** Says that the key's version has exceeded the limit of the present copy, and that the answer to its offer could not raise that limit. */
  isCopyStale?: boolean;
  /** Says that the latest answer has left nothing to offer. */
  isIdle?: boolean;
  /** Says that the latest offer got no quorum of responses. */
  isUnanswered?: boolean;
  hasStarted?: boolean;
  isRemoved?: boolean;
}

/** Returns the open task of the deletion. */
export function getCaller({ ownWrite, firstTask }: Forcing): Task | undefined {
  return ownWrite ? ownWrite.waitingTask : firstTask;
}

function isRevocation({ keyQueue }: Forcing): boolean {
  return keyQueue.key.startsWith(REGISTRATION_PREFIX);
}

/** Reports whether `forcing` counts against `maxForcingSlots`. */
function holdsSlot(forcing: Forcing): boolean {
  return [forcing.runningRound, forcing.mayOffer, forcing.isUnanswered].some(Boolean) && !isRevocation(forcing);
}

/** Reports whether the deletion may still need the members. */
function isForcible(outbox: Outbox, { ownWrite, firstTask }: Forcing): boolean {
  return ownWrite ? needsForcing(outbox, ownWrite) : !firstTask?.result;
}

/** Reports whether `own` is a deletion that may still need the members. */
export function needsForcing(outbox: Outbox, own: OwnWrite): boolean {
  if (own.isRemoved || !(own.state === "pending" || awaitsConfirmation(own))) return false;
  if (own.forcedCopy) return true;
  return (
    outbox.forcesDeletions && own.write.tombstone && !own.isReplacement && !own.isStopped && !own.precedesForcedCopy && canSign(outbox, own)
  );
}

/** Starts the forcing of `own` if it needs one and has none. */
export function trackDeletion(outbox: Outbox, own: OwnWrite, delayMs = outbox.forceDelayMs): void {
  if ((own.forcing && !own.forcing.isRemoved) || !needsForcing(outbox, own)) return;
  const queue = changeQueue(outbox, own.write.key);
  // A later put must not get a version that a copy could replace.
  if (own.state === "receipted" && own.receipt?.log === outbox.logId) queue.version = Math.max(queue.version, own.write.version);
  own.forcing = addForcing(outbox, { keyQueue: queue, operationId: own.write.operationId, ownWrite: own }, delayMs);
  if (own.waitingTask) own.waitingTask.forcing = own.forcing;
}

/** Returns a new forcing, whose first round is due after `delayMs`. */
export function addForcing(
  outbox: Outbox,
  deletion: Pick<Forcing, "keyQueue" | "operationId" | "ownWrite" | "firstTask">,
  delayMs: number,
): Forcing {
  const retryAt = outbox.now + delayMs;
  const added = trackAssignments(outbox, { ...deletion, retryAt, retryDelayMs: 0, remainingRounds: 0, claimedVersion: 0 });
  outbox.forcings.add(added);
  added.keyQueue.forcings.push(added);
  scheduleForcing(outbox, added.keyQueue, retryAt);
  return added;
}

/** Starts the deletions of `queue` by `startAt`, because a later one may have to wait for an earlier one. */
function scheduleForcing(outbox: Outbox, queue: KeyQueue, startAt: number): void {
  for (const forcing of queue.forcings) if (!forcing.hasStarted && forcing.retryAt > startAt) forcing.retryAt = startAt;
  wakeForcing(outbox, startAt);
}

/** Asks for {@link pollForcing}, unless that is due by `wakeAt`. */
export function wakeForcing(outbox: Outbox, wakeAt: number): void {
  if (wakeAt < (outbox.forcingWakeAt || Infinity)) [outbox.forcingWakeAt, outbox.isForcingWoken] = [wakeAt, true];
}

/** Removes the forcings of `queue` that are over. */
export function settleForcings(outbox: Outbox, queue: KeyQueue): void {
  queue.forcings = queue.forcings.filter((forcing) => {
    if (forcing.runningRound || isForcible(outbox, forcing)) return true;
    forcing.isRemoved = true;
    outbox.forcings.delete(forcing);
    if (holdsSlot(forcing)) wakeForcing(outbox, outbox.now);
    return false;
  });
}

/**
 * Reports whether an earlier deletion of the key, whose caller waits, is being forced. That protects the key, and keeps the two in order.
 * One with a stale copy protects nothing: its ordinary signature may have applied, and another write has followed.
 */
export function followsAnotherDeletion(outbox: Outbox, forcing: Forcing): boolean {
  const first = forcing.keyQueue.forcings.find(
    (other) => other === forcing || (getCaller(other) && !other.isIdle && !other.isCopyStale && isForcible(outbox, other)),
  );
  return (first ?? forcing) !== forcing && !forcing.ownWrite?.forcedCopy;
}

/** The rounds that start now, and run concurrently. The next poll follows `isForcingWoken` or `wakeAt`. */
export interface ForcingPoll {
  rounds: ForceRound[];
  isDone: boolean;
  wakeAt?: number;
}

/**
 * Starts the rounds that are due. The SDK commits each event before it acts, so only the replay of traces passes
 * `isPaused`, which leaves out the deletions of keys for which no call waits, and `isCopyStored`.
 */
export function pollForcing(outbox: Outbox, isPaused = false, isCopyStored: (forcing: Forcing) => boolean = () => true): ForcingPoll {
  const polled: ForcingPoll = { rounds: [], isDone: true };
  const due: Forcing[] = [];
  let freeSlotCount = outbox.maxForcingSlots;
  for (const forcing of outbox.forcings) {
    const { keyQueue, runningRound } = forcing;
    if (!runningRound && !isForcible(outbox, forcing)) {
      forcing.mayOffer = forcing.isUnanswered = false;
      changeQueue(outbox, keyQueue.key);
      continue;
    }
    if (!runningRound && isPaused && !getCaller(forcing) && keyQueue.waitingTasks.length === 0) {
      forcing.mayOffer = false;
      continue;
    }
    polled.isDone = false;
    if (holdsSlot(forcing)) freeSlotCount--;
    if (runningRound || !isCopyStored(forcing)) continue;
    if (forcing.retryAt <= outbox.now && followsAnotherDeletion(outbox, forcing)) forcing.retryAt = outbox.now + outbox.minResendDelayMs;
    if (forcing.retryAt > outbox.now) polled.wakeAt = Math.min(forcing.retryAt, polled.wakeAt ?? Infinity);
    else if (holdsSlot(forcing) || isRevocation(forcing)) polled.rounds.push(startRound(outbox, forcing));
    else due.push(forcing);
  }
  // Those with a caller come first, and then those that have been due for longer.
  due.sort((first, second) => Number(!getCaller(first)) - Number(!getCaller(second)) || first.retryAt - second.retryAt);
  for (const forcing of due.slice(0, Math.max(0, freeSlotCount))) polled.rounds.push(startRound(outbox, forcing));
  outbox.forcingWakeAt = polled.wakeAt;
  outbox.isForcingWoken = false;
  return polled;
}

function startRound(outbox: Outbox, forcing: Forcing): ForceRound {
  const { ownWrite: own, operationId, retryAt, startedAt = 0 } = forcing;
  const round: ForceRound = { deletionId: operationId, logId: outbox.logId, key: forcing.keyQueue.key, version: 0, operationId };
  round.isRepeated = !!forcing.hasStarted;
  if (own) {
    round.isDetached = !own.waitingTask;
    // Without a caller, the copy could replace a write that has followed the call. So only a fresh answer lets it out.
    const isAnswerFresh =
      outbox.now - retryAt <= outbox.maxOfferAgeMs &&
      outbox.now - startedAt <= outbox.maxQueryAgeMs &&
      outbox.keyVersions.suspendedAt <= startedAt;
    if (own.waitingTask || (forcing.mayOffer && isAnswerFresh)) round.offeredCopy = own.forcedCopy;
    const earlier = findEarlierWrite(forcing);
    if (earlier) [round.version, round.operationId] = [forcing.claimedVersion, earlier.write.operationId];
    else round.version = findHeldVersion(own, getLimit(outbox, own));
  }
  [forcing.runningRound, forcing.hasStarted, forcing.startedAt, forcing.mayOffer] = [round, true, outbox.now, false];
  return round;
}

/** Returns an unresolved write before a deletion without a caller that may hold the claimed version, if the deletion does not know that version yet. */
function findEarlierWrite({ ownWrite: own, keyQueue, claimedVersion }: Forcing): OwnWrite | undefined {
  if (!own || own.waitingTask || claimedVersion <= own.knownVersion) return undefined;
  return listUnresolved(keyQueue).findLast(
    (earlier) => earlier.sequence < own.sequence && findHeldVersion(earlier, claimedVersion) === claimedVersion,
  );
}

/** Reports whether no further member's response to `round` is worth waiting for. */
export function isRoundDecided({ offeredCopy }: ForceRound, claims: MemberClaim[], quorum: number): boolean {
  if (offeredCopy) return isAcknowledged(offeredCopy, claims, quorum);
  const unforcible = claims.filter(
    ({ isTombstone, version, writeNonce }) => isTombstone || version === 0 || writeNonce <= FORMAT_2_NONCE_FLAG,
  );
  return unforcible.length >= quorum || hasFinalKeyState(claims, quorum);
}

/**
 * Reports whether an undecided round should wait for as long as `maxQueryAgeMs` allows, because a faulty and a lagging member may
 * have hidden the key's record. Only a caller's first round goes on sooner, if its quorum shows a record for which to sign a copy.
 */
export function needsLateMember({ isDetached, isRepeated }: ForceRound, claims: MemberClaim[], quorum: number): boolean {
  return !!isDetached || !!isRepeated || claims.filter(({ version }) => version > 0).length <= quorum >> 1;
}

/**
 * Reports whether f + 1 of a quorum of `claims` are the largest, so that the f others cannot change the selected state.
 * Any other quorum may consist of faulty members and ones from which the provider withholds its log.
 */
function hasFinalKeyState(claims: MemberClaim[], quorum: number): boolean {
  const isLargest = (claim: MemberClaim) =>
    claims.every(
      (other) =>
        claim.version >= other.version && claim.registrationVersion >= other.registrationVersion && claim.writeNonce >= other.writeNonce,
    );
  const largest = claims.filter((claim) => !claim.isTombstone && isLargest(claim));
  const holderCount = largest.filter((claim) => claim.hasOperation).length;
  return claims.length >= quorum && (holderCount || largest.length) > quorum >> 1;
}

/** Ends the round of the deletion with `deletionId`, also one without a response. */
export function finishRound(outbox: Outbox, deletionId: Hex, answer: MemberAnswer): void {
  const forcing = [...outbox.forcings].find((running) => running.runningRound?.deletionId === deletionId);
  if (!forcing?.runningRound) return;
  const { runningRound: round, claimedVersion: previousVersion } = forcing;
  const { now } = outbox;
  forcing.runningRound = undefined;
  forcing.isIdle = forcing.isUnanswered = false;
  forcing.remainingRounds = Math.max(0, forcing.remainingRounds - 1);
  changeQueue(outbox, round.key);
  [outbox.forcingWakeAt, outbox.isForcingWoken] = [now, true];
  const caller = getCaller(forcing);
  if (caller?.deferredError) caller.parentCall.isWoken = true;
  forcing.retryAt = now;
  if (!isForcible(outbox, forcing) || round.logId !== outbox.logId) return;
  if (answer.claims.length < (answer.quorum || 1)) forcing.isUnanswered = !!round.offeredCopy && !forcing.isAcknowledged && !!caller;
  else recordMemberAnswer(outbox, forcing, round, answer);
  scheduleNextRound(outbox, forcing, round, previousVersion);
}

/** Postpones `retryAt`, unless `round` has left a new copy to offer, or a new version to ask about. */
function scheduleNextRound(outbox: Outbox, forcing: Forcing, round: ForceRound, previousVersion: number): void {
  const { minResendDelayMs } = outbox;
  const copy = forcing.ownWrite?.forcedCopy;
  if (forcing.mayOffer && !(round.offeredCopy && copy && isSameWrite(round.offeredCopy, copy))) return;
  forcing.mayOffer = false;
  if (getCaller(forcing))
    forcing.retryAt += forcing.isAcknowledged || forcing.isIdle ? outbox.acknowledgedPollIntervalMs : minResendDelayMs;
  else if (forcing.claimedVersion === previousVersion || !findEarlierWrite(forcing))
    forcing.retryAt += forcing.retryDelayMs = Math.min(Math.max(2 * forcing.retryDelayMs, minResendDelayMs), outbox.maxForcingDelayMs);
}

/** Keeps the caller of a deletion waiting after `cause`, until the members have been asked. It reports whether it does. */
export function deferFailure(outbox: Outbox, task: Task, cause: unknown): boolean {
  const { forcing, parentCall } = task;
  if (!forcing || parentCall.isDetached || !isForcible(outbox, forcing)) return false;
  if (!task.deferredError) {
    task.deferredError = { cause };
    forcing.remainingRounds = outbox.maxFinalRounds;
    scheduleForcing(outbox, task.keyQueue, outbox.now);
    parentCall.isWoken = true;
  }
  return true;
}

/** Ends `task` with `cause` once its forcing has nothing more to tell the caller. */
export function finishDeferredTask(outbox: Outbox, task: Task, cause: unknown): void {
  const { forcing } = task;
  if (
    !forcing?.remainingRounds ||
    forcing.isAcknowledged ||
    forcing.isIdle ||
    !isForcible(outbox, forcing) ||
    followsAnotherDeletion(outbox, forcing)
  )
    endTask(outbox, task, cause);
}
