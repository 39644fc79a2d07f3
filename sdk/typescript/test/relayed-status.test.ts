// The relayed status: the checker's decisions in virtual time, and a provider that cheats with it against a devnet.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { NOT_SIGNED, StatusChecker } from "../src/client/status-checker.js";
import { Scope } from "../src/concurrency/scope.js";
import { MemoryStore, type TransportRequest } from "../src/index.js";
import { getElement } from "../src/protocol/check.js";
import { decode, encode, type Infer } from "../src/protocol/codec.js";
import { getWitnessCount } from "../src/protocol/genesis.js";
import { LogStatusProof, StatusResponse } from "../src/protocol/status.js";
import { failRequest, type Forward, interceptRequests, openTestClient, waitForAbort } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

const EPOCH_MS = 30_000;

/** Returns a checker whose sources answer with `answer`, and the name and time of each request. */
function createChecker(answer: (name: string, scope: Scope) => Promise<void>, lagMs = 0) {
  const [requests, startedAt, scope] = [[] as string[], Date.now(), new Scope()];
  const ask = (name: string, parent: Scope) => (requests.push(`${name} ${Date.now() - startedAt}`), answer(name, parent));
  const provider = { url: "provider" };
  const checker = new StatusChecker({
    scope,
    epochMs: EPOCH_MS,
    reuseMs: 1000,
    extendTimeout: (timeoutMs) => timeoutMs,
    getProvider: () => ({ ...provider, publicKey: "" }),
    listAggregators: () => ["first", "second"].map((url) => ({ url, publicKey: "" })),
    queryRelay: (parent, { url }) => ask(url, parent).then(() => lagMs),
    queryValidators: (parent) => ask("validators", parent),
  });
  return { checker, requests, scope, provider };
}

test("a silent provider sends a waiting call to the aggregators, and only then to the validators", (context) =>
  runInVirtualTime(context, async () => {
    const { checker, requests, scope } = createChecker((name, parent) => parent.sleep(name === "validators" ? 10 : EPOCH_MS));
    checker.prefetch();
    await sleep(3000);
    await checker.waitUntilRecent(scope);
    assert.deepEqual(requests, ["provider 0", "first 3750", "second 5250", "validators 6750"]);
  }));

test("a provider's stall of under 3 s sends no check after a failure to other nodes", (context) =>
  runInVirtualTime(context, async () => {
    const { checker, requests } = createChecker((_, parent) => parent.sleep(2900));
    await checker.check(false);
    assert.deepEqual(requests, ["provider 0"]);
  }));

test("a check follows a call that has failed over", (context) =>
  runInVirtualTime(context, async () => {
    const { checker, requests, scope, provider } = createChecker((name, parent) => parent.sleep(name === "spare" ? 10 : EPOCH_MS));
    checker.prefetch();
    await sleep(1000);
    provider.url = "spare";
    await checker.waitUntilRecent(scope);
    assert.deepEqual(requests, ["provider 0", "spare 1000"]);
  }));

test("a delayed status expires an epoch after its nonce", (context) =>
  runInVirtualTime(context, async () => {
    const { checker } = createChecker((_, parent) => parent.sleep(1900));
    checker.prefetch();
    await sleep(EPOCH_MS - 10);
    assert.equal(checker.isExpired, false);
    await sleep(10);
    assert.equal(checker.isExpired, true);
  }));

test("a lagging status expires when it is an epoch old", (context) =>
  runInVirtualTime(context, async () => {
    const { checker } = createChecker((_, parent) => parent.sleep(10), 20_000);
    checker.prefetch();
    await sleep(EPOCH_MS - 20_010);
    assert.equal(checker.isExpired, false);
    await sleep(10);
    assert.equal(checker.isExpired, true);
  }));

