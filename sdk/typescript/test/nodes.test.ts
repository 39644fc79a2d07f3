// The routing rules, in virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Scope } from "../src/concurrency/scope.js";
import type { TransportResponse } from "../src/index.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { isFulfilled } from "../src/protocol/check.js";
import { Nodes } from "../src/routing/nodes.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

/** `respond` gets the node's index in the order of first contact, and the number of its earlier requests. */
function createCluster(
  nodeCount: number,
  respond: (nodeIndex: number, requestCount: number) => number | Promise<number | TransportResponse>,
) {
  const urls: string[] = [];
  const nodes = new Nodes(async ({ url }) => {
    urls.push(url);
    const response = await respond([...new Set(urls)].indexOf(url), urls.filter((other) => other === url).length - 1);
    return typeof response === "number" ? { status: response, body: [] } : response;
  }, {});
  const servers = Array.from({ length: nodeCount }, (_, index) => ({ url: `mock:${index}`, publicKey: ZERO_HASH }));
  const callServer = (request = new Uint8Array()) =>
    new Scope().run((scope) => nodes.callServer(scope, { edges: [], servers }, { route: "/", request, isWrite: false }), {
      timeoutMs: 10_000,
      isExtensible: true,
    });
  return { urls, callServer };
}

test("an overload or a short outage starts one spare node", (context) =>
  runInVirtualTime(context, async () => {
    for (const firstStatus of [429, 503]) {
      const { urls, callServer } = createCluster(12, (_, requestCount) => (requestCount > 0 ? 200 : firstStatus));
      await callServer();
      assert.equal(new Set(urls).size, 2);
    }
  }));

test("a call passes 6 unavailable nodes within its timeout, and 11 that are down at once", (context) =>
  runInVirtualTime(context, async () => {
    await createCluster(12, (index) => (index < 6 ? 503 : 200)).callServer();
    const startedAt = performance.now();
    await createCluster(12, (index) => (index < 11 ? Promise.reject(new Error("connection refused")) : 200)).callServer();
    assert.equal(performance.now() - startedAt, 0);
  }));

test("consecutive calls reach the last of 12 nodes if the others are unavailable or silent", (context) =>
  runInVirtualTime(context, async () => {
    for (const [fail, maxFailureCount] of [
      [() => 503, 1],
      [() => new Promise<number>(() => undefined), 7],
    ] as const) {
      const { callServer } = createCluster(12, (index) => (index < 11 ? fail() : 200));
      for (let failureCount = 1; !(await isFulfilled(callServer())); failureCount++)
        assert.ok(failureCount <= maxFailureCount, `${failureCount} calls failed; expected at most ${maxFailureCount}`);
    }
  }));

test("a session uses one replica and repeats no request, at round trips from 1 to 600 ms", (context) =>
  runInVirtualTime(context, async () => {
    for (const roundTripMs of [1, 100, 400, 600]) {
      const { urls, callServer } = createCluster(3, (_, requestCount) =>
        sleep((requestCount > 0 ? 1 : 3) * roundTripMs + 20).then(() => 200),
      );
      for (let count = 0; count < 10; count++) await callServer();
      assert.deepEqual([urls.length, new Set(urls).size], [10, 1]);
    }
  }));

test("a replica that pauses is replaced after the measured round trip and a margin, and the client stays with the other", (context) =>
  runInVirtualTime(context, async () => {
    const { urls, callServer } = createCluster(3, (index, requestCount) =>
      sleep(index === 0 && requestCount > 2 ? 1e6 : 10).then(() => 200),
    );
    for (let count = 0; count < 3; count++) await callServer();
    const startedAt = performance.now();
    await callServer();
    assert.equal(performance.now() - startedAt, 220);
    await sleep(20_000);
    await callServer();
    assert.deepEqual([urls.length, urls[5]], [6, urls[4]]);
  }));

test("any refusal fails over, and the most frequent one is reported", (context) =>
  runInVirtualTime(context, async () => {
    await createCluster(3, (index) => [403, 302][index] ?? 200).callServer();
    await assert.rejects(createCluster(3, (index) => (index === 0 ? 403 : 413)).callServer(), { code: "refused", status: 413 });
    const startedAt = performance.now();
    await assert.rejects(createCluster(3, (index) => (index === 0 ? 503 : 413)).callServer(), { status: 413 });
    assert.equal(performance.now() - startedAt, 2000);
  }));

test("a transfer that makes progress is neither hedged nor timed out, unless it is too slow", (context) =>
  runInVirtualTime(context, async () => {
    async function* sendSlowly(bytesPerSecond: number) {
      for (let count = 0; count < 300; count++) yield await sleep(100).then(() => new Uint8Array(bytesPerSecond / 10));
    }
    const download = createCluster(3, () => Promise.resolve({ status: 200, body: sendSlowly(50_000) }));
    assert.deepEqual([(await download.callServer()).encoded.length, download.urls.length], [1_500_000, 1]);
    const upload = createCluster(3, () => sleep(30_000).then(() => 200));
    await upload.callServer(new Uint8Array(16 << 20));
    assert.equal(upload.urls.length, 1);
    const tooSlow = createCluster(3, () => Promise.resolve({ status: 200, body: sendSlowly(1000) }));
    await assert.rejects(tooSlow.callServer(), /timeout after 10000 ms/);
    assert.equal(tooSlow.urls.length, 3);
  }));

test("hedged downloads that share a fast enough link do not time out", (context) =>
  runInVirtualTime(context, async () => {
    async function* sendRecords() {
      for (let count = 0; count < 30; count++) yield await sleep(2000).then(() => new Uint8Array(16_000));
    }
    const { encoded } = await createCluster(3, () => Promise.resolve({ status: 200, body: sendRecords() })).callServer();
    assert.equal(encoded.length, 480_000);
  }));

test("one call reaches the only working one of 12 servers", (context) =>
  runInVirtualTime(context, async () => {
    const servers = Array.from({ length: 12 }, (_, index) => ({ url: `https://server-${index}`, publicKey: ZERO_HASH }));
    const hosts = new Set<string>();
    const nodes = new Nodes(({ url }) => Promise.resolve({ status: hosts.add(url).size < servers.length ? 503 : 200, body: [] }), {});
    const request = { route: "/v1/read", request: new Uint8Array(), isWrite: false };
    const call = new Scope().run((scope) => nodes.callServer(scope, { edges: [], servers }, request), { timeoutMs: 10_000 });
    await assert.doesNotReject(call);
  }));
