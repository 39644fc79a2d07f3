// second-release-store.json has what the second release left in its store after timed-out writes and two cancellations.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Client, MemoryStore, parseGenesis } from "../src/index.js";
import { hexToBytes, ZERO_HASH } from "../src/protocol/bytes.js";
import { waitForAbort } from "./clients.js";

const fixture = JSON.parse(readFileSync(new URL("second-release-store.json", import.meta.url), "utf8")) as {
  genesisText: string;
  values: Record<string, string>;
};

test("the writes of the second release keep their order, and close the gaps of canceled ones", async (context) => {
  const store = new MemoryStore();
  await store.update("state", () => new Map(Object.entries(fixture.values).map(([key, value]) => [key, hexToBytes(value)])));
  const client = await Client.open({ genesis: parseGenesis(fixture.genesisText), store, transport: waitForAbort });
  context.after(() => client.close({ signal: AbortSignal.abort() }).catch(() => undefined));
  const writes = await client.listWrites();
  const describeWrites = (key: string) =>
    writes.flatMap((write) =>
      write.key === key ? `${write.valueHash === ZERO_HASH ? "deletion" : "put"} ${write.version} ${write.state}` : [],
    );
  assert.deepEqual(describeWrites("demo/receipted"), ["put 1 receipted"]);
  assert.deepEqual(describeWrites("demo/queued"), ["put 1 pending", "put 2 failed", "put 2 pending", "deletion 3 pending"]);
  assert.deepEqual(describeWrites("demo/withdrawn"), ["put 1 withdrawn", "put 1 pending", "deletion 2 pending"]);
});
