import type { Hex } from "./bytes.js";
import { check, getElement, splitIntoChunks, tryCall } from "./check.js";
import { hash, type Infer, list, refine, struct, uint } from "./codec.js";
import { hashHex, Prefix } from "./hash.js";

/** Limits of an RFC 6962 tree and of a proof over it. */
export const MAX_TREE_HEIGHT = 48;
export const MAX_TREE_SIZE = 2 ** MAX_TREE_HEIGHT;
export const MAX_PROOF_CUTS = 512;
export const MAX_BATCH_DEPTH = 32;

/** Identifies the first `size` leaves of an RFC 6962 tree. */
export const TreeHead = struct({ size: uint, root: hash });
export type TreeHead = Infer<typeof TreeHead>;

/** The compact range [0, size), which suffices to append leaves and to compute the root. */
export const Frontier = refine(
  struct({ size: uint, hashes: list(hash, MAX_TREE_HEIGHT) }),
  ({ size, hashes }) => hashes.length === size.toString(2).replaceAll("0", "").length,
  "frontier does not have one hash for each set bit of its size",
);
export type Frontier = Infer<typeof Frontier>;

/** The compact ranges [0, cuts[0]), [cuts[0], cuts[1]), ... concatenated. The last cut is the tree size. */
export const RangeProof = struct({ cuts: list(uint, MAX_PROOF_CUTS), hashes: list(hash, 16384) });
export type RangeProof = Infer<typeof RangeProof>;

/** Leads from a leaf to the root of a batch. Bit i of `directions` is set when `siblings[i]` is the left child. */
export const BatchPath = refine(
  struct({ directions: uint, siblings: list(hash, MAX_BATCH_DEPTH) }),
  (path) => path.directions < 2 ** path.siblings.length,
  "batch path has direction bits beyond its siblings",
);
export type BatchPath = Infer<typeof BatchPath>;

/** Reports whether two heads name the same tree. */
export function isSameHead(first: TreeHead, second: TreeHead): boolean {
  return first.size === second.size && first.root === second.root;
}

/** Appends a perfect subtree of `width` leaves. Sizes exceed 32 bits, so no bitwise operator applies. */
export function appendNode(frontier: Frontier, nodeHash: Hex, width = 1, nodes?: NodeHashes): void {
  frontier.size += width;
  for (; ; width *= 2) {
    nodes?.set(frontier.size - width / 2, nodeHash);
    if (frontier.size % (2 * width) !== 0) break;
    nodeHash = hashHex(Prefix.logNode, getElement(frontier.hashes.splice(-1), 0), nodeHash);
  }
  frontier.hashes.push(nodeHash);
}

/** The hashes of perfect subtrees, by the midpoint of their range of leaves. */
type NodeHashes = Map<number, Hex>;

/** Returns the number of leaves of the first subtree in the compact range from `start` to `end`. */
function getNodeWidth(start: number, end: number): number {
  let width = 1;
  while (start % (2 * width) === 0 && start + 2 * width <= end) width *= 2;
  return width;
}

/** Appends the compact range up to `size` from `hashes`, and adds every subtree that it completes to `nodes`. */
export function appendRange(frontier: Frontier, size: number, hashes: Iterator<Hex, undefined>, nodes?: NodeHashes): void {
  while (frontier.size < size) {
    const nodeHash = hashes.next().value;
    check(nodeHash, "range proof has too few hashes");
    appendNode(frontier, nodeHash, getNodeWidth(frontier.size, size), nodes);
  }
}

/** Returns the size and root of `frontier`. */
export function computeHead({ size, hashes }: Frontier): TreeHead {
  return { size, root: size === 0 ? hashHex() : hashes.reduceRight((right, left) => hashHex(Prefix.logNode, left, right)) };
}

/** Returns the distinct positions above 0 and below `size` in ascending order, then `size`. */
export function normalizeCuts(size: number, positions: number[]): number[] {
  const innerCuts = [...new Set(positions)].filter((position) => position > 0 && position < size);
  return [...innerCuts.sort((first, second) => first - second), size];
}

