// Policies, the log's status and the relay, against a devnet whose responses the tests alter. The last test retires its log.
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { Network, NetworkFacts } from "../src/client/network.js";
import { SeenVersions } from "../src/client/versions.js";
import { Scope } from "../src/concurrency/scope.js";
import { type ClientOptions, MemoryStore, parseGenesis, type TransportRequest } from "../src/index.js";
import { Acknowledgment, Attestation, ReceiptUpload, RelayedAcknowledgments } from "../src/protocol/attestation.js";
import { bytesToHex, concatBytes } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode, encode, list, optional } from "../src/protocol/codec.js";
import { Endpoint } from "../src/protocol/configuration.js";
import { Confirmation, Cosigners, ViewReport, withConfirmation } from "../src/protocol/confirmation.js";
import { buildStatement } from "../src/protocol/hash.js";
import { Log } from "../src/protocol/log.js";
import { Observation } from "../src/protocol/observation.js";
import { ReadResponse } from "../src/protocol/receipt.js";
import { LogStatus, LogStatusProof } from "../src/protocol/status.js";
import type { Write } from "../src/protocol/write.js";
import { Nodes } from "../src/routing/nodes.js";
import {
  assembleClient,
  catchUnknownOutcome,
  failRequest,
  type Forward,
  interceptRequests,
  lengthenEpochs,
  loadSigner,
  openTestClient,
  signAcknowledgment,
  waitForAbort,
} from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";
import { encodeUnsignedAnswer, removeConfirmations } from "./report-answers.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

const POLICIES = ["require", "wait", "background"] as const;
const genesis = lengthenEpochs(devnet.genesis);

type Handlers = Record<string, (request: TransportRequest, forward: Forward) => Promise<Uint8Array>>;

/** Opens a client on whose routes, named without "/v1/", `handlers` answer. With one for the validators' status, no node relays the real one. */
async function openWithHandlers(context: TestContext, handlers: Handlers, options: Partial<ClientOptions> = {}) {
  const routes: string[] = [];
  const origins = new Set<string>();
  const transport = interceptRequests((request, forward) => {
    const [origin = "", route = ""] = request.url.split("/v1/");
    if (route !== "edges") routes.push(route);
    origins.add(origin);
    if (route === "relay/status" && handlers["log-status"] && !handlers[route]) return failRequest();
    return handlers[route]?.(request, forward) ?? forward();
  });
  return { client: await openTestClient(context, devnet, { genesis, transport, ...options }), routes, origins };
}

const withholdConfirmation: Handlers[string] = async ({ url }, forward) =>
  concatBytes(await forward({ url: url.replace("confirmed-", "") }), Uint8Array.of(0));
const WITHHOLDING_PROVIDER = {
  "confirmed-read": withholdConfirmation,
  "confirmed-write": withholdConfirmation,
  confirmation: waitForAbort,
};
const NO_AGGREGATORS = { ...WITHHOLDING_PROVIDER, report: failRequest };

/** Returns a handler with which the validators prove a status that has `fields`. */
function proveStatus(fields: Partial<LogStatus>) {
  const status = {
    configurations: [genesis.log],
    decidedEpochs: 9,
    unverified: false,
    retired: false,
    convicted: false,
    convictionIndex: 0,
    ...fields,
  };
  const statement = new Uint8Array(buildStatement("log-status", genesis.id, encode(LogStatus, status)));
  const signStatus = async (validator: number) => ({
    validator,
    signature: bytesToHex(await (await loadSigner(devnet, `validator-${validator}/node`)).sign(statement)),
  });
  return async () => encode(LogStatusProof, { ledger: genesis.id, status, signatures: await Promise.all([0, 1].map(signStatus)) });
}

