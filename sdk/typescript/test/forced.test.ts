// Forced deletions, against real servers and aggregators.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  DeletionForcedError,
  DeletionPendingError,
  MemoryStore,
  type Transport,
  UnknownOutcomeError,
  type WriteStatus,
} from "../src/index.js";
import { concatBytes, ZERO_HASH } from "../src/protocol/bytes.js";
import { decode } from "../src/protocol/codec.js";
import { ForceRequest } from "../src/protocol/forced.js";
import { followsVersion, holdsVersion, MAX_FORCED_SKIP, mayRepeatOperation, type Write } from "../src/protocol/write.js";
import { catchUnknownOutcome, decodeValue, interceptRequests, openTestClient, waitForAbort } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

test("a forced deletion follows only the version that it names, within the limit", () => {
  const follows = (version: number, replacedVersion: number, current = replacedVersion) =>
    followsVersion({ version, replacedVersion, forced: true } as Write, current);
  assert.deepEqual([follows(9, 3), follows(MAX_FORCED_SKIP + 3, 3)], [true, true]);
  assert.ok(![follows(9, 3, 4), follows(9, 0), follows(9, 9), follows(MAX_FORCED_SKIP + 4, 3)].includes(true));
  const deletion = { version: 9, replacedVersion: 3, forced: true } as Write;
  assert.deepEqual(
    [3, 4, 9, 10].map((version) => holdsVersion(deletion, version)),
    [false, true, true, false],
  );
});

test("a forced deletion replaces only a record that excludes its ordinary form", () => {
  const mayRepeat = (version: number, chainDepth: number, operationId = "02") =>
    mayRepeatOperation({ maxChainStart: 4, operationId: "01" } as Write, { version, chainDepth, operationId } as Write);
  assert.deepEqual(
    [mayRepeat(4, 0), mayRepeat(9, 5), mayRepeat(4, 0, "01"), mayRepeat(5, 0), mayRepeat(9, 4)],
    [false, false, true, true, true],
  );
});

test("a stored deletion is forced unless its key has changed", async (context) => {
  let isBlocked = false;
  const transport = interceptRequests((request, forward) =>
    isBlocked && devnet.genesis.log.servers.some(({ url }) => request.url.startsWith(url)) ? waitForAbort(request) : forward(),
  );
  const store = new MemoryStore();
  const [writer, reader] = await Promise.all([openTestClient(context, devnet, { transport, store }), openTestClient(context, devnet, {})]);
  const keys = ["demo/unchanged", "demo/changed"];
  for (const key of keys) await writer.put(key, "first");
  isBlocked = true;
  for (const key of keys) await assert.rejects(writer.delete(key, { signal: AbortSignal.timeout(300) }), UnknownOutcomeError);
  await writer.close();
  await reader.put("demo/changed", "second");
  await openTestClient(context, devnet, { transport, store });
  while ((await reader.get("demo/unchanged")).value) await sleep(250, undefined, { signal: context.signal });
  await sleep(1000); // The other deletion has started at the same time.
  assert.equal(decodeValue((await reader.get("demo/changed")).value), "second");
});

test("a deletion applies although the provider refuses all of its client's requests", async (context) => {
  let isBlocked = false;
  const transport = interceptRequests((request, forward) =>
    isBlocked && devnet.genesis.log.servers.some(({ url }) => request.url.startsWith(url)) ? waitForAbort(request) : forward(),
  );
  const [writer, reader] = await Promise.all([
    openTestClient(context, devnet, { transport, confirmation: "require" }),
    openTestClient(context, devnet, { confirmation: "require" }),
  ]);
  await writer.put("demo/blocked", "stolen");
  isBlocked = true;
  await assert.rejects(writer.delete("demo/blocked", { signal: AbortSignal.timeout(5000) }), DeletionForcedError);
  const deleted = await reader.get("demo/blocked");
  assert.ok(deleted.value === undefined && deleted.version > MAX_FORCED_SKIP / 4, `version is ${deleted.version}`);
  isBlocked = false;
  const { version } = await writer.put("demo/blocked", "new");
  const item = await reader.get("demo/blocked");
  assert.deepEqual([item.version, decodeValue(item.value)], [version, "new"]);
});

/** Returns a transport on which the servers are silent while `isBlocked` holds. `onOffer` gets each forced copy. */
function blockServers(isBlocked: () => boolean, onOffer?: (copy: Write) => void): Transport {
  return interceptRequests((request, forward) => {
    const copy = request.url.endsWith("/v1/force") && decode(ForceRequest, request.body).deletion;
    if (copy) onOffer?.(copy);
    return isBlocked() && devnet.genesis.log.servers.some(({ url }) => request.url.startsWith(url)) ? waitForAbort(request) : forward();
  });
}