test("overloaded validators are no outage of the ledger", async (context) => {
  const { validators } = devnet.genesis;
  const readKey = async (status: number, answeringCount: number) => {
    const send = interceptRequests((request, forward) => (request.url.endsWith("/relay/status") ? failRequest() : forward()));
    const transport: typeof send = (request) =>
      validators.slice(answeringCount).some(({ url }) => request.url.startsWith(`${url}/`))
        ? Promise.resolve({ status, body: [] })
        : send(request);
    return (await openTestClient(context, devnet, { transport, confirmation: "require" })).get("demo/key");
  };
  await Promise.all([
    readKey(503, 0).then(({ confirmed }) => assert.ok(confirmed)),
    assert.rejects(readKey(429, 0), /not confirmed.*overloaded/),
    assert.rejects(readKey(429, getWitnessCount(devnet.genesis)), /not confirmed.*overloaded/),
  ]);
});

test("a status from before the device slept releases no call", (context) =>
  runInVirtualTime(context, async () => {
    const { checker, requests, scope } = createChecker((_, parent) => parent.sleep(100));
    checker.prefetch();
    await sleep(10);
    const getTimerTime = Date.now.bind(Date);
    context.mock.method(Date, "now", () => getTimerTime() + EPOCH_MS); // Timers stop while a device sleeps.
    await checker.waitUntilRecent(scope);
    assert.match(getElement(requests, -1), /^validators/);
  }));

test("an outage of the ledger costs the aggregators one request in an epoch", (context) =>
  runInVirtualTime(context, async () => {
    const { checker, requests, scope } = createChecker(() => Promise.reject(NOT_SIGNED));
    for (let count = 0; count < 2; count++) {
      await checker.waitUntilRecent(scope);
      await sleep(EPOCH_MS / 8);
    }
    assert.deepEqual(requests, ["provider 0", "first 0", "validators 0", "provider 3750", "validators 3750"]);
  }));

test("a provider that cheats with the status hides no retirement, and sends no client to the validators", async (context) => {
  const { servers } = devnet.genesis.log;
  let earlier: Uint8Array = new Uint8Array();
  const editStatus =
    (edit: (fresh: NonNullable<Infer<typeof StatusResponse>["fresh"]>) => void) => async (_: unknown, forward: Forward) => {
      const response = decode(StatusResponse, await forward());
      if (response.fresh) edit(response.fresh);
      return encode(StatusResponse, response);
    };
  const tactics: Record<string, (request: TransportRequest, forward: Forward) => Promise<Uint8Array>> = {
    withheld: waitForAbort,
    refused: failRequest,
    unsigned: () => Promise.resolve(encode(StatusResponse, { fresh: undefined })),
    replayed: () => Promise.resolve(earlier),
    edited: editStatus(({ status }) => (status.retired = false)),
    "edited lag": editStatus(({ signatures }) => getElement(signatures, 0).lagSlots++),
    "repeated signer": editStatus(({ signatures }) => (signatures[1] = getElement(signatures, 0))),
  };
  const openClient = (store: MemoryStore, relayStatus: (typeof tactics)[string], urls: string[] = []) => {
    const transport = interceptRequests((request, forward) => {
      urls.push(request.url);
      return servers.some(({ url }) => request.url === `${url}/v1/relay/status`) ? relayStatus(request, forward) : forward();
    });
    return openTestClient(context, devnet, { store, transport, confirmation: "background" });
  };
  const stores = Object.keys(tactics).map(() => new MemoryStore());
  for (const store of stores) {
    const client = await openClient(store, async (_, forward) => (earlier = await forward()));
    await client.get("demo/key");
    await client.close();
  }
  await devnet.reconfigure("retire");
  for (const { url } of devnet.genesis.validators) {
    await waitUntil("the final retirement", async () => {
      const response = await fetch(`${url}/v1/log-status`, { method: "POST" });
      return response.ok && decode(LogStatusProof, new Uint8Array(await response.arrayBuffer())).status.retired;
    });
  }
  const checkTactic = async ([name, tactic]: [string, (typeof tactics)[string]], index: number) => {
    const urls: string[] = [];
    const client = await openClient(getElement(stores, index), tactic, urls);
    await assert.rejects(client.get("demo/key"), { reason: "retired" }, name);
    assert.deepEqual(
      urls.filter((url) => url.endsWith("/log-status")),
      [],
      name,
    );
  };
  await Promise.all(Object.entries(tactics).map(checkTactic));
});
