// Reads without the provider, against real aggregators.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, hasCode, type Item, MemoryStore, type Transport, type TransportRequest } from "../src/index.js";
import { sendWithNode } from "../src/node.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode, encode } from "../src/protocol/codec.js";
import type { Endpoint } from "../src/protocol/configuration.js";
import { findQuorumAcrossRounds, findReadQuorum, MemberReadResponse } from "../src/protocol/member-read.js";
import { RoundTrip } from "../src/routing/round-trip.js";
import { decodeValue, failRequest, interceptRequests, loadSigner, openTestClient, waitForAbort } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

const isServerRequest = ({ url }: TransportRequest) => devnet.genesis.log.servers.some((server) => url.startsWith(server.url));
const summarize = (item: Item) => [item.version, decodeValue(item.value), item.fromAggregators, item.confirmed];

test("a quorum needs one record on one branch", () => {
  const claim = (recordHash: string, size: number) => ({ kind: "current" as const, recordHash, anchor: { size, root: ZERO_HASH } });
  const [confirmed, left, right, other] = [claim("01", 0), claim("01", 1), claim("01", 2), claim("02", 0)];
  const isQuorum = (...members: MemberReadResponse["claims"]) =>
    findReadQuorum(
      members.map((one) => ({ claims: [one] })),
      3,
    ) !== undefined;
  assert.ok(isQuorum(other, left, confirmed, left));
  assert.ok(!isQuorum(left, left, right, right));
  assert.ok(!isQuorum(confirmed, left, right));
  assert.ok(!isQuorum(confirmed, confirmed, other));
  assert.ok(!isQuorum(confirmed, confirmed, { ...confirmed, kind: "unavailable" }));
});

test("reads outlast a silent provider and one faulty aggregator, and name their signer", async (context) => {
  const writer = await openTestClient(context, devnet, { confirmation: "require" });
  const largeValue = "large".repeat(20_000);
  await Promise.all([writer.put("demo/key", "value"), writer.put("demo/large", largeValue), writer.put("demo/empty", "")]);
  const { servers, aggregatorGroups } = devnet.genesis.log;
  let isSilent = true;
  let faultyMembers = getElement(aggregatorGroups, 0).slice(0, 1);
  const transport = interceptRequests(async (request, forward) => {
    if (isSilent && servers.some(({ url }) => request.url.startsWith(url))) return waitForAbort(request);
    if (!faultyMembers.some(({ url }) => request.url === `${url}/v1/member-read`)) return forward();
    const response = decode(MemberReadResponse, await forward());
    const claims = response.claims.map((claim) => ({ ...claim, recordHash: ZERO_HASH }));
    return encode(MemberReadResponse, {
      ...response,
      claims,
      records: response.records.map((sent) => ({ ...sent, value: Uint8Array.of(1) })),
    });
  });
  const reader = await openTestClient(context, devnet, { transport, confirmation: "require", fallback: "aggregators" });
  const items = await reader.getMany(["demo/key", "demo/large", "demo/empty", "demo/absent"]);
  const expected = [
    [1, "value"],
    [1, largeValue],
    [1, ""],
    [0, undefined],
  ];
  assert.deepEqual(
    items.map(summarize),
    expected.map((item) => [...item, true, true]),
  );
  const { publicKey } = await loadSigner(devnet, "demo");
  for (const item of [getElement(items, 0), await writer.get("demo/key")])
    assert.deepEqual([item.signer, item.registrationVersion], [publicKey, 1]);
  assert.equal(items[3]?.signer, undefined);

  faultyMembers = getElement(aggregatorGroups, 0);
  await assert.rejects(reader.get("demo/key", { signal: AbortSignal.timeout(500) }), { code: "unavailable", message: /invalid signature/ });
  [isSilent, faultyMembers] = [false, []];
  await waitUntil("a read from the provider", async () => !(await reader.get("demo/key")).fromAggregators);
});

test("a read outlasts a provider that answers probes and withholds the value", async (context) => {
  const writer = await openTestClient(context, devnet, { confirmation: "require" });
  await writer.put("demo/withheld", "large".repeat(20_000));
  const transport = interceptRequests(async (request, forward) => {
    const response = await forward();
    return response.length < 100_000 || request.url.endsWith("/v1/member-read") ? response : waitForAbort(request);
  });
  const reader = await openTestClient(context, devnet, { transport, confirmation: "require", fallback: "aggregators" });
  assert.ok((await reader.get("demo/withheld", { signal: AbortSignal.timeout(5000) })).fromAggregators);
});

test("a provider that inflates the round trip does not postpone the fallback", async (context) => {
  for (const method of ["addSample", "setProvisionalEstimate"] as const) {
    context.mock.method(RoundTrip.prototype, method, function (this: RoundTrip) {
      this.estimateMs = 2000;
    });
  }
  let isSilent = false;
  const transport: Transport = (request) => (isSilent && isServerRequest(request) ? waitForAbort(request) : sendWithNode(request));
  const reader = await openTestClient(context, devnet, { transport, confirmation: "require", fallback: "aggregators" });
  await reader.get("demo/absent");
  isSilent = true;
  assert.ok((await reader.get("demo/absent", { signal: AbortSignal.timeout(7400) })).fromAggregators);
});

