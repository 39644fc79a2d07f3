// Runs the real outbox, sender and publisher of several tabs under seeded faults, and compares every report with the log.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Context } from "../src/client/context.js";
import type { Exchanger } from "../src/client/exchange.js";
import type { History } from "../src/client/history.js";
import { CONFIRMATION_POLICIES } from "../src/client/options.js";
import { convertEntry, OutboxEntry } from "../src/client/outbox-entry.js";
import { OutboxStore } from "../src/client/outbox-store.js";
import { recordProgress } from "../src/client/outbox/progress.js";
import { getStatus, isUnresolved, type WriteRecord } from "../src/client/outbox/record.js";
import type { Call } from "../src/client/policy.js";
import { type KeyChange, Publisher } from "../src/client/publisher.js";
import { resendWrites } from "../src/client/resend.js";
import { Sender } from "../src/client/send.js";
import { runDetached, Scope } from "../src/concurrency/scope.js";
import { hasCode, MemoryStore, type Store, TallyrodError, UnknownOutcomeError, type WriteStatus } from "../src/index.js";
import { type Hex, hexToBytes } from "../src/protocol/bytes.js";
import { getElement, isFulfilled } from "../src/protocol/check.js";
import { decode } from "../src/protocol/codec.js";
import { hashBytes } from "../src/protocol/hash.js";
import type { Write } from "../src/protocol/write.js";
import { copyStore } from "./copy-store.js";
import { expectFailure } from "./expected-failure.js";
import { MAX_VALUE_BYTES, ModelProvider, REGISTRATION_KEY } from "./model-provider.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

const SEED_COUNT = Number(process.env.MODEL_SEEDS ?? 150);
const KEYS = ["demo/a", "demo/a", "demo/b"];
const STORE_ERROR = new Error("disk is full");

/** One call of put or delete. */
interface Operation extends KeyChange {
  valueHash: Hex | undefined;
  /** The calls that must take effect before it: the earlier ones of its tab, and those that had ended. */
  predecessors: Operation[];
  tab: Tab;
  /** The key's version when the call ended. */
  lastVersion?: number;
  /** Whether its error promised that it never applies. */
  isRefused?: boolean;
  /** Whether a cancellation of one of its writes succeeded. */
  isCanceled?: boolean;
}

type Tab = ReturnType<Model["openTab"]>;

function isPending({ state }: WriteRecord): boolean {
  return state === "pending";
}

/** Runs the background work of a tab until no write of `key` is pending. */
function resendPending({ context, outbox, sender }: Tab, { scope: parent }: Pick<Call, "scope">, key: string): Promise<void> {
  return parent.run(async (scope) => {
    await scope.wait(outbox.commitEvent((core) => (core.isBackgroundWoken = true)));
    runDetached(resendWrites({ ...context, scope }, outbox, sender, () => undefined));
    await outbox.changes.waitUntil(scope, () => !outbox.listRecords().some((record) => isPending(record) && record.write.key === key));
  });
}

class Model {
  readonly provider: ModelProvider;
  readonly violations: string[] = [];
  /** The writes that were `superseded` although the entry of their latest version was not pruned. */
  readonly supersededWithoutPruning: string[] = [];
  readonly trace: string[] = [];
  #store = new MemoryStore();
  readonly #operations: Operation[] = [];
  /** The latest report of each write, and the calls and cancellations that are known to belong to it. */
  readonly #statuses = new Map<Hex, WriteStatus>();
  readonly #operationsById = new Map<Hex, Operation>();
  readonly #canceledIds = new Set<Hex>();
  /** The copies of a current value that cancellations have written. */
  readonly #replacementIds = new Set<Hex>();
  /** Any tab's latest report of each write's receipt, since its latest withdrawal. */
  readonly #receiptedStatuses = new Map<Hex, WriteStatus>();
  readonly #confirmedIds = new Set<Hex>();
  readonly #failedIds = new Set<Hex>();
  readonly #registrationVersions = new Map<Hex, number>();
  /** The lowest version that each write may hold if the store that a new tab read was a backup. */
  readonly #lowestRestoredVersions = new Map<Hex, number>();
  #tabs: Tab[];

