import { TallyrodError } from "../errors.js";
import { Deadline } from "./deadline.js";

/** Cancels the work that a finished call no longer needs. */
export const FINISHED = new TallyrodError("unavailable", "the call has finished");

/** What ends a scope besides its parent. */
export interface ScopeLimits {
  timeoutMs?: number | undefined;
  signal?: AbortSignal | undefined;
  /** Lets large transfers in the scope postpone its timeout. */
  isExtensible?: boolean;
}

/** A node in a tree of cancellation. Unlike `AbortSignal.any`, it leaves nothing behind in a long-lived parent. */
export class Scope {
  /** The extensible timeout of this scope or of its nearest ancestor with one. */
  deadline: Deadline | undefined;
  readonly #controller = new AbortController();
  readonly #children = new Set<Scope>();

  /** Aborts with the error that canceled the scope. */
  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  /** Cancels this scope and its descendants. */
  cancel(reason: Error): void {
    this.#controller.abort(reason);
    for (const child of this.#children) child.cancel(reason);
  }

  /** Runs `task` in a child scope, which is canceled when the task settles. */
  async run<T>(task: (scope: Scope) => Promise<T>, { timeoutMs, signal, isExtensible }: ScopeLimits = {}): Promise<T> {
    const child = new Scope();
    const cancelOnAbort = () => child.cancel(new TallyrodError("unavailable", "the operation was aborted", { cause: signal?.reason }));
    const cancelOnTimeout = () => child.cancel(new TallyrodError("unavailable", `timeout after ${timeoutMs} ms`));
    const deadline = timeoutMs === undefined ? undefined : new Deadline(timeoutMs, cancelOnTimeout);
    child.deadline = isExtensible ? deadline : this.deadline;
    signal?.addEventListener("abort", cancelOnAbort);
    this.#children.add(child);
    try {
      this.signal.throwIfAborted();
      if (signal?.aborted) cancelOnAbort();
      child.signal.throwIfAborted();
      return await task(child);
    } finally {
      deadline?.cancel();
      signal?.removeEventListener("abort", cancelOnAbort);
      this.#children.delete(child);
      child.cancel(FINISHED);
    }
  }

  /** Settles as `promise` does, unless the scope is canceled first. */
  wait<T>(promise: Promise<T>): Promise<T> {
    promise.catch(() => undefined); // a canceled scope does not observe the rejection
    return this.run(
      ({ signal }) =>
        new Promise<T>((resolve, reject) => {
          signal.addEventListener("abort", () => reject(signal.reason as Error));
          promise.then(resolve, reject);
        }),
    );
  }

  /** Fulfills after `delayMs`, unless the scope is canceled first. */
  async sleep(delayMs: number): Promise<void> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    try {
      await this.wait(new Promise((resolve) => (timer = setTimeout(resolve, Math.max(0, delayMs)))));
    } finally {
      clearTimeout(timer);
    }
  }
}

/** Runs `work` without waiting for it. Its failure is dropped: the caller must have another path that retries or reports it. */
export function runDetached(work: Promise<unknown>): void {
  work.catch(() => undefined);
}
