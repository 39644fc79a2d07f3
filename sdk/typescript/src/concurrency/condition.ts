import type { Scope } from "./scope.js";

/** A condition variable. */
export class Condition {
  readonly #waiters = new Set<() => void>();

  /** Makes every waiter evaluate its predicate, synchronously. */
  notifyAll(): void {
    for (const evaluate of this.#waiters) evaluate();
  }

  /** Returns as soon as `predicate` holds, now or at a notification. */
  async waitUntil(scope: Scope, predicate: () => boolean): Promise<void> {
    if (predicate()) return;
    let evaluate!: () => void;
    try {
      await scope.wait(new Promise<void>((resolve) => this.#waiters.add((evaluate = () => predicate() && resolve()))));
    } finally {
      this.#waiters.delete(evaluate);
    }
  }
}