test("a returning session is confirmed and covered through one server, with a new key", async (context) => {
  const store = new MemoryStore();
  const { client: first } = await openWithHandlers(context, {}, { store, confirmation: "require" });
  assert.equal((await (await openTestClient(context, devnet)).put("demo/key", "value")).confirmed, true);
  await first.get("demo/key");
  const firstKey = first.publicKey;
  assert.equal((await first.attest())[0]?.publicKey, firstKey);

  // On a busy machine, the cosignatures may take longer than the server holds a response.
  const readUntilConfirmed: Handlers[string] = (_, forward) =>
    waitUntil("a confirmation", () =>
      forward().then((response) => decode(withConfirmation(ReadResponse), response).confirmation && response),
    );
  const { client, routes, origins } = await openWithHandlers(context, { "confirmed-read": readUntilConfirmed }, { store });
  assert.notEqual(client.publicKey, firstKey);
  assert.equal((await client.get("demo/key")).confirmed, true);
  assert.deepEqual(await store.listKeys("receipt/"), []);
  await client.close();
  assert.deepEqual([...new Set(routes)], ["relay/status", "confirmed-read", "relay/attest"]);
  assert.equal(routes.filter((route) => route === "relay/status").length, 1);
  assert.deepEqual(
    [...origins].map((origin) => genesis.log.servers.some(({ url }) => url === origin)),
    [true],
  );
});

for (const [name, configurationSequence] of Object.entries({ "an invalid confirmation": 0, "an unknown configuration": 7 })) {
  test(`a response with ${name} goes to the aggregators while the validators are silent`, async (context) => {
    const statusSignals: AbortSignal[] = [];
    let wasStatusPending: boolean | undefined;
    const stallStatus: Handlers[string] = (request) => (statusSignals.push(request.signal), waitForAbort(request));
    const { client } = await openWithHandlers(context, {
      "confirmed-read": async ({ url }, forward) =>
        concatBytes(
          await forward({ url: url.replace("confirmed-", "") }),
          encode(optional(Confirmation), { configurationSequence, cosignatures: [], hashes: [] }),
        ),
      "relay/status": stallStatus,
      "log-status": stallStatus,
      report: (_, forward) => ((wasStatusPending ??= statusSignals[0]?.aborted === false), forward()),
    });
    await client.get("demo/key", { signal: context.signal });
    assert.equal(wasStatusPending, true);
  });
}

test("under background, only the first read of a session waits, and the provider confirms the others afterwards", async (context) => {
  const store = new MemoryStore();
  const { client, routes } = await openWithHandlers(context, {}, { store, confirmation: "background" });
  const isConfirmed = async (confirmation?: "wait") => (await client.get("demo/key", { confirmation })).confirmed;
  assert.deepEqual([await isConfirmed(), await isConfirmed(), await isConfirmed("wait"), await isConfirmed()], [true, false, true, false]);
  assert.equal((await store.listKeys("receipt/")).length, 1);
  await waitUntil("the release of the receipt", async () => (await store.listKeys("receipt/")).length === 0);
  assert.ok(routes.includes("confirmation"));
  await client.attest();
  assert.equal(await isConfirmed(), true);
});

test("a write does not establish a session for reads", async (context) => {
  const { client } = await openWithHandlers(context, {}, { confirmation: "background", signer: await loadSigner(devnet, "owner") });
  await client.get("first"); // the write then needs no read of its own
  await client.attest();
  await client.put("first", "value", { expectedVersion: 0 });
  assert.equal((await client.get("first")).confirmed, true);
});

test("the aggregators confirm what the provider does not", async (context) => {
  const { client } = await openWithHandlers(context, WITHHOLDING_PROVIDER, { confirmation: "require" });
  assert.deepEqual([(await client.get("demo/key")).confirmed, (await client.put("demo/key", "next")).confirmed], [true, true]);
});

test("without aggregators, results are marked unconfirmed, or fail under require", async (context) => {
  const store = new MemoryStore();
  // A write that the client sees saved needs no confirmation.
  const handlers = { ...NO_AGGREGATORS, progress: failRequest, "ledger/final": failRequest };
  const { client, routes } = await openWithHandlers(context, handlers, { store, signer: await loadSigner(devnet, "owner") });
  const items = await client.getMany(Array.from({ length: 100 }, (_, index) => `demo/${index}`));
  assert.ok(items.every(({ confirmed }) => !confirmed));
  assert.equal((await store.listKeys("receipt/")).length, 100);
  routes.length = 0;
  assert.equal((await client.get("demo/key")).confirmed, false);
  assert.ok(!routes.includes("report"), "the second read waited for the aggregators");
  await assert.rejects(client.get("demo/key", { confirmation: "require" }), { code: "unavailable", reason: "unconfirmed" });
  assert.equal(
    (await catchUnknownOutcome(client.put("demo/99", "x", { confirmation: "require", expectedVersion: 0 }))).write.state,
    "receipted",
  );
  assert.equal((await client.attest())[0]?.operationCount, 103);
});

