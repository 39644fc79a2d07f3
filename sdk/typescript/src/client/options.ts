import type { Genesis } from "../protocol/genesis.js";
import type { Signer } from "../signer.js";
import type { Store } from "../store/store.js";
import type { AttestationResult, WriteStatus } from "./results.js";
import type { Transport } from "./transport.js";

/** Configures a client. Only `genesis` is required in a browser. */
export interface ClientOptions {
  /** The result of `parseGenesis`. It must come from a source that the provider does not control. */
  genesis: Genesis;
  /** Keeps views, unsent attestations and unsaved writes (default: an IndexedDB database named after the ledger). The client closes it. */
  store?: Store | undefined;
  /** Signs writes. A reader has none. */
  signer?: Signer | undefined;
  /** Maps a node's published URL to the URL to connect to. */
  endpointOverrides?: Record<string, string> | undefined;
  /** Default: `fetch`. */
  transport?: Transport | undefined;
  /** Keeps operations working after a conviction or a conflict, instead of failing with `violation`. */
  continueAfterViolation?: boolean | undefined;
  /** Keeps the last 64 receipts for an aggregator that cannot confirm a view (default true). They name the keys that were read. */
  uploadReceipts?: boolean | undefined;
  /** Bounds the writes that no consistent epoch covers yet (default 1 GiB). */
  maxOutboxBytes?: number | undefined;
  /** Is called after each change of a write's state. */
  onWriteState?: ((status: WriteStatus) => void) | undefined;
  /** Is called when an attestation has been acknowledged or posted to the ledger. */
  onAttestation?: ((result: AttestationResult) => void) | undefined;
  /** Is called when background work fails. The work is retried. */
  onError?: ((error: unknown) => void) | undefined;
}

/** Configures one call. */
export interface CallOptions {
  /** Ends the call, and replaces its default timeout. */
  signal?: AbortSignal | undefined;
}

/** Configures `get`. */
export interface GetOptions extends CallOptions {
  /** If this is the current version, the server omits the value. */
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
