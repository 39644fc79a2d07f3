import { runDetached, type Scope } from "../concurrency/scope.js";
import { hasCode, TallyrodError } from "../errors.js";
import { describeError } from "../protocol/check.js";
import { describeVersion } from "../protocol/write.js";
import type { Confirmer } from "./confirmer.js";
import { type Context, reportError } from "./context.js";
import { askMembers, forceDeletions } from "./forced.js";
import type { OutboxStore } from "./outbox-store.js";
import { createNotFoundError, createWithdrawalError } from "./outbox/errors.js";
import { recordConfirmations, recordProgress } from "./outbox/progress.js";
import { isSameReceipt } from "./outbox/record.js";
import { ProgressFollower } from "./progress.js";
import { resendWrites } from "./resend.js";
import { UnknownOutcomeError, type WriteStatus } from "./results.js";
import type { Sender } from "./send.js";

const STORE_POLL_INTERVAL_MS = 5000;

/** Works on the outbox in the background: resends pending writes, forces late deletions, and follows the others until a consistent epoch covers them. */
export class Tracker {
  /** The latest failure of background work since the outbox was last idle. */
  #lastError: unknown;

  constructor(
    private readonly context: Context,
    private readonly outbox: OutboxStore,
    private readonly sender: Sender,
    private readonly confirmer: Confirmer,
  ) {}

  /** Runs until the client closes. It loads the outbox at intervals, to take over the writes of closed tabs. That timer keeps no process alive. */
  startLoops(): void {
    const { context, outbox } = this;
    const onError = (error: unknown) => this.#reportError(error);
    const timer = setInterval(() => void outbox.loadChanges().catch(onError), STORE_POLL_INTERVAL_MS);
    (timer as Partial<{ unref(): void }>).unref?.();
    context.scope.signal.addEventListener("abort", () => clearInterval(timer));
    runDetached(resendWrites(context, outbox, this.sender, onError));
    runDetached(forceDeletions(context, outbox, this.sender, (...query) => askMembers(context.network, ...query), onError));
    runDetached(this.#followWrites(onError));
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
    if (status.state === "withdrawn") throw createWithdrawalError(status);
    return { ...status, confirmed: status.confirmed || (write.confirmed && status.receipt?.head.root === write.receipt?.head.root) };
  }

  async #waitUntilDecided(scope: Scope, write: WriteStatus, isDecided: (status: WriteStatus) => boolean): Promise<WriteStatus> {
    const { outbox } = this;
    let status = write;
    await scope.wait(outbox.loadChanges());
    await outbox.changes.waitUntil(
      scope,
      () => isDecided((status = outbox.findStatus(write) ?? status)) || !outbox.storedRecords.has(write.operationId),
    );
    return isDecided(status) ? status : this.#waitOutsideOutbox(scope, status);
  }

  async #waitOutsideOutbox(scope: Scope, status: WriteStatus): Promise<WriteStatus> {
    const { network } = this.context;
    const { receipt } = status;
    if (!receipt || network.listConfigurations(receipt.log).length === 0) throw createNotFoundError(status.operationId);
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

  async #followWrites(onError: (error: unknown) => void): Promise<void> {
    const { network, scope } = this.context;
    const { core, changes } = this.outbox;
    const hasReceipts = () => core.listedWrites.some((own) => own.receipt);
    for (;;) {
      await changes.waitUntil(scope, hasReceipts);
      for (const follower = new ProgressFollower(network, network.log.id); hasReceipts() && follower.logId === network.log.id;) {
        scope.signal.throwIfAborted();
        // After an error the writes keep their states, and the next round asks again.
        await follower.pollProgress(scope).catch(onError);
        await this.#applyProgress(follower).catch(onError);
      }
      if (core.queues.size === 0) this.#lastError = undefined;
    }
  }

  async #applyProgress(follower: ProgressFollower): Promise<void> {
    const { outbox } = this;
    const { scope, state } = this.context;
    const { progress, logId } = follower;
    const unsaved = await outbox.commitEvent((core) => {
      recordConfirmations(core, ({ receipt }) => receipt !== undefined && this.confirmer.isConfirmed(receipt.head));
      return core.listedWrites.flatMap((own) =>
        own.state === "receipted" && core.logId === logId && own.receipt?.log === logId ? { own, receipt: own.receipt } : [],
      );
    });
    const states = await follower.resolveWriteStates(
      scope,
      progress,
      unsaved.map(({ receipt }) => receipt),
    );
    if (states.includes("dropped")) {
      await state.update(
        ({ session }) => session.log === logId && (session.violation ||= "a final commitment contradicts its receipt of a write"),
      );
    }
    const indexes = new Map(unsaved.map(({ own }, index) => [own, index]));
    await outbox.commitEvent((core) => {
      if (core.logId !== logId) return;
      recordProgress(core, progress.saved.size, progress.consistentSize, (receipt, own) => {
        const index = indexes.get(own) ?? -1;
        return (isSameReceipt(unsaved[index]?.receipt, receipt) && states[index]) || "receipted";
      });
      outbox.hasProgress ||= progress.saved.size > 0; // a failed first poll has no saved head
    });
  }
}
