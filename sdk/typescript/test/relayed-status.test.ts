// The relayed status: the checker's decisions in virtual time, and a provider that cheats with it against a devnet.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { getPublicKeyAsync, signAsync } from "@noble/ed25519";
import { bytesToHex } from "@noble/hashes/utils.js";
import { type MemberLoad, MemberMonitor } from "../src/client/member-load.js";
import { NOT_SIGNED, StatusChecker } from "../src/client/status-checker.js";
import { Scope } from "../src/concurrency/scope.js";
import { TallyrodError } from "../src/errors.js";
import { MemoryStore, type TransportRequest } from "../src/index.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode, encode, type Infer, uint } from "../src/protocol/codec.js";
import { getWitnessCount } from "../src/protocol/genesis.js";
import { buildStatement, hashHex, Prefix } from "../src/protocol/hash.js";
import { LogStatus, LogStatusProof, StatusResponse, verifyFreshStatus } from "../src/protocol/status.js";
import { StatusError } from "../src/routing/status-error.js";
import { failRequest, type Forward, interceptRequests, openTestClient, waitForAbort } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

const EPOCH_MS = 30_000;

/** Returns a checker whose sources answer with `answer`, and the name and time of each request. */
function createChecker(
  answer: (name: string, scope: Scope) => Promise<void>,
  lagMs = 0,
  isMemberConnected = true,
  load: MemberLoad | (() => MemberLoad) = "normal",
) {
  const [requests, startedAt, scope] = [[] as string[], Date.now(), new Scope()];
  const ask = (name: string, parent: Scope) => (requests.push(`${name} ${Date.now() - startedAt}`), answer(name, parent));
  const [provider, nonces] = [{ url: "provider" }, new Set<string>()];
  const checker = new StatusChecker({
    scope,
    epochMs: EPOCH_MS,
    reuseMs: 1000,
    extendTimeout: (timeoutMs) => timeoutMs,
    getProvider: () => ({ ...provider, publicKey: "" }),
    listAggregators: () => ["first", "second"].map((url) => ({ url, publicKey: "" })),
    isMemberConnected: () => isMemberConnected,
    getMemberLoad: typeof load === "string" ? () => load : load,
    getValidator: (index) => ({ url: `validator${index || ""}`, publicKey: "" }),
    queryRelay: (parent, { url }, nonce) => (nonces.add(nonce), ask(url, parent).then(() => lagMs)),
    queryValidators: (parent) => ask("validators", parent),
  });
  return { checker, requests, scope, provider, nonces };
}

/** Omits the retries. */
function listFirstRequests(requests: string[]): string[] {
  const names = requests.map((request) => request.split(" ")[0]);
  return requests.filter((_, index) => names.indexOf(names[index]) === index);
}

test("a silent provider sends a waiting call to the aggregators, and only then to the validators", (context) =>
  runInVirtualTime(context, async () => {
    const { checker, requests, scope } = createChecker((name, parent) => parent.sleep(name === "validators" ? 10 : EPOCH_MS));
    context.mock.method(Math, "random", () => 0);
    checker.prefetch();
    await sleep(3000);
    await checker.waitUntilRecent(scope);
    assert.deepEqual(listFirstRequests(requests), ["provider 0", "first 3750", "second 5250", "validator 6750", "validators 8250"]);
  }));

test("a short outage of the provider or the ledger causes no dial while the status is valid", (context) =>
  runInVirtualTime(context, async () => {
    for (const error of [NOT_SIGNED, new StatusError(429, "", ""), new TallyrodError("unavailable", "connection refused")]) {
      let outageEndsAt = 0;
      const { checker, requests } = createChecker(() => (Date.now() < outageEndsAt ? Promise.reject(error) : Promise.resolve()), 0, false);
      await checker.check(true);
      await sleep(2000);
      outageEndsAt = Date.now() + 2000;
      await checker.check(false);
      assert.deepEqual(listFirstRequests(requests), ["provider 0"]);
    }
  }));

test("overloaded aggregators get only urgent checks while the status is valid, and one of them cannot hold those", (context) =>
  runInVirtualTime(context, async () => {
    const answer = (name: string) =>
      requests.length === 1 || name === "second" ? Promise.resolve() : Promise.reject(new StatusError(503, "", ""));
    const { checker, requests, scope } = createChecker(answer, 0, true, "overloaded");
    context.mock.method(Math, "random", () => 0);
    for (let second = 0; second < 22; second++) {
      await Promise.all([checker.check(false).catch(() => undefined), checker.waitUntilRecent(scope)]);
      await sleep(1000);
    }
    await checker.check(true);
    assert.deepEqual(requests, [
      "provider 0",
      "provider 1000",
      "provider 11000",
      "provider 21000",
      "provider 22000",
      "first 22000",
      "second 26500",
    ]);
  }));

test("a search with a valid status asks a quorum of validators only at the expiry", (context) =>
  runInVirtualTime(context, async () => {
    const answer = () => (requests.length === 1 ? Promise.resolve() : Promise.reject(new TallyrodError("unavailable", "refused")));
    const { checker, requests } = createChecker(answer, 0, false);
    await checker.check(true);
    await sleep(2000);
    await assert.rejects(checker.check(false));
    assert.match(getElement(listFirstRequests(requests), -1), /^validators 300\d\d$/);
  }));

