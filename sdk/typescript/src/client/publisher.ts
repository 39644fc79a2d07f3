import { runDetached, Scope } from "../concurrency/scope.js";
import { KeyedMutex, Semaphore } from "../concurrency/semaphore.js";
import { checkInteger, hasCode, TallyrodError } from "../errors.js";
import { ZERO_HASH } from "../protocol/bytes.js";
import { isFulfilled } from "../protocol/check.js";
import { hashValue } from "../protocol/hash.js";
import { getRegistrationKey, MAX_VALUE_BYTES } from "../protocol/write.js";
import type { Context } from "./context.js";
import type { Exchanger } from "./exchange.js";
import { DEFAULT_TIMEOUT_MS } from "./options.js";
import { generateId, type OutboxStore } from "./outbox-store.js";
import {
  addCall,
  advanceTask,
  type CallResult,
  detachCall,
  isBehindCopy,
  type Mutation,
  type OutboxCall,
  submitMutation,
  type Task,
} from "./outbox/call.js";
import { getCancellationResult, startCancellation } from "./outbox/cancel.js";
import type { Outbox } from "./outbox/outbox.js";
import { getStatus, RECORD_OVERHEAD_BYTES, type WriteRecord } from "./outbox/record.js";
import { markCanceled } from "./outbox/shared.js";
import { UNCONFIRMED_ELSEWHERE } from "./outbox/table.js";
import { recordVersion } from "./outbox/versions.js";
import type { Call } from "./policy.js";
import { checkKey, readRecords } from "./read.js";
import { DeletionPendingError, UnknownOutcomeError, type WriteStatus } from "./results.js";
import { endRequest, type Sender } from "./send.js";

/** How long a call that has ended waits to learn whether its write is stored. */
const COMMIT_GRACE_MS = 2000;
/** Bounds the puts that read a version. It is four times what the exchanger sends at once. */
const MAX_READING_PUTS = 64;

/** One put, or one deletion if `value` is undefined. The publisher owns `value`. */
export type KeyChange = Pick<Mutation, "key" | "value" | "expectedVersion">;

/** Returns the error of a call that has ended with `error` before its task had a write. A timeout gets the reason for the wait. */
function explainUnsigned(task: Task | undefined, error: unknown): unknown {
  if (!task || !hasCode(error, "unavailable")) return error;
  return isBehindCopy(task) ? new DeletionPendingError(task.key, { cause: error }) : (task.deferredError?.cause ?? error);
}

/** Runs the application's writes and cancellations as calls of the outbox's core. */
export class Publisher {
  /** Keeps the calls of a key in order until the core has them. */
  readonly #mutex = new KeyedMutex();
  /** Each running request slows every transaction of the outbox, so further puts wait without one. */
  readonly #readingPuts = new Semaphore(MAX_READING_PUTS);

  constructor(
    private readonly context: Context,
    private readonly exchanger: Exchanger,
    private readonly outbox: OutboxStore,
    private readonly sender: Sender,
  ) {}

  /** Returns once the write is receipted. */
  async applyMutation(call: Call, change: KeyChange): Promise<WriteStatus> {
    this.#checkMutation(change);
    const { key, value } = change;
    const { scope } = call;
    const submitChange = async (coreCall: OutboxCall) => {
      const mutation = { ...change, operationId: generateId(), valueHash: value ? await hashValue(value) : ZERO_HASH };
      const submit = (outbox: Outbox) => submitMutation(outbox, coreCall, mutation, scope.deadline?.remainingMs ?? Infinity);
      return { committed: this.sender.commitEvent(scope, submit) }; // The events keep their order, so the mutex need not wait.
    };
    // The core has the call before any wait, so that a deletion is forced meanwhile.
    const startCall = async (coreCall: OutboxCall) => {
      await (
        await this.#mutex.run(key, () => submitChange(coreCall), scope)
      ).committed;
      await this.exchanger.loadSession(scope);
      await this.#waitForCapacity(scope, RECORD_OVERHEAD_BYTES + key.length + (value?.length ?? 0));
      this.sender.interruptResend(key);
    };
    const { lastRecord, error } = await this.#runCall(call, startCall, (coreCall) => coreCall.tasks[0]?.result);
    // A write that is saved needs no confirmation.
    if (!lastRecord?.receipt || (error && lastRecord.state !== "saved" && (error as Error).cause !== UNCONFIRMED_ELSEWHERE)) throw error;
    const status = getStatus(lastRecord);
    // Another tab has obtained the receipt. A read that extends its view applies this call's policy.
    if (!status.confirmed && call.policy !== "require" && lastRecord.isSentElsewhere)
      await readRecords(this.exchanger, call, [key]).catch((cause: unknown) => Promise.reject(new UnknownOutcomeError(status, cause)));
    return this.sender.enforcePolicy(call, status);
  }

  /** Stops sending a write. If a server may hold it, its version goes to the next write of the key, or else to a copy of the current value. */
  async cancelWrite(call: Call, { key, operationId }: WriteStatus): Promise<WriteStatus> {
    this.#checkMutation({ key });
    const startCall = (coreCall: OutboxCall) =>
      this.sender.commitEvent(call.scope, (outbox) => {
        coreCall.replacementId = generateId();
        startCancellation(outbox, coreCall, operationId);
        markCanceled(outbox, coreCall.canceledWrite);
      });
    const { lastRecord, error } = await this.#runCall(call, startCall, getCancellationResult);
    if (lastRecord?.receipt) await this.sender.enforcePolicy(call, getStatus(lastRecord));
    if (error || !lastRecord) throw error;
    return getStatus(lastRecord);
  }

