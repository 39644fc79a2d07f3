import type { Scope } from "../concurrency/scope.js";
import { check } from "../protocol/check.js";
import { decode, encode, struct, uint } from "../protocol/codec.js";
import type { TreeHead } from "../protocol/merkle.js";
import { describeVersion, Entry, hashEntry, Key } from "../protocol/write.js";
import { getHttpStatus } from "../routing/status-error.js";
import type { Network } from "./network.js";
import { ProgressFollower } from "./progress.js";
import type { WriteReceipt } from "./results.js";
import type { Holder } from "./write-order.js";

const HolderRequest = struct({ key: Key, version: uint });
const HolderResponse = struct({ index: uint, entry: Entry });
/** Not found, and pruned. */
const MISSING_ENTRY_STATUSES = [404, 410];

/** Proves earlier entries of the current log. */
export class History {
  constructor(private readonly network: Network) {}

  /** Returns the write of `key` and `version` under `head`, or undefined if the nodes no longer have its entry. */
  fetchHolder(scope: Scope, head: TreeHead, key: string, version: number): Promise<Holder | undefined> {
    const { network } = this;
    const log = network.log.id;
    const parse = async (response: Uint8Array) => {
      const { index, entry } = decode(HolderResponse, response);
      const receipt = { log, head, index, leafHash: hashEntry(entry) };
      check(
        entry.write?.key === key && entry.write.version === version && (await this.hasEntry(scope, head, receipt)),
        `entry ${index} does not hold ${describeVersion({ key, version })}`,
      );
      return { write: entry.write, receipt };
    };
    const endpoints = [...network.listAggregators(log), ...network.provider.servers];
    return network.nodes
      .callAny(scope, { endpoints, route: "/v1/holder", request: encode(HolderRequest, { key, version }), parse })
      .catch((error: unknown) => {
        if (!MISSING_ENTRY_STATUSES.includes(getHttpStatus(error))) throw error;
        return undefined;
      });
  }

  /** Reports whether the log under `head` has the entry of `receipt`. */
  async hasEntry(scope: Scope, head: TreeHead, { index, leafHash }: WriteReceipt): Promise<boolean> {
    const follower = new ProgressFollower(this.network, this.network.log.id);
    return (
      index < head.size && (await follower.proveRanges(scope, head, [index, index + 1])).some((proof) => proof.hasLeaf(index, leafHash))
    );
  }
}
