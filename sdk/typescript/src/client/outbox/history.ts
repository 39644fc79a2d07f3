import { describeVersion, getPreviousVersion, hasFormat2, holdsVersion, type Write } from "../../protocol/write.js";
import type { WriteReceipt, WriteState } from "../results.js";
import { completeWrite } from "./call.js";
import { breakChains, isChainedForm, isChainedVersion } from "./chain.js";
import { createConflictError, createWithdrawalError } from "./errors.js";
import { abandonCopy, clearCopy, listUnresolvedCopies } from "./forced-copy.js";
import type { Outbox } from "./outbox.js";
import { confirmWrite } from "./progress.js";
import { dequeueWrite, type KeyQueue, listUnresolved, reopenWrite, stopWrite } from "./queue.js";
import { awaitsCondition, isActive, isSameReceipt, isSameWrite, isUnresolved, type OwnWrite, removeVersions } from "./record.js";
import { isForEarlierLog, mayHaveMovedDown, recordPredecessors } from "./successor.js";
import { setState } from "./table.js";
import { isVersionFresh, recordVersion } from "./versions.js";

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
  /** Says that the receipts of the holders are saved. */
  isSaved?: boolean;
  /** Says that no node is left to ask for the missing versions. */
  isExhaustive?: boolean;
}

function findHolder({ holders }: KeyHistory, version: number): Write | undefined {
  return holders.find(({ write }) => holdsVersion(write, version))?.write;
}

export function isMissing(history: KeyHistory, version: number): boolean {
  return (
    history.searchedVersions.includes(version) &&
    history.holders.some(({ write }) => write.version > version) &&
    !findHolder(history, version)
  );
}

/** Reports whether the write may replace any record, because its caller still waits and has set no condition. */
export function canRetry({ waitingTask, precedesForcedCopy, hasMissingHolder }: OwnWrite): boolean {
  return waitingTask !== undefined && waitingTask.expectedVersion === undefined && !precedesForcedCopy && !hasMissingHolder;
}

/** Also accepts another signature of the write, as from the original of a copied store, if a confirmed log shows that it is valid. */
export function isOwnHolder(own: OwnWrite, holder: Write, isConfirmed: boolean): boolean {
  const { write } = own;
  return isConfirmed
    ? write.key === holder.key && write.signer === holder.signer && write.valueHash === holder.valueHash
    : isSameWrite(write, holder) || isChainedForm(own, holder);
}

/** Takes the client's own holders first, so that no conflict stops a write that has applied with another version. */
export function recordHistory(outbox: Outbox, queue: KeyQueue, history: KeyHistory): void {
  for (const holder of history.holders) recordHolder(outbox, queue, holder, history);
  if (!history.isConfirmed) return;
  for (const own of listUnresolvedCopies(queue))
    if (own.forcedCopy && isMissing(history, own.forcedCopy.version))
      abandonCopy(outbox, own, new Error(`no node retains the entry of ${describeVersion(own.forcedCopy)}`));
  for (const version of history.searchedVersions)
    if (isMissing(history, version)) recordMissingVersion(outbox, queue, version, history.isExhaustive);
  for (const { write } of history.holders) {
    if (write.forced) recordSkippedVersions(outbox, queue, write);
    breakChains(outbox, queue, write.version);
    recordTakenVersion(outbox, queue, write.version);
  }
  for (const stopped of queue.stoppedWrites) searchCopyVersions(outbox, stopped, history);
}

/**
 * Takes the fact that no write has a version that `holder`, in a confirmed log, has skipped.
 * The client's own forced deletion also ends its earlier puts, which must not be signed again above it.
 */
function recordSkippedVersions(outbox: Outbox, queue: KeyQueue, holder: Write): void {
  const deletion = outbox.writesById.get(holder.operationId);
  const skipped = listUnresolved(queue).filter(({ write }) => holdsVersion(holder, write.version));
  for (const own of skipped)
    if (deletion && isOwnHolder(deletion, holder, true) && own.sequence < deletion.sequence && !own.isStopped && !own.write.tombstone)
      stopWrite(outbox, own, createConflictError(own.write));
  const versions = new Set([getPreviousVersion(holder) + 1, ...skipped.map(({ write }) => write.version)]);
  for (const { forcedCopy } of listUnresolved(queue))
    if (forcedCopy && holdsVersion(holder, forcedCopy.version)) versions.add(forcedCopy.version);
  for (const version of [...versions].sort((left, right) => left - right)) {
    breakChains(outbox, queue, version);
    recordTakenVersion(outbox, queue, version);
  }
}

