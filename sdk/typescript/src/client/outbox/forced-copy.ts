// A forced copy is one more signature of a deletion. Rules 10 to 14 in doc.go of the Go package govern it.
import { TallyrodError } from "../../errors.js";
import { ZERO_HASH } from "../../protocol/bytes.js";
import { getElement } from "../../protocol/check.js";
import type { ForceResponse } from "../../protocol/forced.js";
import { getPreviousVersion, hasFormat2, MAX_FORCED_SKIP, type Write } from "../../protocol/write.js";
import { createWrite, failEarlierTasks } from "./call.js";
import { createConflictError, createWithdrawalError } from "./errors.js";
import { followsAnotherDeletion, type ForceRound, type Forcing, getCaller } from "./forcing.js";
import { canRetry } from "./history.js";
import type { Outbox } from "./outbox.js";
import { canSign, getBaseVersion, type KeyQueue, reopenWrite, stopWrite } from "./queue.js";
import { isActive, isSameWrite, isSigned, NO_SIGNATURE, type OwnWrite, type WriteRecord } from "./record.js";
import type { Inspection } from "./response.js";
import { saveFields } from "./savepoint.js";

/** What one member signs in a round. */
export type MemberClaim = Omit<ForceResponse, "configurationSequence" | "signature">;

/** The outcome of a round. */
export interface MemberAnswer {
  /** These are verified, and from distinct members of a group whose quorum is `quorum`. */
  claims: MemberClaim[];
  quorum: number;
  /** How far a first copy lies above the key's version. It is random, so that nobody can sign its successor ahead. */
  versionSkip: number;
}

/** What a quorum has shown about the key. */
interface MemberState extends Omit<MemberClaim, "hasOperation" | "isAcknowledged"> {
  /** Says that the record of `version` is the client's own earlier write, about which the round has asked. */
  hasEarlierWrite: boolean;
  /** The lowest version that 2f + 1 claims do not exceed, unless they show that write. Each confirmed write is in one of those that is honest. */
  unknownVersionBound: number;
  /** The version about which the round has asked, if another write than the deletion holds it for good, which only the answer to an offer tells. Otherwise 0. */
  passedVersion: number;
}

/** Takes each number from the (f + 1)th largest claim, which lies between two honest ones. */
function selectState(round: ForceRound, { claims, quorum }: MemberAnswer): MemberState {
  const selectClaim = (getNumber: (claim: MemberClaim) => number) =>
    getElement(
      claims.map(getNumber).sort((first, second) => second - first),
      quorum >> 1,
    );
  const version = selectClaim((claim) => claim.version);
  const isOwnQuery = round.operationId === round.deletionId;
  const holderCount = claims.filter((claim) => claim.hasOperation && claim.version === version).length;
  return {
    version,
    registrationVersion: selectClaim((claim) => claim.registrationVersion),
    writeNonce: selectClaim((claim) => claim.writeNonce),
    isTombstone: claims.filter((claim) => claim.isTombstone).length >= quorum,
    hasEarlierWrite: !isOwnQuery && round.version === version && holderCount > quorum >> 1,
    unknownVersionBound: selectVersionBound(
      claims.map((claim) => (!isOwnQuery && claim.version === round.version && claim.hasOperation ? 0 : claim.version)),
      quorum,
    ),
    passedVersion:
      isOwnQuery && round.offeredCopy && selectClaim((claim) => (claim.hasOperation ? 0 : claim.version)) >= round.version
        ? round.version
        : 0,
  };
}

/** Returns the lowest of `versions` that `quorum` of them do not exceed. */
function selectVersionBound(versions: number[], quorum: number): number {
  return getElement(
    versions.sort((first, second) => first - second),
    quorum - 1,
  );
}

/** Reports whether `quorum` members hold `copy`, or have its version. */
export function isAcknowledged(copy: Write, claims: MemberClaim[], quorum: number): boolean {
  return (
    claims.filter((claim) => claim.isAcknowledged || ((copy.maxChainStart ?? 0) + 1 < copy.version && claim.version >= copy.version))
      .length >= quorum
  );
}

