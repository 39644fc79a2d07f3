import type { Hex } from "./bytes.js";
import { check, getElement } from "./check.js";
import { encode, hash, hexBytes, type Infer, list, signature, struct, uint, versioned } from "./codec.js";
import { type Genesis, getWitnessCount } from "./genesis.js";
import { buildStatement, hashBytes, hashHex, hashLeaf } from "./hash.js";
import { normalizeCuts, ProvenRanges, RangeProof, TreeHead } from "./merkle.js";
import { verifySignature } from "./signature.js";

const MAX_DESCENDANTS = 1024;
const HASH_BYTES = 32;

/** The content of a ledger block without its transactions. */
const Header = versioned(
  struct({ height: uint, slot: uint, parent: hash, transactionsHash: hash, totalWrites: uint, stateRoot: hash, records: TreeHead }),
);
type Header = Infer<typeof Header>;

/** The signature of the validator at an index of the genesis file. */
export const ValidatorSignature = struct({ validator: uint, signature });
type ValidatorSignature = Infer<typeof ValidatorSignature>;

/** Proves that `header` is final, by votes for its last descendant or by the signature of each descendant's leader. */
export const FinalityProof = struct({
  header: Header,
  descendants: list(Header, MAX_DESCENDANTS),
  signatures: list(ValidatorSignature, MAX_DESCENDANTS),
});
export type FinalityProof = Infer<typeof FinalityProof>;

/** Proves that `record` is the final ledger record at `index`, and that `block` emitted it. */
export const RecordProof = struct({ record: hexBytes(1 << 20), index: uint, block: Header, range: RangeProof, finality: FinalityProof });
export type RecordProof = Infer<typeof RecordProof>;

function hashHeader(header: Header): Hex {
  return hashBytes(buildStatement("header", encode(Header, header)));
}

/** Throws unless `proof` shows its header to be final on the ledger of `genesis`. Returns whether it consists of votes. */
export async function verifyFinality(genesis: Genesis, proof: FinalityProof): Promise<boolean> {
  check(proof.descendants.length > 0, "finality proof has no descendants");
  let parent = proof.header;
  for (const child of proof.descendants) {
    const isChild = child.parent === hashHeader(parent) && child.height === parent.height + 1 && child.slot > parent.slot;
    check(isChild, `a descendant in the finality proof is not a child of the block at height ${parent.height}`);
    parent = child;
  }
  const statement = buildStatement("vote", genesis.id, encode(uint, parent.height - 1), hashHeader(parent));
  try {
    await verifyValidatorSignatures(genesis, () => statement, proof.signatures, getValidatorQuorum(genesis));
    return true;
  } catch (error) {
    if (genesis.ledger.finality !== "depth") throw error;
    await verifyDepth(genesis, proof);
    return false;
  }
}

/** Returns the least count that is more than two thirds of the validators. */
export function getValidatorQuorum(genesis: Genesis): number {
  return Math.floor((2 * genesis.validators.length) / 3) + 1;
}

async function verifyValidatorSignature(
  genesis: Genesis,
  statement: Uint8Array,
  { validator, signature }: ValidatorSignature,
): Promise<void> {
  const isValid = await verifySignature(getElement(genesis.validators, validator).publicKey, statement, signature);
  check(isValid, `the signature of validator ${validator} is invalid`);
}

/** Requires exactly `expectedCount` signatures on `statement`, in ascending validator order. */
export async function verifyValidatorSignatures<T extends ValidatorSignature>(
  genesis: Genesis,
  getStatement: (signed: T) => Uint8Array,
  signatures: T[],
  expectedCount: number,
): Promise<void> {
  check(signatures.length === expectedCount, `${signatures.length} validators have signed; expected ${expectedCount}`);
  for (const [index, { validator }] of signatures.entries()) {
    const isAscending = validator > (signatures[index - 1]?.validator ?? -1) && validator < genesis.validators.length;
    check(isAscending, `signature ${index} names validator ${validator}; expected ascending indexes below ${genesis.validators.length}`);
  }
  await Promise.all(signatures.map((signed) => verifyValidatorSignature(genesis, getStatement(signed), signed)));
}

async function verifyDepth(genesis: Genesis, { descendants, signatures }: FinalityProof): Promise<void> {
  const leaders = descendants.map((header) => header.slot % genesis.validators.length);
  const isSufficient = (chain: number[]) =>
    chain.length >= genesis.ledger.confirmationDepth && new Set(chain).size >= getWitnessCount(genesis);
  check(
    isSufficient(leaders) && !isSufficient(leaders.slice(0, -1)) && signatures.length === leaders.length,
    `finality proof is not the shortest signed chain of at least ${genesis.ledger.confirmationDepth} blocks by ${getWitnessCount(genesis)} leaders`,
  );
  await Promise.all(
    descendants.map(async (header, index) => {
      const signed = getElement(signatures, index);
      check(signed.validator === leaders[index], `descendant ${index} is not signed by the leader of slot ${header.slot}`);
      await verifyValidatorSignature(genesis, buildStatement("block", genesis.id, hashHeader(header)), signed);
    }),
  );
}

/**
 * Returns how many faulty validators could not have forged the valid `proof`. Without votes they can extend
 * an abandoned branch, so only the leaders at the confirmation depth or more above the record count.
 */
export function countToleratedFaults(genesis: Genesis, { block, finality }: RecordProof, hasVotes: boolean): number {
  const maxFaultCount = genesis.validators.length - getValidatorQuorum(genesis);
  if (hasVotes) return maxFaultCount;
  const deepHeaders = finality.descendants.filter(({ height }) => height >= block.height + genesis.ledger.confirmationDepth);
  const leaders = new Set(deepHeaders.map(({ slot }) => slot % genesis.validators.length));
  return Math.min(Math.max(0, leaders.size - 1), maxFaultCount);
}

/** Checks every field of `proof` against `genesis`. Returns the result of `verifyFinality`. */
export async function verifyRecordProof(genesis: Genesis, { record, index, block, range, finality }: RecordProof): Promise<boolean> {
  const expectedCuts = normalizeCuts(finality.header.records.size, [index, index + 1, block.records.size]).join();
  check(range.cuts.join() === expectedCuts, `record proof has cuts [${range.cuts.join()}]; expected [${expectedCuts}]`);
  const proven = new ProvenRanges(range, finality.header.records);
  const headerWithoutRecordsRoot = encode(Header, block).subarray(0, -HASH_BYTES);
  proven.checkLeaf(index, hashLeaf(buildStatement("ledger-record", headerWithoutRecordsRoot, hashHex(record))));
  check(
    proven.getPrefixRoot(block.records.size) === block.records.root,
    `the record list of block ${block.height} is not a prefix of the final list`,
  );
  return verifyFinality(genesis, finality);
}
