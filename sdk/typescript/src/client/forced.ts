// Forces the deletions that the provider does not confirm (journal/forced-deletions.md).
import { runDetached, type Scope } from "../concurrency/scope.js";
import { Semaphore } from "../concurrency/semaphore.js";
import { hasCode } from "../errors.js";
import { generateRandomHex, type Hex, ZERO_HASH } from "../protocol/bytes.js";
import { getElement } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { Cosigners } from "../protocol/confirmation.js";
import { ForceRequest, ForceResponse } from "../protocol/forced.js";
import { FORMAT_2_NONCE_FLAG, MAX_FORCED_SKIP, REGISTRATION_PREFIX, type Write } from "../protocol/write.js";
import { signWrite } from "../signer.js";
import type { Context } from "./context.js";
import { createForcedOrderError, markForcedCopy, recordForcedDeletion } from "./outbox/call.js";
import { canSign } from "./outbox/queue.js";
import { isActive } from "./outbox/record.js";
import type { OutboxStore } from "./outbox-store.js";
import { DeletionForcedError, DeletionPendingError, UnknownOutcomeError, type WriteStatus } from "./results.js";

/** How long the provider may take to confirm a deletion before the client forces it. */
const FORCE_DELAY_MS = 3000;
const ROUND_TIMEOUT_MS = 1000;
const RETRY_INTERVAL_MS = 250;
/** Separates the rounds that check whether later writes have made an acknowledged deletion invalid. */
const ACKNOWLEDGED_POLL_INTERVAL_MS = 1000;
/** Bounds the enforcement after the ordinary deletion has failed: a query and a submission for two configurations. */
const MAX_FINAL_ROUNDS = 4;
/** Is the time that a call may outlast its timeout to offer a deletion without a limit, besides its round trips. */
const FINAL_ROUND_GRACE_MS = 250;
/** Bounds the deletions on offer to the members, besides revocations. A member takes only 64 of a publisher in 4 s. */
const MAX_ACTIVE_ENFORCEMENTS = 16;

interface Enforcement {
  key: string;
  operationId: Hex;
  /** A put of the key supersedes an enforcement that has sent no deletion. */
  isSuperseded?: boolean;
  /** The version of the latest forced deletion that was sent. */
  sentVersion?: number;
  /** The deletion is from the store and has no call, so it must not replace a record that has taken its version. */
  isResent?: boolean;
  /** The call has ended before the outbox signed the ordinary deletion, so the forced one needs no limit. */
  isOnlyForm?: boolean;
  /** Selects among the configuration in force and the scheduled ones. */
  failureCount: number;
  /** The version of `write` stays when it is signed again, so that at most one copy applies. */
  progress: { logId?: Hex; write?: Write; isAcknowledged?: boolean; isFinished?: boolean };
}

/** Lists the keys whose deletions were forced. Only the puts that are not in the outbox yet keep its earlier elements alive. */
interface ForcedKey {
  key?: string;
  next?: ForcedKey;
}

type IsDecided = (responses: ForceResponse[], quorum: number) => boolean;

function isPending(responses: ForceResponse[], quorum: number): boolean {
  const holderCount = responses.filter(({ isAcknowledged }) => isAcknowledged).length;
  return holderCount > 0 && responses.length - holderCount < quorum;
}

/** Gives late deletions to the aggregators, and keeps them from applying over the client's later puts. */
export class DeletionForcer {
  readonly #running = new Set<Enforcement>();
  readonly #slots = new Semaphore(MAX_ACTIVE_ENFORCEMENTS);
  /** Has, by key, the forced deletion of an ended call that is not in the outbox and may not have applied. */
  readonly #unsignedDeletions = new Map<string, Enforcement>();
  #lastForced: ForcedKey = {};

  constructor(
    private readonly context: Context,
    private readonly outbox: OutboxStore,
  ) {}

