// What a write call reports if its store, its confirmation or its argument is unusual.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, MemoryStore, type Signer, type Store, type Transport, type WriteStatus } from "../src/index.js";
import { openClient, openDirectoryStore, sendWithNode } from "../src/node.js";
import { concatBytes } from "../src/protocol/bytes.js";
import { catchUnknownOutcome, failRequest, interceptRequests, loadSigner, openTestClient, waitForAbort } from "./clients.js";
import { copyStore } from "./copy-store.js";
import { Devnet, runProgram, waitUntil } from "./devnet.js";
import { sleep } from "./virtual-time.js";

const devnet = await Devnet.start("--plaintext");
after(() => devnet.stop());

const withoutConfirmations = interceptRequests(async ({ url }, forward) => {
  if (url.includes("/confirmed-")) return concatBytes(await forward({ url: url.replace("confirmed-", "") }), Uint8Array.of(0));
  return /\/(report|confirmation)$/.test(url) ? failRequest() : forward();
});

/** Gives the copies of a read or a write the response to the first. */
function mergeHedgedRequests(transport: Transport): Transport {
  const responses = new Map<Uint8Array, ReturnType<Transport>>();
  return (request) => {
    const response = responses.get(request.body) ?? transport(request);
    if (/(read|write)$/.test(request.url)) responses.set(request.body, response);
    return response;
  };
}

async function createBackup(store: Store): Promise<Store> {
  const backup = new MemoryStore();
  await copyStore(store, backup);
  return backup;
}

test("waitForWrite refuses what is no status", async (context) => {
  const client = await openTestClient(context, devnet);
  for (const write of [{}, "id", new Error(), undefined])
    await assert.rejects(client.waitForWrite(write as WriteStatus, "saved"), { code: "invalid" });
});

test("an argument of the wrong type is invalid, and changes nothing", async (context) => {
  const client = await openTestClient(context, devnet);
  const calls: [keyof Client, ...unknown[]][] = [
    ["get", "demo/typed", null],
    ["get", "demo/typed", { signal: "text" }],
    ["getMany", null],
    ["getMany", [null]],
    ["put", "demo/typed", "value", null],
    ["put", "demo/typed", "value", { expectedVersion: null }],
    ["delete", "demo/typed", null],
    ["cancelWrite", undefined],
    ["attest", null],
    ["close", null],
  ];
  const assertInvalid = (call: unknown, ...values: unknown[]) =>
    assert.rejects((call as (...values: unknown[]) => Promise<unknown>).apply(client, values), { code: "invalid" });
  for (const [name, ...values] of calls) await assertInvalid(Reflect.get(client, name), ...values);
  for (const open of [Client.open.bind(Client), openClient]) await assertInvalid(open, null);
  for (const name of ["store", "signer", "transport", "onError"]) await assertInvalid(openTestClient, context, devnet, { [name]: "text" });
  assert.equal((await client.get("demo/typed")).version, 0);
});

test("a full disk fails each call with a code, and a put for good", async (context) => {
  const [{ signal }, key, path] = [context, "demo/full-disk", devnet.getPath("full-disk")];
  const limitFileSize = (limit: string) => runProgram("prlimit", [`--pid=${process.pid}`, `--fsize=${limit}:`]);
  const client = await openTestClient(context, devnet, { store: await openDirectoryStore(path) });
  await client.put(key, "old", { signal });
  await limitFileSize("0");
  try {
    const calls = [
      () => client.put(key, "new"),
      () => client.get(key),
      () => client.listWrites(),
      () => client.attest(),
      () => client.close(),
    ];
    for (const call of calls) await assert.rejects(call(), { code: "unavailable", message: /store has failed.*too large/i }, String(call));
  } finally {
    await limitFileSize("unlimited");
  }
  const reopened = await openTestClient(context, devnet, { store: await openDirectoryStore(path) });
  assert.equal((await reopened.put(key, "later", { signal })).version, 2);
});

test("a failing signer fails its put with a code, and blocks no later one", async (context) => {
  const [{ signal }, key, signer] = [context, "demo/signer", await loadSigner(devnet, "demo")];
  const faults = [() => Promise.reject(new Error("the key service is down")), () => signer.sign(Uint8Array.of(0))];
  const sign: Signer["sign"] = (message) => faults.shift()?.() ?? signer.sign(message);
  const client = await openTestClient(context, devnet, { signer: { ...signer, sign } });
  for (const message of [/signer.*service is down/, /signer.*invalid signature/])
    await assert.rejects(client.put(key, "failed"), { code: "unavailable", message });
  assert.equal((await client.put(key, "value", { signal })).version, 1);
});

