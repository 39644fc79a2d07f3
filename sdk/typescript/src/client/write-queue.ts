import type { Scope } from "../concurrency/scope.js";
import { KeyedMutex } from "../concurrency/semaphore.js";
import type { Hex } from "../protocol/bytes.js";
import { signWrite } from "../signer.js";
import type { Context } from "./context.js";
import { isPending, type OutboxWrite } from "./outbox-entry.js";
import type { Outbox } from "./outbox.js";
import type { Call } from "./policy.js";
import type { Sender, SendReport } from "./send.js";

/** Interrupts a request whose write is no longer to be sent by that caller. */
const INTERRUPTED = new Error("the write was interrupted");

/** Sends the pending writes of each key in order, one at a time. */
export class WriteQueue {
  readonly #mutex = new KeyedMutex();
  /** The scopes of the running resends by key, and of all running sends by operation ID. */
  readonly #resends = new Map<string, Scope>();
  readonly #sends = new Map<Hex, Scope>();

  constructor(
    private readonly context: Context,
    private readonly outbox: Outbox,
    private readonly sender: Sender,
  ) {}

  /** Runs `task`, which serves a call of the application, after the earlier calls for `key`. It takes over from a resend. */
  runExclusively<T>({ scope }: Call, key: string, task: () => Promise<T>): Promise<T> {
    this.#resends.get(key)?.cancel(INTERRUPTED);
    return this.#mutex.run(key, task, scope);
  }

  /** Ends the retries of a write that is no longer pending. */
  stopSending(operationId: Hex): void {
    this.#sends.get(operationId)?.cancel(INTERRUPTED);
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

  /** Resolves the pending writes of `key`, up to the one with `operationId` if that is given, and returns that one's report. */
  async sendPending(call: Call, key: string, operationId?: Hex): Promise<SendReport> {
    let report: SendReport = {};
    for (;;) {
      const own = operationId === undefined ? undefined : this.outbox.getEntry(operationId);
      if (operationId !== undefined && !(own && isPending(own))) return report;
      const [first] = await call.scope.wait(this.outbox.loadPending(key));
      if (!first) return report;
      if (first.state === "queued") {
        await call.scope.wait(this.#releaseQueued(first));
      } else {
        const sent = await this.#sendUntilCanceled(call, first);
        if (first.write.operationId === operationId) report = sent;
      }
    }
  }

  #sendUntilCanceled(call: Call, entry: OutboxWrite): Promise<SendReport> {
    const { operationId } = entry.write;
    return call.scope.run(async (scope) => {
      this.#sends.set(operationId, scope);
      try {
        return await this.sender.sendWrite({ ...call, scope }, entry);
      } catch (error) {
        if (call.scope.signal.aborted || scope.signal.reason !== INTERRUPTED) throw error;
        return {};
      } finally {
        this.#sends.delete(operationId);
      }
    });
  }

  /** Makes a queued write pending, with the version that its resolved predecessors leave it, or else fails it. */
  async #releaseQueued(queued: OutboxWrite): Promise<void> {
    const { options, network } = this.context;
    const version = await this.#findFreeVersion(queued);
    let write = version === queued.write.version ? queued.write : undefined;
    if (!write && version && options.signer?.publicKey === queued.write.signer) {
      write = await signWrite(options.signer, network.log, { ...queued.write, version });
    }
    await this.outbox.updateEntries([queued.write.operationId], (stored) => {
      if (stored.state !== "queued" || stored.write.signature !== queued.write.signature) return stored;
      return write ? { ...stored, state: "pending", write } : { ...stored, state: "failed" };
    });
  }

  /** Returns undefined if another client may have written the key since, because that write must not be overwritten. */
  async #findFreeVersion(entry: OutboxWrite | undefined): Promise<number | undefined> {
    if (!entry?.predecessorId) return undefined;
    const predecessor = await this.outbox.loadOutcome(entry.predecessorId);
    if (predecessor?.receipt) return predecessor.version + 1;
    if (predecessor?.state === "canceled") return this.#findFreeVersion(this.outbox.getEntry(entry.predecessorId));
    return predecessor?.state === "withdrawn" ? predecessor.version : undefined;
  }
}