/** Reports whether the write has a copy that replaces any record below its version. */
function hasUnlimitedCopy({ forcedCopy }: WriteRecord): boolean {
  return !!forcedCopy && !forcedCopy.maxChainStart;
}

function isOfEarlierLog({ logBinding }: Outbox, copy: Write): boolean {
  return hasFormat2(logBinding) && copy.binding?.nonce !== logBinding?.nonce;
}

/** Returns the `maxChainStart` of the write's copy, or 0 if it has none for the log of its ordinary signature. */
export function getLimit(outbox: Outbox, { forcedCopy }: WriteRecord): number {
  return !forcedCopy || isOfEarlierLog(outbox, forcedCopy) ? 0 : (forcedCopy.maxChainStart ?? 0);
}

/** Returns the lowest version from `minVersion` on that an ordinary signature of the write may hold, in any log, or 0. */
export function findHeldVersion({ write: { version }, isQueued, chainedVersions, copyVersions }: WriteRecord, minVersion: number): number {
  const ranges = [isQueued ? undefined : ([version, version] as const), chainedVersions, copyVersions];
  const versions = ranges.flatMap((range) => (range && minVersion <= range[1] ? Math.max(range[0], minVersion) : []));
  return versions.length > 0 ? Math.min(...versions) : 0;
}

/** Decides whether the deletion has a copy to offer, and signs it if it is new. `answer` has a quorum of claims. */
export function recordMemberAnswer(outbox: Outbox, forcing: Forcing, round: ForceRound, answer: MemberAnswer): void {
  const state = selectState(round, answer);
  const { ownWrite: own, keyQueue } = forcing;
  const previous = own?.forcedCopy;
  const isOffered = previous && round.offeredCopy && isSameWrite(round.offeredCopy, previous);
  const isNewlyAcknowledged = isOffered && !forcing.isAcknowledged && isAcknowledged(previous, answer.claims, answer.quorum);
  forcing.claimedVersion = selectVersionBound(
    answer.claims.map((claim) => claim.version),
    answer.quorum,
  );
  forcing.isAcknowledged ||= isNewlyAcknowledged;
  // Only a confirmed read can tell whether the copy holds that version.
  if (previous && state.version >= previous.version)
    return void ([forcing.isIdle, keyQueue.retryAt, outbox.searchBackoff.retryAt] = [true, 0, 0]);
  const lacksProof = isOffered && !canSign(outbox, own) && (previous.registrationVersion === 0 || (outbox.isOwner && own.isForcedOnly));
  if (lacksProof && isSignerExcluded(previous, state, answer))
    return abandonCopy(outbox, own, createWithdrawalError(own.write, "is signed by a key that may no longer write it"));
  const planned = planCopy(outbox, forcing, state, answer.versionSkip, !!round.offeredCopy);
  forcing.isIdle = !planned;
  if (!planned) return;
  // Members also acknowledge a void copy until a confirmed head drops it. So the limit still rises, but only once in each poll interval.
  const isHeld = isOffered && forcing.isAcknowledged && (isNewlyAcknowledged ? true : state.version <= (previous.maxChainStart ?? 0));
  if (previous && isSameWrite({ ...planned, signature: previous.signature }, previous)) {
    forcing.mayOffer = !forcing.isAcknowledged;
    forcing.isCopyStale ||= isOffered && state.version > (previous.maxChainStart ?? Infinity);
  } else if (!isHeld || !planned.maxChainStart) {
    const signed = { ...planned, signature: outbox.getSignature(planned) };
    if (isSigned({ write: signed })) recordCopy(outbox, forcing, signed, state.version);
  }
}

/**
 * Reports whether a quorum has refused a copy in a state that it could replace. That stands in for a proof where
 * a read of the registration gives none, so that the copy of a replaced key does not block the next key for ever.
 */
function isSignerExcluded(offered: Write, { version }: MemberState, { claims, quorum }: MemberAnswer): boolean {
  const refusals = claims.filter(
    (claim) =>
      !claim.isAcknowledged &&
      claim.version === version &&
      claim.writeNonce === offered.binding?.nonce &&
      claim.registrationVersion >= offered.registrationVersion,
  );
  return refusals.length >= quorum && version > 0 && version <= (offered.maxChainStart ?? Infinity);
}

