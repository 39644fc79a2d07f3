// Seeded and directed tests of the outbox in its model.
import assert from "node:assert/strict";
import { test } from "node:test";
import { getStatus } from "../src/client/outbox/record.js";
import type { Call } from "../src/client/policy.js";
import type { KeyChange } from "../src/client/publisher.js";
import { resendWrites } from "../src/client/resend.js";
import { runDetached, type Scope } from "../src/concurrency/scope.js";
import type { MemoryStore, UnknownOutcomeError } from "../src/index.js";
import { getElement, isFulfilled } from "../src/protocol/check.js";
import { hashBytes } from "../src/protocol/hash.js";
import { expectFailure } from "./expected-failure.js";
import { MAX_VALUE_BYTES } from "./model-provider.js";
import { KEYS, Model, resendPending, type Tab } from "./outbox-model.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

const FIRST_SEED = Number(process.env.MODEL_FIRST_SEED ?? 0);
const SEED_COUNT = Number(process.env.MODEL_SEEDS ?? 150);

/** With `hasNonces`, every seed has successors, each with a write nonce. */
async function checkSeeds(hasNonces: boolean, checkBeforeBackups?: (model: Model) => void, hasFormat2 = false): Promise<void> {
  for (let seed = FIRST_SEED; seed < FIRST_SEED + 1.2 * SEED_COUNT; seed++) {
    const model = new Model(seed);
    Object.assign(model.provider, { hasNonces, hasFormat2 });
    model.provider.keepsConfirmedWrites = hasNonces && seed % 4 < 2;
    if (hasNonces) model.provider.faults.push("successor");
    const backups: MemoryStore[] = [];
    for (let eventCount = 0; eventCount < 60; eventCount++) {
      model.runRandomEvent();
      if (eventCount % 4 === 0) backups.push(await model.createBackup());
      await sleep(model.provider.drawInteger(120));
      if (seed >= FIRST_SEED + SEED_COUNT && eventCount % 8 === 0) await sleep(5000); // The cached versions need another read.
    }
    const backup = await model.createBackup();
    await model.drainWrites().catch((error: unknown) => model.violations.push(`the last resend fails: ${String(error)}`));
    await model.cancelWaitingCall();
    for (const key of new Set(KEYS)) model.checkLog(key);
    checkBeforeBackups?.(model);
    await (seed % 2 === 0 ? model.checkCancellationsOnBackup(backup) : model.checkLossyMigration());
    await model.checkWriteBehindRetries();
    for (const earlier of seed % 2 === 0 ? backups : []) await model.checkReportsOnBackup(earlier);
    model.closeTabs();
    assert.ok(
      model.violations.length === 0,
      [...model.trace, `seed ${seed} with ${model.provider.faults.join()}:`, ...model.violations].join("\n"),
    );
  }
}

test("the outbox matches its model under seeded faults", (context) => runInVirtualTime(context, () => checkSeeds(false)));

test("the outbox matches its model with write nonces", (context) => runInVirtualTime(context, () => checkSeeds(true)));

test("the outbox matches its model with chained writes", (context) => runInVirtualTime(context, () => checkSeeds(true, undefined, true)));

test("the outbox matches its model on low disks", (context) =>
  runInVirtualTime(context, async () => {
    for (let seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      const model = new Model(seed);
      model.provider.hasLowDisks = true;
      model.provider.faults.push("refusal");
      for (let eventCount = 0; eventCount < 60; eventCount++) {
        model.runRandomEvent();
        await sleep(model.provider.drawInteger(120));
      }
      await model.drainWrites();
      for (const key of new Set(KEYS)) model.checkLog(key);
      model.closeTabs();
      assert.deepEqual(model.violations, [], [...model.trace, `seed ${seed}:`, ...model.violations].join("\n"));
    }
  }));

