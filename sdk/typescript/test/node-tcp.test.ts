import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { connectTls } from "../src/routing/node-tls.js";

/** Listens without accepting until the flag in `workerData` is set, and then answers each connection with text. */
const BLOCKED_SERVER = `
  const { parentPort, workerData } = require("node:worker_threads");
  const server = require("node:net").createServer((socket) => socket.on("error", () => {}).once("data", () => socket.end("no TLS record")));
  server.listen({ host: "127.0.0.1", port: 0, backlog: 1 }, () => {
    parentPort.postMessage(server.address().port);
    Atomics.wait(workerData, 0, 0);
  });`;

function mockLookup(addresses: dns.LookupAddress[]) {
  return (_: string, __: unknown, callback: (error: null, found: dns.LookupAddress[]) => void) => callback(null, addresses);
}

test("a slow TCP handshake outlasts the attempt at an unusable address", async (context) => {
  const isReleased = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(BLOCKED_SERVER, { eval: true, workerData: isReleased, execArgv: [] });
  context.after(() => worker.terminate());
  const [port] = (await once(worker, "message")) as [number];
  // They fill the accept queue, so the next handshake needs a retransmission.
  const fillers = [connect(port, "127.0.0.1"), connect(port, "127.0.0.1")];
  await Promise.all(fillers.map((socket) => once(socket, "connect")));
  context.after(() => fillers.forEach((socket) => socket.destroy()));
  context.mock.method(
    dns,
    "lookup",
    mockLookup([
      { address: "127.0.0.1", family: 4 },
      { address: "::1", family: 6 },
    ]),
  );
  const refusal = assert.rejects(connectTls(new URL(`https://localhost:${port}`), undefined, [], new Map()), { code: /^ERR_SSL/ });
  await sleep(600);
  Atomics.store(isReleased, 0, 1);
  Atomics.notify(isReleased, 0);
  await refusal;
});

test("a connection passes an address that refuses it", async (context) => {
  const server = createServer((socket) => socket.on("error", () => undefined).once("data", () => socket.end("no TLS record")));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  context.mock.method(
    dns,
    "lookup",
    mockLookup([
      { address: "::1", family: 6 },
      { address: "127.0.0.1", family: 4 },
    ]),
  );
  const url = new URL(`https://localhost:${(server.address() as AddressInfo).port}`);
  await assert.rejects(connectTls(url, undefined, [], new Map()), { code: /^ERR_SSL/ });
});
