package directory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A snapshot has only the end of the log, so its size does not depend on the
// history. The importer keeps the log that it had, which leaves a gap between
// the two. Backfill closes the gaps from the newest entry to the oldest, so a
// tile always arrives after the parent that verifies it.

const (
	// maxGaps bounds the snapshots that a store may import while no backfill finishes.
	maxGaps = 1024
	// A page of history ends after backfillPageBytes of entries and values, or backfillPageLeaves hashes.
	backfillPageBytes  = 1 << 20
	backfillPageLeaves = 128 * TileWidth
)

// gap is a range of indexes whose entries the store lacks, with every tile whose last leaf is in it.
type gap struct{ begin, end uint64 }

func (g *gap) Code(c *wire.Codec) {
	c.Uint(&g.begin)
	c.Uint(&g.end)
	if g.begin >= g.end {
		c.Failf("gap from index %d to %d is empty", g.begin, g.end)
	}
}

// listTiles returns the tiles whose last leaf is in the gap, parents first.
func (g gap) listTiles() (tiles []tileID) {
	for level := range uint8(tileLevelCount) {
		for index := getPartialTile(level, g.begin).index; index < getPartialTile(level, g.end).index; index++ {
			tiles = append(tiles, tileID{level, index})
		}
	}
	slices.Reverse(tiles)
	return tiles
}

func (s *state) setGaps(gaps []gap) {
	s.gaps, s.MissingCount = gaps, 0
	for _, missing := range gaps {
		s.MissingCount += missing.end - missing.begin
	}
}

var errInGap = protocol.Errorf(protocol.CodeUnavailable, "this replica is still copying that part of the log")

// adoptLog adds the log of previous to g, a verified snapshot that is not active
// yet, by moving the snapshot's end of the log into the keyspace of previous.
func (d *dataset) adoptLog(previous *dataset, changes *batch) error {
	kept, next := previous.state.Load(), *d.state.Load()
	// Entries that the exporter has pruned are part of the gap, because another peer may retain them.
	keptSize, tailBegin := kept.Head.Size, next.MissingCount
	entriesBegin := max(tailBegin, min(next.FirstIndex, next.getFirstNeededIndex()))
	if next.FirstIndex = 0; entriesBegin > 0 {
		next.setGaps([]gap{{0, entriesBegin}})
	}
	if d.publish(new(next)); keptSize == 0 || keptSize > next.Head.Size || kept.base.Size > 0 {
		return nil
	}
	if keptSize >= tailBegin {
		if frontier, err := readFrontier(keptSize, d.hashes.readNode); err != nil || frontier.Head() != kept.Head {
			return err // Without an error, the kept log is no prefix and is replaced.
		}
	}
	gaps := slices.Clip(kept.gaps)
	if keptSize < entriesBegin {
		if gaps = append(gaps, gap{keptSize, entriesBegin}); len(gaps) > maxGaps {
			return fmt.Errorf("the log has %d gaps that no peer has filled", maxGaps)
		}
	}
	var entries []storedEntry
	begin := max(keptSize, entriesBegin)
	if err := d.scanEntries(begin, next.Head.Size, func(_ uint64, entry *storedEntry) error {
		entries = append(entries, *entry)
		return nil
	}); err != nil {
		return err
	}
	staged, target := d.logKeyspace, previous.logKeyspace
	target.putEntries(changes, begin, entries)
	lower, upper := staged.getKindBounds(kindTile)
	if err := d.database.scan(lower, upper, func(key, value []byte) error {
		changes.setBytes(append([]byte{byte(target)}, key[1:]...), value)
		return nil
	}); err != nil {
		return err
	}
	changes.deleteRange(lower, upper)
	changes.deleteRange(staged.getKindBounds(kindSegment))

	next.logKeyspace, next.FirstIndex, d.logKeyspace, d.hashes.keyspace = target, kept.FirstIndex, target, target
	next.setGaps(gaps)
	d.publish(&next)
	return nil
}

// HistoryRequest asks another replica for the end of a gap.
type HistoryRequest struct {
	missing gap
	// firstIndex is that of the first entry that is needed. Below it, only hashes are.
	firstIndex uint64
}

// Code implements wire.Message.
func (r *HistoryRequest) Code(c *wire.Codec) {
	c.Version(storageVersion)
	r.missing.Code(c)
	c.Uint(&r.firstIndex)
}

