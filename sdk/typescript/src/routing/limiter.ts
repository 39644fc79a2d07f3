import type { Scope } from "../concurrency/scope.js";

/** Below this limit, each success raises it by one. Above it, `CALLS_PER_INCREASE` successes do. */
const SLOW_START_LIMIT = 16;
const CALLS_PER_INCREASE = 8;
/** Bounds the backlog of reads, which would otherwise prolong an overload by their whole timeout. */
const MAX_READ_QUEUE_DELAY_MS = 2000;

interface Waiter {
  queuedAt: number;
  resolve: () => void;
  reject: (refusal: unknown) => void;
}

/** Bounds the concurrent calls to what the replicas have admitted. A refused call keeps its slot, so new calls wait for its retry time too. */
export class Limiter {
  #limit = Infinity;
  #callCount = 0;
  readonly #waiters = new Set<Waiter>();

  /** Runs `task` once the limit allows it. */
  async run<T>(scope: Scope, task: () => Promise<T>): Promise<T> {
    if (this.#callCount + 1 <= this.#limit) this.#callCount++;
    else await this.#waitForSlot(scope);
    try {
      const result = await task();
      this.#limit += this.#limit < SLOW_START_LIMIT ? 1 : 1 / CALLS_PER_INCREASE;
      return result;
    } finally {
      this.#release();
    }
  }

  /** Lowers the limit. With `shedsWaiters`, the calls that have waited too long fail with `refusal`. */
  recordRefusal(refusal: unknown, shedsWaiters: boolean): void {
    this.#limit = Math.max(Math.min(this.#limit, this.#callCount) - 1, 1);
    for (const waiter of shedsWaiters ? this.#waiters : []) {
      if (performance.now() - waiter.queuedAt < MAX_READ_QUEUE_DELAY_MS) return;
      this.#waiters.delete(waiter);
      waiter.reject(refusal);
    }
  }

  async #waitForSlot(scope: Scope): Promise<void> {
    let waiter!: Waiter;
    const slot = new Promise<void>((resolve, reject) => this.#waiters.add((waiter = { queuedAt: performance.now(), resolve, reject })));
    try {
      await scope.wait(slot);
    } catch (error) {
      if (!this.#waiters.delete(waiter)) await slot.then(() => this.#release());
      throw error;
    }
  }

  #release(): void {
    this.#callCount--;
    for (const waiter of this.#waiters) {
      if (this.#callCount + 1 > this.#limit) return;
      this.#callCount++;
      this.#waiters.delete(waiter);
      waiter.resolve();
    }
  }
}
