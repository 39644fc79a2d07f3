import { Scope } from "../concurrency/scope.js";
import { checkInteger, hasCode, TallyrodError } from "../errors.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import { generateRandomHex, type Hex, ZERO_HASH } from "../protocol/bytes.js";
import { getElement } from "../protocol/check.js";
import { hashHex, hashValue } from "../protocol/hash.js";
import { describeVersion, getRegistrationKey, MAX_VALUE_BYTES } from "../protocol/write.js";
import { type Signer, signWrite } from "../signer.js";
import type { Context } from "./context.js";
import type { Exchanger } from "./exchange.js";
import {
  buildStatus,
  getOutcome,
  getStatus,
  isPending,
  NO_PREDECESSOR,
  NO_SIGNATURE,
  type OutboxEntry,
  VALUE_PREFIX,
} from "./outbox-entry.js";
import type { KeyEdit, Outbox } from "./outbox.js";
import type { Call } from "./policy.js";
import { checkKey, readItems, readRecord } from "./read.js";
import { UnconfirmedError, UnknownOutcomeError, type WriteStatus } from "./results.js";
import type { Sender } from "./send.js";
import { appendWrite, cancelEntry } from "./write-order.js";
import type { WriteQueue } from "./write-queue.js";

const MAX_KNOWN_VERSIONS = 4096;
/** The age up to which a known version lets a write be signed and stored without a read. */
const KNOWN_VERSION_LIFETIME_MS = 600_000;
/** The age from which a call reads the version again before it sends that write. Pruning or a migration may have removed the entry that would prove a conflict. */
const MAX_SENT_VERSION_AGE_MS = 5000;
/** How long a call that has ended waits to learn whether its write is stored. */
const COMMIT_GRACE_MS = 2000;
/** No key has a control character. */
const REGISTRATION_CACHE_PREFIX = "\n";

/** One put, or one deletion if `value` is undefined. The publisher owns `value`. */
export interface Mutation {
  key: string;
  value: Uint8Array | undefined;
  expectedVersion: number | undefined;
}

/** Turns mutations into signed writes. A mutation gets a new write only after its previous one is proven never to apply. */
export class Publisher {
  /** The versions of recent keys, and of the registrations that name the signer. */
  readonly #versions = new BoundedMap<string, { log: Hex; version: number; seenAt: number }>(MAX_KNOWN_VERSIONS);

  constructor(
    private readonly context: Context,
    private readonly exchanger: Exchanger,
    private readonly outbox: Outbox,
    private readonly sender: Sender,
    private readonly queue: WriteQueue,
  ) {}