// HistoryPage is the part of a requested gap from begin on.
type HistoryPage struct {
	begin uint64
	// tiles are in the order of gap.listTiles.
	tiles []tileHashes
	// entries end with the gap. The sender has pruned any before them, or they were not requested.
	entries []storedEntry
	// blobs are the values of the entries, except those in shared storage.
	blobs []protocol.Bytes
}

// Code implements wire.Message.
func (p *HistoryPage) Code(c *wire.Codec) {
	c.Version(storageVersion)
	c.Uint(&p.begin)
	wire.List(c, &p.tiles, backfillPageLeaves)
	wire.List(c, &p.entries, backfillPageLeaves)
	wire.Slice(c, &p.blobs, backfillPageLeaves, func(c *wire.Codec, blob *protocol.Bytes) { wire.Bytes(c, blob, protocol.MaxValueBytes) })
}

// FindPrunedEnd returns the index after the last requested entry that the sender of the page has pruned, or 0.
func (p *HistoryPage) FindPrunedEnd(request *HistoryRequest) uint64 {
	if entriesBegin := request.missing.end - uint64(len(p.entries)); entriesBegin > max(p.begin, request.firstIndex) {
		return entriesBegin
	}
	return 0
}

// IsBetterThan compares two pages that lack requested entries. One that begins later does so because its sender retains the entry before it.
func (p *HistoryPage) IsBetterThan(other *HistoryPage, request *HistoryRequest) bool {
	return cmp.Or(cmp.Compare(p.FindPrunedEnd(request), other.FindPrunedEnd(request)), cmp.Compare(other.begin, p.begin)) < 0
}

// AnswerHistory returns the next page of a peer's gap, or CodePruned if that is in a gap
// of this store too. It verifies no tile, whose parent may be in such a gap.
func (s *Store) AnswerHistory(request *HistoryRequest) (*HistoryPage, error) {
	current := s.current.Load()
	held, end := current.state.Load(), request.missing.end
	page := &HistoryPage{begin: max(request.missing.begin, end-min(end, backfillPageLeaves))}
	for _, own := range held.gaps {
		if own.begin < end {
			page.begin = max(page.begin, own.end)
		}
	}
	if end > held.Head.Size {
		return nil, errInGap
	} else if page.begin >= end {
		return nil, protocol.Errorf(protocol.CodePruned, "this replica lacks the log before index %d too", end)
	}
	if err := s.addHistoryEntries(current, page, max(page.begin, request.firstIndex, held.FirstIndex), end); err != nil {
		return nil, err
	}
	if len(page.entries) > 0 { // Another peer may retain some of the earlier ones.
		page.begin = max(page.begin, page.FindPrunedEnd(request))
	}
	archivedGroups := map[uint64]tileHashes{}
	for _, id := range (gap{page.begin, end}).listTiles() {
		bottomRow, err := s.readStoredTile(current, id, archivedGroups)
		if err != nil {
			return nil, err
		}
		page.tiles = append(page.tiles, bottomRow)
	}
	return page, nil
}

// addHistoryEntries adds the entries in [begin, end), from the last one. It raises page.begin so that the page omits no stored one.
func (s *Store) addHistoryEntries(current *dataset, page *HistoryPage, begin, end uint64) error {
	defer func() { slices.Reverse(page.entries) }()
	for byteCount, chunkEntries := 0, uint64(TileWidth); begin < end; {
		var chunk []storedEntry
		err := current.scanEntries(max(begin, end-min(end, chunkEntries)), end, func(_ uint64, entry *storedEntry) error {
			chunk = append(chunk, *entry)
			return nil
		})
		// The range is in no gap, but a store with one reports every missing entry as errInGap.
		if isPruned := protocol.HasCode(err, protocol.CodePruned) || errors.Is(err, errInGap); isPruned && chunkEntries > 1 {
			chunkEntries = 1 // No peer had the entries of a former gap. This finds its end.
			continue
		} else if isPruned {
			return s.database.scan(current.logKeyspace.makeSegmentKey(begin), current.logKeyspace.makeSegmentKey(end-1), func(key, _ []byte) error {
				page.begin = binary.BigEndian.Uint64(key[2:]) + 1
				return nil
			})
		} else if err != nil {
			return err
		}
		for _, stored := range slices.Backward(chunk) {
			if byteCount += len(stored.encoded) + int(stored.value.length); byteCount > backfillPageBytes && len(page.entries) > 0 {
				page.begin = end
				return nil
			}
			if page.entries, end = append(page.entries, stored), end-1; !stored.value.isBlob() {
				continue
			}
			entry, err := decodeEntry(end, &stored)
			if err != nil || entry.Write == nil {
				return corruptf("entry %d has a blob but no write", end)
			}
			if blob, _, err := s.loadUnsharedBlob(entry.Write.ValueHash); err != nil {
				return err
			} else if blob != nil {
				page.blobs = append(page.blobs, blob)
			}
		}
	}
	return nil
}

