import { runDetached, type Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import {
  Acknowledgment,
  Attestation,
  hashAttestation,
  ReceiptUpload,
  sealDirectAttestation,
  verifyAcknowledgment,
} from "../protocol/attestation.js";
import { describeError, getElement, isFulfilled } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { type Endpoint, getQuorum, selectGroup } from "../protocol/configuration.js";
import { getWitnessCount } from "../protocol/genesis.js";
import type { Context } from "./context.js";
import { LEDGER_TIMEOUT_MS, RECONFIGURED, retryIfReconfigured } from "./network.js";
import { ProgressFollower } from "./progress.js";
import type { AttestationResult } from "./results.js";
import { listReceiptKeys, type SealedAttestation, StoredReceipt } from "./session.js";

/** Bounds the wait for one group's acknowledgments. */
const QUORUM_TIMEOUT_MS = 5000;
const UPLOAD_TIMEOUT_MS = 2000;

/** Hands one attestation to the audit: to its aggregators, or else straight to the ledger. */
export class Delivery {
  /** 2f + 1 verified acknowledgments, ascending by epoch, or none. */
  acknowledgments: Acknowledgment[] = [];
  readonly #attestation: Attestation;
  readonly #uploads: Promise<unknown>[] = [];

  constructor(
    private readonly context: Context,
    private readonly scope: Scope,
    private readonly sealed: SealedAttestation,
  ) {
    this.#attestation = sealed.attestation;
  }

  /** Fails with `unavailable` if neither an aggregator quorum nor the ledger took the attestation. */
  async run(): Promise<AttestationResult> {
    const { operations, rejectedCount } = this.#attestation;
    const result = { hash: hashAttestation(this.#attestation), operationCount: operations.size, rejectedCount };
    try {
      this.acknowledgments = await retryIfReconfigured(() => this.#collectFromConfigurations());
      return { ...result, direct: false, epoch: getElement(this.acknowledgments, -1).epoch };
    } catch (quorumError) {
      return { ...result, direct: true, epoch: await this.#deliverDirectly(quorumError) };
    } finally {
      await Promise.all(this.#uploads);
    }
  }

  /** Returns the acknowledgments of the group that audits the last one's epoch. */
  async #collectFromConfigurations(): Promise<Acknowledgment[]> {
    const { network } = this.context;
    const known = network.configurations;
    const configurations = network.listConfigurations(this.#attestation.log);
    for (const [index, configuration] of configurations.entries()) {
      const successor = configurations[index + 1];
      try {
        const group = selectGroup(configuration, this.#attestation.client);
        const acknowledgments = await this.#collectFromGroup(group, getElement(configurations, -1).sequence);
        if (!successor || getElement(acknowledgments, -1).epoch < successor.firstEpoch) return acknowledgments;
      } catch (error) {
        // Replaced aggregators may also refuse at once.
        if (!successor) await isFulfilled(this.scope.wait(network.refreshState()));
        if (network.configurations !== known) throw RECONFIGURED;
        if (!successor) throw error;
      }
    }
    throw new TallyrodError("unavailable", `log ${this.#attestation.log} is no longer audited`);
  }

  async #collectFromGroup(group: Endpoint[], knownSequence: number): Promise<Acknowledgment[]> {
    const { network } = this.context;
    const { nodes } = network;
    const quorum = getQuorum(group);
    const selectEarliest = (acknowledgments: Acknowledgment[]) =>
      [...acknowledgments].sort((first, second) => first.epoch - second.epoch).slice(0, quorum);
    const call = {
      endpoints: nodes.rotateEndpoints(group),
      neededCount: quorum,
      route: "/v1/attest",
      request: encode(Attestation, this.#attestation),
      parse: (response: Uint8Array, aggregator: Endpoint) => this.#parseAcknowledgment(response, aggregator, knownSequence),
      // One aggregator must not delay the verdict by naming a later epoch. An outlier that nobody replaces still makes a quorum.
      isComplete(acknowledgments: Acknowledgment[]) {
        const epochs = selectEarliest(acknowledgments).map(({ epoch }) => epoch);
        return getElement(epochs, -1) <= getElement(epochs, quorum >> 1);
      },
    };
    const collect = (scope: Scope) => {
      network.watchConfigurations(scope, QUORUM_TIMEOUT_MS / 2);
      return nodes.callMany(scope, call);
    };
    return selectEarliest(await this.scope.run(collect, { timeoutMs: QUORUM_TIMEOUT_MS }));
  }

  async #parseAcknowledgment(response: Uint8Array, aggregator: Endpoint, knownSequence: number): Promise<Acknowledgment> {
    const acknowledgment = decode(Acknowledgment, response);
    await verifyAcknowledgment(aggregator.publicKey, this.#attestation, acknowledgment);
    // The old group's quorum need not intersect the new one's in a correct member.
    if (acknowledgment.configurationSequence > knownSequence) {
      runDetached(this.context.network.refreshState());
      const message = `the aggregator acknowledges under configuration ${acknowledgment.configurationSequence}; the latest known is ${knownSequence}`;
      throw new TallyrodError("unavailable", message);
    }
    const isUnconfirmed = acknowledgment.statuses.some((status) => status !== "confirmed");
    if (acknowledgment.requestsReceipts && isUnconfirmed && (this.context.options.uploadReceipts ?? true)) {
      // The upload is best effort: the acknowledgment stands without the receipts.
      this.#uploads.push(isFulfilled(this.scope.run((scope) => this.#uploadReceipts(scope, aggregator), { timeoutMs: UPLOAD_TIMEOUT_MS })));
    }
    return acknowledgment;
  }

  async #uploadReceipts(scope: Scope, aggregator: Endpoint): Promise<void> {
    const { state, network } = this.context;
    const stored = await Promise.all(listReceiptKeys(this.sealed.receipts).map((key) => state.store.get(key)));
    const observations = stored.flatMap((receipt) => (receipt ? decode(StoredReceipt, receipt) : []));
    if (observations.length === 0) return;
    await network.nodes.callNode(
      scope,
      aggregator,
      "/v1/receipts",
      encode(ReceiptUpload, { attestationHash: hashAttestation(this.#attestation), observations }),
    );
  }

  /** Returns the covering epoch if the final ledger state shows one, and otherwise posts the attestation. */
  async #deliverDirectly(quorumError: unknown): Promise<number | undefined> {
    const { genesis, nodes } = this.context.network;
    const epoch = await this.#findCoveringEpoch().catch(() => undefined);
    if (epoch !== undefined) return epoch;
    const call = {
      endpoints: nodes.rotateEndpoints(genesis.validators),
      neededCount: getWitnessCount(genesis),
      route: "/v1/submit",
      request: sealDirectAttestation(genesis.id, this.#attestation, this.context.state.key),
      parse: () => undefined,
    };
    try {
      await this.scope.run((scope) => nodes.callMany(scope, call), { timeoutMs: LEDGER_TIMEOUT_MS });
    } catch (error) {
      if (this.sealed.isPosted) return undefined;
      const message = `no aggregator quorum (${describeError(quorumError)}), and the ledger did not accept the attestation (${describeError(error)})`;
      throw new TallyrodError("unavailable", message, { cause: error });
    }
    return undefined;
  }

  /** The final state holds the attestation or makes it redundant: a consistent epoch covers its views, or its log is no longer audited. */
  async #findCoveringEpoch(): Promise<number | undefined> {
    const { network } = this.context;
    const { log, views } = this.#attestation;
    if (network.listConfigurations(log).length === 0) return 0;
    if (!this.sealed.isPosted) return undefined;
    const audit = (await this.scope.wait(network.refreshState())).logs.find(({ id }) => id === log);
    const hash = hashAttestation(this.#attestation);
    const receipt = audit?.directReceipts.find(({ attestationHash }) => attestationHash === hash);
    if (!audit || receipt || views.some((view) => view.size > audit.progress.consistentSize)) return receipt?.epoch;
    const isPrefix = await new ProgressFollower(network, log).findPrefixes(this.scope, audit.progress.saved, views);
    return isPrefix.every(Boolean) ? audit.progress.decidedEpochs - 1 : undefined;
  }
}
