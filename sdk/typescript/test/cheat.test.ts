// A client in Node.js against a cheating server. The tests share one devnet and run in order.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type AttestationResult, getObservedRecord, MemoryStore } from "../src/index.js";
import { decodeValue, interceptRequests, loadSigner, openTestClient } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

const timeout = 90_000;
const victimStore = new MemoryStore();

test("a stale read fails the client closed, and its uploaded receipt names the key in the conviction", { timeout }, async (context) => {
  const publisher = await openTestClient(context, devnet);
  await publisher.put("demo/key", "old");
  const endpointOverrides = await devnet.startBranch("demo/key");
  await publisher.waitForWrite(await publisher.delete("demo/key"), "saved");

  const victim = await openTestClient(context, devnet, { endpointOverrides });
  assert.equal(decodeValue((await victim.get("demo/key")).value), "old");
  await victim.attest();
  await assert.rejects(victim.get("demo/key"), { code: "violation", message: /aggregators report/ });

  const observation = await waitUntil("a conviction that names the key", async () => {
    const files = await Promise.all([0, 1, 2].map((number) => devnet.exportVerdict(`conviction-${number}`)));
    return files
      .map((file) => file?.record.conviction?.evidence)
      .map((evidence) => (evidence?.equivocation ?? evidence?.staleRead)?.served)
      .find(Boolean);
  });
  assert.deepEqual([observation.key, getObservedRecord(observation)?.version], ["demo/key", 1]);
});

test("another client learns of the conviction, and operates only if it opts out", { timeout }, async (context) => {
  const store = new MemoryStore();
  const client = await openTestClient(context, devnet, { store });
  await waitUntil("the conviction", async () => (await client.getProgress()).convicted);
  await assert.rejects(client.put("demo/key", "x"), { code: "violation" });
  await assert.rejects((await openTestClient(context, devnet, { store })).checkViolation(), { code: "violation" });
  assert.equal((await (await openTestClient(context, devnet, { store, continueAfterViolation: true })).get("demo/key")).version, 2);
});

test("a response from another branch is rejected, and without uploadReceipts no receipt is kept or sent", { timeout }, async (context) => {
  const endpointOverrides = await devnet.startBranch("demo/key");
  const store = new MemoryStore();
  const routes = new Set<string>();
  const transport = interceptRequests(({ url }, forward) => (routes.add(new URL(url).pathname), forward()));
  const options = { store, transport, continueAfterViolation: true, uploadReceipts: false };
  await (await openTestClient(context, devnet, { ...options, endpointOverrides })).get("demo/key");
  const client = await openTestClient(context, devnet, options);
  await assert.rejects(client.get("demo/key"), { code: "rejected" });
  assert.deepEqual(await store.listKeys("receipt/"), []);
  await client.close();
  assert.ok(routes.has("/v1/attest") && !routes.has("/v1/receipts"));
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
  await client.close();
  assert.ok(attestations.some(({ direct }) => direct));

  const offlineLedger = interceptRequests(({ url }, forward) => (url.endsWith("/read") ? forward() : Promise.reject(new Error("offline"))));
  const restarted = await openTestClient(context, devnet, { store: victimStore, transport: offlineLedger });
  assert.equal(decodeValue((await restarted.get("root")).value), "2");
});
