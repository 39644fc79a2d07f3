import { FINISHED, type Scope } from "../concurrency/scope.js";
import { hasCode, TallyrodError } from "../errors.js";
import { describeError } from "../protocol/check.js";
import type { Endpoint } from "../protocol/configuration.js";
import { type DialBudget, isFallback, type Provider } from "./budget.js";
import { MAX_OVERLOAD_WAIT_MS, type NodeHealth, SLOW_DIAL_DELAY_MS } from "./health.js";
import { HANDSHAKE_ROUND_TRIPS, MIN_HEDGE_MARGIN_MS } from "./round-trip.js";
import { getHttpStatus, getRetryAfterMs, OVERLOADED_STATUS } from "./status-error.js";

const MIN_BACKOFF_MS = 25;
const MAX_BACKOFF_MS = 1000;
/** Bounds the wait for a node that is slow but answers other calls. */
const MAX_BUSY_WAIT_MS = 1500;
/** How long progress defers the hedge of a call to the auditors. A faulty one can send padding at any rate. */
const MIN_TRANSFER_MS = 1000;
/** How often a waiting call looks for a refund, or for a connection that another call has opened. */
const BUDGET_POLL_INTERVAL_MS = 50;
/** How long a call goes on with the remaining nodes after most have refused it. */
const REFUSAL_TIMEOUT_MS = 2000;
/** The slowest download that counts as progress: about 16 KiB/s. */
export const MAX_DOWNLOAD_MS_PER_BYTE = 0.06;

/** Which nodes a call tries, and when it ends. */
export interface CallPlan<T> {
  /** The nodes in order of preference. */
  endpoints: Endpoint[];
  /** The number of results needed, and of nodes that are called at once (default 1). */
  neededCount?: number;
  /** Can ask for more than `neededCount` results while nodes and time are left. */
  isComplete?: (results: T[]) => boolean;
  /** How long a healthy node may hold the request, as in a long poll. */
  holdMs?: number;
  /** Starts all remaining nodes instead of one more, even if the first answers other calls or keeps sending bytes. */
  hedgesToAll?: boolean;
  /** The age at which any attempt is late. A call with a deadline needs it, because the provider can inflate the round trip. */
  maxHedgeDelayMs?: number;
  /** Bounds the nodes that send a large response at once. So many include an honest one. */
  witnessCount?: number;
  /** Selects the errors after which a node is not tried again (default: refusals). It sees each failed attempt. */
  isFinal?: (error: unknown, endpoint: Endpoint) => boolean;
}

interface HedgedPlan<T> extends CallPlan<T> {
  roundTripMs: number;
  hedgeDelayMs: number;
  attempt: (scope: Scope, endpoint: Endpoint, onProgress: (byteCount: number) => void) => Promise<T>;
  getHealth: (endpoint: Endpoint) => NodeHealth;
  onSilence: (endpoint: Endpoint) => void;
  replicas?: ReplicaPlan | undefined;
}

/** What a read or a write adds to its call. */
export interface ReplicaPlan {
  budget: DialBudget;
  isOverloaded: () => boolean;
  /** Returns until when a live node keeps the call that began at `startedAt` from dialing `target`. */
  getDeferralEnd: (target: Endpoint, startedAt: number) => number;
  provider: Provider;
  needsDial: (endpoint: Endpoint) => boolean;
  onOverload: (refusal: unknown) => void;
}

/** One node of a call. A `late` attempt goes on, but needs a replacement. */
interface Target {
  endpoint: Endpoint;
  state: "unstarted" | "running" | "late" | "failed" | "refused" | "succeeded";
  error?: unknown;
  /** The scope of the latest attempt. */
  scope?: Scope;
  retryAt: number;
  startedAt: number;
  /** When the attempt is late, unless its node answers other calls. */
  dueAt: number;
  /** When the attempt is late despite its progress. */
  maxDueAt: number;
}

