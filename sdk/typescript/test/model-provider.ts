// The provider's side of the outbox's model. It stands in for the verified exchanges, so its responses need no proofs.
import type { Exchange } from "../src/client/exchange.js";
import type { WriteRecord } from "../src/client/outbox/record.js";
import type { Call } from "../src/client/policy.js";
import { UnconfirmedError, type WriteReceipt } from "../src/client/results.js";
import type { Scope } from "../src/concurrency/scope.js";
import { TallyrodError } from "../src/errors.js";
import { type Hex, ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement, isFulfilled } from "../src/protocol/check.js";
import { decode, encode } from "../src/protocol/codec.js";
import { hashHex } from "../src/protocol/hash.js";
import { Log } from "../src/protocol/log.js";
import { ReadRequest, type Receipt, WriteRequest } from "../src/protocol/receipt.js";
import {
  followsVersion,
  FORMAT_2_NONCE_FLAG,
  hashEntry,
  hashWrite,
  holdsVersion,
  mayRepeatOperation,
  UnsignedWrite,
  type Write,
} from "../src/protocol/write.js";
import { StatusError } from "../src/routing/status-error.js";

export const REGISTRATION_KEY = "_publishers/demo";
export const MAX_VALUE_BYTES = 100;
const HEAD = { size: 2, root: ZERO_HASH };
const FAULTS = [
  "loss",
  "refusal",
  "forgery",
  "otherWriter",
  "rotation",
  "storeError",
  "pruning",
  "successor",
  "tabs",
  "missingSigner",
] as const;

function formatHex(number: number, byteCount: number): Hex {
  return number.toString(16).padStart(2 * byteCount, "0");
}

function createEntry(write?: Write) {
  return { timestampMs: 0, stateRoot: ZERO_HASH, write, readsRoot: ZERO_HASH };
}

export class ModelProvider {
  readonly records = new Map<string, Write[]>();
  /** The entries up to these versions are not served. */
  readonly prunedVersions = new Map<string, number>();
  /** When each write of another client was made. */
  readonly writeTimes = new Map<Write, number>();
  readonly received: Write[] = [];
  readonly faults: string[];
  isHealthy = false;
  generation = 0;
  /** Is false for the successors that earlier releases prepared. */
  hasNonces = false;
  /** Gives every log entry format 2. */
  hasFormat2 = false;
  /** Refuses a large value with status 424 until the faults end, instead of with 413. */
  hasLowDisks = false;
  /** Is added to the latency of each write request. */
  writeDelayMs = 0;
  /** Is added to the latency of each holder query. */
  holderDelayMs = 0;
  /** Makes every response unconfirmed, so that a call under "require" retries until it ends. */
  lacksQuorum = false;
  /** Says that the log no longer changes, because the client runs on a restored store. */
  isFrozen = false;
  /** The writes that an earlier log has saved. */
  readonly savedIds = new Set<Hex>();
  /** Makes each successor state that it starts with all confirmed writes. */
  keepsConfirmedWrites = false;
  /** Lets the aggregators answer the rounds of forced deletions. */
  hasMembers = false;
  /** The servers hold every request until this time. */
  outageEndsAt = 0;
  readonly nodes = { roundTrip: { estimateMs: 40 } };
  #tickCount = 0;
  #state: number;

  constructor(
    seed: number,
    private readonly onApply: (write: Write) => void,
  ) {
    this.#state = Math.imul(seed + 1, 0x9e3779b1);
    this.faults = FAULTS.filter((fault) => (this.drawInteger(3) === 0) !== (fault === "loss"));
    this.rotateKey();
  }

  get log(): Log {
    const writeNonce = this.hasFormat2 ? FORMAT_2_NONCE_FLAG + 1 + this.generation : (this.hasNonces && this.generation) || undefined;
    const descriptor = { generation: this.generation, owner: ZERO_HASH, writeNonce };
    return Object.assign(Object.create(Log.prototype) as Log, {
      id: formatHex(this.generation, 32),
      descriptor,
      keepsConfirmedWrites: () => this.keepsConfirmedWrites,
      buildWriteStatement: (write: UnsignedWrite) => encode(UnsignedWrite, write),
    });
  }

