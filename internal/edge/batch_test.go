package edge

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// testTree has every node of a log, by level.
type testTree [][]protocol.Hash

func newTestTree(size int) (tree testTree) {
	level := make([]protocol.Hash, size)
	for index := range level {
		level[index] = protocol.Hash{1, byte(index), byte(index >> 8), byte(index >> 16)}
	}
	for len(level) > 0 {
		parents := make([]protocol.Hash, len(level)/2)
		for index := range parents {
			parents[index] = protocol.HashChildren(level[2*index], level[2*index+1])
		}
		tree, level = append(tree, level), parents
	}
	return tree
}

func (t testTree) readNode(node protocol.NodeID) (protocol.Hash, error) {
	return t[node.Level][node.Index], nil
}

func (t testTree) getFrontier(size uint64) *protocol.Frontier {
	proof, _ := protocol.ProveRanges([]uint64{size}, t.readNode)
	return &protocol.Frontier{Size: size, Hashes: proof.Hashes}
}

func (t testTree) proveRanges(size uint64, positions ...uint64) *protocol.RangeProof {
	proof, _ := protocol.ProveRanges(protocol.NormalizeCuts(size, positions...), t.readNode)
	return &proof
}

func newTestRead(t *testing.T, views protocol.ViewList, queries ...protocol.KeyQuery) *readCall {
	read := new(readCall)
	testutil.RequireNoError(t, read.Decode(wire.Encode(&protocol.ReadRequest{Queries: queries, Views: views})))
	return read
}

func TestBatchProvesViewsOfAnyAge(t *testing.T) {
	tree, random, hashes := newTestTree(2*cachedLeafCount), rand.New(rand.NewPCG(1, 2)), new(hashCache)
	const maxTickEntries, maxTickCount = 2000, 8
	tickSizes := []uint64{1}
	for round, knownSize := 0, uint64(1); knownSize < 2*cachedLeafCount-maxTickCount*maxTickEntries; round++ {
		firstTick := len(tickSizes) - 1
		for range 1 + random.IntN(maxTickCount) {
			tickSizes = append(tickSizes, tickSizes[len(tickSizes)-1]+1+random.Uint64N(maxTickEntries))
		}
		lastTick := len(tickSizes) - 1
		size := tickSizes[lastTick]
		var reads []*readCall
		if round%25 == 24 { // The edge was idle, so the cache gets a gap.
			firstTick = lastTick
		} else {
			for range 10 {
				views := protocol.ViewList{HoldsPrefix: random.IntN(2) == 0}
				for range random.IntN(4) {
					views.Sizes = append(views.Sizes, tickSizes[lastTick-1-random.IntN(min(lastTick, 1<<random.IntN(12)))])
				}
				for range random.IntN(4) { // between ticks
					views.Sizes = append(views.Sizes, knownSize-random.Uint64N(min(knownSize, 1<<random.IntN(22))))
				}
				slices.Sort(views.Sizes)
				reads = append(reads, newTestRead(t, views, protocol.KeyQuery{Key: "a/b"}))
			}
		}
		b := buildBatch(append(reads, newTestRead(t, protocol.ViewList{}, protocol.KeyQuery{Key: "a/b"})), hashes)
		for _, node := range b.request.Nodes {
			b.response.Nodes = append(b.response.Nodes, tree[node.Level][node.Index])
		}
		testutil.RequireNoError(t, hashes.addProof(tree.proveRanges(size, append(slices.Clone(tickSizes[firstTick:]), size-1)...), tree.getFrontier(size).Head()))
		for _, read := range b.reads {
			expected, _ := read.Request.Views.Prove(size, []uint64{size - 1}, tree.readNode)
			if actual, err := read.Request.Views.Prove(size, []uint64{size - 1}, b.readNode); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("the proof of %+v from size %d to %d differs; error %v", read.Request.Views, knownSize, size, err)
			}
		}
		if missing := hashes.appendMissingNodes(nil, &protocol.ViewList{Sizes: []uint64{tickSizes[(firstTick+lastTick)/2]}}); len(missing) > 0 {
			t.Fatalf("a recent view needs the nodes %v", missing)
		}
		knownSize = size
	}
}

func TestHashCacheRejectsWrongHashes(t *testing.T) {
	tree, hashes := newTestTree(8), new(hashCache)
	err := hashes.addProof(tree.proveRanges(7, 3), protocol.TreeHead{Size: 7, Root: tree.getFrontier(8).Head().Root})
	if _, readErr := hashes.readNode(protocol.NodeID{Index: 3}); !errors.Is(err, errWrongHashes) || readErr == nil {
		t.Fatalf("addLeaves returned %v, and readNode %v", err, readErr)
	}
}

func TestBatchFetchesEachKeyOnceWithEveryNeededValue(t *testing.T) {
	versions, record := []uint64{0, 4, 5, protocol.AnyVersion}, &protocol.Write{Version: 5}
	for _, first := range versions {
		for _, second := range versions {
			queries := []protocol.KeyQuery{{Key: "a/b", KnownVersion: first}, {Key: "a/b", KnownVersion: second}}
			merged := buildBatch([]*readCall{newTestRead(t, protocol.ViewList{}, queries[0]), newTestRead(t, protocol.ViewList{}, queries[1])}, new(hashCache)).request.Queries
			if len(merged) != 1 || merged[0].OmitsValue(record) != (queries[0].OmitsValue(record) && queries[1].OmitsValue(record)) {
				t.Errorf("%+v were merged into %+v", queries, merged)
			}
		}
	}
}

func TestBatchesStayWithinTheServersLimits(t *testing.T) {
	random, hashes := rand.New(rand.NewPCG(3, 4)), &hashCache{head: protocol.TreeHead{Size: protocol.MaxTreeSize}}
	for _, viewCount := range []int{0, protocol.MaxViews} {
		var reads []*readCall
		for index := range protocol.MaxRequestKeys / (1 + viewCount) {
			views := protocol.ViewList{Sizes: make([]uint64, viewCount)}
			for position := range views.Sizes {
				views.Sizes[position] = random.Uint64N(2 * protocol.MaxTreeSize)
			}
			slices.Sort(views.Sizes)
			reads = append(reads, newTestRead(t, views, protocol.KeyQuery{Key: fmt.Sprint("a/", index)}, protocol.KeyQuery{Key: fmt.Sprint("b/", index)}))
		}
		b := buildBatch(reads, hashes)
		encoded := wire.Encode(&b.request)
		if err := wire.Decode(encoded, new(receipt.BatchRequest)); err != nil || len(encoded) > receipt.MaxBatchRequestBytes || len(b.reads) == len(reads) {
			t.Errorf("a batch of %d of %d reads has %d bytes; error %v", len(b.reads), len(reads), len(encoded), err)
		}
	}
}
