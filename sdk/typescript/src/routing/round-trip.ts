import { SLOW_DIAL_DELAY_MS } from "./health.js";

/** Applies until the first sample, so that a new client on a slow link does not hedge its first request. */
export const INITIAL_ROUND_TRIP_MS = 600;
const MAX_ROUND_TRIP_MS = 2000;
/** A node may be silent for the round trip and a margin between these bounds before another is tried too. */
export const MIN_HEDGE_MARGIN_MS = 200;
const MAX_HEDGE_MARGIN_MS = 1000;
const MIN_EDGE_MARGIN_MS = 1000;
const EDGE_VARIATION_FACTOR = 16;
/** What TCP and TLS 1.3 take before a request. */
export const HANDSHAKE_ROUND_TRIPS = 2;

/** Estimates the time from a small request to its response, as RFC 6298 does for TCP. */
export class RoundTrip {
  estimateMs = INITIAL_ROUND_TRIP_MS;
  isMeasured = false;
  #variationMs = 0;

  /** How long a node may be silent on an open connection. */
  get hedgeDelayMs(): number {
    return this.estimateMs + Math.min(Math.max(4 * this.#variationMs, MIN_HEDGE_MARGIN_MS), MAX_HEDGE_MARGIN_MS);
  }

  /** The same for an edge, which fails over by itself. The margin outlasts an election, and outgrows the latency at the start of an overload. */
  get edgeHedgeDelayMs(): number {
    return this.estimateMs + Math.min(Math.max(EDGE_VARIATION_FACTOR * this.#variationMs, MIN_EDGE_MARGIN_MS), SLOW_DIAL_DELAY_MS);
  }

  /** Takes an estimate that the first sample replaces: a stored one, or a time that may include handshakes. */
  setProvisionalEstimate(estimateMs: number): void {
    if (!this.isMeasured) this.estimateMs = Math.min(estimateMs, MAX_ROUND_TRIP_MS);
  }

  /** Records one round trip on an open connection. */
  addSample(durationMs: number): void {
    const sampleMs = Math.min(durationMs, MAX_ROUND_TRIP_MS);
    this.#variationMs += ((this.isMeasured ? Math.abs(sampleMs - this.estimateMs) : sampleMs) - this.#variationMs) / 4;
    this.estimateMs += (sampleMs - this.estimateMs) / (this.isMeasured ? 8 : 1);
    this.isMeasured = true;
  }

  /** Adds the round trips of a new connection and one request to the time that a node may take. */
  extendTimeout(timeoutMs: number, maxExtensionMs = Infinity): number {
    return Math.round(timeoutMs + Math.min((HANDSHAKE_ROUND_TRIPS + 1) * this.estimateMs, maxExtensionMs));
  }
}
