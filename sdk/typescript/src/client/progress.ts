import type { Scope } from "../concurrency/scope.js";
import { hasCode, TallyrodError } from "../errors.js";
import { type Hex, hexToBytes } from "../protocol/bytes.js";
import { check, getElement, isFulfilled } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { type Endpoint, getQuorum } from "../protocol/configuration.js";
import { verifyRecordProof } from "../protocol/finality.js";
import { MAX_PROOF_CUTS, normalizeCuts, ProvenRanges, type TreeHead } from "../protocol/merkle.js";
import { LedgerRecord, type Progress, ProgressRequest, ProgressResponse, ProofRequest, ProofResponse } from "../protocol/record.js";
import type { NodeCall } from "../routing/nodes.js";
import type { Network } from "./network.js";
import type { WriteReceipt } from "./results.js";

/** Bounds one wait for a new Progress record or for range proofs. */
const POLL_TIMEOUT_MS = 10_000;
/** Exceeds the 3 blocks between the commitments of a growing log. */
const POLL_HOLD_BLOCKS = 4;
/** How long a single query waits for the aggregators before it asks the validators. */
const QUERY_TIMEOUT_MS = 1000;
/** An even length keeps the two cuts around a leaf in one proof. */
const POSITIONS_PER_PROOF = MAX_PROOF_CUTS - 2;

/** Follows the final Progress records of one log, and judges receipts under them. */
export class ProgressFollower {
  #nextIndex = 0;
  #comparedAt = performance.now();
  /** The node that gave the latest record. */
  #source: Endpoint | undefined;

  constructor(
    private readonly network: Network,
    readonly logId: Hex,
  ) {}

  /** The latest verified progress. */
  get progress(): Progress {
    return this.network.getProgress(this.logId);
  }

