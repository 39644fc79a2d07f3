import type { Genesis } from "../protocol/genesis.js";
import type { Transport } from "../routing/transport.js";
import type { Signer } from "../signer.js";
import type { Store } from "../store/store.js";
import type { AttestationResult, WriteStatus } from "./results.js";

/** Whether a call waits until 2f + 1 aggregators have cosigned the log that answered it. Under each policy, the first call of a session waits. */
export const CONFIRMATION_POLICIES = [
  "require", // fails a call that is not confirmed
  "wait", // returns an unconfirmed result only after the aggregators were told; is "background" while fewer than 2f + 1 answer
  "background", // returns at once, and tells the aggregators within 1.5 s unless the provider sends a confirmation
] as const;
export type ConfirmationPolicy = (typeof CONFIRMATION_POLICIES)[number];

/** Applies if neither the client nor the call selects a policy. */
export const DEFAULT_CONFIRMATION: ConfirmationPolicy = "require";
/** Bounds a call that has no signal, apart from the time of a large transfer. */
export const DEFAULT_TIMEOUT_MS = 10_000;

/** Configures a client. Only `genesis` is required in a browser. */
export interface ClientOptions {
  /** The result of `parseGenesis`. It must come from a source that the provider does not control. */
  genesis: Genesis;
  /** Keeps views, unsent attestations and unsaved writes (default: an IndexedDB database named after the ledger). The client closes it. */
  store?: Store | undefined;
  /** Signs writes. A reader has none. */
  signer?: Signer | undefined;
  /** Says that `signer` has the online key of an owner policy. The directory's first key is recognized without it. */
  isOwner?: boolean | undefined;
  /** Maps a node's published URL to the URL to connect to. */
  endpointOverrides?: Record<string, string> | undefined;
  /** Default: `fetch`. */
  transport?: Transport | undefined;
  /** Default: "require", or "wait" with `continueAfterViolation`, because such a log is not confirmed. */
  confirmation?: ConfirmationPolicy | undefined;
  /**
   * With "aggregators", 2f + 1 of them answer reads while the provider is silent, unconfirmed or convicted, with the guarantee of
   * a confirmed read. The default is "none", because that moves the provider's load to the auditors (journal/member-reads.md).
   */
  fallback?: "none" | "aggregators" | undefined;
  /** Keeps operations working on a log that is convicted, conflicting, retired or unverified. */
  continueAfterViolation?: boolean | undefined;
  /** Keeps the receipts of unconfirmed views for an aggregator whose log lacks one (default true). They name the keys that were read. */
  uploadReceipts?: boolean | undefined;
  /** Bounds the writes that no consistent epoch covers yet (default 1 GiB). */
  maxOutboxBytes?: number | undefined;
  /** Is called after each change of a write's state, and for each pending write that it finds in the store, before it sends that. */
  onWriteState?: ((status: WriteStatus) => void) | undefined;
  /** Is called when an attestation has been acknowledged or posted to the ledger. */
  onAttestation?: ((result: AttestationResult) => void) | undefined;
  /** Is called when background work fails. The work is retried. A store that has lost data is reported as `not_found`. */
  onError?: ((error: unknown) => void) | undefined;
}

/** Configures one call. */
export interface CallOptions {
  /** Ends the call, and replaces its default timeout. */
  signal?: AbortSignal | undefined;
  /** Replaces the client's policy for a read or a write. */
  confirmation?: ConfirmationPolicy | undefined;
}

/** Configures `get`. */
export interface GetOptions extends CallOptions {
  /** If this is the current version, the server omits the value, except on a successor log. `Number.MAX_SAFE_INTEGER` always omits it. */
  knownVersion?: number | undefined;
}

/** Configures `put` and `delete`. */
export interface WriteOptions extends CallOptions {
  /** Applies the write only if the key has this version, and otherwise fails with `conflict`. */
  expectedVersion?: number | undefined;
}

/** Calls an application's callback outside the client's own stack, so that an exception in it changes no state. */
export function notifyListener<T>(listener: ((event: T) => void) | undefined, event: T): void {
  if (listener) queueMicrotask(() => listener(event));
}
