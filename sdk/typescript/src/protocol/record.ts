import {
  bool,
  type Codec,
  conditional,
  enumeration,
  hash,
  type Infer,
  list,
  merge,
  publicKey,
  struct,
  uint,
  union,
  versioned,
} from "./codec.js";
import { LogConfiguration } from "./configuration.js";
import { Evidence } from "./evidence.js";
import { RecordProof } from "./finality.js";
import { Checkpoint, LogDescriptor } from "./log.js";
import { MAX_PROOF_CUTS, RangeProof, TreeHead } from "./merkle.js";

/** Why an epoch is unverified. */
export const Reason = enumeration(["commitment_missing", "view_unresolved", "log_withheld"]);

/** What an aggregator acknowledged for one epoch. */
export const BundleSummary = struct({ epoch: uint, attestations: TreeHead, operationCount: uint, rejectedCount: uint });

/** A bundle that a verdict covers. */
export const PostedBundle = merge(struct({ aggregator: publicKey }), BundleSummary);

const EncodedVerdict = struct({
  epoch: uint,
  outcome: enumeration(["consistent", "convicted", "unverified"]),
  bundles: list(PostedBundle, 320),
  audited: conditional(({ outcome }) => outcome === "consistent", TreeHead, undefined),
  convictionIndex: conditional(({ outcome }) => outcome === "convicted", uint, undefined),
  reason: conditional(({ outcome }) => outcome === "unverified", Reason, undefined),
  unaccounted: conditional(({ outcome }) => outcome === "unverified", list(Checkpoint, 16), undefined),
  ledgerWrites: uint,
  contractHashCount: uint,
});

/** The one result of an epoch. The reason `write_withheld` is encoded as `log_withheld` without an unaccounted checkpoint. */
export type Verdict = Omit<Infer<typeof EncodedVerdict>, "reason"> & { reason: Infer<typeof Reason> | "write_withheld" | undefined };
export const Verdict: Codec<Verdict> = {
  write(writer, verdict) {
    EncodedVerdict.write(writer, { ...verdict, reason: verdict.reason === "write_withheld" ? "log_withheld" : verdict.reason });
  },
  read(reader) {
    const verdict = EncodedVerdict.read(reader);
    return verdict.reason === "log_withheld" && !verdict.unaccounted?.length ? { ...verdict, reason: "write_withheld" } : verdict;
  },
};

/** Evidence that the contract accepted. `number` counts the convictions of the log from 0. */
export const Conviction = struct({ number: uint, descriptor: LogDescriptor, evidence: Evidence });
export type Conviction = Infer<typeof Conviction>;

/** The state of the audit of a log. Each field only moves forward. */
export const Progress = struct({
  saved: TreeHead,
  consistentSize: uint,
  decidedEpochs: uint,
  convicted: bool,
  configurationSequence: uint,
});
export type Progress = Infer<typeof Progress>;

/** One element of the append-only list that block headers commit to. */
export const LedgerRecord = versioned(
  merge(
    struct({ log: hash, height: uint }),
    union({ verdict: Verdict, conviction: Conviction, progress: Progress, configuration: LogConfiguration }),
  ),
);
export type LedgerRecord = Infer<typeof LedgerRecord>;

const positions = list(uint, MAX_PROOF_CUTS - 1);

/** The messages of `/v1/progress`, which waits a few seconds for a record with at least `minimumIndex`. */
export const ProgressRequest = struct({ minimumIndex: uint, positions });
export const ProgressResponse = struct({ record: RecordProof, proof: RangeProof });

/** The messages of `/v1/proof`, which proves cuts at `positions` under the tree of `size`. */
export const ProofRequest = struct({ size: uint, positions });
export const ProofResponse = struct({ checkpoint: Checkpoint, proof: RangeProof });
