import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { after, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Scope } from "../src/concurrency/scope.js";
import { getElement } from "../src/protocol/check.js";
import { createNodeTransport } from "../src/routing/node-transport.js";
import { Nodes } from "../src/routing/nodes.js";
import { readBody } from "../src/routing/transport.js";
import { Devnet } from "./devnet.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

/** Returns a transport, and the URL of a proxy for a server. */
async function startProxy(context: TestContext) {
  const server = getElement(devnet.genesis.log.servers, 0);
  const { hostname, port } = new URL(server.url);
  const sockets: Socket[] = [];
  const proxy = createServer((downstream) => {
    const upstream = connect(Number(port), hostname);
    for (const socket of [downstream, upstream]) sockets.push(socket.on("error", () => undefined));
    downstream.pipe(upstream).pipe(downstream);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const { transport, closeConnections } = createNodeTransport(new Map());
  context.after(() => {
    closeConnections();
    for (const socket of sockets) socket.destroy();
    proxy.close();
  });
  const url = `https://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  return { url, server, transport, silenceConnections: () => sockets.forEach((socket) => socket.unpipe()) };
}

for (const [protocol, bodyBytes] of Object.entries({ "HTTP/2": 1, "HTTP/1.1": 100_000 })) {
  test(`after one request has timed out on dead ${protocol} connections, the next one is answered`, async (context) => {
    const { url, server, transport, silenceConnections } = await startProxy(context);
    const sendInvalidWrite = async (timeoutMs: number) => {
      const response = await transport({
        url: `${url}/v1/write`,
        pinnedKey: server.publicKey,
        body: new Uint8Array(bodyBytes),
        signal: AbortSignal.timeout(timeoutMs),
      });
      await readBody(response);
      return response.status;
    };
    await Promise.all(Array.from({ length: 4 }, () => sendInvalidWrite(20_000)));
    silenceConnections();
    await assert.rejects(sendInvalidWrite(2000));
    assert.equal(await sendInvalidWrite(20_000), 400);
    if (protocol !== "HTTP/2") return;
    // After an early abort, only a ping with a timeout of 10 s detects the dead connection.
    silenceConnections();
    await assert.rejects(sendInvalidWrite(100));
    await setTimeout(10_100);
    assert.equal(await sendInvalidWrite(20_000), 400);
  });
}

test("the first call after a change of network replaces its dead HTTP/2 connection", async (context) => {
  const { url, server, transport, silenceConnections } = await startProxy(context);
  const nodes = new Nodes(transport, { [server.url]: url });
  const request = { route: "/v1/write", request: new Uint8Array(1), isWrite: true };
  const sendInvalidWrite = () =>
    new Scope().run((scope) => nodes.callServer(scope, { edges: [], servers: [server] }, request), { timeoutMs: 30_000 });
  await assert.rejects(sendInvalidWrite(), { code: "refused" });
  silenceConnections();
  await assert.rejects(sendInvalidWrite(), { code: "refused" });
});