test("the outbox matches its model with forced deletions", (context) =>
  runInVirtualTime(context, async () => {
    let forcedCount = 0;
    for (let seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      const model = new Model(seed);
      const provider = Object.assign(model.provider, {
        hasNonces: true,
        hasFormat2: true,
        hasMembers: true,
        keepsConfirmedWrites: seed % 2 === 0,
      });
      for (let eventCount = 0; eventCount < 60; eventCount++) {
        if (eventCount % 20 === 10) model.startOutage();
        else model.runRandomEvent();
        await sleep(provider.drawInteger(400));
      }
      await model.overwriteKeys();
      await model.drainWrites().catch((error: unknown) => model.violations.push(`the last resend fails: ${String(error)}`));
      for (const key of new Set(KEYS)) model.checkLog(key);
      model.closeTabs();
      forcedCount += [...provider.records.values()].flat().filter(({ forced }) => forced).length;
      assert.ok(
        model.violations.length === 0,
        [...model.trace, `seed ${seed} with ${provider.faults.join()}:`, ...model.violations].join("\n"),
      );
    }
    assert.ok(forcedCount > SEED_COUNT / 4, `only ${forcedCount} copies have applied`);
  }));

test("expected failure: a restart supersedes only writes whose entry is pruned", (context) =>
  runInVirtualTime(context, () =>
    expectFailure(() =>
      checkSeeds(false, (model) => {
        assert.deepEqual(model.supersededWithoutPruning, []);
      }),
    ),
  ));

for (const origin of ["kept", "restored", "new"]) {
  test(`lost writes replace no write of a successor, with a ${origin} predecessor`, (context) =>
    runInVirtualTime(context, async () => {
      const model = new Model(0);
      const provider = Object.assign(model.provider, { isHealthy: true, hasNonces: true });
      const tab = model.openTab(false);
      const { scope, publisher, outbox } = tab;
      const [key, call] = ["demo/a", { scope, policy: "require", isWrite: true } satisfies Call];
      provider.writeAsOtherClient(key);
      for (const value of ["a", "b"]) await publisher.applyMutation(call, { key, value: Buffer.from(value), expectedVersion: undefined });
      const listIds = () => provider.listRecords(key).map(({ operationId }) => operationId);
      const [operationIds, predecessor] = [listIds(), getElement(provider.listRecords(key), 0)];
      provider.generation++;
      provider.records.set(key, [
        origin === "kept" ? predecessor : { ...predecessor, binding: { nonce: 1, originGeneration: origin === "new" ? 1 : 0 } },
      ]);
      await resendPending(tab, call, key);
      for (const write of provider.received) provider.applyWrite(write);
      assert.deepEqual(listIds(), origin === "new" ? [predecessor.operationId] : operationIds);
      assert.deepEqual(
        outbox.listRecords().map(({ state }) => state),
        Array(2).fill(origin === "new" ? "failed" : "receipted"),
      );
    }));
}

for (const hasNonces of [true, false]) {
  test(`a later write gives its predecessor a receipt only if it cannot be a replay, with hasNonces ${hasNonces}`, (context) =>
    runInVirtualTime(context, async () => {
      const model = new Model(0);
      const provider = Object.assign(model.provider, { isHealthy: true, hasNonces });
      const tab = model.openTab(false);
      const { scope, publisher, outbox } = tab;
      const [key, call] = ["demo/a", { scope, policy: "require", isWrite: true } satisfies Call];
      for (const value of ["a", "b"]) await publisher.applyMutation(call, { key, value: Buffer.from(value), expectedVersion: undefined });
      const later = getElement(provider.listRecords(key), 1);
      await outbox.commitEvent((core) => (getElement(core.listedWrites, 1).isConfirmed = !hasNonces));
      provider.generation++;
      if (!hasNonces) {
        provider.records.delete(key);
        provider.writeAsOtherClient(key);
        provider.applyWrite(later);
      }
      provider.prunedVersions.set(key, 2);
      await resendPending(tab, call, key);
      assert.equal(getElement(outbox.listRecords(), 0).state, hasNonces ? "receipted" : "superseded");
    }));
}

for (const cachedVersion of [1, 2, 3]) {
  test(`a lost write does not undo the deletion of an idle client that knows version ${cachedVersion}`, (context) =>
    runInVirtualTime(context, async () => {
      const model = new Model(0);
      const provider = Object.assign(model.provider, { isHealthy: true, hasNonces: true, writeDelayMs: 1000 });
      const { scope, publisher } = model.openTab(false);
      const [key, call] = ["demo/a", { scope, policy: "require", isWrite: true } satisfies Call];
      for (let count = 0; count < 3; count++) provider.writeAsOtherClient(key);
      publisher.observeVersion(key, cachedVersion);
      const deletion = publisher.applyMutation(call, { key, value: undefined, expectedVersion: undefined });
      await sleep(500); // It is signed for the old log.
      provider.generation++;
      provider.listRecords(key).length = 1;
      assert.equal((await deletion).version, 2);
      assert.equal(provider.listRecords(key).at(-1)?.binding?.originGeneration, 1);
    }));
}

