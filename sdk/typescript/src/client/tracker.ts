import { runDetached, type Scope } from "../concurrency/scope.js";
import { Semaphore } from "../concurrency/semaphore.js";
import { hasCode, TallyrodError } from "../errors.js";
import { describeError } from "../protocol/check.js";
import { describeVersion } from "../protocol/write.js";
import { type Context, reportError } from "./context.js";
import { DEFAULT_TIMEOUT_MS } from "./options.js";
import { buildStatus, getStatus, isPending, type OutboxEntry } from "./outbox-entry.js";
import type { Outbox } from "./outbox.js";
import { ProgressFollower } from "./progress.js";
import { UnknownOutcomeError, type WriteReceipt, type WriteStatus } from "./results.js";
import { computeResendDelay } from "./send.js";
import type { WriteQueue } from "./write-queue.js";

/** A resend gets the upload time of its values at 16 KiB/s, besides the default timeout. */
const RESEND_TIMEOUT_MS_PER_BYTE = 0.06;
/** A repeated resend gets multiples of this, because deciding an earlier write takes many round trips. */
const RESEND_ROUND_TRIPS = 16;
/** Leaves half of the client's concurrent requests to the application. */
const MAX_CONCURRENT_RESENDS = 8;
const STORE_POLL_INTERVAL_MS = 5000;

function listIds(entries: OutboxEntry[]): string[] {
  return entries.map(({ write }) => write.operationId);
}

type ReceiptedWrite = OutboxEntry & { receipt: WriteReceipt };

/** Works on the outbox in the background: resends pending writes, and follows the others until a consistent epoch covers them. */
export class Tracker {
  readonly #resendingKeys = new Set<string>();
  readonly #resendSlots = new Semaphore(MAX_CONCURRENT_RESENDS);
  #isFollowing = false;
  /** The latest failure of background work since the outbox was last idle. */
  #lastError: unknown;

  constructor(
    private readonly context: Context,
    private readonly outbox: Outbox,
    private readonly queue: WriteQueue,
  ) {}

  /** Starts the loops that are not running. Each ends when it has no work. */
  startLoops(): void {
    for (const { write } of this.outbox.listUnreceipted().filter(isPending)) {
      if (!this.#resendingKeys.has(write.key)) runDetached(this.#resendWrites(write.key));
    }
    if (!this.#isFollowing) runDetached(this.#followWrites());
    runDetached(this.outbox.removeFinished());
  }

  /** Loads the outbox at intervals until the client closes, to take over the writes of closed tabs. The timer keeps no process alive. */
  watchStore(): void {
    const timer = setInterval(() => void this.resumeWrites().catch((error: unknown) => this.#reportError(error)), STORE_POLL_INTERVAL_MS);
    (timer as Partial<{ unref(): void }>).unref?.();
    this.context.scope.signal.addEventListener("abort", () => clearInterval(timer));
  }

  /** Loads the outbox and starts the loops for it. */
  async resumeWrites(): Promise<void> {
    await this.outbox.loadEntries();
    this.startLoops();
  }

  /** Returns when `write` has reached `target`, and throws if it never will. */
  async waitForState(scope: Scope, write: WriteStatus, target: "receipted" | "saved"): Promise<WriteStatus> {
    const isDecided = ({ state }: WriteStatus) => state !== "pending" && (state !== "receipted" || target === "receipted");
    const status = await this.#waitUntilDecided(scope, write, isDecided).catch((error: unknown) => {
      if (!hasCode(error, "unavailable") || !this.#lastError) throw error;
      throw new TallyrodError("unavailable", `${error.message}; last error: ${describeError(this.#lastError)}`, { cause: error.cause });
    });
    const subject = describeVersion(status);
    if (status.state === "dropped") throw new TallyrodError("dropped", `a final commitment contradicts the receipt of ${subject}`);
    if (status.state === "failed")
      throw new TallyrodError("conflict", `${subject} was taken by another write, or its registration changed first`);
    if (status.state === "superseded") throw new UnknownOutcomeError(status, "the write is superseded");
    if (status.state === "withdrawn")
      throw new TallyrodError("withdrawn", `${subject} was canceled, or refused as too large or for lack of space`);
    return { ...status, confirmed: write.confirmed && status.receipt?.head.root === write.receipt?.head.root };
  }

  async #waitUntilDecided(scope: Scope, write: WriteStatus, isDecided: (status: WriteStatus) => boolean): Promise<WriteStatus> {
    const { outbox } = this;
    for (let status = write; ;) {
      const outcome = await scope.wait(outbox.loadOutcome(write.operationId));
      const entry = outbox.getEntry(write.operationId);
      status = entry ? getStatus(entry) : outcome ? buildStatus(write, outcome) : status;
      if (isDecided(status)) return status;
      if (!entry) return this.#waitOutsideOutbox(scope, status);
      this.startLoops();
      await outbox.changes.waitUntil(scope, () => outbox.getEntry(write.operationId)?.state !== entry.state);
    }
  }

  async #waitOutsideOutbox(scope: Scope, status: WriteStatus): Promise<WriteStatus> {
    const { network } = this.context;
    const { receipt } = status;
    if (!receipt || network.listConfigurations(receipt.log).length === 0) {
      throw new TallyrodError(
        "not_found",
        `the outbox does not hold operation ${status.operationId}, and its status has no receipt of an audited log`,
      );
    }
    for (const follower = new ProgressFollower(network, receipt.log); ;) {
      await follower.pollProgress(scope).catch((error: unknown) => {
        if (scope.signal.aborted || hasCode(error, "invalid")) throw error;
        this.#reportError(error);
      });
      const [state = "receipted"] = await follower.resolveWriteStates(scope, follower.progress, [receipt]).catch(() => []);
      if (state !== "receipted") return { ...status, state };
      if (receipt.log !== network.log.id) throw new UnknownOutcomeError(status, "a successor log replaced that of the receipt");
    }
  }

  #reportError(error: unknown): void {
    reportError(this.context, (this.#lastError = error));
  }

  /** Each key has its own loop, so that a write that always fails delays no other key. */
  async #resendWrites(key: string): Promise<void> {
    const { scope: parent, options, network } = this.context;
    const listPending = () => this.outbox.listUnreceipted(key).filter(isPending);
    const resendOnce = (roundCount: number) => {
      // The link may be slower or shared. Only the time for bytes and round trips grows, so that a small write soon leaves a dead connection.
      const factor = 4 ** Math.min(roundCount, 2);
      const timeoutMs = listPending().reduce(
        (sum, { valueByteCount }) => sum + Math.round(factor * valueByteCount * RESEND_TIMEOUT_MS_PER_BYTE),
        // After a violation, an inspection waits until its read is saved.
        DEFAULT_TIMEOUT_MS +
          Math.round((factor - 1) * RESEND_ROUND_TRIPS * network.nodes.roundTrip.estimateMs) +
          (options.continueAfterViolation ? network.epochMs : 0),
      );
      return parent.run((scope) => this.queue.resendPending({ scope, policy: "background", isWrite: true }, key), { timeoutMs });
    };
    this.#resendingKeys.add(key);
    for (let roundCount = 0; listPending().length > 0; roundCount++) {
      if (roundCount > 0) await parent.sleep(computeResendDelay(roundCount - 1));
      await this.#resendSlots.run(() => resendOnce(roundCount)).catch((error: unknown) => this.#reportError(error));
      this.startLoops();
    }
    this.#resendingKeys.delete(key);
  }

  #listReceipted(): ReceiptedWrite[] {
    return this.outbox.listEntries().filter((entry): entry is ReceiptedWrite => entry.receipt !== undefined);
  }

