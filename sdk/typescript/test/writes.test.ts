// The order and the outcome of writes whose requests fail.
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { type ClientOptions, MemoryStore, type Transport, type WriteStatus } from "../src/index.js";
import { sendWithNode } from "../src/node.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode, encode } from "../src/protocol/codec.js";
import { hashBytes } from "../src/protocol/hash.js";
import { WriteRequest } from "../src/protocol/receipt.js";
import { catchUnknownOutcome, decodeValue, failRequest, loadSigner, openTestClient, waitForAbort } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

/** Opens a client whose write requests `network.sendWrite` handles. They are blocked at first. */
async function openBlockedClient(context: TestContext, options: Partial<ClientOptions> = {}) {
  const network: { sendWrite: Transport } = { sendWrite: failRequest };
  const events: WriteStatus[] = [];
  const transport: Transport = (request) => (request.url.endsWith("write") ? network.sendWrite(request) : sendWithNode(request));
  const client = await openTestClient(context, devnet, { transport, onWriteState: (status) => events.push(status), ...options });
  /** Makes a write whose caller stops waiting once it is pending. Without a value, it is a deletion. */
  const leavePending = async (key: string, value?: string) => {
    const interruption = new AbortController();
    const valueHash = value ? hashBytes(Buffer.from(value)) : ZERO_HASH;
    const outcome = catchUnknownOutcome(value ? client.put(key, value, interruption) : client.delete(key, interruption));
    await waitUntil("the pending write", () => events.some((event) => event.key === key && event.valueHash === valueHash));
    interruption.abort();
    return (await outcome).write;
  };
  return { client, network, events, leavePending };
}

