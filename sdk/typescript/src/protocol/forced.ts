// The messages of `/v1/force`, with which a client gives the aggregators a deletion to enforce.
import { bool, hash, type Infer, merge, optional, signature, struct, uint } from "./codec.js";
import { Key, OperationId, Write } from "./write.js";

/** Asks a member for the state of `key`, and to enforce `deletion`. `version` and `operationId` are those of the ordinary deletion. */
export const ForceRequest = struct({
  log: hash,
  nonce: hash,
  key: Key,
  version: uint,
  operationId: OperationId,
  deletion: optional(Write),
});
export type ForceRequest = Infer<typeof ForceRequest>;

/** The signed fields of a {@link ForceResponse}. Without a deletion in the request, `isAcknowledged` says that one of the key is pending. */
export const ForceClaims = struct({
  version: uint,
  registrationVersion: uint,
  isTombstone: bool,
  writeNonce: uint,
  hasOperation: bool,
  isAcknowledged: bool,
});

/** A member's answer to a {@link ForceRequest}. */
export const ForceResponse = merge(merge(struct({ configurationSequence: uint }), ForceClaims), struct({ signature }));
export type ForceResponse = Infer<typeof ForceResponse>;
