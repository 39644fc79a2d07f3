import { runDetached, type Scope } from "../concurrency/scope.js";
import { hasCode, TallyrodError } from "../errors.js";
import { generateRandomHex, type Hex } from "../protocol/bytes.js";
import { getElement, isFulfilled } from "../protocol/check.js";
import type { Endpoint } from "../protocol/configuration.js";
import { getHttpStatus, OVERLOADED_STATUS } from "../routing/status-error.js";
import type { MemberLoad } from "./member-load.js";

/** How long a call that has its response waits for the provider, besides the round trips. A relay answers within 600 ms. */
const URGENT_HEDGE_DELAY_MS = 750;
/**
 * Bounds that time. It is also the turn of each later relay in a search for replaced nodes without
 * a valid status: that must end within one call, because the process may not make another.
 */
const HEDGE_DELAY_MS = 1500;
/** The provider's turn in that search. */
const BACKGROUND_HEDGE_DELAY_MS = 3000;
/** While the status is valid, the provider's turn outlasts a short stall of any role. A jitter is the largest random addition. */
const VALID_HEDGE_DELAY_MS = 4000;
const VALID_HEDGE_JITTER_MS = 2000;
/** Otherwise the f + 1 aggregators share this, and a validator's relay has as long as one. If all are silent, a call still has time for the quorum. */
const MEMBERS_DELAY_MS = 3000;
const MEMBERS_JITTER_MS = 300;
/** A busy relay is asked again after one to two retry delays. Those double up to the maximum, from the minimum in an urgent check. */
const MIN_RETRY_DELAY_MS = 250;
const BACKGROUND_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 2000;
/** While the members are overloaded, each retry has this delay, and the last aggregator and the validator one to two of this fraction of an epoch. */
const OVERLOAD_RETRY_DELAY_MS = 6000;
const OVERLOAD_TURN_FRACTION = 1 / 4;
/** While the auditors are congested, so many validators' relays have that turn in succession, before a quorum is asked. */
const MAX_VALIDATOR_RELAYS = 3;
/** A deferred check is not repeated within this fraction of an epoch, unless the status expires. */
const DEFERRAL_FRACTION = 1 / 3;
const UNAVAILABLE_STATUS = 503;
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

/** Ends a check that the provider has failed, if the status is still valid and the members are overloaded. It does not count either. */
const DEFERRED = new TallyrodError("unavailable", "the provider relays no status, and the aggregators are slow");
const RELAY_TIMEOUT = new TallyrodError("unavailable", "the relay has not answered in time");

/** Reports whether a relay that has failed with `error` is reachable, and may answer a repeated request. */
export function isRelayBusy(error: unknown): boolean {
  return [OVERLOADED_STATUS, UNAVAILABLE_STATUS].includes(getHttpStatus(error));
}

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
  /** Reports whether the first aggregator needs no dial. */
  isMemberConnected: () => boolean;
  getMemberLoad: () => MemberLoad;
  /** Returns a validator in the order of `queryValidators`. Its relay costs one dial instead of a quorum's. */
  getValidator: (index: number) => Endpoint;
  /** Returns the lag of the status in milliseconds. */
  queryRelay: (scope: Scope, relay: Endpoint, nonce: Hex) => Promise<number>;
  /** With `isSearch`, no response waits for it, so it ends once no validator has been reachable. */
  queryValidators: (scope: Scope, timeoutMs: number, isSearch: boolean) => Promise<void>;
}

/** One search for the log's final status. */
class Check {
  readonly jitter = Math.random();
  /** When the check failed, or else when it sent the request that succeeded, because a relay can hold back a response. */
  resultAt = Date.now();
  isFinished = false;
  /** Until a caller waits, the check asks only the provider. */
  isAwaited = false;
  /** A response waits for the check. */
  isUrgent = false;
  /** A response waits for the check or has made it a renewal. Otherwise it only searches for replaced nodes. */
  isNeeded = false;
  isDeferred = false;
  /** Is called when a response needs the check. */
  onNeeded: (() => void) | undefined;
  /** Sends the provider one further request, unless its turn runs and it has the first. */
  repeatProviderRequest: (() => void) | undefined;
  /** The check searches for replaced nodes without a valid status. */
  hasShortTurns = false;
  /** Is called when a caller no longer waits for the provider alone. */
  endProviderTurn: (() => void) | undefined;
  /** Repeats the request if the client has moved to another edge or server. */
  followProvider: (() => void) | undefined;
  readonly result: Promise<void>;

