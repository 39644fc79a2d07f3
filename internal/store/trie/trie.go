// Package trie holds the state trie in memory and updates it in place.
//
// Any number of goroutines may call Root, Find and Prove while no update runs.
package trie

import (
	"runtime"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// The top shardBits levels are a fixed array. Each subtree below them is a
// shard, which one goroutine can update independently of the others.
const (
	shardBits = 4
	// ShardCount is the number of independent subtrees.
	ShardCount = 1 << shardBits
)

const prefetchWidth = 32

// GetShard returns the shard of keyHash. Shards are consecutive ranges of key hashes.
func GetShard(keyHash *protocol.Hash) int { return int(keyHash[0] >> (8 - shardBits)) }

// Leaf is one key's record hash, with attributes that the trie stores but does not hash.
type Leaf struct {
	protocol.TrieLeaf
	Version, Position, CacheOffset uint64
	EntryLink, SkipLink            Uint48
	ValueBytes                     uint32
}

// Uint48 is wide enough for a log index, and keeps a Leaf at 96 bytes.
type Uint48 [3]uint16

// MakeUint48 keeps the low 48 bits of value.
func MakeUint48(value uint64) Uint48 {
	return Uint48{uint16(value), uint16(value >> 16), uint16(value >> 32)}
}

// Get returns the value.
func (u Uint48) Get() uint64 { return uint64(u[0]) | uint64(u[1])<<16 | uint64(u[2])<<32 }

// reference is empty, a node index, or leafFlag plus a leaf index.
type reference uint32

const (
	empty    reference = 0
	leafFlag reference = 1 << 31
	// topNode marks a subtree above the shards that holds several records.
	topNode reference = leafFlag - 1
)

func (r reference) isLeaf() bool { return r >= leafFlag }
func (r reference) isNode() bool { return r != empty && r < leafFlag }

type subtree struct {
	hash      protocol.Hash
	reference reference
}

// topLevels is a binary heap: element 1 is the root, and element ShardCount+s is shard s.
type topLevels [2 * ShardCount]subtree

type shard struct {
	subtree
	nodeCursor, leafCursor uint32
	leafCount              uint64
	_                      [72]byte // Keeps shards on separate cache lines.
}

// Trie is a binary sparse Merkle tree. A node's child references and child
// hashes are in separate arenas: a descent follows only the dense references,
// and the processor overlaps the cache misses on the hashes.
type Trie struct {
	top                          topLevels
	shards                       [ShardCount]shard
	children                     arena[[2]reference]
	hashes                       arena[[2]protocol.Hash]
	leaves                       arena[Leaf]
	nodeAllocator, leafAllocator allocator
	undo                         undoLog
}

// New returns an empty trie. Call Free to release its memory.
func New() *Trie { return new(Trie) }

// Free releases the trie, which must not be used afterwards.
func (t *Trie) Free() {
	t.children.free()
	t.hashes.free()
	t.leaves.free()
}

// Root returns the state root.
func (t *Trie) Root() protocol.Hash { return t.top[1].hash }

// CountLeaves returns the number of keys.
func (t *Trie) CountLeaves() (count uint64) {
	for index := range t.shards {
		count += t.shards[index].leafCount
	}
	return count
}

func getBit(keyHash *protocol.Hash, depth int) int {
	return int(keyHash[uint(depth)/8%32]>>(7-uint(depth)%8)) & 1
}

func (t *Trie) getLeaf(r reference) *Leaf { return t.leaves.get(uint32(r)) }

// Find returns the leaf of keyHash, or nil. The caller may change its unhashed attributes.
func (t *Trie) Find(keyHash *protocol.Hash) *Leaf {
	current := t.shards[GetShard(keyHash)].reference
	for depth := shardBits; current.isNode(); depth++ {
		current = t.children.get(uint32(current))[getBit(keyHash, depth)]
	}
	if current == empty || t.getLeaf(current).KeyHash != *keyHash {
		return nil
	}
	return t.getLeaf(current)
}

// Prefetch loads the paths of keyHashes into the processor's cache, with their hashes if withHashes is set. Unless visit is nil,
// it gets each leaf that ends a path. Prefetch descends prefetchWidth paths in step, so that their cache misses overlap.
func (t *Trie) Prefetch(keyHashes []protocol.Hash, withHashes bool, visit func(*Leaf)) {
	var sum uint64
	for group := range slices.Chunk(keyHashes, prefetchWidth) {
		var current [prefetchWidth]reference
		for index := range group {
			current[index] = t.shards[GetShard(&group[index])].reference
		}
		for depth, hasNode := shardBits, true; hasNode; depth++ {
			hasNode = false
			for index := range group {
				if node := current[index]; node.isNode() {
					if withHashes {
						sum += uint64(t.hashes.get(uint32(node))[0][0])
					}
					current[index], hasNode = t.children.get(uint32(node))[getBit(&group[index], depth)], true
				}
			}
		}
		for _, end := range current[:len(group)] {
			if end.isLeaf() {
				sum += uint64(t.getLeaf(end).KeyHash[0]) + uint64(t.getLeaf(end).ValueBytes)
			}
		}
		for _, end := range current[:len(group)] {
			if end.isLeaf() && visit != nil {
				visit(t.getLeaf(end))
			}
		}
	}
	runtime.KeepAlive(sum) // The compiler must not remove the loads.
}

// Prove appends the siblings of keyHash's path to siblings. It also returns the
// leaf that ends the path, which may be another key's, or nil for an empty subtree.
func (t *Trie) Prove(keyHash *protocol.Hash, siblings []protocol.Hash) ([]protocol.Hash, *Leaf) {
	depth, position := 0, 1
	for ; t.top[position].reference == topNode; depth++ {
		position = 2*position + getBit(keyHash, depth)
		siblings = append(siblings, t.top[position^1].hash)
	}
	current := t.top[position].reference
	for ; current.isNode(); depth++ {
		bit := getBit(keyHash, depth)
		siblings = append(siblings, t.hashes.get(uint32(current))[bit^1])
		current = t.children.get(uint32(current))[bit]
	}
	if current == empty {
		return siblings, nil
	}
	return siblings, t.getLeaf(current)
}

// setShardRoot records the root of a shard and rehashes the levels above it.
func (t *topLevels) setShardRoot(shardIndex int, root subtree) {
	position := ShardCount + shardIndex
	t[position] = root
	for position /= 2; position > 0; position /= 2 {
		left, right := &t[2*position], &t[2*position+1]
		switch {
		case right.reference == empty && !left.reference.isNode():
			t[position] = *left
		case left.reference == empty && !right.reference.isNode():
			t[position] = *right
		default:
			t[position] = subtree{protocol.HashTrieNode(&left.hash, &right.hash), topNode}
		}
	}
}
