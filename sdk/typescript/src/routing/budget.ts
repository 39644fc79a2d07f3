import { getHttpStatus, OVERLOADED_STATUS } from "./status-error.js";

/** A dial that brings no answer uses the budget for an interval in this range. Edges fail over by themselves, so with them it is the longest. */
const MIN_DIAL_INTERVAL_MS = 1500;
const MAX_DIAL_INTERVAL_MS = 4000;
/** For `SLOW_MEMORY_MS` after a replica has proved slow and not dead, a call dials another only after `SLOW_DIAL_DELAY_MS` of silence. */
export const SLOW_MEMORY_MS = 30_000;
export const SLOW_DIAL_DELAY_MS = 3000;
const UNAVAILABLE_STATUS = 503;

/**
 * Lets a client have one unanswered dial to a further replica at a time. The handshakes of
 * every client with every replica would turn a stall into an overload (journal/retry-budget.md).
 */
export class DialBudget {
  /** The dial to this node has the budget until `#spentUntil`. It is undefined after a refund. */
  #node: { callCount: number } | undefined;
  #spentUntil = 0;
  #intervalMs = 0;
  #slowUntil = 0;

  /** Returns when a call that began at `startedAt` may dial. An older call comes first, because it has passed more nodes. */
  getDialTime(startedAt: number, isHedge: boolean): number {
    const rankMs = Math.max(Math.min(startedAt - this.#spentUntil, 0) + 2 * this.#intervalMs, 0) / 100;
    return Math.max(
      this.#node ? this.#spentUntil + rankMs : 0,
      isHedge && startedAt < this.#slowUntil ? startedAt + SLOW_DIAL_DELAY_MS : 0,
    );
  }

  /** Pays for a dial to `node`. The interval doubles while the previous dial is unanswered too. */
  spend(node: { callCount: number }, hasEdges: boolean): void {
    const intervalMs = this.#node?.callCount ? 2 * this.#intervalMs : MIN_DIAL_INTERVAL_MS;
    this.#intervalMs = hasEdges ? MAX_DIAL_INTERVAL_MS : Math.min(intervalMs, MAX_DIAL_INTERVAL_MS);
    this.#node = node;
    this.#spentUntil = performance.now() + this.#intervalMs;
  }

  /** Refunds the dial unless `node` is overloaded or unavailable. `fetch` cannot tell a refused connection from a refused handshake. */
  recordOutcome(node: object, error?: unknown): void {
    if (node === this.#node && ![OVERLOADED_STATUS, UNAVAILABLE_STATUS].includes(getHttpStatus(error))) this.#node = undefined;
  }

  /** Notes that a replica has answered late, or has named a retry time. */
  recordSlowAnswer(): void {
    this.#slowUntil = performance.now() + SLOW_MEMORY_MS;
  }
}