/** Returns the copy that the deletion should have in `state`, without a new signature, or undefined if it must offer none. */
function planCopy(outbox: Outbox, forcing: Forcing, state: MemberState, versionSkip: number, hasOffered: boolean): Write | undefined {
  const { ownWrite: own, keyQueue: queue, operationId } = forcing;
  const [caller, previous] = [getCaller(forcing), own?.forcedCopy];
  const binding = { nonce: state.writeNonce, originGeneration: outbox.logBinding?.originGeneration ?? 0 };
  /** The previous copy, unless it is for another log. */
  const current = previous?.binding?.nonce === binding.nonce ? previous : undefined;
  // Only a caller that still waits, and has not deleted the key again, lets the deletion replace any record.
  const isRunning = !!caller && (!own || (isActive(own) && !own.precedesForcedCopy));
  if (state.version === 0 || !hasFormat2(binding) || (!previous && (state.isTombstone || followsAnotherDeletion(outbox, forcing))))
    return undefined;
  let expectedVersion = own
    ? own.isUnconditional && !own.conditionalVersion
      ? undefined
      : getPreviousVersion(own.write)
    : caller?.expectedVersion;
  let claimedVersion = state.version;
  // The provider may have kept the only put that the deletion expects. So one copy replaces the known version and the expected one.
  const expectsNextVersion = own && own.conditionalVersion === own.knownVersion + 2;
  if (expectsNextVersion) {
    expectedVersion = own.knownVersion + 1;
    if (claimedVersion === own.knownVersion) claimedVersion++;
  }
  if (own) {
    // Its previous version is no longer the one that its caller expected, so another client's write with that number does not meet the condition.
    if (own.conditionalVersion && ((state.version > own.knownVersion && !expectsNextVersion) || binding.nonce !== own.write.binding?.nonce))
      return undefined;
    if (own.state === "receipted" && state.version >= own.write.version) return undefined;
    if (!isRunning && !mayReplaceAfterCall(own, queue, state)) return undefined;
    if (
      own.precedesForcedCopy ||
      !canSign(outbox, own) ||
      (current && expectedVersion !== undefined && (claimedVersion !== expectedVersion || current.version !== expectedVersion + 1))
    )
      return current;
  }
  let registrationVersion = outbox.isOwner ? 0 : ((current ?? own?.write)?.registrationVersion ?? 0);
  if (isRunning && !outbox.isOwner) {
    registrationVersion = Math.max(registrationVersion, state.registrationVersion);
    if (registrationVersion === 0) return undefined;
  }
  const createCopy = (version: number, maxChainStart: number): Write => ({
    key: queue.key,
    version,
    tombstone: true,
    binding: current?.binding ?? binding,
    forced: true,
    ...(maxChainStart > 0 && { maxChainStart }),
    valueHash: ZERO_HASH,
    registrationVersion,
    operationId,
    signer: outbox.signerKey ?? ZERO_HASH,
    signature: NO_SIGNATURE,
  });
  if (expectedVersion !== undefined) {
    // Such a copy makes an earlier one void only if that has a limit of at most the expected version.
    const followsWrite =
      (!previous && listUnresolvedCopies(queue).some(({ forcedCopy }) => (forcedCopy?.maxChainStart ?? Infinity) > expectedVersion)) ||
      (!own && queue.pendingWrites.some((earlier) => blocksConditionalCopy(earlier, expectedVersion)));
    if (claimedVersion !== expectedVersion || queue.version > expectedVersion || followsWrite) return undefined;
    return createCopy(expectedVersion + 1, expectedVersion + (expectsNextVersion ? 0 : 1)); // It replaces no version above the expected one.
  }
  const version = previous?.version ?? selectVersion(queue, state.version, versionSkip);
  // A copy without a limit that reached no member could stay valid for ever. So it follows one with a limit, which the members have seen.
  if (own && current && (hasUnlimitedCopy(own) || (own.isForcedOnly && isRunning && hasOffered))) return createCopy(version, 0);
  const limit = own ? raiseLimit(own, current?.maxChainStart ?? 0, isRunning, state) : state.version + 1;
  return createCopy(version, Math.min(limit, version - 1));
}

