import assert from "node:assert/strict";
import { test } from "node:test";
import type { Outbox } from "../src/client/outbox.js";
import { Tracker } from "../src/client/tracker.js";
import type { WriteQueue } from "../src/client/write-queue.js";
import { Scope } from "../src/concurrency/scope.js";
import { MemoryStore, type Transport } from "../src/index.js";
import { Nodes } from "../src/routing/nodes.js";
import { assembleClient, waitForAbort } from "./clients.js";
import { genesis } from "./vectors.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

/** Returns the start time of each copy of a write whose upload takes 30 s. `answerOther` handles the other requests. */
async function listUploadTimes(answerOther: Transport): Promise<number[]> {
  const startTimes: number[] = [];
  const transport: Transport = async (request) => {
    if (!request.url.endsWith("write")) return answerOther(request);
    startTimes.push(Date.now());
    await sleep(30_000);
    return { status: 200, body: [] };
  };
  const request = { route: "/v1/write", request: new Uint8Array(1 << 20), isWrite: true };
  await new Nodes(transport, {}).callServer(new Scope(), { edges: [], servers: genesis.log.servers }, request);
  return startTimes;
}

test("a slow upload is not copied while its server answers", (context) =>
  runInVirtualTime(context, async () => assert.deepEqual(await listUploadTimes(() => Promise.resolve({ status: 200, body: [] })), [0])));

test("an upload to a silent server is copied within the default timeout", (context) =>
  runInVirtualTime(context, async () => assert.ok(((await listUploadTimes(waitForAbort))[1] ?? Infinity) < 10_000)));

for (const valueByteCount of [1, 200_000]) {
  test(`a resend of ${valueByteCount} bytes that needs a minute on a slow link gets that time`, (context) =>
    runInVirtualTime(context, async () => {
      const client = assembleClient(waitForAbort, new MemoryStore());
      if (valueByteCount > 1) client.network.nodes.roundTrip.addSample(1);
      const pending = [{ state: "pending", write: { key: "key" }, valueByteCount }];
      const outbox = { listUnreceipted: () => pending, listEntries: () => [], removeFinished: () => Promise.resolve() };
      const queue = { resendPending: ({ scope }: { scope: Scope }) => scope.sleep(60_000).then(() => pending.pop()) };
      new Tracker(client, outbox as unknown as Outbox, queue as unknown as WriteQueue).startLoops();
      await sleep(200_000);
      client.scope.cancel(new Error("the test has ended"));
      assert.deepEqual(pending, []);
    }));
}