function openHealthyModel() {
  const model = new Model(0);
  const provider = Object.assign(model.provider, { isHealthy: true, hasNonces: true });
  const tab = model.openTab(false);
  const key = "demo/a";
  const deleteKey = ({ scope: parent, publisher }: Tab, timeoutMs = 10_000) =>
    parent.run(
      (scope) =>
        publisher.applyMutation({ scope, policy: "require", isWrite: true }, { key, value: undefined, expectedVersion: undefined }),
      { timeoutMs },
    );
  const createPendingWrite = async () => {
    provider.writeDelayMs = 2000;
    await assert.rejects(deleteKey(tab, 1000), { code: "unknown_outcome" });
    provider.writeDelayMs = 0;
    return getStatus(getElement(tab.outbox.listRecords(), 0));
  };
  return { model, provider, tab, key, deleteKey, createPendingWrite };
}

test("a deletion with a cached version applies after pruning", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, key, deleteKey } = openHealthyModel();
    await deleteKey(tab);
    for (let count = 0; count < 2; count++) provider.writeAsOtherClient(key);
    await sleep(5000);
    provider.pruneEntries();
    assert.equal((await deleteKey(tab)).version, 4);
  }));

test("expected failure: a deletion with a recent version applies after pruning", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, key, deleteKey } = openHealthyModel();
    await deleteKey(tab);
    for (let count = 0; count < 2; count++) provider.writeAsOtherClient(key);
    provider.pruneEntries();
    await expectFailure(() => assert.doesNotReject(deleteKey(tab), /superseded/));
  }));

test("a backup fails no write that applied with a pruned version", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab, key, createPendingWrite } = openHealthyModel();
    const canceled = await createPendingWrite();
    await createPendingWrite();
    const { operationId } = getElement(tab.outbox.listRecords(), 1).write;
    const backup = await model.createBackup();
    await tab.publisher.cancelWrite({ scope: tab.scope, policy: "require", isWrite: true }, canceled);
    assert.equal(getElement(provider.listRecords(key), 0).operationId, operationId);
    provider.pruneEntries();
    provider.writeAsOtherClient(key);
    await model.checkReportsOnBackup(backup);
    assert.deepEqual(model.violations, []);
  }));

test("a reopened client cancels a queued write in one call after 100 later versions", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab, key, createPendingWrite } = openHealthyModel();
    for (let count = 0; count < 2; count++) await createPendingWrite();
    for (let count = 0; count < 100; count++) provider.writeAsOtherClient(key);
    const [{ scope, publisher }, queued] = [model.openTab(false), getStatus(getElement(tab.outbox.listRecords(), 1))];
    assert.equal((await publisher.cancelWrite({ scope, policy: "require", isWrite: true }, queued)).state, "failed");
  }));

test("a reopened client decides the write of an ended call after 100 later versions", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, key, createPendingWrite } = openHealthyModel();
    const { operationId } = await createPendingWrite();
    await sleep(1000);
    for (let count = 0; count < 100; count++) provider.writeAsOtherClient(key);
    const reopened = model.openTab(false);
    await resendPending(reopened, reopened, key);
    assert.equal(reopened.outbox.storedRecords.get(operationId)?.state, "failed");
  }));

test("a retry after a slow attempt reads the key only once", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, key, deleteKey } = openHealthyModel();
    provider.writeDelayMs = 6000;
    const deletion = deleteKey(tab);
    await sleep(1000);
    provider.writeDelayMs = 0;
    provider.writeAsOtherClient(key);
    const exchanges = context.mock.method(provider, "run");
    assert.equal((await deletion).version, 2);
    assert.equal(exchanges.mock.callCount(), 2);
  }));

test("a deletion applies behind puts that are refused for lack of space", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, key, deleteKey } = openHealthyModel();
    Object.assign(provider, { isHealthy: false, faults: [], hasLowDisks: true });
    const listStates = () => tab.outbox.listRecords().map((entry) => getStatus(entry).state);
    const mutation = { key, value: new Uint8Array(MAX_VALUE_BYTES + 1), expectedVersion: undefined };
    for (let count = 0; count < 2; count++)
      await assert.rejects(tab.publisher.applyMutation({ scope: tab.scope, policy: "require", isWrite: true }, mutation), /no space/);
    assert.deepEqual(listStates(), ["pending", "pending"]);
    assert.equal((await deleteKey(tab)).version, 1);
    assert.deepEqual(listStates(), ["failed", "failed", "receipted"]);
  }));

