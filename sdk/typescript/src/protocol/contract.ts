import { check } from "./check.js";
import { bool, bytes, type Codec, decode, hash, type Infer, list, optional, publicKey, refine, struct, uint, versioned } from "./codec.js";
import { LogConfiguration } from "./configuration.js";
import { FinalityProof, verifyFinality } from "./finality.js";
import type { Genesis } from "./genesis.js";
import { hashValue } from "./hash.js";
import { Checkpoint } from "./log.js";
import { TreeHead } from "./merkle.js";
import { BundleSummary, PostedBundle, Progress, Reason } from "./record.js";

const longList = <T>(element: Codec<T>) => list(element, 1 << 14);
const shortList = <T>(element: Codec<T>) => refine(list(element, 4), (elements) => elements.length > 0, "list is empty");

const OverdueReport = struct({ epoch: uint, height: uint, reason: Reason, unaccounted: optional(Checkpoint) });

/** The audit of one log. A client uses `configurations`, `directReceipts` and `progress`. */
const LogState = struct({
  id: hash,
  configurations: shortList(LogConfiguration),
  predecessor: optional(LogConfiguration),
  nextEpoch: uint,
  openEpoch: uint,
  requiredSize: uint,
  commitmentEpoch: uint,
  convictionCount: uint,
  firstConvictionIndex: uint,
  epochConvictionCount: uint,
  ledgerWrites: uint,
  hashCount: uint,
  slots: longList(
    struct({
      aggregator: publicKey,
      epoch: uint,
      bundle: optional(BundleSummary),
      ok: TreeHead,
      overdueCount: uint,
      overdueBlock: uint,
      overdue: optional(OverdueReport),
    }),
  ),
  aggregators: longList(struct({ key: publicKey, held: TreeHead, nextLateEpoch: uint })),
  lateBundles: longList(PostedBundle),
  views: longList(struct({ sender: publicKey, epoch: uint, checkpoint: Checkpoint, resolved: bool })),
  commitments: longList(struct({ height: uint, checkpoint: Checkpoint })),
  directReceipts: longList(struct({ attestationHash: hash, epoch: uint })),
  violationIds: longList(hash),
  progress: Progress,
  retired: bool,
});

/** The state of the audit contract. `logs` has the most recent generations, oldest first. */
export const ContractState = versioned(struct({ recordCount: uint, configurationIndex: uint, logs: shortList(LogState) }));

/** The contract state after the final block at `height`. */
export type FinalState = Infer<typeof ContractState> & { height: number };

const FinalStateResponse = struct({ proof: FinalityProof, state: bytes(8 << 20) });

/** Decodes and verifies a response of `/v1/ledger/final`. */
export async function verifyFinalState(genesis: Genesis, response: Uint8Array): Promise<FinalState> {
  const { proof, state } = decode(FinalStateResponse, response);
  await verifyFinality(genesis, proof);
  check((await hashValue(state)) === proof.header.stateRoot, `contract state does not match the block at height ${proof.header.height}`);
  return { ...decode(ContractState, state), height: proof.header.height };
}
