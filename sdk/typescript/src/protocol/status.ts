import { check, getElement } from "./check.js";
import type { Hex } from "./bytes.js";
import { bool, encode, hash, type Infer, list, optional, refine, signature, struct, uint, versioned } from "./codec.js";
import { LogConfiguration } from "./configuration.js";
import { getValidatorQuorum, ValidatorSignature, verifyValidatorSignatures } from "./finality.js";
import { type Genesis, getWitnessCount, MAX_VALIDATORS } from "./genesis.js";
import { buildStatement, hashHex, Prefix } from "./hash.js";
import { BatchPath, computeBatchRoot } from "./merkle.js";

/** The final status of the directory's latest log. `configurations` has the one in force, then the scheduled ones. */
export const LogStatus = versioned(
  struct({
    configurations: refine(list(LogConfiguration, 4), ({ length }) => length > 0, "list is empty"),
    decidedEpochs: uint,
    unverified: bool,
    retired: bool,
    convicted: bool,
    convictionIndex: uint,
  }),
);
export type LogStatus = Infer<typeof LogStatus>;

/** The response of `/v1/log-status`. It proves that `status` was final, but not that no later one is. */
export const LogStatusProof = struct({ ledger: hash, status: LogStatus, signatures: list(ValidatorSignature, MAX_VALIDATORS) });

/** Reports that a node has another genesis file. */
export class GenesisMismatchError extends Error {}

/** Returns the status that `proof` shows to be final on the ledger of `genesis`. */
export async function verifyLogStatus(genesis: Genesis, { ledger, status, signatures }: Infer<typeof LogStatusProof>): Promise<LogStatus> {
  if (ledger !== genesis.id) {
    throw new GenesisMismatchError(
      `genesis mismatch: the local genesis file has ledger ID ${genesis.id}, but the remote node's has ${ledger}; ` +
        "every field, start_time included, must be equal, except the validators' URLs",
    );
  }
  await verifyValidatorSignatures(
    genesis,
    () => buildStatement("log-status", ledger, encode(LogStatus, status)),
    signatures,
    getWitnessCount(genesis),
  );
  return status;
}

const StatusRequest = versioned(struct({ challenge: hash }));

/** `lagSlots` is the age of the validator's final block beyond the confirmation depth. */
const StatusSignature = struct({ validator: uint, signature, lagSlots: uint });

/** Proves that `status` was final on its signers after the challenge at the start of `path` was chosen. */
const FreshStatus = struct({ path: BatchPath, status: LogStatus, signatures: list(StatusSignature, MAX_VALIDATORS) });

/** The response of `/v1/relay/status`. `fresh` is absent if too few validators signed one status for the relay in time. */
export const StatusResponse = versioned(struct({ fresh: optional(FreshStatus) }));

/** Returns the request of `/v1/relay/status` with a random `nonce`. */
export function encodeStatusRequest(nonce: Hex): Uint8Array<ArrayBuffer> {
  return encode(StatusRequest, { challenge: hashHex(Prefix.batchLeaf, nonce) });
}

/**
 * Checks that the validators have signed the status for the request with `nonce`, and returns their largest lag in milliseconds.
 * The lag of a quorum does not count, because its answers on `/v1/log-status` would have no age either.
 */
export async function verifyFreshStatus(
  genesis: Genesis,
  nonce: Hex,
  { path, status, signatures }: Infer<typeof FreshStatus>,
): Promise<number> {
  const challengeRoot = computeBatchRoot(path, hashHex(Prefix.batchLeaf, nonce));
  const { confirmationDepth, epochBlocks, blockIntervalMs } = genesis.ledger;
  const isQuorum = signatures.length === getValidatorQuorum(genesis);
  const lagSlots = isQuorum ? 0 : Math.max(...signatures.map((signed) => signed.lagSlots));
  const maxLag = Math.min(confirmationDepth + Math.floor(epochBlocks / 2), Math.floor((epochBlocks * 3) / 4));
  check(lagSlots < maxLag, `a validator lags by ${lagSlots} slots; expected fewer than ${maxLag}`);
  const getStatement = (signed: Infer<typeof StatusSignature>) =>
    buildStatement("fresh-log-status", genesis.id, challengeRoot, encode(LogStatus, status), encode(uint, signed.lagSlots));
  await verifyValidatorSignatures(genesis, getStatement, signatures, isQuorum ? signatures.length : getWitnessCount(genesis));
  return lagSlots * blockIntervalMs;
}

/** Is positive if `first` is later than `second`. */
export function compareStatuses(first: LogStatus, second: LogStatus): number {
  const countFlags = ({ retired, convicted }: LogStatus) => Number(retired) + Number(convicted);
  return (
    getElement(first.configurations, -1).sequence - getElement(second.configurations, -1).sequence ||
    first.decidedEpochs - second.decidedEpochs ||
    countFlags(first) - countFlags(second)
  );
}