test("a conditional deletion applies behind a put that is refused for lack of space", (context) =>
  runInVirtualTime(context, async () => {
    for (const expectedVersion of [0, 1]) {
      const { provider, tab, key } = openHealthyModel();
      Object.assign(provider, { isHealthy: false, faults: [], hasLowDisks: true });
      const applyMutation = (change: KeyChange) =>
        tab.scope.run((scope) => tab.publisher.applyMutation({ scope, policy: "require", isWrite: true }, change), { timeoutMs: 10_000 });
      await assert.rejects(applyMutation({ key, value: new Uint8Array(MAX_VALUE_BYTES + 1) }), /no space/);
      assert.equal((await applyMutation({ key, expectedVersion })).version, 1);
    }
  }));

for (const otherWriteCount of [0, 2]) {
  test(`the copy of a conditional deletion behind a put without space keeps its condition, with ${otherWriteCount} other writes`, (context) =>
    runInVirtualTime(context, async () => {
      const { model, provider, tab, key } = openHealthyModel();
      Object.assign(provider, { hasFormat2: true, hasMembers: true });
      const applyMutation = (change: KeyChange) =>
        tab.scope.run((scope) => tab.publisher.applyMutation({ scope, policy: "require", isWrite: true }, change), { timeoutMs: 10_000 });
      await applyMutation({ key, value: Uint8Array.of(1) });
      Object.assign(provider, { isHealthy: false, faults: [], hasLowDisks: true });
      await assert.rejects(applyMutation({ key, value: new Uint8Array(MAX_VALUE_BYTES + 1) }), /no space/);
      const deletion = isFulfilled(applyMutation({ key, expectedVersion: 2 }));
      await tab.outbox.changes.waitUntil(tab.scope, () => tab.outbox.listRecords().some(({ state }) => state === "withdrawn"));
      provider.outageEndsAt = Date.now() + 20_000;
      for (let count = 0; count < otherWriteCount; count++) provider.writeAsOtherClient(key, "01".repeat(32));
      await deletion;
      model.closeTabs();
      const record = getElement(provider.listRecords(key), -1);
      assert.deepEqual([record.version, !!record.forced], otherWriteCount === 0 ? [3, true] : [3, false]);
    }));
}

test("confirmed writes keep their receipts in a successor that starts with them", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab, key, deleteKey } = openHealthyModel();
    const writes = [await deleteKey(tab), await deleteKey(tab)];
    provider.writeAsOtherClient(key);
    provider.pruneEntries();
    Object.assign(provider, { generation: 1, keepsConfirmedWrites: true });
    for (const client of [tab, model.openTab(false)]) {
      await resendPending(client, client, key);
      assert.deepEqual(client.outbox.listRecords().map(getStatus), writes);
    }
  }));

test("a call repeats its deletion after another tab has failed its write", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab, key, deleteKey } = openHealthyModel();
    provider.writeDelayMs = 3000;
    const deletion = deleteKey(tab);
    await sleep(1000);
    provider.writeDelayMs = 0;
    provider.writeAsOtherClient(key);
    const other = model.openTab(false);
    await resendPending(other, other, key);
    const failed = getStatus(getElement(other.outbox.listRecords(), 0));
    assert.deepEqual([failed.state, (await deletion).version], ["failed", 2]);
    await assert.rejects(other.publisher.cancelWrite({ scope: other.scope, policy: "require", isWrite: true }, failed), {
      code: "unknown_outcome",
    });
  }));

test("concurrent puts are repeated in call order after another tab has failed their writes", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab, key } = openHealthyModel();
    Object.assign(provider, { hasFormat2: true, writeDelayMs: 3000 });
    const call = { scope: tab.scope, policy: "require", isWrite: true } satisfies Call;
    const puts = ["a", "b", "c"].map((value) => tab.publisher.applyMutation(call, { key, value: Buffer.from(value) }));
    await sleep(1000);
    provider.writeDelayMs = 0;
    provider.writeAsOtherClient(key);
    const other = model.openTab(false);
    await resendPending(other, other, key);
    assert.deepEqual(
      other.outbox.listRecords().map(({ state }) => state),
      Array(3).fill("failed"),
    );
    assert.deepEqual(
      (await Promise.all(puts)).map(({ version }) => version),
      [2, 3, 4],
    );
  }));