test("a stored put without its value is withdrawn, and blocks no later one", async (context) => {
  const [{ signal }, key, store, interruption] = [context, "demo/lost-value", new MemoryStore(), new AbortController()];
  const transport: Transport = (request) => (request.url.endsWith("write") ? (interruption.abort(), failRequest()) : sendWithNode(request));
  const { write } = await catchUnknownOutcome((await openTestClient(context, devnet, { store, transport })).put(key, "lost", interruption));
  const damaged = await createBackup(store);
  await damaged.update("state", () => new Map([[`value/${write.operationId}`, undefined]]));
  const client = await openTestClient(context, devnet, { store: damaged });
  await assert.rejects(client.waitForWrite(write, "receipted", { signal: AbortSignal.timeout(30_000) }), { code: "withdrawn" });
  assert.equal((await client.put(key, "value", { signal })).version, 1);
});

test("a burst of puts is sent before all of its versions are read", async (context) => {
  const routes: string[] = [];
  const transport = interceptRequests(({ url }, forward) => (routes.push(...(/(read|write)$/.exec(url)?.slice(1) ?? [])), forward()));
  const client = await openTestClient(context, devnet, { transport: mergeHedgedRequests(transport) });
  await Promise.all(
    Array.from({ length: 200 }, (_, index) => client.put(`demo/burst/${index}`, "value", { signal: AbortSignal.timeout(120_000) })),
  );
  assert.ok(routes.indexOf("write") < 150, `${routes.indexOf("write")} reads precede the first write`);
});

test("an unconfirmed conflict fails no write before a violation", async (context) => {
  const { signal } = context;
  const client = await openTestClient(context, devnet, { transport: withoutConfirmations, continueAfterViolation: true });
  await client.put("demo/conflict", "first", { signal });
  await (await openTestClient(context, devnet)).put("demo/conflict", "other", { signal });
  await assert.rejects(client.put("demo/conflict", "second", { expectedVersion: 1 }), { code: "unknown_outcome" });
});

test("a chained put that is resent without a confirmation gets its receipt, and is attested", async (context) => {
  const [{ signal }, key] = [context, "demo/chained"];
  const [chainedCall, other] = [new AbortController(), await openTestClient(context, devnet)];
  let [attestedCount, phase] = [0, "forward"];
  const transport: Transport = async (request) => {
    if (phase === "unconfirmed") return withoutConfirmations(request);
    const [response, requestPhase] = [sendWithNode(request), request.url.endsWith("write") ? phase : "forward"];
    if (requestPhase === "predecessor") await waitUntil("the chained put has applied", async () => (await other.get(key)).version === 3);
    return requestPhase === "chained" ? response.then(() => waitForAbort(request)) : response;
  };
  const client = await openTestClient(context, devnet, {
    transport,
    onAttestation: ({ operationCount }) => (attestedCount += operationCount),
  });
  await client.put(key, "first", { signal });
  phase = "predecessor";
  const predecessor = client.put(key, "predecessor", { signal });
  await waitUntil("the predecessor has applied", async () => (await other.get(key)).version === 2);
  phase = "chained";
  const chained = catchUnknownOutcome(client.put(key, "chained", { signal: chainedCall.signal }));
  await predecessor;
  phase = "unconfirmed";
  chainedCall.abort();
  await chained;
  assert.equal((await client.put(key, "later")).version, 4);
  phase = "forward";
  await client.attest({ signal });
  await waitUntil("4 attested writes", () => attestedCount >= 4);
});

// The servers reserve a contended key after two conflicts, so three attempts must fit the timeout of a distant client.
test("a deletion needs no read after a confirmed conflict", async (context) => {
  const [{ signal }, key] = [context, "demo/contended"];
  const other = await openTestClient(context, devnet);
  const routes: string[] = [];
  let attemptCount = 0;
  const transport = interceptRequests(async ({ url }, forward) => {
    routes.push(...(/(read|write|holder)$/.exec(url)?.slice(1) ?? []));
    if (url.endsWith("/v1/force")) throw new Error("only the ordinary deletion is tested");
    if (url.endsWith("write") && attemptCount++ < 2) for (const value of "ab") await other.put(key, value, { signal });
    return forward();
  });
  const client = await openTestClient(context, devnet, { transport: mergeHedgedRequests(transport), confirmation: "require" });
  assert.equal((await client.delete(key, { signal })).version, 5);
  assert.deepEqual(routes.slice(routes.indexOf("write")), ["write", "write", "write"]);
});

test("a backup from during a call fails no applied write", async (context) => {
  const [{ signal }, store] = [context, new MemoryStore()];
  const backups: Store[] = [];
  const transport = interceptRequests(async ({ url }, forward) => {
    if (url.endsWith("write")) backups.push(await createBackup(store));
    return forward();
  });
  const [client, other] = [await openTestClient(context, devnet, { store, transport }), await openTestClient(context, devnet)];
  await client.put("demo/backup", "first", { signal });
  for (const value of "ab") await other.put("demo/backup", value, { signal });
  backups.length = 0;
  const applied = await client.put("demo/backup", "retried", { signal, confirmation: "require" });
  await other.put("demo/backup", "later", { signal });
  const restored = await openTestClient(context, devnet, { store: backups[0] });
  assert.equal((await restored.waitForWrite(applied, "receipted", { signal })).version, 4);
});

