import { TallyrodError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { getElement } from "../protocol/check.js";
import { encode } from "../protocol/codec.js";
import type { Checkpoint, Log } from "../protocol/log.js";
import { listViews, verifyWrite, WriteRequest, WriteResponse } from "../protocol/receipt.js";
import { describeVersion, type Entry, getRegistrationKey, hashEntry, hashWrite, type Write } from "../protocol/write.js";
import type { AttemptHook } from "../routing/nodes.js";
import { getHttpStatus, NO_SPACE_STATUS, StatusError, TOO_LARGE_STATUS } from "../routing/status-error.js";
import type { Context } from "./context.js";
import type { Exchanger } from "./exchange.js";
import type { History } from "./history.js";
import { isPending, NO_SIGNATURE, type OutboxEntry, VALUE_PREFIX } from "./outbox-entry.js";
import type { Outbox } from "./outbox.js";
import type { Call } from "./policy.js";
import { readRecord } from "./read.js";
import { type Item, UnconfirmedError, UnknownOutcomeError, type WriteReceipt, type WriteStatus } from "./results.js";
import { logOperation, type Session } from "./session.js";
import {
  blocksDeletion,
  blocksOtherSigner,
  closeGap,
  failEntry,
  findOwnWrite,
  type Holder,
  type Inspection,
  isUnresolved,
  rebindWrite,
  recordInspection,
  recordReceipt,
  stopSending,
  supersedePending,
} from "./write-order.js";

/** The number of replicas that may refuse a write before the client backs off. */
const MAX_REFUSALS = 3;
/** Bounds the later versions whose holders are searched for the retry of a restored write. */
const MAX_RETRY_VERSIONS = 16;
/** Bounds of the backoff of one key. */
const MIN_RESEND_DELAY_MS = 250;
const MAX_RESEND_DELAY_MS = 8000;

/** Returns the pause after `failureCount` earlier pauses. */
export function computeResendDelay(failureCount: number): number {
  return Math.min(MIN_RESEND_DELAY_MS * 2 ** failureCount, MAX_RESEND_DELAY_MS);
}

/** A call whose application waits for the write with `awaitedId`. */
export interface WriteCall extends Call, AttemptHook {
  awaitedId?: Hex;
  /** Returns a recent version of its key, before that write is first sent. */
  loadRecentVersion?: () => Promise<number>;
  /** The holder in the confirmed response to one attempt. The inspection of that attempt does not fetch it again. */
  confirmedHolder?: Holder | undefined;
}

function buildReceipt(log: Log, { size, root }: Checkpoint, index: number, entry: Entry): WriteReceipt {
  return { log: log.id, head: { size, root }, index, leafHash: hashEntry(entry) };
}

/** Submits durable pending writes, and records what the responses prove. A retry reuses the signed write, so it is applied at most once. */
export class Sender {
  constructor(
    private readonly context: Context,
    private readonly exchanger: Exchanger,
    private readonly outbox: Outbox,
    private readonly history: History,
  ) {}

  /** Sends `pending` to one replica after another until it is resolved or has another version. Returns whether a response of this call was its receipt. */
  async sendWrite(call: WriteCall, { write, valueByteCount }: OutboxEntry): Promise<boolean> {
    const { outbox } = this;
    const value =
      valueByteCount === 0 ? new Uint8Array() : await call.scope.wait(this.context.state.store.get(VALUE_PREFIX + write.operationId));
    const avoidedUrls: string[] = [];
    for (let permanentCount = 0; ;) {
      // Another tab may have resolved or canceled the write, and a successor log may need earlier ones first.
      if (!value || avoidedUrls.length > 0) await call.scope.wait(outbox.loadPending(write.key));
      if (!findFirstPending(outbox.listUnreceipted(write.key), write)) return false;
      if (!value) throw new TallyrodError("invalid", `the store lacks the value of ${describeVersion(write)}`);
      const isSigned = write.signature !== NO_SIGNATURE;
      const attempt = { ...call };
      const refusal = isSigned
        ? await this.#submitWrite(attempt, write, value, avoidedUrls)
        : new TallyrodError("unavailable", `only a client with the signing key ${write.signer} can sign ${describeVersion(write)}`);
      if (!refusal) return true;
      if (refusal.code === "refused") permanentCount++;
      const httpStatus = getHttpStatus(refusal);
      const isExhausted = permanentCount >= MAX_REFUSALS || !isSigned || httpStatus === NO_SPACE_STATUS;
      // Another replica may accept the write while no read is confirmed.
      const isLastReplica = avoidedUrls.length % MAX_REFUSALS === 0;
      if (!isLastReplica) attempt.omitsRetries = true;
      await this.#inspectRefusal(attempt, write, httpStatus, isExhausted).catch((error: unknown) => {
        if (!(error instanceof UnconfirmedError) || isLastReplica) throw error;
      });
      if (!findFirstPending(outbox.listUnreceipted(write.key), write)) return false;
      if (isExhausted) throw refusal;
      if (avoidedUrls.length >= MAX_REFUSALS)
        await call.scope.sleep(computeResendDelay(avoidedUrls.length - MAX_REFUSALS)).catch(() => Promise.reject(refusal));
    }
  }

  /** Resolves the withdrawn writes of `key` whose versions are taken, those that were queued, and the given one if its registration has changed. */
  async inspectWithdrawn(call: Call, { key, operationId }: WriteStatus): Promise<void> {
    const [inspection, isRevoked] = await this.#inspectWrite(
      call,
      this.outbox.getEntry(operationId)?.write ?? { key, registrationVersion: 0 },
    );
    await call.scope.wait(
      this.outbox.updateKey(key, (entries, outcomes) => {
        recordInspection(entries, outcomes, inspection);
        for (const entry of entries.filter(({ state }) => state === "withdrawn")) {
          const isInvalid = entry.write.signature === NO_SIGNATURE || (isRevoked && entry.write.operationId === operationId);
          if (entry.write.version <= inspection.prunedVersion) entry.state = "superseded";
          else if (isInvalid && entry.write.version > inspection.version) failEntry(entry, "canceled", inspection);
        }
      }),
    );
  }

  /** Reports whether a confirmed or saved read shows the record of an item as the current one. */
  async isDurableRecord(call: Call, { key, version, valueHash }: Item): Promise<boolean> {
    const { record, isConfirmed, tickReceipt } = await this.#readConfirmed(call, key);
    if (!isConfirmed) await this.history.waitUntilSaved(call.scope, tickReceipt);
    return record ? record.version === version && record.valueHash === valueHash : version === 0;
  }

  /** Returns `status` as confirmed if it is. Under the policy "require", it proves an unconfirmed receipt under a confirmed head, or throws. */
  async enforcePolicy(call: Call, status: WriteStatus): Promise<WriteStatus> {
    const { key, operationId, state, receipt } = status;
    if (status.confirmed || state === "saved" || this.outbox.getEntry(operationId)?.isConfirmed) return { ...status, confirmed: true };
    if (call.policy !== "require" || !receipt) return status;
    try {
      const { record, tickReceipt } = await this.#readConfirmed(call, key);
      const isCurrent = record?.operationId === operationId && record.version === status.version && record.valueHash === status.valueHash;
      if (isCurrent || (await this.history.hasEntry(call.scope, tickReceipt.head, receipt))) return { ...status, confirmed: true };
      throw new UnconfirmedError("unconfirmed", "the confirmed log lacks the entry of its receipt");
    } catch (error) {
      throw new UnknownOutcomeError(status, error);
    }
  }

  #logIfOwn(session: Session, write: Write | undefined, head: WriteReceipt["head"]): void {
    if (write && findOwnWrite(this.outbox.listUnreceipted(write.key), write, false))
      logOperation(session, { ...write, isWrite: true, head });
  }

  /** Makes one attempt. Unless that gives a receipt, it returns why, adds the replica to `avoidedUrls`, and sets `call.confirmedHolder`. */
  async #submitWrite(call: WriteCall, write: Write, value: Uint8Array, avoidedUrls: string[]): Promise<TallyrodError | undefined> {
    let holder: Holder | undefined;
    const storeReceipt = (isConfirmed: boolean, shown = holder) =>
      this.outbox.updateKey(write.key, (entries, outcomes) => shown && recordReceipt(entries, outcomes, shown, isConfirmed));
    try {
      const { response, isConfirmed, server } = await this.exchanger.run(call, WriteResponse, (views) => {
        const request = { writes: [{ write, value }], views: listViews(views) };
        return {
          kind: "write",
          request: encode(WriteRequest, request),
          avoidedUrls,
          beforeAttempt: call.beforeAttempt,
          verify: (log, receipt) => verifyWrite(log, views, request, receipt),
          observe: ({ checkpoint, proof, results }) =>
            results
              .slice(0, 1)
              .flatMap(({ holder }) => (holder ? { checkpoint, ...holder, proof, key: write.key, state: undefined, read: undefined } : [])),
          onValid: ({ checkpoint, results }, session) => this.#logIfOwn(session, results[0]?.holder?.entry.write, checkpoint),
          onStored: ({ checkpoint, results }, log, hasConfirmation) => {
            const shown = results[0]?.holder;
            holder = shown?.entry.write && { write: shown.entry.write, receipt: buildReceipt(log, checkpoint, shown.index, shown.entry) };
            return storeReceipt(hasConfirmation);
          },
        };
      });
      if (isConfirmed && !this.outbox.getEntry(write.operationId)?.isConfirmed) await call.scope.wait(storeReceipt(true));
      if (holder && hashWrite(holder.write) === hashWrite(write)) return undefined;
      if (isConfirmed) call.confirmedHolder = holder;
      const { refusal } = getElement(response.results, 0);
      avoidedUrls.push(server.url);
      return refusal
        ? new StatusError(refusal.status, server.url, refusal.message)
        : new TallyrodError("unavailable", `${server.url} shows another write with ${describeVersion(write)}`);
    } catch (error) {
      if (![TOO_LARGE_STATUS, NO_SPACE_STATUS].includes(getHttpStatus(error))) throw error;
      return error as StatusError;
    }
  }

  /** Reads `key` under the policy "require", unless the application continues after a violation. The read's tick serves as a receipt, because a record in the initial state of a successor log has no entry. */
  async #readConfirmed(
    call: WriteCall,
    key: string,
  ): Promise<{ record: Write | undefined; isConfirmed: boolean; tickReceipt: WriteReceipt }> {
    let tickReceipt!: WriteReceipt;
    // Nobody confirms such a log, so an inspection waits until its reads are saved instead.
    const isAfterViolation =
      call.policy !== "require" && this.context.options.continueAfterViolation && this.context.state.getLastWritten().session.violation;
    const readCall: Call = { omitsRetries: call.policy !== "require", ...call, policy: isAfterViolation ? "wait" : "require" };
    const { record, isConfirmed } = await readRecord(this.exchanger, readCall, key, {
      onValid: ({ checkpoint, results }, session) => this.#logIfOwn(session, results[0]?.state.record, checkpoint),
      onStored: ({ checkpoint, tick }, log) =>
        Promise.resolve(void (tickReceipt = buildReceipt(log, checkpoint, checkpoint.size - 1, tick))),
    });
    return { record, isConfirmed, tickReceipt };
  }

  /** Returns the confirmed holders of the unresolved versions of `key` that are not pruned, and then its current record. */
  async #inspectKey(call: WriteCall, key: string): Promise<Inspection> {
    const { record, isConfirmed, tickReceipt } = await this.#readConfirmed(call, key);
    const holders: Holder[] = record ? [{ write: record, receipt: tickReceipt }] : [];
    if (!isConfirmed) await this.history.waitUntilSaved(call.scope, tickReceipt);
    const version = record?.version ?? 0;
    const listUnresolved = () => this.outbox.listUnreceipted(key).filter(isUnresolved);
    const getLowest = ({ write }: OutboxEntry) => this.outbox.getLowestRestoredVersion(write.operationId);
    const mayBeRetried = (entry: OutboxEntry) => entry.isUnconditional && getLowest(entry) < Infinity;
    const candidates = new Set<number>();
    for (const entry of listUnresolved()) {
      const last = Math.min(version - 1, entry.write.version + (mayBeRetried(entry) ? MAX_RETRY_VERSIONS : 0));
      for (let candidate = Math.min(entry.write.version, getLowest(entry)); candidate <= last; candidate++) candidates.add(candidate);
    }
    const { confirmedHolder } = call;
    const fetchHolder = async (candidate: number) =>
      confirmedHolder?.write.version === candidate && confirmedHolder.receipt.log === tickReceipt.log
        ? confirmedHolder
        : this.history.fetchHolder(call.scope, tickReceipt.head, key, candidate);
    let prunedVersion = 0;
    for (const versions = [...candidates].sort((first, second) => second - first); versions.length > 0 && !prunedVersion;) {
      const batch = versions.splice(0, MAX_RETRY_VERSIONS + 1);
      const fetched = await Promise.all(batch.map(fetchHolder));
      for (const [index, holder] of fetched.entries()) {
        if (!holder) prunedVersion ||= getElement(batch, index);
        else if (!prunedVersion) holders.unshift(holder);
      }
    }
    return {
      holders,
      mayHoldOtherVersion: (entry) =>
        getLowest(entry) <= prunedVersion || (mayBeRetried(entry) && version > entry.write.version + MAX_RETRY_VERSIONS + 1),
      savedIds: await this.history.findSavedInPreviousLog(
        call.scope,
        listUnresolved().filter(({ write }) => write.version < version),
      ),
      version,
      prunedVersion,
      log: this.context.network.log,
      awaitedId: call.awaitedId,
    };
  }

  /** Inspects the key of `write`, and reports whether its registration had changed before. If so, a write that is absent never applies. */
  async #inspectWrite(call: WriteCall, write: Pick<Write, "key" | "registrationVersion">): Promise<[Inspection, boolean]> {
    // A confirmed holder decides the write under any registration.
    const registrationKey = write.registrationVersion > 0 && !call.confirmedHolder ? getRegistrationKey(write.key) : undefined;
    const registration = registrationKey ? await this.#readConfirmed(call, registrationKey) : undefined;
    const inspection = await this.#inspectKey(call, write.key);
    if (registration?.isConfirmed === false) await this.history.waitUntilSaved(call.scope, registration.tickReceipt);
    return [inspection, (registration?.record?.version ?? 0) > write.registrationVersion];
  }

  /** Looks for proof of what became of a write, which only a confirmed log gives. `isExhausted` says that no other replica is left to ask. */
  async #inspectRefusal(call: WriteCall, write: Write, httpStatus: number, isExhausted: boolean): Promise<void> {
    const { network, options } = this.context;
    const { log } = network;
    const [inspection, isRevoked] = await this.#inspectWrite(call, write);
    const { version } = inspection;
    const isTooLarge = httpStatus === TOO_LARGE_STATUS;
    await call.scope.wait(
      this.outbox.updateKey(write.key, (entries, outcomes) => {
        recordInspection(entries, outcomes, inspection);
        const refused = findFirstPending(entries, write);
        if (!refused) return;
        const isForEarlierLog = !log.acceptsBinding(write) && log.id === network.log.id;
        // If the migration has lost the known version, a caller cannot wait for its return.
        const canRebind = version + 1 === write.version || (refused.isUnconditional && write.operationId === call.awaitedId);
        if (version > write.version) {
          if (isExhausted || isTooLarge || isForEarlierLog) supersedePending(entries, outcomes, inspection);
        } else if (isRevoked) stopSending(entries, refused, "failed");
        else if (canRebind && isForEarlierLog) rebindWrite(entries, outcomes, refused, log, inspection);
        else if (blocksOtherSigner(entries, refused, options.signer?.publicKey)) {
          stopSending(entries, refused, "failed");
          failEntry(refused, "failed", inspection);
        } else if (isTooLarge || (httpStatus === NO_SPACE_STATUS && blocksDeletion(entries, refused, options.signer?.publicKey)))
          stopSending(entries, refused, "withdrawn");
        else if (version + 1 < write.version && isExhausted && entries.some(({ state }) => state === "queued")) closeGap(entries, version);
      }),
    );
  }
}

/** Returns the first pending write of `entries`, if it is `write` with the same version. */
function findFirstPending(entries: OutboxEntry[], write: Write): OutboxEntry | undefined {
  const first = entries.find(isPending);
  return first && hashWrite(first.write) === hashWrite(write) ? first : undefined;
}
