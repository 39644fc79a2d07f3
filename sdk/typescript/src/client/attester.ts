import { runDetached, type Scope } from "../concurrency/scope.js";
import type { Acknowledgment } from "../protocol/attestation.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import { describeError, getElement, isFulfilled } from "../protocol/check.js";
import { encode } from "../protocol/codec.js";
import { type Endpoint, selectGroup } from "../protocol/configuration.js";
import type { TreeHead } from "../protocol/merkle.js";
import type { Changes } from "../store/store.js";
import { type Confirmer, hasOpenReport, isViewMatched } from "./confirmer.js";
import { type Context, reportError } from "./context.js";
import { Delivery } from "./delivery.js";
import { notifyListener } from "./options.js";
import { ProgressFollower } from "./progress.js";
import type { Report } from "./report.js";
import { type AttestationResult, NotCoveredError } from "./results.js";
import { encodeSchedule, FALLBACK_FRACTION, findSpreadTime, restoreSchedule, type ScheduleState, waitUntilDue } from "./schedule.js";
import {
  Coverage,
  getCoverageKey,
  listReceiptKeys,
  removeViews,
  type SealedAttestation,
  sealSession,
  type Session,
  type State,
} from "./session.js";

/** Stops new attestations while so many are undelivered. The session then grows instead. */
const MAX_SEALED_ATTESTATIONS = 64;
/** The number of views with which an attestation is under 400 bytes. */
const MAX_COMPACT_VIEWS = 2;
/** 1.9 s of a 30 s epoch: the timeout of the proof that links views. */
const LINK_FRACTION = 1 / 16;
/** So many deliveries leave the ledger to the next, about an epoch after the first, however long the members feign an overload. */
const MAX_PROTECTED_DELIVERIES = 2;
const SCHEDULE_KEY = "schedule";
/** With the signature of a sealed attestation: its delivery has ended with {@link Delivery.isRedundant}. */
const MATCHED_PREFIX = "matched/";

/** Signs sessions and delivers them, on request and on the SDK's schedule. */
export class Attester {
  #isScheduled = false;
  readonly #schedule: ScheduleState = { attestedEpoch: undefined, nextAttestationAt: 0 };
  /** A full outbox or a failing store has kept the session from being sealed. */
  #isSealOverdue = false;
  #isRetryScheduled = false;
  readonly #runningDeliveries = new Set<SealedAttestation>();
  /** The latest coverage keys, so that only one of two concurrent deliveries reports its attestation. */
  readonly #reportedKeys = new BoundedMap<string, true>(MAX_SEALED_ATTESTATIONS);
  /** The keys under {@link MATCHED_PREFIX}. A blocked store must not delay a delivery, so they are read only once. */
  readonly #matchedKeys = new BoundedMap<string, true>(MAX_SEALED_ATTESTATIONS);
  /** The number of this client's deliveries of each signature. */
  readonly #deliveryCounts = new BoundedMap<string, number>(MAX_SEALED_ATTESTATIONS);

  constructor(
    private readonly context: Context,
    private readonly confirmer: Confirmer,
    /** Is called before each attestation in the background. */
    private readonly onSchedule: () => void,
  ) {}

  /** Reads which attestations earlier clients of the store have found matched. */
  async loadMatchedKeys(): Promise<void> {
    for (const key of await this.context.state.store.listKeys(MATCHED_PREFIX)) this.#matchedKeys.set(key, true);
  }

