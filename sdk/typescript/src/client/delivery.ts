import { runDetached, type Scope } from "../concurrency/scope.js";
import { hasCode, TallyrodError } from "../errors.js";
import {
  Acknowledgment,
  Attestation,
  hashAttestation,
  MAX_UPLOADED_RECEIPTS,
  ReceiptUpload,
  RelayedAcknowledgments,
  sealDirectAttestation,
  verifyAcknowledgment,
} from "../protocol/attestation.js";
import { describeError, getElement, isFulfilled, splitIntoChunks } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { type Endpoint, getQuorum, selectGroup, type LogConfiguration } from "../protocol/configuration.js";
import { findCoveringEpoch, isClosedToViews } from "../protocol/contract.js";
import { SeedKey } from "../protocol/signature.js";
import type { Context } from "./context.js";
import { RECONFIGURED, RELAY_TIMEOUT_MS, retryIfReconfigured } from "./network.js";
import { ProgressFollower } from "./progress.js";
import { runRelayedCall } from "./relayed-call.js";
import type { AttestationResult } from "./results.js";
import { fetchBoundary } from "./schedule.js";
import { Coverage, deriveAttestationKey, getCoverageKey, listReceiptKeys, type SealedAttestation, StoredReceipt } from "./session.js";

/** Bounds the wait for one group's acknowledgments. */
const QUORUM_TIMEOUT_MS = 5000;
/** Leaves time to post the attestation if no holder of its log answers. */
const PREFIX_TIMEOUT_MS = 2500;

function selectEarliest(acknowledgments: Acknowledgment[], quorum: number): Acknowledgment[] {
  return [...acknowledgments].sort((first, second) => first.epoch - second.epoch).slice(0, quorum);
}

/** Reports whether there is a quorum in which no aggregator delays the verdict by naming a later epoch. */
function hasQuorumWithoutOutlier(acknowledgments: Acknowledgment[], quorum: number): boolean {
  const epochs = selectEarliest(acknowledgments, quorum).map(({ epoch }) => epoch);
  return epochs.length === quorum && getElement(epochs, -1) <= getElement(epochs, quorum >> 1);
}

function areAllMatched({ statuses }: Acknowledgment): boolean {
  return statuses.every((status) => status === "matched");
}

/** Hands one attestation to the audit: through a relay, to its aggregators, or else straight to the ledger. */
export class Delivery {
  /** 2f + 1 verified acknowledgments, ascending by epoch, or none. */
  acknowledgments: Acknowledgment[] = [];
  /** Why no aggregator quorum covers the attestation. */
  quorumError: unknown;
  /** The attestation's log has a successor, and the contract has dropped it or takes no further view of it. */
  isObsolete = false;
  /** f + 1 aggregators have the receipts or do not need them. */
  hasDeliveredReceipts = false;
  /** f + 1 aggregators, and so an honest one, have acknowledged the attestation with every view in their logs. The ledger would give the audit no new view. */
  isMatched = false;
  /** An aggregator has acknowledged a view that its log lacks. */
  hasUnmatchedView = false;
  /** A relay has been overloaded or has lacked a quorum. */
  #hasBusyRelay = false;
  /** No member has answered, because they are overloaded. */
  #hasOverload = false;
  #collection: Promise<Acknowledgment[]> | undefined;
  #storedCoverage: Uint8Array | undefined;
  readonly #attestation: Attestation;
  readonly #uploads: Promise<unknown>[] = [];

  constructor(
    private readonly context: Context,
    private readonly scope: Scope,
    private readonly sealed: SealedAttestation,
    /** The client stays online and repeats the delivery. */
    private readonly isScheduled = false,
    /** The same request has signed a later attestation, so it cannot succeed through the ledger. */
    private readonly precedesNew = false,
    /** Reports whether f + 1 aggregators keep the receipt with a key of the store. */
    private readonly isReported: (storeKey: string) => boolean = () => false,
    /** An honest member has every view in its log, as a confirmation or an earlier delivery has shown, and that log runs. */
    private readonly isDeferrable = false,
    /** No unconfirmed result has reached the application, and this is one of the attestation's first deliveries. */
    private readonly isProtected = false,
    /** Reports whether a report has delivered or is delivering the receipt with a key of the store. */
    private readonly hasReport: (storeKey: string) => boolean = () => true,
  ) {
    this.#attestation = sealed.attestation;
  }

  /** The ledger would give the audit no new view. */
  get isRedundant(): boolean {
    return this.isMatched || (this.isDeferrable && !this.hasUnmatchedView);
  }

