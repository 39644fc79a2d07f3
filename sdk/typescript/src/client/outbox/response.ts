import { hasCode, TallyrodError } from "../../errors.js";
import { check, getElement } from "../../protocol/check.js";
import { describeVersion, getPreviousVersion, getRegistrationKey, hasFormat2, type Write } from "../../protocol/write.js";
import { FORBIDDEN_STATUS, getHttpStatus, NO_SPACE_STATUS, TOO_LARGE_STATUS } from "../../routing/status-error.js";
import { UnconfirmedError, type WriteReceipt } from "../results.js";
import { completeWrite, detachCall, detachWrite, failTask, type OutboxCall } from "./call.js";
import { continueCancellation } from "./cancel.js";
import { clearChainedVersions, isAwaitedByAnother } from "./chain.js";
import { createWithdrawalError } from "./errors.js";
import { awaitsCopy, examineCopy } from "./forced-copy.js";
import { needsForcing } from "./forcing.js";
import { canRetry, type Holder, isMissing, type KeyHistory, recordHistory, searchCopyVersions } from "./history.js";
import type { Outbox } from "./outbox.js";
import {
  assignVersions,
  canSign,
  changeQueue,
  type KeyQueue,
  listUnresolved,
  needsSearchForCopy,
  postponeRetry,
  reopenWrite,
  resetRetries,
  stopWrite,
} from "./queue.js";
import { isActive, isDurable, isSameWrite, isSigned, NO_SIGNATURE, type OwnWrite, sumCosts } from "./record.js";
import type { OutboxRequest } from "./request.js";
import { closeGap, hasStoppedWrites, isForEarlierLog, moveWritesDown, rebindWrite, recordSavedInPreviousLog } from "./successor.js";
import { recordRegistration, recordVersion } from "./versions.js";

/** The valid response to a send. */
export interface SendAnswer {
  replicaUrl?: string;
  holders: Holder[];
  /** Has one element per sent write, which is undefined if that write's version has a holder. */
  refusals: unknown[];
  isConfirmed: boolean;
}

/** What a confirmed read of a key's registration, and then of the key, has shown. */
export interface Inspection extends KeyHistory {
  /** Is undefined for a key that was never written. */
  record: Write | undefined;
  version: number;
  registrationVersion: number;
  /** Says that the registration names `signerKey`, which is that of the outbox. */
  isRegistered: boolean;
  signerKey: Outbox["signerKey"];
}

function getRequest({ runningRequest }: OutboxCall): OutboxRequest {
  check(runningRequest, "the call has no request");
  return runningRequest;
}

/** Returns the request of `call`, and releases what it holds. */
export function finishRequest(outbox: Outbox, call: OutboxCall): OutboxRequest {
  const request = getRequest(call);
  for (const { key } of request.busyQueues) changeQueue(outbox, key).isBusy = false;
  for (const sent of request.sentWrites) {
    sent.runningSend = undefined;
    changeQueue(outbox, sent.write.key);
  }
  outbox.runningRequests.delete(request);
  call.runningRequest = undefined;
  return request;
}

/** Takes the response to a send as soon as it arrives. {@link finishSend} follows. */
export function recordSendAnswer(outbox: Outbox, call: OutboxCall, answer: SendAnswer): void {
  const send = getRequest(call);
  send.sendAnswer = answer;
  // An unconfirmed holder must not end another call, which has its own confirmation policy and deadline.
  const holders = answer.holders.filter(({ write }) => {
    const own = outbox.writesById.get(write.operationId);
    return answer.isConfirmed || !own || !isAwaitedByAnother(own, call) || (own.runningSend === send && !call.requiresConfirmation);
  });
  if (send.logId === outbox.logId) recordAnswer(outbox, holders, answer.isConfirmed);
}

/** Takes each of `holders` by itself. */
export function recordAnswer(outbox: Outbox, holders: Holder[], isConfirmed: boolean): void {
  for (const holder of holders)
    recordHistory(outbox, changeQueue(outbox, holder.write.key), { holders: [holder], searchedVersions: [], isConfirmed });
}

/**
 * Reports whether `sent`, which has `index` in `send`, still waits for the outcome of the signature that was sent.
 * The failure of a chained signature may be that of its predecessor, so it does not count against the write.
 */
function isUnanswered(send: OutboxRequest, sent: OwnWrite, index: number): boolean {
  return isActive(sent) && isSameWrite(sent.write, getElement(send.sentRecords, index).write);
}

