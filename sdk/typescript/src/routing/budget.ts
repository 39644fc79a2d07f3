import type { Endpoint } from "../protocol/configuration.js";
import { applyJitter, BUSY_MEMORY_MS, type NodeHealth, SLOW_DIAL_DELAY_MS } from "./health.js";
import { getHttpStatus, getRetryAfterMs, OVERLOADED_STATUS } from "./status-error.js";

/** A dial that brings no answer uses the budget for an interval in this range. Edges fail over by themselves, so with them it is the longest. */
const MIN_DIAL_INTERVAL_MS = 1500;
const MAX_DIAL_INTERVAL_MS = 4000;
/** After this many dials that were refused at once, the intervals let a call reach all other replicas in `REFUSAL_SWEEP_MS`. */
const PROMPT_REFUSAL_COUNT = 2;
const REFUSAL_SWEEP_MS = 6000;
/** With edges, each dial of a server that brings no answer doubles the time until the next, up to this. */
const MAX_FALLBACK_INTERVAL_MS = 16_000;
/** With edges, only this many dials in a row are refunded for getting no response. That spreads the handshakes after an outage. */
const MAX_REFUND_COUNT = 4;
/** The further ones use the budget for an interval that doubles from this to `MAX_DIAL_INTERVAL_MS`, less a random half. */
const MIN_REDIAL_INTERVAL_MS = 1000;
/** No first attempt dials a node that is down until this long after that interval. It exceeds the waiting calls' ranks. */
const REDIAL_MARGIN_MS = 500;
/** All edges together defer the dial of a server for this long, less a random quarter. The servers cannot take all their clients at once. */
const MAX_FALLBACK_BUSY_LIMIT_MS = 60_000;
/** A client that no node has answered dials a server after this, which is within the timeout of its first call. */
const FIRST_FALLBACK_BUSY_LIMIT_MS = 6000;
/** For this long after a replica has proved slow and not dead, a call dials another only after `SLOW_DIAL_DELAY_MS` of silence. */
export const SLOW_MEMORY_MS = 30_000;
const UNAVAILABLE_STATUS = 503;

/** The nodes of the provider. A client prefers `edges`, in their order. */
export interface Provider {
  edges: Endpoint[];
  servers: Endpoint[];
}

/** Reports whether `endpoint` is a server of a provider that has edges. */
export function isFallback({ edges }: Provider, endpoint: Endpoint): boolean {
  return edges.length > 0 && !edges.includes(endpoint);
}

/**
 * Covers every dial to the provider that a late or failed call causes, and allows one unanswered dial at a time. The handshakes
 * of every client with every replica would turn a stall into an overload (journal/provider-dial-budget.md).
 */
export class DialBudget {
  /** Until then, edges that name only retry times defer the dial of a server. */
  busyEndsAt = 0;
  /** The time of their latest retry time, unless one has answered since. */
  #edgeBusyAt = -Infinity;
  /** Those began with the client's first sign of life, and no server has named a retry time too. */
  #isFirstContact = false;
  /** The dial to `#node` has not started yet. */
  #isUnused = false;
  /** The dial to this node has the budget until `#spentUntil`. It is undefined after a refund. */
  #node: NodeHealth | undefined;
  #spentUntil = 0;
  #intervalMs = 0;
  /** Counts the dials since the latest success that were followed by another without a call in flight. */
  #refusalCount = 0;
  /** Counts the dials that got no response since the latest sign of life. `#isUnresolved` lets each count once. */
  #unreachableCount = 0;
  #isUnresolved = false;
  #hasEdges = false;
  /** A client with edges dials no server earlier. */
  #fallbackAt = 0;
  #fallbackIntervalMs = 0;
  /** The time of the latest answer or retry time of any node. */
  #aliveAt = -Infinity;
  #slowUntil = 0;
  /** Until then, a hedge of an edge waits for twice `SLOW_DIAL_DELAY_MS`. */
  #overloadedUntil = 0;

  /** Whether a client with edges has used up its refunds. */
  get isEveryNodeDown(): boolean {
    return this.#hasEdges && this.#unreachableCount > MAX_REFUND_COUNT;
  }