test("the searches of several keys follow each other", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab } = openHealthyModel();
    const keys = ["demo/a", "demo/b"];
    const runCall = <T>({ scope: parent }: Tab, timeoutMs: number, task: (call: Call) => Promise<T>) =>
      isFulfilled(parent.run((scope) => task({ scope, policy: "require", isWrite: true }), { timeoutMs }));
    provider.writeDelayMs = 2000;
    for (const key of [...keys, ...keys])
      await runCall(tab, 500, (call) => tab.publisher.applyMutation(call, { key, value: Uint8Array.of(1) }));
    for (const key of keys) provider.writeAsOtherClient(key);
    provider.outageEndsAt = Date.now() + 1000;
    const reopened = model.openTab(false);
    for (const status of tab.outbox.listRecords().map(getStatus).reverse())
      await runCall(reopened, 200, (call) => reopened.publisher.cancelWrite(call, status));
    for (const key of keys) provider.writeAsOtherClient(key);
    runDetached(resendWrites(reopened.context, reopened.outbox, reopened.sender, () => undefined));
    await sleep(30_000);
    assert.deepEqual(
      reopened.outbox.listRecords().map(({ state }) => state),
      Array(4).fill("failed"),
    );
  }));

test("a reopened client fetches no holder of a version that the key's forced record has skipped", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab, key, deleteKey } = openHealthyModel();
    Object.assign(provider, { hasFormat2: true, hasMembers: true });
    provider.writeAsOtherClient(key, "01".repeat(32));
    provider.outageEndsAt = Date.now() + 5000;
    await assert.rejects(deleteKey(tab, 4500), { code: "unknown_outcome" });
    tab.scope.cancel(new Error("the tab was closed"));
    const [reopened, holderQueries] = [model.openTab(false), context.mock.method(provider, "fetchHolder")];
    await resendPending(reopened, reopened, key);
    assert.deepEqual([getElement(reopened.outbox.listRecords(), 0).state, holderQueries.mock.callCount()], ["receipted", 0]);
  }));

test("the search for a retry fits a call on a slow link", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, key, deleteKey, createPendingWrite } = openHealthyModel();
    await createPendingWrite();
    for (let count = 0; count < 12; count++) provider.writeAsOtherClient(key);
    provider.holderDelayMs = 1200;
    assert.equal((await deleteKey(model.openTab(false))).version, 13);
  }));

test("a write for an earlier log is superseded after one search", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, key, deleteKey, createPendingWrite } = openHealthyModel();
    await createPendingWrite();
    for (let count = 0; count < 2; count++) provider.writeAsOtherClient(key);
    provider.pruneEntries();
    provider.generation++;
    provider.holderDelayMs = 4000;
    assert.equal((await deleteKey(model.openTab(false))).version, 3);
  }));

// Only the original of a copied store can have moved the second write down to version 1, whose entry the successor lacks.
for (const [isOpenBefore, expected] of [
  [true, "failed"],
  [false, "superseded"],
] as const) {
  test(`a write above a missing version is ${expected} in a tab that has opened ${isOpenBefore ? "before" : "after"} it`, (context) =>
    runInVirtualTime(context, async () => {
      const { model, provider, tab, key, deleteKey, createPendingWrite } = openHealthyModel();
      const earlier = model.openTab(false);
      await earlier.outbox.loadChanges();
      await deleteKey(tab);
      await createPendingWrite();
      provider.generation++;
      provider.records.delete(key);
      provider.writeAsOtherClient(key);
      provider.pruneEntries();
      provider.writeAsOtherClient(key);
      const other = isOpenBefore ? earlier : model.openTab(false);
      await resendPending(other, other, key);
      assert.deepEqual(
        other.outbox.listRecords().map(({ state }) => state),
        ["superseded", expected],
      );
    }));
}

test("a write without a signature blocks no other signer", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, deleteKey, createPendingWrite } = openHealthyModel();
    const { operationId } = await createPendingWrite();
    provider.generation++;
    const owner = model.openTab(false, provider.log.descriptor.owner);
    assert.equal((await deleteKey(owner)).version, 1);
    assert.equal(owner.outbox.storedRecords.get(operationId)?.state, "failed");
  }));

