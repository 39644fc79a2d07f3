// The load that one client adds during a stall or an outage, in virtual time.
import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { Scope } from "../src/concurrency/scope.js";
import type { Transport } from "../src/index.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { isFulfilled } from "../src/protocol/check.js";
import { connectTls } from "../src/routing/node-tls.js";
import { createNodeTransport } from "../src/routing/node-transport.js";
import { Nodes } from "../src/routing/nodes.js";
import { expectFailure } from "./expected-failure.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

function createCaller(edgeCount: number, transport: Transport): (isWrite?: boolean, recordCount?: number) => Promise<unknown> {
  const nodes = new Nodes(transport, {});
  const endpoints = Array.from({ length: 12 }, (_, index) => ({ url: `mock:${index}`, publicKey: ZERO_HASH }));
  const provider = { edges: endpoints.slice(0, edgeCount), servers: endpoints.slice(edgeCount) };
  return (isWrite = false, recordCount = 0) =>
    new Scope().run((scope) => nodes.callServer(scope, provider, { route: "/", request: new Uint8Array(), isWrite, recordCount }), {
      timeoutMs: 10_000,
      isExtensible: true,
    });
}

test("a stalled cluster gets few connections", (context) =>
  runInVirtualTime(context, async () => {
    for (const [edgeCount, expectedCount] of [
      [0, 3],
      [2, 2],
    ] as const) {
      const urls = new Set<string>();
      let stallEndsAt = 0;
      const callServer = createCaller(edgeCount, async ({ url }) => {
        urls.add(url);
        await sleep(Math.max(10, stallEndsAt - performance.now()));
        return { status: 200, body: [] };
      });
      for (let count = 0; count < 3; count++) await callServer();
      stallEndsAt = performance.now() + 4000;
      await Promise.all(Array.from({ length: 8 }, (_, index) => sleep(500 * index).then(() => callServer())));
      assert.equal(urls.size, expectedCount);
    }
  }));

