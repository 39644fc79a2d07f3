import type { Scope } from "../concurrency/scope.js";
import { hasCode } from "../errors.js";
import { concatBytes, type Hex, hexToBytes } from "../protocol/bytes.js";
import { check, isFulfilled } from "../protocol/check.js";
import { decode, encode, struct, uint } from "../protocol/codec.js";
import { type Endpoint, getQuorum, type LogConfiguration } from "../protocol/configuration.js";
import { ProvenRanges, type TreeHead } from "../protocol/merkle.js";
import { ProofRequest, ProofResponse } from "../protocol/record.js";
import { describeVersion, Entry, hashEntry, holdsVersion, Key } from "../protocol/write.js";
import { getHttpStatus } from "../routing/status-error.js";
import type { Network } from "./network.js";
import type { Holder } from "./outbox/history.js";
import type { WriteRecord } from "./outbox/record.js";
import { ProgressFollower } from "./progress.js";
import { UnconfirmedError, type WriteReceipt } from "./results.js";

const HolderRequest = struct({ key: Key, version: uint });
const HolderResponse = struct({ index: uint, entry: Entry });
/** Not found, and pruned. */
const MISSING_ENTRY_STATUSES = [404, 410];
const PREVIOUS_LOG_TIMEOUT_MS = 2500;

/** Proves earlier entries of the current log, and saved ones of its predecessors. */
export class History {
  constructor(private readonly network: Network) {}

  /**
   * Returns the write of `key` and `version` under `head`. A missing entry has no proof, so it returns
   * undefined only if 2f + 1 aggregators claim that. Those include an honest one that has confirmed `head`.
   */
  fetchHolder(scope: Scope, head: TreeHead, key: string, version: number): Promise<Holder | undefined> {
    const { network } = this;
    const log = network.log.id;
    const parse = async (response: Uint8Array) => {
      const { index, entry } = decode(HolderResponse, response);
      const receipt = { log, head, index, leafHash: hashEntry(entry) };
      check(
        entry.write?.key === key && holdsVersion(entry.write, version) && (await this.hasEntry(scope, head, receipt).catch(() => false)),
        `entry ${index} does not hold ${describeVersion({ key, version })}`,
      );
      return { write: entry.write, receipt };
    };
    const endpoints = [...network.listAggregators(log), ...network.provider.servers];
    const keysWithoutEntry = new Set<Hex>();
    const isMissing = (error: unknown) => MISSING_ENTRY_STATUSES.includes(getHttpStatus(error));
    const isFinal = (error: unknown, { publicKey }: Endpoint) => {
      if (isMissing(error)) keysWithoutEntry.add(publicKey);
      return hasCode(error, "refused");
    };
    const hasQuorum = ({ aggregatorGroups: [group = []] }: LogConfiguration) =>
      group.filter(({ publicKey }) => keysWithoutEntry.has(publicKey)).length >= getQuorum(group);
    return network.nodes
      .callAny(scope, {
        endpoints,
        hedgesToAll: true,
        route: "/v1/holder",
        request: encode(HolderRequest, { key, version }),
        parse,
        isFinal,
      })
      .catch((error: unknown) => {
        if (!isMissing(error) || !network.listConfigurations(log).some(hasQuorum)) throw error;
        return undefined;
      });
  }

  /** Returns once the current log has saved the entry of `receipt`, and throws if it has saved another one. */
  async waitUntilSaved(scope: Scope, receipt: WriteReceipt): Promise<void> {
    const follower = new ProgressFollower(this.network, receipt.log);
    while (follower.progress.saved.size <= receipt.index) await follower.pollProgress(scope);
    if (!(await this.hasEntry(scope, follower.progress.saved, receipt)))
      throw new UnconfirmedError("unconfirmed", "the saved log lacks the entry of its receipt");
  }

  /** Returns those previous receipts of `entries` that their log has saved. */
  async findSavedInPreviousLog(parent: Scope, entries: WriteRecord[]): Promise<WriteReceipt[]> {
    const { network } = this;
    const savedReceipts: WriteReceipt[] = [];
    if (entries.some(({ previousReceipt }) => previousReceipt)) await parent.wait(network.refreshState());
    const proveSaved = async (scope: Scope, { isConfirmed, previousReceipt }: WriteRecord) => {
      if (!previousReceipt) return;
      const { log, index, leafHash } = previousReceipt;
      const { saved } = network.getProgress(log);
      const parse = (response: Uint8Array) =>
        check(new ProvenRanges(decode(ProofResponse, response).proof, saved).hasLeaf(index, leafHash), "range proof lacks the entry");
      if (index >= saved.size) return;
      const request = concatBytes(hexToBytes(log), encode(ProofRequest, { size: saved.size, positions: [index, index + 1] }));
      // A confirmed receipt needs no proof: an honest aggregator has both its head and the saved head in its log.
      if (
        isConfirmed ||
        (await isFulfilled(
          network.nodes.callAny(scope, { endpoints: network.listAggregators(log), route: "/v1/log-proof", request, parse }),
        ))
      )
        savedReceipts.push(previousReceipt);
    };
    // The nodes of an earlier log may be gone for good, so a missing proof leaves the write undecided.
    await parent.run(
      async (scope) => {
        for (const entry of entries) await proveSaved(scope, entry);
      },
      { timeoutMs: PREVIOUS_LOG_TIMEOUT_MS },
    );
    parent.signal.throwIfAborted();
    return savedReceipts;
  }

  /** Reports whether the log under `head` has the entry of `receipt`. */
  async hasEntry(scope: Scope, head: TreeHead, { index, leafHash }: WriteReceipt): Promise<boolean> {
    const follower = new ProgressFollower(this.network, this.network.log.id);
    return (
      index < head.size && (await follower.proveRanges(scope, head, [index, index + 1])).some((proof) => proof.hasLeaf(index, leafHash))
    );
  }
}
