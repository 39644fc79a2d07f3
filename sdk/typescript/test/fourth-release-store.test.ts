// fourth-release-store.json is a copy of the fourth release's store during a forced deletion. It has covered, receipted,
// timed-out, chained and canceled writes, and forced deletions that are pending, queued behind a put, canceled and applied.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { ARCHIVE_PREFIX, convertEntry, OutboxEntry, WRITE_PREFIX } from "../src/client/outbox-entry.js";
import { Client, MemoryStore, parseGenesis, type Transport, type WriteStatus } from "../src/index.js";
import { hexToBytes, ZERO_HASH } from "../src/protocol/bytes.js";
import { decode } from "../src/protocol/codec.js";
import { WriteRequest } from "../src/protocol/receipt.js";
import { decodeValue, waitForAbort } from "./clients.js";
import { waitUntil } from "./devnet.js";

const fixture = JSON.parse(readFileSync(new URL("fourth-release-store.json", import.meta.url), "utf8")) as {
  genesisText: string;
  values: Record<string, string>;
};

async function loadStore(): Promise<MemoryStore> {
  const store = new MemoryStore();
  await store.update("state", () => new Map(Object.entries(fixture.values).map(([key, value]) => [key, hexToBytes(value)])));
  return store;
}

async function openClient(context: TestContext, store: MemoryStore, transport: Transport = waitForAbort): Promise<Client> {
  const signer = { publicKey: ZERO_HASH, sign: () => Promise.reject(new Error("no stored write has this signer")) };
  const client = await Client.open({ genesis: parseGenesis(fixture.genesisText), store, transport, signer });
  context.after(() => client.close({ signal: AbortSignal.abort() }).catch(() => undefined));
  return client;
}

function listRecords(prefix: string) {
  return Object.entries(fixture.values).flatMap(([key, value]) =>
    key.startsWith(prefix) ? convertEntry(decode(OutboxEntry, hexToBytes(value)), prefix === ARCHIVE_PREFIX) : [],
  );
}

test("the writes of the fourth release keep their order, values and outcomes", async (context) => {
  const sentWrites = new Set<string>();
  const client = await openClient(context, await loadStore(), (request) => {
    for (const { write, value } of request.url.endsWith("write") ? decode(WriteRequest, request.body).writes : [])
      sentWrites.add(`${write.key} ${decodeValue(value)}`);
    return Promise.resolve({ status: 403, body: [] });
  });
  const descriptions: Record<string, string[]> = {};
  for (const { key, valueHash, version, state } of await client.listWrites())
    (descriptions[key] ??= []).push(`${valueHash === ZERO_HASH ? "deletion" : "put"} ${version} ${state}`);
  assert.deepEqual(descriptions, {
    "demo/receipted": ["deletion 1 receipted"],
    "demo/queued": ["put 1 pending", "put 2 failed", "put 2 pending", "deletion 3 pending"],
    "demo/withdrawn": ["put 1 withdrawn", "put 1 pending", "deletion 2 pending"],
    "demo/conditional": ["put 1 pending"],
    "demo/chained": ["put 1 pending", "put 2 pending", "deletion 3 pending"],
    "demo/deleted": ["deletion 2 pending", "put 3 pending"],
    "demo/forced": ["deletion 2 pending"],
    "demo/forced-applied": ["deletion 777897 receipted"],
    "demo/forced-canceled": ["deletion 2 withdrawn"],
    "demo/forced-queued": ["put 2 pending", "deletion 3 pending"],
    "demo/forced-running": ["deletion 2 pending"],
  });
  const expectedWrites = ["chained first", "conditional value", "deleted ", "queued first", "withdrawn second"];
  await waitUntil("the resends", () => expectedWrites.every((write) => sentWrites.has(`demo/${write}`)));

  const archived = listRecords(ARCHIVE_PREFIX);
  assert.equal(archived.length, 10);
  for (const { write } of archived) {
    const status = { key: write.key, state: "pending", operationId: write.operationId } as WriteStatus;
    assert.equal((await client.waitForWrite(status, "saved")).version, write.version);
  }
});

test("the records of the fourth release keep their chained versions and forced copies", () => {
  const records = listRecords(WRITE_PREFIX);
  assert.deepEqual(
    records.flatMap(({ write, chainedVersions }) => (chainedVersions ? `${write.key} ${chainedVersions.join()}` : [])),
    ["demo/chained 2,2", "demo/chained 3,3"],
  );
  assert.deepEqual(
    records.flatMap(({ write, hasForcedCopy }) => (hasForcedCopy ? write.key : [])).sort(),
    ["forced", "forced-applied", "forced-canceled", "forced-queued", "forced-running"].map((name) => `demo/${name}`),
  );
});

test("no cancellation fails a deletion that the fourth release has forced", async (context) => {
  const client = await openClient(context, await loadStore());
  const queued = (await client.listWrites()).findLast(({ key }) => key === "demo/forced-queued");
  assert.ok(queued);
  await assert.rejects(client.cancelWrite(queued, { signal: AbortSignal.timeout(300) }), { code: "unknown_outcome" });
});