/**
 * Reports whether a later deletion of `expectedVersion` must not take the next version from a pending write.
 * That could then apply above the deletion, or is a deletion that the members are to enforce.
 */
function blocksConditionalCopy({ knownVersion, isQueued, write, forcing }: OwnWrite, expectedVersion: number): boolean {
  return (
    knownVersion > expectedVersion ||
    (!isQueued && write.version > expectedVersion + 1) ||
    (!!forcing && !forcing.isRemoved && !forcing.isIdle && !forcing.isCopyStale)
  );
}

/** Reports whether the record in `state` is none that another client may have written after the call of `own`. */
function mayReplaceAfterCall(own: OwnWrite, queue: KeyQueue, state: MemberState): boolean {
  let { knownVersion } = own;
  if (own.forcedCopy?.binding?.nonce === state.writeNonce) {
    // Only its application ends an unlimited copy. That does no harm to a tombstone, or to a record that a later call is waiting to replace.
    if (hasUnlimitedCopy(own) && (state.isTombstone || hasLaterOverwrite(own, queue))) return true;
    knownVersion = Math.max(knownVersion, (own.forcedCopy.maxChainStart ?? 0) - 1);
  } else if (own.write.binding?.nonce !== state.writeNonce) return false; // A successor may have given a known version to another write.
  return state.unknownVersionBound <= Math.max(knownVersion, state.hasEarlierWrite ? state.version : 0);
}

/** Reports whether the caller of an unconditional write after `own` waits. */
function hasLaterOverwrite(own: OwnWrite, { waitingTasks, pendingWrites }: KeyQueue): boolean {
  return (
    waitingTasks.some(({ expectedVersion }) => expectedVersion === undefined) ||
    pendingWrites.some((later) => later.sequence > own.sequence && canRetry(later))
  );
}

/** Returns the version of a first copy. It is above those of the earlier copies, so none of them applies after it. */
function selectVersion(queue: KeyQueue, claimedVersion: number, versionSkip: number): number {
  let version = claimedVersion + versionSkip;
  if (getBaseVersion(queue) >= version) version = getBaseVersion(queue) + versionSkip; // The members lack a forced deletion that the client knows.
  for (const { ownWrite } of queue.forcings) version = Math.max(version, (ownWrite?.forcedCopy?.version ?? 0) + 1);
  return Math.min(version, claimedVersion + MAX_FORCED_SKIP, Number.MAX_SAFE_INTEGER);
}

/** Returns the highest `maxChainStart`, from `limit` on, below which no ordinary signature of `own` has applied. */
function raiseLimit(own: OwnWrite, limit: number, isRunning: boolean, state: MemberState): number {
  let heldVersion = findHeldVersion(own, limit);
  if (isRunning && heldVersion > 0 && heldVersion === state.passedVersion) heldVersion = findHeldVersion(own, heldVersion + 1);
  const passedVersion = Math.max(own.knownVersion, isRunning || state.hasEarlierWrite ? state.version : 0);
  return Math.max(limit, Math.min(passedVersion + 1, heldVersion || Infinity));
}