  /**
   * Fails with `unavailable` if neither an aggregator quorum nor the ledger took the attestation.
   * It asks the aggregators only after `probe` has found a quorum, and otherwise shares its failure.
   */
  async run(probe: Delivery = this): Promise<AttestationResult> {
    const { client, operations, rejectedCount } = this.#attestation;
    const result = { hash: hashAttestation(this.#attestation), publicKey: client, operationCount: operations.size, rejectedCount };
    this.context.network.prefetchStatus();
    // A blocked store must not keep the views from the ledger.
    runDetached(this.context.state.store.get(getCoverageKey(this.#attestation)).then((stored) => (this.#storedCoverage = stored)));
    try {
      await probe.#collectOnce();
      this.acknowledgments = await this.#collectOnce();
      return { ...result, direct: false, epoch: getElement(this.acknowledgments, -1).epoch };
    } catch (quorumError) {
      this.quorumError = quorumError;
      if (!(await isFulfilled(probe.#collectOnce())))
        [this.isMatched, this.hasUnmatchedView, this.#hasBusyRelay, this.#hasOverload] = [
          probe.isMatched,
          probe.hasUnmatchedView,
          probe.#hasBusyRelay,
          probe.#hasOverload,
        ];
      if (this.#storedCoverage) {
        const coverage = decode(Coverage, this.#storedCoverage);
        if (coverage.direct) await isFulfilled(this.#findCoveringEpoch()); // a consistent epoch needs no receipts
        return { ...result, ...coverage };
      }
      // In an outage of the aggregators, every session's retries would saturate the validators and fill the direct lane, which victims need.
      // A busy relay shows such an outage to a closing session too. A provider that feigns one withholds no view from the audit.
      // Overloaded members leave every session with an unconfirmed view, so they also postpone the post of a protected one.
      const isOutageShared = (this.isRedundant && (this.#hasBusyRelay || this.#hasOverload)) || (this.isProtected && this.#hasOverload);
      const { log, isRetired } = this.context.network;
      if (((this.isMatched && this.isScheduled) || (isOutageShared && !isRetired)) && this.#attestation.log === log.id)
        throw new TallyrodError("unavailable", `no aggregator quorum (${describeError(quorumError)})`, { cause: quorumError });
      return { ...result, direct: true, epoch: await this.#deliverDirectly() };
    } finally {
      await isFulfilled(this.scope.wait(Promise.all(this.#uploads)));
    }
  }

  #collectOnce(): Promise<Acknowledgment[]> {
    const { network } = this.context;
    const { ledger } = network.genesis;
    const askMembers = (scope: Scope) => retryIfReconfigured(() => this.#collectFromConfigurations(scope));
    let needsDirect = false;
    // A blocked store must not delay the delivery.
    if (!this.#collection && !this.isDeferrable)
      runDetached(
        listReceiptKeys(this.context.state.store, this.sealed.receipts).then((keys) => (needsDirect = !keys.every(this.hasReport))),
      );
    return (this.#collection ??=
      this.#attestation.log !== network.log.id
        ? askMembers(this.scope)
        : runRelayedCall(network, this.scope, {
            route: "/v1/relay/attest",
            request: encode(Attestation, this.#attestation),
            providerTimeoutMs: Math.min(RELAY_TIMEOUT_MS, (ledger.windowBlocks * ledger.blockIntervalMs) / 4),
            directTimeoutMs: QUORUM_TIMEOUT_MS,
            isDeferrable: this.isDeferrable,
            // Many restored sessions have receipts in an overload.
            needsDirect: () => needsDirect && (this.sealed.isPosted || network.memberMonitor.load !== "overloaded"),
            onBusyRelay: () => (this.#hasBusyRelay = true),
            onOverload: () => (this.#hasOverload = true),
            parse: (response, scope) => this.#parseRelayed(response, scope),
            askMembers,
          }));
  }

  /** Counts only the acknowledgments that match every view, unless a report has delivered the receipts, which the aggregators otherwise need. */
  async #parseRelayed(response: Uint8Array, scope: Scope): Promise<Acknowledgment[]> {
    const { network } = this.context;
    await network.waitForRecentStatus(scope);
    // In the window that starts a configuration's first epoch, the replaced group still acknowledges for the previous one.
    const configurations = network.listTrustedConfigurations(this.#attestation.log);
    for (const [index, configuration] of configurations.entries()) {
      const selected = await this.#selectRelayed(response, configuration, configurations[index + 1]);
      if (selected) return selected;
    }
    throw new Error("the relayed acknowledgments have no quorum");
  }

  async #selectRelayed(
    response: Uint8Array,
    configuration: LogConfiguration,
    successor?: LogConfiguration,
  ): Promise<Acknowledgment[] | undefined> {
    const { network } = this.context;
    const { id } = network.genesis;
    const group = selectGroup(configuration, this.#attestation.client);
    const knownSequence = network.configuration.sequence;
    const valid = new Map<Endpoint, Acknowledgment>();
    const areReceiptsReported = async () => {
      const keys = await this.scope.wait(listReceiptKeys(this.context.state.store, this.sealed.receipts));
      return keys.length > 0 && keys.every(this.isReported);
    };
    for (const { member, acknowledgment } of decode(RelayedAcknowledgments, response)) {
      const aggregator = group[member];
      if (
        !aggregator ||
        !(areAllMatched(acknowledgment) || (await areReceiptsReported())) ||
        acknowledgment.configurationSequence > knownSequence
      )
        continue;
      if (await isFulfilled(verifyAcknowledgment(aggregator.publicKey, this.#attestation, acknowledgment, id)))
        valid.set(aggregator, acknowledgment);
    }
    const selected = selectEarliest([...valid.values()], getQuorum(group));
    const isCovered =
      hasQuorumWithoutOutlier(selected, getQuorum(group)) && getElement(selected, -1).epoch < (successor?.firstEpoch ?? Infinity);
    this.hasDeliveredReceipts ||= isCovered;
    return isCovered ? selected : undefined;
  }

  /** Returns the acknowledgments of the group that audits the last one's epoch. */
  async #collectFromConfigurations(scope: Scope): Promise<Acknowledgment[]> {
    const { network } = this.context;
    const known = network.configurations;
    // The window of the previous epoch may be open. Afterwards its replaced members refuse, so they get no retries.
    const configurations = network.listTrustedConfigurations(this.#attestation.log);
    const inForce = network.listConfigurations(this.#attestation.log)[0];
    for (const [index, configuration] of configurations.entries()) {
      const successor = configurations[index + 1];
      try {
        const group = selectGroup(configuration, this.#attestation.client);
        const isReplaced = configuration.sequence < (inForce?.sequence ?? 0);
        const acknowledgments = await this.#collectFromGroup(scope, group, getElement(configurations, -1).sequence, isReplaced);
        await network.waitForRecentStatus(scope);
        if (network.listTrustedConfigurations(this.#attestation.log)[0] !== configurations[0]) throw RECONFIGURED;
        if (!successor || getElement(acknowledgments, -1).epoch < successor.firstEpoch) return acknowledgments;
      } catch (error) {
        // Replaced aggregators may also refuse at once.
        if (!successor && hasCode(error, "refused")) await isFulfilled(scope.wait(network.checkStatus()));
        if (error === RECONFIGURED || network.configurations !== known) throw RECONFIGURED;
        if (!successor) throw error;
      }
    }
    throw new TallyrodError("unavailable", `log ${this.#attestation.log} is no longer audited`);
  }

  async #collectFromGroup(parent: Scope, group: Endpoint[], knownSequence: number, isReplaced: boolean): Promise<Acknowledgment[]> {
    const { network } = this.context;
    const { nodes } = network;
    const quorum = getQuorum(group);
    const receiptHolders = new Set<Endpoint>();
    const matchingMembers = new Set<Endpoint>();
    this.isMatched = false;
    const parse = async (response: Uint8Array, aggregator: Endpoint) => {
      const acknowledgment = await this.#parseAcknowledgment(response, aggregator, knownSequence);
      if (areAllMatched(acknowledgment)) this.isMatched = matchingMembers.add(aggregator).size > group.length - quorum;
      else this.hasUnmatchedView = true;
      const deliverReceipts = async () => {
        // requestsReceipts is ignored: it is unsigned, and a provider can clear it by attesting the view first.
        if (areAllMatched(acknowledgment) || (await this.#uploadReceipts(aggregator)))
          this.hasDeliveredReceipts ||= receiptHolders.add(aggregator).size > group.length - quorum;
      };
      this.#uploads.push(isFulfilled(deliverReceipts())); // the acknowledgment stands without the receipts
      return acknowledgment;
    };
    const call = {
      endpoints: network.listMembers(group),
      neededCount: quorum,
      maxHedgeDelayMs: QUORUM_TIMEOUT_MS / 3,
      route: "/v1/attest",
      request: encode(Attestation, this.#attestation),
      parse,
      ...(isReplaced && { isFinal: () => true }),
      // An outlier that nobody replaces still makes a quorum, unless it is distant.
      isComplete: (acknowledgments: Acknowledgment[]) => hasQuorumWithoutOutlier(acknowledgments, quorum),
    };
    const collect = (scope: Scope) => {
      network.watchConfigurations(scope, QUORUM_TIMEOUT_MS / 2);
      return nodes.callMany(scope, call);
    };
    const selected = selectEarliest(await parent.run(collect, { timeoutMs: QUORUM_TIMEOUT_MS }), quorum);
    const { epoch } = getElement(selected, -1);
    // The median alone is no bound, because members repeat their old epoch for a retried attestation.
    if (epoch > getElement(selected, quorum >> 1).epoch + 1 && epoch > (await fetchBoundary({ ...this.context, scope: parent })).epoch + 1)
      throw new TallyrodError("unavailable", `an aggregator names the future epoch ${epoch}`);
    return selected;
  }

  async #parseAcknowledgment(response: Uint8Array, aggregator: Endpoint, knownSequence: number): Promise<Acknowledgment> {
    const acknowledgment = decode(Acknowledgment, response);
    await verifyAcknowledgment(aggregator.publicKey, this.#attestation, acknowledgment);
    // The old group's quorum need not intersect the new one's in a correct member.
    if (acknowledgment.configurationSequence > knownSequence) {
      runDetached(this.context.network.checkStatus());
      const message = `the aggregator acknowledges under configuration ${acknowledgment.configurationSequence}; the latest known is ${knownSequence}`;
      throw new TallyrodError("unavailable", message);
    }
    return acknowledgment;
  }

  /** Reports whether no receipt is left to give to `aggregator`. */
  async #uploadReceipts(aggregator: Endpoint): Promise<boolean> {
    const { state, network, options } = this.context;
    if (options.uploadReceipts === false) return true;
    const stored = await Promise.all((await listReceiptKeys(state.store, this.sealed.receipts)).map((key) => state.store.get(key)));
    const receipts = stored.flatMap((receipt) => (receipt ? decode(StoredReceipt, receipt) : []));
    const attestationHash = hashAttestation(this.#attestation);
    const requests = splitIntoChunks(receipts, MAX_UPLOADED_RECEIPTS).map((observations) =>
      encode(ReceiptUpload, { attestationHash, observations }),
    );
    return (await network.uploadReceipts(aggregator, "/v1/receipts", requests)).length === requests.length;
  }

  /** Returns the covering epoch if the final ledger state shows one, and otherwise posts the attestation. */
  async #deliverDirectly(): Promise<number | undefined> {
    const { network } = this.context;
    const epoch = await this.#findCoveringEpoch().catch(() => undefined);
    if (epoch !== undefined) return epoch;
    if (this.isObsolete) throw new TallyrodError("unavailable", `the contract no longer audits log ${this.#attestation.log}`);
    if (this.isRedundant && this.precedesNew) throw this.quorumError;
    const request = sealDirectAttestation(network.genesis.id, this.#attestation, this.#getKey());
    try {
      await network.callValidators(this.scope, {
        route: "/v1/submit",
        request,
        parse: () => undefined,
        ...(this.isRedundant && { neededCount: 1 }),
      });
    } catch (error) {
      if (this.sealed.isPosted) return undefined;
      const message = `no aggregator quorum (${describeError(this.quorumError)}), and the ledger did not accept the attestation (${describeError(error)})`;
      throw new TallyrodError("unavailable", message, { cause: error });
    }
    return undefined;
  }

  /** The first release signed every attestation with the seed's own key. */
  #getKey(): SeedKey {
    const { seed } = this.context.state.getLastWritten();
    const key = deriveAttestationKey(seed, this.sealed.receipts);
    return key.publicKey === this.#attestation.client ? key : new SeedKey(seed);
  }

  /** The final state holds the attestation or each of its views, or a consistent epoch covers them. */
  async #findCoveringEpoch(): Promise<number | undefined> {
    const { network } = this.context;
    const { log, views } = this.#attestation;
    if (!this.sealed.isPosted && log === network.log.id) return undefined;
    const { logs } = await this.scope.wait(network.refreshState());
    const audit = logs.find(({ id }) => id === log);
    const latest = logs.find(({ id }) => id === network.log.id);
    this.isObsolete = latest !== undefined && (!audit || isClosedToViews(audit, latest, views.length));
    const epoch = audit && findCoveringEpoch(audit, this.#attestation);
    if (!audit || epoch !== undefined || views.some((view) => view.size > audit.progress.consistentSize)) return epoch;
    const isPrefix = await this.scope.run((scope) => new ProgressFollower(network, log).findPrefixes(scope, audit.progress.saved, views), {
      timeoutMs: PREFIX_TIMEOUT_MS,
    });
    const isConsistent = isPrefix.every(Boolean);
    this.hasDeliveredReceipts ||= isConsistent;
    return isConsistent ? audit.progress.decidedEpochs - 1 : undefined;
  }
}
