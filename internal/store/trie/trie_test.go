package trie

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

// model is the trie's definition, applied directly.
type model map[protocol.Hash]Leaf

func splitLeaves(leaves []Leaf, depth int) (halves [2][]Leaf) {
	for _, leaf := range leaves {
		halves[leaf.KeyHash.Bit(depth)] = append(halves[leaf.KeyHash.Bit(depth)], leaf)
	}
	return halves
}

func hashLeaves(leaves []Leaf, depth int) protocol.Hash {
	switch len(leaves) {
	case 0:
		return protocol.Hash{}
	case 1:
		return protocol.HashTrieLeaf(&leaves[0].KeyHash, &leaves[0].RecordHash)
	}
	halves := splitLeaves(leaves, depth)
	left, right := hashLeaves(halves[0], depth+1), hashLeaves(halves[1], depth+1)
	return protocol.HashTrieNode(&left, &right)
}

func (m model) computeRoot() protocol.Hash { return hashLeaves(slices.Collect(maps.Values(m)), 0) }

func (m model) checkKey(t *testing.T, trie *Trie, keyHash protocol.Hash) {
	t.Helper()
	var expected []protocol.Hash
	leaves := slices.Collect(maps.Values(m))
	for depth := 0; len(leaves) > 1; depth++ {
		halves := splitLeaves(leaves, depth)
		expected, leaves = append(expected, hashLeaves(halves[1-keyHash.Bit(depth)], depth+1)), halves[keyHash.Bit(depth)]
	}
	siblings, terminal := trie.Prove(&keyHash, nil)
	if !slices.Equal(siblings, expected) || (terminal != nil) != (len(leaves) == 1) || (terminal != nil && *terminal != leaves[0]) {
		t.Fatalf("proof of %s has %d siblings and leaf %v; expected %d and %v", keyHash, len(siblings), terminal, len(expected), leaves)
	}
	leaf, exists := m[keyHash]
	if found := trie.Find(&keyHash); (found != nil) != exists || (exists && *found != leaf) {
		t.Fatalf("Find(%s) = %v; expected %v", keyHash, found, leaf)
	}
}

// drawLeaf favors repeated keys, shared prefixes of any length, and empty shards.
func drawLeaf(random *rand.Rand) Leaf {
	leaf := Leaf{Version: random.Uint64()}
	leaf.KeyHash[0] = byte(random.IntN(1+random.IntN(256))) & 0xf8
	if random.IntN(2) == 0 {
		leaf.KeyHash[[]int{1, 9, 31}[random.IntN(3)]] = byte(random.IntN(3))
	}
	binary.BigEndian.PutUint64(leaf.RecordHash[:], leaf.Version)
	return leaf
}

func TestApplyAndUndoMatchModel(t *testing.T) {
	for seed := range uint64(20) {
		random, trie, expected := rand.New(rand.NewPCG(seed, 0)), New(), model{}
		for round := range 12 {
			before := maps.Clone(expected)
			updates := make([]Leaf, random.IntN(2+round))
			for index := range updates {
				updates[index] = drawLeaf(random)
			}
			for index, root := range trie.apply(updates, 1+random.IntN(2)*ShardCount) {
				if expected[updates[index].KeyHash] = updates[index]; root != expected.computeRoot() {
					t.Fatalf("seed %d round %d: wrong root after update %d", seed, round, index)
				}
			}
			if random.IntN(3) == 0 {
				trie.Undo()
				expected = before
			}
			if trie.Root() != expected.computeRoot() || trie.CountLeaves() != uint64(len(expected)) {
				t.Fatalf("seed %d round %d: wrong root or leaf count", seed, round)
			}
			for _, leaf := range slices.Concat(updates, []Leaf{drawLeaf(random), drawLeaf(random)}) {
				expected.checkKey(t, trie, leaf.KeyHash)
			}
		}
		trie.Free()
	}
}

// makeLeaf returns a random key in shard number%ShardCount.
func makeLeaf(number uint64) Leaf {
	keyHash := protocol.HashBytes(binary.BigEndian.AppendUint64(make([]byte, 0, 8), number))
	keyHash[0] = keyHash[0]>>shardBits | byte(number<<(8-shardBits))
	return Leaf{TrieLeaf: protocol.TrieLeaf{KeyHash: keyHash, RecordHash: keyHash}}
}

func TestLoadAndApplyAgreeAcrossChunks(t *testing.T) {
	loaded, applied := New(), New()
	defer loaded.Free()
	defer applied.Free()
	leaves := make([]Leaf, chunkLength+5000)
	for index := range leaves {
		leaves[index] = makeLeaf(uint64(index))
		if loaded.Load(&leaves[index]); index < len(leaves)-20000 {
			applied.Load(&leaves[index])
		}
	}
	loaded.Rehash()
	applied.Rehash()
	before := applied.Root()
	applied.apply(leaves[len(leaves)-20000:], ShardCount)
	if applied.Undo(); applied.Root() != before {
		t.Fatal("Undo did not restore the root")
	}
	applied.apply(leaves[len(leaves)-20000:], ShardCount)
	if expected := hashLeaves(leaves, 0); loaded.Root() != expected || applied.Root() != expected {
		t.Fatalf("roots are %s and %s; expected %s", loaded.Root(), applied.Root(), expected)
	}
}
