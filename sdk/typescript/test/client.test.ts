// Operations in Node.js against an honest devnet with TLS.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, createSigner, MemoryStore, type Store, type WriteState } from "../src/index.js";
import { openClient, openDirectoryStore, sendWithNode } from "../src/node.js";
import { Acknowledgment, Attestation } from "../src/protocol/attestation.js";
import { hexToBytes } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode, encode } from "../src/protocol/codec.js";
import { ReadRequest } from "../src/protocol/receipt.js";
import { readBody } from "../src/routing/transport.js";
import {
  catchUnknownOutcome,
  decodeValue,
  failRequest,
  interceptRequests,
  lengthenEpochs,
  loadSigner,
  openTestClient,
  signAcknowledgment,
  waitForAbort,
} from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";
import { genesis as otherGenesis } from "./vectors.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

/** Returns a function that runs tasks one at a time, once it has been called `taskCount` times. */
function createSerialBarrier(taskCount: number) {
  let release!: () => void;
  let previous: Promise<unknown> = new Promise<void>((resolve) => (release = resolve));
  return <T>(task: () => Promise<T>): Promise<T> => {
    if (--taskCount === 0) release();
    const result = previous.then(task);
    previous = result;
    return result;
  };
}

test("against an honest devnet", { concurrency: 4, timeout: 150_000 }, async (suite) => {
  const subtests: Promise<void>[] = [];
  const addTest = (...testArguments: [string, Parameters<typeof suite.test>[0]]) => void subtests.push(suite.test(...testArguments));

  addTest("a write goes from pending to saved, and leaves the outbox after a consistent epoch", async (context) => {
    const states: WriteState[] = [];
    const store = new MemoryStore();
    const client = await openTestClient(context, devnet, { store, onWriteState: ({ state }) => states.push(state) });
    const write = await client.put("demo/saved", "é");
    assert.equal(await devnet.runCommand(["get", "demo/saved"]), "é");
    assert.equal((await client.waitForWrite(write, "saved")).state, "saved");
    await waitUntil("an empty outbox", async () => (await client.listWrites()).length === 0);
    assert.deepEqual(states, ["pending", "receipted", "saved"]);
    assert.equal((await client.waitForWrite(write, "saved")).state, "saved");
    await client.close();
    assert.deepEqual((await store.listKeys("")).filter((key) => !key.startsWith("versions/") && key !== "schedule").sort(), [
      `archive/${write.operationId}`,
      "network",
      "outbox-revision",
      "state",
    ]);
  });

  addTest("a running client attests at the boundary, and its covering epoch is consistent", async (context) => {
    const epochs: (number | undefined)[] = [];
    const client = await openTestClient(context, devnet, {
      onAttestation: ({ epoch, operationCount }) => epochs.push(operationCount && epoch),
    });
    await client.get("demo/absent");
    await waitUntil("the attestation", () => epochs.length);
    const { record } = await waitUntil("the verdict", () => devnet.exportVerdict(`epoch-${epochs[0]}`));
    assert.equal(record.verdict?.outcome, "consistent");
    assert.ok(record.verdict.bundles.some(({ operationCount }) => operationCount > 0));
    assert.deepEqual(await client.attest(), []);
  });

  addTest("without an aggregator quorum, the attestation goes to the ledger and stays until it is covered", async (context) => {
    const transport = interceptRequests((request, forward) => (/attest|epoch/.test(request.url) ? failRequest() : forward()));
    const isCovered: boolean[] = [];
    const client = await openTestClient(context, devnet, {
      transport,
      onAttestation: ({ direct, epoch }) => direct && isCovered.push(epoch !== undefined),
    });
    await client.get("demo/absent");
    await waitUntil("a covering epoch", () => isCovered.includes(true));
    assert.deepEqual(isCovered, [false, true]);
  });

  addTest("close fails while only a mempool holds the attestation, and says whether it is stored", async (context) => {
    const transport = interceptRequests((request, forward) => forward({ url: request.url.replace("/attest", "/absent") }));
    for (const store of [new MemoryStore(), await openDirectoryStore(devnet.getPath("uncovered-state"))]) {
      const client = await openTestClient(context, devnet, { transport, store, genesis: lengthenEpochs(devnet.genesis) });
      await client.get("demo/absent");
      const expected = { code: "not_covered", stored: !(store instanceof MemoryStore), message: /a validator accepted it/ };
      for (let count = 0; count < 2; count++) await assert.rejects(client.close(), expected);
    }
  });

  addTest("getMany takes any number of keys, and splits them by count and by the size of their values", async (context) => {
    const client = await openTestClient(context, devnet);
    const { signal } = context;
    await client.put("demo/many-1030", new Uint8Array(300_000));
    const keys = Array.from({ length: 1100 }, (_, index) => `demo/many-${index}`);
    const items = await client.getMany(keys, { signal });
    assert.deepEqual(
      items.map(({ key, found }) => [key, found]),
      keys.map((key, index) => [key, index === 1030]),
    );
    assert.equal(new Set(items.map(({ head }) => head.size)).size, 2);
    const largeItems = await client.getMany(new Array<string>(65).fill("demo/many-1030"), { signal });
    assert.equal(largeItems.filter(({ value }) => value?.length === 300_000).length, 65);
    assert.deepEqual(await client.getMany([]), []);
  });

  addTest("a session that a full outbox keeps from being attested is reported, and attested later", async (context) => {
    let isAuditDown = true;
    const stateRequest = { url: `${devnet.genesis.validators[0]?.url}/v1/ledger/final`, body: new Uint8Array(32), signal: context.signal };
    const initialState = await waitUntil("a final state", async () => {
      const response = await sendWithNode({ ...stateRequest, pinnedKey: devnet.genesis.validators[0]?.publicKey });
      const body = await readBody(response);
      return response.status === 200 ? body : undefined;
    });
    const transport = interceptRequests(async (request, forward) => {
      if (isAuditDown && request.url.endsWith("/submit")) return new Uint8Array(); // accepted, never included
      // A final state from after the first read could cover the first attestations.
      if (isAuditDown && request.url.endsWith("/ledger/final")) return initialState;
      return isAuditDown && /attest|epoch/.test(request.url) ? failRequest() : forward();
    });
    let coveredCount = 0;
    const client = await openTestClient(context, devnet, {
      transport,
      onAttestation: ({ epoch, operationCount }) => (coveredCount += epoch === undefined ? 0 : operationCount),
    });
    for (let index = 0; index < 64; index++) {
      await client.get("demo/absent");
      await client.attest({ signal: AbortSignal.timeout(20) }).catch(() => undefined);
    }
    await client.get("demo/absent");
    await assert.rejects(client.attest(), { code: "outbox_full" });
    isAuditDown = false;
    await client.attest();
    await waitUntil("65 covered operations", () => coveredCount === 65);
  });

  addTest("get, getMany, put and delete", async (context) => {
    const client = await openTestClient(context, devnet);
    const large = new Uint8Array(3 << 20).map((_, index) => index % 251);
    await Promise.all([
      client.put("demo/a", "one"),
      client.put("demo/empty", ""),
      client.put("demo/large", large),
      client.put("demo/gone", "x"),
    ]);
    assert.equal((await client.delete("demo/gone")).version, 2);
    const items = await client.getMany(["demo/a", { key: "demo/a", knownVersion: 1 }, "demo/empty", "demo/gone", "demo/never"]);
    assert.deepEqual(
      items.map(({ found, version, unchanged, value }) => [found, version, unchanged, decodeValue(value)]),
      [
        [true, 1, false, "one"],
        [true, 1, true, undefined],
        [true, 1, false, ""],
        [false, 2, false, undefined],
        [false, 0, false, undefined],
      ],
    );
    assert.deepEqual((await client.get("demo/large")).value, large);

    const transport = interceptRequests(async (_, forward) => {
      const response = await forward();
      receivedByteCount += response.length;
      return response;
    });
    let receivedByteCount = 0;
    assert.equal((await (await openTestClient(context, devnet, { transport })).put("demo/large", "small")).version, 2);
    assert.ok(receivedByteCount < large.length / 10, "an overwrite transferred the previous value");
  });

  addTest("writes of one key keep their order, and conflicts are proven", async (context) => {
    const [client, otherClient] = [await openTestClient(context, devnet), await openTestClient(context, devnet)];
    const writes = await Promise.all(["1", "2", "3"].map((value) => client.put("demo/order", value)));
    assert.deepEqual(
      writes.map(({ version }) => version),
      [1, 2, 3],
    );
    await otherClient.put("demo/order", "4", { expectedVersion: 3 });
    for (const expectedVersion of [3, 0, 9]) await assert.rejects(client.put("demo/order", "x", { expectedVersion }), { code: "conflict" });
    await client.put("demo/order", "5");
    assert.equal((await otherClient.put("demo/order", "6")).version, 6);
    assert.ok((await otherClient.listWrites()).every(({ state }) => state !== "failed"));
  });

  addTest("concurrent views are all linked by the next request", async (context) => {
    const viewCounts: number[] = [];
    const sendAfterAllStarted = createSerialBarrier(4);
    const transport = interceptRequests(({ url, body }, forward) => {
      if (!url.endsWith("read")) return forward();
      // The first reads are answered in ticks of their own.
      return viewCounts.push(decode(ReadRequest, body).views.sizes.length) <= 4 ? sendAfterAllStarted(() => forward()) : forward();
    });
    const client = await openTestClient(context, devnet, { transport });
    await Promise.all(Array.from({ length: 100 }, (_, index) => client.get(`demo/${index}`)));
    for (let count = 0; count < 3; count++) await client.get("demo/absent");
    assert.ok(Math.max(...viewCounts) > 1);
    assert.equal(viewCounts.at(-1), 1);
  });

  addTest("the views of concurrent requests are linked before they are attested, unless no proof arrives", async (context) => {
    for (const hasProof of [true, false]) {
      const viewCounts = new Set<number>();
      const transport = interceptRequests(async ({ url, body }, forward) => {
        if (url.endsWith("/attest")) viewCounts.add(decode(Attestation, body).views.length);
        // Every read names no view, and is answered in a tick of its own.
        if (url.endsWith("read")) return sendAfterAllStarted(() => forward());
        return url.endsWith("/proof") && !hasProof ? failRequest() : forward();
      });
      const sendAfterAllStarted = createSerialBarrier(4);
      const genesis = { ...devnet.genesis, ledger: { ...devnet.genesis.ledger, blockIntervalMs: 1000 } };
      const client = await openTestClient(context, devnet, { transport, genesis });
      await Promise.all([0, 1, 2, 3].map((index) => client.get(`demo/${index}`)));
      await client.close();
      assert.deepEqual([...viewCounts], [hasProof ? 1 : 4]);
    }
  });

  addTest("bad input is refused before any request", async (context) => {
    const transport = context.mock.fn(failRequest);
    const client = await openTestClient(context, devnet, { transport });
    const invalidCalls = [
      client.get(""),
      client.get("a\n"),
      client.get("\ud800"),
      client.get("a", { knownVersion: -1 }),
      client.getMany([...new Array<string>(2000).fill("a"), ""]),
      client.get("a", { confirmation: "always" as never }),
      client.put("demo/a", new Uint8Array((16 << 20) + 1)),
      client.put("demo/a", undefined as never),
      client.delete("demo/a", { expectedVersion: 0.5 }),
      Client.open({ genesis: devnet.genesis }),
      Client.open({ genesis: {} as never }),
      openClient({ genesisFile: devnet.getPath("absent.json"), stateDirectory: devnet.getPath("absent-state") }),
    ];
    await Promise.all(invalidCalls.map((call) => assert.rejects(call, { code: "invalid" })));
    await assert.rejects(client.put("root", "x"), { code: "unauthorized" });
    await client.close();
    await assert.rejects(client.get("a"), { code: "closed" });
    assert.equal(transport.mock.callCount(), 0);
  });

  addTest("a revoked publisher's write is proven unauthorized", async (context) => {
    const signer = await createSigner(await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
    const owner = await openTestClient(context, devnet, { signer: await loadSigner(devnet, "owner") });
    const publisher = await openTestClient(context, devnet, { signer });
    await assert.rejects(publisher.put("acme/key", "0"), { code: "unauthorized" });
    await owner.put("_publishers/acme", hexToBytes(signer.publicKey));
    await publisher.put("acme/key", "1");
    await owner.delete("_publishers/acme");
    await assert.rejects(publisher.put("acme/key", "2"), { code: "unauthorized" });
    assert.equal(decodeValue((await owner.get("acme/key")).value), "1");
  });

  addTest("a full outbox refuses a write", async (context) => {
    const client = await openTestClient(context, devnet, { maxOutboxBytes: 2000 });
    await assert.rejects(client.put("demo/full", new Uint8Array(2000)), { code: "outbox_full" });
    assert.equal((await client.get("demo/full")).version, 0);
  });

  addTest("one paused and one failing node of each role delay nothing for long", async (context) => {
    const seenOrigins = new Map<string, string[]>();
    const transport = interceptRequests((request, forward) => {
      const { origin, pathname } = new URL(request.url);
      const origins = [...new Set([...(seenOrigins.get(pathname) ?? []), origin])];
      seenOrigins.set(pathname, origins);
      if (origin === origins[0]) return waitForAbort(request);
      return origin === origins[1] && pathname.endsWith("read") ? failRequest() : forward();
    });
    const client = await openTestClient(context, devnet, { transport });
    assert.equal((await client.get("demo/absent")).found, false);
    assert.equal((await client.attest())[0]?.direct, false);
  });

  addTest("an acknowledgment of a distant epoch is replaced", async (context) => {
    const distantEpoch = 1_000_000;
    let faultyUrl: string | undefined;
    const transport = interceptRequests(async ({ url, body }, forward) => {
      if (url.includes("/relay/")) return failRequest();
      if (!url.endsWith("/attest") || url !== (faultyUrl ??= url)) return forward();
      return encode(Acknowledgment, await signAcknowledgment(devnet, url, decode(Attestation, body), distantEpoch, "matched"));
    });
    const client = await openTestClient(context, devnet, { transport });
    await client.get("demo/absent");
    assert.ok(((await client.attest())[0]?.epoch ?? Infinity) < distantEpoch);
  });

  addTest("a changed, replayed or truncated response is rejected and counted", async (context) => {
    const writer = await openTestClient(context, devnet);
    await writer.put("demo/tampered", "value");
    let tamper = (response: Uint8Array) => response;
    let rejectedCount = 0;
    const transport = interceptRequests(async ({ url }, forward) => (url.endsWith("read") ? tamper(await forward()) : forward()));
    const client = await openTestClient(context, devnet, { transport, onAttestation: (result) => (rejectedCount += result.rejectedCount) });
    let original: Uint8Array = new Uint8Array();
    const changeValue = (response: Uint8Array) => (original = response).with(Buffer.from(response).lastIndexOf("value"), 0);
    for (tamper of [changeValue, () => original, (response: Uint8Array) => response.subarray(0, 150)]) {
      await assert.rejects(client.get("demo/tampered"), { code: "rejected" });
    }
    tamper = (response) => response;
    assert.equal(decodeValue((await client.get("demo/tampered")).value), "value");
    await client.close();
    assert.equal(rejectedCount, 3);
  });

  addTest("a write without a response and an unsent attestation survive a restart", async (context) => {
    const stateDirectory = devnet.getPath("restart-state");
    let isOffline = false;
    const transport = interceptRequests(async (request, forward) => {
      if (isOffline) return failRequest();
      const response = await forward();
      if (!request.url.endsWith("write")) return response;
      isOffline = true;
      interruption.abort();
      return failRequest();
    });
    const interruption = new AbortController();
    const first = await openTestClient(context, devnet, {
      transport,
      store: await openDirectoryStore(stateDirectory),
      genesis: lengthenEpochs(devnet.genesis),
    });
    await assert.rejects(openDirectoryStore(stateDirectory), { code: "invalid" });
    await first.get("demo/restart");
    const { write } = await catchUnknownOutcome(first.put("demo/restart", "once", { signal: interruption.signal }));
    await assert.rejects(first.close({ signal: AbortSignal.timeout(200) }), { code: "not_covered", stored: true });

    const attestedCounts: number[] = [];
    const second = await openClient({
      genesisFile: devnet.getPath("genesis.json"),
      stateDirectory,
      onAttestation: (result) => attestedCounts.push(result.operationCount),
    });
    assert.equal(second.publicKey, first.publicKey);
    assert.equal((await second.waitForWrite(write, "receipted")).version, 1);
    await waitUntil("the first client's attestation", () => attestedCounts.length);
    assert.equal((await second.get("demo/restart")).version, 1);
    await second.close();
    assert.equal(
      attestedCounts.reduce((sum, count) => sum + count),
      3,
    );
  });

  addTest("a failing store withholds responses and writes, but not the attestation", async (context) => {
    const store: Store = new MemoryStore();
    const attestationUrls = new Set<string>();
    const transport = interceptRequests(({ url }, forward) => {
      if (url.endsWith("/v1/attest")) attestationUrls.add(url);
      return url.includes("/relay/") ? failRequest() : forward();
    });
    const client = await openTestClient(context, devnet, { store, transport });
    await client.put("demo/store", "1");
    const update = context.mock.method(store, "update", () => Promise.reject(new Error("disk is full")));
    await assert.rejects(client.get("demo/store"), /disk is full/);
    await assert.rejects(client.put("demo/store", "2"), { code: "unavailable", message: "the client's store has failed: disk is full" });
    await assert.rejects(client.attest(), /disk is full/);
    assert.ok(attestationUrls.size >= 3);
    update.mock.restore();
    assert.equal((await client.put("demo/store", "3")).version, 2);
    await client.close();
  });

  addTest("a store of another ledger or format version is refused", async (context) => {
    const store = new MemoryStore();
    await (await openTestClient(context, devnet, { store })).close();
    await assert.rejects(Client.open({ genesis: otherGenesis, store }), /belongs to ledger/);
    await store.update("state", (value) => new Map([["state", value?.with(0, 2)]]));
    await assert.rejects(Client.open({ genesis: devnet.genesis, store }), /format version 2 is not supported/);
  });

  addTest("TLS is pinned to the node's key", async () => {
    const { url } = getElement(devnet.genesis.log.servers, 0);
    const request = { url: `${url}/v1/commitment`, body: new Uint8Array(), signal: new AbortController().signal };
    await assert.rejects(sendWithNode({ ...request, pinnedKey: devnet.genesis.log.descriptor.owner }), /does not have key/);
    await assert.rejects(sendWithNode({ ...request, pinnedKey: undefined }), /certificate/);
  });

  await Promise.all(subtests);
});
