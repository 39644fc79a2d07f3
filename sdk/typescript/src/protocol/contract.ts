import { type Attestation, hashAttestation } from "./attestation.js";
import { ZERO_HASH } from "./bytes.js";
import { check, getElement } from "./check.js";
import { bool, bytes, type Codec, decode, hash, type Infer, list, optional, publicKey, refine, struct, uint, versioned } from "./codec.js";
import { LogConfiguration } from "./configuration.js";
import { FinalityProof, verifyFinality } from "./finality.js";
import type { Genesis } from "./genesis.js";
import { hashValue } from "./hash.js";
import { Checkpoint } from "./log.js";
import { isSameHead, TreeHead } from "./merkle.js";
import { BundleSummary, PostedBundle, Progress, Reason } from "./record.js";

/** The contract's limit on the unresolved views of one log's direct attestations. */
const MAX_DIRECT_VIEWS = 64;

const longList = <T>(element: Codec<T>) => list(element, 1 << 14);
const shortList = <T>(element: Codec<T>) => refine(list(element, 4), (elements) => elements.length > 0, "list is empty");

const OverdueReport = struct({ epoch: uint, height: uint, reason: Reason, unaccounted: optional(Checkpoint) });

/** The audit of one log. */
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
type LogState = Infer<typeof LogState>;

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

/** Returns an epoch that cannot be consistent unless `head` is on the audited log. */
function findViewEpoch({ aggregators, views, commitments, openEpoch, requiredSize }: LogState, head: TreeHead): number | undefined {
  // The elements with the zero key, except the first, are the views that direct attestations have opened.
  const directViews = aggregators.filter(({ key }) => key === ZERO_HASH).slice(1);
  const openViews = views.filter(({ epoch }) => epoch <= openEpoch);
  const isRequired = head.size <= Math.max(requiredSize, 1) || openViews.some(({ checkpoint }) => head.size <= checkpoint.size);
  return (
    directViews.find(({ held }) => isSameHead(held, head))?.nextLateEpoch ??
    openViews.find(({ checkpoint }) => isSameHead(checkpoint, head))?.epoch ??
    (isRequired && commitments.some(({ checkpoint }) => isSameHead(checkpoint, head)) ? openEpoch : undefined)
  );
}

/** Returns the epoch whose verdict covers `attestation`, if `audit`, the state of its log, holds it or each of its views. */
export function findCoveringEpoch(audit: LogState, attestation: Attestation): number | undefined {
  const epochs = attestation.views.map((view) => findViewEpoch(audit, view));
  if (epochs.length > 0 && epochs.every((epoch) => epoch !== undefined)) return Math.max(...epochs);
  const expectedHash = hashAttestation(attestation);
  return audit.directReceipts.find(({ attestationHash }) => attestationHash === expectedHash)?.epoch;
}

/** Reports whether `audit` has no capacity for `viewCount` direct views, and nobody to free it: `latest` has closed two epochs that it has not. */
export function isClosedToViews(audit: LogState, latest: LogState, viewCount: number): boolean {
  return (
    latest.openEpoch >= Math.max(audit.openEpoch, getElement(latest.configurations, 0).firstEpoch) + 2 &&
    audit.views.filter(({ sender, resolved }) => sender === ZERO_HASH && !resolved).length + viewCount > MAX_DIRECT_VIEWS
  );
}