test("a deletion that only the aggregators got is pending after close, and the next client learns its outcome", async (context) => {
  const [{ signal }, key, store] = [context, "demo/unsigned", new MemoryStore()];
  let offeredCopy: Write | undefined;
  const transport = blockServers(
    () => true,
    (copy) => (offeredCopy = copy),
  );
  const [writer, other] = await Promise.all([openTestClient(context, devnet, { transport, store }), openTestClient(context, devnet, {})]);
  await other.put(key, "stolen");
  const outcome = catchUnknownOutcome(writer.delete(key, { signal }));
  await waitUntil("the deletion", async () => !(await other.get(key)).found);
  await writer.close({ signal: AbortSignal.abort() }).catch(() => undefined);
  const { write } = await outcome;
  assert.equal(write.state, "pending");
  assert.equal(
    (await (await openTestClient(context, devnet, { store })).waitForWrite(write, "saved", { signal })).version,
    offeredCopy?.version,
  );
});

test("a deletion is forced after its call has ended, and then cannot be canceled", async (context) => {
  const [{ signal }, key] = [context, "demo/ended"];
  let isBlocked = false;
  const transport = blockServers(() => isBlocked);
  const [writer, reader] = await Promise.all([openTestClient(context, devnet, { transport }), openTestClient(context, devnet, {})]);
  await writer.put(key, "stolen");
  isBlocked = true;
  const deletion = new AbortController();
  const outcome = catchUnknownOutcome(writer.delete(key, deletion));
  await waitUntil("the entry", async () => (await writer.listWrites()).some(({ state }) => state === "pending"));
  deletion.abort();
  await waitUntil("the deletion", async () => !(await reader.get(key)).found);
  await assert.rejects(writer.cancelWrite((await outcome).write, { signal }), { code: "unknown_outcome", message: /cannot be canceled/ });
});

test("a deletion is forced while the caller of an earlier, applied one waits", async (context) => {
  const [{ signal }, key] = [context, "demo/deleted-twice"];
  let mode: "healthy" | "withholding" | "blocked" = "healthy";
  const transport = interceptRequests(async (request, forward) => {
    if (mode === "healthy" || !devnet.genesis.log.servers.some(({ url }) => request.url.startsWith(url))) return forward();
    if (mode === "withholding" && request.url.endsWith("write")) await forward();
    return waitForAbort(request);
  });
  const [writer, other] = await Promise.all([openTestClient(context, devnet, { transport }), openTestClient(context, devnet, {})]);
  const isDeleted = async () => !(await other.get(key)).found;
  await writer.put(key, "first");
  mode = "withholding";
  const deadline = new AbortController();
  const outcomes = [writer.delete(key, deadline).catch((error: unknown) => error)];
  await waitUntil("the first deletion", isDeleted);
  mode = "blocked";
  assert.equal((await other.put(key, "second", { signal })).version, 3);
  outcomes.push(writer.delete(key, deadline).catch((error: unknown) => error));
  await waitUntil("the second deletion", isDeleted);
  deadline.abort();
  for (const error of await Promise.all(outcomes)) assert.ok(error instanceof UnknownOutcomeError, String(error));
});

test("a running deletion that is canceled is not forced", async (context) => {
  const [key, interruption] = ["demo/canceled", new AbortController()];
  const offeredCopies: Write[] = [];
  const transport = interceptRequests((request, forward) => {
    if (request.url.endsWith("/v1/force")) offeredCopies.push(...[decode(ForceRequest, request.body).deletion ?? []].flat());
    return request.url.endsWith("write") ? (interruption.abort(), waitForAbort(request)) : forward();
  });
  let cancellation: Promise<WriteStatus> | undefined;
  const onWriteState = (status: WriteStatus) => {
    if (status.valueHash === ZERO_HASH) cancellation ??= writer.cancelWrite(status, { signal: context.signal });
  };
  const [writer, other] = await Promise.all([
    openTestClient(context, devnet, { transport, onWriteState }),
    openTestClient(context, devnet, {}),
  ]);
  await other.put(key, "kept");
  await catchUnknownOutcome(writer.put(key, "pending", interruption));
  await assert.rejects(writer.delete(key, { signal: context.signal }), { code: "withdrawn" });
  assert.equal((await cancellation)?.state, "failed");
  await sleep(3500); // The deletion would have been forced by now.
  assert.deepEqual([offeredCopies, decodeValue((await other.get(key)).value)], [[], "kept"]);
});

