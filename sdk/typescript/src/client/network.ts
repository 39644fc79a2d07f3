import { runDetached, type Scope } from "../concurrency/scope.js";
import { shareCall } from "../concurrency/shared-call.js";
import { hasCode, TallyrodError } from "../errors.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import { type Hex, hexToBytes, ZERO_HASH } from "../protocol/bytes.js";
import { describeError, getElement, isFulfilled } from "../protocol/check.js";
import { decode, hash, type Infer, list, optional, struct, trailing, uint, versioned } from "../protocol/codec.js";
import { countReplacedMembers, Endpoint, type LogConfiguration } from "../protocol/configuration.js";
import { type Confirmation, Cosigners } from "../protocol/confirmation.js";
import { type FinalState, verifyFinalState } from "../protocol/contract.js";
import { getValidatorQuorum } from "../protocol/finality.js";
import { type Genesis, getWitnessCount } from "../protocol/genesis.js";
import { Log } from "../protocol/log.js";
import type { Frontier } from "../protocol/merkle.js";
import type { Progress } from "../protocol/record.js";
import {
  compareStatuses,
  GenesisMismatchError,
  type LogStatus,
  LogStatusProof,
  encodeStatusRequest,
  StatusResponse,
  verifyFreshStatus,
  verifyLogStatus,
} from "../protocol/status.js";
import { MAX_EDGES, type NodeCall, type Nodes, type Provider } from "../routing/nodes.js";
import { getHttpStatus, OVERLOADED_STATUS } from "../routing/status-error.js";
import { MemberMonitor } from "./member-load.js";
import { NOT_SIGNED, REFUSED, StatusChecker } from "./status-checker.js";

/** Bounds one call to the validators. */
const LEDGER_TIMEOUT_MS = 5000;
/** How long the provider has to relay a request before the client goes to the aggregators itself. */
export const RELAY_TIMEOUT_MS = 1000;
/** Allows 64 receipts on a slow uplink. */
const UPLOAD_TIMEOUT_MS = 3000;
const MIN_UPLOAD_BACKOFF_MS = 50;
/** The contract keeps 4 logs with 4 configurations each. */
const MAX_CONFIGURATIONS = 16;
const REFRESH_INTERVAL_BLOCKS = 2;
/** The provider's failures cause one status check in this fraction of an epoch. */
const FAILURE_CHECK_FRACTION = 1 / 4;
const NO_PROGRESS: Progress = {
  saved: { size: 0, root: ZERO_HASH },
  consistentSize: 0,
  decidedEpochs: 0,
  convicted: false,
  configurationSequence: 0,
};

/** The edges that a client prefers among those of the list with `digest`. */
const KnownEdges = struct({ log: hash, digest: hash, endpoints: list(Endpoint, MAX_EDGES) });
type KnownEdges = Infer<typeof KnownEdges>;

/** What a client stores about the network besides its configurations. The zero hash names no log. */
export const NetworkFacts = versioned(
  struct({
    checkedLog: hash,
    retiredLog: hash,
    epoch: uint,
    roundTripMs: uint,
    edges: optional(KnownEdges),
    checkedSequence: trailing(uint),
    /** The count of decided epochs if the last of them is unverified. */
    unverifiedEpochs: trailing(uint),
  }),
);
export type NetworkFacts = Infer<typeof NetworkFacts>;

/** Makes a call start again, because the directory's configuration or the status of its log has changed. */
export const RECONFIGURED = new Error("the directory's configuration changed");

/** Repeats `attempt` while it fails with {@link RECONFIGURED}. */
export async function retryIfReconfigured<T>(attempt: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (error !== RECONFIGURED) throw error;
    }
  }
}

