package directory

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// The bottom level of the log's tiles leaves the local disk in groups, once their entries are pruned. The upper
// levels stay, and verify each tile that comes back (journal/archived-log-hashes.md).
const (
	// HashGroupEntries is TileWidth tiles.
	HashGroupEntries = api.HashGroupEntries
	tileBytes        = TileWidth * len(protocol.Hash{})
	// archivedLevel is the level of the tile key that marks a group as archived.
	archivedLevel = 255
	// maxTileLoads run at once for each loadClass. A failed one keeps its slot for failedLoadDelay.
	maxTileLoads    = 64
	failedLoadDelay = time.Second
	// auditTileCount is above the number of views that the ledger keeps open.
	auditTileCount = 256
)

// HashArchive returns byteCount bytes of a group from offset on. verify tells it whether that content is corrupt.
type HashArchive func(group uint64, offset, byteCount int, verify func(content []byte) error) ([]byte, error)

// loadClass separates the loads that a verdict needs from those that anyone can cause.
type loadClass int

// Classes of loads.
const (
	loadForClient loadClass = iota
	loadForAudit
)

// archivedError is the result of reading an archived tile that is not in memory. The read starts its load, and does not wait.
type archivedError struct {
	tree *hashTree
	id   tileID
	root protocol.Hash
}

func (e *archivedError) Error() string { return api.ErrHashesArchived.Error() }
func (e *archivedError) Unwrap() error { return api.ErrHashesArchived }

type tileLoad struct {
	done chan struct{}
	err  error
}

// tileLoader holds the running loads of each loadClass.
type tileLoader struct {
	mutex sync.Mutex
	loads [loadForAudit + 1]map[tileID]*tileLoad
}

func newAuditTiles() *lru.Cache[tileID, *tile] {
	tiles, _ := lru.New[tileID, *tile](auditTileCount) // The only error is a size below 1.
	return tiles
}

func makeGroupMarker(group uint64) tileID { return tileID{archivedLevel, group} }

// isArchived reports whether the group of a tile that is not on disk has been archived.
func (t *hashTree) isArchived(id tileID) (bool, error) {
	if id.level > 0 {
		return false, nil
	}
	return t.database.get(t.keyspace.makeTileKey(makeGroupMarker(id.index/TileWidth)), new(tileHashes))
}

// StartAuditLoad loads the archived hashes that caused err, if any, in a slot and into a cache that no client can take.
func (s *Store) StartAuditLoad(err error) { s.startTileLoad(err, loadForAudit) }

// startTileLoad returns nil if err has another cause or the class has no free slot.
func (s *Store) startTileLoad(err error, class loadClass) *tileLoad {
	missing, isArchived := errors.AsType[*archivedError](err)
	if !isArchived || s.options.HashArchive == nil {
		return nil
	}
	s.tileLoader.mutex.Lock()
	defer s.tileLoader.mutex.Unlock()
	if s.tileLoader.loads[class] == nil {
		s.tileLoader.loads[class] = map[tileID]*tileLoad{}
	}
	loads := s.tileLoader.loads[class]
	if loads[missing.id] == nil && len(loads) < maxTileLoads {
		load := &tileLoad{done: make(chan struct{})}
		loads[missing.id] = load
		go func() {
			load.err = s.loadTile(missing, class)
			if close(load.done); load.err != nil {
				time.Sleep(failedLoadDelay)
			}
			s.tileLoader.mutex.Lock()
			defer s.tileLoader.mutex.Unlock()
			delete(loads, missing.id)
		}()
	}
	return loads[missing.id]
}

func (s *Store) loadTile(missing *archivedError, class loadClass) error {
	bottomRow, err := s.readArchivedTiles(missing.tree, missing.id.index, 1)
	if err != nil {
		return err
	}
	loaded := expandTile(missing.id, bottomRow, protocol.Frontier{})
	if loaded.nodes[1] != missing.root { // It is no fault of the local disk.
		return protocol.Errorf(protocol.CodeUnavailable, "tile %d in object storage does not hash to its parent node", missing.id.index)
	}
	if missing.tree.cached.Add(missing.id, loaded); class == loadForAudit {
		missing.tree.auditTiles.Add(missing.id, loaded)
	}
	return nil
}

