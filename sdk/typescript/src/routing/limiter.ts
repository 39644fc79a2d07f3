import type { Scope } from "../concurrency/scope.js";
import { SLOW_MEMORY_MS } from "./budget.js";

/** Below this limit, each success raises it by one. Above it, `CALLS_PER_INCREASE` successes do. */
const SLOW_START_LIMIT = 16;
const CALLS_PER_INCREASE = 8;
/** Bounds the backlog of reads, which would otherwise prolong an overload by their whole timeout. */
const MAX_READ_QUEUE_DELAY_MS = 2000;
/** An overload lasts this long after the latest retry time, or after a slow read within `SLOW_MEMORY_MS` of that. It has no slow start. */
const OVERLOAD_MEMORY_MS = 5000;
/** A session has up to this many unanswered reads. In an overload, a retry time or a read that takes over `MAX_SESSION_DELAY_MS` sets its limit to 1. */
const MAX_SESSION_CALLS = 64;
const MAX_SESSION_DELAY_MS = 500;
/** After this, a session fails new reads during each retry time, and others wait for at most `MAX_SESSION_DELAY_MS`. */
const BRIEF_OVERLOAD_MS = MAX_READ_QUEUE_DELAY_MS;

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
  #overloadEnd = -Infinity;
  #refusal?: Error;
  /** The overload of a session has exceeded `BRIEF_OVERLOAD_MS`. */
  #isLasting = false;
  readonly #waiters = new Set<Waiter>();

  get isOverloaded(): boolean {
    return performance.now() <= this.#overloadEnd;
  }

  get #isSession(): boolean {
    return this.#callCount + this.#waiters.size <= MAX_SESSION_CALLS;
  }

  /** Runs `task` once the limit allows it. */
  async run<T>(scope: Scope, task: () => Promise<T>): Promise<T> {
    if (this.#refusal && this.#isLasting && performance.now() < this.#retryAt) throw this.#refusal;
    if (this.#callCount + 1 <= this.#limit) this.#callCount++;
    else await this.#waitForSlot(scope);
    try {
      const startedAt = performance.now();
      const result = await task();
      const now = performance.now();
      // A refused call has waited for its retry time, which is no sign of a queue.
      const isSlow = now - startedAt > MAX_SESSION_DELAY_MS && startedAt >= this.#retryAt && now < this.#retryAt + SLOW_MEMORY_MS;
      if (isSlow && this.isOverloaded && this.#isSession) this.#extendOverload(now);
      else this.#limit += this.#limit < SLOW_START_LIMIT && !this.isOverloaded ? 1 : 1 / CALLS_PER_INCREASE;
      return result;
    } finally {
      if (this.#isLasting && this.isOverloaded) this.#shedWaiters();
      this.#release();
    }
  }

  /** Lowers the limit. With a positive `retryAfterMs`, the calls that have waited too long fail with `refusal`. */
  recordRefusal(refusal: unknown, retryAfterMs: number): void {
    this.#limit = Math.max(Math.min(this.#limit, this.#callCount) - 1, 1);
    if (!retryAfterMs) return;
    if (!this.isOverloaded) this.#overloadStart = performance.now();
    [this.#refusal, this.#retryAt] = [refusal as Error, Math.max(this.#retryAt, performance.now() + retryAfterMs)];
    this.#extendOverload(this.#retryAt);
    this.#shedWaiters();
  }

  #extendOverload(until: number): void {
    if (this.#isSession) this.#limit = 1;
    this.#overloadEnd = Math.max(this.#overloadEnd, until + OVERLOAD_MEMORY_MS);
    this.#isLasting = this.#isSession && until - this.#overloadStart > BRIEF_OVERLOAD_MS;
  }

  #shedWaiters(): void {
    const now = performance.now();
    const sessionDelayMs = now < this.#retryAt ? 0 : MAX_SESSION_DELAY_MS;
    for (const waiter of this.#waiters) {
      if (now - waiter.queuedAt < (this.#isLasting ? sessionDelayMs : MAX_READ_QUEUE_DELAY_MS)) return;
      this.#waiters.delete(waiter);
      waiter.reject(this.#refusal);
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
