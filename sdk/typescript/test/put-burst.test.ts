import assert from "node:assert/strict";
import { test } from "node:test";
import type { Scope } from "../src/concurrency/scope.js";
import { Exchanger } from "../src/client/exchange.js";
import { History } from "../src/client/history.js";
import { OutboxStore } from "../src/client/outbox-store.js";
import type { Call } from "../src/client/policy.js";
import { Publisher } from "../src/client/publisher.js";
import { Sender } from "../src/client/send.js";
import { ReadResponse, WriteResponse } from "../src/protocol/receipt.js";
import { assembleClient, waitForAbort } from "./clients.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

test("a burst of puts has few version reads at once, and delays no deletion", (context) =>
  runInVirtualTime(context, async () => {
    const assembled = assembleClient(waitForAbort);
    const signer = { publicKey: assembled.network.log.descriptor.owner, sign: () => Promise.resolve(new Uint8Array(64).fill(1)) };
    const client = { ...assembled, options: { ...assembled.options, signer } };
    const exchanger = { run: ({ scope }: Call) => scope.sleep(60_000), loadSession: () => Promise.resolve() } as unknown as Exchanger;
    const outbox = new OutboxStore(client);
    const publisher = new Publisher(client, exchanger, outbox, new Sender(client, exchanger, outbox, new History(client.network)));
    const writeKey = (key: string, value?: Uint8Array) => {
      const applyMutation = (scope: Scope) => publisher.applyMutation({ scope, policy: "wait", isWrite: true }, { key, value });
      return assert.rejects(client.scope.run(applyMutation, { timeoutMs: 2000 }), { code: "unavailable" });
    };
    const calls = Array.from({ length: 200 }, (_, index) => writeKey(`put/${index}`, new Uint8Array(1)));
    await sleep(500);
    calls.push(writeKey("deleted"));
    await sleep(500);
    const lastKeys = [...outbox.core.runningRequests].map(({ keys }) => keys.at(-1));
    assert.deepEqual([lastKeys.length, lastKeys.at(-1)], [65, "deleted"]);
    await Promise.all(calls);
    client.scope.cancel(new Error("the test has ended"));
  }));

test("a read passes writes that keep their slots", (context) =>
  runInVirtualTime(context, async () => {
    const client = assembleClient(waitForAbort);
    const exchanger = new Exchanger(client, undefined as never, undefined as never, () => undefined);
    const startedScopes = new Set<Scope>();
    exchanger.loadSession = (scope) => (startedScopes.add(scope), scope.wait(new Promise<never>(() => undefined)));
    const runCall = async (isWrite: boolean) => {
      let callScope: Scope | undefined;
      const codec = (isWrite ? WriteResponse : ReadResponse) as typeof ReadResponse;
      const exchange = (scope: Scope) => exchanger.run({ scope: (callScope = scope), policy: "wait", isWrite }, codec, () => assert.fail());
      await assert.rejects(client.scope.run(exchange, { timeoutMs: isWrite ? 2000 : 1000 }), { code: "unavailable" });
      return callScope !== undefined && startedScopes.has(callScope);
    };
    const writes = Array.from({ length: 32 }, () => runCall(true));
    assert.ok(await runCall(false), "the read has got no slot");
    await Promise.all(writes);
    client.scope.cancel(new Error("the test has ended"));
  }));
