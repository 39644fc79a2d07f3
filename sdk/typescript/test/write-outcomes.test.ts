// The outcomes of writes through the public API, with verified responses of a devnet.
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { type ClientOptions, hasCode, MemoryStore, type Store, type Transport, type WriteStatus } from "../src/index.js";
import { sendWithNode } from "../src/node.js";
import { bytesToHex, hexToBytes, ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { catchUnknownOutcome, failRequest, lengthenEpochs, openTestClient, waitForAbort } from "./clients.js";
import { copyStore } from "./copy-store.js";
import { Devnet, waitUntil } from "./devnet.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

const loseResponse: Transport = (request) => sendWithNode(request).then(failRequest);

/** Opens a client whose write requests `network.sendWrite` handles. */
async function openWriter(context: TestContext, sendWrite: Transport, options: Partial<ClientOptions> = {}) {
  const network = { sendWrite };
  const events: WriteStatus[] = [];
  const transport: Transport = (request) => (request.url.endsWith("write") ? network.sendWrite(request) : sendWithNode(request));
  const onWriteState = (status: WriteStatus) => events.push(status);
  const client = await openTestClient(context, devnet, { transport, confirmation: "require", onWriteState, ...options });
  /** Makes a write whose caller stops waiting once it is stored. Without a value, it is a deletion. */
  const leavePending = async (key: string, value?: string) => {
    const [interruption, knownIds] = [new AbortController(), (await client.listWrites()).map(({ operationId }) => operationId)];
    const outcome = catchUnknownOutcome(value ? client.put(key, value, interruption) : client.delete(key, interruption));
    await waitUntil("the pending write", async () =>
      (await client.listWrites()).some(({ operationId }) => !knownIds.includes(operationId)),
    );
    interruption.abort();
    return (await outcome).write;
  };
  return { client, network, events, leavePending };
}

async function clearStore(store: Store): Promise<void> {
  const keys = await store.listKeys("");
  await store.update("state", () => new Map(keys.map((key) => [key, undefined])));
}

test("the outcome of a write", { concurrency: 4, timeout: 150_000 }, async (suite) => {
  const subtests: Promise<void>[] = [];
  const addTest = (...testArguments: [string, Parameters<typeof suite.test>[0]]) => void subtests.push(suite.test(...testArguments));

  addTest("a canceled write that was queued earlier is never signed again", async (context) => {
    const { client, network, leavePending } = await openWriter(context, failRequest);
    await leavePending("demo/resigned", "first");
    const [canceled, deletion] = [await leavePending("demo/resigned", "canceled"), await leavePending("demo/resigned")];
    let wasSent = false;
    network.sendWrite = (request) =>
      Buffer.from(request.body).includes("canceled") ? ((wasSent = true), failRequest()) : sendWithNode(request);
    await waitUntil("the request of the second write", () => wasSent);
    assert.equal((await client.cancelWrite(canceled)).state, "failed");
    assert.equal((await client.waitForWrite(deletion, "receipted")).version, 2);
  });

  addTest("a waiting put is not signed again after another tab has canceled it", async (context) => {
    const [store, release] = [new MemoryStore(), new AbortController()];
    const delayRequest: Transport = (request) => waitUntil("the release", () => release.signal.aborted).then(() => sendWithNode(request));
    const { client, events } = await openWriter(context, delayRequest, { store });
    const other = await openWriter(context, failRequest, { store });
    const put = assert.rejects(client.put("demo/other-tab", "canceled", { signal: AbortSignal.timeout(120_000) }), { code: "withdrawn" });
    await waitUntil("the pending write", () => events.length > 0);
    await (await openTestClient(context, devnet)).delete("demo/other-tab");
    assert.equal((await other.client.cancelWrite(getElement(events, 0))).state, "failed");
    release.abort();
    await put;
    assert.equal((await client.get("demo/other-tab")).found, false);
  });

  addTest("a cancellation on a backup fails only a write that has not applied", async (context) => {
    const [store, backup] = [new MemoryStore(), new MemoryStore()];
    const { client, network, leavePending } = await openWriter(context, failRequest, { store });
    await leavePending("demo/backup", "first");
    const [applied, unsent] = [await leavePending("demo/backup", "second"), await leavePending("demo/backup", "third")];
    await copyStore(store, backup);
    await client.cancelWrite(unsent);
    network.sendWrite = sendWithNode;
    await client.waitForWrite(applied, "receipted");
    const restored = await openWriter(context, failRequest, { store: backup });
    assert.equal((await restored.client.cancelWrite(unsent)).state, "failed");
    await assert.rejects(restored.client.cancelWrite(applied), { code: "conflict" });
  });

  addTest("a deletion does not conflict with another tab's earlier put", async (context) => {
    const store = new MemoryStore();
    const { client, network, leavePending } = await openWriter(context, sendWithNode, { store });
    await client.put("demo/cached", "first");
    const other = await openTestClient(context, devnet, { store });
    await other.put("demo/cached", "second");
    await other.close();
    network.sendWrite = failRequest;
    const deletion = await leavePending("demo/cached");
    network.sendWrite = sendWithNode;
    assert.equal((await client.waitForWrite(deletion, "receipted")).version, 3);
  });

  addTest("a tab without a signer sends the deletion behind a canceled write", async (context) => {
    const store = new MemoryStore();
    const { client, leavePending } = await openWriter(context, failRequest, { store });
    await leavePending("demo/reader", "first");
    const [canceled, deletion] = [await leavePending("demo/reader", "second"), await leavePending("demo/reader")];
    await client.cancelWrite(canceled);
    await client.close();
    const reader = await openTestClient(context, devnet, { store, signer: undefined });
    assert.equal((await reader.waitForWrite(deletion, "receipted")).version, 2);
  });

  addTest("a cancellation finds the holder of a version that is no longer current", async (context) => {
    const other = await openTestClient(context, devnet);
    const applied = await openWriter(context, loseResponse);
    const appliedWrite = await applied.leavePending("demo/applied", "value");
    await waitUntil("the applied write", async () => (await other.get("demo/applied")).found);
    await other.put("demo/applied", "later");
    await assert.rejects(applied.client.cancelWrite(appliedWrite), { code: "conflict" });

    const lost = await openWriter(context, failRequest);
    const lostWrite = await lost.leavePending("demo/lost", "value");
    for (const value of ["first", "second"]) await other.put("demo/lost", value);
    assert.equal((await lost.client.cancelWrite(lostWrite)).state, "failed");
  });

  addTest("an idle tab sends a closed tab's pending write", async (context) => {
    const store = new MemoryStore();
    const [idle, closed] = [await openWriter(context, failRequest, { store }), await openWriter(context, failRequest, { store })];
    await closed.leavePending("demo/idle");
    await closed.client.close();
    idle.network.sendWrite = sendWithNode;
    await waitUntil("the receipt", () => idle.events.some(({ receipt }) => receipt));
  });

  addTest("a write whose call is aborted during its commit is sent", async (context) => {
    const [store, interruption] = [new MemoryStore(), new AbortController()];
    const update = store.update.bind(store);
    store.update = async (key, computeChanges) => {
      if (key === "outbox-revision") await new Promise((resolve) => (interruption.abort(), setTimeout(resolve, 50)));
      return update(key, computeChanges);
    };
    const { client, events } = await openWriter(context, sendWithNode, { store, genesis: lengthenEpochs(devnet.genesis) });
    await catchUnknownOutcome(client.delete("demo/aborted", interruption));
    await waitUntil("the receipt", () => events.some(({ receipt }) => receipt));
  });

  addTest("an open client reports an unsaved write that its store has lost", async (context) => {
    const [store, errors] = [new MemoryStore(), [] as unknown[]];
    const transport: Transport = (request) => (/progress|final/.test(request.url) ? waitForAbort(request) : sendWithNode(request));
    const client = await openTestClient(context, devnet, { store, transport, onError: (error) => errors.push(error) });
    await client.delete("demo/evicted");
    await clearStore(store);
    await client.listWrites();
    assert.ok(errors.some((error) => hasCode(error, "not_found")));
  });

  addTest("a damaged view is named as damage, and accuses no server", async (context) => {
    const store = new MemoryStore();
    const client = await openTestClient(context, devnet, { store });
    const { head } = await client.get("demo/damaged");
    await client.close();
    const damageView = (value = new Uint8Array()) => hexToBytes(bytesToHex(value).replace(head.root, ZERO_HASH));
    await store.update("state", (value) => new Map([["state", damageView(value && new Uint8Array(value))]]));
    await assert.rejects(openTestClient(context, devnet, { store }), { code: "invalid", message: /damaged/ });
  });

  await Promise.all(subtests);
});