test("a call passes two silent edges within its timeout", (context) =>
  runInVirtualTime(context, async () => {
    const callServer = createCaller(2, ({ url }) => sleep(/:[01]\//.test(url) ? 1e6 : 10).then(() => ({ status: 200, body: [] })));
    await assert.doesNotReject(Promise.all(Array.from({ length: 40 }, (_, index) => sleep(500 * index).then(() => callServer()))));
  }));

test("a call passes five rate-limited replicas within four dial intervals", (context) =>
  runInVirtualTime(context, async () => {
    for (let count = 0; count < 20; count++) {
      const [urls, startedAt] = [new Set<string>(), performance.now()];
      await createCaller(0, ({ url }) => sleep(1).then(() => ({ status: urls.add(url).size < 6 ? 429 : 200, body: [] })))();
      assert.ok(performance.now() - startedAt < 6500, `the call took ${performance.now() - startedAt} ms`);
    }
  }));

const BUSY_RESPONSE = { status: 429, body: [new TextEncoder().encode("busy; retry after 500 ms")] };

test("a retry time paces all reads on the open connection", (context) =>
  runInVirtualTime(context, async () => {
    const [urls, overloadEndsAt] = [new Set<string>(), performance.now() + 1500];
    let refusalCount = 0;
    const callServer = createCaller(0, async ({ url }) => {
      urls.add(url);
      await sleep(10);
      if (performance.now() >= overloadEndsAt) return { status: 200, body: [] };
      refusalCount++;
      return BUSY_RESPONSE;
    });
    await Promise.all(Array.from({ length: 20 }, (_, index) => sleep(50 * index).then(() => callServer())));
    assert.equal(urls.size, 1);
    assert.ok(refusalCount <= 3, `${refusalCount} requests were refused`);
  }));

test("an overload sheds the backlog of reads, and the client then leaves its replica", (context) =>
  runInVirtualTime(context, async () => {
    let firstUrl: string | undefined;
    const callServer = createCaller(0, ({ url }) =>
      sleep(10).then(() => (url === (firstUrl ??= url) ? BUSY_RESPONSE : { status: 200, body: [] })),
    );
    const [startedAt, refused] = [performance.now(), callServer()];
    await sleep(100);
    await assert.rejects(callServer(), { code: "unavailable", status: 429 });
    await refused;
    assert.ok(performance.now() - startedAt >= 4000, "the client left a live replica early");
  }));

test("a connection outlasts a slow resolver", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const lookupError = new Error("the resolver's own error");
  context.mock.method(dns, "lookup", (_: string, __: unknown, callback: (error: Error) => void) =>
    setImmediate(() => {
      context.mock.timers.tick(40_000);
      setImmediate(callback, lookupError);
    }),
  );
  await assert.rejects(connectTls(new URL("https://localhost:1"), undefined, [], new Map()), lookupError);
});

async function measurePaddedCall(isWrite: boolean, recordCount = 0): Promise<number> {
  async function* sendPadding(): AsyncGenerator<Uint8Array> {
    for (let count = 0; count < 700; count++) yield await sleep(100).then(() => new Uint8Array(1800));
  }
  const startedAt = performance.now();
  await createCaller(0, () => Promise.resolve({ status: 200, body: sendPadding() }))(isWrite, recordCount).catch(() => undefined);
  return performance.now() - startedAt;
}

test("a padded response does not prolong a write", (context) =>
  runInVirtualTime(context, async () => assert.ok((await measurePaddedCall(true)) < 60_000, "the write took over a minute")));

test("a padded response does not prolong a read without values", (context) =>
  runInVirtualTime(context, async () => assert.ok((await measurePaddedCall(false, 1)) < 60_000, "the read took over a minute")));

test("a padded response does not prolong a read", (context) =>
  runInVirtualTime(context, async () => {
    const durationMs = await measurePaddedCall(false);
    await expectFailure(() => assert.ok(durationMs < 60_000, `the read took ${durationMs} ms`));
  }));

for (const lastStatus of [503, 0]) {
  test(`no server is dialed while an edge names retry times, but after ${lastStatus || "silence"}`, (context) =>
    runInVirtualTime(context, async () => {
      let [edgeStatus, serverCallCount] = [200, 0];
      const callServer = createCaller(2, async ({ url }) => {
        const isFirstEdge = url.includes(":0/");
        await sleep(url.includes(":1/") || (isFirstEdge && !edgeStatus) ? 1e6 : 10);
        if (!isFirstEdge) serverCallCount++;
        return isFirstEdge && edgeStatus === 429 ? BUSY_RESPONSE : { status: isFirstEdge ? edgeStatus : 200, body: [] };
      });
      await callServer();
      [edgeStatus, serverCallCount] = [429, 0];
      await Promise.allSettled(Array.from({ length: 30 }, (_, index) => sleep(1000 * index).then(() => callServer())));
      assert.equal(serverCallCount, 0);
      edgeStatus = lastStatus;
      await sleep(1000);
      await callServer();
    }));
}

test("a busy edge causes no dial in 18 s, and its client leaves it in the end", (context) =>
  runInVirtualTime(context, async () => {
    let isBusy = false;
    const urls = new Set<string>();
    const callServer = createCaller(2, async ({ url }) => {
      urls.add(url);
      await sleep(10);
      return isBusy && /:[01]\//.test(url) ? BUSY_RESPONSE : { status: 200, body: [] };
    });
    await callServer();
    isBusy = true;
    const startReads = (count: number) =>
      Promise.allSettled(Array.from({ length: count }, (_, index) => sleep(1000 * index).then(() => callServer())));
    await startReads(8);
    assert.equal(urls.size, 1);
    await startReads(250);
    await assert.doesNotReject(callServer());
  }));

test("the first call of a client leaves a busy edge", (context) =>
  runInVirtualTime(context, async () => {
    for (const edgeCount of [1, 2])
      await createCaller(edgeCount, ({ url }) => sleep(10).then(() => (url.includes(":0/") ? BUSY_RESPONSE : { status: 200, body: [] })))();
  }));

test("the first call of a client reaches a server if both edges are busy, and only one if that is busy too", (context) =>
  runInVirtualTime(context, async () => {
    const urls = new Set<string>();
    const createBusyCaller = (busy: RegExp) =>
      createCaller(2, ({ url }) => (urls.add(url), sleep(10).then(() => (busy.test(url) ? BUSY_RESPONSE : { status: 200, body: [] }))));
    await createBusyCaller(/:[01]\//)();
    urls.clear();
    const callServer = createBusyCaller(/./);
    await Promise.allSettled(Array.from({ length: 30 }, (_, index) => sleep(1000 * index).then(() => callServer())));
    assert.equal(urls.size, 3);
  }));

test("busy edges together hold a session for a minute", (context) =>
  runInVirtualTime(context, async () => {
    let isBusy = false;
    const callServer = createCaller(2, ({ url }) =>
      sleep(10).then(() => (isBusy && /:[01]\//.test(url) ? BUSY_RESPONSE : { status: 200, body: [] })),
    );
    await callServer();
    isBusy = true;
    const startedAt = performance.now();
    while (!(await isFulfilled(callServer()))) await sleep(100);
    assert.ok(performance.now() - startedAt < 70_000, `a server answered after ${performance.now() - startedAt} ms`);
  }));

test("an overload sheds no read that serves a write", (context) =>
  runInVirtualTime(context, async () => {
    const busyEndsAt = performance.now() + 7000;
    const nodes = new Nodes(() => sleep(10).then(() => (performance.now() < busyEndsAt ? BUSY_RESPONSE : { status: 200, body: [] })), {});
    const provider = { edges: [], servers: [{ url: "mock:0", publicKey: ZERO_HASH }] };
    const countFailures = async (servesWrite: boolean) => {
      const request = { route: "/", request: new Uint8Array(), isWrite: false, servesWrite };
      const read = () => new Scope().run((scope) => nodes.callServer(scope, provider, request), { timeoutMs: 10_000 });
      const results = await Promise.allSettled(Array.from({ length: 20 }, (_, index) => sleep(250 * index).then(read)));
      return results.filter(({ status }) => status === "rejected").length;
    };
    const [readCount, lookupCount] = await Promise.all([countFailures(false), countFailures(true)]);
    assert.ok(readCount > 0, "no read was shed");
    assert.equal(lookupCount, 0);
  }));

test("an inflated round trip delays no hedge past a silent auditor", (context) =>
  runInVirtualTime(context, async () => {
    const nodes = new Nodes(({ url }) => sleep(url.includes(":0/") ? 1e6 : 0).then(() => ({ status: 200, body: [] })), {});
    nodes.roundTrip.addSample(2000);
    const [startedAt, endpoints] = [performance.now(), [0, 1].map((index) => ({ url: `mock:${index}`, publicKey: ZERO_HASH }))];
    await nodes.callAny(new Scope(), { endpoints, route: "/", parse: () => undefined });
    assert.ok(performance.now() - startedAt < 3000, `${performance.now() - startedAt} ms`);
  }));

test("a retry time ends the dial of a hedge", (context) =>
  runInVirtualTime(context, async () => {
    const signals: AbortSignal[] = [];
    const callServer = createCaller(0, async ({ signal }) => {
      const index = signals.push(signal) - 1;
      await sleep([10, 1000, 1e6][index] ?? 10);
      return index === 1 ? BUSY_RESPONSE : { status: 200, body: [] };
    });
    await callServer();
    const call = callServer();
    await sleep(1100);
    assert.equal(signals[2]?.aborted, true);
    await call;
  }));

test("an overloaded edge causes no dial as its latency rises, and one after a stall", (context) =>
  runInVirtualTime(context, async () => {
    for (const [latenciesMs, expectedCount] of [
      [[200, 500, 1300, 2000], 0],
      [[4000, 4000, 4000], 1],
    ] as const) {
      let [latencyMs, dialCount] = [50, 0];
      const callServer = createCaller(2, async ({ url }) => {
        if (!url.includes(":0/")) dialCount++;
        await sleep(latencyMs);
        return { status: 200, body: [] };
      });
      for (latencyMs of [50, 50, 50, ...latenciesMs]) await callServer();
      assert.equal(dialCount, expectedCount);
    }
  }));

test("an outage of every node causes few dials, and the client then finds any node that returns", (context) =>
  runInVirtualTime(context, async () => {
    for (const returning of [/:0\//, /:1\//, /:([2-9]|1\d)\//]) {
      const dials = new Set<string>(); // Simultaneous requests share a dial.
      let isDown = true;
      const callServer = createCaller(2, async ({ url }) => {
        dials.add(`${url} ${performance.now()}`);
        await sleep(1);
        if (isDown || !returning.test(url)) throw new Error("connection refused");
        return { status: 200, body: [] };
      });
      await Promise.allSettled(Array.from({ length: 30 }, (_, index) => sleep(2000 * index).then(() => callServer())));
      assert.ok(dials.size <= 36, `${dials.size} dials in 70 s`);
      isDown = false;
      await callServer()
        .catch(() => callServer())
        .catch(() => callServer());
    }
  }));

test("a pending handshake outlasts a timeout, and ends with a call that another node has answered", async (context) => {
  const sockets: Socket[] = [];
  const server = createServer((socket) => sockets.push(socket.resume()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { transport, closeConnections } = createNodeTransport(new Map());
  context.after(() => (closeConnections(), server.close()));
  const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  const startRequest = ({ signal }: Scope) =>
    void transport({ url, pinnedKey: undefined, body: new Uint8Array(), signal }).catch(() => undefined);
  const expired = new Scope();
  startRequest(expired);
  const [socket] = (await once(server, "connection")) as [Socket];
  expired.cancel(new Error("timeout"));
  await sleep(50);
  assert.equal(socket.closed, false);
  await new Scope().run((scope) => Promise.resolve(startRequest(scope)));
  await once(socket, "close", { signal: AbortSignal.timeout(5000) });
  assert.equal(sockets.length, 1);
});
