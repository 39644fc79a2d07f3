import { TallyrodError } from "../errors.js";
import { getElement } from "../protocol/check.js";
import { encode } from "../protocol/codec.js";
import type { Checkpoint, Log } from "../protocol/log.js";
import { listViews, type ReadResponse, verifyWrite, WriteRequest, WriteResponse } from "../protocol/receipt.js";
import { describeVersion, type Entry, getRegistrationKey, hashEntry, hashWrite, type Write } from "../protocol/write.js";
import { getHttpStatus, StatusError, TOO_LARGE_STATUS } from "../routing/status-error.js";
import type { Context } from "./context.js";
import type { Exchange, Exchanger } from "./exchange.js";
import { type OutboxWrite, VALUE_PREFIX } from "./outbox-entry.js";
import type { Outbox } from "./outbox.js";
import type { Call } from "./policy.js";
import { readRecord } from "./read.js";
import { logOperation } from "./session.js";

/** The number of replicas that may refuse a write before the client backs off. */
const MAX_REFUSALS = 3;
/** Bounds of the backoff of one key. */
const MIN_RESEND_DELAY_MS = 250;
const MAX_RESEND_DELAY_MS = 8000;

/** Returns the pause after `failureCount` earlier pauses. */
export function computeResendDelay(failureCount: number): number {
  return Math.min(MIN_RESEND_DELAY_MS * 2 ** failureCount, MAX_RESEND_DELAY_MS);
}

/** The write that has a key's version in the log, and the entry at `index` that shows it. */
interface Holder {
  write: Write;
  index: number;
  entry: Entry;
}

/** What only the request that resolved a write knows about it. */
export interface SendReport {
  isConfirmed?: boolean;
  /** Why the write is finished, unless another write took its version. */
  problem?: TallyrodError;
}

/** Submits durable pending writes, and records what the responses prove. A retry reuses the signed write, so it is applied at most once. */
export class Sender {
  constructor(
    private readonly context: Context,
    private readonly exchanger: Exchanger,
    private readonly outbox: Outbox,
  ) {}

  /** Sends `pending` to one replica after another until it is resolved. */
  async sendWrite(call: Call, pending: OutboxWrite): Promise<SendReport> {
    const { write } = pending;
    const value =
      pending.valueByteCount === 0
        ? new Uint8Array()
        : await call.scope.wait(this.context.state.store.get(VALUE_PREFIX + write.operationId));
    const avoidedUrls: string[] = [];
    for (let permanentCount = 0; ;) {
      // Another tab may have resolved or canceled the write, and a successor log may need earlier ones first.
      const [first] = !value || avoidedUrls.length > 0 ? await call.scope.wait(this.outbox.loadPending(write.key)) : [pending];
      if (first?.write.operationId !== write.operationId || !this.#isUnresolved(write)) return {};
      if (!value) throw new TallyrodError("invalid", `the store lacks the value of ${describeVersion(write)}`);
      const { isConfirmed, refusal } = await this.#submitWrite(call, write, value, avoidedUrls);
      if (!refusal) return { isConfirmed };
      if (refusal.code === "refused") permanentCount++;
      const report = await this.#inspectRefusal(call, write, refusal, permanentCount >= MAX_REFUSALS);
      if (!this.#isUnresolved(write)) return report;
      if (permanentCount >= MAX_REFUSALS) throw refusal;
      if (avoidedUrls.length >= MAX_REFUSALS)
        await call.scope.sleep(computeResendDelay(avoidedUrls.length - MAX_REFUSALS)).catch(() => Promise.reject(refusal));
    }
  }

  /** Reads the record of `key`, and resolves this client's writes of its version. */
  inspectKey(call: Call, key: string): Promise<{ record: Write | undefined; isConfirmed: boolean }> {
    // The read's tick serves as the receipt, because a record in the initial state of a successor log has no entry.
    const findHolder = ({ checkpoint, tick, results }: ReadResponse) => {
      const write = results[0]?.state.record;
      return write && { write, index: checkpoint.size - 1, entry: tick };
    };
    return readRecord(this.exchanger, call, key, this.#buildHooks(findHolder));
  }

  #isUnresolved(write: Write, entry = this.outbox.getEntry(write.operationId)): boolean {
    return entry?.state === "pending" && entry.write.signature === write.signature;
  }

  /** Makes one attempt, and adds a replica that refuses the write to `avoidedUrls`. */
  async #submitWrite(
    call: Call,
    write: Write,
    value: Uint8Array,
    avoidedUrls: string[],
  ): Promise<{ isConfirmed?: boolean; refusal?: StatusError }> {
    const findHolder = ({ results }: WriteResponse) => {
      const holder = results[0]?.holder;
      return holder?.entry.write && { ...holder, write: holder.entry.write };
    };
    try {
      const { response, isConfirmed, server } = await this.exchanger.run(call, WriteResponse, (views) => {
        const request = { writes: [{ write, value }], views: listViews(views) };
        return {
          ...this.#buildHooks(findHolder),
          kind: "write",
          request: encode(WriteRequest, request),
          avoidedUrls,
          verify: (log, receipt) => verifyWrite(log, views, request, receipt),
          observe: ({ checkpoint, proof, results }) =>
            results
              .slice(0, 1)
              .flatMap(({ holder }) => (holder ? { checkpoint, ...holder, proof, key: write.key, state: undefined, read: undefined } : [])),
        };
      });
      const { refusal } = getElement(response.results, 0);
      if (!refusal) return { isConfirmed };
      avoidedUrls.push(server.url);
      return { refusal: new StatusError(refusal.status, server.url, refusal.message) };
    } catch (error) {
      if (getHttpStatus(error) !== TOO_LARGE_STATUS) throw error;
      return { refusal: error as StatusError };
    }
  }

  /** Returns the hooks with which a response that shows a holder resolves the writes of that key and version. */
  #buildHooks<Response extends ReadResponse | WriteResponse>(
    findHolder: (response: Response) => Holder | undefined,
  ): Pick<Exchange<Response>, "onValid" | "onStored"> {
    return {
      onValid: (response, session) => {
        const write = findHolder(response)?.write;
        if (write && this.#listContenders(write).some((entry) => hashWrite(entry.write) === hashWrite(write))) {
          logOperation(session, { ...write, isWrite: true, head: response.checkpoint });
        }
      },
      onStored: async (response, log) => {
        const holder = findHolder(response);
        if (holder) await this.#recordHolder(log, response.checkpoint, holder);
      },
    };
  }

