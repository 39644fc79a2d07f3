package directory

import (
	"bytes"
	"slices"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// GetInventory returns the values that the store is known to lack. A values.Repairer completes it.
func (s *Store) GetInventory() *values.Inventory { return s.inventory }

// GetBlobs implements values.Store.
func (s *Store) GetBlobs() values.BlobStore { return s.blobs }

// makeMissing describes a write whose entry has entryLink, which is 0 for a record from a Loader.
func (d *dataset) makeMissing(keyHash protocol.Hash, version uint64, valueHash protocol.Hash, entryLink uint64) values.Missing {
	missing := values.Missing{KeyHash: keyHash, Version: version, ValueHash: valueHash, LogSize: entryLink, HasEntry: entryLink > 0}
	if entryLink == 0 {
		missing.LogSize = d.state.Load().base.Size + 1
	}
	return missing
}

// expectBlob adds the blob of the entry with entryLink to the inventory, unless it is on the local disk.
func (s *Store) expectBlob(holder *dataset, write *protocol.Write, stored storedValue, entryLink uint64) {
	if s.files.Contains(write.ValueHash) {
		return
	}
	missing := holder.makeMissing(protocol.HashKey(write.Key), write.Version, write.ValueHash, entryLink)
	missing.Write, missing.Certificate = new(*write), bytes.Clone(stored.inline)
	if s.inventory.Add(missing); s.files.Contains(write.ValueHash) { // Its Put has not found the item.
		s.inventory.RemoveBlob(write.ValueHash)
	} else if _, isShared := s.blobs.(values.SharedBlobStore); isShared {
		s.inventory.AddSuspect(write.ValueHash)
	}
}

// ListReferencedBlobs implements values.Store.
func (s *Store) ListReferencedBlobs() (hashes []protocol.Hash, err error) {
	err = s.scanBlobReferences(s.current.Load(), nil, func(reference blobReference, _ links) error {
		if hash := reference.getValueHash(); len(hashes) == 0 || hash != hashes[len(hashes)-1] {
			hashes = append(hashes, hash)
		}
		return nil
	})
	return hashes, err
}

// ListBlobWrites implements values.Store.
func (s *Store) ListBlobWrites(hash protocol.Hash) (writes []values.Missing, err error) {
	scanned := s.current.Load()
	err = s.scanBlobReferences(scanned, hash[:], func(reference blobReference, position links) error {
		writes = append(writes, scanned.makeMissing(*reference.getKeyHash(), reference.getVersion(), hash, position.entry))
		return nil
	})
	return writes, err
}

func (s *Store) scanBlobReferences(scanned *dataset, hashPrefix []byte, visit func(blobReference, links) error) error {
	begin, end := scanned.keyspace.getKindBounds(kindBlobReference)
	begin = slices.Concat(begin, hashPrefix)
	return s.database.scan(begin, end, func(key, value []byte) error {
		var position links
		if !bytes.HasPrefix(key, begin) {
			return errStopScan
		} else if len(key) != blobReferenceBytes {
			return corruptf("blob reference has database key %x", key)
		} else if err := decodeStored(key, value, &position); err != nil {
			return err
		}
		return visit(key, position)
	})
}

// FindUse implements values.Store.
func (s *Store) FindUse(missing *values.Missing) (use values.Use, err error) {
	err = s.runReader(func(current *dataset) error {
		if held, leaf := current.state.Load(), current.trie.Find(&missing.KeyHash); leaf != nil && leaf.Version > missing.Version {
			isInGap := slices.ContainsFunc(held.gaps, func(g gap) bool { return g.begin < missing.LogSize && missing.LogSize <= g.end })
			use = values.Use{ReplacedSize: max(leaf.EntryLink.Get(), held.base.Size+1), HasEntry: missing.HasEntry && missing.LogSize > held.FirstIndex && !isInGap}
		}
		return nil
	})
	if use.HasEntry && !s.options.MayLackValues {
		_, readErr := s.ReadEntry(missing.LogSize - 1)
		use.HasEntry = !protocol.HasCode(readErr, protocol.CodePruned) // No peer had the entries of a former gap.
	}
	return use, err
}

// ScanAbsentValues implements values.Store. It also adds the missing blobs of the entries to the inventory.
func (s *Store) ScanAbsentValues(savedSize uint64, visit func(absent []values.Missing, unscannedSize uint64) error) error {
	scan := &absentScan{store: s}
	// The writer's mutex orders this call after the change that has reported an omission.
	if err := s.runWriter(func(current *dataset) error { scan.dataset = current; return nil }); err != nil || s.NeedsInitialState() {
		return err
	}
	status := scan.state.Load()
	size := min(max(savedSize, status.FirstIndex), status.Head.Size)
	visitEntries := func(begin, end, unscannedSize uint64) error {
		for ; begin < end; begin += protocol.MaxPageItems {
			absent, err := scan.listEntries(begin, min(begin+protocol.MaxPageItems, end))
			if err == nil {
				err = visit(absent, unscannedSize)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	if err := visitEntries(size, status.Head.Size, status.Head.Size); err != nil {
		return err
	}
	completeSize, err := scan.loadCompleteSize()
	if err == nil {
		err = visit(nil, max(size, 1))
	}
	if err == nil && completeSize > 0 {
		err = visitEntries(completeSize, size, size)
		scan.isFinished = scan.state.Load().FirstIndex <= completeSize // Otherwise pruning has overtaken the scan.
	}
	for err == nil && !scan.isFinished {
		var absent []values.Missing
		if absent, err = scan.listRecords(size); err == nil {
			err = visit(absent, max(size, 1))
		}
	}
	if err != nil {
		return err
	}
	return visit(nil, 0)
}

// absentScan is one call of ScanAbsentValues. It holds no iterator between its steps, which may be hours apart.
type absentScan struct {
	*dataset
	store *Store
	// listedThrough is the key hash of the last examined record.
	listedThrough         protocol.Hash
	isListing, isFinished bool
}

func (a *absentScan) appendIfAbsent(absent []values.Missing, record *storedRecord) ([]values.Missing, error) {
	write := &record.write
	if err := a.resolveValue(write, &record.value); err != nil || !record.value.isAbsent(write) {
		return absent, err
	}
	missing := a.makeMissing(protocol.HashKey(write.Key), write.Version, write.ValueHash, record.links.entry)
	missing.IsAbsent, missing.IsListed = true, a.isListing
	return append(absent, missing), nil
}

func (a *absentScan) listEntries(begin, end uint64) (absent []values.Missing, err error) {
	err = a.scanEntries(max(begin, a.state.Load().FirstIndex), end, func(index uint64, stored *storedEntry) error {
		if stored.value.length > 0 && !stored.value.isBlob() {
			return nil
		}
		entry, err := decodeEntry(index, stored)
		if err != nil || entry.Write == nil {
			return err
		} else if stored.value.isBlob() {
			a.store.expectBlob(a.dataset, entry.Write, stored.value, index+1)
		}
		absent, err = a.appendIfAbsent(absent, &storedRecord{*entry.Write, links{entry: index + 1}, stored.value})
		return err
	})
	return absent, err
}

// listRecords examines the next records of the state at log size size.
func (a *absentScan) listRecords(size uint64) (absent []values.Missing, err error) {
	recordCount := 0
	a.isListing = true
	err = a.scanRecords(new(a.listedThrough), func(keyHash *protocol.Hash, record storedRecord) error {
		exists, err := a.revertRecord(&record, max(size, a.state.Load().FirstIndex))
		if protocol.HasCode(err, protocol.CodePruned) { // A saved write has replaced it.
			err = nil
		} else if exists && err == nil {
			absent, err = a.appendIfAbsent(absent, &record)
		}
		if a.listedThrough, recordCount = *keyHash, recordCount+1; err == nil && recordCount == protocol.MaxPageItems {
			return errStopScan
		}
		return err
	})
	a.isFinished = recordCount < protocol.MaxPageItems
	return absent, err
}
