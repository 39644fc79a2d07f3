import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type Http2ServerResponse } from "node:http2";
import { type AddressInfo, connect } from "node:net";
import { test, type TestContext } from "node:test";
import { Http2Connection } from "../src/routing/node-http2.js";
import { readBody } from "../src/routing/transport.js";
import { sleep } from "./virtual-time.js";

/** Returns a connection to a server that calls `respond`, and the response to one request. */
async function sendToServer(context: TestContext, respond: (response: Http2ServerResponse) => void) {
  const server = createServer((_, response) => respond(response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const { port } = server.address() as AddressInfo;
  const url = `http://127.0.0.1:${port}`;
  const socket = connect(port, "127.0.0.1");
  await once(socket, "connect");
  const connection = new Http2Connection(url, socket);
  await sleep(100); // the server's settings must not count as an answer
  const response = await connection.sendRequest({
    url,
    pinnedKey: undefined,
    body: new Uint8Array(),
    signal: new AbortController().signal,
  });
  return { connection, response };
}

test("closing a connection fails its incomplete downloads", async (context) => {
  const { connection, response } = await sendToServer(context, (outgoing) => outgoing.write("first part"));
  await assert.rejects(readBody(response, () => setImmediate(() => connection.close())));
});

test("a held request outlasts the silence timeout while its server answers pings", async (context) => {
  const { connection, response } = await sendToServer(context, (outgoing) => setTimeout(() => outgoing.end(), 6500));
  assert.equal(response.status, 200);
  connection.close();
});
