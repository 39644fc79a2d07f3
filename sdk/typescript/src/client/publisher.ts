import { checkInteger, hasCode, TallyrodError } from "../errors.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import { generateRandomHex, type Hex, ZERO_HASH } from "../protocol/bytes.js";
import { getElement, isFulfilled } from "../protocol/check.js";
import { hashHex, hashValue } from "../protocol/hash.js";
import { describeVersion, getRegistrationKey, MAX_VALUE_BYTES } from "../protocol/write.js";
import { type Signer, signWrite } from "../signer.js";
import type { Context } from "./context.js";
import type { Exchanger } from "./exchange.js";
import { buildStatus, getStatus, isPending, type OutboxWrite } from "./outbox-entry.js";
import type { Outbox } from "./outbox.js";
import type { Call } from "./policy.js";
import { checkKey, readItems, readRecord } from "./read.js";
import { UnknownOutcomeError, type WriteStatus } from "./results.js";
import type { Sender, SendReport } from "./send.js";
import type { WriteQueue } from "./write-queue.js";

const MAX_KNOWN_VERSIONS = 4096;
/** Far shorter than a server retains entries, so a stale version gets a proof of conflict. */
const KNOWN_VERSION_LIFETIME_MS = 600_000;

/** One put, or one deletion if `value` is undefined. The publisher owns `value`. */
export interface Mutation {
  key: string;
  value: Uint8Array | undefined;
  expectedVersion: number | undefined;
}

/** Turns mutations into signed writes. A mutation gets a new write only after its previous one is proven never to apply. */
export class Publisher {
  /** The versions of recent keys, and of the registrations that name the signer. */
  readonly #versions = new BoundedMap<string, { log: Hex; version: number; expiresAt: number }>(MAX_KNOWN_VERSIONS);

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
    return this.queue.runExclusively(call, mutation.key, () => this.#writeUntilDecided(call, mutation, signer));
  }