  #listContenders(holder: Write): OutboxWrite[] {
    return this.outbox.listUnreceipted(holder.key).filter((entry) => isContender(entry, holder));
  }

  #recordHolder(log: Log, { size, root }: Checkpoint, { write, index, entry }: Holder): Promise<void> {
    const receipt = { log: log.id, head: { size, root }, index, leafHash: hashEntry(entry) };
    const contenders = this.#listContenders(write).map((contender) => contender.write);
    const isOwn = contenders.some((contender) => hashWrite(contender) === hashWrite(write));
    return this.outbox.updateEntries(
      contenders.map(({ operationId }) => operationId),
      (stored) => {
        if (!isContender(stored, write)) return stored;
        if (hashWrite(stored.write) === hashWrite(write)) return { ...stored, state: "receipted", receipt };
        // A write moves only behind this client's own. It must not overwrite another's, which may be a revocation.
        return isOwn && stored.predecessorId
          ? { ...stored, state: "queued", predecessorId: write.operationId }
          : { ...stored, state: "failed" };
      },
    );
  }

  /** Looks for proof of what became of a write, because a refusal is unsigned. `isExhausted` says that no other replica is left to ask. */
  async #inspectRefusal(call: Call, write: Write, refusal: StatusError, isExhausted: boolean): Promise<SendReport> {
    const subject = describeVersion(write);
    const isTooLarge = refusal.status === TOO_LARGE_STATUS;
    // The registration is read first: a write that is absent after its registration has changed can never be applied.
    const registrationKey = write.registrationVersion > 0 ? getRegistrationKey(write.key) : undefined;
    const registration = registrationKey ? (await readRecord(this.exchanger, call, registrationKey)).record : undefined;
    const { record, isConfirmed } = await this.inspectKey(call, write.key);
    const version = record?.version ?? 0;
    const finishWrite = async (state: OutboxWrite["state"], problem: TallyrodError) => {
      await call.scope.wait(
        this.outbox.updateEntries([write.operationId], (stored) => (this.#isUnresolved(write, stored) ? { ...stored, state } : stored)),
      );
      return { problem };
    };
    if (version > write.version && (isExhausted || isTooLarge)) {
      // On a successor log many earlier versions are pending, and none of them can apply.
      const isOutdated = (entry: OutboxWrite) => entry.state === "pending" && entry.write.version < version;
      const outdatedIds = this.outbox.listUnreceipted(write.key).flatMap((entry) => (isOutdated(entry) ? entry.write.operationId : []));
      await call.scope.wait(
        this.outbox.updateEntries(outdatedIds, (stored) => (isOutdated(stored) ? { ...stored, state: "superseded" } : stored)),
      );
      return { problem: refusal };
    }
    if (version < write.version && registration && registration.version > write.registrationVersion) {
      return finishWrite(
        "failed",
        new TallyrodError("unauthorized", `${JSON.stringify(registrationKey)} changed before ${subject} was applied`),
      );
    }
    if (version < write.version && isTooLarge) {
      return finishWrite(
        "withdrawn",
        new TallyrodError("withdrawn", `a server or a proxy refuses ${subject} as too large: ${refusal.message}`),
      );
    }
    const followers = this.outbox.listUnreceipted(write.key).filter(({ state }) => state === "queued");
    if (version + 1 < write.version && isExhausted && followers.length > 0) {
      // A successor log lacks the previous version, and later writes of the key would wait for it without end.
      const followerIds = followers.map((follower) => follower.write.operationId);
      await call.scope.wait(
        this.outbox.updateEntries(followerIds, (stored) => (stored.state === "queued" ? { ...stored, state: "failed" } : stored)),
      );
      return finishWrite("withdrawn", new TallyrodError("withdrawn", `${subject} cannot apply, because the key has version ${version}`));
    }
    return { isConfirmed: isConfirmed && version === write.version };
  }
}

/** Reports whether `entry` may have been sent with the version of `holder`, and its outcome is open. */
function isContender({ state, write }: OutboxWrite, holder: Write): boolean {
  return ["pending", "withdrawn", "superseded"].includes(state) && write.version === holder.version;
}
