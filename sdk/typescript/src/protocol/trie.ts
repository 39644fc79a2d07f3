import { getBit, type Hex, hexToBytes, ZERO_HASH } from "./bytes.js";
import { check, getElement } from "./check.js";
import { type Codec, hash, type Infer, optional, refine, struct } from "./codec.js";
import { hashHex, hashKey, Prefix } from "./hash.js";
import { hashWrite, Write } from "./write.js";

const MAX_TRIE_DEPTH = 256;

const nonEmptySibling = refine(hash, (sibling) => sibling !== ZERO_HASH, "state proof lists an empty sibling");

/** The depth, a bitmap of the siblings that are not empty, and their hashes. */
const sparseSiblings: Codec<Hex[]> = {
  write(writer, siblings) {
    const computeByte = (byteIndex: number) =>
      siblings
        .slice(8 * byteIndex, 8 * byteIndex + 8)
        .reduce((byte, sibling, bit) => (sibling === ZERO_HASH ? byte : byte | (0x80 >> bit)), 0);
    writer.writeUint(siblings.length);
    writer.writeBytes(Array.from({ length: Math.ceil(siblings.length / 8) }, (_, byteIndex) => computeByte(byteIndex)));
    for (const sibling of siblings) if (sibling !== ZERO_HASH) hash.write(writer, sibling);
  },
  read(reader) {
    const depth = reader.readUint(MAX_TRIE_DEPTH);
    const bitmap = reader.readBytes(Math.ceil(depth / 8));
    for (let bit = depth; bit % 8 > 0; bit++) check(!getBit(bitmap, bit), "state proof bitmap has a bit beyond its depth");
    return Array.from({ length: depth }, (_, bit) => (getBit(bitmap, bit) ? nonEmptySibling.read(reader) : ZERO_HASH));
  },
};

/** Shows a key's record, or its absence: the path then ends at another key's leaf or at an empty subtree. */
export const StateProof = struct({
  record: optional(Write),
  neighbor: optional(struct({ keyHash: hash, recordHash: hash })),
  siblings: sparseSiblings,
});
export type StateProof = Infer<typeof StateProof>;

function countSharedBits(first: Hex, second: Hex): number {
  const difference = BigInt(`0x${first}`) ^ BigInt(`0x${second}`);
  return MAX_TRIE_DEPTH - (difference ? difference.toString(2).length : 0);
}

function hashPath(keyHash: Hex, terminal: Hex, siblings: Hex[]): Hex {
  const path = hexToBytes(keyHash);
  return siblings.reduceRight(
    (node, sibling, depth) => (getBit(path, depth) ? hashHex(Prefix.trieNode, sibling, node) : hashHex(Prefix.trieNode, node, sibling)),
    terminal,
  );
}

/** Returns the hash of the subtree at which the path of `keyHash` ends. */
function hashTerminal({ record, neighbor }: StateProof, keyHash: Hex): Hex {
  if (record) return hashHex(Prefix.trieLeaf, keyHash, hashWrite(record));
  return neighbor ? hashHex(Prefix.trieLeaf, neighbor.keyHash, neighbor.recordHash) : ZERO_HASH;
}

/** Throws unless `proof` holds for `key` under `stateRoot`. */
export function verifyStateProof(proof: StateProof, stateRoot: Hex, key: string): void {
  const { record, neighbor, siblings } = proof;
  const keyHash = hashKey(key);
  const subject = `state proof for key ${JSON.stringify(key)}`;
  if (record) {
    check(!neighbor && record.key === key, `${subject} holds another key`);
  } else if (neighbor) {
    const sharedCount = countSharedBits(keyHash, neighbor.keyHash);
    check(sharedCount >= siblings.length && sharedCount < MAX_TRIE_DEPTH, `${subject} has a neighbor that is not another key on its path`);
  }
  check(hashPath(keyHash, hashTerminal(proof, keyHash), siblings) === stateRoot, `${subject} does not hash to state root ${stateRoot}`);
}

/** Fills in the siblings that the server omitted because another of `proofs` holds or determines them. It verifies nothing. */
export function restoreSharedNodes(proofs: StateProof[], keyHashes: Hex[]): void {
  restoreSubtree(
    keyHashes
      .map((keyHash, index) => ({ keyHash, path: hexToBytes(keyHash), proof: getElement(proofs, index) }))
      .sort((first, second) => Number(first.keyHash > second.keyHash) - Number(first.keyHash < second.keyHash)),
    0,
  );
}

/** Returns the hash of the subtree of `keys`, which ascend by hash and whose paths agree above `depth`. */
function restoreSubtree(keys: { keyHash: Hex; path: Uint8Array; proof: StateProof }[], depth: number): Hex {
  const first = getElement(keys, 0);
  const sentSibling = first.proof.siblings[depth];
  if (!sentSibling) return hashTerminal(first.proof, first.keyHash);
  const children = [0, 1].map((bit) => {
    const half = keys.filter(({ path }) => getBit(path, depth) === bit);
    return half.length > 0 ? restoreSubtree(half, depth + 1) : sentSibling;
  });
  for (const { path, proof } of keys) {
    if (proof.siblings[depth] === ZERO_HASH) proof.siblings[depth] = getElement(children, 1 - getBit(path, depth));
  }
  return hashHex(Prefix.trieNode, ...children);
}

/** Returns the state root after `write` replaces what `proof`, which is verified for its key, shows. */
export function computeRootAfter({ neighbor, siblings }: StateProof, write: Write): Hex {
  const keyHash = hashKey(write.key);
  if (neighbor) {
    const emptySiblings = new Array<Hex>(countSharedBits(keyHash, neighbor.keyHash) - siblings.length).fill(ZERO_HASH);
    siblings = [...siblings, ...emptySiblings, hashHex(Prefix.trieLeaf, neighbor.keyHash, neighbor.recordHash)];
  }
  return hashPath(keyHash, hashHex(Prefix.trieLeaf, keyHash, hashWrite(write)), siblings);
}
