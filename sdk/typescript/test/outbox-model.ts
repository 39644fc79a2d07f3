// Runs the real outbox, sender and publisher of several tabs under seeded faults, and compares every report with the log.
import type { Context } from "../src/client/context.js";
import type { Exchanger } from "../src/client/exchange.js";
import { forceDeletions } from "../src/client/forced.js";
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
import { type Hex, hexToBytes, ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement, isFulfilled } from "../src/protocol/check.js";
import { decode } from "../src/protocol/codec.js";
import { hashBytes } from "../src/protocol/hash.js";
import { getPreviousVersion, type Write } from "../src/protocol/write.js";
import type { Changes } from "../src/store/store.js";
import { askModelMembers } from "./model-members.js";
import { copyStore } from "./copy-store.js";
import { MAX_VALUE_BYTES, ModelProvider, REGISTRATION_KEY } from "./model-provider.js";
import { sleep } from "./virtual-time.js";

export const KEYS = ["demo/a", "demo/a", "demo/b"];
const MAX_CALL_MS = 8000;
/** The outbox's `maxOfferAgeMs`, and the time for a response, a signature and a commit. */
const MAX_ANSWER_AGE_MS = 2200;
const STORE_ERROR = new Error("disk is full");

/** One call of put or delete. */
interface Operation extends KeyChange {
  valueHash: Hex | undefined;
  /** The calls that must take effect before it: the earlier ones of its tab, and those that had ended. */
  predecessors: Operation[];
  tab: Tab;
  /** The puts of its key above `MAX_VALUE_BYTES` that had not failed when the call began. */
  pendingOversizedPuts: Operation[];
  /** The key's version when the call ended. */
  lastVersion?: number;
  /** Whether its error promised that it never applies. */
  isRefused?: boolean;
  /** Whether a cancellation of one of its writes succeeded. */
  isCanceled?: boolean;
}

export type Tab = ReturnType<Model["openTab"]>;

function isPending({ state }: WriteRecord): boolean {
  return state === "pending";
}

/** Runs the background work of a tab until no write of `key` is pending. */
export function resendPending({ context, outbox, sender }: Tab, { scope: parent }: Pick<Call, "scope">, key: string): Promise<void> {
  return parent.run(async (scope) => {
    await scope.wait(outbox.commitEvent((core) => (core.isBackgroundWoken = true)));
    runDetached(resendWrites({ ...context, scope }, outbox, sender, () => undefined));
    await outbox.changes.waitUntil(scope, () => !outbox.listRecords().some((record) => isPending(record) && record.write.key === key));
  });
}

export class Model {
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
  /** The error of a call whose write is withdrawn has no status. */
  readonly #withdrawnIds = new Set<Hex>();
  readonly #failedIds = new Set<Hex>();
  readonly #registrationVersions = new Map<Hex, number>();
  /** The lowest version that each write may hold if the store that a new tab read was a backup. */
  readonly #lowestRestoredVersions = new Map<Hex, number>();
  /** The writes whose retries a later forced deletion has ended, by operation ID. */
  readonly #precedingWrites = new Map<Hex, Write>();
  /** The version of each deletion's stored copy, and the signatures of all stored copies. */
  readonly #forcedVersions = new Map<Hex, number>();
  readonly #storedCopies = new Set<Hex>();
  /** When each copy was first offered, by its signature. */
  readonly #offerTimes = new Map<Hex, number>();
  readonly #tabScopes: Scope[] = [];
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

