// A cancellation stops a write and inspects its key. If a server can still apply the write,
// it gives that version to a copy of the key's record, and inspects the key again.
import { TallyrodError } from "../../errors.js";
import { type Hex, ZERO_HASH } from "../../protocol/bytes.js";
import { describeVersion, getRegistrationKey, type Write } from "../../protocol/write.js";
import { UnknownOutcomeError } from "../results.js";
import { addTask, type CallResult, createOutcomeError, type OutboxCall } from "./call.js";
import { createNotFoundError, createWithdrawalError } from "./errors.js";
import type { Outbox } from "./outbox.js";
import { stopWrite } from "./queue.js";
import { getStatus, isActive, mayApply, type OwnWrite } from "./record.js";
import { finishRequest } from "./response.js";

/** Starts `call`, which has a `replacementId`, to keep the write with `operationId` from ever applying. */
export function startCancellation(outbox: Outbox, call: OutboxCall, operationId: Hex): void {
  const canceled = (call.canceledWrite = outbox.writesById.get(operationId));
  if (!canceled) call.error = createNotFoundError(operationId);
  else if (canceled.forcedCopy && canceled.state === "pending")
    call.error = createOutcomeError(canceled, "it cannot be canceled, because the aggregators may hold it");
  else if (isActive(canceled)) stopWrite(outbox, canceled, createWithdrawalError(canceled.write, "was canceled"));
}

/** Returns the write that `call` is still canceling. */
export function findCanceled(outbox: Outbox, { canceledWrite, error }: OutboxCall): OwnWrite | undefined {
  return !error && canceledWrite?.isStopped && outbox.writesById.has(canceledWrite.write.operationId) ? canceledWrite : undefined;
}

/** Takes the `records` by key that an inspection has found. */
export function continueCancellation(outbox: Outbox, call: OutboxCall, records: Map<string, Write>): void {
  const canceled = findCanceled(outbox, call);
  if (!canceled || !mayApply(canceled)) return;
  const { key, version } = canceled.write;
  const record = records.get(key);
  const keyVersion = record?.version ?? 0;
  if (call.tasks[0]) call.error = new Error("no confirmed log has its replacement", { cause: call.tasks[0].result?.error });
  else if (keyVersion + 1 < version) call.error = new Error(`the key has version ${keyVersion}; cancel its earlier writes first`);
  else if (!outbox.signerKey || !(outbox.isOwner || getRegistrationKey(key)))
    call.error = new TallyrodError("unauthorized", "the client has no signer for that key");
  else if (record?.tombstone === false) call.copiedRecord = record;
  else addTask(outbox, call, { operationId: call.replacementId ?? "", key, valueHash: ZERO_HASH, expectedVersion: keyVersion });
}

/** Ends a request of kind "fetch_value". */
export function finishValueFetch(outbox: Outbox, call: OutboxCall, value: Uint8Array | undefined, valueHash: Hex): void {
  const copied = call.copiedRecord;
  call.copiedRecord = undefined;
  if (finishRequest(outbox, call).logId === outbox.logId && valueHash === copied?.valueHash && findCanceled(outbox, call))
    addTask(outbox, call, {
      operationId: call.replacementId ?? "",
      key: copied.key,
      value,
      valueHash,
      expectedVersion: copied.version,
    });
}

/** Returns the result of a cancellation that is done. It has no error if the write has failed. */
export function getCancellationResult({ canceledWrite, error }: OutboxCall): CallResult {
  if (!canceledWrite) return { error };
  const lastRecord = { ...canceledWrite };
  const { state, receipt, write, isRepeated } = lastRecord;
  if (receipt) return { lastRecord, error: new TallyrodError("conflict", `${describeVersion(write)} was applied before it was canceled`) };
  if (lastRecord.forcedCopy && state === "pending" && error instanceof UnknownOutcomeError) return { lastRecord, error };
  if (isRepeated) error = "its call has made a new write with its value";
  else if (state === "failed") return { lastRecord };
  else if (state === "superseded" || !error) error = "no node proves which write has that version";
  return { lastRecord, error: new UnknownOutcomeError(getStatus(lastRecord), error) };
}
