// Faulty auditors that send padding just fast enough to count as progress, in virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../src/concurrency/scope.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import type { CallPlan } from "../src/routing/hedge.js";
import { Nodes } from "../src/routing/nodes.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

/** The first `slowCount` nodes send for a minute at 32 KiB/s, and the others answer at once. */
async function callSlowNodes(
  plan: Partial<CallPlan<number>>,
  nodeCount: number,
  slowCount: number,
): Promise<{ durationMs: number; attemptCount: number }> {
  let attemptCount = 0;
  async function* sendPadding(signal: AbortSignal): AsyncGenerator<Uint8Array> {
    for (let count = 0; count < 600 && !signal.aborted; count++) yield await sleep(100).then(() => new Uint8Array(3300));
  }
  const nodes = new Nodes(
    ({ signal }) => Promise.resolve({ status: 200, body: attemptCount++ < slowCount ? sendPadding(signal) : [] }),
    {},
  );
  nodes.roundTrip.addSample(1);
  const endpoints = Array.from({ length: nodeCount }, (_, index) => ({ url: `mock:${index}`, publicKey: ZERO_HASH }));
  const startedAt = performance.now();
  const call = { ...plan, endpoints, route: "/", parse: (response: Uint8Array) => response.length };
  await new Scope().run((scope) => nodes.callMany(scope, call), { timeoutMs: 10_000, isExtensible: true });
  return { durationMs: performance.now() - startedAt, attemptCount };
}

for (const [name, plan, nodeCount, slowCount, maxDurationMs] of [
  ["one result", {}, 4, 1, 1500],
  ["one result from f + 1", { witnessCount: 4 }, 10, 3, 7000],
  ["a quorum", { neededCount: 7 }, 10, 3, 1500],
  ["a quorum that disagrees", { neededCount: 3, isComplete: () => false }, 4, 1, 12_000],
] as const) {
  test(`slow, large answers do not hold a call for ${name}`, (context) =>
    runInVirtualTime(context, async () => {
      const { durationMs } = await callSlowNodes(plan, nodeCount, slowCount);
      assert.ok(durationMs <= maxDurationMs, `the call took ${durationMs} ms`);
    }));
}

test("a slow link carries only the copies of f + 1 nodes", (context) =>
  runInVirtualTime(context, async () => assert.equal((await callSlowNodes({ witnessCount: 3 }, 7, 7)).attemptCount, 3)));
