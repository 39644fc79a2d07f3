/** Allows for a handshake and a relay's batch. The round trips add at most as much. */
const SLOW_REQUEST_MS = 2500;
/** How long a slow request, or a member's response, counts. */
const LOAD_LIFETIME_MS = 30_000;

/**
 * What a session's latest requests show about the aggregators. They are "silent" after a slow request if none has responded, and may be
 * gone. Otherwise they are "overloaded", and can take about one dial of each session in 30 s, which the reports need.
 */
export type MemberLoad = "normal" | "silent" | "overloaded";

interface MemberRequest {
  url: string;
  startedAt: number;
}

/** Derives the {@link MemberLoad} from whole requests, because `fetch` shows no dial. One faulty member can feign an overload only until another responds. */
export class MemberMonitor {
  readonly #running = new Set<MemberRequest>();
  /** The latest fast request. It shows that a slow one to another member is the fault of that alone. */
  #fast: MemberRequest = { url: "", startedAt: -Infinity };
  #slowAt = -Infinity;
  #respondedAt = -Infinity;

  constructor(private readonly extendTimeout: (timeoutMs: number) => number) {}

  /** The load at this time. */
  get load(): MemberLoad {
    const now = performance.now();
    if (now - this.#slowAt >= LOAD_LIFETIME_MS && ![...this.#running].some((request) => this.#isSlow(request) && this.#counts(request)))
      return "normal";
    return now - this.#respondedAt < LOAD_LIFETIME_MS ? "overloaded" : "silent";
  }

  /** Records a report or a request to a member's relay, and returns the function that ends it. */
  startRequest(url: string): (hasResponse: boolean) => void {
    const request = { url, startedAt: performance.now() };
    this.#running.add(request);
    return (hasResponse) => {
      this.#running.delete(request);
      if (hasResponse) this.#respondedAt = performance.now();
      if (!this.#isSlow(request)) {
        if (hasResponse && request.startedAt >= this.#fast.startedAt) [this.#fast, this.#slowAt] = [request, -Infinity];
      } else if (this.#counts(request)) this.#slowAt = performance.now();
    };
  }

  #counts({ url, startedAt }: MemberRequest): boolean {
    return startedAt - this.#fast.startedAt > (url === this.#fast.url ? 0 : LOAD_LIFETIME_MS);
  }

  #isSlow({ startedAt }: MemberRequest): boolean {
    return performance.now() - startedAt >= Math.min(this.extendTimeout(SLOW_REQUEST_MS), 2 * SLOW_REQUEST_MS);
  }
}
