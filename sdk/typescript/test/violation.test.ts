import assert from "node:assert/strict";
import { test } from "node:test";
import { Exchanger } from "../src/client/exchange.js";
import { Network } from "../src/client/network.js";
import { Nodes } from "../src/client/nodes.js";
import { SharedState } from "../src/client/state.js";
import { Scope } from "../src/concurrency/scope.js";
import { MemoryStore, type Store } from "../src/index.js";
import { genesis } from "./vectors.js";

/** Returns the parts of a new client on `store`, whose every request is refused. */
function startClient(store: Store) {
  const scope = new Scope();
  const network = new Network(genesis, new Nodes(() => Promise.resolve({ status: 400, body: [] }), {}), scope);
  const exchanger = new Exchanger({ options: { genesis }, network, state: new SharedState(store, network), scope }, () => undefined);
  return { network, loadSession: () => exchanger.loadSession(scope) };
}

test("a conviction that refused an operation outlasts a restart", async () => {
  const store = new MemoryStore();
  const { network, loadSession } = startClient(store);
  network.noteProgress(network.log.id, { ...network.getProgress(network.log.id), convicted: true });
  await assert.rejects(loadSession(), { code: "violation" });
  await assert.rejects(startClient(store).loadSession(), { code: "violation" });
});
