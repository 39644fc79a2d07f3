package trie

import (
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/platform/parallel"
	"github.com/tallyrod/tallyrod/protocol"
)

// The least numbers of updates that pay for a goroutine, within the shards and above them. See journal/write-ceiling.md.
const (
	updatesPerWorker = 40
	rootsPerWorker   = 256
)

// change records what one update replaced: the reference at slot, and the leaf if the key existed.
type change struct {
	slot      *reference
	reference reference
	leaf      Leaf
	updated   *Leaf
	root      subtree // of the shard, after the update
}

type undoLog struct {
	updates                []Leaf
	changes                []change
	shards                 [ShardCount]shard
	nodeBlocks, leafBlocks uint32
}

// Apply stores each leaf in order and returns the state root after each one.
// It retains updates until the next call.
func (t *Trie) Apply(updates []Leaf) []protocol.Hash {
	return t.apply(updates, len(updates)/updatesPerWorker)
}

func (t *Trie) apply(updates []Leaf, workerCount int) []protocol.Hash {
	changes := slices.Grow(t.undo.changes[:0], len(updates))[:len(updates)]
	t.undo = undoLog{updates, changes, t.shards, t.nodeAllocator.blockCount, t.leafAllocator.blockCount}
	if workerCount > 1 {
		parallel.ForEach(workerCount, ShardCount, func(shardIndex int) { t.updateShards(updates, changes, shardIndex, shardIndex+1) })
	} else {
		t.updateShards(updates, changes, 0, ShardCount)
	}
	roots, initial := make([]protocol.Hash, len(updates)), t.top
	parallel.ForEachRange(len(updates), rootsPerWorker, func(begin, end int) {
		top, knownShards := initial, 0
		for index := begin - 1; index >= 0 && knownShards != 1<<ShardCount-1; index-- {
			if shardIndex := GetShard(&updates[index].KeyHash); knownShards&(1<<shardIndex) == 0 {
				top.setShardRoot(shardIndex, changes[index].root)
				knownShards |= 1 << shardIndex
			}
		}
		for index := begin; index < end; index++ {
			top.setShardRoot(GetShard(&updates[index].KeyHash), changes[index].root)
			roots[index] = top[1].hash
		}
		if end == len(updates) {
			t.top = top
		}
	})
	return roots
}

// GetUpdatedLeaf returns the leaf that holds the key of updates[index] of the latest Apply.
func (t *Trie) GetUpdatedLeaf(index int) *Leaf { return t.undo.changes[index].updated }

// Undo reverts the latest Apply. It may be called once.
func (t *Trie) Undo() {
	for index, change := range slices.Backward(t.undo.changes) {
		keyHash := &t.undo.updates[index].KeyHash
		if *change.slot = change.reference; change.reference.isLeaf() {
			*t.getLeaf(change.reference) = change.leaf
		}
		t.rehashPath(keyHash)
	}
	t.shards = t.undo.shards
	t.nodeAllocator.blockCount, t.leafAllocator.blockCount = t.undo.nodeBlocks, t.undo.leafBlocks
	t.undo = undoLog{}
	for index := range t.shards {
		t.top.setShardRoot(index, t.shards[index].subtree)
	}
}

// updateShards applies the updates of the shards in [begin, end). It prefetches on the core that hashes.
func (t *Trie) updateShards(updates []Leaf, changes []change, begin, end int) {
	indexes, keyHashes := make([]int, 0, prefetchWidth), make([]protocol.Hash, 0, prefetchWidth)
	for next := range updates {
		if shardIndex := GetShard(&updates[next].KeyHash); begin <= shardIndex && shardIndex < end {
			indexes, keyHashes = append(indexes, next), append(keyHashes, updates[next].KeyHash)
		}
		if len(indexes) < prefetchWidth && next < len(updates)-1 {
			continue
		}
		t.Prefetch(keyHashes, true, nil)
		for _, index := range indexes {
			change := &changes[index]
			if movedHash := t.insert(&updates[index], change); movedHash != nil {
				*movedHash = protocol.HashTrieLeaf(&change.leaf.KeyHash, &change.leaf.RecordHash)
			}
			change.root = t.rehashPath(&updates[index].KeyHash)
		}
		indexes, keyHashes = indexes[:0], keyHashes[:0]
	}
}

