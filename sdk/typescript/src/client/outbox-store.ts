import { Batcher } from "../concurrency/batcher.js";
import { Condition } from "../concurrency/condition.js";
import type { Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import { bytesToHex, generateRandomHex, type Hex, hexToBytes } from "../protocol/bytes.js";
import { hashHex } from "../protocol/hash.js";
import { describeVersion, hashWrite, MAX_FORCED_SKIP, type Write } from "../protocol/write.js";
import { signWrite } from "../signer.js";
import { StoreError } from "../store/store-error.js";
import type { Changes } from "../store/store.js";
import { type Context, reportError } from "./context.js";
import { notifyListener } from "./options.js";
import {
  ARCHIVE_PREFIX,
  convertEntry,
  convertState,
  encodeRecord,
  getPendingPrefix,
  MAX_OUTCOMES,
  orderRecords,
  OutboxEntry,
  type Outcome,
  Outcomes,
  PENDING_PREFIX,
  VALUE_PREFIX,
  WRITE_PREFIX,
} from "./outbox-entry.js";
import { createOutbox, handleEvent, type Outbox } from "./outbox/outbox.js";
import { compareSequences, getStatus, isActive, NO_SIGNATURE, type OwnWrite, type WriteRecord } from "./outbox/record.js";
import { createSavepoint } from "./outbox/savepoint.js";
import { mergeRecords } from "./outbox/shared.js";
import { moveWrites, replaceLog } from "./outbox/successor.js";
import type { WriteStatus } from "./results.js";
import { decodeStored } from "./state.js";

/** Changes with every commit, so that a commit can depend on the records that it has read. */
const REVISION_KEY = "outbox-revision";
const OUTCOMES_KEY = "outcomes";
/** The monotonic clock counts as suspended once the wall clock has gained this much on it. */
const MIN_SUSPENSION_MS = 1000;

/** An event of the core. It runs again, on the state before it, if another tab intervenes. */
export type OutboxEvent<T = unknown> = (outbox: Outbox) => T;

/** One event of a transaction. Without `signatures`, it leaves its writes unsigned. */
interface Step {
  event: OutboxEvent;
  /** The signatures by the hash of the unsigned write. */
  signatures?: Map<Hex, Hex>;
  /** The writes that `signatures` lacks. The transaction omits a step that has any. */
  unsignedWrites?: Write[];
  onCommit?: () => void;
}

interface StoredRecord extends WriteRecord {
  encoded: Hex;
}

/** Returns a new operation ID or revision. */
export function generateId(): Hex {
  return generateRandomHex(16);
}

function formatRevision(stored: Uint8Array | undefined): string {
  return stored ? bytesToHex(stored) : "";
}

/** Runs the events of the outbox's core in transactions. Each first loads what other tabs have changed, and is undone unless it commits. */
export class OutboxStore {
  /** Shows the running transaction's changes too. */
  readonly core: Outbox;
  /** What the store holds, by operation ID. */
  readonly storedRecords = new Map<Hex, StoredRecord>();
  /** What the store may hold: the records of the running update, or of a failed one since which the store has not been read. */
  readonly doubtfulRecords = new Map<Hex, WriteRecord>();
  /** Is notified after each transaction. */
  readonly changes = new Condition();
  /** Whether this client has applied the audit's progress to the writes. */
  hasProgress = false;
  /** The operation IDs whose stored records the core lacks, and those whose order the store lacks. */
  readonly #unloadedIds = new Set<Hex>();
  readonly #convertedIds = new Set<Hex>();
  #clockOffsetMs = Infinity;
  #hasCommitted = false;
  #lossReason: string | undefined;
  #outcomes: Outcome[] | undefined;
  /** The revision that `storedRecords` reflects. */
  #revision: string | undefined;
  /** The latest log that the other tabs can learn of from the store. */
  #storedLogId: Hex;
  #runningStep: Step | undefined;
  readonly #batcher = new Batcher<Step>((steps) => this.#runTransaction(steps));
  /** These precede the steps of each transaction, until one commits. */
  readonly #deferredSteps: Step[] = [];

  constructor(private readonly context: Context) {
    const { signer, maxOutboxBytes = 2 ** 30 } = context.options;
    const { log } = context.network;
    this.#storedLogId = log.id;
    this.core = createOutbox({
      maxByteCount: maxOutboxBytes,
      maxFinishedWrites: 256,
      maxArchivedWrites: MAX_OUTCOMES,
      maxKnownVersions: 1 << 16,
      versionLifetimeMs: 600_000,
      maxSentVersionAgeMs: 5000,
      maxRequestWrites: 64,
      maxBackgroundKeys: 1, // Keys are resent concurrently instead, so that a request which hangs delays no other key.
      maxChainWrites: 256,
      maxChainRequests: 6, // Leaves most of the client's concurrent requests to other keys.
      maxChainedValueBytes: 32 << 10,
      maxSearchedVersions: 17,
      minSplitBytes: 256 << 10,
      maxRefusals: 3,
      minResendDelayMs: 250,
      maxResendDelayMs: 8000,
      forceDelayMs: 3000,
      minForceDelayMs: 1000,
      maxForcingSlots: 16, // A member takes only 64 deletions of a publisher in 4 s.
      maxFinalRounds: 6,
      acknowledgedPollIntervalMs: 1000,
      maxForcingDelayMs: 4000,
      maxOfferAgeMs: 2000,
      maxQueryAgeMs: 3000,
      minVersionSkip: MAX_FORCED_SKIP / 4,
      forcesDeletions: true,
      logId: "",
      logBinding: undefined,
      signerKey: signer?.publicKey,
      signerHash: signer && hashHex(signer.publicKey),
      isOwner: signer !== undefined && (context.options.isOwner ?? signer.publicKey === log.descriptor.owner),
      archivesAll: true,
      getSignature: (write) => {
        const step = this.#runningStep;
        const signature = step?.signatures?.get(hashWrite(write));
        if (step?.signatures && !signature) (step.unsignedWrites ??= []).push(write);
        return signature ?? NO_SIGNATURE;
      },
    });
  }

  /** Returns the stored writes that are not archived. Those of one key are in call order. */
  listRecords(): WriteRecord[] {
    return [...this.storedRecords.values()].filter((record) => !record.isArchived).sort(compareSequences);
  }

  /** Returns the latest known state of a write, also of one that was removed recently. */
  findStatus(write: WriteStatus): WriteStatus | undefined {
    const record = this.storedRecords.get(write.operationId);
    if (record) return getStatus(record);
    const outcome = this.#outcomes?.find(({ operationId }) => operationId === write.operationId);
    return outcome && { ...write, ...outcome, state: convertState(outcome.state), confirmed: false };
  }

  /** Sets the core's time. The wall clock, unlike `performance.now`, advances while a device sleeps. */
  advanceClock(): void {
    const { core } = this;
    const offsetMs = Date.now() - (core.now = performance.now());
    if (offsetMs - this.#clockOffsetMs > MIN_SUSPENSION_MS) core.keyVersions.suspendedAt = core.now;
    this.#clockOffsetMs = offsetMs;
  }

  /** Reads the writes that an earlier client or another tab has added, resolved or removed. */
  loadChanges(): Promise<void> {
    return this.commitEvent(() => undefined);
  }

  /** Applies `event` durably. With `signingScope`, it also signs the event's writes, and delays no other event meanwhile. */
  async commitEvent<T>(event: OutboxEvent<T>, signingScope?: Scope): Promise<T> {
    const { options, network } = this.context;
    for (const signatures = new Map<Hex, Hex>(); ;) {
      let result!: T;
      const step: Step = { event: (outbox) => (result = event(outbox)), signatures: signingScope && signatures };
      await this.#batcher.addItem(step);
      if (!step.unsignedWrites || !options.signer || !signingScope) return result;
      // A chained write has named the hash that its predecessor had without a signature.
      const signedHashes = new Map<Hex | undefined, Hex>();
      for (const unsigned of step.unsignedWrites) {
        const write = { ...unsigned, predecessor: signedHashes.get(unsigned.predecessor) ?? unsigned.predecessor };
        const hash = hashWrite(write);
        const signature = signatures.get(hash) ?? (await signingScope.wait(signWrite(options.signer, network.log, write))).signature;
        signatures.set(hash, signature);
        signedHashes.set(hashWrite(unsigned), hashWrite({ ...write, signature }));
      }
    }
  }

  /** Is {@link commitEvent}, but after a failure `event` is a part of every later transaction, until one commits. */
  commitEventually(event: OutboxEvent, onCommit?: () => void): Promise<void> {
    this.#deferredSteps.push({ event, onCommit });
    return this.loadChanges();
  }

  /** Refuses further events, and returns when the earlier ones are durable. */
  async close(): Promise<void> {
    await Promise.allSettled([this.#deferredSteps.length > 0 && this.loadChanges(), this.#batcher.close()]);
  }

  /** Updates `storedRecords` if the store has another revision. Only a successor log or the archive changes what matters of a confirmed receipt. */
  async #refreshRecords(): Promise<void> {
    const { state, network } = this.context;
    const { store } = state;
    const revision = formatRevision(await store.get(REVISION_KEY));
    if (revision === this.#revision) return;
    const listIds = async (prefix: string) => new Set((await store.listKeys(prefix)).map((key) => key.slice(key.lastIndexOf("/") + 1)));
    const [listedIds, pendingIds, archivedIds] = await Promise.all([
      listIds(WRITE_PREFIX),
      listIds(PENDING_PREFIX),
      listIds(ARCHIVE_PREFIX),
    ]);
    const isCurrent = (id: Hex, known = this.storedRecords.get(id)) =>
      known?.isArchived
        ? archivedIds.has(id)
        : known?.isConfirmed && known.receipt?.log === network.log.id && listedIds.has(id) && !pendingIds.has(id);
    const predecessorIds = new Map<WriteRecord, Hex | undefined>();
    const loadRecord = async (prefix: string, id: Hex) => {
      const stored = await store.get(prefix + id);
      if (!stored) return undefined;
      const entry = decodeStored(OutboxEntry, prefix + id, stored);
      const record = { ...convertEntry(entry, prefix === ARCHIVE_PREFIX), encoded: bytesToHex(stored) };
      if (!entry.order) predecessorIds.set(record, entry.predecessorId);
      return record;
    };
    const outdatedIds = [...new Set([...listedIds, ...archivedIds, ...this.storedRecords.keys()])].filter((id) => !isCurrent(id));
    const loaded = await Promise.all(
      outdatedIds.map(async (id) => (listedIds.has(id) ? await loadRecord(WRITE_PREFIX, id) : undefined) ?? loadRecord(ARCHIVE_PREFIX, id)),
    );
    const outcomes = this.#outcomes ? undefined : await store.get(OUTCOMES_KEY);
    this.#outcomes ??= outcomes ? decodeStored(Outcomes, OUTCOMES_KEY, outcomes) : [];
    if (loaded.length > 0) await state.load(); // The records may be of a successor log.
    this.#revision = revision;
    orderRecords(predecessorIds, this.#outcomes);
    for (const { write } of predecessorIds.keys()) this.#convertedIds.add(write.operationId);
    for (const [index, id] of outdatedIds.entries()) {
      const [known, record] = [this.storedRecords.get(id), loaded[index]];
      if (known?.encoded === record?.encoded) continue;
      this.#unloadedIds.add(id);
      this.#indexRecord(id, record);
      if (!record && (known?.state === "pending" || (known?.state === "receipted" && archivedIds.size < MAX_OUTCOMES))) {
        const message = `the store no longer holds the ${known.receipt ? "unsaved" : "pending"} write of ${describeVersion(known.write)}`;
        reportError(this.context, new TallyrodError("not_found", message));
      }
    }
    await this.#refreshRecords(); // The reads may have seen only a part of a later commit.
  }

  /** Gives the core the latest log and the changed records. */
  #synchronizeCore(outbox: Outbox): void {
    const { network } = this.context;
    const { log } = network;
    const isReplaced = outbox.logId !== log.id;
    if (isReplaced) replaceLog(outbox, log.id, log.getBinding());
    const changed = new Map([...this.#unloadedIds].map((id) => [id, this.storedRecords.get(id)]));
    mergeRecords(outbox, changed, this.#hasCommitted, generateId);
    for (const id of this.#convertedIds) {
      const converted = outbox.writesById.get(id);
      if (converted) outbox.dirtyWrites.add(converted);
    }
    if (isReplaced || [...changed.values()].some((record) => (record?.receipt?.log ?? log.id) !== log.id)) {
      moveWrites(
        outbox,
        (receipt) => log.keepsConfirmedWrites(network.listConfigurations(receipt.log)[0]?.descriptor.generation ?? Infinity),
        (receipt) => receipt.index < network.getProgress(receipt.log).saved.size,
      );
    }
  }

  async #runTransaction(steps: Step[]): Promise<void> {
    const { core } = this;
    const { state } = this.context;
    await this.#refreshRecords();
    this.doubtfulRecords.clear();
    this.advanceClock();
    const rollBack = createSavepoint(core);
    const deferredCount = this.#deferredSteps.length;
    const dirtyWrites = new Set<OwnWrite>();
    for (const step of [{ event: () => this.#synchronizeCore(core) }, ...this.#deferredSteps, ...steps]) {
      handleEvent(core, performance.now(), (this.#runningStep = step).event);
      for (const dirty of core.dirtyWrites) dirtyWrites.add(dirty);
    }
    const signedSteps = steps.filter((step) => !step.unsignedWrites);
    const changes: Changes = new Map();
    const records = [...dirtyWrites].map((dirty) => this.#addChanges(changes, dirty));
    let isCommitted = signedSteps.length === steps.length;
    if (isCommitted && changes.size > 0) {
      const revision = generateId();
      changes.set(REVISION_KEY, hexToBytes(revision));
      for (const record of records) this.doubtfulRecords.set(record.write.operationId, record);
      try {
        if (this.#storedLogId !== core.logId) await state.update(() => undefined);
        this.#storedLogId = core.logId;
        await state.store.update(REVISION_KEY, (stored) => {
          isCommitted = formatRevision(stored) === this.#revision;
          return isCommitted ? changes : new Map<string, undefined>();
        });
      } catch (error) {
        if (error instanceof StoreError && error.isUnchanged) this.doubtfulRecords.clear();
        rollBack();
        throw error;
      }
      if (isCommitted as boolean) this.#revision = revision;
    }
    if (!isCommitted) {
      rollBack();
      return this.#runTransaction(signedSteps);
    }
    for (const dirty of dirtyWrites) dirty.unstoredValue = undefined;
    for (const record of records) {
      this.#indexRecord(record.write.operationId, record);
      if (!core.writesById.has(record.write.operationId)) this.storedRecords.delete(record.write.operationId);
    }
    // A store without a revision may have been evicted.
    if (records.length + this.#unloadedIds.size > 0 || !this.#hasCommitted || !this.#revision) this.#markUnsavedWrites();
    for (const { onCommit } of this.#deferredSteps.splice(0, deferredCount)) onCommit?.();
    this.#unloadedIds.clear();
    this.#convertedIds.clear();
    this.#hasCommitted = true;
    this.changes.notifyAll();
  }

  /** Reports a loss that the previous mark reveals, and replaces that mark. */
  #markUnsavedWrites(): void {
    const { state, options } = this.context;
    const { lossReason } = state.store;
    if (lossReason && lossReason !== this.#lossReason)
      notifyListener(options.onError ?? console.error, new TallyrodError("not_found", lossReason));
    this.#lossReason = lossReason;
    state.store.markUnsavedWrites?.(this.core.listedWrites.some((own) => own.state === "pending" || own.state === "receipted"));
  }

  /** Stores, archives or deletes `dirty` in `changes`, and returns a copy of it. */
  #addChanges(changes: Changes, dirty: OwnWrite): StoredRecord {
    const { key, operationId } = dirty.write;
    const encoded = encodeRecord(dirty);
    const kept = this.core.writesById.has(operationId) ? encoded : undefined;
    const listed = dirty.isArchived ? undefined : kept;
    changes.set(WRITE_PREFIX + operationId, listed);
    changes.set(getPendingPrefix(key) + operationId, listed && isActive(dirty) ? Uint8Array.of(1) : undefined);
    if (dirty.isArchived) changes.set(ARCHIVE_PREFIX + operationId, kept);
    if (!listed || dirty.unstoredValue?.length) changes.set(VALUE_PREFIX + operationId, listed && dirty.unstoredValue);
    return { ...convertEntry(decodeStored(OutboxEntry, operationId, encoded), !!dirty.isArchived), encoded: bytesToHex(encoded) };
  }

  /** Takes the durable state of a write, and tells the application if it is new. */
  #indexRecord(operationId: Hex, record: StoredRecord | undefined): void {
    const known = this.storedRecords.get(operationId);
    if (!record) return void this.storedRecords.delete(operationId);
    this.storedRecords.set(operationId, record);
    const isNew = known ? known.state !== record.state || known.write.version !== record.write.version : record.state === "pending";
    if (isNew) notifyListener(this.context.options.onWriteState, getStatus(record));
  }
}
