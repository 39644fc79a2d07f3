package directory

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyrod/tallyrod/protocol"
)

// Dimensions of a tile, as in C2SP tlog-tiles.
const (
	TileHeight = 8
	TileWidth  = 1 << TileHeight
)

const (
	tileLevelCount = protocol.MaxTreeHeight/TileHeight + 1
	// recentTileCount tiles of each level stay in memory: 16 KiB each, and on level 0 about a million entries.
	recentTileCount = 4096
	cachedTileCount = 2048
	// cachedHeadCount is above the number of checkpoints that a server signs in an epoch.
	cachedHeadCount = 8192
)

type tileID struct {
	level uint8
	index uint64
}

// locateNode returns the tile that holds node and the position in tile.nodes.
func locateNode(node protocol.NodeID) (tileID, uint64) {
	rowBits := TileHeight - node.Level%TileHeight
	return tileID{node.Level / TileHeight, node.Index >> rowBits}, 1<<rowBits | node.Index&(1<<rowBits-1)
}

// getRoot returns the root of the full tile, which is in the bottom row of the next level.
func (id tileID) getRoot() protocol.NodeID {
	return protocol.NodeID{Level: (id.level + 1) * TileHeight, Index: id.index}
}

// getWidth returns the length of the tile's bottom row in a log of size entries.
func (id tileID) getWidth(size uint64) uint64 {
	count, first := size>>(id.level*TileHeight), id.index*TileWidth
	return min(TileWidth, count-min(count, first))
}

type tile struct {
	id tileID
	// nodes is a binary heap whose bottom row starts at TileWidth. An unknown node is zero.
	nodes [2 * TileWidth]protocol.Hash
}

// hashTree holds every node of the log. Only bottom rows of tiles are on disk.
// Readers take no lock: the writer sets only nodes beyond the published size.
type hashTree struct {
	database *database
	keyspace keyspace
	// baseMutex makes a change of base atomic with that of the stored tiles.
	baseMutex sync.RWMutex
	// base is the part of the log whose hashes are missing.
	base protocol.Frontier
	size atomic.Uint64
	// hasGaps says that a tile may be absent or incomplete until Backfill copies it.
	hasGaps atomic.Bool
	recent  [tileLevelCount][recentTileCount]atomic.Pointer[tile]
	cached  *lru.Cache[tileID, *tile]
	// auditTiles are archived tiles that no client can evict.
	auditTiles *lru.Cache[tileID, *tile]
	// startLoad, if set, takes each archivedError.
	startLoad func(error)
	// heads is a direct-mapped cache for HeadAt, because many clients attest to each checkpoint.
	heads [cachedHeadCount]atomic.Pointer[protocol.TreeHead]
}

func newHashTree(database *database, keyspace keyspace, base protocol.Frontier) *hashTree {
	cached, _ := lru.New[tileID, *tile](cachedTileCount) // The only error is a size below 1.
	return &hashTree{database: database, keyspace: keyspace, base: base, cached: cached, auditTiles: newAuditTiles()}
}

func (t *hashTree) getRecentSlot(id tileID) *atomic.Pointer[tile] {
	return &t.recent[id.level][id.index%recentTileCount]
}

// expandTile computes the nodes above bottomRow.
func expandTile(id tileID, bottomRow []protocol.Hash, base protocol.Frontier) *tile {
	expanded := &tile{id: id}
	baseHashes := base.Hashes
	for node := range protocol.RangeNodes(0, base.Size) {
		if nodeTile, position := locateNode(node); nodeTile == id {
			expanded.nodes[position] = baseHashes[0]
		}
		baseHashes = baseHashes[1:]
	}
	for offset, hash := range bottomRow {
		if hash != (protocol.Hash{}) {
			expanded.nodes[TileWidth+offset] = hash
		}
	}
	for position := TileWidth - 1; position > 0; position-- {
		left, right := expanded.nodes[2*position], expanded.nodes[2*position+1]
		if left != (protocol.Hash{}) && right != (protocol.Hash{}) {
			expanded.nodes[position] = protocol.HashChildren(left, right)
		}
	}
	return expanded
}

