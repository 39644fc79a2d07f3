import type { Scope } from "../concurrency/scope.js";

/** Below this limit, each success raises it by one. Above it, `CALLS_PER_INCREASE` successes do. */
const SLOW_START_LIMIT = 16;
const CALLS_PER_INCREASE = 8;
/** Bounds the backlog of reads, which would otherwise prolong an overload by their whole timeout. */
const MAX_READ_QUEUE_DELAY_MS = 2000;
/** Once retry times at most `OVERLOAD_MEMORY_MS` apart span this, a client with up to `MAX_SESSION_CALLS` reads fails new ones during each. */
const BRIEF_OVERLOAD_MS = MAX_READ_QUEUE_DELAY_MS;
const OVERLOAD_MEMORY_MS = 5000;
const MAX_SESSION_CALLS = 64;

interface Waiter {
  queuedAt: number;
  resolve: () => void;
  reject: (refusal: unknown) => void;
}

/** Bounds the concurrent calls to what the replicas have admitted. A refused call keeps its slot, so new calls wait for its retry time too. */
export class Limiter {
  #limit = Infinity;
  #callCount = 0;
  #overloadStart = 0;
  #retryAt = -Infinity;
  /** Fails new calls until `#retryAt`. */
  #refusal?: Error;
  readonly #waiters = new Set<Waiter>();

  /** Runs `task` once the limit allows it. */
  async run<T>(scope: Scope, task: () => Promise<T>): Promise<T> {
    if (this.#refusal && performance.now() < this.#retryAt) throw this.#refusal;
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

  /** Lowers the limit. With a positive `retryAfterMs`, the calls that have waited too long fail with `refusal`, or all in a lasting overload. */
  recordRefusal(refusal: unknown, retryAfterMs: number): void {
    this.#limit = Math.max(Math.min(this.#limit, this.#callCount) - 1, 1);
    if (!retryAfterMs) return;
    const now = performance.now();
    if (now > this.#retryAt + OVERLOAD_MEMORY_MS) this.#overloadStart = now;
    this.#retryAt = Math.max(this.#retryAt, now + retryAfterMs);
    const isLasting = this.#retryAt - this.#overloadStart > BRIEF_OVERLOAD_MS;
    this.#refusal = isLasting && this.#callCount + this.#waiters.size <= MAX_SESSION_CALLS ? (refusal as Error) : undefined;
    for (const waiter of this.#waiters) {
      if (now - waiter.queuedAt < MAX_READ_QUEUE_DELAY_MS && !this.#refusal) return;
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