test("a backup from during a call cancels no applied write", async (context) => {
  const [{ signal }, store] = [context, new MemoryStore()];
  const backups: Store[] = [];
  const transport = interceptRequests(async ({ url }, forward) => {
    if (url.endsWith("write")) backups.push(await createBackup(store));
    return forward();
  });
  const [client, other] = [await openTestClient(context, devnet, { store, transport }), await openTestClient(context, devnet)];
  await client.put("demo/canceled", "first", { signal });
  await other.put("demo/canceled", "concurrent", { signal });
  backups.length = 0;
  const applied = await client.put("demo/canceled", "retried", { signal });
  const withoutWrites = interceptRequests(({ url }, forward) => (url.endsWith("write") ? failRequest() : forward()));
  const restored = await openTestClient(context, devnet, { store: backups[0], transport: withoutWrites });
  await assert.rejects(restored.cancelWrite(applied, { signal }), { code: "conflict" });
});

// The value could be that of a write which lost its version, and a signed copy would be valid in the audited log.
for (const confirmation of ["wait", "background"] as const) {
  test(`a cancellation under ${confirmation} copies only a confirmed value`, async (context) => {
    const [{ signal }, key, interruption] = [context, `demo/copied-${confirmation}`, new AbortController()];
    const other = await openTestClient(context, devnet);
    await other.put(key, "first", { signal });
    let send = withoutConfirmations;
    const transport: Transport = (request) =>
      Buffer.from(request.body).includes("canceled") ? (interruption.abort(), failRequest()) : send(request);
    const client = await openTestClient(context, devnet, { transport, confirmation });
    const { write } = await catchUnknownOutcome(client.put(key, "canceled", interruption));
    await assert.rejects(client.cancelWrite(write, { signal }), { code: "unknown_outcome" });
    assert.equal((await other.get(key, { signal })).version, 1);
    send = sendWithNode;
    assert.equal((await client.cancelWrite(write, { signal })).state, "failed");
    assert.equal((await other.get(key, { signal })).version, 2);
  });
}

test("a put that retries its confirmation blocks no write under wait", async (context) => {
  const client = await openTestClient(context, devnet, { transport: withoutConfirmations, confirmation: "wait" });
  await client.put("demo/retrying", "first", { signal: context.signal });
  const put = assert.rejects(client.put("demo/retrying", "second", { signal: context.signal, confirmation: "require" }), {
    code: "unknown_outcome",
  });
  assert.equal((await client.delete("demo/retrying", { signal: AbortSignal.timeout(60_000) })).version, 3);
  await put;
});

test("a saved write needs no confirmation", async (context) => {
  const interruption = new AbortController();
  const onWriteState = ({ state }: WriteStatus) => state === "saved" && interruption.abort();
  const client = await openTestClient(context, devnet, {
    transport: withoutConfirmations,
    onWriteState,
    signer: await loadSigner(devnet, "owner"),
  });
  await client.get("saved", { signal: context.signal });
  assert.equal((await client.put("saved", "value", { signal: interruption.signal, confirmation: "require" })).state, "saved");
});

test("a failed first poll does not fill the outbox", async (context) => {
  const [{ signal }, options, value] = [context, { store: new MemoryStore(), maxOutboxBytes: 4000 }, new Uint8Array(3000)];
  const first = await openTestClient(context, devnet, options);
  await first.put("demo/polled", value, { signal });
  const store = await createBackup(options.store);
  await waitUntil("a consistent epoch", async () => (await first.listWrites()).length === 0);
  const outage = { isOver: false };
  const transport = interceptRequests(async ({ url }, forward) => {
    if (!outage.isOver) return new Uint8Array();
    await sleep(url.endsWith("/progress") ? 1000 : 0);
    return forward();
  });
  const client = await openTestClient(context, devnet, { ...options, store, transport, onError: () => (outage.isOver = true) });
  await waitUntil("a failed poll", () => Promise.resolve(outage.isOver));
  assert.equal((await client.put("demo/polled", value, { signal })).version, 2);
});

test("covered writes do not fill the outbox of the next session", async (context) => {
  const [{ signal }, options, value] = [context, { store: new MemoryStore(), maxOutboxBytes: 4000 }, new Uint8Array(3000)];
  const first = await openTestClient(context, devnet, options);
  await first.put("demo/large", value, { signal });
  const store = await createBackup(options.store);
  await waitUntil("a consistent epoch", async () => (await first.listWrites()).length === 0);
  const transport = interceptRequests(({ url }, forward) => sleep(url.endsWith("/progress") ? 500 : 0).then(() => forward()));
  assert.equal(
    (await (await openTestClient(context, devnet, { ...options, store, transport })).put("demo/large", value, { signal })).version,
    2,
  );
});
