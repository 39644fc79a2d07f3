// A client in Node.js against a cheating server. The tests share one devnet and run in order.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type AttestationResult, getObservedRecord, MemoryStore } from "../src/index.js";
import { decode } from "../src/protocol/codec.js";
import { ViewReport } from "../src/protocol/confirmation.js";
import { decodeValue, interceptRequests, lengthenEpochs, loadSigner, openTestClient } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

const timeout = 90_000;
const victimStore = new MemoryStore();

test("a stale read reaches only an established background session, and a conviction names its key", { timeout }, async (context) => {
  await (await openTestClient(context, devnet)).put("demo/key", "old");
  const options = { endpointOverrides: {}, genesis: lengthenEpochs(devnet.genesis) };
  const policies = ["background", "wait", "require"] as const;
  const [victim, ...protectedClients] = await Promise.all(
    policies.map(async (confirmation) => {
      const client = await openTestClient(context, devnet, { ...options, confirmation });
      await client.get("demo/key");
      return client;
    }),
  );
  assert.ok(victim);
  protectedClients.push(await openTestClient(context, devnet, { ...options, confirmation: "background" }));
  Object.assign(options.endpointOverrides, await devnet.hideRevocation("demo/key"));

  const { value, confirmed } = await victim.get("demo/key");
  assert.deepEqual([decodeValue(value), confirmed], ["old", false]);
  const observation = await devnet.waitForServedObservation(); // without any attestation
  assert.deepEqual([observation.key, getObservedRecord(observation)?.version], ["demo/key", 1]);
  await assert.rejects(victim.checkViolation(), { code: "violation" });
  for (const client of protectedClients) await assert.rejects(client.get("demo/key"), { code: "violation" });
});

test("a new session reads nothing from the convicted server, unless it opts out", { timeout }, async (context) => {
  const store = new MemoryStore();
  const client = await openTestClient(context, devnet, { store });
  await assert.rejects(client.get("demo/key"), { code: "violation" });
  await waitUntil("the conviction", async () => (await client.getProgress()).convicted);
  await assert.rejects(client.put("demo/key", "x"), { code: "violation" });
  await assert.rejects((await openTestClient(context, devnet, { store })).checkViolation(), { code: "violation" });
  assert.equal((await (await openTestClient(context, devnet, { store, continueAfterViolation: true })).get("demo/key")).version, 2);
});

test("a response from another branch is rejected, and without uploadReceipts no receipt is kept or sent", { timeout }, async (context) => {
  const endpointOverrides = await devnet.startBranch("demo/key");
  const store = new MemoryStore();
  const routes = new Set<string>();
  const receiptCounts = new Set<number>();
  const transport = interceptRequests(({ url, body }, forward) => {
    routes.add(new URL(url).pathname);
    if (url.endsWith("/report")) receiptCounts.add(decode(ViewReport, body).receipts.length);
    return forward();
  });
  const options = { store, transport, continueAfterViolation: true, uploadReceipts: false };
  await (await openTestClient(context, devnet, { ...options, endpointOverrides })).get("demo/key");
  const client = await openTestClient(context, devnet, options);
  await assert.rejects(client.get("demo/key"), { code: "rejected" });
  assert.deepEqual(await store.listKeys("receipt/"), []);
  await client.close();
  assert.ok(routes.has("/v1/attest") && !routes.has("/v1/receipts"));
  assert.deepEqual([...receiptCounts], [0]);
});

test("a write that only a private branch holds is dropped", { timeout }, async (context) => {
  const options = { signer: await loadSigner(devnet, "owner"), continueAfterViolation: true };
  const honest = await openTestClient(context, devnet, options);
  await honest.put("root", "1");
  const victim = await openTestClient(context, devnet, {
    ...options,
    store: victimStore,
    endpointOverrides: await devnet.startBranch("root"),
  });
  const write = await victim.put("root", "2", { expectedVersion: 1 });
  for (const value of ["a", "b", "c"]) await honest.put("other", value);
  await assert.rejects(victim.waitForWrite(write, "saved"), { code: "dropped" });
});

test("only a saved conflict decides a write after a violation", { timeout }, async (context) => {
  const [{ signal }, options] = [context, { signer: await loadSigner(devnet, "owner"), continueAfterViolation: true }];
  const [client, other] = [await openTestClient(context, devnet, options), await openTestClient(context, devnet, options)];
  await client.put("contended", "first", { signal });
  const { receipt } = await other.put("contended", "concurrent", { signal });
  await assert.rejects(client.put("contended", "second", { signal, expectedVersion: 1 }), { code: "conflict" });
  assert.ok(receipt && (await client.getProgress({ signal })).saved.size > receipt.index, "the conflict is reported before it is saved");
  assert.equal((await client.put("contended", "third", { signal })).version, 3);
});

test("a client that cannot reach the nodes of its genesis file finds the new configuration", { timeout }, async (context) => {
  const { servers, aggregatorGroups } = devnet.genesis.log;
  const endpointOverrides = Object.fromEntries([...servers, ...aggregatorGroups.flat()].map(({ url }) => [url, "retired:"]));
  const transport = interceptRequests(({ url }, forward) =>
    url.startsWith("retired:") ? Promise.reject(new Error("retired")) : forward(),
  );
  const isDirect: boolean[] = [];
  const onAttestation = ({ direct }: AttestationResult) => isDirect.push(direct);
  const client = await openTestClient(context, devnet, { endpointOverrides, transport, onAttestation, continueAfterViolation: true });
  await devnet.reconfigure("move");
  assert.equal((await client.get("demo/key", { signal: context.signal })).version, 2);
  await client.close();
  assert.deepEqual(isDirect, [false]);
});

test("a client that failed closed follows the successor log, and writes the dropped value there", { timeout }, async (context) => {
  const attestations: AttestationResult[] = [];
  const client = await openTestClient(context, devnet, { store: victimStore, onAttestation: (result) => attestations.push(result) });
  await assert.rejects(client.get("root"), { code: "violation" });
  await devnet.reconfigure("successor");
  await waitUntil("the write in the successor", async () => (await client.listWrites()).some(({ state }) => state === "receipted"));
  assert.equal(decodeValue((await client.get("root")).value), "2");
  await assert.rejects(client.close(), { code: "not_covered" }); // no aggregator audits this successor
  assert.ok(attestations.some(({ direct }) => direct));

  const readUrls = new Set<string>();
  const transport = interceptRequests(({ url }, forward) => (url.endsWith("read") && readUrls.add(url), forward()));
  const restarted = await openTestClient(context, devnet, { store: victimStore, transport });
  assert.equal(decodeValue((await restarted.get("root")).value), "2");
  assert.equal(readUrls.size, 1, "the restarted client also read from the previous log");
});