test("the monitor tells an overload from an outage and from one slow member", (context) =>
  runInVirtualTime(context, async () => {
    const monitor = new MemberMonitor((timeoutMs) => timeoutMs);
    const [finishFirst, finishSecond] = [monitor.startRequest("slow"), monitor.startRequest("slow")];
    await sleep(2500);
    const loads = [monitor.load];
    finishFirst(true);
    loads.push(monitor.load);
    monitor.startRequest("fast")(true);
    finishSecond(false);
    await sleep(10);
    monitor.startRequest("slow");
    await sleep(2500);
    assert.deepEqual([...loads, monitor.load], ["silent", "overloaded", "normal"]);
  }));

test("a new session reaches a validator within its first call, and an outage of all nodes backs off the dials", (context) =>
  runInVirtualTime(context, async () => {
    const { checker, requests } = createChecker(() => Promise.reject(new StatusError(503, "", "")), 0, false);
    await assert.rejects(checker.check(false));
    assert.deepEqual(listFirstRequests(requests), ["provider 0", "first 3000", "second 4500", "validator 6000", "validators 7500"]);
    await sleep(EPOCH_MS / 4);
    requests.length = 0;
    await assert.rejects(checker.check(false));
    assert.deepEqual(requests, ["provider 15000"]);
  }));

test("a search asks no quorum while its requests show an overload, and a response sends it back to the provider", (context) =>
  runInVirtualTime(context, async () => {
    const startedAt = Date.now();
    const getAgeMs = () => Date.now() - startedAt;
    const { checker, requests, scope } = createChecker(
      (name, parent) => (name === "provider" && getAgeMs() >= 13_000 ? parent.sleep(10) : parent.sleep(EPOCH_MS)),
      0,
      false,
      () => (getAgeMs() > 4000 ? "overloaded" : "normal"),
    );
    const search = checker.check(false);
    await sleep(13_000);
    await checker.waitUntilRecent(scope);
    assert.equal(getAgeMs(), 13_010);
    assert.deepEqual(listFirstRequests(requests), ["provider 0", "first 3000", "second 4500", "validator 6000"]);
    await search;
  }));

test("an overload sends a check to one validator at a time", (context) =>
  runInVirtualTime(context, async () => {
    for (const error of [new StatusError(429, "", ""), new StatusError(503, "", "")]) {
      const { checker, requests } = createChecker(() => Promise.reject(error), 0, true, "overloaded");
      const startedAt = Date.now();
      await assert.rejects(checker.check(true));
      const names = requests.map((request) => request.split(" ")[0]).filter((name) => name?.startsWith("validator"));
      const successive = names.filter((name, index) => name !== names[index - 1]);
      assert.deepEqual(successive, ["validator", "validator1", "validator2", "validators"]);
      assert.ok(Date.now() - startedAt > EPOCH_MS && Date.now() - startedAt < 3 * EPOCH_MS);
    }
  }));

test("slow members keep no first call from a quorum of validators", (context) =>
  runInVirtualTime(context, async () => {
    for (const memberError of [NOT_SIGNED, new StatusError(429, "", "")]) {
      const startedAt = Date.now();
      const getLoad = () => (Date.now() - startedAt > 800 ? "overloaded" : "normal");
      const answer = (name: string) => sleep(100).then(() => Promise.reject(name === "provider" ? NOT_SIGNED : memberError));
      await assert.rejects(createChecker(answer, 0, false, getLoad).checker.check(true));
      assert.ok(Date.now() - startedAt < 6500, `${Date.now() - startedAt} ms`);
    }
  }));

test("a status with the maximum lag needs a quorum of signers", async () => {
  const seeds = Array.from({ length: 7 }, (_, index) => new Uint8Array(32).fill(index + 1));
  const validators = await Promise.all(seeds.map(async (seed) => ({ url: "", publicKey: bytesToHex(await getPublicKeyAsync(seed)) })));
  const [genesis, nonce, lagSlots] = [{ ...devnet.genesis, validators }, ZERO_HASH, devnet.genesis.ledger.epochBlocks];
  const status = {
    configurations: [genesis.log],
    decidedEpochs: 0,
    unverified: false,
    retired: false,
    convicted: false,
    convictionIndex: 0,
  };
  const challenge = hashHex(Prefix.batchLeaf, nonce);
  const statement = buildStatement("fresh-log-status", genesis.id, challenge, encode(LogStatus, status), encode(uint, lagSlots));
  const signatures = await Promise.all(
    seeds.map(async (seed, validator) => ({ validator, signature: bytesToHex(await signAsync(statement, seed)), lagSlots })),
  );
  const path = { directions: 0, siblings: [] };
  const verifyFirst = (count: number) => verifyFreshStatus(genesis, nonce, { path, status, signatures: signatures.slice(0, count) });
  assert.equal(await verifyFirst(5), 0);
  for (const count of [3, 4]) await assert.rejects(verifyFirst(count), /lags by/);
});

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
    const { checker, requests, scope, nonces } = createChecker((_, parent) => parent.sleep(100));
    checker.prefetch();
    await sleep(10);
    const getTimerTime = Date.now.bind(Date);
    context.mock.method(Date, "now", () => getTimerTime() + EPOCH_MS); // Timers stop while a device sleeps.
    await checker.waitUntilRecent(scope);
    assert.match(getElement(requests, -1), /^first/);
    assert.equal(nonces.size, requests.length); // Replaced aggregators can have the provider's copy of the status.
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
