// The pure core of a client's writes, a port of the Go package internal/client/outbox with the same files. Its doc.go specifies
// its rules, and test/outbox-traces.test.ts replays that package's traces. An event is a function that runs inside handleEvent.
// It only records facts in the writes of a key. settleQueues then derives their versions and states.
import type { Hex } from "../../protocol/bytes.js";
import type { Binding, Write } from "../../protocol/write.js";
import type { OutboxCall } from "./call.js";
import type { Forcing } from "./forcing.js";
import { type Backoff, type KeyQueue, settleQueues } from "./queue.js";
import type { OwnWrite } from "./record.js";
import type { OutboxRequest } from "./request.js";
import { VersionCache } from "./versions.js";

/** Every bound and delay of an outbox. */
export interface Limits {
  /** Bounds the writes that no consistent epoch covers. A forced deletion may exceed it, because the provider can fill the outbox. */
  maxByteCount: number;
  /** Bounds the failed, superseded and withdrawn writes that are kept for listing. */
  maxFinishedWrites: number;
  /** Bounds the outcomes that are kept after their writes have left the outbox. */
  maxArchivedWrites: number;
  maxKnownVersions: number;
  /** The age up to which a known version lets a write be signed and stored without a read. */
  versionLifetimeMs: number;
  /** The age from which a call reads the version again before it sends a write of entry format 1. Pruning or a migration may have removed the entry that would prove a conflict. */
  maxSentVersionAgeMs: number;
  maxRequestWrites: number;
  /** Bounds the keys in one request of a background call. */
  maxBackgroundKeys: number;
  /** Bounds the writes of one key that are in flight. A value above `maxChainedValueBytes` is in flight alone. */
  maxChainWrites: number;
  maxChainedValueBytes: number;
  /** Bounds the requests that have those writes. */
  maxChainRequests: number;
  /** Bounds how many of a write's `copyVersions` one inspection searches. */
  maxSearchedVersions: number;
  /** The size below which a request is not split after a timeout or an outage. */
  minSplitBytes: number;
  /** The number of replicas that may refuse a write before the client backs off. */
  maxRefusals: number;
  minResendDelayMs: number;
  maxResendDelayMs: number;
  /** How long the provider may take to confirm a deletion. A call's timeout shortens it to half of that, but not below `minForceDelayMs`. */
  forceDelayMs: number;
  minForceDelayMs: number;
  /** Bounds the deletions that are on their way to the members at once, besides revocations of publishers. */
  maxForcingSlots: number;
  /** Bounds the rounds for which a call waits after the provider has failed: queries and offers, for two configurations. */
  maxFinalRounds: number;
  /** Separates the rounds in which a running deletion checks whether later writes have made its copy invalid. */
  acknowledgedPollIntervalMs: number;
  /** Bounds the backoff between the rounds of a deletion without a caller. */
  maxForcingDelayMs: number;
  /** Bounds the age of the answer on which such a deletion offers its copy. */
  maxOfferAgeMs: number;
  /** Bounds the age of that answer's round, at whose start the members may have read the key. It admits a member that takes 2.75 s. */
  maxQueryAgeMs: number;
  /** A lower bound of an answer's `versionSkip`, and so of the version of an unconditional copy. */
  minVersionSkip: number;
}

/** Configures an outbox. */
export interface OutboxConfig extends Limits {
  /** The latest log that the client knows, and the binding of a new write for it. */
  logId: Hex;
  logBinding: Binding | undefined;
  /** Is undefined if the outbox only resends stored writes. */
  signerKey: Hex | undefined;
  /** The value hash of a registration that names the signer. */
  signerHash: Hex | undefined;
  isOwner: boolean;
  /** Returns the signature of `write` by `signerKey`. */
  getSignature: (write: Write) => Hex;
  /** Archives every saved write, because another client of the store may not have seen it. */
  archivesAll: boolean;
  /** Says that the driver answers `isForcingWoken`. */
  forcesDeletions: boolean;
}

/** Holds a client's writes until a consistent epoch covers them. */
export interface Outbox extends OutboxConfig {
  /** The time of the current event, in milliseconds on a monotonic clock. */
  now: number;
  /** Ascending by sequence number. */
  listedWrites: OwnWrite[];
  /** The finished subset of `listedWrites`, and the writes that have left it. Both are in the order of eviction. */
  finishedWrites: Set<OwnWrite>;
  archivedWrites: Set<OwnWrite>;
  /** Every write whose receipt is not confirmed, and perhaps others. */
  unconfirmedWrites: Set<OwnWrite>;
  writesById: Map<Hex, OwnWrite>;
  byteCount: number;
  nextSequence: number;
  /** The latest `sendId` of a write. */
  sentCount: number;
  /** The driver adds a call before its first event, and deletes it after its last. */
  runningCalls: Set<OutboxCall>;
  runningRequests: Set<OutboxRequest>;
  /** Says that a background call must be polled. The driver clears it. */
  isBackgroundWoken: boolean;
  /** In order of creation. */
  forcings: Set<Forcing>;
  /** Says that the forcings must be polled. */
  isForcingWoken: boolean;
  /** The time by which the driver next polls them, if it does. */
  forcingWakeAt?: number | undefined;
  /** The keys with an unresolved write, a waiting task, a forcing or a running request. */
  queues: Map<string, KeyQueue>;
  /** What is left of the current round of resending. */
  resendOrder: KeyQueue[];
  searchBackoff: Backoff;
  keyVersions: VersionCache;
  /** Has only the registrations that name the signer. */
  registrations: VersionCache;
  /** The fields that objects had at the latest savepoint. */
  savedFields: Map<object, Record<string, unknown>>;
  /** The entries of `writesById` at the latest savepoint, for the operation IDs that have changed since. */
  savedIndexEntries: Map<Hex, OwnWrite | undefined>;
  /** These three belong to the latest event. */
  unsettledQueues: Set<KeyQueue>;
  /** The writes to store, or to delete if `writesById` lacks them. */
  dirtyWrites: Set<OwnWrite>;
  /** A copy of a write for each change of its state or version, in order. */
  stateChanges: OwnWrite[];
}

/** Returns an empty outbox. */
export function createOutbox(config: OutboxConfig): Outbox {
  return {
    ...config,
    now: 0,
    listedWrites: [],
    finishedWrites: new Set(),
    archivedWrites: new Set(),
    unconfirmedWrites: new Set(),
    writesById: new Map(),
    byteCount: 0,
    nextSequence: 0,
    sentCount: 0,
    runningCalls: new Set(),
    runningRequests: new Set(),
    isBackgroundWoken: false,
    forcings: new Set(),
    isForcingWoken: false,
    queues: new Map(),
    resendOrder: [],
    searchBackoff: { retryAt: 0, retryDelayMs: 0 },
    keyVersions: new VersionCache(config.maxKnownVersions),
    registrations: new VersionCache(config.maxKnownVersions),
    savedFields: new Map(),
    savedIndexEntries: new Map(),
    unsettledQueues: new Set(),
    dirtyWrites: new Set(),
    stateChanges: [],
  };
}

/** Applies `event` at the time `now`, and returns its result. */
export function handleEvent<T>(outbox: Outbox, now: number, event: (outbox: Outbox) => T): T {
  outbox.now = now;
  outbox.dirtyWrites = new Set();
  outbox.stateChanges = [];
  const result = event(outbox);
  settleQueues(outbox);
  return result;
}
