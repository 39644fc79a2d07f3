/** Allows for a handshake and a relay's batch. The round trips add at most as much. */
const SLOW_REQUEST_MS = 2500;
/** How long a slow request, or a member's response, counts. */
const LOAD_LIFETIME_MS = 30_000;

/**
 * What a session's latest requests show about the aggregators. They are "silent" after a slow request if none has responded, and may be
 * gone. Otherwise they are "overloaded", and can take about one dial of each session in 30 s, which the reports need.
 */
export type MemberLoad = "normal" | "silent" | "overloaded";

/** Derives the {@link MemberLoad} from whole requests, because `fetch` shows no dial. One faulty member can feign an overload only until another responds. */
export class MemberMonitor {
  /** The starts of the running requests. */
  readonly #running = new Set<{ startedAt: number }>();
  /** The start of the latest fast request. */
  #fastAt = -Infinity;
  #slowAt = -Infinity;
  #respondedAt = -Infinity;

  constructor(private readonly extendTimeout: (timeoutMs: number) => number) {}

  /** The load at this time. */
  get load(): MemberLoad {
    const now = performance.now();
    if (now - this.#slowAt >= LOAD_LIFETIME_MS && ![...this.#running].some(({ startedAt }) => this.#isSlow(startedAt))) return "normal";
    return now - this.#respondedAt < LOAD_LIFETIME_MS ? "overloaded" : "silent";
  }

  /** Records a report or a request to a member's relay, and returns the function that ends it. */
  startRequest(): (hasResponse: boolean) => void {
    const request = { startedAt: performance.now() };
    this.#running.add(request);
    return (hasResponse) => {
      this.#running.delete(request);
      if (hasResponse) this.#respondedAt = performance.now();
      if (this.#isSlow(request.startedAt)) this.#slowAt = performance.now();
      else if (hasResponse && request.startedAt >= this.#fastAt) [this.#fastAt, this.#slowAt] = [request.startedAt, -Infinity];
    };
  }

  #isSlow(startedAt: number): boolean {
    return startedAt > this.#fastAt && performance.now() - startedAt >= Math.min(this.extendTimeout(SLOW_REQUEST_MS), 2 * SLOW_REQUEST_MS);
  }
}
