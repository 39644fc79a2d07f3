/** How long after its last answer a connection is assumed to be open. `fetch` does not tell. */
const CONNECTION_LIFETIME_MS = 5000;
/** How long a server that names only retry times keeps its client from dialing another. */
export const MAX_OVERLOAD_WAIT_MS = 4000;
/** An edge does so for a random time from this to three times as long. */
const MIN_EDGE_BUSY_LIMIT_MS = 20_000;
/** A node's busy time restarts with its next answer, or after this long without a retry time. */
export const BUSY_MEMORY_MS = 60_000;
/** For how long an edge that shows life keeps its client from dialing a server. */
const EDGE_SILENCE_MS = 5000;
/** After a retry time or a late answer, a call dials another node only after this much silence. It covers the pause for a retry time. */
export const SLOW_DIAL_DELAY_MS = 3000;
/** After two failed connections in a row, a node is not dialed for half of its outage so far, within these bounds and less a random half. */
const MIN_DIAL_BACKOFF_MS = 200;
const MAX_DIAL_BACKOFF_MS = 3000;
/** An outage ends after this long without a dial. */
const MAX_DIAL_GAP_MS = 15_000;

/** Returns `durationMs` less a random part of up to 1/`divisor`. */
export function applyJitter(durationMs: number, divisor: number): number {
  return durationMs * (1 - Math.random() / divisor);
}

/** What all calls of a client have seen of one node. Times are those of `performance.now`. */
export class NodeHealth {
  answeredAt = -Infinity;
  /** Until then, the node is tried last. */
  suspendedUntil = 0;
  /** Until then, a read or a write does not dial the node. */
  redialAt = 0;
  /** The time of the latest request if that got no response. */
  unreachableAt = -Infinity;
  /** The client's first sign of life from the provider was a retry time of this node, which has not answered a read or a write since. */
  isFirstContact = false;
  /** The number of unanswered reads and writes. */
  callCount = 0;
  /** Unlike `answeredAt`, it includes every HTTP status. */
  #respondedAt = -Infinity;
  /** "busy" is a refusal with a retry time. */
  #lastOutcome: "answer" | "busy" | "error" = "error";
  /** Every sign of life since then was a retry time. It is undefined after an answer. */
  #busySince: number | undefined;
  #edgeBusyLimitMs = 0;
  /** The latest requests that got no response, and the start of their outage. */
  #networkErrorCount = 0;
  #outageStart = 0;

  /** Reports whether a request at `time` probably needs no handshake. */
  isConnected(time: number): boolean {
    return time < this.#respondedAt + CONNECTION_LIFETIME_MS;
  }

  /** Takes a response with any HTTP status. */
  recordResponse(outcome: "answer" | "busy" | "error"): void {
    const now = (this.#respondedAt = performance.now());
    [this.#lastOutcome, this.#networkErrorCount, this.redialAt, this.unreachableAt] = [outcome, 0, 0, -Infinity];
    if (outcome === "error") return;
    if (outcome === "answer") {
      this.#busySince = undefined;
    } else if (this.#busySince === undefined || now - this.answeredAt > BUSY_MEMORY_MS) {
      [this.#busySince, this.#edgeBusyLimitMs] = [now, MIN_EDGE_BUSY_LIMIT_MS * (1 + 2 * Math.random())];
    }
    [this.answeredAt, this.suspendedUntil] = [now, 0];
  }

  /** Takes a request that got no response. `fetch` cannot tell a refused connection from a refused handshake. */
  recordNetworkError(): void {
    const now = (this.unreachableAt = performance.now());
    this.#lastOutcome = "error";
    if (this.#networkErrorCount++ === 0 || now - this.redialAt > MAX_DIAL_GAP_MS) this.#outageStart = this.redialAt = now;
    else this.redialAt = now + applyJitter(Math.min(Math.max((now - this.#outageStart) / 2, MIN_DIAL_BACKOFF_MS), MAX_DIAL_BACKOFF_MS), 2);
  }

  /** Reports whether the latest two requests got no response. */
  get isUnreachable(): boolean {
    return this.#networkErrorCount > 1;
  }

  /** Reports whether a read or a write may go to the node now. During an outage, only one at a time does. */
  admitAttempt(): boolean {
    if (performance.now() < this.redialAt) return false;
    if (this.isUnreachable) this.redialAt = performance.now() + MIN_DIAL_BACKOFF_MS;
    return true;
  }

  /** Returns until when this node's signs of life keep the call that began at `startedAt` from dialing another node. An edge's retry times defer a server until `busyEndsAt`. */
  getDeferralEnd(isEdge: boolean, isDialOfServer: boolean, edgeCount: number, startedAt: number, busyEndsAt: number): number {
    const isFallback = isEdge && isDialOfServer;
    const silentAt = this.answeredAt + (isFallback ? EDGE_SILENCE_MS : SLOW_DIAL_DELAY_MS);
    if (this.#lastOutcome !== "busy") return isFallback && this.#lastOutcome === "answer" && this.answeredAt > startedAt ? silentAt : 0;
    // A process that ends after one call would never reach an edge's limit, so a new client tries one other node within its timeout.
    const hasLongLimit = isEdge && (!this.isFirstContact || (isFallback && edgeCount > 1));
    const limitMs = hasLongLimit ? this.#edgeBusyLimitMs : MAX_OVERLOAD_WAIT_MS;
    return Math.min(silentAt, hasLongLimit && isFallback ? busyEndsAt : (this.#busySince ?? 0) + limitMs);
  }
}
