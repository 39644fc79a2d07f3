import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../src/concurrency/scope.js";
import { Limiter } from "../src/routing/limiter.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

test("a lasting overload fails new reads during a retry time, and a brief one does not", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const [limiter, refusal] = [new Limiter(), new Error("overloaded")];
  const read = () => limiter.run(new Scope(), () => Promise.resolve());
  limiter.recordRefusal(refusal, 1000);
  await read();
  now = 1500;
  limiter.recordRefusal(refusal, 1000);
  await assert.rejects(read(), refusal);
  now = 2500;
  await read();
});

test("a session has one read in flight while an overloaded replica is slow", (context) =>
  runInVirtualTime(context, async () => {
    const limiter = new Limiter();
    const runReads = async () => {
      const durations: Promise<number>[] = [];
      let successCount = 0;
      for (let index = 0; index < 200; index++, await sleep(100)) {
        const startedAt = Date.now();
        const read = limiter.run(new Scope(), () => sleep(800)).then(() => successCount++);
        durations.push(Promise.allSettled([read]).then(() => Date.now() - startedAt));
      }
      const maxDuration = Math.max(...(await Promise.all(durations)));
      return { successCount, maxDuration };
    };
    limiter.recordRefusal(new Error("overloaded"), 500);
    await sleep(500);
    const { successCount, maxDuration } = await runReads();
    assert.ok(successCount >= 24 && successCount <= 27 && maxDuration <= 3600, `${successCount} reads took up to ${maxDuration} ms`);
    await sleep(30_000);
    assert.equal((await runReads()).successCount, 200);
  }));