test("a revoked publisher cancels its write", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, createPendingWrite } = openHealthyModel();
    const write = await createPendingWrite();
    provider.rotateKey();
    assert.equal((await tab.publisher.cancelWrite({ scope: tab.scope, policy: "require", isWrite: true }, write)).state, "failed");
  }));

/** Deletes one key at a rate that the provider takes, except for 15 s. The last calls must all succeed, and in entry format 2 every call. */
async function checkRecoveryFromBacklog(hasDefaultTimeout: boolean, hasFormat2 = false): Promise<void> {
  const { provider, tab, key } = openHealthyModel();
  provider.hasFormat2 = hasFormat2;
  const mutation = { key, value: undefined, expectedVersion: undefined };
  const results: Promise<boolean>[] = [];
  for (const startedAt = Date.now(); Date.now() - startedAt < 80_000;) {
    provider.writeDelayMs = Date.now() - startedAt < 15_000 ? 1000 : 40;
    const limits = { timeoutMs: 10_000, isExtensible: hasDefaultTimeout };
    results.push(
      isFulfilled(tab.scope.run((scope) => tab.publisher.applyMutation({ scope, policy: "require", isWrite: true }, mutation), limits)),
    );
    await sleep(results.length % 4 === 0 ? 500 : 100);
  }
  const checked = (await Promise.all(results)).slice(hasFormat2 ? 0 : -30);
  assert.equal(checked.filter(Boolean).length, checked.length);
}

test("the backlog of a key ends with its cause", (context) => runInVirtualTime(context, () => checkRecoveryFromBacklog(true)));

test("chained writes of a slow key form no backlog", (context) => runInVirtualTime(context, () => checkRecoveryFromBacklog(false, true)));

test("the chained writes of a busy key share requests", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, deleteKey } = openHealthyModel();
    Object.assign(provider, { hasFormat2: true, writeDelayMs: 1000 });
    const sends = context.mock.method(provider, "run");
    await Promise.all(Array.from({ length: 100 }, (_, index) => sleep(5 * index).then(() => deleteKey(tab))));
    assert.ok(sends.mock.callCount() < 50, `100 writes took ${sends.mock.callCount()} requests`);
  }));

test("canceled calls do not shed a call with a long timeout", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, key } = openHealthyModel();
    provider.writeDelayMs = 1000;
    const mutation = { key, value: undefined, expectedVersion: undefined };
    const runCall = (abortMs?: number) => {
      const controller = new AbortController();
      if (abortMs) void sleep(abortMs).then(() => controller.abort());
      const apply = (scope: Scope) => tab.publisher.applyMutation({ scope, policy: "require", isWrite: true }, mutation);
      return isFulfilled(tab.scope.run(apply, { signal: controller.signal }));
    };
    await runCall();
    const kept = Array.from({ length: 5 }, () => runCall());
    await Promise.all([runCall(3500), runCall(3500), runCall(3500)]);
    assert.deepEqual(await Promise.all([...kept, runCall(), runCall(), runCall()]), Array(8).fill(true));
  }));

/** Starts puts with `earlierTimeoutsMs` on a key whose writes take 1 s, and returns whether two later ones with a timeout of 60 s succeed. */
async function runCallsBehindTimeouts(earlierTimeoutsMs: number[]): Promise<boolean[]> {
  const { provider, tab, key } = openHealthyModel();
  provider.writeDelayMs = 1000;
  const runCall = (timeoutMs: number) => {
    const controller = new AbortController();
    void sleep(timeoutMs).then(() => controller.abort(new DOMException("", "TimeoutError")));
    const apply = (scope: Scope) =>
      tab.publisher.applyMutation({ scope, policy: "require", isWrite: true }, { key, value: Uint8Array.of(1) });
    return isFulfilled(tab.scope.run(apply, { signal: controller.signal }));
  };
  await runCall(60_000);
  for (const timeoutMs of earlierTimeoutsMs) void runCall(timeoutMs);
  await sleep(500);
  return Promise.all([runCall(60_000), runCall(60_000)]);
}

test("calls that time out unsigned do not shed a call with a longer timeout", (context) =>
  runInVirtualTime(context, async () => {
    assert.deepEqual(await runCallsBehindTimeouts([60_000, 60_000, 60_000, 60_000, 4000, 4000, 4000]), [true, true]);
  }));

