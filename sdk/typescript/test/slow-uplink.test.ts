import assert from "node:assert/strict";
import { test } from "node:test";
import type { Exchanger } from "../src/client/exchange.js";
import { History } from "../src/client/history.js";
import { OutboxStore } from "../src/client/outbox-store.js";
import { Publisher } from "../src/client/publisher.js";
import type { Call } from "../src/client/policy.js";
import { resendWrites } from "../src/client/resend.js";
import { Sender } from "../src/client/send.js";
import { runDetached, Scope } from "../src/concurrency/scope.js";
import { MemoryStore, type Transport } from "../src/index.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { Nodes } from "../src/routing/nodes.js";
import { assembleClient, waitForAbort } from "./clients.js";
import { expectFailure } from "./expected-failure.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

const answerAtOnce: Transport = () => Promise.resolve({ status: 200, body: [] });

/** Returns the duration of a write of `byteCount` bytes. `answerWrite` handles each of its copies, and `answerOther` the other requests. */
async function measureWrite(byteCount: number, answerWrite: Transport, answerOther = answerAtOnce): Promise<number> {
  const transport: Transport = (request) => (request.url.endsWith("write") ? answerWrite : answerOther)(request);
  const servers = ["a", "b", "c"].map((host) => ({ url: `https://${host}`, publicKey: ZERO_HASH }));
  const request = { route: "/v1/write", request: new Uint8Array(byteCount), isWrite: true };
  await new Nodes(transport, {}).callServer(new Scope(), { edges: [], servers }, request);
  return Date.now();
}

test("expected failure: a slow upload is not copied while its server answers", (context) =>
  runInVirtualTime(context, async () => {
    const startTimes: number[] = [];
    await measureWrite(1 << 20, async (request) => {
      startTimes.push(Date.now());
      await sleep(30_000);
      return answerAtOnce(request);
    });
    assert.ok(startTimes.length <= 3, `uploads start at ${startTimes.join()} ms; expected at most one trial for each other server`);
    await expectFailure(() => assert.deepEqual(startTimes, [0]));
  }));

test("copies take less than 10 s of a slow uplink while the first server answers", (context) =>
  runInVirtualTime(context, async () => {
    let uploadCount = 0;
    // One upload alone takes 32 s.
    const shareUplink: Transport = async (request) => {
      uploadCount++;
      for (let sentBytes = 0; sentBytes < request.body.length && !request.signal.aborted; sentBytes += 8192 / uploadCount) await sleep(250);
      uploadCount--;
      return answerAtOnce(request);
    };
    const durationMs = await measureWrite(1 << 20, shareUplink);
    assert.ok(durationMs < 42_000, `${durationMs} ms`);
  }));

test("an upload to a silent server is copied within the default timeout", (context) =>
  runInVirtualTime(context, async () => {
    let copyCount = 0;
    assert.ok((await measureWrite(1 << 20, (request) => (copyCount++ ? answerAtOnce : waitForAbort)(request), waitForAbort)) < 10_000);
  }));

test("a large request for a quorum goes to all of its nodes at once", (context) =>
  runInVirtualTime(context, async () => {
    const startTimes: number[] = [];
    const transport: Transport = async (request) => {
      if (request.body.length > 0) await sleep((startTimes.push(Date.now()), 100));
      return answerAtOnce(request);
    };
    const endpoints = ["a", "b", "c", "d"].map((host) => ({ url: `https://${host}`, publicKey: ZERO_HASH }));
    const call = { endpoints, route: "/v1/member-read", request: new Uint8Array(200_000), neededCount: 3, parse: () => undefined };
    await new Nodes(transport, {}).callMany(new Scope(), call);
    assert.deepEqual(startTimes, [0, 0, 0]);
  }));

for (const deadCount of [1, 2]) {
  test(`an upload leaves ${deadCount} dead connections within its timeout although their servers answer probes`, (context) =>
    runInVirtualTime(context, async () => {
      let copyCount = 0;
      const durationMs = await measureWrite(300_000, (request) => (copyCount++ < deadCount ? waitForAbort : answerAtOnce)(request));
      assert.ok(durationMs < 10_000, `${durationMs} ms`);
    }));
}

test("expected failure: an upload leaves a dead connection to every server within its timeout", (context) =>
  runInVirtualTime(context, async () => {
    let copyCount = 0;
    const answerLate: Transport = (request) => Promise.race([waitForAbort(request), sleep(60_000).then(() => answerAtOnce(request))]);
    const durationMs = await measureWrite(300_000, (request) => (copyCount++ < 3 ? answerLate : answerAtOnce)(request));
    await expectFailure(() => assert.ok(durationMs < 10_000, `${durationMs} ms`));
  }));

for (const valueByteCount of [1, 200_000]) {
  test(`a resend of ${valueByteCount} bytes that needs a minute on a slow link gets that time`, (context) =>
    runInVirtualTime(context, async () => {
      const assembled = assembleClient(waitForAbort, new MemoryStore());
      const signer = { publicKey: assembled.network.log.descriptor.owner, sign: () => Promise.resolve(new Uint8Array(64).fill(1)) };
      const client = { ...assembled, options: { ...assembled.options, signer } };
      if (valueByteCount > 1) client.network.nodes.roundTrip.addSample(1);
      let uploadCount = 0;
      const run = ({ scope }: Call) => scope.sleep(60_000).then(() => Promise.reject(new Error(`upload ${++uploadCount} has no response`)));
      const exchanger = { run, loadSession: () => Promise.resolve() } as unknown as Exchanger;
      const outbox = new OutboxStore(client);
      const sender = new Sender(client, exchanger, outbox, new History(client.network));
      const publisher = new Publisher(client, exchanger, outbox, sender);
      await outbox.loadChanges();
      publisher.observeVersion("key", 0);
      const putValue = (scope: Scope) =>
        publisher.applyMutation({ scope, policy: "wait", isWrite: true }, { key: "key", value: new Uint8Array(valueByteCount) });
      await assert.rejects(client.scope.run(putValue, { timeoutMs: 100 }), { code: "unknown_outcome" });
      runDetached(resendWrites(client, outbox, sender, () => undefined));
      await sleep(200_000);
      client.scope.cancel(new Error("the test has ended"));
      assert.ok(uploadCount > 0);
    }));
}