/** Gives a holder its receipt if it is the client's own, and lets the client's later writes replace it. */
function recordHolder(outbox: Outbox, queue: KeyQueue, { write, receipt }: Holder, { isConfirmed, isSaved }: KeyHistory): void {
  const own = outbox.writesById.get(write.operationId);
  if (!own || !isOwnHolder(own, write, isConfirmed)) {
    // The response also has the key's latest entry.
    if (isConfirmed && hasFormat2(outbox.logBinding)) return recordVersion(outbox, queue.key, write.version);
    outbox.keyVersions.addVersion(queue.key, 0, -Infinity); // It stays a lower bound, so that an old response cannot restore a lower one.
    queue.isVersionRecent = false;
  } else if (isUnresolved(own)) {
    own.write = write;
    if (isConfirmed && isForEarlierLog(outbox, own)) recordPredecessors(outbox, queue, own, receipt);
    queue.isDraining = true;
    recordReceipt(outbox, queue, own, isSaved ? "saved" : "receipted", receipt, isConfirmed);
    queue.version = Math.max(queue.version, write.version);
    // An earlier client of the store may have had the receipts of chained writes above a loaded one.
    if (!own.isLoaded || !hasFormat2(outbox.logBinding) || isVersionFresh(outbox, queue.key))
      recordVersion(outbox, queue.key, queue.version);
    else outbox.keyVersions.addVersion(queue.key, queue.version, -Infinity); // It is only a lower bound.
  } else if (isConfirmed) {
    if (isSameReceipt(own.receipt, receipt)) confirmWrite(outbox, own);
    followWrite(outbox, queue, own, write.version, true);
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
  if (isConfirmed || isActive(own)) followWrite(outbox, queue, own, own.write.version, isConfirmed);
  dequeueWrite(queue, own);
  outbox.finishedWrites.delete(own);
  if (!isConfirmed) outbox.unconfirmedWrites.add(own);
  own.receipt = receipt;
  own.isConfirmed = isConfirmed;
  own.previousReceipt = own.copyVersions = own.chainedVersions = undefined;
  own.isQueued = own.isStopped = own.mayBeRetried = own.hasMissingHolder = false;
  setState(outbox, own, state);
  if (!own.runningSend) completeWrite(outbox, own); // Otherwise its call first waits for the confirmation.
}

/** Lets the writes after `own` replace it. A load infers that from the versions of the pending ones, so the store needs no change for those. */
function followWrite(outbox: Outbox, queue: KeyQueue, own: OwnWrite, version: number, isConfirmed: boolean): void {
  for (const later of listUnresolved(queue)) {
    if (later.sequence <= own.sequence) continue;
    if (later.isStopped && later.chainedVersions) outbox.dirtyWrites.add(later);
    // The original of the store has seen that copy too.
    if ((own.write.forced ?? own.hasForcedCopy) && later.isUnconditional)
      later.copyVersions &&= [later.copyVersions[0], Number.MAX_SAFE_INTEGER];
    later.chainedVersions = removeVersions(later.chainedVersions, version);
    later.knownVersion = Math.max(later.knownVersion, version);
    if (isConfirmed) later.copyVersions = removeVersions(later.copyVersions, version);
  }
}

/** Takes the fact that an unknown write holds `version`. That may be any write which was sent with it. */
function recordMissingVersion(outbox: Outbox, queue: KeyQueue, version: number, includesPending = false): void {
  for (const own of listUnresolved(queue)) {
    const mayHold =
      isChainedVersion(own, version) || (!own.isQueued && (own.write.version === version || mayHaveMovedDown(outbox, own, version)));
    if (!mayHold || !(includesPending || own.isStopped)) continue;
    own.isQueued = own.hasMissingHolder = true;
    own.chainedVersions = undefined;
  }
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
    if (own.forcedCopy?.version === version) clearCopy(outbox, own);
    if (own.isStopped || own.chainedVersions) continue;
    if (own.hasMissingHolder) stopWrite(outbox, own, own.problem ?? new Error("the write is superseded"));
    else if (version <= own.knownVersion || version > own.write.version) continue;
    // An earlier release has sent it, or a previous log held it.
    else if (!own.isQueued) stopWrite(outbox, own, createWithdrawalError(own.write, `would replace another client's version ${version}`));
    else if (awaitsCondition(own) && version < own.write.version) outbox.dirtyWrites.add(Object.assign(own, { knownVersion: version }));
    else if (own.waitingTask && canRetry(own)) {
      own.waitingTask.hasRead = false;
      reopenWrite(outbox, own, version);
    } else stopWrite(outbox, own, createConflictError(taken));
  }
}

/** Removes the leading `copyVersions` of `stopped` that `history` covers. */
export function searchCopyVersions(outbox: Outbox, stopped: OwnWrite, history: KeyHistory): void {
  // The last holder of a search is the key's record, whose version shows whether any copy can have applied.
  const record = history.searchedVersions.length > 0 ? history.holders.at(-1)?.write : undefined;
  const mayHaveCopy = stopped.write.tombstone && (record?.version ?? Infinity) >= outbox.minVersionSkip;
  while (stopped.copyVersions) {
    const [version] = stopped.copyVersions;
    const holder = findHolder(history, version);
    if (isMissing(history, version)) stopped.hasMissingHolder = true;
    else if (!holder) return;
    let [, last] = stopped.copyVersions;
    // A copy may have replaced the end of this chain.
    if (mayHaveCopy && holder?.chainDepth && holder.version <= stopped.write.version + holder.chainDepth)
      last = Math.max(last, Math.min(holder.version + outbox.maxSearchedVersions, Number.MAX_SAFE_INTEGER));
    stopped.copyVersions = removeVersions([version, last], holder?.version ?? version);
    outbox.dirtyWrites.add(stopped);
  }
}
