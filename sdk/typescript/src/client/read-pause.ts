import type { Hex } from "../protocol/bytes.js";
import type { TreeHead } from "../protocol/merkle.js";

/** Reads pause for up to this many times the excess of a slow report, and at most for MAX_PAUSE_MS. */
const PAUSE_FACTOR = 24;
const MAX_PAUSE_MS = 30_000;
/** How often a paused read asks whether the provider confirms again. */
export const PAUSE_PROBE_INTERVAL_MS = 4000;

/** Pauses the reads under "require" after a report has waited in a member's queue, so that this drains for the victims. */
export class ReadPause {
  #log: Hex | undefined;
  #view: TreeHead | undefined;
  #endAt = 0;
  #probeAt = 0;
  /** The provider has shown a confirmation since. */
  #isLifted = false;
  /** One no longer ends the pause, because the provider has lifted the previous one and then withheld again. */
  #isFixed = false;

  /** Starts the pause after an answer about `view` that was slow by `excessMs`. */
  start(log: Hex, view: TreeHead, excessMs: number): void {
    const now = performance.now();
    this.#isFixed = now < this.#endAt && (this.#isLifted || this.#isFixed);
    [this.#log, this.#view, this.#isLifted] = [log, view, false];
    this.#endAt = now + (Math.min(PAUSE_FACTOR * excessMs, MAX_PAUSE_MS) * (1 + Math.random())) / 2;
  }

  /** Records a confirmation from the provider. */
  lift(): void {
    this.#isLifted = !this.#isFixed;
  }

  /** Returns for how much longer the reads of `log` pause, or 0. */
  getRemainingMs(log: Hex): number {
    return this.#isLifted || log !== this.#log ? 0 : Math.max(this.#endAt - performance.now(), 0);
  }

  /** Returns the view about which a paused read asks the provider now, if any. */
  takeProbe(): TreeHead | undefined {
    if (this.#isFixed || performance.now() < this.#probeAt) return undefined;
    this.#probeAt = performance.now() + PAUSE_PROBE_INTERVAL_MS / 2;
    return this.#view;
  }
}