test("expected failure: calls that time out with a write do not shed a call with a longer timeout", (context) =>
  runInVirtualTime(context, async () => {
    const results = await runCallsBehindTimeouts([60_000, 60_000, 60_000, 3600, 3800, 4000]);
    await expectFailure(() => assert.deepEqual(results, [true, true]));
  }));

for (const value of [Uint8Array.of(1), undefined]) {
  test(`a ${value ? "put" : "deletion"} under require waits for a confirmation after another tab has stored its receipt`, (context) =>
    runInVirtualTime(context, async () => {
      const { model, provider, tab, key, deleteKey } = openHealthyModel();
      await deleteKey(tab);
      Object.assign(provider, { lacksQuorum: true, writeDelayMs: 1000 });
      const startedAt = Date.now();
      const apply = (scope: Scope) => tab.publisher.applyMutation({ scope, policy: "require", isWrite: true }, { key, value });
      const rejection = assert.rejects(tab.scope.run(apply, { timeoutMs: 10_000 }), { code: "unknown_outcome" });
      await sleep(500);
      provider.writeDelayMs = 0;
      const other = model.openTab(false);
      await resendPending(other, other, key);
      await rejection;
      assert.ok(Date.now() - startedAt >= 10_000, `the call has ended after ${Date.now() - startedAt} ms`);
    }));
}

test("a contended deletion under background asks for confirmations after its first inspection", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, key, deleteKey } = openHealthyModel();
    provider.hasFormat2 = true;
    await deleteKey(tab);
    provider.writeAsOtherClient(key);
    const run = provider.run.bind(provider);
    const policies: string[] = [];
    context.mock.method(provider, "run", (...[call, codec, prepare]: Parameters<typeof run>) => {
      provider.lacksQuorum = policies.push(call.policy) === 1; // Its response has no confirmation.
      return run(call, codec, prepare);
    });
    await tab.publisher.applyMutation({ scope: tab.scope, policy: "background", isWrite: true }, { key });
    assert.deepEqual(policies, ["background", "require", "wait"]);
  }));

for (const timeoutMs of [2500, 5000]) {
  const isExpectedFailure = timeoutMs < 3000;
  test(`${isExpectedFailure ? "expected failure: " : ""}a deletion with an old version and a signal of ${timeoutMs} ms is forced`, (context) =>
    runInVirtualTime(context, async () => {
      const { model, provider, tab, key } = openHealthyModel();
      Object.assign(provider, { hasFormat2: true, hasMembers: true });
      const applyMutation = (scope: Scope, value?: Uint8Array) =>
        tab.publisher.applyMutation({ scope, policy: "require", isWrite: true }, { key, value });
      await applyMutation(tab.scope, Uint8Array.of(1));
      for (let count = 0; count < 2; count++) provider.writeAsOtherClient(key, "01".repeat(32));
      provider.outageEndsAt = Date.now() + 60_000;
      const controller = new AbortController();
      void sleep(timeoutMs).then(() => controller.abort(new DOMException("", "TimeoutError")));
      await assert.rejects(tab.scope.run(applyMutation, { signal: controller.signal }), { code: "unknown_outcome" });
      await sleep(15_000);
      model.closeTabs();
      const checkRecord = () => assert.ok(provider.listRecords(key).at(-1)?.tombstone, "the record stays");
      await (isExpectedFailure ? expectFailure(checkRecord) : checkRecord());
    }));
}

// The other tab cannot know that a caller waits, so it must not let the deletion replace a write that may have followed the call.
test("expected failure: a forced deletion that another tab sees lose its version still succeeds", (context) =>
  runInVirtualTime(context, async () => {
    const { model, provider, tab, key, deleteKey } = openHealthyModel();
    Object.assign(provider, { hasFormat2: true, hasMembers: true });
    await tab.publisher.applyMutation({ scope: tab.scope, policy: "require", isWrite: true }, { key, value: Uint8Array.of(1) });
    provider.writeDelayMs = 6000;
    const applyWrite = context.mock.method(provider, "applyWrite", () => undefined); // The provider keeps the copy back.
    const deletion = deleteKey(tab, 20_000).then(
      () => "deleted",
      (error: unknown) => (error as UnknownOutcomeError).write.state,
    );
    await sleep(3300);
    for (const value of ["a", "b"]) provider.writeAsOtherClient(key, hashBytes(Buffer.from(value)));
    provider.writeDelayMs = 0;
    applyWrite.mock.restore();
    const other = model.openTab(false);
    await resendPending(other, other, key);
    const outcome = await deletion;
    model.closeTabs();
    assert.ok(outcome === "deleted" || outcome === "superseded", `the deletion is ${outcome}`);
    await expectFailure(() => assert.equal(outcome, "deleted"));
  }));

