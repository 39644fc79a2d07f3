import { runDetached, type Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import { getElement, isFulfilled, splitIntoChunks } from "../protocol/check.js";
import { encode } from "../protocol/codec.js";
import { narrowProof } from "../protocol/merkle.js";
import { listViews, verifyWrite, WriteRequest, WriteResponse } from "../protocol/receipt.js";
import { ACTIVATION_KEY, describeVersion, getPreviousVersion, hasFormat2, type Write } from "../protocol/write.js";
import { StatusError } from "../routing/status-error.js";
import type { Context } from "./context.js";
import type { Exchanger } from "./exchange.js";
import type { History } from "./history.js";
import { getPendingPrefix, VALUE_PREFIX } from "./outbox-entry.js";
import type { OutboxEvent, OutboxStore } from "./outbox-store.js";
import { detachCall, type OutboxCall } from "./outbox/call.js";
import { finishValueFetch } from "./outbox/cancel.js";
import { isAwaitedByAnother } from "./outbox/chain.js";
import { createWithdrawalError } from "./outbox/errors.js";
import { isOwnHolder } from "./outbox/history.js";
import type { Outbox } from "./outbox/outbox.js";
import { recordConfirmations } from "./outbox/progress.js";
import { signIfPossible, stopWrite } from "./outbox/queue.js";
import { isActive, isSameReceipt, isUnresolved, type OwnWrite } from "./outbox/record.js";
import { type OutboxRequest, pollCall, type PollResult } from "./outbox/request.js";
import { failRequest, finishRead, finishRequest, finishSend, recordSendAnswer } from "./outbox/response.js";
import { completeSharedWrite, UNCONFIRMED_ELSEWHERE } from "./outbox/table.js";
import type { Call } from "./policy.js";
import { buildReceipt, readItems, type ReadRecords, readRecords } from "./read.js";
import { UnconfirmedError, UnknownOutcomeError, type WriteReceipt, type WriteStatus } from "./results.js";
import { logOperation, type Session } from "./session.js";
import { SignalTimeouts } from "./signal-timeouts.js";

/** Ends a request without counting as its failure, because its write is no longer to be sent by that call. */
const INTERRUPTED = new Error("the request was interrupted");
/** Lets the search for the retry of a restored write fit a call on a slow link. */
const MAX_CONCURRENT_HOLDER_QUERIES = 17;

/** A call with its part in the outbox's core. */
export interface WriteCall extends Call {
  coreCall: OutboxCall;
  hasInspected?: boolean;
}

/** Ends the request of `call`, if it has one, with `error`. */
export function endRequest(outbox: Outbox, call: OutboxCall, error: unknown): void {
  const sentWrites = call.runningRequest?.sentWrites ?? [];
  if (call.runningRequest?.sendAnswer) {
    // An interruption concerns no call, and any other error this one alone. Each other call applies its own policy to its receipt.
    const isInterrupted = error === INTERRUPTED;
    for (const sent of sentWrites.filter((carried) => carried.receipt && (isInterrupted || isAwaitedByAnother(carried, call))))
      completeSharedWrite(outbox, Object.assign(sent, { isSentElsewhere: true }));
    finishSend(outbox, call, false, isInterrupted ? UNCONFIRMED_ELSEWHERE : error);
    if (!isInterrupted) detachCall(outbox, call, error);
  } else if (call.runningRequest) (error === INTERRUPTED ? finishRequest : failRequest)(outbox, call, error);
  for (const sent of sentWrites) if (sent.state !== "pending") completeSharedWrite(outbox, sent);
}

/** Performs the requests of the outbox's core, and gives it their verified responses. */
export class Sender {
  readonly signalTimeouts = new SignalTimeouts();
  /** The running background requests by the key that they keep busy. */
  readonly #resends = new Map<string | undefined, Scope>();
  /** Says that a confirmed read has shown whether the log is upgraded to entry format 2. */
  #hasReadFormat = false;

  constructor(
    private readonly context: Context,
    private readonly exchanger: Exchanger,
    private readonly outbox: OutboxStore,
    private readonly history: History,
  ) {}

  /** Commits an event of a call. It is skipped once `scope` has ended, because the event that ends the call may precede it. */
  commitEvent<T>(scope: Scope, event: OutboxEvent<T>, signsWrites = false): Promise<T | undefined> {
    return scope.wait(
      this.outbox.commitEvent((outbox) => (scope.signal.aborted ? undefined : event(outbox)), signsWrites ? scope : undefined),
    );
  }

  /** Polls a call. It signs every pending write of its key, so that a tab without a signer can send those. */
  async pollCall({ scope, coreCall }: WriteCall, onPoll?: () => void): Promise<PollResult> {
    const event = (outbox: Outbox) => {
      const polled = pollCall(outbox, coreCall, scope.deadline?.remainingMs ?? this.signalTimeouts.estimateRemainingMs(coreCall));
      const key = (coreCall.tasks[0] ?? coreCall.canceledWrite?.write ?? polled.request?.busyQueues[0])?.key ?? "";
      for (const pending of outbox.queues.get(key)?.pendingWrites ?? []) {
        const { write } = pending;
        signIfPossible(outbox, pending);
        if (pending.write !== write) outbox.dirtyWrites.add(pending);
      }
      if (coreCall.isBackground) outbox.isBackgroundWoken = polled.request !== undefined; // Further keys may be due.
      coreCall.isWoken = false;
      onPoll?.();
      return polled;
    };
    return (await this.commitEvent(scope, event, true)) ?? {};
  }

  /** Returns when `isWoken` holds, or at the time `wakeAt`. */
  async waitForWakeup(scope: Scope, isWoken: () => boolean, wakeAt: number | undefined): Promise<void> {
    const timeoutMs = wakeAt && Math.ceil(wakeAt - performance.now());
    await isFulfilled(scope.run((limited) => this.outbox.changes.waitUntil(limited, isWoken), { timeoutMs }));
    scope.signal.throwIfAborted();
  }

  /** Lets a call of the application take over from the background request for `key`. */
  interruptResend(key: string): void {
    this.#resends.get(key)?.cancel(INTERRUPTED);
  }

  /** Performs `request` and commits its outcome. `onError` gets the error of a request that has failed. */
  async performRequest(call: WriteCall, request: OutboxRequest, timeoutMs?: number, onError?: (error: unknown) => void): Promise<void> {
    const { coreCall } = call;
    const resentKey = coreCall.isBackground ? request.busyQueues[0]?.key : undefined;
    const runRequest = (scope: Scope) => {
      const retryStop = new AbortController();
      const watchCore = (predicate: () => unknown, react: () => void) =>
        runDetached(this.outbox.changes.waitUntil(scope, () => !!predicate()).then(react));
      watchCore(
        () => coreCall.stopsRetries,
        () => retryStop.abort(),
      );
      watchCore(
        () => request.isAborted,
        () => scope.cancel(INTERRUPTED),
      );
      this.#resends.set(resentKey, scope);
      const limited = { ...call, scope, retryStop: retryStop.signal };
      // A confirmed response proves the next conflict without another inspection, which takes three round trips.
      if (call.hasInspected && call.policy === "background") limited.policy = "wait";
      call.hasInspected ||= request.kind === "inspect";
      return request.kind === "send" ? this.#sendWrites(limited, request) : this.#readForOutbox(limited, request);
    };
    const event = await call.scope.run(runRequest, { timeoutMs }).catch((error: unknown): OutboxEvent => {
      if (call.scope.signal.aborted) throw error;
      if (error !== INTERRUPTED) onError?.(error);
      return (outbox) => endRequest(outbox, coreCall, error);
    });
    this.#resends.delete(resentKey);
    await this.commitEvent(call.scope, (outbox) => {
      // Only one search runs at a time, so that of another key may be waiting for this one.
      if (coreCall.isBackground && request.busyQueues.length === 0) outbox.isBackgroundWoken = true;
      event(outbox);
    });
  }

  /** Returns `status` as confirmed if it is. Under the policy "require", it proves an unconfirmed receipt under a confirmed head, or throws. */
  async enforcePolicy(call: Call, status: WriteStatus): Promise<WriteStatus> {
    const { key, operationId, state, receipt } = status;
    if (status.confirmed || state === "saved") return { ...status, confirmed: true };
    if (call.policy !== "require" || !receipt) return status;
    try {
      const { holders, tickReceipt } = await this.#readConfirmed(call, [key]);
      const record = holders[0]?.write;
      const isCurrent = record?.operationId === operationId && record.version === status.version && record.valueHash === status.valueHash;
      if (!isCurrent && !(await this.history.hasEntry(call.scope, tickReceipt.head, receipt)))
        throw new UnconfirmedError("unconfirmed", "the confirmed log lacks the entry of its receipt");
      // A successor log keeps the write only if its record says so.
      const confirm = (outbox: Outbox) =>
        recordConfirmations(outbox, (own) => isSameReceipt(own.receipt, receipt) && own.write.operationId === operationId);
      await isFulfilled(call.scope.wait(this.outbox.commitEventually(confirm)));
      return { ...status, confirmed: true };
    } catch (error) {
      throw new UnknownOutcomeError(status, error);
    }
  }

  /** Logs `write` as an operation if it can resolve a write of the client, at once or when its log is confirmed. */
  #logIfOwn(session: Session, write: Write | undefined, head: WriteReceipt["head"]): void {
    const own = write && this.outbox.storedRecords.get(write.operationId);
    if (own && isUnresolved(own) && isOwnHolder(own, write, true)) logOperation(session, { ...write, isWrite: true, head });
  }

  /** A retry reuses the signed write, so it is applied at most once. Any tab may withdraw the write, so each attempt first checks the store. */
  async #sendWrites(call: WriteCall, send: OutboxRequest): Promise<OutboxEvent> {
    const { scope, coreCall } = call;
    const { state, network } = this.context;
    const stopIfOutdated = async () => {
      const markers = send.sentRecords.map(({ write }) => state.store.get(getPendingPrefix(write.key) + write.operationId));
      if ((await Promise.all(markers)).includes(undefined) || send.logId !== network.log.id) scope.cancel(INTERRUPTED);
    };
    const loadValue = async ({ write, valueByteCount, waitingTask }: OwnWrite) => {
      const value =
        valueByteCount === 0 ? new Uint8Array() : (waitingTask?.value ?? (await state.store.get(VALUE_PREFIX + write.operationId)));
      if (value) return { write, value };
      await stopIfOutdated();
      // It can never be sent, so it must not block the later writes of its key.
      await this.commitEvent(scope, (outbox) => {
        const damaged = outbox.writesById.get(write.operationId);
        if (damaged && isActive(damaged)) stopWrite(outbox, damaged, createWithdrawalError(write, "has lost its value"));
      });
      throw new TallyrodError("invalid", `the store lacks the value of ${describeVersion(write)}`);
    };
    const writes = await scope.wait(Promise.all(send.sentRecords.map(loadValue)));
    const { isConfirmed, server } = await this.exchanger.run(call, WriteResponse, (views) => {
      const request = { writes, views: listViews(views) };
      return {
        kind: "write",
        request: encode(WriteRequest, request),
        avoidedUrls: send.refusedBy,
        beforeAttempt: () => isFulfilled(scope.wait(stopIfOutdated())),
        verify: (log, receipt) => verifyWrite(log, views, request, receipt),
        observe: ({ checkpoint, proof, results }) =>
          writes.flatMap(({ write: { key } }, index) => {
            const holder = results[index]?.holder;
            if (!holder) return [];
            return { checkpoint, ...holder, proof: narrowProof(proof, checkpoint, holder.index), key, state: undefined, read: undefined };
          }),
        onValid: ({ checkpoint, results }, session) =>
          results
            .flatMap(({ holder, latest }) => [holder, latest])
            .forEach((held) => this.#logIfOwn(session, held?.entry.write, checkpoint)),
        onStored: ({ checkpoint, results }, log, hasConfirmation) => {
          const holders = results
            .flatMap(({ holder, latest }) => [holder, latest])
            .flatMap((held) =>
              held?.entry.write ? { write: held.entry.write, receipt: buildReceipt(log, checkpoint, held.index, held.entry) } : [],
            );
          const refusals = results.map(({ refusal }) => refusal && new StatusError(refusal.status, "server", refusal.message));
          return this.commitEvent(scope, (outbox) =>
            recordSendAnswer(outbox, coreCall, { holders, refusals, isConfirmed: hasConfirmation }),
          );
        },
      };
    });
    if (send.sendAnswer) send.sendAnswer.replicaUrl = server.url;
    return (outbox) => finishSend(outbox, coreCall, isConfirmed);
  }

  /** Reads `keys` under the policy "require", unless the application continues after a violation. Nobody confirms such a log. */
  #readConfirmed(call: Call, keys: string[]): Promise<ReadRecords> {
    const isAfterViolation =
      call.policy !== "require" && this.context.options.continueAfterViolation && this.context.state.getLastWritten().session.violation;
    const readCall: Call = { ...call, omitsRetries: call.policy !== "require", policy: isAfterViolation ? "wait" : "require" };
    return readRecords(this.exchanger, readCall, keys, {
      onValid: ({ checkpoint, results }, session) => results.forEach(({ state }) => this.#logIfOwn(session, state.record, checkpoint)),
    });
  }

  async #readForOutbox(call: WriteCall, { kind, keys, isOptional, searches }: OutboxRequest): Promise<OutboxEvent> {
    const { history, exchanger } = this;
    const { scope, coreCall } = call;
    if (kind === "fetch_value") {
      const { value, valueHash } = getElement(await readItems(exchanger, call, [{ key: getElement(keys, 0), knownVersion: 0 }]), 0);
      return (outbox) => finishValueFetch(outbox, coreCall, value, valueHash);
    }
    // An upgrade after the first version read shows as a refused write, which an inspection follows.
    const readsFormat = !hasFormat2(this.outbox.core.logBinding) && (kind === "inspect" || !this.#hasReadFormat);
    const readKeys = readsFormat ? [ACTIVATION_KEY, ...keys] : keys;
    const { holders, isConfirmed, tickReceipt } = await (kind === "read"
      ? readRecords(exchanger, { ...call, omitsRetries: isOptional }, readKeys)
      : this.#readConfirmed(call, readKeys));
    if (kind === "inspect" && !isConfirmed) await history.waitUntilSaved(scope, tickReceipt);
    const activation = holders[0]?.write.key === ACTIVATION_KEY ? holders.shift()?.write : undefined;
    this.#hasReadFormat ||= isConfirmed;
    if (activation && (isConfirmed || kind === "inspect") && this.context.network.log.isActivation(activation)) {
      return (outbox) => {
        if (outbox.logId === tickReceipt.log) outbox.logBinding = activation.binding;
        finishRead(outbox, coreCall, holders, []);
      };
    }
    const savedReceipts: WriteReceipt[] = [];
    for (const { key, searchedVersions, previousWrites } of searches) {
      const record = holders.find(({ write }) => write.key === key)?.write;
      const keyVersion = record?.version ?? 0;
      const previousVersion = record ? getPreviousVersion(record) : 0; // A forced record holds the versions that it has skipped.
      for (const batch of splitIntoChunks(
        searchedVersions.filter((version) => version <= previousVersion).reverse(),
        MAX_CONCURRENT_HOLDER_QUERIES,
      )) {
        const fetched = await Promise.all(batch.map((version) => history.fetchHolder(scope, tickReceipt.head, key, version)));
        for (const holder of fetched) if (holder) holders.unshift(holder);
        if (fetched.includes(undefined)) break; // The entries of lower versions are older.
      }
      savedReceipts.push(
        ...(await history.findSavedInPreviousLog(
          scope,
          previousWrites.filter(({ write }) => write.version <= keyVersion),
        )),
      );
    }
    return (outbox) => finishRead(outbox, coreCall, holders, savedReceipts, kind === "inspect" && !isConfirmed);
  }
}