// readArchivedTiles returns the unverified hashes of tileCount tiles of one group.
func (s *Store) readArchivedTiles(tree *hashTree, firstIndex uint64, tileCount int) (tileHashes, error) {
	if s.options.HashArchive == nil {
		return nil, api.ErrHashesArchived
	}
	content, err := s.options.HashArchive(firstIndex/TileWidth, int(firstIndex%TileWidth)*tileBytes, tileCount*tileBytes, func(content []byte) error {
		return tree.verifyTiles(firstIndex, tileCount, content)
	})
	if err != nil || len(content) != tileCount*tileBytes {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "object storage returned %d bytes of tile %d: %v", len(content), firstIndex, err)
	}
	return decodeTileHashes(content), nil
}

func decodeTileHashes(content []byte) tileHashes {
	hashes := make(tileHashes, 0, len(content)/len(protocol.Hash{}))
	for hash := range slices.Chunk(content, len(protocol.Hash{})) {
		hashes = append(hashes, protocol.Hash(hash))
	}
	return hashes
}

// verifyTiles returns an error if content is shown not to be the tileCount bottom tiles from firstIndex on.
func (t *hashTree) verifyTiles(firstIndex uint64, tileCount int, content []byte) error {
	if len(content) != tileCount*tileBytes {
		return fmt.Errorf("tiles from index %d have %d bytes; expected %d", firstIndex, len(content), tileCount*tileBytes)
	}
	id := tileID{0, firstIndex}
	for encoded := range slices.Chunk(content, tileBytes) {
		// A failure to read the parent says nothing about content.
		if root, err := t.readNode(id.getRoot()); err == nil && expandTile(id, decodeTileHashes(encoded), protocol.Frontier{}).nodes[1] != root {
			return fmt.Errorf("tile %d does not hash to its parent node", id.index)
		}
		id.index++
	}
	return nil
}

// RetryWithHashes calls read, and again after loading each archived tile that it has needed.
func (s *Store) RetryWithHashes(ctx context.Context, read func() error) error {
	err := read()
	for range maxTileLoads {
		load := s.startTileLoad(err, loadForClient)
		if load == nil {
			break
		}
		select {
		case <-ctx.Done():
			return err
		case <-load.done:
		}
		if load.err != nil {
			return load.err
		}
		err = read()
	}
	return err
}

// CheckHashesLoaded returns the error of a proof for views of sizes if that needs an archived tile. It is cheap for recent views.
func (s *Store) CheckHashesLoaded(sizes []uint64) error {
	hashes := s.current.Load().hashes
	for _, size := range sizes {
		if size%TileWidth != 0 && size < hashes.size.Load() {
			if _, err := hashes.getTile(tileID{0, size / TileWidth}); errors.Is(err, api.ErrHashesArchived) {
				return err
			}
		}
	}
	return nil
}

// findTile returns the least index from first on of a stored tile of level.
func (d *dataset) findTile(level uint8, first uint64) (index uint64, found bool, err error) {
	err = d.database.scan(d.logKeyspace.makeTileKey(tileID{level, first}), d.logKeyspace.makeTileKey(tileID{level, protocol.MaxTreeSize}), func(key, _ []byte) error {
		index, found = binary.BigEndian.Uint64(key[3:]), true
		return errStopScan
	})
	return index, found, err
}

// CheckHashArchive fails if the store has archived hashes, but Options has no HashArchive.
func (s *Store) CheckHashArchive() error {
	_, found, err := s.current.Load().findTile(archivedLevel, 0)
	if found && s.options.HashArchive == nil {
		return errors.New("object_storage is not set, but this node has moved old log hashes to a bucket; restore that setting")
	}
	return err
}

// ListExpiredHashGroups returns up to limit groups that are complete on the local disk and have no retained entry.
func (s *Store) ListExpiredHashGroups(limit int) (groups []uint64, err error) {
	current := s.current.Load()
	held := current.state.Load()
	for group := (held.FirstHashIndex + HashGroupEntries - 1) / HashGroupEntries; len(groups) < limit; group++ {
		index, found, err := current.findTile(0, group*TileWidth)
		group = index / TileWidth
		begin, end := group*HashGroupEntries, (group+1)*HashGroupEntries
		// While there is a gap, FirstIndex does not show what the peers have pruned.
		if err != nil || !found || end > held.getFirstNeededIndex() || (end > held.FirstIndex && len(held.gaps) == 0) {
			return groups, err
		}
		firstStored, err := current.findStoredEntry(begin)
		if err != nil {
			return nil, err
		}
		if firstStored >= end && !slices.ContainsFunc(held.gaps, func(missing gap) bool { return missing.begin < end && begin < missing.end }) {
			groups = append(groups, group)
		}
	}
	return groups, nil
}