  constructor(run: (check: Check) => Promise<void>) {
    this.result = run(this).finally(() => (this.isFinished = true));
    runDetached(this.result);
  }

  markNeeded(): this {
    // The response shows that the provider has returned, so a search asks it again before any further node is dialed.
    if (this.isAwaited && !this.isNeeded && !this.isFinished) this.repeatProviderRequest?.();
    this.onNeeded?.();
    this.isNeeded = true;
    return this;
  }

  waitForResult(hedgeDelayMs = VALID_HEDGE_DELAY_MS + this.jitter * VALID_HEDGE_JITTER_MS): Promise<void> {
    this.isAwaited = true;
    this.followProvider?.();
    const timer = setTimeout(() => this.endProviderTurn?.(), hedgeDelayMs);
    return this.result.finally(() => clearTimeout(timer));
  }
}

/** The wall clock, unlike `performance.now`, advances while a device sleeps. */
const getAgeMs = (time: number) => Math.abs(Date.now() - time);

/**
 * Decides when the client checks the log's final status, and whom it asks: its provider, then f + 1 aggregators, one validator's
 * relay, and last a quorum of validators. Relays cannot forge or replay an answer, so they can only delay a check.
 * Each further source costs a handshake, so a relay that is busy keeps its turn and is asked again, until any source has answered.
 */