test("receipts are kept until f + 1 aggregators have them or match their view", async (context) => {
  const [store, uploadedKeys] = [new MemoryStore(), new Set<string>()];
  const keys = Array.from({ length: 100 }, (_, index) => `demo/${index}`);
  const handlers: Handlers = {
    ...NO_AGGREGATORS,
    "relay/attest": failRequest,
    attest: async ({ url, body }) => encode(Acknowledgment, await signAcknowledgment(devnet, url, decode(Attestation, body), 1, "unknown")),
    receipts: failRequest,
  };
  const { client } = await openWithHandlers(context, handlers, { store });
  await client.getMany(keys);
  await client.close();
  handlers.receipts = ({ body }) => {
    for (const { key } of decode(ReceiptUpload, body).observations) uploadedKeys.add(key);
    return Promise.resolve(new Uint8Array());
  };
  const { client: next } = await openWithHandlers(context, handlers, { store });
  await next.attest();
  assert.deepEqual([uploadedKeys, await store.listKeys("receipt/")], [new Set(keys), []]);

  handlers.report = async (_, forward) => removeConfirmations(await forward());
  await next.getMany(keys);
  await waitUntil("the bound of the delivered receipts", async () => (await store.listKeys("receipt/")).length === 64);
});

test("a later report omits the receipts that f + 1 aggregators have", async (context) => {
  const uploads = new Set<string>();
  const report: Handlers[string] = ({ body }) => {
    const receipts = decode(ViewReport, body).receipts.map((receipt) => decode(Observation, receipt));
    uploads.add(receipts.map(({ key }) => key).join());
    return Promise.resolve(encodeUnsignedAnswer("unknown", 0, 1, 2));
  };
  context.mock.method(Cosigners.prototype, "verifyReportAcknowledgment", () => Promise.resolve());
  const { client } = await openWithHandlers(context, { ...WITHHOLDING_PROVIDER, report }, { confirmation: "wait" });
  const keys = ["demo/first", "demo/second", "demo/third"];
  for (const key of keys) await client.get(key);
  assert.deepEqual([...uploads], keys);
});

test("an attestation that is kept for its receipts stays covered, and is reported once", async (context) => {
  let reportCount = 0;
  const options = { store: new MemoryStore(), onAttestation: () => reportCount++ };
  const attest: Handlers[string] = async ({ url, body }) =>
    encode(Acknowledgment, await signAcknowledgment(devnet, url, decode(Attestation, body), 1, "unknown"));
  const handlers: Handlers = { ...NO_AGGREGATORS, "relay/attest": failRequest, attest, receipts: failRequest };
  const { client } = await openWithHandlers(context, handlers, options);
  await client.get("demo/key");
  await client.close();
  const listKeys = async () => [...(await options.store.listKeys("receipt/")), ...(await options.store.listKeys("covered/"))];

  const isolated = await openWithHandlers(context, { ...handlers, attest: failRequest }, options);
  await isolated.client.attest();
  await isolated.client.close();
  assert.deepEqual([isolated.routes.includes("submit"), (await listKeys()).length], [false, 2]);

  const connected = await openWithHandlers(context, { ...handlers, receipts: () => Promise.resolve(new Uint8Array()) }, options);
  await connected.client.attest();
  await connected.client.close();
  assert.deepEqual([reportCount, await listKeys()], [1, []]);
});

test("receipts that no aggregator took outlast the violation that their attestation reveals", async (context) => {
  const store = new MemoryStore();
  const attest: Handlers[string] = async ({ url, body }) =>
    encode(Acknowledgment, await signAcknowledgment(devnet, url, decode(Attestation, body), 1, "conflicting"));
  const handlers: Handlers = { ...NO_AGGREGATORS, "relay/attest": failRequest, attest, receipts: failRequest };
  const { client } = await openWithHandlers(context, handlers, { store });
  await client.get("demo/key");
  await client.attest();
  await assert.rejects(client.get("demo/key"), { code: "violation" });
  await client.close();
  assert.equal((await store.listKeys("receipt/")).length, 1);

  const connected = await openWithHandlers(context, { ...handlers, receipts: () => Promise.resolve(new Uint8Array()) }, { store });
  await connected.client.attest();
  await connected.client.close();
  assert.deepEqual([connected.routes.includes("receipts"), await store.listKeys("receipt/")], [true, []]);
});

