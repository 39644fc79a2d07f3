package directory

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

// PrependHashes adds leaf hashes that a Loader skipped. They follow start, and must end at
// Status.FirstHashIndex; the call does nothing if they end elsewhere. A mismatch is ErrWrongData.
func (s *Store) PrependHashes(start protocol.Frontier, leaves []protocol.Hash) error {
	if len(leaves) > maxBatchEntries {
		return fmt.Errorf("leaves has %d hashes; the limit is %d", len(leaves), maxBatchEntries)
	}
	added, discarded := newHashTree(s.database, 0, start), s.database.newBatch()
	added.openBase()
	end, err := added.appendAndComputeHead(leaves, discarded)
	if _ = discarded.pebble.Close(); err != nil { // Closing an uncommitted batch cannot fail.
		return err
	}
	return s.runWriter(func(current *dataset) error {
		hashes := current.hashes
		if expected := hashes.base.Head(); end.Size != expected.Size {
			return nil
		} else if end != expected {
			return wrongData(fmt.Errorf("leaf hashes %d to %d are not those of the log", start.Size, end.Size))
		}
		changes, next := s.database.newBatch(), *current.state.Load()
		merged, err := hashes.mergeTiles(added, changes)
		if err != nil {
			return err
		}
		changes.set(hashes.keyspace.makeHashBaseKey(), &start)
		if err := hashes.lowerBase(start.Clone(), merged, changes); err != nil {
			return err
		}
		next.FirstHashIndex = start.Size
		current.publish(&next)
		return nil
	})
}

// mergeTiles returns the union of t and added for each tile from the base of added to that of t, and adds it to changes.
func (t *hashTree) mergeTiles(added *hashTree, changes *batch) (merged []*tile, err error) {
	for level := range uint8(tileLevelCount) {
		for id := getPartialTile(level, added.base.Size); id.index <= getPartialTile(level, t.base.Size).index; id.index++ {
			var stored tileHashes
			if _, err := t.database.get(t.keyspace.makeTileKey(id), &stored); err != nil {
				return nil, err
			}
			bottomRow := make(tileHashes, id.getWidth(t.size.Load()))
			copy(bottomRow, stored)
			t.copyRecentHashes(id, bottomRow)
			added.copyRecentHashes(id, bottomRow)
			changes.set(t.keyspace.makeTileKey(id), &bottomRow)
			merged = append(merged, expandTile(id, bottomRow, added.base))
		}
	}
	return merged, nil
}

// copyRecentHashes copies the known hashes of a tile to bottomRow, if the tile is in memory.
func (t *hashTree) copyRecentHashes(id tileID, bottomRow tileHashes) {
	recent := t.getRecentSlot(id).Load()
	if recent == nil || recent.id != id {
		return
	}
	for offset := range bottomRow {
		if hash := recent.nodes[TileWidth+offset]; !hash.IsZero() {
			bottomRow[offset] = hash
		}
	}
}

// lowerBase commits changes, and replaces the base and the copies in memory of the merged tiles. The caller is the writer.
func (t *hashTree) lowerBase(base protocol.Frontier, merged []*tile, changes *batch) error {
	t.baseMutex.Lock()
	defer t.baseMutex.Unlock()
	if err := t.database.commit(changes, false); err != nil {
		return err
	}
	t.base = base
	for _, replacement := range merged {
		slot := t.getRecentSlot(replacement.id)
		if recent := slot.Load(); recent != nil && recent.id == replacement.id {
			slot.Store(replacement)
		}
		t.cached.Remove(replacement.id)
	}
	return nil
}