/** A range proof that hashes to a tree head. The constructor throws for any other. */
export class ProvenRanges {
  /** The compact range of the whole tree. */
  readonly frontier: Frontier = { size: 0, hashes: [] };
  readonly #prefixes = new Map<number, Hex[]>();
  readonly #nodes: NodeHashes = new Map();

  constructor(
    proof: RangeProof,
    private readonly head: TreeHead,
  ) {
    const { frontier } = this;
    check(proof.cuts.at(-1) === head.size && head.size <= MAX_TREE_SIZE, `range proof does not end at tree size ${head.size}`);
    const unusedHashes = proof.hashes.values();
    for (const cut of proof.cuts) {
      check(cut > frontier.size && cut <= head.size, "range proof cuts are not strictly ascending");
      appendRange(frontier, cut, unusedHashes, this.#nodes);
      this.#prefixes.set(cut, [...frontier.hashes]);
    }
    check(unusedHashes.next().done, "range proof has surplus hashes");
    check(computeHead(frontier).root === head.root, `range proof does not hash to root ${head.root} at size ${head.size}`);
  }

  /** Returns the root of the first `size` leaves, or undefined if `size` is not a cut. */
  getPrefixRoot(size: number): Hex | undefined {
    if (size === this.head.size) return this.head.root;
    const hashes = this.#prefixes.get(size);
    return hashes && computeHead({ size, hashes }).root;
  }

  /** Returns the shortest proof of the leaf at `index`, or throws if this proof does not show that. */
  proveLeaf(index: number): RangeProof {
    const cuts = normalizeCuts(this.head.size, [index, index + 1]);
    const hashes: Hex[] = [];
    let start = 0;
    for (const cut of cuts) {
      while (start < cut) {
        const width = getNodeWidth(start, cut);
        const nodeHash = this.#nodes.get(start + width / 2);
        check(nodeHash, "range proof has too few hashes");
        hashes.push(nodeHash);
        start += width;
      }
    }
    return { cuts, hashes };
  }

  /** Reports whether the proof shows `leafHash` at `index`. */
  hasLeaf(index: number, leafHash: Hex): boolean {
    return this.#nodes.get(index + 0.5) === leafHash;
  }

  /** Throws unless the proof shows `leafHash` at `index`. */
  checkLeaf(index: number, leafHash: Hex): void {
    check(this.hasLeaf(index, leafHash), `range proof does not include the given leaf at index ${index}`);
  }
}

/** Returns `proof`, or only its part for the leaf at `index` if further cuts could make a receipt too large to upload. */
export function narrowProof(proof: RangeProof, head: TreeHead, index: number): RangeProof {
  return (proof.hashes.length > 2 * MAX_TREE_HEIGHT && tryCall(() => new ProvenRanges(proof, head).proveLeaf(index))) || proof;
}

/** Returns the root that `path` reaches from `leafHash`. */
export function computeBatchRoot(path: BatchPath, leafHash: Hex): Hex {
  return path.siblings.reduce(
    (node, sibling, step) =>
      (path.directions >>> step) & 1 ? hashHex(Prefix.batchNode, sibling, node) : hashHex(Prefix.batchNode, node, sibling),
    leafHash,
  );
}

/** Returns the path from the leaf at `index` to the root of the batch of `leafHashes`, continued by `rootPath`. */
export function buildBatchPath(leafHashes: Hex[], index: number, rootPath: BatchPath): BatchPath {
  if (leafHashes.length <= 1) return rootPath;
  const parents = splitIntoChunks(leafHashes, 2).map((pair) =>
    pair.length === 2 ? hashHex(Prefix.batchNode, ...pair) : getElement(pair, 0),
  );
  const path = buildBatchPath(parents, index >> 1, rootPath);
  const sibling = leafHashes[index ^ 1];
  return sibling ? { directions: 2 * path.directions + (index & 1), siblings: [sibling, ...path.siblings] } : path;
}
