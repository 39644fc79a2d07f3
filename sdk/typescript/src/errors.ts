import { describeError } from "./protocol/check.js";

/** Classifies a {@link TallyrodError}. */
export type ErrorCode =
  /** A bad argument, genesis file, verdict file or stored state. Nothing was sent or stored. */
  | "invalid"
  /** The signing key may not write the key. The write will never be applied. */
  | "unauthorized"
  /** The key's version is proven not to be the expected one. The write will never be applied. */
  | "conflict"
  /** The write may or may not have been applied. While it is pending, it stays in the outbox and is retried. */
  | "unknown_outcome"
  /** A response failed verification. It is counted in the next attestation. */
  | "rejected"
  /** The log's server is convicted or has signed conflicting checkpoints. */
  | "violation"
  /** Most nodes refused the request, and would refuse it again. A refusal is unsigned and proves nothing. */
  | "refused"
  /** Too few nodes answered before the timeout or the abort, a response lacks its confirmation, or the store or the signer has failed. A later call may succeed. */
  | "unavailable"
  /** The client has stopped sending the write, which was canceled, is too large or lacks space. A server that received it may still apply it. */
  | "withdrawn"
  /** Neither 2f + 1 aggregators nor a final block hold an attestation. */
  | "not_covered"
  /** The audit has fallen too far behind this client. Nothing was sent or stored. */
  | "outbox_full"
  /** A final commitment contradicts the write's receipt. */
  | "dropped"
  /** The outbox does not hold the write. */
  | "not_found"
  /** The client is closed. */
  | "closed";

/** The error of every operation. That of a failing store or signer is its `cause`. */
export class TallyrodError extends Error {
  override readonly name = "TallyrodError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** Reports whether `error` is a {@link TallyrodError} with `code`. */
export function hasCode(error: unknown, code: ErrorCode): error is TallyrodError {
  return error instanceof TallyrodError && error.code === code;
}

/** Returns the `invalid` error for the input named `subject`, whose use failed with `cause`. */
export function createInvalidError(subject: string, cause: unknown): TallyrodError {
  return new TallyrodError("invalid", `${subject}: ${describeError(cause)}`, { cause });
}

function describeType(value: unknown): string {
  return value === null || value === undefined ? String(value) : `of type ${typeof value}`;
}

/** Throws an `invalid` error unless `isValid` holds for `value`, the argument `name`. `expected` describes its type. */
export function checkType(isValid: boolean, name: string, value: unknown, expected: string): void {
  if (!isValid) throw new TallyrodError("invalid", `${name} is ${describeType(value)}; expected ${expected}`);
}

/** Throws an `invalid` error unless `value`, the argument `name`, is an integer from `minimum` to `maximum`. */
export function checkInteger(name: string, value: number, minimum: number, maximum = Number.MAX_SAFE_INTEGER - 1): void {
  if (!Number.isInteger(value) || value < minimum || value > maximum) {
    throw new TallyrodError(
      "invalid",
      `${name} is ${typeof value === "number" ? value : describeType(value)}; expected an integer from ${minimum} to ${maximum}`,
    );
  }
}