test("the default policy returns no unconfirmed value, unless the client continues after a violation", async (context) => {
  const { client } = await openWithHandlers(context, NO_AGGREGATORS, { confirmation: undefined });
  for (let count = 0; count < 2; count++) await assert.rejects(client.get("demo/key"), { code: "unavailable", reason: "unconfirmed" });
  const continuing = await openWithHandlers(context, NO_AGGREGATORS, { confirmation: undefined, continueAfterViolation: true });
  assert.equal((await continuing.client.get("demo/key")).confirmed, false);
});

test("under no policy does a session return a value from a log whose status is bad or unknown", async (context) => {
  const cases: [Handlers, object][] = [
    [{ "log-status": proveStatus({ convicted: true }) }, { code: "violation" }],
    [{ ...NO_AGGREGATORS, "log-status": proveStatus({ convicted: true }) }, { code: "violation" }],
    [{ ...NO_AGGREGATORS, "log-status": proveStatus({ unverified: true }) }, { reason: "unverified" }],
    [
      { ...NO_AGGREGATORS, "log-status": failRequest },
      { reason: "unconfirmed", message: /neither the aggregators nor the validators|reads pause/ },
    ],
  ];
  const checkCase = async ([handlers, expected]: [Handlers, object], options: Partial<ClientOptions>) => {
    const { client } = await openWithHandlers(context, handlers, options);
    await assert.rejects(client.get("demo/key"), expected);
    // Under "require", reads pause once the first call's report has been unanswered for 1 s.
    const secondGet = client.get("demo/key");
    const isPaused = await secondGet.then(
      () => false,
      (error: unknown) => options.confirmation === "require" && "reason" in expected && String(error).includes("reads pause"),
    );
    if (!isPaused) await assert.rejects(secondGet, expected);
  };
  await Promise.all(cases.flatMap((tested) => POLICIES.map((confirmation) => checkCase(tested, { confirmation }))));
});

test("a lagging validator does not hide a conviction from a returning client", async (context) => {
  const store = new MemoryStore();
  await (await openWithHandlers(context, {}, { store })).client.get("demo/key");
  let answerCount = 0;
  const { client } = await openWithHandlers(
    context,
    { ...NO_AGGREGATORS, "log-status": () => proveStatus({ convicted: answerCount++ > 0 })() },
    { store },
  );
  await assert.rejects(client.get("demo/key"), { code: "violation" });
});

test("a read of an earlier version than the store has seen is rejected", async (context) => {
  const [store, key] = [new MemoryStore(), "demo/rollback"];
  const { client } = await openWithHandlers(context, {}, { store });
  await client.put(key, "revoked");
  const versions = new SeenVersions(store, new Log(genesis.log.descriptor).id);
  await versions.loadRecords([key]);
  assert.throws(() => versions.checkRecord(key, undefined), /lacks version 1/);
  await versions.saveRecords([{ key, version: 2, operationId: "", valueHash: "" } as Write]);
  for (const confirmation of POLICIES) {
    const { client: restarted } = await openWithHandlers(context, {}, { store, confirmation });
    await assert.rejects(restarted.get(key), { code: "rejected", message: /lacks version 2/ });
  }
});

test("an unverified verdict survives a restart", async (context) => {
  const store = new MemoryStore();
  for (const status of [{ unverified: true }, { decidedEpochs: 8 }]) {
    const { client } = await openWithHandlers(context, { ...NO_AGGREGATORS, "log-status": proveStatus(status) }, { store });
    await assert.rejects(client.get("demo/key"), { reason: "unverified" });
  }
});

test("an unverified log takes writes, and a confirmation suffices without validators", async (context) => {
  const unverified = await openWithHandlers(context, { ...NO_AGGREGATORS, "log-status": proveStatus({ unverified: true }) });
  assert.equal((await unverified.client.put("demo/unverified", "x")).confirmed, false);
  assert.equal((await (await openWithHandlers(context, { "log-status": failRequest })).client.get("demo/key")).confirmed, true);
});

test("the aggregators of the genesis file confirm nothing once the status shows that they were replaced", async (context) => {
  const configurations = [{ ...genesis.log, sequence: 1, firstEpoch: 2 }];
  const proveLate = () => sleep(300).then(proveStatus({ configurations }));
  for (const provider of [{}, WITHHOLDING_PROVIDER]) {
    const { client } = await openWithHandlers(context, { ...provider, "log-status": proveLate });
    assert.equal((await client.get("demo/key")).confirmed, false);
  }
});