  get publisherKey(): Hex {
    return formatHex(this.getVersion(REGISTRATION_KEY), 32);
  }

  /** Is xorshift32. */
  drawInteger(limit: number): number {
    this.#state ^= this.#state << 13;
    this.#state ^= this.#state >>> 17;
    this.#state ^= this.#state << 5;
    return (this.#state >>> 0) % limit;
  }

  /** Returns true once in `period` calls, if the seed has `fault`. */
  drawFault(fault: (typeof FAULTS)[number], period: number): boolean {
    return !this.isHealthy && this.faults.includes(fault) && this.drawInteger(period) === 0;
  }

  listRecords(key: string): Write[] {
    return this.records.get(key) ?? [];
  }

  getVersion(key: string): number {
    return this.listRecords(key).at(-1)?.version ?? 0;
  }

  writeAsOtherClient(key: string, valueHash = ZERO_HASH): void {
    const write = { ...createForeignWrite(key, this.getVersion(key) + 1, valueHash), binding: this.log.getBinding() };
    this.writeTimes.set(write, Date.now());
    this.records.set(key, [...this.listRecords(key), write]);
  }

  rotateKey(): void {
    this.writeAsOtherClient(REGISTRATION_KEY, hashHex(formatHex(this.getVersion(REGISTRATION_KEY) + 1, 32)));
  }

  pruneEntries(): void {
    for (const key of this.records.keys()) this.prunedVersions.set(key, this.getVersion(key));
  }

  /** Is the log's transition rule. */
  isValidWrite(write: Write): boolean {
    const [version, record] = [this.getVersion(write.key), this.listRecords(write.key).at(-1)];
    const isRegistered = write.signer === this.publisherKey && write.registrationVersion === this.getVersion(REGISTRATION_KEY);
    const isAuthorized = write.signer === this.log.descriptor.owner || isRegistered;
    if (!followsVersion({ ...write, replacedVersion: version }, version) || !isAuthorized) return false;
    if (this.isFrozen || !this.log.acceptsBinding(write) || (record && mayRepeatOperation(write, record))) return false;
    return !write.predecessor || write.predecessor === hashWrite(getElement(this.listRecords(write.key), -1));
  }

  applyWrite(write: Write): void {
    if (!this.isValidWrite(write)) return;
    this.onApply(write);
    const applied = write.forced ? { ...write, replacedVersion: this.getVersion(write.key) } : write;
    this.records.set(write.key, [...this.listRecords(write.key), applied]);
  }

  /** Returns the write that has taken or skipped `version`, unless its entry is pruned. */
  findHolder(key: string, version: number): Write | undefined {
    return this.listRecords(key).find((write) => holdsVersion(write, version) && write.version > (this.prunedVersions.get(key) ?? 0));
  }

  /** Is `Network.getProgress`. */
  getProgress() {
    return { saved: { size: 0 } };
  }

  /** Is `Network.listConfigurations`. */
  listConfigurations(logId: Hex) {
    return logId === this.log.id ? [{ sequence: 0, descriptor: { generation: Infinity }, aggregatorGroups: [[{}]] }] : [];
  }

  /** Is `Exchanger.loadSession`. */
  loadSession(): Promise<{ log: Hex }> {
    return Promise.resolve({ log: this.log.id });
  }

  /** Is `Exchanger.run`. */
  async run({ scope, policy, omitsRetries, retryStop }: Call, _: unknown, prepare: (views: [], log: Log) => Exchange<Receipt>) {
    const exchange = prepare([], this.log);
    if (Date.now() < this.outageEndsAt) await scope.sleep(this.outageEndsAt - Date.now());
    if (exchange.kind === "write" && this.writeDelayMs > 0) await scope.sleep(this.writeDelayMs);
    await this.#crossNetwork(scope);
    const { log } = this;
    const isForged = exchange.kind === "write" && this.drawFault("forgery", 4);
    const isConfirmed = !this.lacksQuorum && !isForged && !this.drawFault("forgery", 5);
    const results =
      exchange.kind === "write"
        ? this.#answerWrites(exchange.request, isForged)
        : decode(ReadRequest, exchange.request).queries.map(({ key }) => this.#answerRead(key));
    const response = { checkpoint: HEAD, tick: { ...createEntry(), timestampMs: this.#tickCount++ }, results } as unknown as Receipt;
    await this.#crossNetwork(scope);
    if (log.id !== this.log.id) throw new TallyrodError("unavailable", "the log was replaced");
    await exchange.onStored?.(response, log, isConfirmed && this.drawInteger(2) === 0);
    if (this.lacksQuorum && policy === "require" && !omitsRetries)
      await isFulfilled(scope.run((retrying) => retrying.sleep(3_600_000), { signal: retryStop }));
    if (!isConfirmed && policy === "require") throw new UnconfirmedError("unconfirmed", "no cosignatures");
    return { response, isConfirmed, server: { url: "server" }, log };
  }

  /** Is `History.fetchHolder`. */
  async fetchHolder(scope: Scope, _: unknown, key: string, version: number) {
    const [write, log] = [this.findHolder(key, version), this.log.id];
    if (this.holderDelayMs > 0) await scope.sleep(this.holderDelayMs);
    await this.#crossNetwork(scope);
    return write && { write, receipt: { log, head: HEAD, index: 1, leafHash: hashEntry(createEntry(write)) } };
  }

  /** Is `History.findSavedInPreviousLog`. */
  findSavedInPreviousLog(_: Scope, records: WriteRecord[]): Promise<WriteReceipt[]> {
    return Promise.resolve(
      records.filter(({ write }) => this.savedIds.has(write.operationId)).flatMap(({ previousReceipt }) => previousReceipt ?? []),
    );
  }

  /** Is `History.hasEntry`. The model forges no receipt of the client's own write. */
  hasEntry(): Promise<boolean> {
    return Promise.resolve(true);
  }

  async #crossNetwork(scope: Scope): Promise<void> {
    await scope.sleep(this.drawInteger(40));
    if (this.drawFault("loss", 8)) throw new TallyrodError("unavailable", "the message was lost");
  }

  #answerRead(key: string) {
    return { state: { record: this.listRecords(key).at(-1) }, value: Buffer.from("replacement") };
  }

  #answerWrites(request: Uint8Array, isForged: boolean) {
    const { writes } = decode(WriteRequest, request);
    const hasLargeValue = writes.some(({ value }) => value.length > MAX_VALUE_BYTES);
    this.received.push(...writes.map(({ write }) => write));
    if (this.drawFault("loss", 3)) throw new TallyrodError("unavailable", "the request was delayed");
    if (hasLargeValue && !this.hasLowDisks) throw new StatusError(413, "proxy", "too large");
    if (hasLargeValue && !this.isHealthy) throw new StatusError(424, "server", "no space");
    return writes.map(({ write }) => this.#answerWrite(write, isForged));
  }

  /** A forged answer shows another holder on a private branch. */
  #answerWrite(write: Write, isForged: boolean) {
    if (!this.drawFault("refusal", 6)) this.applyWrite(write);
    const holder = isForged ? createForeignWrite(write.key, write.version, ZERO_HASH) : this.findHolder(write.key, write.version);
    const isForbidden = holder?.signature !== write.signature && write.registrationVersion !== this.getVersion(REGISTRATION_KEY);
    const latest = this.listRecords(write.key).at(-1);
    const hasLatest = this.hasFormat2 && holder?.operationId !== write.operationId && (latest?.version ?? 0) > write.version;
    return !holder || isForbidden || this.drawFault("refusal", 3)
      ? { refusal: { status: 403, message: "" } }
      : { holder: { index: 1, entry: createEntry(holder) }, latest: hasLatest ? { index: 1, entry: createEntry(latest) } : undefined };
  }
}

function createForeignWrite(key: string, version: number, valueHash: Hex): Write {
  const identity = { registrationVersion: 0, operationId: formatHex(0, 16), signer: formatHex(0xffff, 32), signature: formatHex(1, 64) };
  return { key, version, tombstone: valueHash === ZERO_HASH, valueHash, ...identity };
}