  /** Takes the version of `key` from a verified read, which spares its next write a read of its own. */
  observeVersion(key: string, version: number): void {
    if (!this.context.options.signer) return;
    this.outbox.advanceClock();
    recordVersion(this.outbox.core, key, version);
  }

  #checkMutation({ key, value, expectedVersion }: KeyChange): void {
    checkKey(key);
    checkInteger(`the byte count of the value of key ${JSON.stringify(key)}`, value?.length ?? 0, 0, MAX_VALUE_BYTES);
    if (expectedVersion !== undefined) checkInteger("expectedVersion", expectedVersion, 0);
    if (!this.context.options.signer) throw new TallyrodError("unauthorized", "the client has no signer");
    if (this.outbox.core.isOwner || getRegistrationKey(key)) return;
    throw new TallyrodError(
      "unauthorized",
      `only the directory owner may write key ${JSON.stringify(key)}; a publisher's keys are NAME/...`,
    );
  }

  /** Keeps the writes of earlier sessions, which may be covered by now, from causing `outbox_full`. */
  async #waitForCapacity(scope: Scope, cost: number): Promise<void> {
    const { outbox } = this;
    const { byteCount, maxByteCount, listedWrites } = outbox.core;
    if (byteCount + cost > maxByteCount && listedWrites.some((own) => own.receipt))
      await this.sender.waitForWakeup(scope, () => outbox.hasProgress, performance.now() + DEFAULT_TIMEOUT_MS / 2);
  }

  /** Polls a new call and performs its requests until it is done. */
  async #runCall(
    call: Call,
    startCall: (coreCall: OutboxCall) => Promise<unknown>,
    getResult: (coreCall: OutboxCall) => CallResult | undefined,
  ): Promise<CallResult> {
    const { outbox, sender } = this;
    const coreCall = addCall(outbox.core, {
      requiresConfirmation: call.policy === "require",
      skipsConfirmation: call.policy === "background",
    });
    const writeCall = { ...call, coreCall };
    const deleteCall = () => outbox.core.runningCalls.delete(coreCall);
    let result: CallResult | undefined;
    const pollUntilDone = async () => {
      const pollCall = () => sender.pollCall(writeCall, () => (result = getResult(coreCall)));
      const readVersion = async () => {
        const polled = await pollCall();
        if (polled.request?.kind !== "read") return polled;
        await sender.performRequest(writeCall, polled.request);
        return undefined;
      };
      const [task] = coreCall.tasks;
      let first = task?.value && !task.keyQueue.isVersionRecent ? await this.#readingPuts.run(readVersion, call.scope) : undefined;
      for (; ; first = undefined) {
        const { isDone, request, wakeAt } = first ?? (await pollCall());
        if (isDone) return (deleteCall(), result ?? {});
        await (request ? sender.performRequest(writeCall, request) : sender.waitForWakeup(call.scope, () => !!coreCall.isWoken, wakeAt));
      }
    };
    const failCall = (core: Outbox, error: unknown) => {
      endRequest(core, coreCall, error);
      detachCall(core, coreCall, error);
    };
    const waitForForcing = async (error: unknown) => {
      if (call.scope.signal.aborted || !coreCall.tasks[0]?.forcing) throw error;
      await sender.commitEvent(call.scope, (core) => failCall(core, error));
      return pollUntilDone();
    };
    try {
      return await startCall(coreCall).then(pollUntilDone).catch(waitForForcing);
    } catch (error) {
      if (call.scope.signal.aborted && !call.scope.deadline) sender.signalTimeouts.recordAbort(coreCall, call.scope.signal);
      const [task] = coreCall.tasks;
      const operationId = (coreCall.canceledWrite?.write ?? task)?.operationId ?? "";
      const findRecord = () => outbox.storedRecords.get(operationId) ?? outbox.doubtfulRecords.get(operationId);
      let reportedRecord: WriteRecord | undefined;
      const endCall = (core: Outbox) => {
        coreCall.isDetached = true;
        // The caller was told that the write is pending, but its commit has failed since.
        if (task && !task.result && !task.ownWrite && task.keyQueue.version === reportedRecord?.knownVersion)
          advanceTask(core, task, Infinity);
        failCall(core, error);
        result = getResult(coreCall);
      };
      const commit = outbox.commitEventually(endCall, deleteCall);
      if (!findRecord()) return (runDetached(commit), { error: explainUnsigned(task, error) });
      if ((await isFulfilled(new Scope().run((scope) => scope.wait(commit), { timeoutMs: COMMIT_GRACE_MS }))) && result?.lastRecord)
        return result;
      if (!(reportedRecord = findRecord())) return { error };
      const unknownOutcome = new UnknownOutcomeError(getStatus(reportedRecord), error);
      if (!outbox.storedRecords.has(operationId))
        unknownOutcome.message += "; the store may lack the write, and if a later client reports not_found, it was never sent";
      return { error: unknownOutcome };
    }
  }
}
