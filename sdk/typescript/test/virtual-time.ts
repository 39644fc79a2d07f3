import { createHash } from "node:crypto";
import type { TestContext } from "node:test";

const STEP_MS = 10;

export function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** Runs `task`, which must do no I/O, with clocks that advance whenever it waits for a timer. */
export async function runInVirtualTime(context: TestContext, task: () => Promise<void>): Promise<void> {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const originalNow = performance.now.bind(performance);
  performance.now = () => Date.now();
  context.after(() => (performance.now = originalNow));
  // WebCrypto runs on another thread. Without it, signatures are verified and values are hashed synchronously.
  context.mock.method(crypto.subtle, "importKey", () => Promise.reject(new Error("WebCrypto is disabled")));
  context.mock.method(crypto.subtle, "digest", (algorithm: string, data: Uint8Array) =>
    Promise.resolve(Uint8Array.from(createHash(algorithm.replace("-", "")).update(data).digest()).buffer),
  );
  const completion = task().then(() => true);
  while (!(await Promise.race([completion, new Promise((resolve) => setImmediate(resolve))]))) context.mock.timers.tick(STEP_MS);
}
