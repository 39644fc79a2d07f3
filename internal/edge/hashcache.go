package edge

import (
	"errors"
	"sync"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// cachedLeafCount is a minute of Woodvale's log. The cache takes about 22 MiB.
	cachedLeafCount = 1 << 18
	// minLevelSlots makes the upper levels reach further back, so an old view needs only a few low nodes.
	minLevelSlots = 1 << 12
)

var (
	errNodeMissing = errors.New("the log hash is not cached")
	errWrongHashes = protocol.Errorf(protocol.CodeUnavailable, "the server's log hashes do not match its checkpoint")
)

// hashCache holds the latest nodes of each level of the log's tree that a proof between two ticks needs. The zero value is empty.
type hashCache struct {
	// mutex is read-locked by the callers of readNode and appendMissingNodes.
	mutex  sync.RWMutex
	head   protocol.TreeHead
	levels [protocol.MaxTreeHeight + 1][]cachedNode
}

type cachedNode struct {
	// number is the node's index plus 1, or 0 in an empty slot.
	number uint64
	hash   protocol.Hash
}

func countSlots(level uint8) uint64 { return max(uint64(cachedLeafCount)>>level, minLevelSlots) }

// addProof caches the nodes of proof and their ancestors, if they hash to head.
func (c *hashCache) addProof(proof *protocol.RangeProof, head protocol.TreeHead) error {
	if head.Size > protocol.MaxTreeSize {
		return errWrongHashes
	}
	type hashedNode struct {
		protocol.NodeID
		hash protocol.Hash
	}
	nodes, unused := make([]hashedNode, 0, 128), proof.Hashes
	frontier := protocol.Frontier{Hashes: make([]protocol.Hash, 0, protocol.MaxTreeHeight)}
	for _, cut := range proof.Cuts {
		for node := range protocol.RangeNodes(frontier.Size, min(cut, head.Size)) {
			if len(unused) == 0 {
				return errWrongHashes
			}
			hash := unused[0]
			unused, frontier.Size, nodes = unused[1:], frontier.Size+1<<node.Level, append(nodes, hashedNode{node, hash})
			for node.Index%2 == 1 {
				last := len(frontier.Hashes) - 1
				node, hash = protocol.NodeID{Level: node.Level + 1, Index: node.Index / 2}, protocol.HashChildren(frontier.Hashes[last], hash)
				frontier.Hashes, nodes = frontier.Hashes[:last], append(nodes, hashedNode{node, hash})
			}
			frontier.Hashes = append(frontier.Hashes, hash)
		}
	}
	if frontier.Head() != head {
		return errWrongHashes
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		if c.levels[node.Level] == nil {
			c.levels[node.Level] = make([]cachedNode, countSlots(node.Level))
		}
		if slot := c.findSlot(node.NodeID); slot.number <= node.Index {
			*slot = cachedNode{node.Index + 1, node.hash}
		}
	}
	if head.Size > c.head.Size {
		c.head = head
	}
	return nil
}

func (c *hashCache) findSlot(node protocol.NodeID) *cachedNode {
	if slots := c.levels[node.Level]; slots != nil {
		return &slots[node.Index&uint64(len(slots)-1)]
	}
	return nil
}

// readNode is a protocol.NodeReader.
func (c *hashCache) readNode(node protocol.NodeID) (protocol.Hash, error) {
	if node.Level <= protocol.MaxTreeHeight {
		if slot := c.findSlot(node); slot != nil && slot.number == node.Index+1 {
			return slot.hash, nil
		}
	}
	return protocol.Hash{}, errNodeMissing
}

// appendMissingNodes appends the nodes that a proof of views under a later head needs, apart from those that the cache will hold
// once it has the leaves up to that head. A maximal node of a range that ends below c.head is also one of the range clipped there.
func (c *hashCache) appendMissingNodes(missing []protocol.NodeID, views *protocol.ViewList) []protocol.NodeID {
	var begin uint64
	for index := range len(views.Sizes) + 1 {
		end := c.head.Size
		if index < len(views.Sizes) {
			end = min(end, views.Sizes[index])
		}
		if index > 0 || !views.HoldsPrefix {
			for node := range protocol.RangeNodes(begin, end) {
				// The oldest quarter of a level may be overwritten before the batch is answered.
				if _, err := c.readNode(node); err != nil || c.head.Size>>node.Level-node.Index > countSlots(node.Level)/4*3 {
					missing = append(missing, node)
				}
			}
		}
		begin = max(begin, end)
	}
	return missing
}

func (c *hashCache) getHead() protocol.TreeHead {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.head
}