  /** Stops sending a write. If a server may hold it, its version goes to the next write of the key, or else to a copy of the current value. */
  async cancelWrite(call: Call, write: WriteStatus): Promise<WriteStatus> {
    const { key, operationId } = write;
    const signer = this.#checkMutation({ key, value: undefined, expectedVersion: undefined });
    const updateEntry = async (apply: (stored: OutboxWrite) => OutboxWrite) => {
      await call.scope.wait(this.outbox.updateEntries([operationId], apply));
      return this.#loadStatus(call, write);
    };
    const supersedeWrite = async (version: number) => {
      await this.queue.sendPending(call, key);
      const current = getElement(await readItems(this.exchanger, call, [{ key, knownVersion: 0 }]), 0);
      if (current.version === version - 1) {
        await this.#writeUntilDecided(call, { key, value: current.value, expectedVersion: current.version }, signer).catch(
          (error: unknown) => {
            if (!hasCode(error, "conflict")) throw error;
          },
        );
      }
      const isTaken = ((await this.sender.inspectKey(call, key)).record?.version ?? 0) >= version;
      return updateEntry((stored) => (stored.state === "withdrawn" && isTaken ? { ...stored, state: "superseded" } : stored));
    };
    let status = await updateEntry((stored) =>
      isPending(stored) ? { ...stored, state: stored.state === "queued" ? "canceled" : "withdrawn" } : stored,
    );
    if (status.state === "withdrawn") {
      this.queue.stopSending(operationId);
      status = await this.queue
        .runExclusively(call, key, () => supersedeWrite(status.version))
        .catch((error: unknown) => Promise.reject(new UnknownOutcomeError(status, error)));
    }
    if (status.receipt) throw new TallyrodError("conflict", `${describeVersion(status)} was applied before it was canceled`);
    return status;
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
    const { key, value = new Uint8Array(), expectedVersion } = mutation;
    const valueHash = mutation.value ? await hashValue(value) : ZERO_HASH;
    for (;;) {
      const { log } = await this.exchanger.loadSession(call.scope);
      const entry = await this.#buildEntry(call, mutation, valueHash, signer);
      if (log !== this.context.network.log.id) continue; // the write must follow those that the successor makes pending again
      const { status, problem, isConfirmed = false } = await this.#storeAndSend(call, entry, value);
      if (status.receipt) {
        this.#rememberVersion(key, status.version);
        return { ...status, confirmed: isConfirmed };
      }
      this.#versions.delete(key);
      if (problem) this.#versions.delete(getRegistrationKey(key) ?? key);
      const isCanceled = this.outbox.getEntry(status.operationId)?.state === "canceled";
      if (status.state === "withdrawn" || isCanceled)
        throw problem ?? new TallyrodError("withdrawn", `${describeVersion(status)} was canceled`);
      if (status.state !== "failed") throw new UnknownOutcomeError(status, problem ?? "the key has a later version");
      await call.scope.wait(this.outbox.updateEntries([status.operationId], () => undefined));
      if (!problem && expectedVersion !== undefined) throw new TallyrodError("conflict", `another write holds ${describeVersion(status)}`);
    }
  }

  async #storeAndSend(call: Call, entry: OutboxWrite, value: Uint8Array): Promise<SendReport & { status: WriteStatus }> {
    const { outbox } = this;
    const { key, operationId } = entry.write;
    await call.scope.wait(outbox.ensureCapacity(entry));
    let isStored = false;
    try {
      await call.scope.wait(outbox.addEntry(entry, value));
      isStored = true;
      const report = await this.queue.sendPending(call, key, operationId);
      const status = await this.#loadStatus(call, getStatus(entry));
      if (status.receipt && report.isConfirmed === undefined) {
        // Another tab has obtained the receipt. A read that extends its view applies this call's policy.
        report.isConfirmed = (await readRecord(this.exchanger, call, key)).isConfirmed;
      }
      return { ...report, status };
    } catch (error) {
      // Unless the store has durably forgotten the write, a later client may send it.
      const isStoreFailure = !isStored && !call.scope.signal.aborted;
      if (isStoreFailure && (await isFulfilled(call.scope.wait(outbox.discardEntry(entry))))) throw error;
      throw new UnknownOutcomeError(getStatus(outbox.getEntry(operationId) ?? entry), error);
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
  async #buildEntry(call: Call, { key, value, expectedVersion }: Mutation, valueHash: Hex, signer: Signer): Promise<OutboxWrite> {
    const isConditional = expectedVersion !== undefined;
    if (isConditional) await this.queue.sendPending(call, key);
    const lastPending = isConditional ? undefined : (await call.scope.wait(this.outbox.loadPending(key))).at(-1);
    const registrationKey = this.#isOwner(signer) ? undefined : getRegistrationKey(key);
    const [baseVersion, registrationVersion] = await Promise.all([
      lastPending?.write.version ?? this.#learnVersion(call, key, expectedVersion),
      registrationKey ? this.#learnRegistrationVersion(call, registrationKey, signer) : 0,
    ]);
    const version = baseVersion + 1;
    const unsigned = {
      key,
      version,
      tombstone: !value,
      valueHash,
      registrationVersion,
      operationId: generateRandomHex(16),
      signer: signer.publicKey,
    };
    const withdrawn = this.outbox.listUnreceipted(key).find(({ state, write }) => state === "withdrawn" && write.version === version);
    return {
      write: await call.scope.wait(signWrite(signer, this.context.network.log, unsigned)),
      valueByteCount: value?.length ?? 0,
      state: lastPending ? "queued" : "pending",
      receipt: undefined,
      predecessorId: isConditional ? undefined : (lastPending ?? withdrawn)?.write.operationId,
    };
  }

  /** A write whose version skips ahead could be applied later, so an expectation above 0 is checked first. */
  async #learnVersion(call: Call, key: string, expectedVersion: number | undefined): Promise<number> {
    if (expectedVersion === 0) return 0;
    const known = this.#findVersion(key);
    if (known !== undefined && known === (expectedVersion ?? known)) return known;
    const version = (await readRecord(this.exchanger, call, key)).record?.version ?? 0;
    if (version === (expectedVersion ?? version)) return version;
    throw new TallyrodError("conflict", `key ${JSON.stringify(key)} has version ${version}; expected ${expectedVersion}`);
  }

  async #learnRegistrationVersion(call: Call, registrationKey: string, { publicKey }: Signer): Promise<number> {
    const known = this.#findVersion(registrationKey);
    if (known !== undefined) return known;
    const { record } = await readRecord(this.exchanger, call, registrationKey);
    if (record?.valueHash !== hashHex(publicKey))
      throw new TallyrodError("unauthorized", `signing key ${publicKey} is not registered in ${JSON.stringify(registrationKey)}`);
    this.#rememberVersion(registrationKey, record.version);
    return record.version;
  }

  #findVersion(key: string): number | undefined {
    const known = this.#versions.get(key);
    // The wall clock, unlike performance.now, advances while a device sleeps.
    return known?.log === this.context.network.log.id && known.expiresAt > Date.now() ? known.version : undefined;
  }

  #rememberVersion(key: string, version: number): void {
    this.#versions.set(key, { log: this.context.network.log.id, version, expiresAt: Date.now() + KNOWN_VERSION_LIFETIME_MS });
  }
}
