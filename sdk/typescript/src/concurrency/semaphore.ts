import type { Scope } from "./scope.js";

/** Runs at most `capacity` tasks at a time, in the order of their calls. */
export class Semaphore {
  #runningCount = 0;
  readonly #waiters = new Set<() => void>();

  constructor(private readonly capacity: number) {}

  /** Whether no task runs or waits. */
  get isIdle(): boolean {
    return this.#runningCount === 0;
  }

  /** Runs `task` when there is capacity. Canceling `scope` ends the wait, but not the task. */
  async run<T>(task: () => Promise<T>, scope?: Scope): Promise<T> {
    if (this.#runningCount < this.capacity) this.#runningCount++;
    else await this.#waitForTurn(scope);
    try {
      return await task();
    } finally {
      this.#release();
    }
  }

  async #waitForTurn(scope: Scope | undefined): Promise<void> {
    let wake!: () => void;
    const turn = new Promise<void>((resolve) => this.#waiters.add((wake = resolve)));
    try {
      await (scope?.wait(turn) ?? turn);
    } catch (error) {
      if (!this.#waiters.delete(wake)) this.#release();
      throw error;
    }
  }

  #release(): void {
    const [next] = this.#waiters;
    if (!next) this.#runningCount--;
    else if (this.#waiters.delete(next)) next();
  }
}

/** One mutex for each key that is in use. */
export class KeyedMutex {
  readonly #mutexes = new Map<string, Semaphore>();

  /** Is {@link Semaphore.run} among the tasks of `key`. */
  async run<T>(key: string, task: () => Promise<T>, scope: Scope): Promise<T> {
    const mutex = this.#mutexes.get(key) ?? new Semaphore(1);
    this.#mutexes.set(key, mutex);
    try {
      return await mutex.run(task, scope);
    } finally {
      if (mutex.isIdle && this.#mutexes.get(key) === mutex) this.#mutexes.delete(key);
    }
  }
}
