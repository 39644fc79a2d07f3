import { Batcher } from "../concurrency/batcher.js";
import { Condition } from "../concurrency/condition.js";
import { TallyrodError } from "../errors.js";
import { bytesToHex, generateRandomHex, type Hex, hexToBytes } from "../protocol/bytes.js";
import { encode } from "../protocol/codec.js";
import { describeVersion } from "../protocol/write.js";
import type { Changes } from "../store/store.js";
import { type Context, reportError } from "./context.js";
import { notifyListener } from "./options.js";
import {
  buildStatus,
  getOutcome,
  getPendingPrefix,
  isFinished,
  isPending,
  MAX_OUTCOMES,
  type Outcome,
  Outcomes,
  OutboxWrite,
  VALUE_PREFIX,
  WRITE_PREFIX,
} from "./outbox-entry.js";
import { decodeStored } from "./state.js";

/** Changes with every commit, so that a commit can depend on the entries that it has read. */
const REVISION_KEY = "outbox-revision";
const OUTCOMES_KEY = "outcomes";
const DEFAULT_MAX_OUTBOX_BYTES = 2 ** 30;
/** What a write costs in the outbox besides its key and value. */
const WRITE_OVERHEAD_BYTES = 512;
/** Bounds the failed, superseded and withdrawn writes that are kept for listing. */
const MAX_FINISHED_WRITES = 256;

/** A change of one entry. `apply` gets its stored form and returns the next; undefined means absent. It may run more than once. */
interface Edit {
  operationId: Hex;
  apply: (stored: OutboxWrite | undefined) => OutboxWrite | undefined;
  /** Further keys to change in the same commit. */
  changes?: Changes;
}

function computeCost(entry: OutboxWrite | undefined): number {
  return entry ? WRITE_OVERHEAD_BYTES + entry.write.key.length + entry.valueByteCount : 0;
}

/** The stored writes and this client's index of them. Every change starts from the stored entry, because another tab may have advanced it. */
export class Outbox {
  /** Is notified after each change of the index. */
  readonly changes = new Condition();
  readonly #entries = new Map<Hex, OutboxWrite>();
  /** The entries without a receipt, which are few. */
  readonly #unreceipted = new Map<Hex, OutboxWrite>();
  readonly #batcher = new Batcher<Edit[]>((edits) => this.#commitEdits(edits.flat()));
  #byteCount = 0;
  /** The log for which the writes of its predecessors have been made pending. */
  #requeuedLog: Hex | undefined;

  constructor(private readonly context: Context) {}

  /** Returns the entry with `operationId`, if this client knows it. */
  getEntry(operationId: Hex): OutboxWrite | undefined {
    return this.#entries.get(operationId);
  }