/**
 * Ends a send, once the wait for the confirmation of its response is over. `policyError` is why the caller must not rely on that.
 * Neither a refusal nor an unconfirmed holder proves anything, so an inspection must show what became of that write.
 */
export function finishSend(outbox: Outbox, call: OutboxCall, isConfirmed: boolean, policyError?: unknown): void {
  const { logId, sendAnswer } = getRequest(call);
  const answer = logId === outbox.logId ? sendAnswer : undefined;
  if (answer && isConfirmed && !answer.isConfirmed) recordAnswer(outbox, answer.holders, true);
  const send = finishRequest(outbox, call);
  for (const [index, sent] of send.sentWrites.entries()) {
    if (answer && isUnanswered(send, sent, index)) {
      const queue = changeQueue(outbox, sent.write.key);
      queue.isDraining = false;
      sent.isRefused = true;
      sent.problem = answer.refusals[index] ?? new Error("a response that is not confirmed shows another write with this version");
      queue.refusedBy = [...queue.refusedBy, answer.replicaUrl ?? ""].slice(-outbox.maxRefusals);
      if (hasCode(sent.problem, "refused")) queue.permanentRefusalCount++;
    } else if (sent.receipt) {
      if (policyError && sent.state !== "saved" && (answer || !sent.isConfirmed)) detachWrite(outbox, sent, policyError);
      else completeWrite(outbox, sent);
    }
  }
}

/** Ends a request of any kind that has no valid response. `isRetryable` says that the call goes on. */
export function failRequest(outbox: Outbox, call: OutboxCall, error: unknown, isRetryable = false): void {
  const failed = finishRequest(outbox, call);
  let goesOn = false;
  if (failed.kind === "send") goesOn = failSend(outbox, failed, error);
  else if (failed.kind === "read") {
    goesOn = !!failed.isOptional && error instanceof UnconfirmedError; // Its writes keep their versions.
    for (const task of failed.readers) task.hasRead = goesOn;
  } else if (failed.kind === "inspect") {
    for (const queue of failed.busyQueues) {
      const [first] = queue.pendingWrites;
      if (!first) continue;
      first.isRefused = false; // Another replica may accept the write while no read is confirmed.
      postponeRetry(outbox, queue);
    }
    if (failed.busyQueues.length === 0) postponeRetry(outbox, outbox.searchBackoff);
  } else call.copiedRecord = undefined;
  if (!goesOn && !isRetryable && !failed.isAborted) detachCall(outbox, call, error);
}

/** Reports whether `pending` is a deletion that is forced only as long as it is not withdrawn. */
function awaitsEnforcement(outbox: Outbox, pending: OwnWrite): boolean {
  const isResent = !pending.waitingTask && pending.write.tombstone && !!pending.isUnconditional && !pending.isReplacement;
  return canSign(outbox, pending) && (isResent || (needsForcing(outbox, pending) && hasFormat2(pending.write.binding)));
}

/** Reports whether the call goes on. One write may be the reason for `error`, so the writes of the request are next sent in halves. */
function failSend(outbox: Outbox, send: OutboxRequest, error: unknown): boolean {
  const [isTooLarge, lacksSpace] = [getHttpStatus(error) === TOO_LARGE_STATUS, getHttpStatus(error) === NO_SPACE_STATUS];
  const [cost, isSingle] = [sumCosts(send.sentWrites), send.sentWrites.length === 1];
  for (const [index, sent] of send.sentWrites.entries()) {
    if (!isUnanswered(send, sent, index)) {
      if (isActive(sent) && sent.previousSendId) sent.problem = error;
      // The response to another request has shown it.
      else if (isDurable(sent)) completeWrite(outbox, sent);
      continue;
    }
    const queue = changeQueue(outbox, sent.write.key);
    queue.isDraining = false;
    sent.isRefused = lacksSpace || (isTooLarge && isSingle);
    sent.problem = error;
    if (!isSingle && (hasCode(error, "refused") || cost > outbox.minSplitBytes)) queue.maxRequestBytes = cost >> 1;
    // After a lack of space, the driver has already asked the other replicas.
    if (lacksSpace) queue.permanentRefusalCount = outbox.maxRefusals;
    else if (!isTooLarge || (isSingle && awaitsEnforcement(outbox, sent))) postponeRetry(outbox, queue);
  }
  return isTooLarge || lacksSpace;
}

