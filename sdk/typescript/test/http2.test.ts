import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import { type AddressInfo, connect } from "node:net";
import { test } from "node:test";
import { Http2Connection } from "../src/routing/node-http2.js";
import { readBody } from "../src/routing/transport.js";

test("closing a connection fails its incomplete downloads", async (context) => {
  const server = createServer((_, response) => response.write("first part"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const { port } = server.address() as AddressInfo;
  const url = `http://127.0.0.1:${port}`;
  const socket = connect(port, "127.0.0.1");
  await once(socket, "connect");
  const connection = new Http2Connection(url, socket);
  const response = await connection.sendRequest({
    url,
    pinnedKey: undefined,
    body: new Uint8Array(),
    signal: new AbortController().signal,
  });
  await assert.rejects(readBody(response, () => setImmediate(() => connection.close())));
});
