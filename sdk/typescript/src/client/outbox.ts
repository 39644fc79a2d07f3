import { Batcher } from "../concurrency/batcher.js";
import { Condition } from "../concurrency/condition.js";
import type { Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import { bytesToHex, generateRandomHex, type Hex, hexToBytes } from "../protocol/bytes.js";
import { isFulfilled } from "../protocol/check.js";
import { encode } from "../protocol/codec.js";
import { describeVersion } from "../protocol/write.js";
import type { Changes } from "../store/store.js";
import { type Context, reportError } from "./context.js";
import { DEFAULT_TIMEOUT_MS, notifyListener } from "./options.js";
import {
  buildStatus,
  decodeEntry,
  getOutcome,
  getPendingPrefix,
  isFinished,
  isPending,
  MAX_OUTCOMES,
  NO_SIGNATURE,
  OutboxEntry,
  type Outcome,
  Outcomes,
  PENDING_PREFIX,
  VALUE_PREFIX,
  WRITE_PREFIX,
} from "./outbox-entry.js";
import { decodeStored } from "./state.js";
import { migrateEntries, requeueUnsaved } from "./write-order.js";

/** Changes with every commit, so that a commit can depend on the entries that it has read. */
const REVISION_KEY = "outbox-revision";
const OUTCOMES_KEY = "outcomes";
const DEFAULT_MAX_OUTBOX_BYTES = 2 ** 30;
/** What a write costs in the outbox besides its key and value. */
const WRITE_OVERHEAD_BYTES = 512;
/** Bounds the failed, superseded and withdrawn writes that are kept for listing. */
const MAX_FINISHED_WRITES = 256;

/** The entries that a commit may change, by operation ID. Undefined removes one. */
type Drafts = Map<Hex, OutboxEntry | undefined>;
/** One part of a commit. It runs again if another tab intervenes. */
type Edit = (drafts: Drafts, changes: Changes) => void;
/** Changes the writes of one key, which are in call order, or appends one. `outcomes` are those of removed writes. */
export type KeyEdit = (entries: OutboxEntry[], outcomes: Outcome[], changes: Changes) => void;

function computeCost(entry: OutboxEntry | undefined): number {
  return entry ? WRITE_OVERHEAD_BYTES + entry.write.key.length + entry.valueByteCount : 0;
}

function compareSequences(first: OutboxEntry, second: OutboxEntry): number {
  return first.sequence - second.sequence;
}

function formatRevision(stored: Uint8Array | undefined): string {
  return stored ? bytesToHex(stored) : "";
}

/** The stored writes and this client's index of them. Every commit first loads what other tabs have changed. */
export class Outbox {
  /** Is notified after each change of the index. */
  readonly changes = new Condition();
  /** Whether this client has applied the audit's progress to the entries. */
  hasProgress = false;
  readonly #entries = new Map<Hex, OutboxEntry>();
  /** The entries without a receipt, which are few. */
  readonly #unreceipted = new Map<Hex, OutboxEntry>();
  #outcomes: Outcome[] = [];
  #restoredEntries: Map<Hex, OutboxEntry | undefined> | undefined;
  /** The revision of the store that the index reflects. */
  #revision: string | undefined;
  readonly #batcher = new Batcher<Edit>((edits) => this.#commitEdits(edits));
  /** These precede the edits of each commit, until one succeeds. */
  readonly #deferredEdits: Edit[] = [];
  #byteCount = 0;
  /** The log for which the writes of its predecessors have been made pending. */
  #requeuedLog: Hex | undefined;

  constructor(private readonly context: Context) {}

  /** Returns the entry with `operationId`, if this client knows it. */
  getEntry(operationId: Hex): OutboxEntry | undefined {
    return this.#entries.get(operationId);
  }

  /**
   * Returns Infinity unless the store had the write when this client first read it. That store may be a backup, so this
   * is the lowest version with which its original may have sent the write: a queued one moves down if an earlier one is canceled.
   */
  getLowestRestoredVersion(operationId: Hex): number {
    const entry = this.#restoredEntries?.get(operationId);
    if (!entry) return Infinity;
    return entry.state === "queued" || entry.write.signature === NO_SIGNATURE ? entry.knownVersion + 1 : entry.write.version;
  }

  /** Returns every known entry. Those of one key are in call order. */
  listEntries(): OutboxEntry[] {
    return [...this.#entries.values()].sort(compareSequences);
  }

  /** Returns the known entries without a receipt, of `key` if it is given, in call order. */
  listUnreceipted(key?: string): OutboxEntry[] {
    return [...this.#unreceipted.values()].filter(({ write }) => write.key === (key ?? write.key)).sort(compareSequences);
  }

  /** Returns the highest version of `key` that has a receipt of the current log, or 0. */
  getReceiptedVersion(key: string): number {
    let version = 0;
    for (const { write, receipt } of this.#entries.values()) {
      if (write.key === key && receipt?.log === this.context.network.log.id) version = Math.max(version, write.version);
    }
    return version;
  }

  /** Returns the latest state of a write in the store, also of one that was removed recently. */
  async loadOutcome(operationId: Hex): Promise<Outcome | undefined> {
    await this.loadEntries();
    return this.findOutcome(operationId);
  }

  /** Is {@link loadOutcome} without a read of the store. */
  findOutcome(operationId: Hex): Outcome | undefined {
    const entry = this.getEntry(operationId);
    return entry ? getOutcome(entry) : this.#findRemoved(operationId);
  }

  /** Returns false only if the store shows, after all earlier commits, that it lacks the write. */
  async mayBeStored(operationId: Hex): Promise<boolean> {
    let isStored = true;
    // The failure of other edits in this commit does not matter.
    await isFulfilled(this.#batcher.addItem(() => (isStored = Boolean(this.getEntry(operationId) ?? this.#findRemoved(operationId)))));
    return isStored;
  }

  /** Reads the writes that an earlier client or another tab has added, resolved or removed. */
  loadEntries(): Promise<void> {
    return this.#batcher.addItem(() => undefined);
  }

  /** Returns the pending writes of `key` in the store, in the order in which they apply. */
  async loadPending(key: string): Promise<OutboxEntry[]> {
    const { log } = this.context.network;
    await this.loadEntries();
    if (log.descriptor.generation > 0 && log.id !== this.#requeuedLog) {
      await this.requeueForSuccessor();
      this.#requeuedLog = log.id;
    }
    return this.listUnreceipted(key).filter(isPending);
  }

  /** Makes the unsaved writes of a previous log pending in the latest log, which starts with the saved ones. */
  async requeueForSuccessor(): Promise<void> {
    const { network, state } = this.context;
    const listOutdated = () => this.listEntries().filter(({ receipt }) => receipt && receipt.log !== network.log.id);
    const logIds = listOutdated().map(({ receipt }) => receipt?.log);
    if (logIds.length === 0) return;
    await state.load(); // another tab may have stored a successor, and its receipts
    await this.#batcher.addItem((drafts, changes) => {
      const outdated = listOutdated().filter(({ receipt }) => logIds.includes(receipt?.log));
      for (const key of new Set(outdated.map(({ write }) => write.key)))
        this.#createEdit(key, (entries) => requeueUnsaved(entries, network.log.id))(drafts, changes);
      for (const { write, state } of outdated) if (state === "saved") drafts.set(write.operationId, undefined);
    });
  }

  /** Runs `addEntry` with capacity for `entry`, for which it removes finished writes, or throws `outbox_full`. */
  async reserveCapacity(scope: Scope, entry: OutboxEntry, addEntry: () => Promise<void>): Promise<void> {
    const { maxOutboxBytes = DEFAULT_MAX_OUTBOX_BYTES } = this.context.options;
    const finished = this.listUnreceipted().filter(isFinished);
    const unfinishedBytes = finished.reduce((byteCount, other) => byteCount - computeCost(other), this.#byteCount);
    if (unfinishedBytes + computeCost(entry) > maxOutboxBytes) {
      // A consistent epoch may cover the writes of earlier sessions by now.
      const waitForProgress = (limited: Scope) => this.changes.waitUntil(limited, () => this.hasProgress);
      if (
        !this.hasProgress &&
        this.#entries.size > this.#unreceipted.size &&
        (await isFulfilled(scope.run(waitForProgress, { timeoutMs: DEFAULT_TIMEOUT_MS / 2 })))
      )
        return this.reserveCapacity(scope, entry, addEntry);
      const message = `the outbox holds ${unfinishedBytes} bytes that no consistent epoch covers; ${computeCost(entry)} more would exceed maxOutboxBytes ${maxOutboxBytes}`;
      throw new TallyrodError("outbox_full", message);
    }
    this.#byteCount += computeCost(entry); // reserved until the entry is indexed
    try {
      if (this.#byteCount > maxOutboxBytes) await this.removeFinished(0);
      await addEntry();
    } finally {
      this.#byteCount -= computeCost(entry);
    }
  }

  /** Removes the finished writes except the latest `keptCount`. A withdrawn one goes last, because it has no outcome yet. */
  removeFinished(keptCount = MAX_FINISHED_WRITES): Promise<void> {
    const getRank = ({ state }: OutboxEntry) => Number(state !== "withdrawn");
    const finished = [...this.#unreceipted.values()].filter(isFinished).reverse();
    const surplus = finished.sort((first, second) => getRank(first) - getRank(second)).slice(keptCount);
    return this.updateEntries(
      surplus.map(({ write }) => write.operationId),
      (stored) => (isFinished(stored) ? undefined : stored),
    );
  }

  /** Applies `edit` to the stored writes of `key`, atomically and durably. */
  updateKey(key: string, edit: KeyEdit): Promise<void> {
    return this.#batcher.addItem(this.#createEdit(key, edit));
  }

  /** Makes `edit` a part of every later commit, until one succeeds. */
  deferUpdate(key: string, edit: KeyEdit): void {
    this.#deferredEdits.push(this.#createEdit(key, edit));
  }

  /** Replaces each of the entries that the store still has by the result of `apply`, and removes it if that is undefined. */
  async updateEntries(operationIds: Hex[], apply: (stored: OutboxEntry) => OutboxEntry | undefined): Promise<void> {
    if (operationIds.length === 0) return;
    await this.#batcher.addItem((drafts) => {
      for (const operationId of operationIds) {
        const stored = drafts.has(operationId) ? drafts.get(operationId) : this.getEntry(operationId);
        if (stored) drafts.set(operationId, apply({ ...stored }));
      }
    });
  }

  /** Refuses further changes, and returns when the earlier ones are durable. */
  async close(): Promise<void> {
    await Promise.allSettled([this.#deferredEdits.length > 0 && this.loadEntries(), this.#batcher.close()]);
  }

  #findRemoved(operationId: Hex): Outcome | undefined {
    return this.#outcomes.find((outcome) => outcome.operationId === operationId);
  }

  #createEdit(key: string, edit: KeyEdit): Edit {
    return (drafts, changes) => {
      const outcomes = [...this.#outcomes];
      for (const [operationId, entry] of this.#entries) {
        if (entry.write.key !== key) continue;
        if (!drafts.has(operationId)) drafts.set(operationId, { ...entry });
        else if (!drafts.get(operationId)) outcomes.push(getOutcome(entry)); // an earlier edit of this commit removes it
      }
      const entries = [...drafts.values()].filter((entry): entry is OutboxEntry => entry?.write.key === key);
      migrateEntries(entries, outcomes);
      edit(entries.sort(compareSequences), outcomes, changes);
      for (const entry of entries) drafts.set(entry.write.operationId, entry);
    };
  }

  /** Updates the index if the store has another revision. Only a successor log changes what matters of a receipted entry. */
  async #refreshIndex(): Promise<void> {
    const { store } = this.context.state;
    const listIds = async (prefix: string) => new Set((await store.listKeys(prefix)).map((key) => key.slice(key.lastIndexOf("/") + 1)));
    const loadEntry = async (operationId: Hex) => {
      const stored = await store.get(WRITE_PREFIX + operationId);
      return [operationId, stored && decodeEntry(WRITE_PREFIX + operationId, stored)] as const;
    };
    const revision = formatRevision(await store.get(REVISION_KEY));
    if (revision === this.#revision) return;
    const [storedIds, pendingIds] = await Promise.all([listIds(WRITE_PREFIX), listIds(PENDING_PREFIX)]);
    const isCurrent = (operationId: Hex, known = this.getEntry(operationId)) =>
      known?.receipt &&
      known.sequence > 0 &&
      known.receipt.log === this.context.network.log.id &&
      storedIds.has(operationId) &&
      !pendingIds.has(operationId);
    const outdatedIds = [...new Set([...storedIds, ...this.#entries.keys()])].filter((operationId) => !isCurrent(operationId));
    const loaded = await Promise.all(outdatedIds.map(loadEntry));
    this.#restoredEntries ??= new Map(loaded);
    const outcomes = await store.get(OUTCOMES_KEY);
    this.#outcomes = outcomes ? decodeStored(Outcomes, OUTCOMES_KEY, outcomes) : [];
    this.#updateIndex(loaded, revision);
  }

  async #commitEdits(edits: Edit[]): Promise<void> {
    await this.#refreshIndex();
    const drafts: Drafts = new Map();
    const changes: Changes = new Map();
    const deferredCount = this.#deferredEdits.length;
    const migrations = this.listUnreceipted().flatMap(({ write, sequence }) =>
      sequence > 0 ? [] : this.#createEdit(write.key, () => undefined),
    );
    for (const edit of [...migrations, ...this.#deferredEdits, ...edits]) edit(drafts, changes);
    const changed = [...drafts].filter(([operationId, draft]) => !isSameEntry(draft, this.getEntry(operationId)));
    let [outcomes, revision] = [this.#outcomes, this.#revision];
    for (const [operationId, draft] of changed) {
      const entry = draft ?? this.getEntry(operationId);
      if (!entry) continue;
      changes.set(WRITE_PREFIX + operationId, draft && encode(OutboxEntry, draft));
      changes.set(getPendingPrefix(entry.write.key) + operationId, draft && isPending(draft) ? Uint8Array.of(1) : undefined);
      if (draft) continue;
      changes.set(VALUE_PREFIX + operationId, undefined);
      outcomes = [...outcomes.slice(1 - MAX_OUTCOMES), getOutcome(entry)];
    }
    if (outcomes !== this.#outcomes) changes.set(OUTCOMES_KEY, encode(Outcomes, outcomes));
    if (changes.size > 0) {
      let storedRevision: string | undefined;
      changes.set(REVISION_KEY, hexToBytes((revision = generateRandomHex(16))));
      await this.context.state.store.update(REVISION_KEY, (stored) =>
        (storedRevision = formatRevision(stored)) === this.#revision ? changes : new Map<string, undefined>(),
      );
      if (storedRevision !== this.#revision) return this.#commitEdits(edits);
    }
    this.#deferredEdits.splice(0, deferredCount);
    this.#outcomes = outcomes;
    this.#updateIndex(changed, revision);
  }

  #updateIndex(entries: (readonly [Hex, OutboxEntry | undefined])[], revision: string | undefined): void {
    this.#revision = revision;
    for (const [operationId, entry] of entries) this.#indexEntry(operationId, entry);
    this.context.state.store.markUnsavedWrites?.(
      [...this.#entries.values()].some((entry) => isPending(entry) || entry.state === "receipted"),
    );
    this.changes.notifyAll();
  }

  /** Takes the durable state of a write, and tells the application if it is new. */
  #indexEntry(operationId: Hex, entry: OutboxEntry | undefined): void {
    const known = this.#entries.get(operationId);
    this.#byteCount += computeCost(entry) - computeCost(known);
    if (entry) this.#entries.set(operationId, entry);
    else this.#entries.delete(operationId);
    if (entry && !entry.receipt) this.#unreceipted.set(operationId, entry);
    else this.#unreceipted.delete(operationId);
    if (entry?.receipt && entry.receipt.log !== this.#requeuedLog) this.#requeuedLog = undefined;

    const write = (entry ?? known)?.write;
    const outcome = entry ? getOutcome(entry) : this.#findRemoved(operationId);
    if (write && outcome) {
      const status = buildStatus(write, outcome);
      const knownStatus = known && buildStatus(write, getOutcome(known));
      const isNew = knownStatus ? knownStatus.state !== status.state || knownStatus.version !== status.version : status.state === "pending";
      if (isNew) notifyListener(this.context.options.onWriteState, status);
    } else if (known && (isPending(known) || (known.state === "receipted" && this.#outcomes.length < MAX_OUTCOMES))) {
      const message = `the store no longer holds the ${known.receipt ? "unsaved" : "pending"} write of ${describeVersion(known.write)}`;
      reportError(this.context, new TallyrodError("not_found", message));
    }
  }
}

function isSameEntry(first: OutboxEntry | undefined, second: OutboxEntry | undefined): boolean {
  return first && second ? (Object.keys(first) as (keyof OutboxEntry)[]).every((name) => first[name] === second[name]) : first === second;
}
