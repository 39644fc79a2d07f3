import { TallyrodError } from "../../errors.js";
import type { Hex } from "../../protocol/bytes.js";
import { describeVersion, type Write } from "../../protocol/write.js";

type KeyVersion = Pick<Write, "key" | "version">;

/** Reports that another write has taken a version. */
export function createConflictError(taken: KeyVersion): TallyrodError {
  return new TallyrodError("conflict", `another write holds ${describeVersion(taken)}`);
}

/** Reports that a key has, or will have, another version than `expectedVersion`. */
export function createConditionError({ key, version }: KeyVersion, expectedVersion: number): TallyrodError {
  return new TallyrodError("conflict", `key ${JSON.stringify(key)} has version ${version}; expected ${expectedVersion}`);
}

/** Reports why `write` is no longer sent. The store does not keep `reason`. */
export function createWithdrawalError(
  write: KeyVersion,
  reason = "was canceled, or refused as too large, for its signer or for lack of space",
): TallyrodError {
  return new TallyrodError("withdrawn", `${describeVersion(write)} ${reason}`);
}

/** Reports a write that the outbox lacks. */
export function createNotFoundError(operationId: Hex): TallyrodError {
  return new TallyrodError("not_found", `the outbox does not hold operation ${operationId}`);
}