export class StatusChecker {
  #latest: Check | undefined;
  #checkedAt = -Infinity;
  #renewalFraction = 0;
  /** An epoch, minus the lag of the status. */
  #validityMs = 0;
  /** When an aggregator last answered that the validators do not sign. */
  #outageReportedAt = -Infinity;
  /** After every source has failed, a check that is not urgent asks only the provider for `#backoffMs`. */
  #backoffStartedAt = 0;
  #backoffMs = 0;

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
    // The result of an urgent check decides whether an unconfirmed response reaches the application, so it is never deferred.
    if (isUrgent && this.#latest?.isDeferred) this.#latest = undefined;
    const check = this.#startCheck();
    check.isUrgent ||= isUrgent;
    if (isUrgent) return check.markNeeded().waitForResult(Math.min(this.sources.extendTimeout(URGENT_HEDGE_DELAY_MS), HEDGE_DELAY_MS));
    // In an outage of all nodes, the dials of every session would await their return.
    if (getAgeMs(this.#backoffStartedAt) < this.#backoffMs) return check.result;
    if (!this.isExpired) return check.waitForResult();
    check.hasShortTurns ||= !check.isUrgent;
    return check.waitForResult(BACKGROUND_HEDGE_DELAY_MS);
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
    const renewal = (this.isExpired ? this.check(true) : this.#startCheck().markNeeded().waitForResult()).catch((error: unknown) => {
      if (error === REFUSED || error === DEFERRED) throw error as Error;
      [this.#checkedAt, this.#renewalFraction, this.#validityMs] = [Date.now(), FAILED_RENEWAL_FRACTION, this.sources.epochMs];
    });
    runDetached(renewal);
    if (this.isExpired) await scope.wait(renewal);
  }

  #startCheck(): Check {
    const latest = this.#latest;
    const reuseMs = !latest?.isDeferred ? this.sources.reuseMs : this.isExpired ? 0 : this.sources.epochMs * DEFERRAL_FRACTION;
    if (latest && (!latest.isFinished || getAgeMs(latest.resultAt) < reuseMs)) return latest;
    return (this.#latest = new Check((check) => this.sources.scope.run((scope) => this.#runCheck(scope, check))));
  }

  async #runCheck(scope: Scope, check: Check): Promise<void> {
    const { sources } = this;
    const { epochMs } = sources;
    let [validityMs, notSignedCount, hasProviderFailed] = [epochMs, 0, false];
    let markProven: (isProven: true) => void;
    let endTurn: (isProven: false) => void;
    const proven = new Promise<true>((resolve) => (markProven = resolve));
    /** The first request to each relay. Retries do not prolong a check that has failed. */
    const requests: Promise<void>[] = [];
    /** Those whose relays the check asks. Only the last is asked again. */
    const validators: Endpoint[] = [];
    const sendRequest = async (relay: Endpoint) => {
      // Each request has its own nonce. With that of the check's start, a late source would prove an old status.
      const sentAt = Date.now();
      const query = (request: Scope) =>
        sources.queryRelay(request, relay, generateRandomHex(32)).catch((error: unknown) => {
          throw request.signal.aborted ? RELAY_TIMEOUT : error;
        });
      const lagMs = await scope.run(query, { timeoutMs: RELAY_TIMEOUT_MS });
      // Timeouts stop while a device sleeps, so a relay can deliver a status from before a sleep of any duration.
      if (getAgeMs(sentAt) >= epochMs - lagMs) throw new Error("the relayed status is over an epoch old");
      [check.resultAt, validityMs] = [sentAt, epochMs - lagMs];
      markProven(true);
    };
    const isOverloaded = () => sources.getMemberLoad() === "overloaded";
    // In an outage of all nodes every session searches for replaced ones, so it reaches one validator at a random time, and a quorum only at the expiry.
    const isDeferrable = () => !check.isNeeded && !this.isExpired;
    const mayAnswerLater = (error: unknown, relay?: Endpoint) => {
      const isProvider = !relay;
      // The provider may be restarting, and an overloaded member drops packets.
      const mayReturn =
        hasCode(error, "unavailable") && (isProvider ? !check.isUrgent && !this.isExpired : !validators.includes(relay) && isOverloaded());
      if (error !== NOT_SIGNED) return mayReturn || error === RELAY_TIMEOUT || isRelayBusy(error);
      // One such answer may come from a relay that is short of CPU.
      if (++notSignedCount === 1 || isProvider || !check.isNeeded) return true;
      this.#outageReportedAt = Date.now();
      return false;
    };
    /** Asks `relay`, or else the provider. `isLate` selects the last aggregator and the validator. */
    const askRelay = (relay?: Endpoint, isLate = false) => {
      const send = () => sendRequest(relay ?? sources.getProvider());
      const first = send();
      requests.push(first);
      const repeatAfterFailure = (request: Promise<void>, delayMs: number): Promise<void> =>
        request.catch(async (error: unknown) => {
          hasProviderFailed ||= !relay;
          const isRepeated = check.isAwaited && mayAnswerLater(error, relay);
          const keepsTurn = isRepeated
            ? relay || !(sources.isMemberConnected() || isOverloaded())
            : isLate && isDeferrable() && hasCode(error, "unavailable");
          if (first === requests.at(-1) && !keepsTurn) endTurn(false);
          if (!isRepeated) return;
          if (!check.isUrgent) delayMs = Math.max(delayMs, BACKGROUND_RETRY_DELAY_MS);
          await scope.sleep((1 + check.jitter) * (isOverloaded() ? OVERLOAD_RETRY_DELAY_MS : delayMs));
          if (relay && validators.includes(relay) && relay !== validators.at(-1)) return;
          return repeatAfterFailure(send(), Math.min(2 * delayMs, MAX_RETRY_DELAY_MS));
        });
      runDetached(repeatAfterFailure(first, MIN_RETRY_DELAY_MS));
    };
    const runTurn = (relay?: Endpoint, isLate?: boolean, turnMs = 0, spareMs = 0) =>
      scope.run((turn) => {
        const ended = new Promise<false>((resolve) => (endTurn = resolve));
        const endAfter = (delayMs: number) => runDetached(turn.sleep(delayMs).then(() => endTurn(false)));
        if (relay) endAfter(turnMs + spareMs);
        check.onNeeded = () => relay && !check.isNeeded && endAfter(turnMs);
        askRelay(relay, isLate);
        return turn.wait(Promise.race([proven, ended]));
      });

    const provider = sources.getProvider();
    check.endProviderTurn = () => endTurn(false);
    check.repeatProviderRequest = () => {
      if (hasProviderFailed || !check.endProviderTurn) runDetached(sendRequest(sources.getProvider()));
    };
    check.followProvider = () => {
      if (requests.length === 1 && sources.getProvider().url !== provider.url) askRelay();
    };
    let isProven = await runTurn();
    check.endProviderTurn = check.followProvider = undefined;
    if (!isProven && !check.isAwaited) {
      this.#latest = undefined; // The next check asks the replica that has answered the call.
      return requests[0];
    }
    const load = sources.getMemberLoad();
    if (!isProven && load === "overloaded" && !check.isUrgent && !this.isExpired) {
      [check.isDeferred, check.resultAt] = [true, Date.now()];
      throw DEFERRED;
    }
    validators.push(sources.getValidator(0));
    const relays = [...sources.listAggregators(), ...validators];
    // In a withholding or after an outage of all nodes, every session gets this far. A quorum for each would stall the ledger.
    // A response that began its check without an overload must outlast an outage of the ledger within its call.
    const isCongested = () => load === "overloaded" || (!check.isNeeded && (isOverloaded() || notSignedCount > 1));
    let turnMs = (MEMBERS_DELAY_MS + check.jitter * MEMBERS_JITTER_MS) / (relays.length - 1);
    if (load === "overloaded") turnMs *= 3;
    else if (check.hasShortTurns || (load === "silent" && this.isExpired)) turnMs = HEDGE_DELAY_MS;
    for (const [index, relay] of relays.entries()) {
      // Checks are frequent in an outage of the ledger, so they skip the relays for an epoch after one has reported it.
      if (isProven || getAgeMs(this.#outageReportedAt) < epochMs) break;
      // One of the first f may feign the overload, so only the last has a long turn. The validator's relay has one too.
      if (load === "overloaded" && index >= relays.length - 2) turnMs = (1 + check.jitter) * OVERLOAD_TURN_FRACTION * epochMs;
      // Overloaded aggregators are silent for all sessions at once, so those reach the validators at a random time before their status expires.
      const [laterCount, remainingMs] = [relays.length - 1 - index, Math.max(this.#validityMs - getAgeMs(this.#checkedAt) - turnMs, 0)];
      const spareMs =
        laterCount === 1 && !check.isUrgent
          ? check.jitter * Math.min(remainingMs, epochMs / 2)
          : !laterCount && isDeferrable()
            ? remainingMs
            : 0;
      const overloadMs = !laterCount && isCongested() ? (1 + check.jitter) * OVERLOAD_TURN_FRACTION * epochMs - turnMs : 0;
      isProven = await runTurn(relay, laterCount <= 1, turnMs, Math.max(spareMs, overloadMs));
      if (!laterCount && isCongested() && validators.length < MAX_VALIDATOR_RELAYS) {
        validators.push(sources.getValidator(validators.length));
        relays.push(getElement(validators, -1));
      }
    }
    if (!isProven) {
      check.resultAt = Date.now();
      const proof = sources.queryValidators(scope, sources.extendTimeout(VALIDATOR_TIMEOUT_MS), !check.isNeeded);
      if (!(await Promise.race([proven, isFulfilled(Promise.any([...requests, proof]))]))) {
        check.resultAt = this.#backoffStartedAt = Date.now();
        this.#backoffMs = ((1 + check.jitter) * epochMs) / 2;
        return proof;
      }
    }
    [this.#checkedAt, this.#renewalFraction, this.#validityMs, this.#backoffMs] = [check.resultAt, RENEWAL_FRACTION, validityMs, 0];
  }
}