// Backfill verifies and stores one page of the newest gap, which fetch gets from
// another replica. It does nothing if Status.MissingCount is 0. Calls must be serial.
func (s *Store) Backfill(fetch func(*HistoryRequest) (*HistoryPage, error)) error {
	filled := s.current.Load()
	before := filled.state.Load()
	if len(before.gaps) == 0 {
		return nil
	}
	missing := before.gaps[len(before.gaps)-1]
	page, err := fetch(&HistoryRequest{missing, before.FirstIndex})
	if err != nil {
		return err
	}
	changes := s.database.newBatch()
	if err := s.verifyHistoryPage(filled, page, missing, changes); err != nil {
		return wrongData(err)
	}
	for _, blob := range page.blobs {
		if err := s.blobs.Put(protocol.HashBytes(blob), blob); err != nil {
			return err
		}
	}
	return s.runWriter(func(current *dataset) error {
		if current != filled {
			return nil
		}
		next, entriesBegin := *current.state.Load(), missing.end-uint64(len(page.entries))
		// Only the page with FirstIndex raises it, because this store or a peer may retain entries before any other.
		if page.begin <= next.FirstIndex && next.FirstIndex < entriesBegin {
			firstIndex := entriesBegin
			if len(page.entries) == 0 {
				if firstIndex, err = current.findStoredEntry(missing.end); err != nil {
					return err
				}
			}
			next.raiseFirstIndex(changes, firstIndex)
		}
		if begin := max(entriesBegin, next.FirstIndex); begin < missing.end {
			current.logKeyspace.putEntries(changes, begin, page.entries[begin-entriesBegin:])
		}
		gaps := slices.Clone(next.gaps[:len(next.gaps)-1])
		if page.begin > missing.begin {
			gaps = append(gaps, gap{missing.begin, page.begin})
		}
		next.setGaps(gaps)
		return current.commit(changes, &next, false)
	})
}

// findStoredEntry returns the index of the first stored entry from begin on, or begin if there is none.
func (d *dataset) findStoredEntry(begin uint64) (uint64, error) {
	_, upperBound := d.logKeyspace.getKindBounds(kindSegment)
	err := d.database.scan(d.logKeyspace.makeSegmentKey(begin), upperBound, func(key, value []byte) error {
		_, firstIndex, err := d.database.readSegment(key, value)
		begin = max(begin, firstIndex)
		return cmp.Or(err, errStopScan)
	})
	return begin, err
}

// verifyHistoryPage checks each tile against its parent and each entry against its tile. It adds the tiles to changes.
func (s *Store) verifyHistoryPage(filled *dataset, page *HistoryPage, missing gap, changes *batch) error {
	if page.begin < missing.begin || page.begin >= missing.end || missing.end-page.begin > backfillPageLeaves || uint64(len(page.entries)) > missing.end-page.begin {
		return fmt.Errorf("page has %d entries from index %d; expected the end of the range from %d to %d", len(page.entries), page.begin, missing.begin, missing.end)
	}
	ids := gap{page.begin, missing.end}.listTiles()
	if len(page.tiles) != len(ids) {
		return fmt.Errorf("page has %d tiles; expected %d", len(page.tiles), len(ids))
	}
	for position, id := range ids {
		root, err := filled.hashes.readNode(id.getRoot())
		if err == nil {
			_, err = filled.hashes.cacheTile(id, page.tiles[position], root)
		}
		if err != nil {
			return err
		}
		changes.set(filled.logKeyspace.makeTileKey(id), &page.tiles[position])
	}
	for offset := range page.entries {
		index := missing.end - uint64(len(page.entries)-offset)
		if err := s.checkCopiedEntry(index, &page.entries[offset]); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
	}
	return nil
}