// HasExpiredHashes reports whether ListExpiredHashGroups would return a group.
func (s *Store) HasExpiredHashes() bool {
	groups, _ := s.ListExpiredHashGroups(1) // The uploads report the same error.
	return len(groups) > 0
}

// ArchiveHashGroup deletes the tiles of an expired group once upload has stored their verified hashes durably.
func (s *Store) ArchiveHashGroup(group uint64, upload func(content []byte) error) error {
	archived, content := s.current.Load(), make([]byte, 0, TileWidth*tileBytes)
	first, end := tileID{0, group * TileWidth}, tileID{0, (group + 1) * TileWidth}
	for id := first; id != end; id.index++ {
		var bottomRow tileHashes
		root, rootErr := archived.hashes.readNode(id.getRoot())
		if _, err := s.database.get(archived.logKeyspace.makeTileKey(id), &bottomRow); err != nil || rootErr != nil {
			return errors.Join(err, rootErr)
		}
		if expandTile(id, bottomRow, protocol.Frontier{}).nodes[1] != root {
			return fmt.Errorf("tile %d is absent or does not hash to its parent node", id.index)
		}
		for _, hash := range bottomRow {
			content = append(content, hash[:]...)
		}
	}
	if err := upload(content); err != nil {
		return err
	}
	return s.runWriter(func(current *dataset) error {
		if current != archived {
			return nil
		}
		changes := s.database.newBatch()
		changes.deleteRange(current.logKeyspace.makeTileKey(first), current.logKeyspace.makeTileKey(end))
		changes.set(current.logKeyspace.makeTileKey(makeGroupMarker(group)), new(tileHashes))
		return current.commit(changes, new(*current.state.Load()), false)
	})
}

// readStoredTile returns the unverified bottom row of a tile, if necessary from the archive. groups keeps the groups that it has read.
func (s *Store) readStoredTile(current *dataset, id tileID, groups map[uint64]tileHashes) (bottomRow tileHashes, err error) {
	if found, err := s.database.get(current.logKeyspace.makeTileKey(id), &bottomRow); found || err != nil {
		return bottomRow, err
	} else if isArchived, err := current.hashes.isArchived(id); !isArchived {
		return nil, err
	}
	group := id.index / TileWidth
	if groups[group] == nil {
		if groups[group], err = s.readArchivedTiles(current.hashes, group*TileWidth, TileWidth); err != nil {
			return nil, err
		}
	}
	return groups[group][id.index%TileWidth*TileWidth:][:TileWidth], nil
}

// AnswerHashGroup answers api.RouteHashGroup. It reads an archived group with one request, and waits for that.
func (s *Store) AnswerHashGroup(request *api.HashGroupRequest) (response *api.HashGroup, err error) {
	current, archivedGroups := s.current.Load(), map[uint64]tileHashes{}
	if held := current.state.Load(); request.Group >= held.Head.Size/HashGroupEntries || request.Group*HashGroupEntries < held.FirstHashIndex {
		return nil, protocol.Errorf(protocol.CodeNotFound, "group is %d; this node has the hashes from index %d to %d", request.Group, held.FirstHashIndex, held.Head.Size)
	}
	response = &api.HashGroup{Leaves: make([]protocol.Hash, 0, HashGroupEntries)}
	for index := range uint64(TileWidth) {
		bottomRow, err := s.readStoredTile(current, tileID{0, request.Group*TileWidth + index}, archivedGroups)
		if err != nil || len(bottomRow) < TileWidth {
			return nil, cmp.Or(err, errInGap)
		}
		response.Leaves = append(response.Leaves, bottomRow...)
	}
	response.Start, err = readFrontier(request.Group*HashGroupEntries, current.hashes.readNode)
	return response, err
}
