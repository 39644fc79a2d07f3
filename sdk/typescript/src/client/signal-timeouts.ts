import type { OutboxCall } from "./outbox/call.js";
import type { KeyQueue } from "./outbox/queue.js";

/** The number of timeouts that an estimate needs. */
const SAMPLE_COUNT = 3;

/** Estimates the timeouts of calls with a signal, which does not tell when it aborts. The outbox needs them to shed a key's backlog. */
export class SignalTimeouts {
  /** The durations of a key's latest calls that timed out with a write. They are dropped with its queue, and so with its backlog. */
  readonly #durationsMs = new WeakMap<KeyQueue, number[]>();

  /**
   * Takes the fact that the signal of a call has just ended it. An abort by the application says nothing about the timeouts of other calls.
   * A call that ends unsigned delays no other, so shedding it would have gained nothing.
   */
  recordAbort({ tasks: [task] }: OutboxCall, scopeSignal: AbortSignal): void {
    const { cause } = scopeSignal.reason as Error;
    if (!task?.ownWrite || (cause !== undefined && (cause as Error | null)?.name !== "TimeoutError")) return;
    const earlier = this.#durationsMs.get(task.keyQueue) ?? [];
    this.#durationsMs.set(task.keyQueue, [...earlier, performance.now() - task.submittedAt].slice(-SAMPLE_COUNT));
  }

  /** Returns infinity without an estimate, or if the call has outlasted it. */
  estimateRemainingMs({ tasks: [task] }: OutboxCall): number {
    const durationsMs = task && this.#durationsMs.get(task.keyQueue);
    if (!task || durationsMs?.length !== SAMPLE_COUNT) return Infinity;
    const remainingMs = task.submittedAt + Math.max(...durationsMs) - performance.now();
    return remainingMs > 0 ? remainingMs : Infinity;
  }
}