function computeBackoff(baseMs: number): number {
  return Math.min(Math.max(baseMs, MIN_BACKOFF_MS), MAX_BACKOFF_MS) * (0.5 + Math.random());
}

/**
 * Tries nodes in order until enough of them succeed. It replaces each attempt that fails or is late,
 * cancels none before the end, and retries a node with backoff unless it refused.
 */
export class HedgedCall<T> {
  readonly #targets: Target[];
  readonly #neededCount: number;
  readonly #results: T[] = [];
  readonly #startedAt = performance.now();
  #lastError: unknown;
  #overloadCount = 0;
  #firstOverloadAt = 0;
  #pausedUntil = 0;
  /** Says that a refusal for overload has named a retry time. */
  #hasRetryTime = false;
  /** No attempt at an unconnected node starts earlier. */
  #firstDialAt = 0;
  #lastRefusalAt = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** Is undefined once the call has ended. */
  #finish: (() => void) | undefined;

  constructor(
    private readonly scope: Scope,
    private readonly plan: HedgedPlan<T>,
  ) {
    this.#targets = plan.endpoints.map((endpoint) => ({ endpoint, state: "unstarted", retryAt: 0, startedAt: 0, dueAt: 0, maxDueAt: 0 }));
    this.#neededCount = plan.neededCount ?? 1;
  }

