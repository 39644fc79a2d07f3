package trie

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/parallel"
	"github.com/tallyrod/tallyrod/protocol"
)

var keyCount = flag.Uint64("keys", 1_000_000, "number of keys in the benchmarked trie")

func BenchmarkTrie(b *testing.B) {
	trie := New()
	defer trie.Free()
	parallel.ForEach(ShardCount, ShardCount, func(shardIndex int) {
		for number := uint64(shardIndex); number < *keyCount; number += ShardCount {
			trie.Load(new(makeLeaf(number)))
		}
	})
	trie.Rehash()
	leaves := make([]Leaf, 1<<20)
	random := rand.New(rand.NewPCG(1, 0))
	for index := range leaves {
		leaves[index] = makeLeaf(random.Uint64N(*keyCount))
	}
	runBatches := func(name string, batchLength int, update func([]Leaf)) {
		b.Run(fmt.Sprintf("%s/batch=%d", name, batchLength), func(b *testing.B) {
			for done := 0; done < b.N; done += batchLength {
				update(leaves[done%len(leaves):][:batchLength])
			}
		})
	}
	b.Run("prove", func(b *testing.B) {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(1024*float64(usage.Maxrss)/float64(*keyCount), "peak-B/key") // Linux reports KiB.
		var siblings []protocol.Hash
		for index := range b.N {
			siblings, _ = trie.Prove(&leaves[index%len(leaves)].KeyHash, siblings[:0])
		}
	})
	for _, batchLength := range []int{16, 128, 512, 4096} {
		runBatches("serial", batchLength, func(batch []Leaf) { trie.apply(batch, 1) })
		runBatches("parallel", batchLength, func(batch []Leaf) { trie.apply(batch, ShardCount) })
		runBatches("root-per-batch", batchLength, trie.applyWithOneRoot)
	}
}

// applyWithOneRoot is the alternative in journal/state-root-frequency.md: it
// hashes each changed node once per batch. It supports only shards with several keys.
func (t *Trie) applyWithOneRoot(updates []Leaf) {
	sorted := make([]*Leaf, len(updates))
	for index := range updates {
		sorted[index] = &updates[index]
		t.Load(sorted[index])
	}
	slices.SortFunc(sorted, func(a, b *Leaf) int {
		return cmp.Or(cmp.Compare(a.KeyHash[0], b.KeyHash[0]), slices.Compare(a.KeyHash[:], b.KeyHash[:]))
	})
	t.rehashTop(1, 0, sorted)
}

func splitSorted(sorted []*Leaf, depth int) [2][]*Leaf {
	middle, _ := slices.BinarySearchFunc(sorted, 1, func(leaf *Leaf, bit int) int { return getBit(&leaf.KeyHash, depth) - bit })
	return [2][]*Leaf{sorted[:middle], sorted[middle:]}
}

func (t *Trie) rehashTop(position, depth int, sorted []*Leaf) {
	if depth == shardBits {
		t.top[position].hash = t.rehashChanged(t.top[position].reference, depth, sorted)
		return
	}
	for bit, half := range splitSorted(sorted, depth) {
		if len(half) > 0 {
			t.rehashTop(2*position+bit, depth+1, half)
		}
	}
	t.top[position].hash = protocol.HashTrieNode(&t.top[2*position].hash, &t.top[2*position+1].hash)
}

func (t *Trie) rehashChanged(root reference, depth int, sorted []*Leaf) protocol.Hash {
	if !root.isNode() {
		return t.rehashSubtree(root)
	}
	hashes := t.hashes.get(uint32(root))
	for bit, half := range splitSorted(sorted, depth) {
		if len(half) > 0 {
			hashes[bit] = t.rehashChanged(t.children.get(uint32(root))[bit], depth+1, half)
		}
	}
	return protocol.HashTrieNode(&hashes[0], &hashes[1])
}