// openBase makes the tree the base frontier alone.
func (t *hashTree) openBase() {
	for level := range uint8(tileLevelCount) {
		id := getPartialTile(level, t.base.Size)
		t.getRecentSlot(id).Store(expandTile(id, nil, t.base))
	}
	t.size.Store(t.base.Size)
}

// getPartialTile returns the first tile of level that is not full in a log of size entries.
func getPartialTile(level uint8, size uint64) tileID {
	return tileID{level, size >> ((level + 1) * TileHeight)}
}

// openPartialTiles loads the rightmost tile of each level. lastLeaves are the
// final leaf hashes of the log, which are not on disk until their tile is full.
func (t *hashTree) openPartialTiles(size uint64, lastLeaves []protocol.Hash) error {
	for level := range uint8(tileLevelCount) {
		id := getPartialTile(level, size)
		var stored tileHashes
		if _, err := t.database.get(t.keyspace.makeTileKey(id), &stored); err != nil {
			return err
		}
		bottomRow := make([]protocol.Hash, id.getWidth(size))
		if copy(bottomRow, stored); level == 0 {
			copy(bottomRow[len(bottomRow)-len(lastLeaves):], lastLeaves)
		}
		t.getRecentSlot(id).Store(expandTile(id, bottomRow, t.base))
	}
	t.size.Store(size)
	return nil
}

// appendLeaves adds leaves at the published size, and the changed tiles to
// changes. The caller publishes the new size after it commits.
func (t *hashTree) appendLeaves(leaves []protocol.Hash, changes *batch) {
	first := t.size.Load()
	for offset, leaf := range leaves {
		t.setNode(protocol.NodeID{Index: first + uint64(offset)}, leaf, changes)
	}
}

// appendAndComputeHead is appendLeaves, and returns the head of the longer log.
func (t *hashTree) appendAndComputeHead(leaves []protocol.Hash, changes *batch) (protocol.TreeHead, error) {
	t.appendLeaves(leaves, changes)
	frontier, err := readFrontier(t.size.Load()+uint64(len(leaves)), t.readAppendedNode)
	if err != nil {
		return protocol.TreeHead{}, err
	}
	return frontier.Head(), nil
}

func (t *hashTree) setNode(node protocol.NodeID, hash protocol.Hash, changes *batch) {
	id, position := locateNode(node)
	current := t.getRecentSlot(id).Load()
	if current == nil || current.id != id {
		current = &tile{id: id}
		t.getRecentSlot(id).Store(current)
	}
	current.nodes[position] = hash
	if bottomRow := tileHashes(current.nodes[TileWidth : position+1]); id.level > 0 || len(bottomRow) == TileWidth {
		changes.set(t.keyspace.makeTileKey(id), &bottomRow)
	}
	for ; position > 1 && position%2 == 1; position /= 2 {
		current.nodes[position/2] = protocol.HashChildren(current.nodes[position-1], current.nodes[position])
	}
	if position == 1 {
		t.setNode(id.getRoot(), current.nodes[1], changes)
	}
}

func (t *hashTree) readNode(node protocol.NodeID) (protocol.Hash, error) {
	if size := t.size.Load(); node.Index >= size>>node.Level {
		return protocol.Hash{}, protocol.Errorf(protocol.CodeNotFound, "log node %d of level %d is beyond size %d", node.Index, node.Level, size)
	}
	return t.readAppendedNode(node)
}

// readAppendedNode is readNode for a node that need not be published yet.
func (t *hashTree) readAppendedNode(node protocol.NodeID) (protocol.Hash, error) {
	id, position := locateNode(node)
	holder, err := t.getTile(id)
	if err != nil {
		return protocol.Hash{}, err
	}
	if holder.nodes[position].IsZero() {
		return protocol.Hash{}, errHashesMissing
	}
	return holder.nodes[position], nil
}

var errHashesMissing = protocol.Errorf(protocol.CodePruned, "this node started from a listing and lacks that part of the log hashes")