/**
 * Ends a read or an inspection. `holders` has the record of each requested key that was ever written, with the read's tick as its receipt. The retained
 * holders of the searched versions precede it in ascending order. `savedReceipts` are those of the searches' previous receipts that their log has saved.
 * `isSaved` says that the log of an inspection is saved, and perhaps not confirmed.
 */
export function finishRead(outbox: Outbox, call: OutboxCall, holders: Holder[], savedReceipts: WriteReceipt[], isSaved = false): void {
  const read = finishRequest(outbox, call);
  // An inspection that began before the activation may show a state in which a write of format 1 could still apply.
  if (read.logId !== outbox.logId || (read.kind === "inspect" && read.hasFormat2 !== hasFormat2(outbox.logBinding))) return;
  const records = new Map(holders.map(({ write }) => [write.key, write]));
  const getVersion = (key: string) => records.get(key)?.version ?? 0;
  const isRegistered = (key: string) => recordRegistration(outbox, key, records.get(key));
  for (const task of read.readers) {
    const registrationKey = getRegistrationKey(task.key) ?? "";
    changeQueue(outbox, task.key);
    recordVersion(outbox, task.key, getVersion(task.key));
    task.hasRead = true;
    if (!outbox.isOwner && read.keys.includes(registrationKey) && !isRegistered(registrationKey) && !task.ownWrite && !task.result) {
      const message = `signing key ${outbox.signerKey} is not registered in ${JSON.stringify(registrationKey)}`;
      failTask(outbox, task, new TallyrodError("unauthorized", message));
    }
  }
  for (const { key, searchedVersions } of read.searches) {
    const queue = changeQueue(outbox, key);
    const registrationKey = getRegistrationKey(key) ?? "";
    recordSavedInPreviousLog(outbox, queue, savedReceipts);
    recordInspection(outbox, queue, read.busyQueues.includes(queue), {
      holders: holders.filter(({ write }) => write.key === key),
      searchedVersions,
      isConfirmed: true,
      isSaved,
      record: records.get(key),
      version: getVersion(key),
      registrationVersion: getVersion(registrationKey),
      isRegistered: isRegistered(registrationKey),
      signerKey: outbox.signerKey,
    });
  }
  if (read.kind === "inspect" && read.busyQueues.length === 0) {
    if (read.searches.some(({ key }) => needsSearchForCopy(changeQueue(outbox, key)))) postponeRetry(outbox, outbox.searchBackoff);
    else outbox.searchBackoff = { retryAt: 0, retryDelayMs: 0 };
    continueCancellation(outbox, call, records);
  }
}

/** Reports whether the registration of a write has changed before its version was taken. */
function isRevoked(found: Inspection, own: OwnWrite): boolean {
  return found.version < own.write.version && excludesWrite(found, own);
}

/**
 * Reports whether the registration is later than that of the write, or names another signer.
 * A forced deletion takes its registration version from the members, whose claims name no signer.
 */
function excludesWrite(found: Inspection, { write: { registrationVersion: version, signer } }: OwnWrite): boolean {
  const namesAnotherSigner = (signer === found.signerKey) !== found.isRegistered;
  return version > 0 && (found.registrationVersion > version || (found.registrationVersion === version && namesAnotherSigner));
}

function recordInspection(outbox: Outbox, queue: KeyQueue, examinesRefusal: boolean, found: Inspection): void {
  const [first] = queue.pendingWrites;
  const isForCopy = examinesRefusal && awaitsCopy(queue);
  const refused = examinesRefusal && !isForCopy && first?.isRefused ? first : undefined;
  if (refused) {
    if (!isSigned(refused)) queue.permanentRefusalCount = outbox.maxRefusals;
    else if (isForEarlierLog(outbox, refused)) queue.permanentRefusalCount++; // No replica accepts it, so it is not sent.
    // Until then, a replica that the search has missed may answer a send with the entry.
    found.isExhaustive =
      queue.permanentRefusalCount >= outbox.maxRefusals ||
      isForEarlierLog(outbox, refused) ||
      getHttpStatus(refused.problem) === TOO_LARGE_STATUS;
  }
  recordHistory(outbox, queue, found);
  recordVersion(outbox, queue.key, found.version);
  for (const own of listUnresolved(queue)) {
    if (found.version < (own.chainedVersions?.[0] ?? 0) && (excludesWrite(found, own) || isForEarlierLog(outbox, own)))
      clearChainedVersions(outbox, own);
    examineCopy(outbox, own, found);
  }
  if (refused?.isRefused) examineRefusal(outbox, queue, refused, found);
  assignVersions(outbox, queue); // It may stop further writes, which this inspection can decide.
  for (const stopped of queue.stoppedWrites) {
    searchCopyVersions(outbox, stopped, found);
    // If the search ends at a missing version, a million more may follow it, which a forced deletion has skipped.
    const next = stopped.copyVersions?.[0] ?? 0;
    if (next > found.version || (stopped.hasMissingHolder && isMissing(found, next - 1))) stopped.copyVersions = undefined;
    stopped.isQueued ||= isRevoked(found, stopped);
    examineCopy(outbox, stopped, found);
  }
  if (isForCopy && awaitsCopy(queue)) postponeRetry(outbox, queue);
}

