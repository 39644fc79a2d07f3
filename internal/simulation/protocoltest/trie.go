package protocoltest

import "github.com/tallyrod/tallyrod/protocol"

func (l *Log) listLeaves() []protocol.TrieLeaf {
	leaves := make([]protocol.TrieLeaf, 0, len(l.Records))
	for key, record := range l.Records {
		leaves = append(leaves, protocol.TrieLeaf{KeyHash: protocol.HashKey(key), RecordHash: record.Hash()})
	}
	return leaves
}

func splitLeaves(leaves []protocol.TrieLeaf, depth int) (halves [2][]protocol.TrieLeaf) {
	for _, leaf := range leaves {
		bit := leaf.KeyHash.Bit(depth)
		halves[bit] = append(halves[bit], leaf)
	}
	return halves
}

// hashSubtree is the recursive definition of the state trie.
func hashSubtree(leaves []protocol.TrieLeaf, depth int) protocol.Hash {
	switch len(leaves) {
	case 0:
		return protocol.Hash{}
	case 1:
		return protocol.HashTrieLeaf(&leaves[0].KeyHash, &leaves[0].RecordHash)
	}
	halves := splitLeaves(leaves, depth)
	left, right := hashSubtree(halves[0], depth+1), hashSubtree(halves[1], depth+1)
	return protocol.HashTrieNode(&left, &right)
}

// ProveState returns the proof for key in the current state.
func (l *Log) ProveState(key string) *protocol.StateProof {
	proof, keyHash, leaves := &protocol.StateProof{Record: l.Records[key]}, protocol.HashKey(key), l.listLeaves()
	for depth := 0; len(leaves) > 1; depth++ {
		halves, bit := splitLeaves(leaves, depth), keyHash.Bit(depth)
		proof.Siblings, leaves = append(proof.Siblings, hashSubtree(halves[1-bit], depth+1)), halves[bit]
	}
	if proof.Record == nil && len(leaves) == 1 {
		proof.Neighbor = &leaves[0]
	}
	return proof
}