test("replaced aggregators neither confirm nor cover for a returning client", async (context) => {
  const replacements = [0, 1, 2, 3].map((index) => ({ url: `http://aggregator-${index}.test`, publicKey: String(index).repeat(64) }));
  const configurations = [{ ...genesis.log, sequence: 1, firstEpoch: 2, aggregatorGroups: [replacements] }];
  const forwardToOldGroup: Handlers[string] = ({ url }, forward) => (url.includes(".test/") ? failRequest() : forward());
  const handlers = {
    "log-status": () => sleep(300).then(proveStatus({ configurations })),
    report: forwardToOldGroup,
    attest: forwardToOldGroup,
  };
  const openReturningClient = async (provider: Handlers) => {
    const store = new MemoryStore();
    const { client } = await openWithHandlers(context, { "relay/attest": failRequest, attest: failRequest }, { store });
    await client.get("demo/key");
    return (await openWithHandlers(context, { ...provider, ...handlers }, { store, confirmation: "require" })).client;
  };
  await Promise.all(
    [{}, { ...WITHHOLDING_PROVIDER, "relay/attest": failRequest }].map(async (provider) => {
      await assert.rejects((await openReturningClient(provider)).get("demo/key"), { reason: "unconfirmed" });
      await assert.rejects((await openReturningClient(provider)).attest({ signal: AbortSignal.timeout(2000) }), { code: "not_covered" });
    }),
  );
});

test("a call leaves the replicas that answer with a maintenance page", async (context) => {
  const brokenUrls = new Set<string>();
  const answerRead: Handlers[string] = ({ url }, forward) => {
    if (brokenUrls.size < genesis.log.servers.length - 1) brokenUrls.add(url);
    // The healthy replica answers after the hedge delay.
    return brokenUrls.has(url) ? Promise.resolve(new TextEncoder().encode("<html>")) : sleep(1500).then(() => forward());
  };
  const { client } = await openWithHandlers(context, { "confirmed-read": answerRead });
  assert.equal((await client.get("demo/key")).confirmed, true);
});

test("a provider that fails every call cannot flood the validators", async (context) => {
  const ledger = { ...devnet.genesis.ledger, blockIntervalMs: 1, epochBlocks: 3_600_000 };
  const handlers = { "confirmed-read": () => sleep(10).then(() => Uint8Array.of(0)) };
  const { client, routes } = await openWithHandlers(context, handlers, { genesis: { ...genesis, ledger } });
  for (let count = 0; count < 20; count++) await assert.rejects(client.get("demo/key"), { code: "rejected" });
  assert.ok(routes.filter((route) => route === "log-status").length <= 2 * genesis.validators.length);
});

test("the provider relays a configuration only if it keeps a quorum of the aggregators that the validators have shown", async () => {
  const group = getElement(genesis.log.aggregatorGroups, 0);
  const replaceMembers = (replacedCount: number) =>
    group.map((member, index) => (index < replacedCount ? { ...member, publicKey: String(index).repeat(64) } : member));
  let handler = proveStatus({});
  let areValidatorsUp = false;
  const checkStatus = async () => {
    restartNetwork();
    areValidatorsUp = true;
    await network.checkStatus();
    areValidatorsUp = false;
  };
  const openNetwork = () =>
    new Network(
      devnet.genesis,
      new Nodes(
        interceptRequests(({ url }) =>
          areValidatorsUp || !genesis.validators.some((node) => url.startsWith(node.url)) ? handler() : failRequest(),
        ),
        {},
      ),
      new Scope(),
    );
  let network = openNetwork();
  // Each step has a new client, which gets what the previous one has stored.
  const restartNetwork = () => {
    const previous = network;
    network = openNetwork();
    network.adoptConfigurations(previous.configurations);
    network.restoreFacts(decode(NetworkFacts, encode(NetworkFacts, previous.getFacts())));
  };
  const isAdopted = async (members: Endpoint[]) => {
    restartNetwork();
    const sequence = network.configuration.sequence + 1;
    handler = proveStatus({ configurations: [{ ...genesis.log, sequence, aggregatorGroups: [members] }] });
    await network.resolveConfiguration(network.scope, sequence);
    return network.configuration.sequence === sequence;
  };
  assert.equal(await isAdopted(replaceMembers(2)), false, "no quorum of the genesis file remains");
  assert.equal(await isAdopted(replaceMembers(1)), true, "before any status check");
  assert.equal(await isAdopted(replaceMembers(2)), false, "a second change before any status check");
  network = openNetwork();
  assert.equal(await isAdopted(group), true, "the same members");
  await checkStatus();
  assert.equal(await isAdopted(replaceMembers(2)), false, "no quorum remains");
  assert.equal(await isAdopted(group.slice(1)), false, "a smaller group");
  assert.equal(await isAdopted(group), true, "the same members again");
  assert.equal(await isAdopted(replaceMembers(1)), true, "one new member");
  assert.equal(await isAdopted(replaceMembers(2)), false, "a second relayed change");
  await checkStatus();
  assert.equal(await isAdopted(replaceMembers(3)), true, "after the validators have shown the second");
  areValidatorsUp = true;
  assert.equal(await isAdopted(group), true, "any change that a status check shows");
});