/** What the client has verified about the directory: its logs, their nodes and the state of their audit. */
export class Network {
  /** Those of every log that the contract still audits, ascending by sequence. The array is replaced, never modified. */
  configurations: LogConfiguration[];
  /** The directory's latest log. */
  log: Log;
  /** Is called when the client learns that a log is convicted. */
  onConviction: (() => void) | undefined;
  #epoch = 0;
  readonly #watchers = new Set<Scope>();
  readonly #progress = new BoundedMap<Hex, Progress>(16);
  /** The latest that any validator has proven. */
  #status: LogStatus | undefined;
  #edges: KnownEdges | undefined;
  #checkedLog = ZERO_HASH;
  #retiredLog = ZERO_HASH;
  #unverifiedEpochs = 0;
  /** The latest configuration whose aggregators the validators have shown to this client. Those of a later one may come from the provider. */
  #checkedSequence = 0;
  readonly memberMonitor: MemberMonitor;
  readonly #statusChecker: StatusChecker;
  readonly #relayStatus: () => Promise<void>;
  /** Reads the final contract state and adopts its configurations and progress. Calls within two blocks share one result. */
  readonly refreshState: () => Promise<FinalState>;
  /** Is {@link refreshState} for the small status of the latest log. It fails with `invalid` if the validators have another genesis file. */
  readonly checkStatus: () => Promise<void>;
  /** Is {@link checkStatus} after nodes have failed a call. It never fails, and its rate is lower because the provider can fail every call. */
  readonly checkStatusAfterFailure: () => Promise<unknown>;

