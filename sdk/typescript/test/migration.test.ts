// A client in Node.js across a real migration, whose successor log has a write nonce.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { WriteState, WriteStatus } from "../src/index.js";
import { catchUnknownOutcome, decodeValue, failRequest, interceptRequests, openTestClient } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

test("a client reads migrated records, and signs its pending and new writes for the successor", { timeout: 180_000 }, async (context) => {
  const devnet = await Devnet.start();
  context.after(() => devnet.stop());
  let [isBlocked, hidesProofs] = [false, true];
  const transport = interceptRequests(({ url }, forward) =>
    (isBlocked && url.endsWith("write")) || (hidesProofs && url.endsWith("proof")) ? failRequest() : forward(),
  );
  const states: WriteState[] = [];
  const onWriteState = ({ key, version, state }: WriteStatus) => key === "demo/migrated" && version === 1 && states.push(state);
  const client = await openTestClient(context, devnet, { transport, onWriteState, confirmation: "require" });
  const migrated = await client.put("demo/migrated", "old");
  await client.put("demo/pending", "first");
  isBlocked = true;
  await catchUnknownOutcome(client.put("demo/pending", "second", { signal: AbortSignal.timeout(3000) }));

  assert.ok((await devnet.migrate()) > 0);
  isBlocked = false;
  const readValue = async (key: string) => decodeValue((await client.get(key).catch(() => undefined))?.value);
  await waitUntil("the pending write in the successor", async () => (await readValue("demo/pending")) === "second");
  assert.equal(await readValue("demo/migrated"), "old");
  hidesProofs = false;
  await client.waitForWrite(migrated, "saved");
  assert.deepEqual(states, ["pending", "receipted", "saved"]);
  const { version, confirmed } = await client.put("demo/migrated", "new");
  assert.deepEqual([version, confirmed], [2, true]);
  assert.equal(await devnet.runCommand(["get", "demo/migrated"]), "new");
  assert.equal(await devnet.runCommand(["get", "demo/pending"]), "second");
});
