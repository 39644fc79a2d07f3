import { getBit, type Hex, hexToBytes, ZERO_HASH } from "./bytes.js";
import { check } from "./check.js";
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

/** Throws unless `proof` holds for `key` under `stateRoot`. */
export function verifyStateProof({ record, neighbor, siblings }: StateProof, stateRoot: Hex, key: string): void {
  const keyHash = hashKey(key);
  const subject = `state proof for key ${JSON.stringify(key)}`;
  let terminal = ZERO_HASH;
  if (record) {
    check(!neighbor && record.key === key, `${subject} holds another key`);
    terminal = hashHex(Prefix.trieLeaf, keyHash, hashWrite(record));
  } else if (neighbor) {
    const sharedCount = countSharedBits(keyHash, neighbor.keyHash);
    check(sharedCount >= siblings.length && sharedCount < MAX_TRIE_DEPTH, `${subject} has a neighbor that is not another key on its path`);
    terminal = hashHex(Prefix.trieLeaf, neighbor.keyHash, neighbor.recordHash);
  }
  check(hashPath(keyHash, terminal, siblings) === stateRoot, `${subject} does not hash to state root ${stateRoot}`);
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
