// third-release-store.json has what the third release left in its store after a covered write, a receipted one, timed-out ones and two cancellations.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Outcomes } from "../src/client/outbox-entry.js";
import { Client, MemoryStore, parseGenesis, type Transport, type WriteStatus } from "../src/index.js";
import { hexToBytes, ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode } from "../src/protocol/codec.js";
import { WriteRequest } from "../src/protocol/receipt.js";
import { decodeValue, waitForAbort } from "./clients.js";
import { waitUntil } from "./devnet.js";

const fixture = JSON.parse(readFileSync(new URL("third-release-store.json", import.meta.url), "utf8")) as {
  genesisText: string;
  values: Record<string, string>;
};

async function describeWrites(client: Client, key: string): Promise<string[]> {
  const writes = (await client.listWrites()).filter((write) => write.key === key);
  return writes.map(({ valueHash, version, state }) => `${valueHash === ZERO_HASH ? "deletion" : "put"} ${version} ${state}`);
}

test("the writes of the third release keep their order, values and outcomes", async (context) => {
  const store = new MemoryStore();
  await store.update("state", () => new Map(Object.entries(fixture.values).map(([key, value]) => [key, hexToBytes(value)])));
  const sentWrites = new Set<string>();
  const transport: Transport = (request) => {
    for (const { write, value } of request.url.endsWith("write") ? decode(WriteRequest, request.body).writes : [])
      sentWrites.add(`${write.key} ${decodeValue(value)}`);
    return waitForAbort(request);
  };
  const signer = { publicKey: ZERO_HASH, sign: () => Promise.reject(new Error("no stored write has this signer")) };
  const openClient = async () => {
    const opened = await Client.open({ genesis: parseGenesis(fixture.genesisText), store, transport, signer });
    context.after(() => opened.close({ signal: AbortSignal.abort() }).catch(() => undefined));
    return opened;
  };
  const client = await openClient();
  assert.deepEqual(await describeWrites(client, "demo/receipted"), ["deletion 1 receipted"]);
  assert.deepEqual(await describeWrites(client, "demo/queued"), ["put 1 pending", "put 2 failed", "put 2 pending", "deletion 3 pending"]);
  assert.deepEqual(await describeWrites(client, "demo/withdrawn"), ["put 1 withdrawn", "put 1 pending", "deletion 2 pending"]);
  await waitUntil("the resends", () => sentWrites.size >= 3);
  assert.deepEqual([...sentWrites].sort(), ["demo/conditional value", "demo/queued first", "demo/withdrawn second"]);

  const { operationId } = getElement(decode(Outcomes, hexToBytes(fixture.values.outcomes ?? "")), 0);
  assert.equal((await client.waitForWrite({ key: "demo/covered", state: "pending", operationId } as WriteStatus, "saved")).state, "saved");

  const third = getElement(
    (await client.listWrites()).filter(({ key }) => key === "demo/queued"),
    2,
  );
  const interruption = new AbortController();
  const cancellation = assert.rejects(client.cancelWrite(third, interruption), { code: "unknown_outcome" });
  await assert.rejects(client.waitForWrite(third, "saved"), { code: "withdrawn" });
  interruption.abort();
  await cancellation;
  assert.deepEqual(await describeWrites(await openClient(), "demo/queued"), [
    "put 1 pending",
    "put 2 failed",
    "put 2 withdrawn",
    "deletion 2 pending",
  ]);
});