// getTile returns a tile that is not beyond the log. One from disk is checked against its parent.
func (t *hashTree) getTile(id tileID) (*tile, error) {
	if recent := t.getRecentSlot(id).Load(); recent != nil && recent.id == id {
		return recent, nil
	}
	if cached, found := t.cached.Get(id); found {
		return cached, nil
	}
	if cached, found := t.auditTiles.Get(id); found {
		return cached, nil
	}
	hadGaps := t.hasGaps.Load()
	root, err := t.readNode(id.getRoot())
	if err != nil {
		return nil, err
	}
	t.baseMutex.RLock()
	defer t.baseMutex.RUnlock()
	var bottomRow tileHashes
	found, err := t.database.get(t.keyspace.makeTileKey(id), &bottomRow)
	if err != nil {
		return nil, err
	}
	if !found {
		if isArchived, err := t.isArchived(id); err != nil {
			return nil, err
		} else if isArchived {
			if err = (&archivedError{t, id, root}); t.startLoad != nil {
				t.startLoad(err)
			}
			return nil, err
		}
	}
	if !found && id.index < t.base.Size>>id.getRoot().Level {
		return nil, errHashesMissing
	}
	if hadGaps && len(bottomRow) < TileWidth {
		return nil, errInGap
	}
	return t.cacheTile(id, bottomRow, root)
}

// cacheTile expands a full tile and checks it against root, which is from its parent.
func (t *hashTree) cacheTile(id tileID, bottomRow tileHashes, root protocol.Hash) (*tile, error) {
	loaded := expandTile(id, bottomRow, t.base)
	if loaded.nodes[1] != root {
		return nil, corruptf("tile %d of level %d does not hash to its parent node", id.index, id.level)
	}
	t.cached.Add(id, loaded)
	return loaded, nil
}

func readFrontier(size uint64, readNode protocol.NodeReader) (protocol.Frontier, error) {
	proof, err := protocol.ProveRanges([]uint64{size}, readNode)
	if err != nil {
		return protocol.Frontier{}, fmt.Errorf("read the log frontier at size %d: %w", size, err)
	}
	return protocol.Frontier{Size: size, Hashes: proof.Hashes}, nil
}

// IsLookupMiss reports whether err of a Store says that an entry or hash is beyond the log, pruned, in a gap or
// archived. Any peer can cause such a lookup, so it is no fault of the store and must not stop a node.
func IsLookupMiss(err error) bool {
	return !errors.Is(err, ErrCorrupt) &&
		(protocol.HasCode(err, protocol.CodeNotFound) || protocol.HasCode(err, protocol.CodePruned) || protocol.HasCode(err, protocol.CodeUnavailable))
}

// ReadNode is a protocol.NodeReader. It returns CodeNotFound beyond the log's size, CodePruned for a node that
// a Loader skipped, CodeUnavailable in a gap, api.ErrHashesArchived until an archived node is loaded, or a local fault.
func (s *Store) ReadNode(node protocol.NodeID) (protocol.Hash, error) {
	return s.current.Load().hashes.readNode(node)
}

// HeadAt returns the tree head of the first size entries.
func (s *Store) HeadAt(size uint64) (protocol.TreeHead, error) {
	hashes := s.current.Load().hashes
	slot := &hashes.heads[size%cachedHeadCount]
	if cached := slot.Load(); cached != nil && cached.Size == size {
		return *cached, nil
	}
	frontier, err := readFrontier(size, hashes.readNode)
	if err != nil {
		return protocol.TreeHead{}, err
	}
	head := frontier.Head()
	slot.Store(&head)
	return head, nil
}

// ReadTile returns the first width hashes of a C2SP tile.
func (s *Store) ReadTile(level uint8, index uint64, width int) ([]protocol.Hash, error) {
	if level >= tileLevelCount-1 || index >= protocol.MaxTreeSize/TileWidth || width < 1 || width > TileWidth {
		return nil, protocol.Errorf(protocol.CodeInvalid, "tile of level %d, index %d and width %d is out of range", level, index, width)
	}
	hashes := make([]protocol.Hash, width)
	for offset := range hashes {
		var err error
		if hashes[offset], err = s.ReadNode(protocol.NodeID{Level: level * TileHeight, Index: index*TileWidth + uint64(offset)}); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}