  /** Returns at least `neededCount` results. The caller then cancels the scope, and with it the other attempts. */
  async run(): Promise<T[]> {
    const finished = new Promise<void>((resolve) => (this.#finish = resolve));
    this.#advance();
    const error = await this.scope.wait(finished).then(
      () => this.#selectRefusal(),
      (reason: unknown) => this.#addLastError(reason),
    );
    this.#finish = undefined;
    clearTimeout(this.#timer);
    if (this.#results.length < this.#neededCount) throw error;
    return [...this.#results];
  }

  #listTargets(...states: Target["state"][]): Target[] {
    return this.#targets.filter(({ state }) => states.includes(state));
  }

  /** Returns the refusal with the most frequent status, so that one misconfigured proxy does not decide the error. */
  #selectRefusal(): unknown {
    const errors = this.#listTargets("refused").map(({ error }) => error);
    const countEqual = (error: unknown) => errors.filter((other) => getHttpStatus(other) === getHttpStatus(error)).length;
    return (
      errors.sort((first, second) => countEqual(second) - countEqual(first))[0] ??
      new TallyrodError("unavailable", "no node is left to try")
    );
  }

  #addLastError(reason: unknown): unknown {
    if (!this.#lastError || !hasCode(reason, "unavailable")) return reason;
    return new TallyrodError("unavailable", `${reason.message}; last error: ${describeError(this.#lastError)}`, {
      cause: reason.cause ?? this.#lastError,
    });
  }

  /** Keeps as many attempts running and not late as results are missing. */
  #advance(): void {
    clearTimeout(this.#timer);
    if (!this.#finish || this.scope.signal.aborted) return;
    const now = performance.now();
    const wakeTimes = this.#listTargets("running")
      .map((target) => this.#updateLateness(target, now))
      .filter((time) => time > now);
    const timelyCount = wakeTimes.length;
    const missingCount = Math.max(this.#neededCount - this.#results.length, 1);
    if (this.#targets.length - this.#listTargets("succeeded", "refused").length < missingCount) return this.#finish();
    const isHedgingToAll = this.plan.hedgesToAll && this.#targets[this.#neededCount]?.state !== "unstarted";
    if (timelyCount < missingCount || isHedgingToAll) {
      const getStartTime = (target: Target) => Math.max(target.retryAt, this.#getDialTime(target, now));
      const [candidate] = this.#listTargets("unstarted", "failed").sort((first, second) => getStartTime(first) - getStartTime(second));
      const hasUnstarted = this.#listTargets("unstarted").length > 0;
      if (this.plan.replicas && hasUnstarted) wakeTimes.push(now + BUDGET_POLL_INTERVAL_MS);
      if (2 * this.#listTargets("refused").length > this.#targets.length && timelyCount === 0 && !hasUnstarted) {
        if (now >= this.#lastRefusalAt + REFUSAL_TIMEOUT_MS) return this.#finish();
        wakeTimes.push(this.#lastRefusalAt + REFUSAL_TIMEOUT_MS);
      }
      if (candidate) {
        // The budget already spaces the dials. With the pauses between them too, a call would time out before it reached the last replica.
        const skipsPause = !this.#hasRetryTime && candidate.state === "unstarted" && this.plan.replicas?.needsDial(candidate.endpoint);
        const startAt = Math.max(getStartTime(candidate), skipsPause ? 0 : this.#pausedUntil);
        if (startAt <= now) return this.#startAttempt(candidate, now);
        wakeTimes.push(startAt);
      }
    }
    if (wakeTimes.length > 0) this.#timer = setTimeout(() => this.#advance(), Math.ceil(Math.min(...wakeTimes) - now));
  }

  /** Returns when `target` is late, and marks it if that time has come. */
  #updateLateness(target: Target, now: number): number {
    const silentAt = this.plan.getHealth(target.endpoint).answeredAt + MIN_HEDGE_MARGIN_MS;
    const mayContinue = this.plan.replicas ?? this.#listTargets("running", "late").length >= (this.plan.witnessCount ?? Infinity);
    let dueAt = Math.min(target.dueAt, mayContinue ? Infinity : target.maxDueAt);
    if (!this.plan.hedgesToAll) dueAt = Math.max(dueAt, Math.min(silentAt, target.startedAt + MAX_BUSY_WAIT_MS));
    const lateAt = Math.min(dueAt, target.startedAt + (this.plan.maxHedgeDelayMs ?? Infinity));
    if (now >= lateAt) target.state = "late";
    if (now >= Math.max(lateAt, silentAt)) this.plan.onSilence(target.endpoint);
    return lateAt;
  }

  /** Returns the time before which `target` may not be dialed, or 0. The first attempt is free. */
  #getDialTime({ endpoint, state }: Target, now: number): number {
    const { replicas, getHealth } = this.plan;
    // A hedge adds to an overload even on an open connection.
    const hedgeAt = replicas?.isOverloaded() && this.#listTargets("running", "late").length > 0 ? this.#startedAt + SLOW_DIAL_DELAY_MS : 0;
    if (hedgeAt > now) return hedgeAt;
    if (this.#targets[0]?.state === "unstarted") return 0;
    const needsDial = replicas?.needsDial(endpoint) ?? !getHealth(endpoint).isConnected(now);
    const isHedge = this.#listTargets("running", "late").length > 0;
    const dialAt = Math.max(
      replicas ? getHealth(endpoint).redialAt : 0,
      needsDial && state === "unstarted" ? this.#firstDialAt : 0,
      needsDial && replicas ? replicas.getDeferralEnd(endpoint, this.#startedAt) : 0,
      needsDial && replicas
        ? replicas.budget.getDialTime(getHealth(endpoint), this.#startedAt, isHedge, isFallback(replicas.provider, endpoint))
        : 0,
    );
    return dialAt > now ? dialAt : 0;
  }

  #startAttempt(target: Target, now: number): void {
    const { attempt, getHealth, hedgeDelayMs, holdMs = 0, roundTripMs, replicas } = this.plan;
    if (this.#targets[0]?.state !== "unstarted" && replicas?.needsDial(target.endpoint))
      replicas.budget.spend(getHealth(target.endpoint), replicas.provider, target.endpoint);
    const delayMs = hedgeDelayMs + holdMs;
    const dueAt = now + delayMs + (getHealth(target.endpoint).isConnected(now) ? 0 : HANDSHAKE_ROUND_TRIPS * roundTripMs);
    // The delays double, so that a slow link carries few copies.
    Object.assign(target, { state: "running", startedAt: now, dueAt, maxDueAt: dueAt + Math.max(MIN_TRANSFER_MS, now - this.#startedAt) });
    const recordProgress = (byteCount: number) => {
      if (!this.plan.hedgesToAll) target.dueAt = Math.min(performance.now() + delayMs, dueAt + byteCount * MAX_DOWNLOAD_MS_PER_BYTE);
    };
    this.scope
      .run((scope) => attempt((target.scope = scope), target.endpoint, recordProgress))
      .then(
        (result) => this.#recordSuccess(target, result),
        (error: unknown) => this.#recordFailure(target, error),
      );
    this.#advance();
  }

  /** Ends the hedges of `target` that still need a handshake, because its node is alive. */
  #cancelHedgedDials(target: Target, { budget, provider }: ReplicaPlan): void {
    for (const { startedAt, endpoint, scope } of this.#listTargets("running", "late")) {
      if (startedAt <= target.startedAt || this.plan.getHealth(endpoint).isConnected(performance.now())) continue;
      scope?.cancel(FINISHED);
      if (provider.edges.length > 0) budget.recordUnneededDial();
    }
  }

  #recordSuccess(target: Target, result: T): void {
    const { replicas } = this.plan;
    if (target.state === "late" && replicas) {
      replicas.budget.recordSlowAnswer();
      this.#cancelHedgedDials(target, replicas);
    }
    target.state = "succeeded";
    if (this.#results.push(result) >= this.#neededCount && (this.plan.isComplete?.(this.#results) ?? true)) this.#finish?.();
    else this.#advance();
  }

  #recordFailure(target: Target, error: unknown): void {
    if (this.scope.signal.aborted) return;
    const now = performance.now();
    if (error !== FINISHED) target.error = this.#lastError = error;
    target.state = (this.plan.isFinal?.(error, target.endpoint) ?? hasCode(error, "refused")) ? "refused" : "failed";
    if (target.state === "refused") {
      this.#lastRefusalAt = now;
    } else if (getHttpStatus(error) === OVERLOADED_STATUS) {
      this.#recordOverload(target, now);
    } else {
      target.retryAt = now + computeBackoff((now - this.#startedAt) / 4);
    }
    const retryAfterMs = getRetryAfterMs(error);
    if (retryAfterMs > 0) target.retryAt = Math.max(target.retryAt, now + retryAfterMs * (1 + Math.random() / 2));
    this.#advance();
  }

  /**
   * Lets one other node be tried at once. After that the whole call backs off, so the nodes' number does not multiply the overload.
   * A refusal with a retry time comes from a live node and not from a proxy's rate limit, so that other node must already be connected.
   */
  #recordOverload(target: Target, now: number): void {
    const { replicas, hedgesToAll, maxHedgeDelayMs = Infinity } = this.plan;
    const retryAfterMs = getRetryAfterMs(target.error);
    if (++this.#overloadCount === 1) this.#firstOverloadAt = now;
    target.retryAt = now + computeBackoff(now - this.#firstOverloadAt);
    if (this.#overloadCount > 1) this.#pausedUntil = Math.max(target.retryAt, now + retryAfterMs);
    replicas?.onOverload(target.error);
    if (replicas && retryAfterMs > 0) {
      this.#firstDialAt = this.#firstOverloadAt + MAX_OVERLOAD_WAIT_MS;
      this.#hasRetryTime = true;
      replicas.budget.recordSlowAnswer();
      this.#cancelHedgedDials(target, replicas);
    } else if (this.#neededCount === 1 && !hedgesToAll && (retryAfterMs > 0 || this.#overloadCount > 1)) {
      this.#firstDialAt = Math.max(this.#firstDialAt, this.#firstOverloadAt + Math.min(MAX_BACKOFF_MS, maxHedgeDelayMs));
    }
  }
}
