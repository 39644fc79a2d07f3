import type { Hex } from "./bytes.js";
import { check, getElement } from "./check.js";
import { hash, type Infer, list, refine, struct, uint } from "./codec.js";
import { hashHex, Prefix } from "./hash.js";

/** Limits of an RFC 6962 tree and of a proof over it. */
export const MAX_TREE_HEIGHT = 48;
export const MAX_TREE_SIZE = 2 ** MAX_TREE_HEIGHT;
export const MAX_PROOF_CUTS = 512;

/** Identifies the first `size` leaves of an RFC 6962 tree. */
export const TreeHead = struct({ size: uint, root: hash });
export type TreeHead = Infer<typeof TreeHead>;

/** The compact range [0, size), which suffices to append leaves and to compute the root. */
export const Frontier = struct({ size: uint, hashes: list(hash, MAX_TREE_HEIGHT) });
export type Frontier = Infer<typeof Frontier>;

/** The compact ranges [0, cuts[0]), [cuts[0], cuts[1]), ... concatenated. The last cut is the tree size. */
export const RangeProof = struct({ cuts: list(uint, MAX_PROOF_CUTS), hashes: list(hash, 16384) });
export type RangeProof = Infer<typeof RangeProof>;

/** Leads from a leaf to the root of a batch. Bit i of `directions` is set when `siblings[i]` is the left child. */
export const BatchPath = refine(
  struct({ directions: uint, siblings: list(hash, 32) }),
  (path) => path.directions < 2 ** path.siblings.length,
  "batch path has direction bits beyond its siblings",
);
export type BatchPath = Infer<typeof BatchPath>;

/** Reports whether two heads name the same tree. */
export function isSameHead(first: TreeHead, second: TreeHead): boolean {
  return first.size === second.size && first.root === second.root;
}

/** Appends a perfect subtree of `width` leaves. Sizes exceed 32 bits, so no bitwise operator applies. */
export function appendNode(frontier: Frontier, nodeHash: Hex, width = 1): void {
  for (let carry = frontier.size / width; carry % 2 === 1; carry = (carry - 1) / 2) {
    nodeHash = hashHex(Prefix.logNode, getElement(frontier.hashes.splice(-1), 0), nodeHash);
  }
  frontier.hashes.push(nodeHash);
  frontier.size += width;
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
  readonly #leaves = new Map<number, Hex>();

  constructor(
    proof: RangeProof,
    private readonly head: TreeHead,
  ) {
    const { frontier } = this;
    check(proof.cuts.at(-1) === head.size && head.size <= MAX_TREE_SIZE, `range proof does not end at tree size ${head.size}`);
    let hashCount = 0;
    for (const cut of proof.cuts) {
      check(cut > frontier.size && cut <= head.size, "range proof cuts are not strictly ascending");
      while (frontier.size < cut) {
        let width = 1;
        while (frontier.size % (2 * width) === 0 && frontier.size + 2 * width <= cut) width *= 2;
        const nodeHash = proof.hashes[hashCount++];
        check(nodeHash, "range proof has too few hashes");
        if (width === 1) this.#leaves.set(frontier.size, nodeHash);
        appendNode(frontier, nodeHash, width);
      }
      this.#prefixes.set(cut, [...frontier.hashes]);
    }
    check(hashCount === proof.hashes.length, "range proof has surplus hashes");
    check(computeHead(frontier).root === head.root, `range proof does not hash to root ${head.root} at size ${head.size}`);
  }

  /** Returns the root of the first `size` leaves, or undefined if `size` is not a cut. */
  getPrefixRoot(size: number): Hex | undefined {
    if (size === this.head.size) return this.head.root;
    const hashes = this.#prefixes.get(size);
    return hashes && computeHead({ size, hashes }).root;
  }

  /** Reports whether the proof shows `leafHash` at `index`. */
  hasLeaf(index: number, leafHash: Hex): boolean {
    return this.#leaves.get(index) === leafHash;
  }

  /** Throws unless the proof shows `leafHash` at `index`. */
  checkLeaf(index: number, leafHash: Hex): void {
    check(this.hasLeaf(index, leafHash), `range proof does not include the given leaf at index ${index}`);
  }
}

/** Returns the root that `path` reaches from `leafHash`. */
export function computeBatchRoot(path: BatchPath, leafHash: Hex): Hex {
  return path.siblings.reduce(
    (node, sibling, step) =>
      (path.directions >>> step) & 1 ? hashHex(Prefix.batchNode, sibling, node) : hashHex(Prefix.batchNode, node, sibling),
    leafHash,
  );
}
