import { runDetached, type Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import type { Endpoint } from "../protocol/configuration.js";
import { getHttpStatus } from "../routing/status-error.js";
import { type Network, RELAY_TIMEOUT_MS } from "./network.js";
import { isRelayBusy } from "./status-checker.js";

// The times are in sixteenths of the attestation window, and are those of the Go SDK's RelaySchedule.
const MAX_STEP_MS = 500;
/** An urgent request has reached f + 1 members by then, and the first member has at least `MIN_MEMBER_STEPS`. */
const URGENT_STEPS = 7;
const MIN_MEMBER_STEPS = 3;
/** A provider that is busy keeps a deferrable request from dialing a member for one to two times this. */
const BUSY_PROVIDER_STEPS = 8;
/** The first f members then share one to one and a half times this, which includes the wait for a handshake. */
const MEMBER_STEPS = 8;
/** The delay after a busy answer starts at one step and doubles up to this, unless the members are overloaded. */
const MAX_RETRY_STEPS = 4;
const OVERLOAD_RETRY_STEPS = 8;

/** An attestation or a boundary query. */
export interface RelayedCall<T> {
  route: string;
  request: Uint8Array<ArrayBuffer>;
  /** How long the provider may be silent, besides the round trips. */
  providerTimeoutMs: number;
  /** The duration of `askMembers`. The last of f + 1 silent members has as long. */
  directTimeoutMs: number;
  /** No verdict waits for the request. */
  isDeferrable?: boolean;
  /** The request has receipts, which no relay takes, and no report carries them. */
  needsDirect?: () => boolean;
  /** Is called when the provider's relay is overloaded or lacks a quorum, which all sessions then experience. */
  onBusyRelay?: () => void;
  /** Is called if the request fails without the direct step while the members are overloaded. */
  onOverload?: () => void;
  /** Verifies the answer of a relay. If it throws, that relay has failed. */
  parse: (response: Uint8Array, scope: Scope) => Promise<T>;
  /** The direct step. */
  askMembers: (scope: Scope) => Promise<T>;
}

/**
 * Asks the provider's relay, then that of the member which gets the client's reports, and last the members directly. Those steps cost no
 * handshake, at most one, and two or more. No step ends an earlier one: a request stays pending, and a busy relay is asked again.
 *
 * The direct step needs a member that has answered or failed. A silent one may have the client's dial in its queue, which further dials
 * would lengthen, so the next member's relay follows it. f + 1 include an honest one, and no quorum is left without them.
 * Only receipts that no report carries take the direct step even then, because any f + 1 members can keep them.
 * While the members are overloaded, one that is busy or unreachable counts as silent, and a deferrable request goes to none unless the provider has failed for good.
 * Once the provider is busy, a deferrable request passes over such members at once, and ends with the last: its session must not stay for the outage.
 */
export function runRelayedCall<T>(network: Network, parent: Scope, call: RelayedCall<T>): Promise<T> {
  const { nodes, genesis } = network;
  const [startedAt, jitter, timeoutMs] = [performance.now(), Math.random(), parent.deadline?.remainingMs ?? Infinity];
  const getElapsedMs = () => performance.now() - startedAt;
  const stepMs = Math.min((genesis.ledger.windowBlocks * genesis.ledger.blockIntervalMs) / 16, MAX_STEP_MS);
  // The provider could otherwise inflate the round trip until an attestation misses its window.
  const providerTimeoutMs = Math.min(nodes.roundTrip.extendTimeout(call.providerTimeoutMs), call.providerTimeoutMs + RELAY_TIMEOUT_MS);
  const getDialTime = (sentAt: number) =>
    call.isDeferrable ? Math.min(sentAt + (2 + jitter) * providerTimeoutMs, (1 + jitter) * BUSY_PROVIDER_STEPS * stepMs, timeoutMs / 3) : 0;
  // The first member is asked at memberAt, or at dialAt if that needs a dial. The direct step may start at turnsEndAt.
  let [memberAt, dialAt, turnsEndAt] = [Math.min(providerTimeoutMs, timeoutMs / 3), getDialTime(0), timeoutMs / 2];
  let [hasMemberAnswer, hasBusyProvider] = [false as boolean, false];
  const passedMembers = new Set<Endpoint>();
  const isOverloaded = () => network.memberMonitor.load === "overloaded";
  let wake: ((value?: unknown) => void) | undefined;

  const askRelay = async (scope: Scope, member?: Endpoint): Promise<T> => {
    for (let retrySteps = 1; ; retrySteps = Math.min(2 * retrySteps, MAX_RETRY_STEPS)) {
      let hasResponse = false as boolean;
      try {
        const response = await nodes.callNode(scope, member ?? nodes.getCurrentServer(network.provider), call.route, call.request);
        hasResponse = true;
        return await call.parse(response, scope);
      } catch (error) {
        const isBusy = isRelayBusy(error);
        const isInvalid = !isBusy && (hasResponse || getHttpStatus(error) > 0);
        const retryDelayMs = (1 + jitter) * stepMs * (isOverloaded() ? OVERLOAD_RETRY_STEPS : retrySteps);
        hasBusyProvider ||= isBusy && !member;
        if (!member) [memberAt, dialAt] = [0, isBusy ? getDialTime(getElapsedMs() + retryDelayMs) : 0];
        else if (isInvalid || !isOverloaded()) {
          if (!isInvalid && call.isDeferrable && hasBusyProvider && !hasMemberAnswer) passedMembers.add(member);
          else [hasMemberAnswer, turnsEndAt] = [true, isBusy ? turnsEndAt : 0];
        }
        wake?.();
        if (!isBusy) throw error;
        if (!member) call.onBusyRelay?.();
        await scope.sleep(retryDelayMs);
      }
    }
  };
  const runSteps = async (scope: Scope, resolve: (result: T) => void): Promise<T> => {
    const waitUntil = async (getTime: () => number) => {
      while (getElapsedMs() < getTime())
        await scope.run((wait) => Promise.race([wait.sleep(getTime() - getElapsedMs()), new Promise((settle) => (wake = settle))]));
    };
    runDetached(askRelay(scope).then(resolve));
    await waitUntil(() => (network.isMemberConnected && !isOverloaded() ? memberAt : Math.max(memberAt, dialAt)));
    turnsEndAt = Math.min(
      turnsEndAt,
      call.isDeferrable
        ? getElapsedMs() + (1 + jitter / 2) * MEMBER_STEPS * stepMs
        : Math.max(URGENT_STEPS * stepMs, providerTimeoutMs + MIN_MEMBER_STEPS * stepMs),
    );
    const members = dialAt > 0 && isOverloaded() ? [] : network.listWitnesses();
    for (const [index, member] of members.entries()) {
      runDetached(askRelay(scope, member).then(resolve));
      const [now, remainingCount] = [getElapsedMs(), members.length - 1 - index];
      const silenceEndsAt = remainingCount
        ? now + (turnsEndAt - now) / remainingCount
        : Math.max(now, turnsEndAt) + Math.min(call.directTimeoutMs, timeoutMs / 3);
      if (remainingCount === 0 && call.needsDirect?.()) hasMemberAnswer = true;
      await waitUntil(() => (hasMemberAnswer ? turnsEndAt : passedMembers.has(member) ? (remainingCount ? dialAt : 0) : silenceEndsAt));
      if (hasMemberAnswer) return call.askMembers(scope);
    }
    // The members may have been replaced. A client that only opens and closes would never learn that unless it waited.
    const [known, check] = [network.configurations, network.checkStatusAfterFailure()];
    if (isOverloaded()) call.onOverload?.();
    else if (call.isDeferrable && network.isStatusExpired) await scope.wait(check);
    if (network.configurations !== known) return call.askMembers(scope);
    throw new TallyrodError("unavailable", "no aggregator relays the request");
  };
  return parent.run((scope) => new Promise<T>((resolve, reject) => void runSteps(scope, resolve).then(resolve, reject)));
}