test("a confirmation that names an unknown configuration makes the client ask the provider first", async (context) => {
  const store = new MemoryStore();
  await (await openWithHandlers(context, {}, { store })).client.get("demo/key");
  const nameNextConfiguration: Handlers[string] = async ({ url }, forward) =>
    concatBytes(
      await forward({ url: url.replace("confirmed-", "") }),
      encode(optional(Confirmation), { configurationSequence: 1, cosignatures: [], hashes: [] }),
    );
  const handlers: Handlers = {};
  const { client, routes } = await openWithHandlers(context, handlers, { store });
  await client.get("demo/key"); // The first call also checks the status.
  [handlers["confirmed-read"], routes.length] = [nameNextConfiguration, 0];
  assert.equal((await client.get("demo/key")).confirmed, true);
  assert.deepEqual(routes.filter((route) => route === "log-status" || route === "report").slice(0, 2), ["log-status", "report"]);
});

test("a waiting call's report is decided once two members are late", (context) =>
  runInVirtualTime(context, async () => {
    const { confirmer, network } = assembleClient((request) =>
      request.url.endsWith("/violation") ? failRequest() : waitForAbort(request),
    );
    const checkpoint = { size: 1, root: "01".repeat(32), signature: "02".repeat(64) };
    confirmer.addView({ log: network.log.id, checkpoint, receipts: [], onEnd: () => undefined, isAwaited: true }, []);
    await sleep(2900);
    assert.equal(confirmer.lacksQuorum, false);
    await sleep(200);
    assert.equal(confirmer.lacksQuorum, true);
    network.scope.cancel(new Error("the test has ended"));
    await sleep(10);
  }));

test("an inflated round trip extends the wait for the relay only within its bound", (context) =>
  runInVirtualTime(context, async () => {
    const startedAt = Date.now();
    const requestTimes: number[] = [];
    const transport = interceptRequests((request) => {
      requestTimes.push(Date.now() - startedAt);
      return waitForAbort(request);
    });
    const network = new Network(genesis, new Nodes(transport, {}), new Scope());
    network.nodes.roundTrip.addSample(2000);
    await assert.rejects(network.callRelay(network.scope, "/v1/relay/attest", new Uint8Array(), 1000));
    assert.deepEqual([requestTimes[0], Date.now() - startedAt], [0, 2000]);
  }));

test("a genesis file that differs only in start_time is named as the cause", async (context) => {
  const otherGenesis = parseGenesis({ ...(JSON.parse(devnet.genesisText) as object), start_time: "2020-01-01T00:00:00Z" });
  const write = await (await openTestClient(context, devnet)).put("demo/genesis", "x");
  const client = await openTestClient(context, devnet, { genesis: otherGenesis });
  const calls = [client.get("demo/key"), client.put("demo/key", "x"), client.getProgress(), client.waitForWrite(write, "saved")];
  await Promise.all(calls.map((call) => assert.rejects(call, { code: "invalid", message: /genesis mismatch/ })));
});

