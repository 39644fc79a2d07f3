import { TallyrodError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { describeError } from "../protocol/check.js";
import type { TreeHead } from "../protocol/merkle.js";
import { describeVersion } from "../protocol/write.js";

/** One key of a read. */
export interface Query {
  key: string;
  /** If this is the current version, the server omits the value, except on a successor log. `Number.MAX_SAFE_INTEGER` always omits it. */
  knownVersion?: number | undefined;
}

/** The verified state of one key. */
export interface Item {
  key: string;
  /** False for a key that was deleted or never written. */
  found: boolean;
  /** 0 for a key that was never written. A deleted key keeps its version. */
  version: number;
  /** Whether `version` is the query's `knownVersion`. */
  unchanged: boolean;
  /** Undefined if the key is not found, or `knownVersion` has omitted the value. */
  value: Uint8Array | undefined;
  /** The SHA-256 of the value, and zeros unless `found`. */
  valueHash: Hex;
  /** The key that wrote this version, also if it is a deletion. Undefined for a key that was never written. */
  signer: Hex | undefined;
  /** The version of the publisher's registration under which `signer` wrote, and 0 for the owner. */
  registrationVersion: number;
  /** Whether the aggregators have answered instead of the provider. `head` is then zero. */
  fromAggregators: boolean;
  /** The log position of the read. */
  head: TreeHead;
  /** Whether 2f + 1 aggregators have cosigned the log that answered. Confirmed operations are linearizable, whatever the provider does. */
  confirmed: boolean;
}

/** The stages of a write, which normally goes from `pending` to `receipted` to `saved`. */
export const WRITE_STATES = [
  "pending", // in the outbox, without a receipt
  "receipted", // in a log that the server signed
  "saved", // in a final commitment that 2f + 1 aggregators hold
  "dropped", // a final commitment contradicts its receipt
  "failed", // was pending, and is proven never to apply
  "superseded", // was pending for so long that the server no longer has the entry that would tell its outcome
  "withdrawn", // is no longer sent, because it was canceled, is too large or lacks space; a server that received it may still apply it
] as const;
export type WriteState = (typeof WRITE_STATES)[number];

/** Locates the entry that shows a write in a signed log. */
export interface WriteReceipt {
  log: Hex;
  head: TreeHead;
  index: number;
  leafHash: Hex;
}

/** One write at one time. It is plain data, so an application can store it and wait for it later. */
export interface WriteStatus {
  key: string;
  version: number;
  state: WriteState;
  /** Zeros for a deletion. */
  valueHash: Hex;
  operationId: Hex;
  receipt: WriteReceipt | undefined;
  /** Whether the receipt was confirmed or the write was saved when `put`, `delete` or `waitForWrite` returned it. */
  confirmed: boolean;
}

/** Reports a write that may or may not have been applied. */
export class UnknownOutcomeError extends TallyrodError {
  constructor(
    readonly write: WriteStatus,
    cause: unknown,
  ) {
    super("unknown_outcome", `${describeVersion(write)} is ${write.state}: ${describeError(cause)}`, {
      cause,
    });
  }
}

/** Reports a deletion that the provider has not confirmed, but that 2f + 1 aggregators hold. After 5 s they confirm nothing until it applies. */
export class DeletionForcedError extends UnknownOutcomeError {
  constructor(write: WriteStatus, cause: unknown) {
    super(write, cause);
    this.message += "; the aggregators enforce the deletion, so it cannot be canceled";
  }
}

/** Reports a call that has no result because nothing shows that the log is valid. Its code is `unavailable`, so a later call may succeed. */
export class UnconfirmedError extends TallyrodError {
  constructor(
    readonly reason: "unconfirmed" | "unverified" | "retired",
    detail: string,
    options?: ErrorOptions,
  ) {
    super("unavailable", `the operation is not confirmed: ${detail}`, options);
  }
}

/**
 * Reports that the aggregators refuse a read, because they hold a deletion or a revocation that the provider has not applied,
 * or that nothing was written, because the client's own forced deletion could replace it. Its code is `unavailable`.
 */
export class DeletionPendingError extends TallyrodError {
  constructor(
    readonly key: string,
    options?: ErrorOptions,
  ) {
    super("unavailable", `a deletion of key ${JSON.stringify(key)}, or the revocation of its publisher, is pending`, options);
  }
}

/** Reports that the audit does not hold all that the client has seen. Its code is `outbox_full` if the session could not even be signed. */
export class NotCoveredError extends TallyrodError {
  constructor(
    code: "not_covered" | "outbox_full",
    /** Whether a durable store keeps the attestation for the next client. */
    readonly stored: boolean,
    cause: unknown,
  ) {
    super(code, `the attestation is not covered, and is ${stored ? "" : "not "}stored for the next session: ${describeError(cause)}`, {
      cause,
    });
  }
}

/** An attestation that has been handed over. */
export interface AttestationResult {
  hash: Hex;
  /** The key that signed it. */
  publicKey: Hex;
  operationCount: number;
  rejectedCount: number;
  /** Whether it went to the ledger because no aggregator quorum answered. */
  direct: boolean;
  /** The covering epoch. It is undefined while a validator has merely accepted it; it then stays in the outbox. */
  epoch: number | undefined;
}