  /** Attests when the session is due, unless that is already scheduled. */
  scheduleAttestation(): void {
    const { context } = this;
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    const attestWhenDue = async () => {
      // A failing store must not keep the views from the audit, so the schedule does not wait for it.
      const { state, network } = context;
      runDetached(state.store.get(SCHEDULE_KEY).then((stored) => restoreSchedule(this.#schedule, stored, network.epochMs)));
      await waitUntilDue(
        context,
        this.#schedule,
        () => this.#findUnconfirmedTime(),
        () => this.#findUnreachableTime(),
      );
      runDetached(state.update((_, changes) => changes.set(SCHEDULE_KEY, encodeSchedule(this.#schedule))));
      await this.#spreadAttestation();
      await this.#linkViews(context.scope);
      this.#isScheduled = false;
      this.attestInBackground(true, true);
    };
    runDetached(attestWhenDue());
  }

  /** Attests now. What fails stays in the outbox and is retried. `isScheduled` is that of {@link Delivery}. */
  attestInBackground(sealsSession = true, isScheduled = false): void {
    this.onSchedule();
    this.#attest(this.context.scope, sealsSession, true, isScheduled).catch((error: unknown) => reportError(this.context, error));
  }

  /** Attests now, at the application's request. Fails with a {@link NotCoveredError} unless the audit holds everything that the client has seen. */
  async linkAndAttest(scope: Scope): Promise<AttestationResult[]> {
    await this.#linkViews(scope);
    return this.#attest(scope);
  }

  /**
   * A stored view that is neither confirmed nor pending, such as that of an earlier client, may have any age.
   * A view of a protected session counts only once its reports have ended without a match. A withholding or a conviction leaves every session with one.
   */
  #findUnconfirmedTime(): number {
    const { views, unlinkedViews, rejectedCount } = this.context.state.getLastWritten().session;
    const pending = this.confirmer.listViews();
    const hasUnknownView = views.some(
      ({ checkpoint }) => !this.confirmer.isConfirmed(checkpoint) && !pending.some(({ extension }) => extension.size >= checkpoint.size),
    );
    const isProtected = this.confirmer.isProtected([]);
    const counted = pending.filter((view) => !isProtected || (view.step === "ended" && !hasOpenReport(view) && !isViewMatched(view)));
    return hasUnknownView || unlinkedViews.length > 0 || rejectedCount > 0 ? 0 : Math.min(...counted.map(({ receivedAt }) => receivedAt));
  }

  /** Returns the time of the first view whose report finds no honest member, or Infinity. `fetch` shows no dial, so any response means an overload. */
  #findUnreachableTime(): number {
    if (this.context.network.memberMonitor.load === "overloaded") return Infinity;
    const isUnreachable = (report: Report) =>
      report.isOpen && report.hasHonestMember(report.overloaded) && !report.hasHonestMember(report.signed);
    const views = this.confirmer.listViews().filter(({ reports }) => reports?.some(isUnreachable));
    return Math.min(...views.map(({ receivedAt }) => receivedAt));
  }

  /** Waits for a random time after the boundary, but only while the session has one view, which is confirmed. */
  async #spreadAttestation(): Promise<void> {
    const { scope, state, network } = this.context;
    const { ledger } = network.genesis;
    const attestAt = findSpreadTime(this.#schedule, Math.random(), ledger);
    while (performance.now() < attestAt) {
      const { views, unlinkedViews } = state.getLastWritten().session;
      if (views.length !== 1 || unlinkedViews.length > 0 || !this.confirmer.isConfirmed(getElement(views, 0).checkpoint)) return;
      await scope.sleep(Math.min(attestAt - performance.now(), ledger.blockIntervalMs));
    }
  }

  /**
   * Removes the views that are proven to be prefixes of the largest, whose audit covers them. Without a proof in time, all remain.
   * A session that a keepalive request may have carried is not linked, so that sealing it gives the same attestation.
   */
  async #linkViews(parent: Scope): Promise<void> {
    const { state, network } = this.context;
    const linkViews = async (scope: Scope) => {
      const { session } = await scope.wait(state.load());
      if (!session.isUnattested || session.views.length <= MAX_COMPACT_VIEWS) return;
      const smaller = session.views.slice(0, -1).map((view) => view.checkpoint);
      const isPrefix = await new ProgressFollower(network, session.log).findPrefixes(
        scope,
        getElement(session.views, -1).checkpoint,
        smaller,
      );
      const prefixes = smaller.filter((_, index) => isPrefix[index]);
      await scope.wait(state.update((current) => current.session.log === session.log && removeViews(current.session, prefixes)));
    };
    await isFulfilled(parent.run(linkViews, { timeoutMs: network.epochMs * LINK_FRACTION }));
  }

  /** Seals the session if `sealsSession` is set, and delivers the outbox. `skipsRunning` omits the attestations that are being delivered. */
  async #attest(scope: Scope, sealsSession = true, skipsRunning = false, isScheduled = false): Promise<AttestationResult[]> {
    const { state, network } = this.context;
    const storeErrors: unknown[] = [];
    let earlierCount = 0;
    const seal = (current: State) => {
      earlierCount = current.attestations.length;
      const isFull = earlierCount >= MAX_SEALED_ATTESTATIONS;
      if (sealsSession && !isFull) sealSession(current);
      return { outbox: [...current.attestations], isUnsealed: sealsSession && isFull && current.session.isUnattested };
    };
    const waitForStore = <T>(update: Promise<T>) => scope.wait(update).catch((error: unknown) => void storeErrors.push(error));
    // A failing store must not keep the views from the audit.
    const { outbox, isUnsealed } = (await waitForStore(state.update(seal))) ?? { outbox: state.sealLastWritten(), isUnsealed: false };
    const skipped = new Set(skipsRunning ? [...this.#runningDeliveries].map(({ attestation }) => attestation.signature) : []);
    const due = outbox.filter(({ attestation }) => !skipped.has(attestation.signature));
    const earlier = outbox.length > earlierCount ? outbox.slice(0, earlierCount) : [];
    // Each group's newest matched attestation is the probe of the others. Every session in an outage would otherwise send the whole outbox.
    const probes = new Map<Endpoint[] | false, Delivery>();
    const starters = due.map((sealed) => {
      const { log, client, signature, views, rejectedCount } = sealed.attestation;
      const isMatched = this.#matchedKeys.has(MATCHED_PREFIX + signature);
      const isKnown = (head: TreeHead) =>
        this.confirmer.isConfirmed(head) ||
        this.confirmer.listViews().some((view) => view.checkpoint.root === head.root && !view.isExposed && isViewMatched(view));
      const isConfirmed = rejectedCount === 0 && views.every(isKnown);
      const isDeferrable = (isMatched || isConfirmed) && log === network.log.id && !network.isRetired;
      const deliveryCount = this.#deliveryCounts.get(signature) ?? 0;
      this.#deliveryCounts.set(signature, deliveryCount + 1);
      const isProtected = deliveryCount < MAX_PROTECTED_DELIVERIES && rejectedCount === 0 && this.confirmer.isProtected(views);
      const delivery = new Delivery(
        this.context,
        scope,
        sealed,
        isScheduled,
        earlier.includes(sealed),
        this.confirmer.isReported,
        isDeferrable,
        isProtected,
        this.confirmer.hasReport,
      );
      const group = isMatched && log === network.log.id && selectGroup(network.configuration, client);
      if (group) probes.set(group, delivery);
      return () => this.#deliver(sealed, delivery, probes.get(group), waitForStore);
    });
    const outcomes = await Promise.allSettled(starters.map((startDelivery) => startDelivery()));
    if (sealsSession) this.#isSealOverdue = isUnsealed || storeErrors.length > 0;
    const results = outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? outcome.value : []));
    const failures = outcomes.flatMap((outcome) => (outcome.status === "rejected" ? (outcome.reason as NotCoveredError) : []));
    const failure = failures.find((error) => !error.stored) ?? failures[0];
    if (failure || storeErrors.length > 0 || due.length < outbox.length) this.#scheduleRetry();
    if (failure && isUnsealed) {
      throw new NotCoveredError(
        "outbox_full",
        failure.stored,
        `${MAX_SEALED_ATTESTATIONS} earlier ones keep the session from being signed: ${describeError(failure.cause)}`,
      );
    }
    if (failure) throw failure;
    if (storeErrors.length > 0) throw storeErrors[0];
    return isUnsealed && due.length === outbox.length
      ? [...results, ...(await this.#attest(scope, true, skipsRunning, isScheduled))]
      : results;
  }

  /** Returns the result of a covered attestation. For any other, it throws a {@link NotCoveredError}. */
  async #deliver(
    sealed: SealedAttestation,
    delivery: Delivery,
    probe: Delivery | undefined,
    waitForStore: (update: Promise<unknown>) => Promise<unknown>,
  ): Promise<AttestationResult> {
    let problem: unknown;
    this.#runningDeliveries.add(sealed);
    const result = await delivery.run(probe).catch((error: unknown) => void (problem = error));
    this.#runningDeliveries.delete(sealed);
    if (result || delivery.isObsolete) await waitForStore(this.#recordDelivery(sealed, delivery, result));
    if (delivery.hasUnmatchedView && !delivery.isMatched) this.#setMatched(sealed, false);
    if (result?.epoch !== undefined) return result;
    if (delivery.isRedundant) this.#setMatched(sealed, true);
    problem ??= `no aggregator quorum (${describeError(delivery.quorumError)}); a validator accepted it, but no final block holds it`;
    throw new NotCoveredError("not_covered", !delivery.isObsolete && !this.context.state.store.isVolatile, problem);
  }

  #setMatched({ attestation: { signature } }: SealedAttestation, isMatched: boolean): void {
    const key = MATCHED_PREFIX + signature;
    const wasMatched = this.#matchedKeys.delete(key);
    if (isMatched) this.#matchedKeys.set(key, true);
    if (isMatched === wasMatched) return;
    const storeKey = ({ attestations }: State, changes: Changes) => {
      const isSealed = attestations.some(({ attestation }) => attestation.signature === signature);
      changes.set(key, isMatched && isSealed ? Uint8Array.of(1) : undefined);
    };
    runDetached(this.context.state.update(storeKey));
  }

  /** Updates the outbox. `result` is undefined for an attestation that nothing can cover any more. */
  async #recordDelivery(
    sealed: SealedAttestation,
    { acknowledgments, hasDeliveredReceipts }: Delivery,
    result: AttestationResult | undefined,
  ): Promise<void> {
    const { state, options } = this.context;
    const { attestation, receipts } = sealed;
    const isOnlyPosted = result !== undefined && result.epoch === undefined;
    const receiptKeys = isOnlyPosted ? [] : await listReceiptKeys(state.store, receipts);
    const coverageKey = getCoverageKey(attestation);
    const wasCovered = await state.store.get(coverageKey);
    const isFirst = await state.update((current, changes) => {
      if (attestation.log === current.session.log) checkStatuses(current.session, sealed, acknowledgments);
      const stored = current.attestations.find((other) => other.attestation.signature === attestation.signature);
      if (!stored) return false;
      // Receipts that may still convict keep a covered attestation, in at most half of the outbox so that it blocks no later one.
      const needsReceiptRetry =
        receiptKeys.length > 0 &&
        !hasDeliveredReceipts &&
        attestation.log === current.session.log &&
        2 * current.attestations.length <= MAX_SEALED_ATTESTATIONS;
      if (needsReceiptRetry) this.#scheduleRetry();
      if (needsReceiptRetry && result?.epoch !== undefined) {
        changes.set(coverageKey, encode(Coverage, { ...result, epoch: result.epoch }));
        return (stored.isPosted = true);
      }
      if (isOnlyPosted || needsReceiptRetry) return !stored.isPosted && (stored.isPosted = true);
      if (stored.isPosted) changes.set(coverageKey, undefined);
      changes.set(MATCHED_PREFIX + attestation.signature, undefined);
      current.attestations = current.attestations.filter((other) => other !== stored);
      const areReceiptsShared = current.attestations.some(
        ({ receipts: other }) => other.firstNumber === receipts.firstNumber && other.endNumber === receipts.endNumber,
      );
      if (!areReceiptsShared) for (const key of receiptKeys) changes.set(key, undefined);
      return true;
    });
    if (!isOnlyPosted) this.confirmer.releaseViews(attestation.views);
    if (isFirst && result && !wasCovered && !this.#reportedKeys.has(coverageKey)) notifyListener(options.onAttestation, result);
    if (!isOnlyPosted) this.#reportedKeys.set(coverageKey, true);
  }

  #scheduleRetry(): void {
    const { scope, network } = this.context;
    if (this.#isRetryScheduled) return;
    this.#isRetryScheduled = true;
    const retry = async () => {
      await scope.sleep(network.epochMs * FALLBACK_FRACTION);
      this.#isRetryScheduled = false;
      this.attestInBackground(this.#isSealOverdue, true); // the running session keeps its own schedule
    };
    runDetached(retry());
  }
}

/** Fails closed if f + 1 of the 2f + 1 acknowledgments call a view conflicting. */
function checkStatuses(session: Session, { attestation }: SealedAttestation, acknowledgments: Acknowledgment[]): void {
  for (const [index, view] of attestation.views.entries()) {
    const conflictCount = acknowledgments.filter(({ statuses }) => statuses[index] === "conflicting").length;
    if (2 * conflictCount <= acknowledgments.length) continue;
    session.violation ||= `${conflictCount} aggregators report that its checkpoint of size ${view.size} conflicts with its log`;
    // The audit now holds the view, and the server could never extend it.
    removeViews(session, [view]);
  }
}