  constructor(
    readonly genesis: Genesis,
    readonly nodes: Nodes,
    /** Ends when the client has closed. */
    readonly scope: Scope,
  ) {
    this.configurations = [genesis.log];
    this.log = new Log(genesis.log.descriptor);
    const lifetimeMs = REFRESH_INTERVAL_BLOCKS * genesis.ledger.blockIntervalMs;
    this.refreshState = shareCall(() => this.#fetchState(), lifetimeMs);
    const extendTimeout = (timeoutMs: number) => nodes.roundTrip.extendTimeout(timeoutMs);
    this.memberMonitor = new MemberMonitor(extendTimeout);
    nodes.onRequest = ({ url }, route) =>
      /report|relay/.test(route) && this.getCosigners().group.some((member) => member.url === url)
        ? this.memberMonitor.startRequest(url)
        : undefined;
    this.#statusChecker = new StatusChecker({
      scope,
      epochMs: this.epochMs,
      reuseMs: lifetimeMs,
      extendTimeout,
      getMemberLoad: () => this.memberMonitor.load,
      getProvider: () => nodes.getCurrentServer(this.provider),
      listAggregators: () => this.listWitnesses(),
      isMemberConnected: () => this.isMemberConnected,
      getValidator: (index) => getElement(nodes.orderEndpoints(genesis.validators), index % genesis.validators.length),
      queryRelay: (parent, relay, nonce) => this.#fetchFreshStatus(parent, relay, nonce),
      queryValidators: (parent, timeoutMs, isSearch) => this.#fetchStatusProofs(parent, timeoutMs, isSearch),
    });
    this.checkStatus = () => this.#statusChecker.check(true);
    this.checkStatusAfterFailure = shareCall(() => isFulfilled(this.#statusChecker.check(false)), this.epochMs * FAILURE_CHECK_FRACTION);
    this.#relayStatus = shareCall(() => this.#fetchRelayedStatus(), genesis.ledger.blockIntervalMs);
  }

  /** The latest known configuration. */
  get configuration(): LogConfiguration {
    return getElement(this.configurations, -1);
  }

  /** The length of an epoch in which no slot is missed. */
  get epochMs(): number {
    return this.genesis.ledger.epochBlocks * this.genesis.ledger.blockIntervalMs;
  }

  /** Whether more than a third of the validators have ever proven the status of the log. */
  get isStatusChecked(): boolean {
    return this.#checkedLog === this.log.id;
  }

  /** Whether the owner has retired the log. */
  get isRetired(): boolean {
    return this.#retiredLog === this.log.id;
  }

  /** Whether the latest verdict in the latest proven status is unverified. */
  get isUnverified(): boolean {
    return this.#unverifiedEpochs > 0;
  }

  /** Whether the application has chosen the address of a server. The client then ignores edges. */
  get hasServerOverride(): boolean {
    return this.configuration.servers.some(({ url }) => url in this.nodes.endpointOverrides);
  }

  /** What the client knows of the edges of the latest log. */
  get edges(): KnownEdges | undefined {
    return this.#edges?.log === this.log.id && !this.hasServerOverride ? this.#edges : undefined;
  }

  /** The nodes that serve the latest log. */
  get provider(): Provider {
    return { edges: this.edges?.endpoints ?? [], servers: this.configuration.servers };
  }

  /** Uses `edges` from the next call on. */
  adoptEdges(edges: KnownEdges): void {
    this.#edges = edges;
  }

  /** Returns what the next client restores. */
  getFacts(): NetworkFacts {
    return {
      checkedLog: this.#checkedLog,
      retiredLog: this.#retiredLog,
      epoch: this.#epoch,
      edges: this.#edges,
      checkedSequence: this.#checkedSequence,
      unverifiedEpochs: this.#unverifiedEpochs || undefined,
      roundTripMs: Math.ceil(this.nodes.roundTrip.estimateMs),
    };
  }

  /** Takes the facts of an earlier client, before the first request. */
  restoreFacts({ checkedLog, retiredLog, epoch, roundTripMs, edges, checkedSequence = 0, unverifiedEpochs = 0 }: NetworkFacts): void {
    [this.#checkedSequence, this.#unverifiedEpochs] = [checkedSequence, unverifiedEpochs];
    [this.#checkedLog, this.#retiredLog, this.#epoch, this.#edges] = [checkedLog, retiredLog, epoch, edges];
    this.nodes.roundTrip.setProvisionalEstimate(roundTripMs);
  }

  /** Takes verified `configurations` if they are later than the known ones. */
  adoptConfigurations(configurations: LogConfiguration[]): void {
    const previous = this.configuration;
    if ((configurations.at(-1)?.sequence ?? 0) <= previous.sequence) return;
    this.configurations = configurations;
    if (this.configuration.descriptor.generation !== previous.descriptor.generation) this.#unverifiedEpochs = 0;
    this.log = new Log(this.configuration.descriptor);
    this.#restartCalls();
  }

  /** Starts the check that {@link waitForRecentStatus} would wait for, in parallel with the caller's request. */
  prefetchStatus(): void {
    this.#statusChecker.prefetch();
  }

  /** Returns once the status has been checked within the last epoch. The caller has just received a response. */
  waitForRecentStatus(scope: Scope): Promise<void> {
    return this.#statusChecker.waitUntilRecent(scope);
  }

  /** Whether {@link waitForRecentStatus} would wait. */
  get isStatusExpired(): boolean {
    return this.#statusChecker.isExpired;
  }

  /** Asks the provider for the configuration with `sequence` if that is unknown. After a failure, the caller's next steps check the status. */
  async resolveConfiguration(scope: Scope, sequence: number): Promise<void> {
    if (sequence > this.configuration.sequence) await isFulfilled(scope.wait(this.#relayStatus()));
  }

  /** Cancels `scope` with {@link RECONFIGURED} when the configurations change, and looks for a change if it lasts longer than `delayMs`. */
  watchConfigurations(scope: Scope, delayMs: number): void {
    const pollLedger = async () => {
      for (; ; delayMs *= 1.5) {
        await scope.sleep(delayMs);
        await this.checkStatusAfterFailure();
      }
    };
    this.#watchers.add(scope);
    scope.signal.addEventListener("abort", () => this.#watchers.delete(scope));
    runDetached(pollLedger());
  }

  /** Raises the lower bound of the ledger's current epoch. */
  mergeEpoch(epoch: number): void {
    this.#epoch = Math.max(this.#epoch, epoch);
  }

  /** Returns the configuration of a log that is in force at `epoch`, then the scheduled ones. It is empty for a log that is no longer audited. */
  listConfigurations(logId: Hex, epoch = this.#epoch): LogConfiguration[] {
    const configurations = this.configurations.filter(({ descriptor }) => new Log(descriptor).id === logId);
    return configurations.filter((_, index) => (configurations[index + 1]?.firstEpoch ?? Infinity) > epoch);
  }

  /** Also returns the configuration that was in force in the previous epoch. */
  listTrustedConfigurations(logId: Hex): LogConfiguration[] {
    return this.listConfigurations(logId, this.#epoch - 1);
  }

  /** Returns the aggregators of a log in force, then the scheduled ones. */
  listAggregators(logId: Hex): Endpoint[] {
    const members = this.listConfigurations(logId).flatMap(({ aggregatorGroups }) => this.nodes.orderEndpoints(aggregatorGroups.flat()));
    return [...new Map(members.map((member) => [member.publicKey, member])).values()];
  }

  /** Returns `group` in the order in which a session asks it. Connected members come first, so that all its requests share one connection. */
  listMembers(group: Endpoint[]): Endpoint[] {
    const { nodes } = this;
    return nodes.orderEndpoints(group).sort((first, second) => Number(nodes.isConnected(second)) - Number(nodes.isConnected(first)));
  }

  /** Returns the first f + 1 members of group 0, which include an honest one. */
  listWitnesses(): Endpoint[] {
    const { group, quorum } = this.getCosigners();
    return this.listMembers(group).slice(0, group.length - quorum + 1);
  }

  /** Whether the first of {@link listWitnesses} needs no dial. */
  get isMemberConnected(): boolean {
    return this.getCosigners().group.some((member) => this.nodes.isConnected(member));
  }

  /** Returns group 0 of the configuration in force. */
  getCosigners(): Cosigners {
    return new Cosigners(this.genesis.id, this.log, getElement(this.listConfigurations(this.log.id), 0));
  }

  /** Returns the configuration with `sequence`, unless it was replaced before the previous epoch: all its aggregators may then be faulty. */
  findTrustedConfiguration(sequence: number): LogConfiguration | undefined {
    return this.listTrustedConfigurations(this.log.id).find((configuration) => configuration.sequence === sequence);
  }

  /** Reports whether `confirmation` confirms `view`. */
  async isConfirmed(view: Frontier, confirmation: Confirmation): Promise<boolean> {
    const configuration = this.findTrustedConfiguration(confirmation.configurationSequence);
    if (!configuration) return false;
    const cosigners = new Cosigners(this.genesis.id, this.log, configuration);
    return cosigners.verifyConfirmation(view, confirmation).then(
      ({ size }) => size >= cosigners.quorum,
      () => false,
    );
  }

  /** Returns the latest verified progress of a log. */
  getProgress(logId: Hex): Progress {
    return this.#progress.get(logId) ?? NO_PROGRESS;
  }

  /** Merges verified `progress`, whose fields only move forward. */
  mergeProgress(logId: Hex, progress: Progress): void {
    const known = this.getProgress(logId);
    this.mergeEpoch(progress.decidedEpochs);
    this.#progress.set(logId, {
      saved: progress.saved.size > known.saved.size ? progress.saved : known.saved,
      consistentSize: Math.max(known.consistentSize, progress.consistentSize),
      decidedEpochs: Math.max(known.decidedEpochs, progress.decidedEpochs),
      convicted: known.convicted || progress.convicted,
      configurationSequence: Math.max(known.configurationSequence, progress.configurationSequence),
    });
    if (progress.convicted && !known.convicted) this.onConviction?.();
  }

  /** Makes one request over the connection that the client has to the provider, which may take `timeoutMs` besides the round trips. */
  callRelay(parent: Scope, route: string, request: Uint8Array<ArrayBuffer>, timeoutMs: number): Promise<Uint8Array> {
    const { nodes } = this;
    return parent.run((scope) => nodes.callNode(scope, nodes.getCurrentServer(this.provider), route, request), {
      // The provider could otherwise inflate the round trip until an attestation misses its window.
      timeoutMs: Math.min(nodes.roundTrip.extendTimeout(timeoutMs), timeoutMs + RELAY_TIMEOUT_MS),
    });
  }

  /** Returns the results of enough validators to include a correct one. A validator whose response is invalid is not asked again. */
  callValidators<T>(
    parent: Scope,
    call: Pick<NodeCall<T>, "route" | "request" | "parse" | "neededCount" | "isFinal">,
    timeoutMs = LEDGER_TIMEOUT_MS,
  ): Promise<T[]> {
    const { genesis, nodes } = this;
    const plan = {
      endpoints: nodes.orderEndpoints(genesis.validators),
      neededCount: getWitnessCount(genesis),
      isFinal: (error: unknown) => !hasCode(error, "unavailable"),
    };
    return parent.run((scope) => nodes.callMany(scope, { ...plan, ...call }), { timeoutMs });
  }

  /**
   * Sends `requests` until `aggregator` has taken or refused them, and returns the responses to those that it has taken. It outlasts the call that started it.
   * A request that fails is repeated after the others, because the aggregator takes receipts that convict even without a budget.
   */
  async uploadReceipts(aggregator: Endpoint, route: string, requests: Uint8Array<ArrayBuffer>[]): Promise<Uint8Array[]> {
    const responses: Uint8Array[] = [];
    const remaining = new Set(requests);
    const retriesEndAt = performance.now() + UPLOAD_TIMEOUT_MS;
    const sendRemaining = async (scope: Scope) => {
      for (let delayMs = MIN_UPLOAD_BACKOFF_MS; ; delayMs *= 2) {
        for (const request of remaining) {
          const outcome = await this.nodes.callNode(scope, aggregator, route, request).then(
            (response) => responses.push(response),
            (error: unknown) => error,
          );
          if (!hasCode(outcome, "unavailable")) remaining.delete(request);
        }
        if (remaining.size === 0 || performance.now() + delayMs > retriesEndAt) return;
        await scope.sleep(delayMs);
      }
    };
    await isFulfilled(this.scope.run(sendRemaining, { timeoutMs: requests.length * UPLOAD_TIMEOUT_MS }));
    return responses;
  }

  async #fetchFreshStatus(scope: Scope, relay: Endpoint, nonce: Hex): Promise<number> {
    const { fresh } = decode(StatusResponse, await this.nodes.callNode(scope, relay, "/v1/relay/status", encodeStatusRequest(nonce)));
    if (!fresh) throw NOT_SIGNED;
    const lagMs = await verifyFreshStatus(this.genesis, nonce, fresh);
    this.#adoptStatus(fresh.status);
    this.#markChecked([getElement(fresh.status.configurations, -1).sequence]);
    return lagMs;
  }

  /**
   * Adopts each proven status at once. A proof has no age, so fewer than a quorum may be those of the faulty
   * validators and a partitioned one. More than a third suffice only if no other validator is overloaded.
   */
  async #fetchStatusProofs(scope: Scope, timeoutMs: number, isSearch: boolean): Promise<void> {
    let mismatch: Error | undefined;
    const [sequences, refusingUrls, unreachableUrls] = [[] as number[], new Set<string>(), new Set<string>()];
    const parse = async (response: Uint8Array, { url }: Endpoint) => {
      refusingUrls.delete(url);
      try {
        const status = await verifyLogStatus(this.genesis, decode(LogStatusProof, response));
        this.#adoptStatus(status);
        sequences.push(getElement(status.configurations, -1).sequence);
      } catch (error) {
        if (error instanceof GenesisMismatchError) mismatch = error;
        throw error;
      }
    };
    const isFinal = (error: unknown, { url }: Endpoint) => {
      if (getHttpStatus(error) === OVERLOADED_STATUS) refusingUrls.add(url);
      if (isSearch && getHttpStatus(error) === 0) unreachableUrls.add(url);
      return !hasCode(error, "unavailable") || unreachableUrls.size === this.genesis.validators.length;
    };
    const call = { route: "/v1/log-status", parse, isFinal, neededCount: getValidatorQuorum(this.genesis) };
    await this.callValidators(scope, call, timeoutMs).catch((error: unknown) => {
      if (mismatch && !this.#status && !this.isStatusChecked) throw new TallyrodError("invalid", mismatch.message);
      const witnessCount = getWitnessCount(this.genesis);
      if (refusingUrls.size > 0 && sequences.length + refusingUrls.size >= witnessCount) throw REFUSED;
      if (sequences.length < witnessCount || scope.signal.aborted) throw error;
    });
    this.#markChecked(sequences);
  }

  #markChecked(sequences: number[]): void {
    this.#checkedLog = this.log.id;
    this.#checkedSequence = Math.max(this.#checkedSequence, ...sequences);
  }

  /**
   * The provider could hide a later status, so each group must keep 2f + 1 members that the validators or the genesis file have shown.
   * A second change of members needs a status check, or a chain of relayed changes could replace them all.
   */
  async #fetchRelayedStatus(): Promise<void> {
    const response = await this.callRelay(this.scope, "/v1/log-status", new Uint8Array(), RELAY_TIMEOUT_MS);
    const status = await verifyLogStatus(this.genesis, decode(LogStatusProof, response));
    const replacedCount = Math.max(
      ...status.configurations.map((next) =>
        new Log(next.descriptor).id === this.log.id ? countReplacedMembers(this.configuration, next) : Infinity,
      ),
    );
    const { sequence } = this.configuration;
    const areMembersChecked = sequence === 0 || (this.isStatusChecked && this.#checkedSequence === sequence);
    if (replacedCount === Infinity || (replacedCount > 0 && !areMembersChecked)) {
      if (getElement(status.configurations, -1).sequence <= sequence) return;
      this.#statusChecker.discardResult(); // It is proven to be outdated.
      return this.scope.run((scope) => scope.wait(this.checkStatus()), { timeoutMs: RELAY_TIMEOUT_MS });
    }
    this.#adoptStatus(status);
    if (areMembersChecked && replacedCount === 0) this.#checkedSequence = this.configuration.sequence;
  }

  #adoptStatus(status: LogStatus): void {
    if (this.#status && compareStatuses(status, this.#status) <= 0) return;
    this.#status = status;
    const { configurations, decidedEpochs, convicted, retired } = status;
    const { descriptor } = getElement(configurations, 0);
    const logId = new Log(descriptor).id;
    // Attestations of earlier logs still need their aggregators.
    const earlier = this.configurations.filter((known) => known.descriptor.generation < descriptor.generation);
    this.adoptConfigurations([...earlier, ...configurations].slice(-MAX_CONFIGURATIONS));
    const hasEnded = (convicted && !this.getProgress(logId).convicted) || (retired && this.#retiredLog !== logId);
    this.mergeProgress(logId, { ...NO_PROGRESS, decidedEpochs, convicted });
    if (retired) this.#retiredLog = logId;
    if (logId === this.log.id && decidedEpochs >= this.#unverifiedEpochs) this.#unverifiedEpochs = status.unverified ? decidedEpochs : 0;
    if (hasEnded) this.#restartCalls();
  }

  #restartCalls(): void {
    for (const scope of this.#watchers) scope.cancel(RECONFIGURED);
  }

  async #fetchState(): Promise<FinalState> {
    const { genesis } = this;
    const call = {
      route: "/v1/ledger/final",
      request: hexToBytes(ZERO_HASH),
      parse: (response: Uint8Array) => verifyFinalState(genesis, response),
    };
    const states = await this.callValidators(this.scope, call).catch(async (error: unknown) => {
      if (error instanceof TallyrodError) throw error;
      await this.checkStatus(); // names the cause of invalid signatures if that is another genesis file
      throw new TallyrodError("unavailable", `too few validators prove a final state: ${describeError(error)}`, { cause: error });
    });
    const state = states.reduce((highest, other) => (other.height > highest.height ? other : highest));
    this.adoptConfigurations(state.logs.flatMap((log) => log.configurations));
    this.mergeEpoch(Math.floor((state.height - genesis.ledger.windowBlocks) / genesis.ledger.epochBlocks));
    for (const log of state.logs) this.mergeProgress(log.id, log.progress);
    return state;
  }
}