test("a client moves to a listed edge, returns to it, and falls back to the servers", async (context) => {
  const [store, edge] = [new MemoryStore(), { url: "http://edge.test", publicKey: genesis.id }];
  const readUrls: string[] = [];
  let isEdgeDown = false;
  const transport = interceptRequests(({ url }, forward) => {
    if (url.endsWith("/edges")) return Promise.resolve(encode(optional(list(Endpoint, 1)), [edge]));
    if (url.endsWith("read")) readUrls.push(url);
    return url.startsWith(edge.url) && isEdgeDown
      ? failRequest()
      : forward({ url: url.replace(edge.url, getElement(genesis.log.servers, 0).url) });
  });
  const first = await openTestClient(context, devnet, { store, transport });
  await waitUntil("a read through the edge", () => first.get("demo/key").then(() => readUrls.at(-1)?.startsWith(edge.url)));
  [isEdgeDown, readUrls.length] = [true, 0];
  assert.equal((await (await openTestClient(context, devnet, { store, transport })).get("demo/key")).confirmed, true);
  assert.equal(readUrls[0], `${edge.url}/v1/confirmed-read`);
});

test("a session that its second edge answers asks for the list", async (context) => {
  const [store, edges] = [new MemoryStore(), ["a", "b"].map((name) => ({ url: `http://${name}.edge.test`, publicKey: genesis.id }))];
  const urls: string[] = [];
  let removedUrl = "none";
  const transport = interceptRequests(({ url }, forward) => {
    urls.push(url);
    if (url.endsWith("/edges")) return Promise.resolve(encode(optional(list(Endpoint, 2)), edges));
    if (url.startsWith(removedUrl)) return failRequest();
    return forward({ url: url.replace(/^.*edge\.test/, getElement(genesis.log.servers, 0).url) });
  });
  const findUsedEdge = () => edges.find(({ url }) => urls.includes(`${url}/v1/confirmed-read`));
  const first = await openTestClient(context, devnet, { store, transport });
  await waitUntil("a read through an edge", () => first.get("demo/key").then(() => findUsedEdge() !== undefined));
  [removedUrl, urls.length] = [String(findUsedEdge()?.url), 0];
  await (await openTestClient(context, devnet, { store, transport })).get("demo/key");
  await waitUntil("a request for the list", () => Promise.resolve(urls.some((url) => url.endsWith("/edges"))));
});

test("a relay that stalls or repeats a member is bypassed", async (context) => {
  const repeatMember: Handlers[string] = async (_, forward) => {
    const first = getElement(decode(RelayedAcknowledgments, await forward()), 0);
    return encode(RelayedAcknowledgments, [first, first, first]);
  };
  const stallProvider: Handlers[string] = (request, forward) =>
    genesis.log.servers.some(({ url }) => request.url.startsWith(`${url}/`)) ? waitForAbort(request) : repeatMember(request, forward);
  for (const relay of [stallProvider, repeatMember]) {
    const { client, routes } = await openWithHandlers(context, { "relay/attest": relay });
    await client.get("demo/key");
    await client.close();
    assert.ok(routes.filter((route) => route === "attest").length >= 3);
  }
});

test("one aggregator cannot set the covering epoch while another is silent", async (context) => {
  const [faulty, silent] = getElement(genesis.log.aggregatorGroups, 0).map(({ url }) => `${url}/v1/attest`);
  const attest: Handlers[string] = async (request, forward) => {
    if (request.url === silent) return waitForAbort(request);
    if (request.url !== faulty) return forward();
    return encode(Acknowledgment, await signAcknowledgment(devnet, faulty, decode(Attestation, request.body), 1_000_000, "matched"));
  };
  const { client } = await openWithHandlers(context, { "relay/attest": failRequest, attest });
  await client.get("demo/key");
  await assert.rejects(client.attest(), { code: "not_covered" });
});

test("an aggregator that does not know a view gets all its receipts, although it requests none", async (context) => {
  const uploadedKeys = new Set<string>();
  const handlers: Handlers = {
    "relay/attest": failRequest,
    attest: async ({ url, body }) => encode(Acknowledgment, await signAcknowledgment(devnet, url, decode(Attestation, body), 1, "unknown")),
    receipts({ body }) {
      for (const { key } of decode(ReceiptUpload, body).observations) uploadedKeys.add(key);
      return Promise.resolve(new Uint8Array());
    },
  };
  const { client } = await openWithHandlers(context, handlers, { confirmation: "background" });
  assert.equal((await client.get("demo/confirmed")).confirmed, true);
  Object.assign(handlers, { confirmation: waitForAbort, report: waitForAbort });
  const keys = Array.from({ length: 70 }, (_, index) => `demo/${index}`);
  await client.getMany(keys);
  await client.close();
  assert.deepEqual(uploadedKeys, new Set(keys));
});

