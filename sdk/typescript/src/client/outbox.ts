import { TallyrodError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { encode, enumeration, hash, type Infer, optional, struct, uint, versioned } from "../protocol/codec.js";
import { TreeHead } from "../protocol/merkle.js";
import { Write } from "../protocol/write.js";
import type { Changes } from "../store/store.js";
import type { Context } from "./context.js";
import { notifyListener } from "./options.js";
import { WRITE_STATES, type WriteStatus } from "./results.js";
import { decodeStored } from "./state.js";

const WRITE_PREFIX = "write/";
const VALUE_PREFIX = "value/";
const DEFAULT_MAX_OUTBOX_BYTES = 2 ** 30;
/** What a write costs in the outbox besides its key and value. */
const WRITE_OVERHEAD_BYTES = 512;

/** A signed write that no consistent epoch covers yet. Its value is stored under its own key. */
export const OutboxWrite = versioned(
  struct({
    write: Write,
    valueByteCount: uint,
    state: enumeration(WRITE_STATES),
    receipt: optional(struct({ log: hash, head: TreeHead, index: uint, leafHash: hash })),
  }),
);
export type OutboxWrite = Infer<typeof OutboxWrite>;

/** Returns the application's view of an outbox entry. */
export function getStatus({ write: { key, version, valueHash, operationId }, state, receipt }: OutboxWrite): WriteStatus {
  return { key, version, state, valueHash, operationId, receipt };
}

function computeCost({ write, valueByteCount }: OutboxWrite): number {
  return WRITE_OVERHEAD_BYTES + write.key.length + valueByteCount;
}

/** The stored writes and this client's index of them. Tabs may work on one write at once, because every step is idempotent. */
export class Outbox {
  readonly #entries = new Map<Hex, OutboxWrite>();
  /** The operation IDs that a call is sending, so that no retry does. */
  readonly claimedIds = new Set<Hex>();
  readonly #waiters = new Set<(status: WriteStatus) => void>();
  #byteCount = 0;

  constructor(private readonly context: Context) {}

  /** Returns the entry with `operationId`, if this client knows it. */
  getEntry(operationId: Hex): OutboxWrite | undefined {
    return this.#entries.get(operationId);
  }

  /** Returns every known entry. */
  listEntries(): OutboxWrite[] {
    return [...this.#entries.values()];
  }

  /** Adds the writes that an earlier client or another tab has stored. */
  async loadEntries(): Promise<void> {
    const { store } = this.context.state;
    const isUnknown = (operationId: Hex) => !this.#entries.has(operationId) && !this.claimedIds.has(operationId);
    for (const key of await store.listKeys(WRITE_PREFIX)) {
      const operationId = key.slice(WRITE_PREFIX.length);
      const stored = isUnknown(operationId) && (await store.get(key));
      if (stored && isUnknown(operationId)) this.#indexEntry(decodeStored(OutboxWrite, key, stored));
    }
  }

  /** Returns the value of `entry`, or undefined if another tab has removed the write. */
  async loadValue({ write, valueByteCount }: OutboxWrite): Promise<Uint8Array | undefined> {
    return valueByteCount === 0 ? new Uint8Array() : this.context.state.store.get(VALUE_PREFIX + write.operationId);
  }

  /** Throws `outbox_full` unless there is capacity for `entry`. */
  checkCapacity(entry: OutboxWrite): void {
    const { maxOutboxBytes = DEFAULT_MAX_OUTBOX_BYTES } = this.context.options;
    if (this.#byteCount + computeCost(entry) <= maxOutboxBytes) return;
    const message = `the outbox holds ${this.#byteCount} bytes that no consistent epoch covers; ${computeCost(entry)} more would exceed maxOutboxBytes ${maxOutboxBytes}`;
    throw new TallyrodError("outbox_full", message);
  }

  /** Stores a new entry with its value. After a failure the entry is still indexed, because the transaction may have been applied. */
  async addEntry(entry: OutboxWrite, value: Uint8Array): Promise<void> {
    this.#indexEntry(entry);
    await this.context.state.update((_, changes) => {
      this.stageEntry(changes, entry);
      if (value.length > 0) changes.set(VALUE_PREFIX + entry.write.operationId, value);
    });
    this.publishEntry(entry);
  }

  /** Adds the new state of an entry to a transaction. {@link publishEntry} follows once it is durable. */
  stageEntry(changes: Changes, entry: OutboxWrite): void {
    changes.set(WRITE_PREFIX + entry.write.operationId, encode(OutboxWrite, entry));
  }

  /** Makes the durable state of an entry visible. */
  publishEntry(entry: OutboxWrite): void {
    this.#indexEntry(entry);
    notifyListener(this.context.options.onWriteState, getStatus(entry));
    for (const wake of this.#waiters) wake(getStatus(entry));
  }

  /** Stores and publishes new states. */
  async updateEntries(entries: OutboxWrite[]): Promise<void> {
    if (entries.length === 0) return;
    await this.context.state.update((_, changes) => entries.forEach((entry) => this.stageEntry(changes, entry)));
    for (const entry of entries) this.publishEntry(entry);
  }

  /** Deletes entries and their values. */
  async removeEntries(entries: OutboxWrite[]): Promise<void> {
    if (entries.length === 0) return;
    await this.context.state.update((_, changes) => {
      for (const { write } of entries)
        changes.set(WRITE_PREFIX + write.operationId, undefined).set(VALUE_PREFIX + write.operationId, undefined);
    });
    for (const entry of entries) if (this.#entries.delete(entry.write.operationId)) this.#byteCount -= computeCost(entry);
  }

  /** Calls `listener` after each change of a state, until `signal` aborts. */
  watchStates(listener: (status: WriteStatus) => void, signal: AbortSignal): void {
    this.#waiters.add(listener);
    signal.addEventListener("abort", () => this.#waiters.delete(listener));
  }

  #indexEntry(entry: OutboxWrite): void {
    if (!this.#entries.has(entry.write.operationId)) this.#byteCount += computeCost(entry);
    this.#entries.set(entry.write.operationId, entry);
  }
}