for (const status of [400, 403, 404, 410, 413]) {
  test(`a read outlasts a provider that answers with status ${status}`, async (context) => {
    const transport: Transport = (request) => (isServerRequest(request) ? Promise.resolve({ status, body: [] }) : sendWithNode(request));
    const reader = await openTestClient(context, devnet, { transport, confirmation: "require", fallback: "aggregators" });
    assert.deepEqual(summarize(await reader.get("demo/absent", { signal: context.signal })), [0, undefined, true, true]);
  });
}

test("a quorum may have its record in different rounds, but counts each member once", () => {
  const listResponses = (...recordHashes: string[]) =>
    recordHashes.map((recordHash) => ({ claims: [{ kind: "current" as const, recordHash, anchor: { size: 0, root: ZERO_HASH } }] }));
  const findRecord = (...members: string[][]) =>
    findQuorumAcrossRounds(
      members.map((hashes) => listResponses(...hashes)),
      3,
    )?.[0]?.claims[0]?.recordHash;
  assert.equal(findRecord(["01", "02", "03"], ["02", "03", "04"], ["03", "04", "05"], []), "03");
  assert.equal(findRecord(["01", "01", "01"], ["01", "02"], ["02", "03"], []), undefined);
});

test("a read returns a value although its key changes during every round", async (context) => {
  const [key, members] = ["demo/hot", getElement(devnet.genesis.log.aggregatorGroups, 0)];
  const writer = await openTestClient(context, devnet, { confirmation: "require" });
  await writer.put(key, "value");
  // The last member is down, and the third answers after a write that the first two have missed.
  const transport = interceptRequests(async (request, forward) => {
    const member = members.findIndex(({ url }) => request.url === `${url}/v1/member-read`);
    if (isServerRequest(request) || member === 3) return failRequest();
    if (member === 2) await sleep(100).then(() => writer.put(key, "value"));
    return forward();
  });
  const reader = await openTestClient(context, devnet, { transport, confirmation: "require", fallback: "aggregators" });
  const { value, fromAggregators } = await reader.get(key, { signal: AbortSignal.timeout(30_000) });
  assert.deepEqual([decodeValue(value), fromAggregators], ["value", true]);
});

test("a read of many long keys and small values takes a few requests, and times out without a quorum", async (context) => {
  const keys = Array.from({ length: 100 }, (_, index) => `demo/${index}/`.padEnd(1000, "k"));
  const writer = await openTestClient(context, devnet, { confirmation: "require" });
  await Promise.all(keys.map((key) => writer.put(key, key, { signal: AbortSignal.timeout(120_000) })));
  let downMembers: Endpoint[] = [];
  const requests = new Set<Uint8Array>();
  const transport = interceptRequests((request, forward) => {
    if (request.url.endsWith("/v1/member-read")) requests.add(request.body);
    return isServerRequest(request) || downMembers.some(({ url }) => request.url.startsWith(url)) ? failRequest() : forward();
  });
  const reader = await openTestClient(context, devnet, { transport, confirmation: "require", fallback: "aggregators" });
  const items = await reader.getMany(keys, { signal: AbortSignal.timeout(60_000) });
  assert.deepEqual(
    items.map(({ value }) => decodeValue(value)),
    keys,
  );
  assert.ok(requests.size < 30, `the read has made ${requests.size} requests`);
  downMembers = getElement(devnet.genesis.log.aggregatorGroups, 0).slice(2);
  const outcome = await Promise.race([reader.getMany(keys).catch((error: unknown) => error), sleep(60_000, "no end", { ref: false })]);
  assert.ok(hasCode(outcome, "unavailable"), String(outcome));
});

test("an unknown fallback is refused", async () => {
  const options = { genesis: devnet.genesis, store: new MemoryStore(), fallback: "mirror" as "none" };
  await assert.rejects(Client.open(options), { code: "invalid" });
});

test("reads outlast a conviction", async (context) => {
  const endpointOverrides = {};
  const victim = await openTestClient(context, devnet, { confirmation: "background", endpointOverrides });
  await devnet.runCommand(["put", "demo/revoked", devnet.getPath("client.yaml"), "--wait", "saved"]);
  await victim.get("demo/revoked");
  Object.assign(endpointOverrides, await devnet.hideRevocation("demo/revoked"));
  await victim.get("demo/revoked").catch(() => undefined);
  await devnet.waitForVerdict("conviction-0");
  const reader = await openTestClient(context, devnet, { confirmation: "require", fallback: "aggregators" });
  assert.deepEqual(summarize(await reader.get("demo/revoked")), [2, undefined, true, true]);
});
