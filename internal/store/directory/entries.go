package directory

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// scanEntries visits the entries in [begin, end) without checking their hashes. At a missing one it returns CodePruned, or errInGap.
func (d *dataset) scanEntries(begin, end uint64, visit func(index uint64, entry *storedEntry) error) error {
	return d.database.scanEntries(d.database.scan, d.logKeyspace, begin, end, d.hashes.hasGaps.Load(), visit)
}

func (d *dataset) checkLeafHash(index uint64, entry *storedEntry) error {
	leaf, err := d.hashes.readNode(protocol.NodeID{Index: index})
	if err == nil && leaf != protocol.HashLeaf(entry.encoded) {
		return corruptf("entry %d does not match its leaf hash", index)
	}
	return err
}

func decodeEntry(index uint64, stored *storedEntry) (entry protocol.Entry, err error) {
	if err := wire.Decode(stored.encoded, &entry); err != nil {
		return entry, corruptf("entry %d: %w", index, err)
	}
	return entry, nil
}

// readEntry returns the checked entry at index, which is below the log's size.
func (d *dataset) readEntry(index uint64) (entry protocol.Entry, stored *storedEntry, err error) {
	err = d.scanEntries(index, index+1, func(_ uint64, found *storedEntry) error {
		stored = found
		return d.checkLeafHash(index, found)
	})
	if err == nil {
		entry, err = decodeEntry(index, stored)
	}
	return entry, stored, err
}

// ReadEntry returns the entry at index, CodeNotFound beyond the log, or CodePruned. The last entry is never pruned.
func (s *Store) ReadEntry(index uint64) (protocol.Entry, error) {
	current := s.current.Load()
	status := current.state.Load()
	if index >= status.Head.Size {
		return protocol.Entry{}, protocol.Errorf(protocol.CodeNotFound, "entry %d is beyond log size %d", index, status.Head.Size)
	}
	if index < min(status.FirstIndex, status.Head.Size-1) {
		return protocol.Entry{}, status.makePrunedError(index)
	}
	entry, _, err := current.readEntry(index)
	return entry, err
}

// ReadEncodedEntries returns the checked encodings of the entries in [begin, end), CodeNotFound beyond the log, or CodePruned.
func (s *Store) ReadEncodedEntries(begin, end uint64) (entries [][]byte, err error) {
	current := s.current.Load()
	status := current.state.Load()
	if end > status.Head.Size {
		return nil, protocol.Errorf(protocol.CodeNotFound, "entry %d is beyond log size %d", end-1, status.Head.Size)
	}
	// Prune keeps the last tile, whose partial bundle C2SP does not allow a log to refuse.
	if begin < min(status.FirstIndex, status.getFirstNeededIndex()) {
		return nil, status.makePrunedError(begin)
	}
	err = current.scanEntries(begin, end, func(index uint64, stored *storedEntry) error {
		entries = append(entries, stored.encoded)
		return current.checkLeafHash(index, stored)
	})
	return entries, err
}

func (s *state) makePrunedError(index uint64) error {
	return protocol.Errorf(protocol.CodePruned, "entry %d is not retained; the first retained entry is %d", index, s.FirstIndex)
}

// LatestVersion makes FindWrite return a key's current record.
const LatestVersion = 0

// FindWrite returns the entry that wrote or skipped version of key. It returns
// CodeNotFound if the key has not reached that version, and CodePruned if the
// entry is not retained. The first search for an old version reads about one entry for each skipInterval later ones.
func (s *Store) FindWrite(key string, version uint64) (protocol.IndexedEntry, error) {
	var holder *dataset
	var latest versionLinks
	keyHash := protocol.HashKey(key)
	if err := s.runReader(func(current *dataset) error {
		if leaf := current.trie.Find(&keyHash); leaf != nil {
			holder, latest = current, versionLinks{links{leaf.EntryLink.Get(), leaf.SkipLink.Get()}, leaf.Version}
		}
		return nil
	}); err != nil {
		return protocol.IndexedEntry{}, err
	}
	if holder == nil || version > latest.version {
		return protocol.IndexedEntry{}, protocol.Errorf(protocol.CodeNotFound, "key %q has version %d; requested version %d", key, latest.version, version)
	}
	if version == LatestVersion {
		version = latest.version
	}
	return holder.followLinks(key, keyHash, version, latest)
}

// followLinks walks back to version from the latest position of key, or from a cached one. Each step lowers the position's version or raises firstIndex.
func (d *dataset) followLinks(key string, keyHash protocol.Hash, version uint64, latest versionLinks) (protocol.IndexedEntry, error) {
	firstIndex := d.state.Load().FirstIndex
	position, isCached := d.linkCache.findPosition(keyHash, version, latest)
	for stepCount := 1; ; stepCount++ {
		link, usesSkip := position.entry, position.skip > firstIndex && position.version/skipInterval*skipInterval >= version
		if usesSkip {
			link = position.skip
		}
		if link <= firstIndex {
			return protocol.IndexedEntry{}, protocol.Errorf(protocol.CodePruned, "the entry of key %q version %d is not retained", key, version)
		}
		if stepCount%linkCacheInterval == 0 && (isCached || stepCount >= minCachedSteps) {
			d.linkCache.addPosition(keyHash, position)
		}
		entry, stored, err := d.readEntry(link - 1)
		switch write := entry.Write; {
		case err != nil:
			return protocol.IndexedEntry{}, err
		case write == nil || write.Key != key || write.Version > position.version || (!usesSkip && write.Version != position.version):
			return protocol.IndexedEntry{}, corruptf("entry %d does not lead to version %d of key %q", link-1, position.version, key)
		case write.HoldsVersion(version):
			return protocol.IndexedEntry{Index: link - 1, Entry: entry}, nil
		case write.Version > version:
			position = versionLinks{stored.previous, write.GetPreviousVersion()}
		default: // A forced deletion has skipped the multiple of skipInterval. Every later link leads to the same entry.
			firstIndex = link
		}
	}
}