  /** Asks f + 1 aggregators, so that a faulty one cannot hide a record, or else the validators. */
  async fetchProgress(scope: Scope): Promise<void> {
    const { network } = this;
    const group = getElement(network.configuration.aggregatorGroups, 0);
    const neededCount = group.length - getQuorum(group) + 1;
    const timeoutMs = network.nodes.roundTrip.extendTimeout(QUERY_TIMEOUT_MS);
    const call = { ...this.#buildCall(0), endpoints: network.listAggregators(this.logId), neededCount, maxHedgeDelayMs: timeoutMs / 2 };
    const isAnswered = await isFulfilled(scope.run((query) => network.nodes.callMany(query, call), { timeoutMs }));
    if (!isAnswered || this.#isConfigurationOld()) await scope.wait(network.refreshState());
  }

  /** Returns when there is a new record, or after a timeout. It fails, after a pause, if neither the aggregators nor the validators answer. */
  async pollProgress(scope: Scope): Promise<void> {
    const { network } = this;
    const { blockIntervalMs } = network.genesis.ledger;
    const call = { ...this.#buildCall(this.#nextIndex), endpoints: this.#listSources(), holdMs: POLL_HOLD_BLOCKS * blockIntervalMs };
    const isAnswered = await isFulfilled(scope.run((poll) => network.nodes.callAny(poll, call), { timeoutMs: POLL_TIMEOUT_MS }));
    scope.signal.throwIfAborted();
    if (!isAnswered) await scope.sleep(blockIntervalMs);
    if (!isAnswered || this.#isConfigurationOld()) await scope.wait(network.refreshState());
    // One source could hand out old records, one at a time, for ever.
    if (performance.now() < this.#comparedAt + network.epochMs / 2) return;
    this.#comparedAt = performance.now();
    await this.fetchProgress(scope);
  }

  #isConfigurationOld(): boolean {
    return this.progress.configurationSequence > this.network.configuration.sequence;
  }

  /** Returns the node that answered last, the provider's relay, and the aggregators. */
  #listSources(): Endpoint[] {
    const { network, logId } = this;
    const relay = logId === network.log.id ? [network.nodes.getCurrentServer(network.provider)] : [];
    const isSource = (endpoint: Endpoint) => Number(endpoint.url === this.#source?.url);
    return [...relay, ...network.listAggregators(logId)].sort((first, second) => isSource(second) - isSource(first));
  }

  #buildCall(minimumIndex: number): Omit<NodeCall<void>, "endpoints"> {
    const parse = async (response: Uint8Array, source: Endpoint) => {
      const proof = decode(ProgressResponse, response).record;
      await verifyRecordProof(this.network.genesis, proof);
      const { log, progress } = decode(LedgerRecord, hexToBytes(proof.record));
      check(progress && log === this.logId, `record ${proof.index} is not a progress record of log ${this.logId}`);
      this.network.mergeProgress(log, progress);
      if (proof.index < minimumIndex)
        throw new TallyrodError("unavailable", `${source.url} has no progress record from index ${minimumIndex} on`);
      if (proof.index >= this.#nextIndex) [this.#nextIndex, this.#source] = [proof.index + 1, source];
    };
    return {
      isFinal: (error) => !hasCode(error, "unavailable"),
      route: "/v1/progress",
      request: encode(ProgressRequest, { minimumIndex, positions: [] }),
      parse,
    };
  }

  /** Obtains verified proofs under `tree` that together have cuts at all `positions`. */
  async proveRanges(scope: Scope, tree: TreeHead, positions: number[]): Promise<ProvenRanges[]> {
    const { network } = this;
    const servers = network.nodes.orderEndpoints(network.listConfigurations(this.logId).at(-1)?.servers ?? []);
    const endpoints = [...new Set([...this.#listSources(), ...servers])];
    const proofs = [];
    for (let start = 0; start < positions.length; start += POSITIONS_PER_PROOF) {
      const chunk = positions.slice(start, start + POSITIONS_PER_PROOF);
      const parse = (response: Uint8Array) => {
        const { proof } = decode(ProofResponse, response);
        check(proof.cuts.join() === normalizeCuts(tree.size, chunk).join(), "range proof does not have the requested cuts");
        return new ProvenRanges(proof, tree);
      };
      const call = { endpoints, route: "/v1/proof", request: encode(ProofRequest, { size: tree.size, positions: chunk }), parse };
      proofs.push(await scope.run((query) => network.nodes.callAny(query, call), { timeoutMs: POLL_TIMEOUT_MS }));
    }
    return proofs;
  }

  /** Reports, for each of `heads`, whether it is a prefix of `tree`. */
  async findPrefixes(scope: Scope, tree: TreeHead, heads: TreeHead[]): Promise<boolean[]> {
    const sizes = new Set(heads.map((head) => head.size).filter((size) => size < tree.size));
    const proofs = await this.proveRanges(scope, tree, [...sizes]);
    return heads.map(({ size, root }) =>
      size === tree.size ? root === tree.root : proofs.some((proof) => proof.getPrefixRoot(size) === root),
    );
  }

  /** Returns the state that `progress` proves for each of `receipts`. */
  async resolveWriteStates(
    scope: Scope,
    { saved, convicted }: Progress,
    receipts: WriteReceipt[],
  ): Promise<("receipted" | "saved" | "dropped")[]> {
    const heads = receipts.map((receipt) => receipt.head);
    const isPrefix = await this.findPrefixes(scope, saved, heads);
    // A receipt on another branch of the log may still name an entry that both branches share.
    const unresolved = new Set(
      receipts.filter(({ head, index }, position) => !isPrefix[position] && index < saved.size && (head.size <= saved.size || convicted)),
    );
    const positions = [...unresolved].flatMap(({ index }) => [index, index + 1]);
    const proofs = await this.proveRanges(scope, saved, positions);
    return receipts.map((receipt, position) => {
      if (!unresolved.has(receipt)) return isPrefix[position] ? "saved" : "receipted";
      return proofs.some((proof) => proof.hasLeaf(receipt.index, receipt.leafHash)) ? "saved" : "dropped";
    });
  }
}