test("with failing write requests", { concurrency: 4, timeout: 150_000 }, async (suite) => {
  const subtests: Promise<void>[] = [];
  const addTest = (...testArguments: [string, Parameters<typeof suite.test>[0]]) => void subtests.push(suite.test(...testArguments));

  addTest("a deletion follows a pending put, also that of another tab", async (context) => {
    const store = new MemoryStore();
    const [first, second] = [await openBlockedClient(context, { store }), await openBlockedClient(context, { store })];
    const writes = [await first.leavePending("demo/order", "key"), await second.leavePending("demo/order")];
    assert.deepEqual(
      writes.map(({ version }) => version),
      [1, 2],
    );
    const next = await openTestClient(context, devnet, { store, signer: undefined });
    for (const write of writes) assert.equal((await next.waitForWrite(write, "saved")).version, write.version);
    const { found, version } = await next.get("demo/order");
    assert.deepEqual([found, version], [false, 2]);
  });

  addTest("pending writes fail, and are reported, instead of overwriting another client's revocation", async (context) => {
    const { client, network, events, leavePending } = await openBlockedClient(context);
    const writes = [await leavePending("demo/revoked", "1"), await leavePending("demo/revoked", "2")];
    await (await openTestClient(context, devnet)).delete("demo/revoked");
    network.sendWrite = sendWithNode;
    for (const write of writes) await assert.rejects(client.waitForWrite(write, "saved"), { code: "conflict" });
    assert.equal(events.filter(({ state }) => state === "failed").length, 2);
    assert.equal((await client.get("demo/revoked")).version, 1);
  });

  addTest("a write that a proxy refuses as too large is withdrawn, and blocks nothing", async (context) => {
    const { client, network, leavePending } = await openBlockedClient(context);
    const large = "x".repeat(2 << 20);
    const [refused, deletion] = [await leavePending("demo/large", large), await leavePending("demo/large")];
    network.sendWrite = (request) => (request.body.length > 1 << 20 ? Promise.resolve({ status: 413, body: [] }) : sendWithNode(request));
    await assert.rejects(client.waitForWrite(refused, "saved"), { code: "withdrawn" });
    assert.equal((await client.waitForWrite(deletion, "receipted")).version, 1);
    await assert.rejects(client.put("demo/large", large), { code: "withdrawn", message: /too large/ });
    assert.equal((await client.put("demo/large", "small")).version, 2);
  });

  addTest("a deletion still applies if the server publishes the withdrawn write before it", async (context) => {
    const { client, network, leavePending } = await openBlockedClient(context);
    const [withdrawn, deletion] = [await leavePending("demo/held", "key"), await leavePending("demo/held")];
    let heldBody = new Uint8Array();
    network.sendWrite = async (request) => {
      if (!decode(WriteRequest, request.body).writes[0]?.write.tombstone) return ((heldBody = request.body), { status: 413, body: [] });
      await sendWithNode({ ...request, body: heldBody });
      return sendWithNode(request);
    };
    assert.equal((await client.waitForWrite(deletion, "receipted")).version, 2);
    assert.equal((await client.waitForWrite(withdrawn, "receipted")).version, 1);
  });

  addTest("a write that one replica refuses goes to another", async (context) => {
    const { client, network } = await openBlockedClient(context);
    const urls: string[] = [];
    network.sendWrite = (request) => {
      urls.push(request.url);
      if (request.url !== urls[0]) return sendWithNode(request);
      const damaged = decode(WriteRequest, request.body);
      getElement(damaged.writes, 0).write.version++; // the server refuses this write in a signed response
      return sendWithNode({ ...request, body: encode(WriteRequest, damaged) });
    };
    assert.equal((await client.put("demo/failover", "x")).state, "receipted");
  });

  addTest("a canceled write can never apply, and later writes still do", async (context) => {
    const { client, network, leavePending } = await openBlockedClient(context);
    await (await openTestClient(context, devnet)).put("demo/canceled", "kept");
    const [sent, queued] = [await leavePending("demo/canceled", "sent"), await leavePending("demo/canceled", "queued")];
    assert.equal((await client.cancelWrite(queued)).state, "failed");
    network.sendWrite = (request) => (Buffer.from(request.body).includes("sent") ? failRequest() : sendWithNode(request));
    assert.equal((await client.cancelWrite(sent)).state, "failed");
    const { version, value } = await client.get("demo/canceled");
    assert.deepEqual([version, decodeValue(value)], [sent.version, "kept"]);
    await assert.rejects(client.cancelWrite(await client.put("demo/canceled", "later")), { code: "conflict" });
  });

  for (const isRequestRunning of [false, true]) {
    addTest(`another tab stops sending a withdrawn write, with isRequestRunning ${isRequestRunning}`, async (context) => {
      const [store, key] = [new MemoryStore(), `demo/withdrawn-${isRequestRunning}`];
      const [sending, canceling] = [await openBlockedClient(context, { store }), await openBlockedClient(context, { store })];
      const isWithdrawn = () => canceling.events.some(({ state }) => state === "withdrawn");
      const requests: { isLate: boolean }[] = [];
      sending.network.sendWrite = (request) => {
        if (!decode(WriteRequest, request.body).writes[0]?.write.tombstone) requests.push({ isLate: isWithdrawn() });
        return isRequestRunning ? waitForAbort(request) : failRequest();
      };
      const put = assert.rejects(sending.client.put(key, "value", { signal: AbortSignal.timeout(60_000) }), { code: "withdrawn" });
      await waitUntil("a request to each server", () => requests.length >= 3);
      const interruption = new AbortController();
      const cancellation = assert.rejects(canceling.client.cancelWrite(getElement(sending.events, 0), interruption));
      await put;
      interruption.abort();
      await cancellation;
      assert.equal(requests.filter(({ isLate }) => isLate).length, 0);
    });
  }

  addTest("a client reports the pending writes that it finds, and one that hangs delays no other key", async (context) => {
    const store = new MemoryStore();
    const first = await openBlockedClient(context, { store });
    const writes = [await first.leavePending("demo/hanging", "hanging"), await first.leavePending("demo/other", "x")];
    const { client, network, events } = await openBlockedClient(context, { store });
    assert.deepEqual(events, writes);
    network.sendWrite = (request) => (Buffer.from(request.body).includes("hanging") ? waitForAbort(request) : sendWithNode(request));
    await client.waitForWrite(getElement(writes, 1), "receipted");
  });

  addTest("a suspended tab learns that another has saved its pending write", async (context) => {
    const store = new MemoryStore();
    let resumption = Promise.resolve();
    const suspendedStore = {
      get: (key: string) => resumption.then(() => store.get(key)),
      listKeys: store.listKeys.bind(store),
      update: store.update.bind(store),
      close: store.close.bind(store),
    };
    const { client, events, leavePending } = await openBlockedClient(context, { store: suspendedStore });
    const write = await leavePending("demo/tabs", "value");
    let resume!: () => void;
    resumption = new Promise((resolve) => (resume = resolve));
    const other = await openTestClient(context, devnet, { store });
    await other.put("demo/tabs", "later");
    await waitUntil("an empty outbox", async () => (await other.listWrites()).length === 0);
    resume();
    assert.equal((await client.waitForWrite(write, "saved")).state, "saved");
    assert.deepEqual(
      events.filter(({ version }) => version === 1).map(({ state }) => state),
      ["pending", "saved"],
    );
    assert.deepEqual(await store.listKeys("write/"), []);
  });

  addTest("a wait for a write says why it makes no progress", async (context) => {
    const errors: unknown[] = [];
    const transport: Transport = (request) =>
      /progress|final/.test(request.url) ? Promise.resolve({ status: 403, body: [] }) : sendWithNode(request);
    const client = await openTestClient(context, devnet, {
      transport,
      signer: await loadSigner(devnet, "owner"),
      onError: (error) => errors.push(error),
    });
    const interruption = new AbortController();
    const waiting = client.waitForWrite(await client.put("unfollowed", "x"), "saved", interruption);
    await waitUntil("the report of the failure", () => errors.length);
    interruption.abort();
    await assert.rejects(waiting, /last error: .*status 403/);
  });

  await Promise.all(subtests);
});