// insert stores leaf and sets no hash. If it has moved change.leaf, it returns where the hash of that leaf belongs.
func (t *Trie) insert(leaf *Leaf, change *change) (movedHash *protocol.Hash) {
	shard := &t.shards[GetShard(&leaf.KeyHash)]
	slot, depth := &shard.reference, shardBits
	for ; slot.isNode(); depth++ {
		slot = &t.children.get(uint32(*slot))[getBit(&leaf.KeyHash, depth)]
	}
	change.slot, change.reference = slot, *slot
	if slot.isLeaf() {
		occupant := t.getLeaf(*slot)
		if change.leaf = *occupant; occupant.KeyHash == leaf.KeyHash {
			*occupant, change.updated = *leaf, occupant
			return nil
		}
		slot, movedHash = t.splitLeaf(shard, slot, depth, &leaf.KeyHash)
	}
	*slot = leafFlag | reference(t.leafAllocator.allocate(&shard.leafCursor, t.leaves.grow))
	change.updated = t.getLeaf(*slot)
	*change.updated = *leaf
	shard.leafCount++
	return movedHash
}

// splitLeaf moves the leaf at slot down to the depth where it differs from keyHash, and returns the slot beside it and its own hash, which is not set.
func (t *Trie) splitLeaf(shard *shard, slot *reference, depth int, keyHash *protocol.Hash) (*reference, *protocol.Hash) {
	moved := *slot
	occupant := t.getLeaf(moved)
	for ; ; depth++ {
		node := t.nodeAllocator.allocate(&shard.nodeCursor, t.growNodes)
		children, hashes, bit := t.children.get(node), t.hashes.get(node), getBit(keyHash, depth)
		*children, *hashes, *slot = [2]reference{}, [2]protocol.Hash{}, reference(node)
		if slot = &children[bit]; getBit(&occupant.KeyHash, depth) != bit {
			children[bit^1] = moved
			return slot, &hashes[bit^1]
		}
	}
}

func (t *Trie) growNodes(index uint32) {
	t.children.grow(index)
	t.hashes.grow(index)
}

// rehashPath recomputes the hashes on the path of keyHash and returns the root of its shard.
func (t *Trie) rehashPath(keyHash *protocol.Hash) subtree {
	shard := &t.shards[GetShard(keyHash)]
	path := make([]*[2]protocol.Hash, 0, 40)
	current := shard.reference
	for current.isNode() {
		hashes := t.hashes.get(uint32(current))
		current = t.children.get(uint32(current))[getBit(keyHash, shardBits+len(path))]
		path = append(path, hashes)
	}
	hash := t.rehashSubtree(current)
	for step, hashes := range slices.Backward(path) {
		hashes[getBit(keyHash, shardBits+step)] = hash
		hash = protocol.HashTrieNode(&hashes[0], &hashes[1])
	}
	shard.hash = hash
	return shard.subtree
}

func (t *Trie) rehashSubtree(root reference) protocol.Hash {
	switch {
	case root == empty:
		return protocol.Hash{}
	case root.isLeaf():
		leaf := t.getLeaf(root)
		return protocol.HashTrieLeaf(&leaf.KeyHash, &leaf.RecordHash)
	}
	hashes := t.hashes.get(uint32(root))
	for bit, child := range t.children.get(uint32(root)) {
		hashes[bit] = t.rehashSubtree(child)
	}
	return protocol.HashTrieNode(&hashes[0], &hashes[1])
}

// Load stores leaf without updating the root; call Rehash before Root, Prove or
// Apply. Calls for different shards may run concurrently.
func (t *Trie) Load(leaf *Leaf) { t.insert(leaf, new(change)) }

// Rehash recomputes every hash, the shards in parallel.
func (t *Trie) Rehash() {
	// With one goroutine for each core, some cores would be idle during the last shards.
	var shards sync.WaitGroup
	for index := range t.shards {
		shards.Go(func() { t.shards[index].hash = t.rehashSubtree(t.shards[index].reference) })
	}
	shards.Wait()
	for index := range t.shards {
		t.top.setShardRoot(index, t.shards[index].subtree)
	}
}
