import { runDetached, type Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import { generateRandomHex, type Hex } from "../protocol/bytes.js";
import { isFulfilled } from "../protocol/check.js";
import type { Endpoint } from "../protocol/configuration.js";

/** How long a call that has its response waits for the provider, besides the round trips. A relay answers within 600 ms. */
const URGENT_HEDGE_DELAY_MS = 750;
/** Bounds that time, and is the time for which an aggregator may be silent. */
const HEDGE_DELAY_MS = 1500;
/** Applies to the provider otherwise, so that its stall does not move its sessions to the other nodes. */
const BACKGROUND_HEDGE_DELAY_MS = 3000;
const VALIDATOR_TIMEOUT_MS = 2000;
/** Bounds the age of a status that a relay has held back. */
const RELAY_TIMEOUT_MS = 4000;
// A client in use repeats its check after these fractions of an epoch, so that no call waits for it.
const RENEWAL_FRACTION = 1 / 2;
const FAILED_RENEWAL_FRACTION = 1 / 8;

/** A relay's answer that too few validators have signed for it. */
export const NOT_SIGNED = new Error("too few validators signed the log's status for the relay");

/** The validators run, but are too overloaded to prove the status. Anyone can cause that, so it is no outage of the ledger. */
export const REFUSED = new TallyrodError("unavailable", "the validators are too overloaded to prove the log's status");

/** The requests of a check. Each adopts the status that it proves, or fails. */
export interface StatusSources {
  /** Ends when the client has closed. */
  scope: Scope;
  epochMs: number;
  /** How long a result is reused. */
  reuseMs: number;
  extendTimeout: (timeoutMs: number) => number;
  /** Returns the edge or server to which the client is connected. */
  getProvider: () => Endpoint;
  /** Returns enough aggregators to include an honest one. */
  listAggregators: () => Endpoint[];
  /** Returns the lag of the status in milliseconds. */
  queryRelay: (scope: Scope, relay: Endpoint, nonce: Hex) => Promise<number>;
  queryValidators: (scope: Scope, timeoutMs: number) => Promise<void>;
}

/** One search for the log's final status. */
class Check {
  readonly nonce = generateRandomHex(32);
  /** When the check failed, or else when it chose its nonce, because a relay can hold back a response. */
  resultAt = Date.now();
  isFinished = false;
  /** Until a caller waits, the check asks only the provider. */
  isAwaited = false;
  /** Is called when a caller no longer waits for the provider alone. */
  endProviderTurn: (() => void) | undefined;
  /** Repeats the request if the client has moved to another edge or server. */
  followProvider: (() => void) | undefined;
  readonly result: Promise<void>;

  constructor(run: (check: Check) => Promise<void>) {
    this.result = run(this).finally(() => (this.isFinished = true));
    runDetached(this.result);
  }

  waitForResult(hedgeDelayMs: number): Promise<void> {
    this.isAwaited = true;
    this.followProvider?.();
    const timer = setTimeout(() => this.endProviderTurn?.(), hedgeDelayMs);
    return this.result.finally(() => clearTimeout(timer));
  }
}

/** The wall clock, unlike `performance.now`, advances while a device sleeps. */
const getAgeMs = (time: number) => Math.abs(Date.now() - time);

/**
 * Decides when the client checks the log's final status, and whom it asks: its provider, then aggregators, and last the validators.
 * Relays cannot forge or replay an answer, so they can only delay a check.
 */
export class StatusChecker {
  #latest: Check | undefined;
  #checkedAt = -Infinity;
  #renewalFraction = 0;
  /** An epoch, minus the lag of the status. */
  #validityMs = 0;
  /** When an aggregator last answered that the validators do not sign. */
  #outageReportedAt = -Infinity;

  constructor(private readonly sources: StatusSources) {}

  /** Whether {@link waitUntilRecent} would wait. */
  get isExpired(): boolean {
    return getAgeMs(this.#checkedAt) >= this.#validityMs;
  }

  /** Asks the provider for the status that the caller's response will need. A slow provider sends no such check to the aggregators. */
  prefetch(): void {
    if (this.isExpired) this.#startCheck();
  }

  /** Returns the result of the running check, of one that has just finished, or else of a new one. `isUrgent` says that a response waits for it. */
  check(isUrgent: boolean): Promise<void> {
    const urgentDelayMs = Math.min(this.sources.extendTimeout(URGENT_HEDGE_DELAY_MS), HEDGE_DELAY_MS);
    return this.#startCheck().waitForResult(isUrgent ? urgentDelayMs : BACKGROUND_HEDGE_DELAY_MS);
  }

  /** Keeps the latest result from being reused, because a later status is known to exist. */
  discardResult(): void {
    if (this.#latest?.isFinished) this.#latest = undefined;
  }

  /**
   * Returns once the status is less than an epoch old. After that time, replaced aggregators may all be faulty.
   * A check that fails counts, because calls must go on through an outage of the ledger, unless it fails with {@link REFUSED}.
   * The caller has just received a response, so it is not offline.
   */
  async waitUntilRecent(scope: Scope): Promise<void> {
    if (getAgeMs(this.#checkedAt) < this.#renewalFraction * this.#validityMs) return;
    const renewal = this.check(this.isExpired).catch((error: unknown) => {
      if (error === REFUSED) throw REFUSED;
      [this.#checkedAt, this.#renewalFraction, this.#validityMs] = [Date.now(), FAILED_RENEWAL_FRACTION, this.sources.epochMs];
    });
    runDetached(renewal);
    if (this.isExpired) await scope.wait(renewal);
  }

  #startCheck(): Check {
    const latest = this.#latest;
    if (latest && (!latest.isFinished || getAgeMs(latest.resultAt) < this.sources.reuseMs)) return latest;
    return (this.#latest = new Check((check) => this.sources.scope.run((scope) => this.#runCheck(scope, check))));
  }

  async #runCheck(scope: Scope, check: Check): Promise<void> {
    const { sources } = this;
    let validityMs = sources.epochMs;
    const askRelay = async (relay: Endpoint) => {
      const lagMs = await scope.run((request) => sources.queryRelay(request, relay, check.nonce), { timeoutMs: RELAY_TIMEOUT_MS });
      // Timeouts stop while a device sleeps, so a relay can deliver a status from before a sleep of any duration.
      if (getAgeMs(check.resultAt) >= sources.epochMs - lagMs) throw new Error("the relayed status is over an epoch old");
      validityMs = sources.epochMs - lagMs;
    };
    const provider = sources.getProvider();
    const first = askRelay(provider);
    const requests = [first];
    let isProven = await new Promise<boolean>((resolve) => {
      const watchRequest = (request: Promise<void>) =>
        void request.then(
          () => resolve(true),
          () => request === requests.at(-1) && resolve(false),
        );
      watchRequest(first);
      check.endProviderTurn = () => resolve(false);
      check.followProvider = () => {
        if (requests.length > 1 || sources.getProvider().url === provider.url) return;
        const repeated = askRelay(sources.getProvider());
        requests.push(repeated);
        watchRequest(repeated);
      };
    });
    check.followProvider = undefined;
    if (!isProven && !check.isAwaited) {
      this.#latest = undefined; // The next check asks the replica that has answered the call.
      return first;
    }
    for (const aggregator of sources.listAggregators()) {
      // Checks are frequent in an outage of the ledger, so they skip the aggregators for an epoch after one has reported it.
      if (isProven || getAgeMs(this.#outageReportedAt) < sources.epochMs) break;
      const request = askRelay(aggregator).catch((error: unknown) => {
        if (error === NOT_SIGNED) this.#outageReportedAt = Date.now();
        throw error;
      });
      requests.push(request);
      runDetached(request); // A canceled scope does not observe it.
      isProven = await scope.run((wait) =>
        Promise.race([isFulfilled(request), isFulfilled(Promise.any(requests)), wait.sleep(HEDGE_DELAY_MS).then(() => false)]),
      );
    }
    if (!isProven) {
      const proof = sources.queryValidators(scope, sources.extendTimeout(VALIDATOR_TIMEOUT_MS));
      if (!(await isFulfilled(Promise.any([...requests, proof])))) {
        check.resultAt = Date.now();
        return proof;
      }
    }
    [this.#checkedAt, this.#renewalFraction, this.#validityMs] = [check.resultAt, RENEWAL_FRACTION, validityMs];
  }
}