  /** Returns every known entry. */
  listEntries(): OutboxWrite[] {
    return [...this.#entries.values()];
  }

  /** Returns the known entries without a receipt, of `key` if it is given, ascending by version. */
  listUnreceipted(key?: string): OutboxWrite[] {
    const entries = [...this.#unreceipted.values()].filter(({ write }) => write.key === (key ?? write.key));
    // The first release could give a put and the deletion after it one version. The deletion must win.
    return entries.sort(
      ({ write: first }, { write: second }) => first.version - second.version || Number(second.tombstone) - Number(first.tombstone),
    );
  }

  /** Returns the latest state of a write in the store, also of one that was removed recently. */
  async loadOutcome(operationId: Hex): Promise<Outcome | undefined> {
    await this.reloadEntries([operationId]);
    const entry = this.getEntry(operationId);
    return entry ? getOutcome(entry) : (await this.#loadOutcomes()).find((outcome) => outcome.operationId === operationId);
  }

  /** Reads the writes that an earlier client or another tab has added, resolved or removed. */
  async loadEntries(): Promise<void> {
    const storedIds = new Set(await this.#listIds(WRITE_PREFIX));
    const isCurrent = (operationId: Hex) => storedIds.has(operationId) && this.getEntry(operationId)?.receipt;
    await this.reloadEntries([...storedIds, ...this.#entries.keys()].filter((operationId) => !isCurrent(operationId)));
  }

  /** Returns the pending writes of `key` in the store, in the order in which they apply. */
  async loadPending(key: string): Promise<OutboxWrite[]> {
    const { log } = this.context.network;
    if (log.descriptor.generation > 0 && log.id !== this.#requeuedLog) {
      await this.loadEntries();
      await this.requeueForSuccessor();
      this.#requeuedLog = log.id;
    }
    const storedIds = await this.#listIds(getPendingPrefix(key));
    await this.reloadEntries([...storedIds, ...this.listUnreceipted(key).map(({ write }) => write.operationId)]);
    return this.listUnreceipted(key).filter(isPending);
  }

  /** Makes whatever a previous log held, even if it was dropped there, pending in the latest log. */
  async requeueForSuccessor(): Promise<void> {
    const { network, state } = this.context;
    const isOfOtherLog = ({ receipt }: OutboxWrite) => receipt !== undefined && receipt.log !== network.log.id;
    const operationIds = this.listEntries().flatMap((entry) => (isOfOtherLog(entry) ? entry.write.operationId : []));
    if (operationIds.length > 0) await state.load(); // another tab may have stored a successor, and its receipts
    await this.updateEntries(operationIds, (stored) =>
      isOfOtherLog(stored) ? { ...stored, state: "pending", receipt: undefined } : stored,
    );
  }

  /** Reads entries again. */
  reloadEntries(operationIds: Hex[]): Promise<void> {
    return this.updateEntries(operationIds, (stored) => stored);
  }

  /** Makes capacity for `entry` by removing finished writes, or throws `outbox_full`. */
  async ensureCapacity(entry: OutboxWrite): Promise<void> {
    const { maxOutboxBytes = DEFAULT_MAX_OUTBOX_BYTES } = this.context.options;
    const finished = this.listUnreceipted().filter(isFinished);
    const unfinishedBytes = finished.reduce((byteCount, other) => byteCount - computeCost(other), this.#byteCount);
    if (unfinishedBytes + computeCost(entry) > maxOutboxBytes) {
      const message = `the outbox holds ${unfinishedBytes} bytes that no consistent epoch covers; ${computeCost(entry)} more would exceed maxOutboxBytes ${maxOutboxBytes}`;
      throw new TallyrodError("outbox_full", message);
    }
    if (this.#byteCount + computeCost(entry) > maxOutboxBytes) await this.removeFinished(0);
  }

  /** Removes the finished writes except the latest `keptCount`. */
  removeFinished(keptCount = MAX_FINISHED_WRITES): Promise<void> {
    const surplus = [...this.#unreceipted.values()].filter(isFinished).reverse().slice(keptCount);
    return this.updateEntries(
      surplus.map(({ write }) => write.operationId),
      (stored) => (isFinished(stored) ? undefined : stored),
    );
  }

  /** Stores a new entry with its value. */
  async addEntry(entry: OutboxWrite, value: Uint8Array): Promise<void> {
    const changes: Changes = new Map(value.length > 0 ? [[VALUE_PREFIX + entry.write.operationId, value]] : []);
    this.#byteCount += computeCost(entry); // reserved until the entry is indexed
    await this.#batcher
      .addItem([{ operationId: entry.write.operationId, apply: () => entry, changes }])
      .finally(() => (this.#byteCount -= computeCost(entry)));
  }

  /** Deletes an entry durably, even if the store shows none: a failed commit may still take effect. */
  discardEntry({ write: { key, operationId } }: OutboxWrite): Promise<void> {
    const changes: Changes = new Map(
      [WRITE_PREFIX, VALUE_PREFIX, getPendingPrefix(key)].map((prefix) => [prefix + operationId, undefined]),
    );
    return this.#batcher.addItem([{ operationId, apply: () => undefined, changes }]);
  }

  /** Replaces each of the entries that the store still has by the result of `apply`, and removes it if that is undefined. */
  async updateEntries(operationIds: Hex[], apply: (stored: OutboxWrite) => OutboxWrite | undefined): Promise<void> {
    if (operationIds.length > 0)
      await this.#batcher.addItem(operationIds.map((operationId) => ({ operationId, apply: (stored) => stored && apply(stored) })));
  }

  /** Refuses further changes, and returns when the earlier ones are durable. */
  close(): Promise<void> {
    return this.#batcher.close();
  }

  async #listIds(prefix: string): Promise<Hex[]> {
    return (await this.context.state.store.listKeys(prefix)).map((key) => key.slice(prefix.length));
  }

  async #loadOutcomes(): Promise<Outcome[]> {
    const stored = await this.context.state.store.get(OUTCOMES_KEY);
    return stored ? decodeStored(Outcomes, OUTCOMES_KEY, stored) : [];
  }

  async #commitEdits(edits: Edit[]): Promise<void> {
    const { store } = this.context.state;
    const formatRevision = (stored: Uint8Array | undefined) => stored && bytesToHex(stored);
    const loadEntry = async (operationId: Hex) => {
      const stored = await store.get(WRITE_PREFIX + operationId);
      return [operationId, stored && decodeStored(OutboxWrite, WRITE_PREFIX + operationId, stored)] as const;
    };
    const revision = formatRevision(await store.get(REVISION_KEY));
    const previous = new Map(await Promise.all([...new Set(edits.map(({ operationId }) => operationId))].map(loadEntry)));
    const next = new Map(previous);
    for (const { operationId, apply } of edits) next.set(operationId, apply(next.get(operationId)));

    const removed = [...previous].flatMap(([operationId, entry]) =>
      entry && !isPending(entry) && !next.get(operationId) ? getOutcome(entry) : [],
    );
    const needsOutcomes = removed.length > 0 || [...next].some(([operationId, entry]) => !entry && this.#entries.has(operationId));
    const outcomes = needsOutcomes ? [...(await this.#loadOutcomes()), ...removed] : [];
    const changes: Changes = new Map([...edits.flatMap((edit) => [...(edit.changes ?? [])]), ...listChanges(previous, next)]);
    if (removed.length > 0) changes.set(OUTCOMES_KEY, encode(Outcomes, outcomes.slice(-MAX_OUTCOMES)));
    if (changes.size > 0) {
      let storedRevision: string | undefined;
      changes.set(REVISION_KEY, hexToBytes(generateRandomHex(16)));
      await store.update(REVISION_KEY, (stored) =>
        (storedRevision = formatRevision(stored)) === revision ? changes : new Map<string, undefined>(),
      );
      if (storedRevision !== revision) return this.#commitEdits(edits);
    }
    const outcomesById = new Map(outcomes.map((outcome) => [outcome.operationId, outcome]));
    for (const [operationId, entry] of next)
      this.#indexEntry(operationId, entry, entry ? getOutcome(entry) : outcomesById.get(operationId));
    this.changes.notifyAll();
  }

  /** Takes the durable state of a write, and tells the application if it is new. */
  #indexEntry(operationId: Hex, entry: OutboxWrite | undefined, outcome: Outcome | undefined): void {
    const known = this.#entries.get(operationId);
    this.#byteCount += computeCost(entry) - computeCost(known);
    if (entry) this.#entries.set(operationId, entry);
    else this.#entries.delete(operationId);
    if (entry && !entry.receipt) this.#unreceipted.set(operationId, entry);
    else this.#unreceipted.delete(operationId);

    const write = (entry ?? known)?.write;
    if (write && outcome) {
      const status = buildStatus(write, outcome);
      const knownStatus = known && buildStatus(write, getOutcome(known));
      const isNew = knownStatus ? knownStatus.state !== status.state || knownStatus.version !== status.version : status.state === "pending";
      if (isNew) notifyListener(this.context.options.onWriteState, status);
    } else if (known && isPending(known)) {
      reportError(
        this.context,
        new TallyrodError("not_found", `the store no longer holds the pending write of ${describeVersion(known.write)}`),
      );
    }
  }
}

/** Returns the store changes from the `previous` entries to the `next`, except new values. */
function listChanges(previous: Map<Hex, OutboxWrite | undefined>, next: Map<Hex, OutboxWrite | undefined>): Changes {
  const changes: Changes = new Map();
  for (const [operationId, entry] of next) {
    const changed = entry ?? previous.get(operationId);
    if (!changed || entry === previous.get(operationId)) continue;
    changes.set(WRITE_PREFIX + operationId, entry && encode(OutboxWrite, entry));
    changes.set(getPendingPrefix(changed.write.key) + operationId, entry && isPending(entry) ? Uint8Array.of(1) : undefined);
    if (!entry) changes.set(VALUE_PREFIX + operationId, undefined);
  }
  return changes;
}
