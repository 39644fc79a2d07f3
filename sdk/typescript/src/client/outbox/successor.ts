import type { Hex } from "../../protocol/bytes.js";
import type { Binding, Write } from "../../protocol/write.js";
import type { WriteReceipt } from "../results.js";
import { createConflictError, createWithdrawalError } from "./errors.js";
import { trackDeletion } from "./forcing.js";
import { recordReceipt, recordTakenVersion } from "./history.js";
import type { Outbox } from "./outbox.js";
import { removeSaved } from "./progress.js";
import {
  changeQueue,
  enqueueWrite,
  inferKnownVersion,
  type KeyQueue,
  listUnresolved,
  reopenWrite,
  resetRetries,
  stopWrite,
} from "./queue.js";
import { awaitsCondition, isActive, mayApply, isSameReceipt, type OwnWrite } from "./record.js";
import { saveFields } from "./savepoint.js";
import { removeWrite, setState } from "./table.js";
import { VersionCache } from "./versions.js";

/** Moves the outbox to a successor log. {@link moveWrites} follows in the same event. */
export function replaceLog(outbox: Outbox, logId: Hex, binding: Binding | undefined): void {
  outbox.logId = logId;
  outbox.logBinding = binding;
  outbox.keyVersions = new VersionCache(outbox.maxKnownVersions);
  outbox.registrations = new VersionCache(outbox.maxKnownVersions);
  for (const queue of outbox.queues.values()) {
    queue.version = 0;
    queue.isVersionRecent = false;
    resetRetries(queue);
    for (const task of queue.waitingTasks) task.hasRead = false;
  }
  for (const call of outbox.runningCalls) call.copiedRecord = undefined;
  for (const forcing of outbox.forcings)
    Object.assign(forcing, { isAcknowledged: false, isIdle: false, isCopyStale: false, mayOffer: false, claimedVersion: 0 });
}

/**
 * Decides about the writes with a receipt of an earlier log. A successor starts with every saved write, and with every confirmed one that `isKept`.
 * Any other is pending in it. A confirmed receipt that `isBelowSavedHead` is saved, because an honest aggregator has both heads in its log.
 */
export function moveWrites(
  outbox: Outbox,
  isKept: (receipt: WriteReceipt) => boolean,
  isBelowSavedHead: (receipt: WriteReceipt) => boolean,
): void {
  const keysWithLostWrites = new Set<string>();
  saveFields(outbox, outbox.listedWrites);
  for (const own of outbox.listedWrites) {
    const { write, receipt } = own;
    if (receipt && receipt.log !== outbox.logId && own.state !== "saved") {
      const isConfirmed = own.state === "receipted" && own.isConfirmed;
      if (isConfirmed && isBelowSavedHead(receipt)) setState(outbox, own, "saved");
      else if (!isConfirmed || !isKept(receipt)) {
        own.previousReceipt = receipt;
        own.receipt = undefined;
        own.isDetached = !own.waitingTask;
        setState(outbox, own, "pending");
        enqueueWrite(changeQueue(outbox, write.key), own);
        // Its queue may have been empty while it waited for a confirmation.
        if (own.waitingTask) own.waitingTask.keyQueue = changeQueue(outbox, write.key);
        keysWithLostWrites.add(write.key);
      }
    }
    if (!isActive(own)) continue;
    const queue = changeQueue(outbox, write.key);
    if (!keysWithLostWrites.has(write.key)) continue;
    // The successor may give the versions of the client's earlier writes to another client.
    own.knownVersion = inferKnownVersion(queue, own);
    outbox.dirtyWrites.add(own);
  }
  for (const own of outbox.listedWrites) trackDeletion(outbox, own);
  removeSaved(outbox, (receipt) => receipt.log !== outbox.logId, true); // No node may prove their receipts any more.
}

/** Reports whether the signature of `own` can never apply, because its log has a successor. */
export function isForEarlierLog(outbox: Outbox, own: OwnWrite): boolean {
  return own.write.binding?.nonce !== outbox.logBinding?.nonce;
}

/** Resolves the writes that an earlier log saved before the client learned of it. */
export function recordSavedInPreviousLog(outbox: Outbox, queue: KeyQueue, savedReceipts: WriteReceipt[]): void {
  for (const own of listUnresolved(queue)) {
    const receipt = savedReceipts.find((saved) => isSameReceipt(own.previousReceipt, saved));
    if (!receipt) continue;
    recordReceipt(outbox, queue, own, "saved", receipt, true);
    removeWrite(outbox, own, true);
  }
}

