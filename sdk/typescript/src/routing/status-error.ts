import { TallyrodError } from "../errors.js";

/** HTTP statuses with a rule of their own. */
export const TOO_LARGE_STATUS = 413;
export const NO_SPACE_STATUS = 424;
export const OVERLOADED_STATUS = 429;

/** An unsigned HTTP status of a node or a proxy. Its code is `refused` if repeating the request there would get the same. */
export class StatusError extends TallyrodError {
  constructor(
    readonly status: number,
    url: string,
    detail: string,
  ) {
    super(status < 500 && status !== OVERLOADED_STATUS ? "refused" : "unavailable", `${url}: status ${status}: ${detail}`);
  }
}

/** Returns the HTTP status of `error`, or 0 if it has none. */
export function getHttpStatus(error: unknown): number {
  return error instanceof StatusError ? error.status : 0;
}
