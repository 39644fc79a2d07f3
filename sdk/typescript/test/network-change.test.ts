import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { after, test } from "node:test";
import { getElement } from "../src/protocol/check.js";
import { createNodeTransport } from "../src/routing/node-transport.js";
import { readBody } from "../src/routing/transport.js";
import { Devnet } from "./devnet.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

for (const [protocol, bodyBytes] of Object.entries({ "HTTP/2": 1, "HTTP/1.1": 100_000 })) {
  test(`after one request has timed out on dead ${protocol} connections, the next one is answered`, async (context) => {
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
    const sendInvalidWrite = async (timeoutMs: number) => {
      const url = `https://127.0.0.1:${(proxy.address() as AddressInfo).port}/v1/write`;
      const response = await transport({
        url,
        pinnedKey: server.publicKey,
        body: new Uint8Array(bodyBytes),
        signal: AbortSignal.timeout(timeoutMs),
      });
      await readBody(response);
      return response.status;
    };
    await Promise.all(Array.from({ length: 4 }, () => sendInvalidWrite(20_000)));
    for (const socket of sockets) socket.unpipe();
    await assert.rejects(sendInvalidWrite(2000));
    assert.equal(await sendInvalidWrite(20_000), 400);
  });
}