  constructor(seed: number) {
    this.provider = new ModelProvider(seed, (write) => {
      this.trace.push(`the server applies ${this.#describeWrite(write)}`);
      // The outbox of another client may hold the next version, which a migration lost, and restores it over any record of an earlier origin.
      const isReplaceable = (write.binding?.originGeneration ?? Infinity) < this.provider.generation;
      this.#check(!isReplaceable, `${this.#describeWrite(write)} was in no earlier log, but a lost write may replace it`);
    });
    this.#tabs = Array.from({ length: this.provider.drawFault("tabs", 1) ? 3 : 1 }, () => this.openTab());
  }

  openTab(recordsStatuses = true, publicKey = this.provider.publisherKey) {
    const { provider } = this;
    const scope = new Scope();
    const registrationVersion = provider.getVersion(REGISTRATION_KEY);
    const sign = (message: Uint8Array) => sleep(provider.drawInteger(15)).then(() => hexToBytes(hashBytes(message).repeat(2)));
    const signer = provider.drawFault("missingSigner", 3) ? undefined : { publicKey, sign };
    const sharedStore = this.#store;
    let unreadInitialKeys: Set<string> | undefined;
    const store: Omit<Store, "close"> = {
      get: async (key) => {
        const stored = await sharedStore.get(key);
        if (unreadInitialKeys?.delete(key) && stored) this.#recordRestoredEntry(stored);
        return stored;
      },
      listKeys: async (prefix) => {
        const keys = await sharedStore.listKeys(prefix);
        if (prefix === "write/") unreadInitialKeys ??= new Set(keys);
        return keys;
      },
      update: async (key, computeChanges) => {
        await scope.sleep(provider.drawInteger(15));
        if (provider.drawFault("storeError", 8)) throw STORE_ERROR;
        await sharedStore.update(key, computeChanges);
        for (const storeKey of await sharedStore.listKeys("write/")) {
          if (this.#registrationVersions.has(storeKey.slice(-32))) continue;
          this.#registrationVersions.set(storeKey.slice(-32), registrationVersion);
          const stored = await sharedStore.get(storeKey);
          if (stored && decode(OutboxEntry, stored).facts?.isReplacement) this.#replacementIds.add(storeKey.slice(-32));
        }
        if (provider.drawFault("storeError", 16)) throw STORE_ERROR;
      },
    };
    const reportedStatuses = new Map<Hex, WriteStatus>();
    const onWriteState = (status: WriteStatus): void => {
      this.#checkTransition(reportedStatuses.get(status.operationId), status);
      if (status.state === "receipted") this.#receiptedStatuses.set(status.operationId, status);
      if (status.state === "withdrawn") this.#receiptedStatuses.delete(status.operationId);
      reportedStatuses.set(status.operationId, status);
      if (recordsStatuses) this.#recordStatus(status);
    };
    const options = { signer, onWriteState };
    const context = {
      options,
      network: provider,
      state: { store, load: () => Promise.resolve(), update: () => Promise.resolve() },
      scope,
    } as unknown as Context;
    const exchanger = provider as unknown as Exchanger;
    const outbox = new OutboxStore(context);
    const sender = new Sender(context, exchanger, outbox, provider as unknown as History);
    return { context, scope, outbox, sender, publisher: new Publisher(context, exchanger, outbox, sender) };
  }

  runRandomEvent(): void {
    const { provider } = this;
    const tab = this.#drawElement(this.#tabs);
    const key = this.#drawElement(KEYS);
    const kind = provider.drawInteger(20);
    if (kind < 7) void this.#runMutation(tab, key);
    else if (kind < 9 && this.#statuses.size > 0)
      void this.#runCancellation(tab, this.#drawElement([...this.#statuses.values()].slice(-4)));
    else if (kind < 11 && provider.received.length > 0) provider.applyWrite(this.#drawElement(provider.received.slice(-6)));
    else if (kind === 11) this.#restartTab(tab);
    else if (kind === 12) this.#coverWrites(tab);
    else if (provider.drawFault("otherWriter", 4)) provider.writeAsOtherClient(key);
    else if (provider.drawFault("rotation", 15)) provider.rotateKey();
    else if (provider.drawFault("pruning", 6)) provider.pruneEntries();
    else if (provider.drawFault("successor", 10)) this.#startSuccessor(provider.generation % 2 === 0);
    else runDetached(this.#runCall(tab, (call) => resendPending(tab, call, key)));
  }

  /** Ends the faults, and runs a tab with the signer until it has nothing to send. The server then replays all that it has received. */
  async drainWrites(): Promise<void> {
    this.provider.isHealthy = true;
    await sleep(1100);
    for (const { outbox } of this.#tabs) await outbox.loadChanges();
    const tab = this.openTab();
    const { scope, outbox } = tab;
    for (const key of KEYS) {
      await scope.run((limited) => resendPending(tab, { scope: limited }, key), { timeoutMs: 100_000 });
    }
    for (const entry of outbox.listRecords()) {
      this.#recordStatus(getStatus(entry));
      this.#check(!isPending(entry), `${this.#describeWrite(entry.write)} has no outcome`);
    }
    for (const write of this.provider.received) this.provider.applyWrite(write);
  }

  /** Cancels a call's delayed write from another tab, after another client has written its key. */
  async cancelWaitingCall(): Promise<void> {
    const [key, waiting, canceling] = [this.#drawElement(KEYS), this.openTab(), this.openTab()];
    this.provider.writeDelayMs = this.provider.drawInteger(400);
    const mutation = this.#runMutation(waiting, key);
    await sleep(this.provider.drawInteger(200));
    this.provider.faults.push("otherWriter");
    this.provider.writeAsOtherClient(key);
    for (const entry of waiting.outbox.listRecords().filter((record) => isPending(record) && record.write.key === key))
      await this.#runCancellation(canceling, getStatus(entry));
    await mutation;
    await this.drainWrites();
  }

  async createBackup(): Promise<MemoryStore> {
    const backup = new MemoryStore();
    await copyStore(this.#store, backup);
    return backup;
  }

  /** Restores `backup`, and cancels each of its pending writes that has applied since. */
  async checkCancellationsOnBackup(backup: MemoryStore): Promise<void> {
    this.#store = backup;
    const tab = this.openTab(false);
    await tab.outbox.loadChanges();
    for (const status of tab.outbox.listRecords().filter(isPending).map(getStatus).reverse()) {
      if (!this.#isApplied(status)) continue;
      const isCanceled = await isFulfilled(this.#runCall(tab, (call) => tab.publisher.cancelWrite(call, status)));
      this.#check(!isCanceled, `the cancellation fails ${this.#describeWrite(status)} on a backup, but it is applied`);
    }
  }

  /** Restores `backup`, which may be from during a call, and cancels some of its writes while it resends them. */
  async checkReportsOnBackup(backup: MemoryStore): Promise<void> {
    const { provider } = this;
    this.trace.push("restored backup");
    [this.#store, provider.isFrozen, provider.writeDelayMs] = [backup, true, 0];
    const tab = this.openTab(false);
    await tab.outbox.loadChanges();
    const applied = tab.outbox
      .listRecords()
      .filter(isUnresolved)
      .map(getStatus)
      .filter((status) => this.#isApplied(status));
    const calls = [...new Set(KEYS)].map((key) => isFulfilled(this.#runCall(tab, (call) => resendPending(tab, call, key))));
    for (const status of applied) {
      await sleep(provider.drawInteger(100));
      if (provider.drawInteger(2) === 0) calls.push(isFulfilled(this.#runCall(tab, (call) => tab.publisher.cancelWrite(call, status))));
    }
    await Promise.all(calls);
    for (const { write, state } of tab.outbox.listRecords()) {
      const isFailed = state === "failed" && applied.some(({ operationId }) => operationId === write.operationId);
      this.#check(!isFailed, `${this.#describeWrite(write)} is ${state} on a backup, but it is applied`);
    }
  }

  /** Deletes a key under "wait" while its put under "require" retries a confirmation that never comes. */
  async checkWriteBehindRetries(): Promise<void> {
    const { provider } = this;
    const [key, { scope, publisher }] = ["demo/c", this.openTab(false)];
    const applyMutation = (policy: Call["policy"], timeoutMs: number) =>
      isFulfilled(
        scope.run(
          (limited) =>
            publisher.applyMutation({ scope: limited, policy, isWrite: true }, { key, value: undefined, expectedVersion: undefined }),
          { timeoutMs },
        ),
      );
    if (provider.drawInteger(2) === 0) await applyMutation("wait", 5000);
    provider.lacksQuorum = true;
    const retrying = applyMutation("require", 60_000);
    await sleep(provider.drawInteger(2000));
    this.#check(await applyMutation("wait", 5000), "a write under wait fails behind the retries of another");
    await retrying;
    provider.lacksQuorum = false;
  }

  /** Starts a successor without the client's writes, in which another client's pruned entries have their versions. */
  async checkLossyMigration(): Promise<void> {
    this.provider.savedIds.clear();
    this.provider.keepsConfirmedWrites = false;
    this.#startSuccessor(false);
    for (const key of new Set(KEYS)) {
      const version = this.provider.getVersion(key);
      this.provider.records.delete(key);
      for (let count = 0; count <= version; count++) this.provider.writeAsOtherClient(key);
    }
    this.#tabs = [];
    await this.drainWrites();
  }

  checkLog(key: string): void {
    const records = this.provider.listRecords(key);
    for (const [index, write] of records.entries()) {
      const name = this.#describeWrite(write);
      this.#check(!this.#failedIds.has(write.operationId), `${name} is applied and reported as failed`);
      const operation = this.#findOperation(write);
      if (!operation) continue;
      this.#check(!operation.isCanceled, `${name} is applied although its call was canceled`);
      this.#check(!operation.isRefused, `${name} is applied although its call was refused`);
      this.#check(write.version === (operation.expectedVersion ?? index) + 1, `${name} ignores its condition`);
      for (const earlier of records.slice(0, index)) {
        const other = this.#findOperation(earlier);
        this.#check(other !== operation, `${name} is applied twice`);
        this.#check(!other?.predecessors.includes(operation), `${name} is applied after a later call`);
        const isUnseen = earlier.registrationVersion === 0 && earlier.version > (operation.lastVersion ?? Infinity);
        this.#check(!isUnseen, `${name} replaces a version that another client wrote after its call`);
      }
    }
  }

  #drawElement<T>(elements: readonly T[]): T {
    return getElement(elements, this.provider.drawInteger(elements.length));
  }

  #check(condition: boolean, violation: string): void {
    if (!condition) this.violations.push(violation);
  }

  /** A deletion is recognized only once its call has returned a status. */
  #findOperation({ operationId, valueHash }: Write | WriteStatus): Operation | undefined {
    if (this.#replacementIds.has(operationId)) return undefined;
    return this.#operationsById.get(operationId) ?? this.#operations.find((operation) => operation.valueHash === valueHash);
  }

  #describeWrite({ key, version, operationId }: Write | WriteStatus): string {
    return `write ${operationId.slice(0, 4)} (${key} version ${version})`;
  }

  #runCall<T>({ scope }: Tab, task: (call: Call) => Promise<T>): Promise<T> {
    const policy = this.#drawElement(CONFIRMATION_POLICIES);
    return scope.run((limited) => task({ scope: limited, policy, isWrite: true }), {
      timeoutMs: this.provider.isHealthy ? 5000 : this.#drawElement([30, 100, 200, 1000]),
    });
  }

  #restartTab(tab: Tab): void {
    this.trace.push(`tab ${this.#tabs.indexOf(tab)} restarts`);
    tab.scope.cancel(new TallyrodError("closed", "the tab was killed"));
    this.#tabs = this.#tabs.map((other) => (other === tab ? this.openTab() : other));
  }

  /** With `savesWrites`, the old log saves the receipted writes without the client's knowledge. */
  #startSuccessor(savesWrites: boolean): void {
    for (const { operationId, receipt } of savesWrites ? this.#statuses.values() : [])
      if (receipt?.log === this.provider.log.id) this.provider.savedIds.add(operationId);
    this.trace.push("successor log");
    this.provider.pruneEntries();
    this.provider.generation++;
  }

  /** Does what the tracker does after a consistent epoch. */
  #coverWrites({ outbox }: Tab): void {
    // The model's receipts all have the index 1.
    runDetached(outbox.commitEvent((core) => recordProgress(core, 2, 2, ({ log }) => (log === core.logId ? "saved" : "receipted"))));
  }

  async #runMutation(tab: Tab, key: string): Promise<void> {
    const { provider } = this;
    const number = this.#operations.length;
    const value =
      provider.drawInteger(4) > 0
        ? Buffer.from(String(number).padEnd(provider.drawFault("refusal", 4) ? MAX_VALUE_BYTES + 1 : 0))
        : undefined;
    const expectedVersion =
      provider.drawInteger(5) === 0 ? this.#drawElement([0, provider.getVersion(key), provider.getVersion(key) + 1]) : undefined;
    const predecessors = this.#operations.filter((other) => other.tab === tab || other.lastVersion !== undefined);
    const operation: Operation = { key, value, valueHash: value && hashBytes(value), expectedVersion, predecessors, tab };
    this.#operations.push(operation);
    this.trace.push(
      `call ${number} of tab ${this.#tabs.indexOf(tab)}: ${key}, ${value?.length} bytes, expected version ${expectedVersion}`,
    );
    const status = await this.#runCall(tab, async (call) => {
      const receipted = await tab.publisher.applyMutation(call, operation);
      this.#check(receipted.confirmed || call.policy !== "require", `call ${number} returns an unconfirmed write under require`);
      return receipted;
    }).catch((error: unknown) => {
      this.trace.push(`call ${number} fails: ${String(error)}`);
      this.#check(error instanceof TallyrodError || error === STORE_ERROR, `call ${number} throws ${String(error)}`);
      const mayConflict = expectedVersion !== undefined || provider.faults.includes("otherWriter") || provider.faults.includes("rotation");
      this.#check(mayConflict || !hasCode(error, "conflict"), `call ${number} conflicts with the client's own write`);
      operation.isRefused = !hasCode(error, "unknown_outcome") && !hasCode(error, "withdrawn");
      return error instanceof UnknownOutcomeError ? error.write : undefined;
    });
    operation.lastVersion = provider.getVersion(key);
    if (!status) return;
    this.trace.push(`call ${number} has ${this.#describeWrite(status)}`);
    this.#operationsById.set(status.operationId, operation);
    this.#recordStatus(status);
  }

  async #runCancellation(tab: Tab, write: WriteStatus): Promise<void> {
    const name = this.#describeWrite(write);
    this.trace.push(`cancel ${name}`);
    this.#canceledIds.add(write.operationId);
    try {
      await this.#runCall(tab, (call) => tab.publisher.cancelWrite(call, write));
      this.#failedIds.add(write.operationId);
      const operation = this.#findOperation(write);
      if (operation) operation.isCanceled = true;
    } catch (error) {
      this.#check(!(((error as Error).cause ?? error) instanceof TypeError), `the cancellation throws ${String(error)}`);
      this.#check(!hasCode(error, "conflict") || this.#isApplied(write), `the cancellation calls ${name} applied`);
    }
  }

  #isApplied({ key, operationId }: WriteStatus): boolean {
    return this.provider.listRecords(key).some((record) => record.operationId === operationId);
  }

  /** Only a successor that may lack a write makes it pending again. */
  #checkTransition(previous: WriteStatus | undefined, status: WriteStatus): void {
    const { provider } = this;
    if (!previous || previous.state === "pending" || (previous.state === "withdrawn" && status.state !== "pending")) return;
    // A tab misses a receipt that another tab obtains and a successor then takes back.
    const receipted = this.#receiptedStatuses.get(status.operationId);
    if (previous.state === "withdrawn" && receipted) previous = receipted;
    const mayBeLost = previous.receipt?.log !== provider.log.id && !(previous.confirmed && provider.keepsConfirmedWrites);
    const isAllowed = previous.state === "receipted" && (status.state === "saved" || mayBeLost);
    this.#check(isAllowed, `${this.#describeWrite(status)} moves from ${previous.state} to ${status.state}`);
  }

  #recordRestoredEntry(stored: Uint8Array): void {
    const { write, isQueued: mayMoveDown, knownVersion } = convertEntry(decode(OutboxEntry, stored), false);
    const previousBound = this.#lowestRestoredVersions.get(write.operationId) ?? Infinity;
    this.#lowestRestoredVersions.set(write.operationId, Math.min(previousBound, mayMoveDown ? knownVersion + 1 : write.version));
  }

  #recordStatus(status: WriteStatus): void {
    const { provider } = this;
    const { key, version, operationId, state } = status;
    const name = this.#describeWrite(status);
    this.trace.push(`${name} is ${state}`);
    this.#statuses.set(operationId, status);
    this.#check(this.#registrationVersions.has(operationId), `${name} is reported before it is stored`);
    this.#check(!status.receipt || this.#isApplied(status), `${name} has a receipt, but is not in the log`);
    this.#check(state !== "superseded" || !provider.savedIds.has(operationId), `${name} is superseded, but an earlier log saved it`);
    if (status.confirmed) this.#confirmedIds.add(operationId);
    const isKept = provider.keepsConfirmedWrites && this.#confirmedIds.has(operationId);
    this.#check(state !== "superseded" || !isKept, `${name} is superseded, but it was confirmed`);
    // A restored store may be a backup from before the write moved down.
    const firstPossibleVersion = Math.min(version, this.#lowestRestoredVersions.get(operationId) ?? Infinity);
    const prunedVersion = provider.prunedVersions.get(key) ?? 0;
    if (state === "superseded" && version > prunedVersion) this.supersededWithoutPruning.push(name);
    this.#check(state !== "superseded" || firstPossibleVersion <= prunedVersion, `${name} is superseded, but its holder is retained`);
    if (state !== "failed") return;
    this.#failedIds.add(operationId);
    const operation = this.#findOperation(status);
    const mayFail =
      !operation ||
      operation.expectedVersion !== undefined ||
      (operation.value?.length ?? 0) > MAX_VALUE_BYTES ||
      this.#canceledIds.has(operationId) ||
      this.#registrationVersions.get(operationId) !== provider.getVersion(REGISTRATION_KEY) ||
      provider.listRecords(key).some((record) => record.registrationVersion === 0);
    this.#check(mayFail, `${name} fails without a cause other than the client's own writes`);
  }
}

/** With `hasNonces`, every seed has successors, each with a write nonce. */
async function checkSeeds(hasNonces: boolean, checkBeforeBackups?: (model: Model) => void, hasFormat2 = false): Promise<void> {
  for (let seed = 0; seed < 1.2 * SEED_COUNT; seed++) {
    const model = new Model(seed);
    Object.assign(model.provider, { hasNonces, hasFormat2 });
    model.provider.keepsConfirmedWrites = hasNonces && seed % 4 < 2;
    if (hasNonces) model.provider.faults.push("successor");
    const backups: MemoryStore[] = [];
    for (let eventCount = 0; eventCount < 60; eventCount++) {
      model.runRandomEvent();
      if (eventCount % 4 === 0) backups.push(await model.createBackup());
      await sleep(model.provider.drawInteger(120));
      if (seed >= SEED_COUNT && eventCount % 8 === 0) await sleep(5000); // The cached versions need another read.
    }
    const backup = await model.createBackup();
    await model.drainWrites().catch((error: unknown) => model.violations.push(`the last resend fails: ${String(error)}`));
    await model.cancelWaitingCall();
    for (const key of new Set(KEYS)) model.checkLog(key);
    checkBeforeBackups?.(model);
    await (seed % 2 === 0 ? model.checkCancellationsOnBackup(backup) : model.checkLossyMigration());
    await model.checkWriteBehindRetries();
    for (const earlier of seed % 2 === 0 ? backups : []) await model.checkReportsOnBackup(earlier);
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
    for (let seed = 0; seed < SEED_COUNT; seed++) {
      const model = new Model(seed);
      model.provider.hasLowDisks = true;
      model.provider.faults.push("refusal");
      for (let eventCount = 0; eventCount < 60; eventCount++) {
        model.runRandomEvent();
        await sleep(model.provider.drawInteger(120));
      }
      await model.drainWrites();
      for (const key of new Set(KEYS)) model.checkLog(key);
      assert.deepEqual(model.violations, [], [...model.trace, `seed ${seed}:`, ...model.violations].join("\n"));
    }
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

test("the backlog of a key ends with its cause if the calls have signals", (context) =>
  runInVirtualTime(context, () => checkRecoveryFromBacklog(false)));