  async #followWrites(): Promise<void> {
    const { network, scope } = this.context;
    this.#isFollowing = true;
    for (let follower = new ProgressFollower(network, network.log.id); this.#listReceipted().length > 0;) {
      if (follower.logId !== network.log.id) follower = new ProgressFollower(network, network.log.id);
      scope.signal.throwIfAborted();
      // After an error the writes keep their states, and the next round asks again.
      await follower.pollProgress(scope).catch((error: unknown) => this.#reportError(error));
      await this.#applyProgress(follower).catch((error: unknown) => this.#reportError(error));
    }
    this.#isFollowing = false;
    if (this.#resendingKeys.size === 0) this.#lastError = undefined;
  }

  async #applyProgress(follower: ProgressFollower): Promise<void> {
    const { network, scope, state } = this.context;
    const { progress, logId } = follower;
    const isOfLog = (entry: OutboxEntry) => entry.receipt?.log === logId;
    if (logId === network.log.id) {
      const unsaved = this.#listReceipted().filter((entry) => isOfLog(entry) && entry.state === "receipted");
      const receipts = unsaved.map(({ receipt }) => receipt);
      const states = await follower.resolveWriteStates(scope, progress, receipts);
      if (states.includes("dropped")) {
        await state.update(
          ({ session }) => session.log === logId && (session.violation ||= "a final commitment contradicts its receipt of a write"),
        );
      }
      for (const judgment of ["saved", "dropped"] as const) {
        await this.outbox.updateEntries(listIds(unsaved.filter((_, index) => states[index] === judgment)), (stored) =>
          stored.state === "receipted" && isOfLog(stored) ? { ...stored, state: judgment } : stored,
        );
      }
      const isCovered = (entry: OutboxEntry) =>
        isOfLog(entry) && entry.state === "saved" && (entry.receipt?.index ?? Infinity) < progress.consistentSize;
      await this.outbox.updateEntries(listIds(this.#listReceipted().filter(isCovered)), (stored) =>
        isCovered(stored) ? undefined : stored,
      );
    }
    this.outbox.hasProgress ||= progress.saved.size > 0; // a failed first poll has no saved head
    this.outbox.changes.notifyAll();
    await this.outbox.requeueForSuccessor();
    this.startLoops();
  }
}