  /** Returns once the write is receipted. */
  async applyMutation(call: Call, mutation: Mutation): Promise<WriteStatus> {
    const signer = this.#checkMutation(mutation);
    return this.queue.runUnlessBacklogged(call, mutation.key, () => this.#writeUntilDecided(call, mutation, signer));
  }

  /** Stops sending a write. If a server may hold it, its version goes to the next write of the key, or else to a copy of the current value. */
  async cancelWrite(call: Call, write: WriteStatus): Promise<WriteStatus> {
    const { key, operationId } = write;
    const signer = this.#checkMutation({ key, value: undefined, expectedVersion: undefined });
    // One inspection searches a bounded number of versions, and moves a queued write above them.
    const inspectWrite = async (): Promise<WriteStatus> => {
      const { version } = await this.#loadStatus(call, write);
      await this.sender.inspectWithdrawn(call, write);
      const status = await this.#loadStatus(call, write);
      return status.state === "withdrawn" && status.version > version ? inspectWrite() : status;
    };
    const supersedeWrite = async (version: number) => {
      await this.queue.sendPending(call, key);
      const current = getElement(await readItems(this.exchanger, call, [{ key, knownVersion: 0 }]), 0);
      // An unconfirmed value may be that of a write which lost its version. A signed copy would be valid in the audited log.
      if (current.version === version - 1 && (current.confirmed || (await this.sender.isDurableRecord(call, current)))) {
        await this.#writeUntilDecided(call, { key, value: current.value, expectedVersion: current.version }, signer).catch(
          (error: unknown) => {
            // A changed registration invalidates the canceled write too.
            if (!hasCode(error, "conflict") && !hasCode(error, "unauthorized")) throw error;
          },
        );
      }
      return inspectWrite();
    };
    await call.scope.wait(
      this.outbox.updateKey(key, (entries) => {
        const canceled = entries.find((entry) => entry.write.operationId === operationId);
        if (canceled) cancelEntry(entries, canceled, this.outbox.getLowestRestoredVersion(operationId) < Infinity);
      }),
    );
    await call.scope.wait(this.queue.signQueued(key));
    let status = await this.#loadStatus(call, write);
    if (status.state === "withdrawn") {
      const wasQueued = this.outbox.getEntry(operationId)?.write.signature === NO_SIGNATURE;
      const outcome = wasQueued ? inspectWrite() : this.queue.runExclusively(call, key, () => supersedeWrite(status.version));
      status = await outcome.catch((error: unknown) => Promise.reject(new UnknownOutcomeError(status, error)));
    }
    if (status.state === "failed") {
      const outcome = await call.scope.wait(this.outbox.loadOutcome(operationId));
      if (outcome?.state === "canceled") return status;
      throw new UnknownOutcomeError(status, "it had already failed, and its call may have made a new write with its value");
    }
    if (!status.receipt) throw new UnknownOutcomeError(status, "no node proves which write has that version");
    await this.sender.enforcePolicy(call, status);
    throw new TallyrodError("conflict", `${describeVersion(status)} was applied before it was canceled`);
  }

  /** Takes the version of `key` from a verified read, which spares its next write a read of its own. */
  observeVersion(key: string, version: number): void {
    if (this.context.options.signer) this.#rememberVersion(key, Math.max(version, this.#findVersion(key) ?? 0));
  }

