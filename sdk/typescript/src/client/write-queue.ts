import { runDetached, type Scope } from "../concurrency/scope.js";
import { KeyedMutex } from "../concurrency/semaphore.js";
import { TallyrodError } from "../errors.js";
import { isFulfilled } from "../protocol/check.js";
import { hashWrite } from "../protocol/write.js";
import { signWrite } from "../signer.js";
import type { Context } from "./context.js";
import { getPendingPrefix, isFinished, isPending, NO_SIGNATURE, type OutboxEntry } from "./outbox-entry.js";
import type { Outbox } from "./outbox.js";
import type { Call } from "./policy.js";
import type { Sender, WriteCall } from "./send.js";
import { releaseQueued } from "./write-order.js";

/** Interrupts a request whose write is no longer to be sent by that caller. */
const INTERRUPTED = new Error("the write was interrupted");
/** The number of writes, at the key's rate during a call's wait, for which the call's remaining time must suffice. */
const MIN_REMAINING_WRITES = 4;
/** Bounds that time to a fifth of the call's timeout. */
const MIN_COUNTED_WRITES = 4 * MIN_REMAINING_WRITES;

/** Sends the pending writes of each key in order, one at a time. */
export class WriteQueue {
  readonly #mutex = new KeyedMutex();
  /** The scopes of the running resends by key. */
  readonly #resends = new Map<string, Scope>();
  /** Ends the confirmation retries of each call under "require", whose key it maps to. */
  readonly #retryStops = new Map<AbortController, string>();

  constructor(
    private readonly context: Context,
    private readonly outbox: Outbox,
    private readonly sender: Sender,
  ) {}

  /** Runs `task`, which serves a call of the application, after the earlier calls for `key`. It takes over from a resend. */
  runExclusively<T>(call: Call, key: string, task: () => Promise<T>): Promise<T> {
    const retryStop = new AbortController();
    call.retryStop = retryStop.signal;
    if (call.policy === "require") this.#retryStops.set(retryStop, key);
    // A call that needs no confirmation does not wait for the retries of earlier ones.
    else for (const [earlier, earlierKey] of this.#retryStops) if (earlierKey === key) earlier.abort();
    this.#resends.get(key)?.cancel(INTERRUPTED);
    return this.#mutex.run(key, task, call.scope).finally(() => this.#retryStops.delete(retryStop));
  }

  /**
   * Is {@link runExclusively}, but fails a call that has too little time left and delays later ones. It would cancel its request and leave them one more
   * pending write. A key whose version has not advanced has an outage instead of a backlog, so its calls still make pending writes.
   */
  runUnlessBacklogged<T>(call: Call, key: string, task: () => Promise<T>): Promise<T> {
    const [startedAt, initialVersion] = [performance.now(), this.outbox.getReceiptedVersion(key)];
    return this.runExclusively(call, key, () => {
      const writeCount = this.#mutex.hasWaiters(key) ? this.outbox.getReceiptedVersion(key) - initialVersion : 0;
      const writeMs = (performance.now() - startedAt) / Math.max(writeCount, MIN_COUNTED_WRITES);
      if (writeCount > 0 && (call.scope.deadline?.remainingMs ?? Infinity) < MIN_REMAINING_WRITES * writeMs)
        throw new TallyrodError(
          "unavailable",
          `key ${JSON.stringify(key)} was not written, because its earlier writes used most of the timeout`,
        );
      return task();
    });
  }

  /** Sends the pending writes of `key` in the background, unless a call works on that key. */
  async resendPending(call: Call, key: string): Promise<void> {
    if (this.#mutex.isLocked(key)) return;
    this.#resends.set(key, call.scope);
    try {
      await this.#mutex.run(key, () => this.sendPending(call, key), call.scope);
    } catch (error) {
      if (call.scope.signal.reason !== INTERRUPTED) throw error;
    } finally {
      this.#resends.delete(key);
    }
  }

  /** Resolves the pending writes of `key`, up to the awaited one if `call` has one. Returns whether a response of `call` was that one's receipt. */
  async sendPending(call: WriteCall, key: string): Promise<boolean> {
    const { scope, awaitedId } = call;
    for (let wasSent = false; ;) {
      await scope.wait(this.outbox.loadPending(key));
      await scope.wait(this.signQueued(key));
      const pending = this.outbox.listUnreceipted(key).filter(isPending);
      const [first] = pending;
      if (!first || (awaitedId && !pending.some(({ write }) => write.operationId === awaitedId))) return false;
      const isAwaited = first.write.operationId === awaitedId;
      if (first.state === "queued" && first.write.signature !== NO_SIGNATURE) {
        // After a send, the inspection has read the version.
        const keyVersion = isAwaited && !wasSent ? await call.loadRecentVersion?.() : 0;
        await scope.wait(this.outbox.updateKey(key, (entries) => releaseQueued(entries, first.write.signature, keyVersion ?? 0)));
      } else if (!this.#needsSignature(first)) {
        wasSent = isAwaited;
        if ((await this.#sendUntilCanceled(call, first)) && isAwaited) return true;
      }
    }
  }

  /** Signs the queued writes of `key` whose versions have changed, if this client has their signer. */
  async signQueued(key: string): Promise<void> {
    const { options, network } = this.context;
    for (const entry of this.outbox.listUnreceipted(key)) {
      if (!options.signer || !this.#needsSignature(entry)) continue;
      const write = await signWrite(options.signer, network.log, entry.write);
      await this.outbox.updateEntries([write.operationId], (stored) =>
        this.#needsSignature(stored) && hashWrite(stored.write) === hashWrite(entry.write) ? { ...stored, write } : stored,
      );
    }
  }

  #needsSignature({ state, write }: OutboxEntry): boolean {
    return state === "queued" && write.signature === NO_SIGNATURE && write.signer === this.context.options.signer?.publicKey;
  }

  /** Any tab may withdraw the write. Each request first checks the store, and a running one ends once this tab's index shows that. */
  #sendUntilCanceled(call: WriteCall, entry: OutboxEntry): Promise<boolean> {
    const { outbox } = this;
    const { key, operationId } = entry.write;
    const isStopped = () => isFinished(outbox.getEntry(operationId) ?? entry);
    return call.scope.run(async (scope) => {
      const stopIfWithdrawn = async () => {
        if (!(await this.context.state.store.get(getPendingPrefix(key) + operationId))) await outbox.loadEntries();
        if (isStopped()) scope.cancel(INTERRUPTED);
      };
      runDetached(outbox.changes.waitUntil(scope, isStopped).then(() => scope.cancel(INTERRUPTED)));
      try {
        return await this.sender.sendWrite({ ...call, scope, beforeAttempt: () => isFulfilled(scope.wait(stopIfWithdrawn())) }, entry);
      } catch (error) {
        if (call.scope.signal.aborted || scope.signal.reason !== INTERRUPTED) throw error;
        return false;
      }
    });
  }
}
