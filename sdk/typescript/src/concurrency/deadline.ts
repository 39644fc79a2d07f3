/** A timeout that large transfers postpone. */
export class Deadline {
  #expiresAt: number;
  /** What the transfers so far allow at their slowest accepted rates. */
  #latestExpiresAt: number;
  #uploadMs = 0;
  #timer: ReturnType<typeof setTimeout>;

  constructor(
    private readonly timeoutMs: number,
    onExpiry: () => void,
  ) {
    const checkExpiry = () => {
      const { remainingMs } = this;
      if (remainingMs >= 1) this.#timer = setTimeout(checkExpiry, remainingMs);
      else onExpiry();
    };
    this.#expiresAt = this.#latestExpiresAt = performance.now() + timeoutMs;
    this.#timer = setTimeout(checkExpiry, timeoutMs);
  }

  /** The time until the expiry, unless a transfer postpones it. */
  get remainingMs(): number {
    return this.#expiresAt - performance.now();
  }

  /** Restarts the timeout after a part of a download, as far as `allowedMs` for that part permits. */
  recordDownload(allowedMs: number): void {
    this.#latestExpiresAt += allowedMs;
    this.#expiresAt = Math.max(this.#expiresAt, Math.min(performance.now() + this.timeoutMs, this.#latestExpiresAt));
  }

  /** Adds `allowedMs` for an upload. Only the largest upload counts, so retries do not postpone the timeout. */
  recordUpload(allowedMs: number): void {
    const addedMs = Math.max(allowedMs - this.#uploadMs, 0);
    this.#uploadMs += addedMs;
    this.#expiresAt += addedMs;
    this.#latestExpiresAt += addedMs;
  }

  /** Stops the timer. */
  cancel(): void {
    clearTimeout(this.#timer);
  }
}