test("the replaced group's relayed acknowledgments cover in its successor's first epoch", async (context) => {
  const replacements = [0, 1, 2, 3].map((index) => ({ url: `http://aggregator-${index}.test`, publicKey: String(index).repeat(64) }));
  const configurations = [genesis.log, { ...genesis.log, sequence: 1, firstEpoch: 9000, aggregatorGroups: [replacements] }];
  const handlers = { "log-status": proveStatus({ configurations, decidedEpochs: 9000 }), report: failRequest, attest: failRequest };
  const { client } = await openWithHandlers(context, handlers);
  await client.get("demo/key");
  await assert.doesNotReject(client.attest({ signal: AbortSignal.timeout(2000) }));
});

test("without a relay, the replaced group covers in its successor's first epoch", async (context) => {
  const replacements = [0, 1, 2, 3].map((index) => ({ url: `http://aggregator-${index}.test`, publicKey: String(index).repeat(64) }));
  const configurations = [genesis.log, { ...genesis.log, sequence: 1, firstEpoch: 9000, aggregatorGroups: [replacements] }];
  const attest: Handlers[string] = async ({ url, body }) => {
    assert.ok(!url.includes(".test"), "the new group acknowledges only for its own epochs");
    return encode(Acknowledgment, await signAcknowledgment(devnet, url, decode(Attestation, body), 8999, "matched"));
  };
  const status = proveStatus({ configurations, decidedEpochs: 9000 });
  const { client } = await openWithHandlers(context, { "log-status": status, report: failRequest, "relay/attest": failRequest, attest });
  await client.get("demo/key");
  assert.equal((await client.attest())[0]?.epoch, 8999);
});

test("a retired log returns nothing, and a waiting call goes on with its successor", async (context) => {
  const { client: publisher } = await openWithHandlers(
    context,
    { progress: waitForAbort, "ledger/final": waitForAbort },
    { genesis: devnet.genesis, signer: await loadSigner(devnet, "owner") },
  );
  for (const value of ["1", "2"]) await publisher.put("unsaved", value);
  const offlineStore = new MemoryStore();
  const { client: offlineClient } = await openWithHandlers(context, {}, { store: offlineStore });
  await offlineClient.get("demo/key");
  await offlineClient.close();
  await devnet.reconfigure("move");
  await devnet.reconfigure("retire");
  const store = await waitUntil("the final retirement", async () => {
    const newStore = new MemoryStore();
    const reading = (await openTestClient(context, devnet, { store: newStore })).get("demo/key", { signal: AbortSignal.timeout(2000) });
    return reading.then(
      () => undefined,
      (error: unknown) => (String(error).includes("has retired the log") ? newStore : undefined),
    );
  });
  const reading = (await openTestClient(context, devnet, { store })).get("demo/key", { signal: context.signal });
  await devnet.reconfigure("successor");
  assert.equal((await reading).version, 0);
  const answerGarbageAtOldUrls: Handlers[string] = ({ url }, forward) =>
    genesis.log.servers.some((server) => url.startsWith(`${server.url}/v1/`)) ? Promise.resolve(Uint8Array.of(0)) : forward();
  const returning = await openWithHandlers(context, { "confirmed-read": answerGarbageAtOldUrls }, { store: offlineStore });
  assert.equal((await returning.client.get("demo/key")).version, 0, "the first call of a client that was offline");
  assert.equal((await publisher.get("unsaved", { signal: context.signal })).confirmed, false);
  assert.equal(
    (await publisher.delete("unsaved", { signal: context.signal })).version,
    3,
    "the deletion overtook the puts that the successor lacks",
  );
  await publisher.put("rewritten", "value", { signal: context.signal });
  const readRewritten = (knownVersion: number) => returning.client.get("rewritten", { knownVersion, signal: context.signal });
  for (let count = 0; count < 2; count++) {
    const { unchanged, value } = await readRewritten(1);
    assert.deepEqual([unchanged, value?.length], [false, 5], "a known version may be from the retired log");
  }
  const { found, value } = await readRewritten(Number.MAX_SAFE_INTEGER);
  assert.deepEqual([found, value], [true, undefined]);
});