/**
 * Gives `receipt` to the confirmed writes that preceded `inherited`, a write of the initial state, in an earlier log.
 * A stopped write can stay unresolved through several logs, so both must then have a receipt of the same one.
 */
export function recordPredecessors(outbox: Outbox, queue: KeyQueue, inherited: OwnWrite, receipt: WriteReceipt): void {
  for (const earlier of listUnresolved(queue)) {
    const sharesLog = (isActive(earlier) && isActive(inherited)) || earlier.previousReceipt?.log === inherited.previousReceipt?.log;
    if (sharesLog && earlier.isConfirmed && earlier.sequence < inherited.sequence && earlier.write.version < inherited.write.version)
      recordReceipt(outbox, queue, earlier, "receipted", receipt, true);
  }
}

function getOrigin(write: Write | undefined): number {
  return write?.binding?.originGeneration ?? 0;
}

/**
 * Signs the first pending write of `queue`, which is for an earlier log, for the current one. `record` has the preceding
 * version. If it is another client's and has a later origin, the write was made without knowing it, and must not replace it.
 */
export function rebindWrite(outbox: Outbox, queue: KeyQueue, first: OwnWrite, record: Write | undefined): void {
  if (
    record &&
    getOrigin(record) > getOrigin(first.write) &&
    (outbox.writesById.get(record.operationId)?.sequence ?? Infinity) > first.sequence
  ) {
    for (const pending of queue.pendingWrites) {
      if (!isForEarlierLog(outbox, pending)) continue;
      pending.knownVersion = Math.min(pending.knownVersion, record.version - 1);
      pending.isQueued = true;
    }
    recordTakenVersion(outbox, queue, record.version);
    // A condition on that version meant the write that the migration has lost.
    if (isActive(first) && awaitsCondition(first)) stopWrite(outbox, first, createConflictError(record));
    return;
  }
  let binding = outbox.logBinding;
  // Without a receipt, the write may be later than the lost writes of its key, so none of them may replace it.
  if (binding && first.previousReceipt)
    binding = { ...binding, originGeneration: Math.min(binding.originGeneration, getOrigin(first.write)) };
  reopenWrite(outbox, first, record?.version ?? 0, binding);
}

/** Reports whether a stopped write has each version above `keyVersion` and below that of `next`. */
export function hasStoppedWrites(queue: KeyQueue, keyVersion: number, next: OwnWrite): boolean {
  for (let version = keyVersion + 1; version < next.write.version; version++)
    if (!queue.stoppedWrites.some((stopped) => stopped.write.version === version)) return false;
  return true;
}

/** Lets the leading pending writes with consecutive versions follow `keyVersion`. No server must be able to apply their signatures. */
export function moveWritesDown(queue: KeyQueue, keyVersion: number): void {
  for (const [index, pending] of queue.pendingWrites.entries()) {
    if (pending.write.version - index !== queue.pendingWrites[0]?.write.version) return;
    pending.knownVersion = keyVersion;
    pending.isQueued = true;
  }
}

/** Reports whether `moveWritesDown` may have given `version` to `own` in the original of a copied store. */
export function mayHaveMovedDown(outbox: Outbox, own: OwnWrite, version: number): boolean {
  return (
    !!own.isRestored && !!own.isUnconditional && isForEarlierLog(outbox, own) && own.knownVersion < version && version < own.write.version
  );
}

/** Withdraws the sent writes whose previous version a successor log lacks, because later ones would wait for it without end. */
export function closeGap(outbox: Outbox, queue: KeyQueue): void {
  for (const pending of queue.pendingWrites) {
    // A chained signature may follow any holder of the known version.
    if (!pending.chainedVersions) pending.knownVersion = Math.min(pending.knownVersion, queue.version);
    if (mayApply(pending)) stopWrite(outbox, pending, createWithdrawalError(pending.write, `cannot follow version ${queue.version}`));
  }
}

/** Reports whether {@link rebindWrite} may still need to recognize the record of `key` as the client's own. */
export function hasWritesToRebind(outbox: Outbox, key: string): boolean {
  return !!outbox.queues.get(key)?.pendingWrites.some((pending) => isForEarlierLog(outbox, pending));
}