/** Stores `signed` with the deletion's entry, which it creates if that has no version yet. The same commit ends the retries of the key's earlier writes. */
function recordCopy(outbox: Outbox, forcing: Forcing, signed: Write, claimedVersion: number): void {
  const { keyQueue: queue, firstTask: task } = forcing;
  let own = forcing.ownWrite;
  if (!own && task) {
    failEarlierTasks(outbox, task);
    // A conditional deletion competes with these for the next version.
    for (const earlier of queue.pendingWrites.filter(({ write }) => write.version > (task.expectedVersion ?? Infinity)))
      stopWrite(outbox, earlier, createConflictError(earlier.write));
    own = createWrite(outbox, task);
    own.write = { ...own.write, registrationVersion: signed.registrationVersion };
    own.isForcedOnly = own.isUnconditional;
    reopenWrite(outbox, own, Math.max(queue.version, claimedVersion), signed.binding);
  }
  if (!own) return;
  for (const earlier of own.forcedCopy ? [] : outbox.listedWrites) {
    if (earlier === own) break;
    if (earlier.write.key !== queue.key || earlier.precedesForcedCopy || !["pending", "receipted", "dropped"].includes(earlier.state))
      continue;
    saveFields(outbox, [earlier]);
    earlier.precedesForcedCopy = true;
    outbox.dirtyWrites.add(earlier);
  }
  own.forcedCopy = signed;
  // In a successor log, a backup of the store may have signed the ordinary form.
  const { binding } = own.write;
  own.isForcedOnly &&= signed.binding?.nonce === binding?.nonce && signed.binding?.originGeneration === binding?.originGeneration;
  if (own.isForcedOnly) own.write = { ...own.write, registrationVersion: signed.registrationVersion };
  outbox.dirtyWrites.add(own);
  [forcing.mayOffer, forcing.isAcknowledged, forcing.isCopyStale] = [true, false, false];
}

/** Returns the unresolved writes of `queue` that have a copy. */
export function listUnresolvedCopies({ forcings }: KeyQueue): OwnWrite[] {
  return forcings.flatMap(({ ownWrite: own }) => (own?.forcedCopy && own.state === "pending" && !own.isRemoved ? own : []));
}

/** Reports whether only an inspection can advance `queue`, because a copy could replace its first pending write. */
export function awaitsCopy(queue: KeyQueue): boolean {
  const [first] = queue.pendingWrites;
  return listUnresolvedCopies(queue).some((forced) => !first || forced.sequence < first.sequence || first.isForcedOnly);
}

/** Takes the fact that the copy of `own` has not applied, and cannot apply. */
export function clearCopy(outbox: Outbox, own: OwnWrite): void {
  [own.forcedCopy, own.isForcedOnly] = [undefined, false];
  if (own.forcing) own.forcing.isAcknowledged = own.forcing.mayOffer = own.forcing.isCopyStale = false;
  outbox.dirtyWrites.add(own);
}

/** Stops `own`, whose copy can replace no later write of the client, but has no provable outcome. */
export function abandonCopy(outbox: Outbox, own: OwnWrite, problem: unknown): void {
  clearCopy(outbox, own);
  own.hasForcedCopy = true;
  if (!own.isStopped) stopWrite(outbox, own, problem);
}

/** Ends the copy of `own` if `found` shows that no later write needs to wait for it. A holder of its version has already ended it. */
export function examineCopy(outbox: Outbox, own: OwnWrite, found: Inspection): void {
  const { forcedCopy: copy } = own;
  if (!copy || found.version >= copy.version) return;
  const registrationVersion = copy.registrationVersion || Infinity;
  const isUnregistered = found.registrationVersion >= registrationVersion && canSign(outbox, own) !== found.isRegistered;
  // The members' claim did not name the signer.
  if (isUnregistered && (own.isForcedOnly || own.write.registrationVersion === found.registrationVersion)) {
    [own.isQueued, own.chainedVersions] = [true, undefined];
    clearCopy(outbox, own);
    const message = `signing key ${copy.signer} is not registered as the publisher of key ${JSON.stringify(copy.key)}`;
    if (!own.isStopped) stopWrite(outbox, own, new TallyrodError("unauthorized", message));
  } else if (isUnregistered || found.registrationVersion > registrationVersion || isOfEarlierLog(outbox, copy)) clearCopy(outbox, own);
  else if (found.version < (copy.maxChainStart ?? Infinity)) return;
  else if (own.isStopped || (own.isForcedOnly && !mayRaiseLimit(outbox, own, found.version)))
    abandonCopy(outbox, own, createConflictError({ key: copy.key, version: found.version }));
}

/** Reports whether `own` can still get a copy above `version`. Without its signing key, it waits only while it blocks no call. */
function mayRaiseLimit(outbox: Outbox, own: OwnWrite, version: number): boolean {
  const blocksCall = !canSign(outbox, own) && !!outbox.queues.get(own.write.key)?.waitingTasks.length;
  return canRetry(own) || (version <= own.knownVersion && !own.precedesForcedCopy && !blocksCall);
}
