package protocol

import (
	"bytes"
	"math/bits"
	"slices"
)

// HashReadRequest returns what a tick's ReadsRoot must contain for a read. That is the root of a batch
// tree with one leaf for every MaxReadKeys keys, so an Observation of any read has the same size bound.
func HashReadRequest(nonce Hash, keyHashes ...Hash) Hash {
	if len(keyHashes) <= MaxReadKeys {
		return HashReadLeaf(nonce, keyHashes...)
	}
	return buildRequestTree(nonce, keyHashes).Root()
}

// getRequestTreeDepth returns the length of the longest path in the tree of a read of keyCount keys.
func getRequestTreeDepth(keyCount int) int { return bits.Len(uint(max(keyCount-1, 0) / MaxReadKeys)) }

func buildRequestTree(nonce Hash, keyHashes []Hash) BatchTree {
	var leaves []Hash
	for begin := 0; begin < len(keyHashes); begin += MaxReadKeys {
		leaves = append(leaves, HashReadLeaf(nonce, keyHashes[begin:min(len(keyHashes), begin+MaxReadKeys)]...))
	}
	return NewBatchTree(leaves)
}

// getWitness returns the witness of the leaf that has request.Queries[index].
func (r *ReadResponse) getWitness(request *ReadRequest, index int) *ReadWitness {
	if len(request.Queries) <= MaxReadKeys {
		return &ReadWitness{Nonce: request.Nonce, KeyHashes: request.HashKeys(), Path: r.Path}
	}
	if r.witnesses == nil {
		keyHashes := request.HashKeys()
		tree := buildRequestTree(request.Nonce, keyHashes)
		for chunk := range slices.Chunk(keyHashes, MaxReadKeys) {
			var path BatchPath
			tree.ExtendPath(&path, len(r.witnesses))
			path = BatchPath{Directions: path.Directions | r.Path.Directions<<len(path.Siblings), Siblings: append(path.Siblings, r.Path.Siblings...)}
			r.witnesses = append(r.witnesses, ReadWitness{Nonce: request.Nonce, KeyHashes: chunk, Path: path})
		}
	}
	return &r.witnesses[index/MaxReadKeys]
}

// keyProof is one state proof of a read, and its position in the trie.
type keyProof struct {
	keyHash Hash
	*StateProof
}

// sortProofs returns the state proofs of a read ascending by key hash, or nil if there is nothing to share.
func (r *ReadResponse) sortProofs(request *ReadRequest) []keyProof {
	if len(r.Results) < 2 || len(r.Results) != len(request.Queries) {
		return nil
	}
	proofs := make([]keyProof, len(r.Results))
	for index := range proofs {
		proofs[index] = keyProof{HashKey(request.Queries[index].Key), &r.Results[index].State}
	}
	slices.SortStableFunc(proofs, func(a, b keyProof) int { return bytes.Compare(a.keyHash[:], b.keyHash[:]) })
	return proofs
}

// OmitSharedNodes clears each sibling in the state proofs that another of them holds or determines, so that
// no trie node is sent twice. VerifyRead restores them.
func (r *ReadResponse) OmitSharedNodes(request *ReadRequest) {
	proofs := r.sortProofs(request)
	for index := 1; index < len(proofs); index++ {
		// The two paths have the same siblings above depth, where each is the other's sibling.
		depth := proofs[index].keyHash.CommonPrefixLength(&proofs[index-1].keyHash)
		siblings := proofs[index].Siblings
		clear(siblings[:min(depth+1, len(siblings))])
		for _, earlier := range slices.Backward(proofs[:index]) {
			if depth >= len(earlier.Siblings) || earlier.keyHash.CommonPrefixLength(&proofs[index].keyHash) < depth {
				break
			}
			earlier.Siblings[depth] = Hash{}
		}
	}
}

// restoreSharedNodes fills in the omitted siblings from depth on in proofs, whose paths agree above depth,
// and returns the hash of their subtree. It proves nothing: each proof is verified by itself afterwards.
func restoreSharedNodes(proofs []keyProof, depth int) Hash {
	first := &proofs[0]
	if depth >= min(len(first.Siblings), MaxTrieDepth) {
		return first.hashTerminal(&first.keyHash)
	}
	split, _ := slices.BinarySearchFunc(proofs, 1, func(proof keyProof, bit int) int { return proof.keyHash.Bit(depth) - bit })
	children := [2]Hash{first.Siblings[depth], first.Siblings[depth]}
	for side, half := range [2][]keyProof{proofs[:split], proofs[split:]} {
		if len(half) > 0 {
			children[side] = restoreSharedNodes(half, depth+1)
		}
	}
	for _, proof := range proofs {
		if depth < len(proof.Siblings) && proof.Siblings[depth].IsZero() {
			proof.Siblings[depth] = children[1-proof.keyHash.Bit(depth)]
		}
	}
	return HashTrieNode(&children[0], &children[1])
}
