import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../src/concurrency/scope.js";
import { Limiter } from "../src/routing/limiter.js";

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