test("expected failure: a burst of puts of different keys shares its requests", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab } = openHealthyModel();
    const exchanges = context.mock.method(provider, "run");
    const call = { scope: tab.scope, policy: "require", isWrite: true } satisfies Call;
    const keys = Array.from({ length: 64 }, (_, index) => `demo/${index}`);
    await Promise.all(keys.map((key) => tab.publisher.applyMutation(call, { key, value: Uint8Array.of(1) })));
    await expectFailure(() => assert.ok(exchanges.mock.callCount() < keys.length, "each put has its own requests"));
  }));

// A tab cannot tell another tab's running write from one whose tab has closed.
test("expected failure: tabs that write at once send each put once", (context) =>
  runInVirtualTime(context, async () => {
    const countSentWrites = async (tabCount: number) => {
      const { model, provider } = openHealthyModel();
      provider.writeDelayMs = 200;
      const tabs = Array.from({ length: tabCount }, () => model.openTab(false));
      for (const tab of tabs) runDetached(resendWrites(tab.context, tab.outbox, tab.sender, () => undefined));
      const putKeys = async (_: unknown, writer: number) => {
        const { scope, publisher } = getElement(tabs, writer % tabCount);
        for (let count = 0; count < 4; count++)
          await publisher.applyMutation(
            { scope, policy: "require", isWrite: true },
            { key: `demo/${writer}`, value: Uint8Array.of(count) },
          );
      };
      await Promise.all(Array.from({ length: 4 }, putKeys));
      model.closeTabs();
      return provider.received.length;
    };
    assert.equal(await countSentWrites(1), 16);
    const sentCount = await countSentWrites(4);
    await expectFailure(() => assert.equal(sentCount, 16));
  }));

// A response without a confirmation proves no conflict, so the first lost version takes an inspection.
test("expected failure: a contended deletion needs no more round trips under background than under require", (context) =>
  runInVirtualTime(context, async () => {
    const countRoundTrips = async (policy: Call["policy"]) => {
      const { model, provider, tab, key, deleteKey } = openHealthyModel();
      provider.hasFormat2 = true;
      await deleteKey(tab);
      provider.writeAsOtherClient(key, hashBytes(Uint8Array.of(1)));
      const run = provider.run.bind(provider);
      const exchanges = context.mock.method(provider, "run", (...[call, codec, prepare]: Parameters<typeof run>) => {
        provider.lacksQuorum = call.policy === "background";
        return run(call, codec, prepare);
      });
      const lookups = context.mock.method(provider, "fetchHolder");
      await tab.publisher.applyMutation({ scope: tab.scope, policy, isWrite: true }, { key });
      model.closeTabs();
      return exchanges.mock.callCount() + lookups.mock.callCount();
    };
    const [requiredCount, backgroundCount] = [await countRoundTrips("require"), await countRoundTrips("background")];
    await expectFailure(() => assert.ok(backgroundCount <= requiredCount, `${backgroundCount} round trips instead of ${requiredCount}`));
  }));

test("a write whose receipt a later read confirms stays receipted in a successor", (context) =>
  runInVirtualTime(context, async () => {
    const { provider, tab, key } = openHealthyModel();
    provider.lacksQuorum = true;
    const status = await tab.publisher.applyMutation({ scope: tab.scope, policy: "wait", isWrite: true }, { key, value: Uint8Array.of(1) });
    provider.lacksQuorum = false;
    assert.ok((await tab.sender.enforcePolicy({ scope: tab.scope, policy: "require", isWrite: true }, status)).confirmed);
    Object.assign(provider, { generation: 1, keepsConfirmedWrites: true });
    await tab.outbox.loadChanges();
    assert.equal(getElement(tab.outbox.listRecords(), 0).state, "receipted");
  }));

test("the backlog of a key ends with its cause if the calls have signals", (context) =>
  runInVirtualTime(context, () => checkRecoveryFromBacklog(false)));
