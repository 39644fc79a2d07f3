import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { MemoryStore } from "../src/index.js";
import { assembleClient } from "./clients.js";

/** Returns the parts of a new client on `store`, whose every request is refused. */
function startClient(store: MemoryStore) {
  const { network, exchanger, scope } = assembleClient(() => Promise.resolve({ status: 400, body: [] }), store);
  return { network, loadSession: () => exchanger.loadSession(scope) };
}

test("a conviction that refused an operation outlasts a restart", async () => {
  const store = new MemoryStore();
  const { network, loadSession } = startClient(store);
  network.mergeProgress(network.log.id, { ...network.getProgress(network.log.id), convicted: true });
  await assert.rejects(loadSession(), { code: "violation" });
  await assert.rejects(startClient(store).loadSession(), { code: "violation" });
});

test("a conviction that no operation has seen outlasts a restart", async () => {
  const store = new MemoryStore();
  const { network } = startClient(store);
  network.mergeProgress(network.log.id, { ...network.getProgress(network.log.id), convicted: true });
  await setImmediate();
  await assert.rejects(startClient(store).loadSession(), { code: "violation" });
});