  #isOwner({ publicKey }: Signer): boolean {
    return publicKey === this.context.network.log.descriptor.owner;
  }

  #checkMutation({ key, value, expectedVersion }: Mutation): Signer {
    const { signer } = this.context.options;
    checkKey(key);
    checkInteger(`the byte count of the value of key ${JSON.stringify(key)}`, value?.length ?? 0, 0, MAX_VALUE_BYTES);
    checkInteger("expectedVersion", expectedVersion ?? 0, 0);
    if (!signer) throw new TallyrodError("unauthorized", "the client has no signer");
    if (this.#isOwner(signer) || getRegistrationKey(key)) return signer;
    throw new TallyrodError(
      "unauthorized",
      `only the directory owner may write key ${JSON.stringify(key)}; a publisher's keys are NAME/...`,
    );
  }

  async #writeUntilDecided(call: Call, mutation: Mutation, signer: Signer): Promise<WriteStatus> {
    const { outbox } = this;
    const { key, value = new Uint8Array() } = mutation;
    const valueHash = mutation.value ? await hashValue(value) : ZERO_HASH;
    for (;;) {
      const { log } = await this.exchanger.loadSession(call.scope);
      const entry = await this.#buildEntry(call, mutation, valueHash, signer);
      // The write must follow those that a successor makes pending again, and those that another tab has added meanwhile.
      if (log !== this.context.network.log.id || !(await this.#storeEntry(call, entry, value))) continue;
      const status = await this.#sendEntry(call, entry);
      if (status.receipt) {
        this.#rememberVersion(key, status.version);
        return this.sender.enforcePolicy(call, status);
      }
      this.#versions.delete(key);
      this.#versions.delete(REGISTRATION_CACHE_PREFIX + (getRegistrationKey(key) ?? ""));
      if (status.state !== "failed" && status.state !== "withdrawn") throw new UnknownOutcomeError(status, "the write is superseded");
      // Another tab has seen the conflict, or the registration has changed. A new write must not overtake a later one, or undo a cancellation.
      const decision = { isRetried: false };
      const removeIfRetried = (stored: OutboxEntry) => {
        const isLast = !outbox.listEntries().some(({ write, sequence }) => write.key === key && sequence > stored.sequence);
        decision.isRetried = stored.state === "failed" && isLast && stored.isUnconditional === entry.isUnconditional;
        return stored.state === "failed" ? undefined : stored;
      };
      if (status.state === "failed") await call.scope.wait(outbox.updateEntries([status.operationId], removeIfRetried));
      if (decision.isRetried) continue;
      if (status.state === "withdrawn" || outbox.getEntry(status.operationId)?.state === "canceled")
        throw new TallyrodError("withdrawn", `${describeVersion(status)} was canceled, or refused as too large or for lack of space`);
      throw new TallyrodError("conflict", `another write holds ${describeVersion(status)}, or its registration changed first`);
    }
  }

  /** Returns false, and stores nothing, if the version of `entry` is no longer the next one. */
  async #storeEntry({ scope }: Call, entry: OutboxEntry, value: Uint8Array): Promise<boolean> {
    const { outbox } = this;
    const { key, operationId, version } = entry.write;
    const progress = { isAppended: false, isDeferred: false };
    const appendEntry: KeyEdit = (entries, outcomes, changes) => {
      if ([...entries.map(({ write }) => write), ...outcomes].some((other) => other.operationId === operationId)) return;
      const last = entries.filter(isPending).at(-1);
      const isNext = version === Math.max(last?.write.version ?? 0, entry.knownVersion) + 1 && (entry.isUnconditional || !last);
      progress.isAppended = progress.isDeferred || (isNext && !scope.signal.aborted);
      if (!progress.isAppended) return;
      appendWrite(entries, entry, this.#findVersion(key, MAX_SENT_VERSION_AGE_MS) !== undefined);
      if (value.length > 0) changes.set(VALUE_PREFIX + operationId, value);
    };
    try {
      await scope.wait(outbox.reserveCapacity(scope, entry, () => outbox.updateKey(key, appendEntry)));
      return progress.isAppended;
    } catch (error) {
      // A commit can outlast its call, or fail after its changes have reached the store.
      const mayBeStored = () => new Scope().run((limited) => limited.wait(outbox.mayBeStored(operationId)), { timeoutMs: COMMIT_GRACE_MS });
      if (!progress.isAppended || !(await mayBeStored().catch(() => true))) throw error;
      progress.isDeferred = true;
      outbox.deferUpdate(key, appendEntry);
      throw new UnknownOutcomeError(getStatus(entry), error);
    }
  }

  async #sendEntry(call: Call, entry: OutboxEntry): Promise<WriteStatus> {
    const { key, operationId } = entry.write;
    const loadRecentVersion = async () =>
      this.#findVersion(key, MAX_SENT_VERSION_AGE_MS) ??
      (await this.#readVersion({ ...call, omitsRetries: true }, key).catch((error: unknown) => {
        if (!(error instanceof UnconfirmedError)) throw error;
        return 0; // The write keeps its version.
      }));
    try {
      const meetsPolicy = await this.queue.sendPending({ ...call, awaitedId: operationId, loadRecentVersion }, key);
      const status = await this.#loadStatus(call, getStatus(entry));
      // Another tab may have obtained the receipt. A read that extends its view applies this call's policy.
      if (status.receipt && !meetsPolicy && call.policy !== "require") await readRecord(this.exchanger, call, key);
      return status;
    } catch (error) {
      const status = buildStatus(entry.write, this.outbox.findOutcome(operationId) ?? getOutcome(entry));
      if (status.state === "saved") return status;
      throw new UnknownOutcomeError(status, error);
    }
  }

  async #loadStatus({ scope }: Call, write: WriteStatus): Promise<WriteStatus> {
    const entry = this.outbox.getEntry(write.operationId);
    if (entry) return getStatus(entry);
    const outcome = await scope.wait(this.outbox.loadOutcome(write.operationId));
    if (!outcome) throw new TallyrodError("not_found", `the outbox does not hold operation ${write.operationId}`);
    return buildStatus(write, outcome);
  }

  /** Signs the version after the key's own or its last pending write's. A condition can be checked only once those writes are resolved. */
  async #buildEntry(call: Call, { key, value, expectedVersion }: Mutation, valueHash: Hex, signer: Signer): Promise<OutboxEntry> {
    const isConditional = expectedVersion !== undefined;
    if (isConditional) await this.queue.sendPending(call, key);
    const lastPending = isConditional ? undefined : (await call.scope.wait(this.outbox.loadPending(key))).at(-1);
    const registrationKey = this.#isOwner(signer) ? undefined : getRegistrationKey(key);
    const [knownVersion, registrationVersion] = await Promise.all([
      lastPending ? Math.max(lastPending.knownVersion, this.#findVersion(key) ?? 0) : this.#learnVersion(call, key, expectedVersion),
      registrationKey ? this.#learnRegistrationVersion(call, registrationKey, signer) : 0,
    ]);
    const version = Math.max(lastPending?.write.version ?? 0, knownVersion) + 1;
    const { log } = this.context.network;
    const unsigned = {
      key,
      version,
      tombstone: !value,
      valueHash,
      registrationVersion,
      operationId: generateRandomHex(16),
      signer: signer.publicKey,
    };
    return {
      write: await call.scope.wait(signWrite(signer, log, log.bindWrite(unsigned))),
      valueByteCount: value?.length ?? 0,
      state: "queued",
      receipt: undefined,
      predecessorId: NO_PREDECESSOR,
      sequence: 0,
      knownVersion,
      isUnconditional: !isConditional,
      isConfirmed: false,
      previousReceipt: undefined,
    };
  }

  /** A write whose version skips ahead could be applied later, and the holder of an old version may be pruned, so an expectation is checked first. */
  async #learnVersion(call: Call, key: string, expectedVersion: number | undefined): Promise<number> {
    let known = this.#findVersion(key);
    if (known !== undefined) known = Math.max(known, this.outbox.getReceiptedVersion(key)); // from a resend or another tab
    if (known !== undefined && known === (expectedVersion ?? known)) return known;
    const version = await this.#readVersion(call, key);
    if (version === (expectedVersion ?? version)) return version;
    throw new TallyrodError("conflict", `key ${JSON.stringify(key)} has version ${version}; expected ${expectedVersion}`);
  }

  async #readVersion(call: Call, key: string): Promise<number> {
    const version = (await readRecord(this.exchanger, call, key)).record?.version ?? 0;
    this.#rememberVersion(key, version);
    return version;
  }

  async #learnRegistrationVersion(call: Call, registrationKey: string, { publicKey }: Signer): Promise<number> {
    const known = this.#findVersion(REGISTRATION_CACHE_PREFIX + registrationKey);
    if (known !== undefined) return known;
    const { record } = await readRecord(this.exchanger, call, registrationKey);
    if (record?.valueHash !== hashHex(publicKey))
      throw new TallyrodError("unauthorized", `signing key ${publicKey} is not registered in ${JSON.stringify(registrationKey)}`);
    this.#rememberVersion(REGISTRATION_CACHE_PREFIX + registrationKey, record.version);
    return record.version;
  }

  #findVersion(key: string, maxAgeMs = KNOWN_VERSION_LIFETIME_MS): number | undefined {
    const known = this.#versions.get(key);
    // The wall clock, unlike performance.now, advances while a device sleeps.
    return known?.log === this.context.network.log.id && Date.now() - known.seenAt < maxAgeMs ? known.version : undefined;
  }

  #rememberVersion(key: string, version: number): void {
    this.#versions.set(key, { log: this.context.network.log.id, version, seenAt: Date.now() });
  }
}