  openTab(recordsStatuses = true, publicKey = this.provider.publisherKey, forcesDeletions = true) {
    const { provider } = this;
    const scope = new Scope();
    this.#tabScopes.push(scope);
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
        await sharedStore.update(key, (stored) => this.#recordCopies(computeChanges(stored)));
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
      if (status.state === "withdrawn") this.#withdrawnIds.add(status.operationId);
      if (status.state === "superseded") this.#recordReplacedLog(outbox.storedRecords.get(status.operationId));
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
    const checkOffer = (copy: Write) => {
      this.#check(this.#storedCopies.has(copy.signature), `${this.#describeWrite(copy)} is offered before it is stored`);
      if (!this.#offerTimes.has(copy.signature)) this.#offerTimes.set(copy.signature, Date.now());
    };
    const onError = (error: unknown) =>
      this.#check(error instanceof TallyrodError || error === STORE_ERROR, `the forcing throws ${String(error)}`);
    if (forcesDeletions)
      runDetached(
        forceDeletions(context, outbox, sender, (parent, round) => askModelMembers(provider, parent, round, checkOffer), onError),
      );
    return { context, scope, outbox, sender, publisher: new Publisher(context, exchanger, outbox, sender) };
  }

  /** Ends the background work of every tab. */
  closeTabs(): void {
    for (const scope of this.#tabScopes) scope.cancel(new TallyrodError("closed", "the tab was closed"));
  }

  /** Makes the servers hold all requests for some seconds, and deletes a key meanwhile. */
  startOutage(): void {
    this.provider.outageEndsAt = Date.now() + this.provider.drawInteger(6000);
    this.trace.push(`an outage of ${this.provider.outageEndsAt - Date.now()} ms starts`);
    void this.#runMutation(this.#drawElement(this.#tabs), this.#drawElement(KEYS), true);
  }

  /** Waits for every call, and puts each key once more. That ends a copy without a limit which no member has got. */
  async overwriteKeys(): Promise<void> {
    await sleep(MAX_CALL_MS + 2100);
    this.provider.isHealthy = true;
    const { scope, publisher } = this.openTab(false);
    for (const key of new Set(KEYS)) {
      const put = (limited: Scope) =>
        publisher.applyMutation({ scope: limited, policy: "require", isWrite: true }, { key, value: Buffer.from("last") });
      await scope
        .run(put, { timeoutMs: 100_000 })
        .catch((error: unknown) =>
          this.#check(error instanceof UnknownOutcomeError && error.write.state === "superseded", `the last put fails: ${String(error)}`),
        );
    }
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
      const isOwnDeletion = write.tombstone && write.registrationVersion > 0 && !this.#replacementIds.has(write.operationId);
      this.#check(
        !isOwnDeletion || !!operation || this.#withdrawnIds.has(write.operationId) || this.#canceledIds.has(write.operationId),
        `${name} is applied although no call has reported it`,
      );
      if (!operation) continue;
      this.#check(!operation.isCanceled, `${name} is applied although its call was canceled`);
      this.#check(!operation.isRefused, `${name} is applied although its call was refused`);
      const expectedVersion = operation.expectedVersion ?? records[index - 1]?.version ?? 0;
      const missingVersionCount = expectedVersion - getPreviousVersion(write);
      this.#check(missingVersionCount >= 0 && missingVersionCount <= this.#countRefusedPuts(operation), `${name} ignores its condition`);
      for (const earlier of records.slice(0, index)) {
        const other = this.#findOperation(earlier);
        this.#check(other !== operation, `${name} is applied twice`);
        this.#check(!other?.predecessors.includes(operation), `${name} is applied after a later call`);
        const isUnseen = earlier.registrationVersion === 0 && earlier.version > (operation.lastVersion ?? Infinity);
        // A copy that the members hold, or that has no limit, may remove such a version. The writes behind it then replace only its tombstone.
        const copy = records.slice(0, index + 1).find(({ forced, version }) => forced && version > earlier.version);
        const earliestAnswerAt = (this.#offerTimes.get(copy?.signature ?? "") ?? 0) - MAX_ANSWER_AGE_MS;
        const isConcurrent =
          !!copy && (copy !== write || !copy.maxChainStart || earliestAnswerAt < (this.provider.writeTimes.get(earlier) ?? 0));
        this.#check(!isUnseen || isConcurrent, `${name} replaces a version that another client wrote after its call`);
      }
    }
  }

  /** A deletion moves down one version for each put that was pending at its call, and is withdrawn for lack of space. */
  #countRefusedPuts({ key, value, pendingOversizedPuts }: Operation): number {
    const isUnapplied = ({ valueHash }: Operation) => !this.provider.listRecords(key).some((record) => record.valueHash === valueHash);
    return this.provider.hasLowDisks && !value ? pendingOversizedPuts.filter((put) => !put.isRefused && isUnapplied(put)).length : 0;
  }

  /** Returns the puts of `key` above `MAX_VALUE_BYTES` that no tab has reported as failed. */
  #listPendingOversizedPuts(key: string): Operation[] {
    const failedHashes = new Set([...this.#failedIds].map((operationId) => this.#statuses.get(operationId)?.valueHash));
    return this.#operations.filter(
      (put) => put.key === key && (put.value?.length ?? 0) > MAX_VALUE_BYTES && !put.isCanceled && !failedHashes.has(put.valueHash),
    );
  }

  #recordCopies(changes: Changes): Changes {
    for (const [storeKey, stored] of this.provider.hasMembers ? changes : []) {
      if (!stored || !/^(write|archive)\//.test(storeKey)) continue;
      const { write, orderingFacts } = decode(OutboxEntry, stored);
      if (orderingFacts?.precedesForcedCopy) this.#precedingWrites.set(write.operationId, write);
      if (!orderingFacts?.forcedCopy) continue;
      this.#forcedVersions.set(write.operationId, orderingFacts.forcedCopy.version);
      this.#storedCopies.add(orderingFacts.forcedCopy.signature);
    }
    return changes;
  }

  /** A deletion with a copy has no provable outcome if another client or a later deletion has passed its limit, or the holder of its version is pruned. */
  #mayAbandonCopy({ key, operationId }: WriteStatus): boolean {
    const forcedVersion = this.#forcedVersions.get(operationId);
    const hasForeignWrite = this.provider.listRecords(key).some((record) => record.registrationVersion === 0);
    const isLimitFixed = hasForeignWrite || this.#precedingWrites.has(operationId);
    return forcedVersion !== undefined && (isLimitFixed || forcedVersion <= (this.provider.prunedVersions.get(key) ?? 0));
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
    const timeouts = [30, 100, 200, 1000, ...(this.provider.hasMembers ? [3100, 3300, MAX_CALL_MS] : [])];
    return scope.run((limited) => task({ scope: limited, policy, isWrite: true }), {
      timeoutMs: this.provider.isHealthy ? 5000 : this.#drawElement(timeouts),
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

  async #runMutation(tab: Tab, key: string, isDeletion = false): Promise<void> {
    const { provider } = this;
    const number = this.#operations.length;
    const value =
      provider.drawInteger(4) > 0 && !isDeletion
        ? Buffer.from(String(number).padEnd(provider.drawFault("refusal", 4) ? MAX_VALUE_BYTES + 1 : 0))
        : undefined;
    const expectedVersion =
      provider.drawInteger(5) === 0 ? this.#drawElement([0, provider.getVersion(key), provider.getVersion(key) + 1]) : undefined;
    const predecessors = this.#operations.filter((other) => other.tab === tab || other.lastVersion !== undefined);
    const [valueHash, pendingOversizedPuts] = [value && hashBytes(value), this.#listPendingOversizedPuts(key)];
    const operation: Operation = { key, value, valueHash, expectedVersion, predecessors, pendingOversizedPuts, tab };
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
      const precedesCopy = [...this.#precedingWrites.values()].some(
        (write) => write.key === key && write.valueHash === (operation.valueHash ?? ZERO_HASH),
      );
      const mayConflict = expectedVersion !== undefined || provider.faults.includes("otherWriter") || provider.faults.includes("rotation");
      this.#check(mayConflict || precedesCopy || !hasCode(error, "conflict"), `call ${number} conflicts with the client's own write`);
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

  /** In a successor, the original of a restored store can move a sent write down too. */
  #recordReplacedLog(record: WriteRecord | undefined): void {
    const lowestVersion = record?.isUnconditional && this.#lowestRestoredVersions.get(record.write.operationId);
    if (lowestVersion && record.write.binding?.nonce !== this.provider.log.getBinding()?.nonce)
      this.#lowestRestoredVersions.set(record.write.operationId, Math.min(lowestVersion, record.knownVersion + 1));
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
    this.#check(
      state !== "superseded" || firstPossibleVersion <= prunedVersion || this.#mayAbandonCopy(status),
      `${name} is superseded, but its holder is retained`,
    );
    if (state !== "failed") return;
    this.#failedIds.add(operationId);
    const operation = this.#findOperation(status);
    const mayFail =
      !operation ||
      operation.expectedVersion !== undefined ||
      (operation.value?.length ?? 0) > MAX_VALUE_BYTES ||
      this.#canceledIds.has(operationId) ||
      this.#precedingWrites.has(operationId) ||
      this.#registrationVersions.get(operationId) !== provider.getVersion(REGISTRATION_KEY) ||
      provider.listRecords(key).some((record) => record.registrationVersion === 0);
    this.#check(mayFail, `${name} fails without a cause other than the client's own writes`);
  }
}