  /** Whether the client knows nothing of the provider yet. One that has found every node down expects the others to be busy too. */
  get #isNew(): boolean {
    return this.#aliveAt === -Infinity && !this.isEveryNodeDown;
  }

  /** Returns when a call that began at `startedAt` may dial `node`. An older call comes first, because it has passed more nodes. */
  getDialTime(node: NodeHealth, startedAt: number, isHedge: boolean, isFallbackDial: boolean): number {
    const rankMs = Math.max(Math.min(startedAt - this.#spentUntil, 0) + 2 * this.#intervalMs, 0) / 100;
    const turnMs = Math.max(node.unreachableAt - this.#spentUntil + 60_000, 0) / 200; // The nodes that are down take turns.
    // Answers to other calls defer the dial by at most one more delay.
    const silentSince = Math.min(Math.max(startedAt, this.#aliveAt), startedAt + SLOW_DIAL_DELAY_MS);
    return Math.max(
      this.#node ? this.#spentUntil + rankMs + turnMs : 0,
      isFallbackDial ? this.#fallbackAt : 0,
      isHedge && startedAt < this.#slowUntil ? silentSince + SLOW_DIAL_DELAY_MS : 0,
      isHedge && startedAt < this.#overloadedUntil ? startedAt + 2 * SLOW_DIAL_DELAY_MS : 0,
    );
  }

  /** Pays for a dial to `endpoint`, whose health is `node`. The interval doubles while the previous dial is unanswered too. */
  spend(node: NodeHealth, provider: Provider, endpoint: Endpoint): void {
    let intervalMs = MIN_DIAL_INTERVAL_MS;
    if (provider.edges.length > 0) intervalMs = MAX_DIAL_INTERVAL_MS;
    else if (this.#node?.callCount) intervalMs = Math.min(Math.max(2 * this.#intervalMs, intervalMs), MAX_DIAL_INTERVAL_MS);
    else if (this.#node && ++this.#refusalCount >= PROMPT_REFUSAL_COUNT)
      intervalMs = Math.min(intervalMs, REFUSAL_SWEEP_MS / provider.servers.length);
    [this.#node, this.#intervalMs, this.#spentUntil] = [node, intervalMs, performance.now() + applyJitter(intervalMs, 8)];
    [this.#isUnresolved, this.#isUnused, this.#hasEdges] = [true, true, provider.edges.length > 0];
    if (!isFallback(provider, endpoint)) return;
    this.#fallbackIntervalMs = Math.min(Math.max(2 * this.#fallbackIntervalMs, MAX_DIAL_INTERVAL_MS), MAX_FALLBACK_INTERVAL_MS);
    this.#fallbackAt = performance.now() + applyJitter(this.#fallbackIntervalMs, 2);
  }

  /** Reports whether a read or a write may go to `node` now. While every node is down, first attempts must not add to the budget's dials. */
  admitAttempt(node: NodeHealth): boolean {
    const isPaid = node === this.#node && this.#isUnused;
    this.#isUnused &&= !isPaid;
    const isDeferred = this.isEveryNodeDown && node.unreachableAt > -Infinity && performance.now() < this.#spentUntil + REDIAL_MARGIN_MS;
    return (isPaid || !isDeferred) && node.admitAttempt();
  }

  /** Takes a retry time of `node`, before `#aliveAt` does. */
  #recordRetryTime(node: NodeHealth, isFallbackNode: boolean): void {
    const now = performance.now();
    const isNewPeriod = isFallbackNode ? this.#isFirstContact : now - this.#edgeBusyAt > BUSY_MEMORY_MS;
    if (isNewPeriod) {
      this.#isFirstContact = this.#isNew;
      this.busyEndsAt = now + (this.#isFirstContact ? FIRST_FALLBACK_BUSY_LIMIT_MS : applyJitter(MAX_FALLBACK_BUSY_LIMIT_MS, 4));
    } else if (this.#isFirstContact && this.#hasEdges && node === this.#node) {
      this.#node = undefined; // The second edge's interval would outlast the call.
    }
    if (!isFallbackNode) this.#edgeBusyAt = now;
  }

  /** Refunds the dial unless `node` is overloaded or unavailable. `error` is undefined after an answer. */
  recordOutcome(node: NodeHealth, isFallbackNode: boolean, error?: unknown): void {
    if (getRetryAfterMs(error) > 0) this.#recordRetryTime(node, isFallbackNode);
    if (error === undefined && !isFallbackNode) [this.#edgeBusyAt, this.#isFirstContact] = [-Infinity, false];
    if (error === undefined) node.isFirstContact = false;
    else if (getRetryAfterMs(error) > 0 && this.#isNew) node.isFirstContact = true;
    if (error === undefined || getRetryAfterMs(error) > 0) [this.#aliveAt, this.#unreachableCount] = [performance.now(), 0];
    if (error === undefined) this.#refusalCount = this.#fallbackAt = this.#fallbackIntervalMs = 0;
    if (node !== this.#node || [OVERLOADED_STATUS, UNAVAILABLE_STATUS].includes(getHttpStatus(error))) return;
    if (error !== undefined && getHttpStatus(error) === 0) {
      if (!this.#isUnresolved) return;
      this.#isUnresolved = false;
      this.#unreachableCount++;
      if (this.isEveryNodeDown) {
        const intervalMs = Math.min(2 ** (this.#unreachableCount - MAX_REFUND_COUNT - 1) * MIN_REDIAL_INTERVAL_MS, MAX_DIAL_INTERVAL_MS);
        this.#spentUntil = performance.now() + applyJitter(intervalMs, 2);
        return;
      }
    }
    this.#node = undefined;
    // Otherwise the clients would reach the servers as often as the edges when all return from an outage.
    if (isFallbackNode && !node.isUnreachable) [this.#fallbackAt, this.#fallbackIntervalMs] = [0, this.#fallbackIntervalMs / 2];
  }

  /** Notes that an edge has shown life while the dial of its hedge was pending. */
  recordUnneededDial(): void {
    this.#overloadedUntil = performance.now() + SLOW_MEMORY_MS;
  }

  /** Notes that a replica has answered late, or has named a retry time. */
  recordSlowAnswer(): void {
    this.#slowUntil = performance.now() + SLOW_MEMORY_MS;
  }
}