/** Decides about the first pending write of `queue`, which was refused and which no holder has resolved. */
function examineRefusal(outbox: Outbox, queue: KeyQueue, refused: OwnWrite, found: Inspection): void {
  const { write, problem } = refused;
  const last = getElement(queue.pendingWrites, -1);
  const isExhausted = queue.permanentRefusalCount >= outbox.maxRefusals;
  const lacksSpace = getHttpStatus(problem) === NO_SPACE_STATUS;
  const withdrawalStatus = awaitsEnforcement(outbox, refused) ? undefined : getHttpStatus(problem);
  refused.isRefused = false;
  if (isExhausted || queue.refusedBy.length >= outbox.maxRefusals) postponeRetry(outbox, queue);
  if (found.version >= write.version) return; // Another replica may hold the entry that tells its outcome.
  if (isRevoked(found, refused)) {
    refused.isQueued = true;
    if (found.isRegistered && refused.waitingTask) {
      refused.write = { ...write, registrationVersion: found.registrationVersion, signature: NO_SIGNATURE };
      resetRetries(queue);
    } else
      stopWrite(
        outbox,
        refused,
        new TallyrodError("unauthorized", `the registration changed before ${describeVersion(write)} was applied`),
      );
  } else if (
    isForEarlierLog(outbox, refused) &&
    found.version === getPreviousVersion(write) &&
    !(write.forced && refused.precedesForcedCopy)
  )
    rebindWrite(outbox, queue, refused, found.record);
  // The migration has lost the known version, and the caller cannot wait for its return.
  else if (isForEarlierLog(outbox, refused) && canRetry(refused)) reopenWrite(outbox, refused, found.version);
  else if (isForEarlierLog(outbox, refused) && hasStoppedWrites(queue, found.version, refused)) moveWritesDown(queue, found.version);
  else if (
    !isSigned(refused) &&
    (outbox.isOwner || found.isRegistered) &&
    queue.pendingWrites.some((later) => later.isUnconditional && canSign(outbox, later))
  )
    stopWrite(outbox, refused, new TallyrodError("conflict", `${describeVersion(write)} blocks a write of another signer`));
  else if ((lacksSpace && !write.tombstone && releaseDeletion(outbox, queue, found.version)) || withdrawalStatus === TOO_LARGE_STATUS)
    stopWrite(outbox, refused, createWithdrawalError(write));
  // It has not failed, because a later policy may name its signer again.
  else if (isExhausted && write.registrationVersion === 0 && withdrawalStatus === FORBIDDEN_STATUS)
    stopWrite(outbox, refused, createWithdrawalError(write, "is not signed by the owner's current key"));
  else if (isExhausted) {
    if (write.version > queue.version + 1 && (queue.waitingTasks.length > 0 || last.isQueued)) return closeGap(outbox, queue);
    detachWrite(outbox, refused, problem);
    // Each repeated upload would also postpone the timeout of a later write's call.
    if (lacksSpace) detachWrite(outbox, last, problem);
  }
}

/**
 * Reports whether a deletion applies if the first pending write is withdrawn. One that expects the pending writes may
 * then take a lower version: it still replaces only a version that its caller knew, and the key ends as if all had applied.
 */
function releaseDeletion(outbox: Outbox, queue: KeyQueue, keyVersion: number): boolean {
  const deletions = queue.pendingWrites.filter(
    (later) => later.write.tombstone && !later.isReplacement && canSign(outbox, later) && (!later.forcedCopy || later.isUnconditional),
  );
  for (const deletion of deletions) {
    if (!deletion.isUnconditional) deletion.conditionalVersion = deletion.write.version;
    deletion.isUnconditional = true;
    outbox.dirtyWrites.add(deletion);
  }
  return (
    deletions.length > 0 ||
    queue.waitingTasks.some((task) => !task.value && task.expectedVersion === keyVersion && !task.parentCall.canceledWrite)
  );
}