test("an unsigned deletion is forced without a limit, and a later put waits for it", async (context) => {
  let isBlocked = true;
  const limits: (number | undefined)[] = [];
  const transport = interceptRequests((request, forward) => {
    const deletion = request.url.endsWith("/v1/force") && decode(ForceRequest, request.body).deletion;
    if (deletion) limits.push(deletion.maxChainStart);
    return isBlocked && devnet.genesis.log.servers.some(({ url }) => request.url.startsWith(url)) ? waitForAbort(request) : forward();
  });
  const [writer, other] = await Promise.all([openTestClient(context, devnet, { transport }), openTestClient(context, devnet, {})]);
  await other.put("demo/unlimited", "stolen");
  const censorship = devnet.injectFault("censor-write", "--key", "demo/unlimited", "--duration", "9s");
  await sleep(1500); // The command prints nothing when the fault starts.
  await assert.rejects(writer.delete("demo/unlimited", { signal: AbortSignal.timeout(4000) }), DeletionForcedError);
  isBlocked = false;
  await assert.rejects(writer.put("demo/unlimited", "early", { signal: AbortSignal.timeout(1000) }), DeletionPendingError);
  assert.deepEqual([limits[0], limits.at(-1)], [2, undefined]);
  await censorship;
  const { version } = await writer.put("demo/unlimited", "new");
  assert.ok(version > MAX_FORCED_SKIP / 4, `version is ${version}`);
});

test("a censored deletion stops confirmations, and a later put waits for it", async (context) => {
  const writer = await openTestClient(context, devnet, { confirmation: "require" });
  await writer.put("demo/censored", "stolen");
  const fault = devnet.injectFault("censor-write", "--key", "demo/censored", "--duration", "15s");
  await sleep(1500); // The command prints nothing when the fault starts.
  await assert.rejects(writer.delete("demo/censored", { signal: AbortSignal.timeout(9000) }), DeletionForcedError);
  await assert.rejects(writer.put("demo/censored", "early", { signal: AbortSignal.timeout(500) }), DeletionPendingError);
  await assert.rejects(writer.get("demo/censored", { signal: AbortSignal.timeout(1000) }));
  await fault;
  assert.equal((await writer.get("demo/censored")).value, undefined);
});

test("a read is repeated if its confirmation follows an overdue deletion", async (context) => {
  const writer = await openTestClient(context, devnet, {});
  await writer.put("demo/held", "stolen");
  const censor = async () => {
    const fault = devnet.injectFault("censor-write", "--key", "demo/held", "--duration", "13s");
    await sleep(1500); // The command prints nothing when the fault starts.
    await assert.rejects(writer.delete("demo/held", { signal: AbortSignal.timeout(5000) }), DeletionForcedError);
    await fault;
    await writer.get("demo/held");
  };
  // An honest server signs no view during the censorship, so an earlier response without its confirmation stands for one.
  let censorship: Promise<void> | undefined;
  const transport = interceptRequests(async ({ url }, forward) => {
    if (!url.endsWith("/confirmed-read")) return forward();
    if (censorship) return censorship.then(() => forward());
    const held = concatBytes(await forward({ url: url.replace("confirmed-", "") }), Uint8Array.of(0));
    await (censorship ??= censor());
    return held;
  });
  const reader = await openTestClient(context, devnet, { transport });
  assert.equal((await reader.get("demo/held", { signal: AbortSignal.timeout(60_000) })).value, undefined);
});

test("a running put does not undo its client's later forced deletion", async (context) => {
  let unblocked = Promise.resolve();
  let unblock!: () => void;
  const transport = interceptRequests(async (request, forward) => {
    if (devnet.genesis.log.servers.some(({ url }) => request.url.startsWith(url))) await Promise.race([unblocked, waitForAbort(request)]);
    return forward();
  });
  const [writer, thief] = await Promise.all([openTestClient(context, devnet, { transport }), openTestClient(context, devnet, {})]);
  const keys = ["demo/signed", "demo/unsigned"]; // The writer knows an old version of the first, and none of the second.
  await writer.put("demo/signed", "first");
  for (const key of keys) await thief.put(key, "stolen");
  unblocked = new Promise((resolve) => (unblock = resolve));
  const puts = Promise.allSettled(keys.map((key) => writer.put(key, "earlier", { signal: AbortSignal.timeout(60_000) })));
  await Promise.all(keys.map((key) => assert.rejects(writer.delete(key, { signal: AbortSignal.timeout(5000) }), DeletionForcedError)));
  unblock();
  await puts;
  for (const key of keys) assert.equal((await thief.get(key)).value, undefined, key);
});