  /** Returns the result of `ordinary`, an unconditional deletion, and forces that if it is late or fails. */
  async enforceDeletion(scope: Scope, key: string, operationId: Hex, ordinary: Promise<WriteStatus>): Promise<WriteStatus> {
    const enforcement: Enforcement = { key, operationId, failureCount: 0, progress: {} };
    const isAcknowledged = () => enforcement.progress.isAcknowledged;
    const runLate = async (running: Scope) => {
      await running.sleep(FORCE_DELAY_MS);
      await this.#offerDeletion(running, enforcement);
      await this.#runRounds(running, enforcement, () => false);
    };
    this.#running.add(enforcement);
    try {
      return await this.context.scope.run((running) => (runDetached(runLate(running)), ordinary));
    } catch (error) {
      if (hasCode(error, "unauthorized") || hasCode(error, "closed")) throw error;
      const wasAcknowledged = isAcknowledged();
      enforcement.isOnlyForm = !(error instanceof UnknownOutcomeError) && !this.outbox.core.writesById.has(operationId);
      await this.#makeFinalRounds(scope, enforcement).catch(() => undefined); // `error` is the cause.
      const { write, isFinished } = enforcement.progress;
      if (!enforcement.sentVersion || !write) throw error;
      if (enforcement.isOnlyForm && !isFinished) this.#unsignedDeletions.set(key, enforcement);
      // The outbox lacks a deletion that it never signed, so it neither resends that nor learns its outcome.
      const status: WriteStatus =
        error instanceof UnknownOutcomeError
          ? error.write
          : { key, version: write.version, state: "superseded", valueHash: ZERO_HASH, operationId, receipt: undefined, confirmed: false };
      const cause = error instanceof UnknownOutcomeError ? error.cause : error;
      throw wasAcknowledged || isAcknowledged() ? new DeletionForcedError(status, cause) : new UnknownOutcomeError(status, cause);
    } finally {
      this.#running.delete(enforcement);
    }
  }

