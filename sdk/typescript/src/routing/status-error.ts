import { TallyrodError } from "../errors.js";

/** HTTP statuses with a rule of their own. */
export const FORBIDDEN_STATUS = 403;
export const TOO_LARGE_STATUS = 413;
export const NO_SPACE_STATUS = 424;
export const OVERLOADED_STATUS = 429;
/** The node is untrusted. */
const MAX_RETRY_AFTER_MS = 2000;

/** An unsigned HTTP status of a node or a proxy. Its code is `refused` if repeating the request there would get the same. */
export class StatusError extends TallyrodError {
  /** How long the node asks not to be called, or 0. */
  readonly retryAfterMs: number;

  constructor(
    readonly status: number,
    url: string,
    detail: string,
  ) {
    super(status < 500 && status !== OVERLOADED_STATUS ? "refused" : "unavailable", `${url}: status ${status}: ${detail}`);
    this.retryAfterMs = Math.min(Number(/; retry after (\d{1,10}) ms$/.exec(detail)?.[1] ?? 0), MAX_RETRY_AFTER_MS);
  }
}

/** Returns the retry time of `error`, or 0 if it has none. */
export function getRetryAfterMs(error: unknown): number {
  return error instanceof StatusError ? error.retryAfterMs : 0;
}

/** Returns the HTTP status of `error`, or 0 if it has none. */
export function getHttpStatus(error: unknown): number {
  return error instanceof StatusError ? error.status : 0;
}