  /** Forces the unconditional deletions of an earlier client that stay pending. */
  enforceStoredDeletions(): void {
    const { core } = this.outbox;
    for (const [key, { pendingWrites }] of core.queues) {
      const last = pendingWrites.at(-1);
      if (!last?.write.tombstone || !last.isUnconditional || last.isReplacement || last.waitingTask || !canSign(core, last)) continue;
      const enforcement: Enforcement = { key, operationId: last.write.operationId, isResent: true, failureCount: 0, progress: {} };
      const { scope } = this.context;
      this.#running.add(enforcement);
      const offered = scope.sleep(FORCE_DELAY_MS).then(() => this.#offerDeletion(scope, enforcement));
      runDetached(offered.finally(() => this.#running.delete(enforcement)));
    }
  }

  /** Returns the version of the forced deletion that was sent for an operation. */
  findForcedVersion(operationId: Hex): number | undefined {
    return [...this.#running].find((enforcement) => enforcement.operationId === operationId)?.sentVersion;
  }

  /** Is called when a put of `key` starts. It returns the step that must precede the put's submission. */
  orderPut(key: string): (scope: Scope) => Promise<void> {
    const running = [...this.#running].filter((enforcement) => enforcement.key === key);
    for (const enforcement of running) enforcement.isSuperseded ||= !enforcement.sentVersion;
    const earlier = this.#lastForced;
    return async (scope) => {
      const followsDeletion = this.outbox.core.queues.get(key)?.pendingWrites.at(-1)?.write.tombstone;
      const unsigned = this.#unsignedDeletions.get(key);
      const isDoubtful =
        unsigned ?? (running.length > 0 ? running.some(({ sentVersion, isResent }) => sentVersion ?? isResent) : followsDeletion);
      const isDenied: IsDecided = (responses, quorum) => responses.length >= quorum && !isPending(responses, quorum);
      const query = { key, version: 0, operationId: "00".repeat(16), deletion: undefined };
      while (isDoubtful) {
        const answer = await this.#askMembers(scope, 0, query, isDenied);
        if (isDenied(...answer) && this.#unsignedDeletions.get(key) === unsigned) this.#unsignedDeletions.delete(key);
        if (!isPending(...answer)) break;
        await scope.sleep(RETRY_INTERVAL_MS).catch(() => Promise.reject(new DeletionPendingError(key)));
      }
      for (let later = earlier.next; later; later = later.next) if (later.key === key) throw createForcedOrderError(key);
    };
  }

  /** Nothing will resend an unsigned deletion or raise its limit, so the copy without one may outlast `scope` by a round. */
  #makeFinalRounds(scope: Scope, enforcement: Enforcement): Promise<void> {
    const { network, options } = this.context;
    const { progress } = enforcement;
    const offerDeletion = async (offering: Scope) => {
      if (enforcement.isOnlyForm && options.signer && progress.write && !progress.isFinished && progress.logId === network.log.id) {
        progress.write = await offering.wait(signWrite(options.signer, network.log, { ...progress.write, maxChainStart: 0 }));
        progress.isAcknowledged = false;
      }
      await this.#offerDeletion(offering, enforcement, MAX_FINAL_ROUNDS);
    };
    if (!enforcement.isOnlyForm || !enforcement.sentVersion || !scope.signal.aborted) return offerDeletion(scope);
    return this.context.scope.run(offerDeletion, { timeoutMs: network.nodes.roundTrip.extendTimeout(FINAL_ROUND_GRACE_MS) });
  }

  /** Waits for a slot, and makes rounds until the members have acknowledged the deletion. */
  #offerDeletion(scope: Scope, enforcement: Enforcement, roundCount?: number): Promise<void> {
    const isAcknowledged = () => enforcement.progress.isAcknowledged;
    const runRounds = () => this.#runRounds(scope, enforcement, isAcknowledged, roundCount);
    return isAcknowledged() || enforcement.key.startsWith(REGISTRATION_PREFIX) ? runRounds() : this.#slots.run(runRounds, scope);
  }

  async #runRounds(scope: Scope, enforcement: Enforcement, isDone: () => boolean | undefined, roundCount = Infinity): Promise<void> {
    const { network } = this.context;
    const { key, operationId, isResent } = enforcement;
    const findOrdinary = () => this.outbox.core.writesById.get(operationId);
    for (let round = 1; round <= roundCount && !isDone() && !enforcement.progress.isFinished && !enforcement.isSuperseded; round++) {
      scope.signal.throwIfAborted();
      network.prefetchStatus();
      if (enforcement.progress.logId !== network.log.id) enforcement.progress = { logId: network.log.id };
      const { progress } = enforcement;
      const deletion = progress.write;
      const ordinary = findOrdinary();
      if (isResent && !(ordinary && isActive(ordinary))) return;
      const [version, knownVersion] = [ordinary?.write.version ?? 0, ordinary?.knownVersion ?? 0];
      if (deletion && deletion.version !== enforcement.sentVersion) {
        enforcement.sentVersion = deletion.version;
        this.#lastForced = this.#lastForced.next = { key };
        recordForcedDeletion(this.outbox.core, deletion);
        runDetached(
          this.outbox.commitEventually(
            (core) => markForcedCopy(core, operationId),
            () => undefined,
          ),
        );
      }
      const isFinishedAt = (claim: ForceResponse) =>
        claim.hasOperation ||
        (deletion
          ? claim.version >= deletion.version
          : (isResent && claim.version > knownVersion) ||
            claim.version === 0 ||
            claim.isTombstone ||
            claim.writeNonce <= FORMAT_2_NONCE_FLAG);
      // A signature waits for all members, because the first 2f+1 may be faulty ones and ones from which the provider withholds its log.
      const isEnforced: IsDecided = (claims, quorum) =>
        claims.filter((claim) => (deletion && claim.isAcknowledged) || isFinishedAt(claim)).length >= quorum;
      const [responses, quorum] = await this.#askMembers(
        scope,
        enforcement.failureCount,
        { key, version, operationId, deletion },
        isEnforced,
      );
      if (isEnforced(responses, quorum)) {
        progress.isAcknowledged = true;
        progress.isFinished = responses.filter(isFinishedAt).length >= quorum;
      } else if (responses.length < quorum) {
        enforcement.failureCount++;
        runDetached(network.checkStatusAfterFailure());
      } else if (version === (findOrdinary()?.write.version ?? 0))
        // The responses say nothing about another version.
        await scope.wait(this.#signDeletion(enforcement, responses, quorum, knownVersion));
      if (progress.write?.signature === deletion?.signature && !isDone() && !progress.isFinished && round < roundCount)
        await scope.sleep(progress.isAcknowledged ? ACKNOWLEDGED_POLL_INTERVAL_MS : RETRY_INTERVAL_MS);
    }
  }

  /** Takes each number from the (f+1)th largest claim, which lies between two honest ones. */
  async #signDeletion(enforcement: Enforcement, responses: ForceResponse[], quorum: number, knownVersion: number): Promise<void> {
    const { key, operationId, progress, isResent, isOnlyForm } = enforcement;
    const { network, options } = this.context;
    const selectClaim = (name: "version" | "registrationVersion" | "writeNonce", claims = responses) =>
      getElement(
        claims.map((response) => response[name]).sort((left, right) => right - left),
        quorum >> 1,
      );
    const binding = { nonce: selectClaim("writeNonce"), originGeneration: network.log.descriptor.generation };
    if (!options.signer || selectClaim("version") === 0 || binding.nonce <= FORMAT_2_NONCE_FLAG) return;
    // It is random, so that nobody can sign its successor ahead.
    const skip = MAX_FORCED_SKIP / 4 + (parseInt(generateRandomHex(4), 16) % (MAX_FORCED_SKIP / 2));
    // The ordinary deletion cannot get a version that a member's log has passed without it.
    const passedVersion = selectClaim(
      "version",
      responses.map((claim) => (claim.hasOperation || isResent ? { ...claim, version: 0 } : claim)),
    );
    const signed = await signWrite(options.signer, network.log, {
      key,
      version: progress.write?.version ?? Math.min(selectClaim("version") + skip, Number.MAX_SAFE_INTEGER),
      tombstone: true,
      forced: true,
      maxChainStart: isOnlyForm ? 0 : Math.max(passedVersion + 1, knownVersion + 1, progress.write?.maxChainStart ?? 0),
      binding,
      valueHash: ZERO_HASH,
      registrationVersion: this.outbox.core.isOwner ? 0 : selectClaim("registrationVersion"),
      operationId,
      signer: this.outbox.core.signerKey ?? ZERO_HASH,
    });
    if (signed.version !== (progress.write ?? signed).version || isOnlyForm !== enforcement.isOnlyForm) return; // This round was abandoned.
    progress.isAcknowledged &&= signed.signature === progress.write?.signature;
    progress.write = signed;
  }

  /** Returns the verified responses that arrive before `isDecided` accepts them or in time, and the quorum. A late member still gets the request. */
  async #askMembers(
    scope: Scope,
    failureCount: number,
    query: Omit<ForceRequest, "log" | "nonce">,
    isDecided: IsDecided,
  ): Promise<[ForceResponse[], number]> {
    const { network } = this.context;
    const { log, nodes } = network;
    const configurations = network.listConfigurations(log.id);
    const cosigners = new Cosigners(network.genesis.id, log, getElement(configurations, failureCount % configurations.length));
    const request = { ...query, log: log.id, nonce: generateRandomHex(32) };
    const responses: ForceResponse[] = [];
    const askAll = (round: Scope, onDecided: () => void) =>
      Promise.allSettled(
        cosigners.group.map(async (member, index) => {
          const response = decode(ForceResponse, await nodes.callNode(round, member, "/v1/force", encode(ForceRequest, request)));
          await cosigners.verifyForceResponse(request, index, response);
          if ((responses.push(response), isDecided(responses, cosigners.quorum))) onDecided();
        }),
      );
    const timeoutMs = nodes.roundTrip.extendTimeout(ROUND_TIMEOUT_MS);
    await scope.wait(
      new Promise<unknown>((resolve, reject) => {
        this.context.scope.run((round) => askAll(round, () => resolve(undefined)), { timeoutMs }).then(resolve, reject);
      }),
    );
    return [[...responses], cosigners.quorum];
  }
}
