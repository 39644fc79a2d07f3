package directory

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// valueKeyspace is the only keyspace in the database of a ValueStore.
const valueKeyspace keyspace = 1

// ValueStatus describes a ValueStore.
type ValueStatus struct {
	// The journal has the entries from FirstIndex up to Size, with their values.
	FirstIndex, Size uint64
	// IsListing says that records written below FirstIndex may lack their values, if their key hash is above ListedThrough.
	IsListing     bool
	ListedThrough protocol.Hash
	// FirstCompleteSize is a log size by which every record that the listing skipped was superseded.
	FirstCompleteSize uint64
}

// HasState reports whether the store has every value that is current at log size size, or the saved write that replaced it.
func (s ValueStatus) HasState(size uint64) bool {
	return !s.IsListing && s.FirstCompleteSize <= size && size <= s.Size
}

// valueState is rewritten by every commit of a ValueStore.
type valueState struct {
	logID protocol.Hash
	ValueStatus
}

func (s *valueState) Code(c *wire.Codec) {
	c.Version(storageVersion)
	s.logID.Code(c)
	c.Uint(&s.FirstIndex)
	c.Uint(&s.Size)
	c.Bool(&s.IsListing)
	s.ListedThrough.Code(c)
	c.Uint(&s.FirstCompleteSize)
}

// ValueStore holds the values of a Store that omits them. It has its own database, so
// the replay of entries never waits for a value. It is safe for concurrent use.
//
// Its journal has recent entries with their values. Its records have, for each key, the last write
// below the journal or a later saved one. Compact moves saved entries from the first to the second.
type ValueStore struct {
	log      *Store
	database *database
	blobs    values.BlobStore
	deferred *deferredRecords
	damage   valueDamage
	// writerMutex serializes changes.
	writerMutex sync.Mutex
	// state is that of the latest commit, and synced that of the latest durable one.
	state, synced atomic.Pointer[valueState]
}

// OpenValues opens or creates the values of log at path. A new store starts with a listing. shareBlobs is as in Options.
func OpenValues(log *Store, path string, shareBlobs func(local values.BlobStore) values.SharedBlobStore) (_ *ValueStore, err error) {
	v := &ValueStore{log: log, damage: valueDamage{values: map[DamagedValue]uint64{}}}
	if v.database, err = openDatabase(path, &log.options, valueCacheBytes); err != nil {
		return nil, err
	}
	if v.blobs, err = openBlobStore(v.database, log.options.FileSystem, path, shareBlobs); err == nil {
		err = v.load()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open value store %q: %w", path, err), v.database.close())
	}
	return v, nil
}

func (v *ValueStore) load() error {
	options := &v.log.options
	stored := &valueState{logID: options.Log.ID, ValueStatus: ValueStatus{IsListing: true}}
	layout, err := v.database.loadState(stored)
	if err != nil {
		return err
	} else if stored.logID != options.Log.ID {
		return fmt.Errorf("stored data belongs to log %s; expected log %s", stored.logID, options.Log.ID)
	}
	v.deferred = &deferredRecords{database: v.database, keyspace: valueKeyspace, scanEntries: v.scanJournal, minStepBytes: options.minStepBytes}
	if err := errors.Join(v.database.upgradeLayout(layout, stored, valueKeyspace, stored.FirstIndex), v.deferred.load(stored.FirstIndex, stored.Size)); err != nil {
		return err
	}
	return v.commit(v.database.newBatch(), stored, true)
}

// Close waits for running calls and releases the store. Call it once.
func (v *ValueStore) Close() error { return v.database.close() }

// GetStatus returns the state after the latest change.
func (v *ValueStore) GetStatus() ValueStatus { return v.state.Load().ValueStatus }

// GetSyncedStatus returns the state that a power loss would leave.
func (v *ValueStore) GetSyncedStatus() ValueStatus { return v.synced.Load().ValueStatus }

// Sync makes every earlier change durable.
func (v *ValueStore) Sync() error { return v.SyncThrough(wire.MaxUint) }

// SyncThrough is Sync, unless the first size entries of the journal are durable already.
func (v *ValueStore) SyncThrough(size uint64) error {
	if size <= v.GetSyncedStatus().Size { // An Append may hold the mutex for as long as a blob takes.
		return nil
	}
	v.writerMutex.Lock()
	defer v.writerMutex.Unlock()
	if size <= v.GetSyncedStatus().Size {
		return nil
	}
	err := v.database.sync()
	if err == nil {
		v.synced.Store(v.state.Load())
	}
	return err
}

func (v *ValueStore) commit(changes *batch, next *valueState, sync bool) error {
	changes.setState(next)
	if err := v.database.commit(changes, sync); err != nil {
		return err
	}
	if v.state.Store(next); sync {
		v.synced.Store(next)
	}
	return nil
}

// update runs change as the only writer, and commits its result without a sync.
func (v *ValueStore) update(change func(changes *batch, next *valueState) error) error {
	v.writerMutex.Lock()
	defer v.writerMutex.Unlock()
	changes, next := v.database.newBatch(), *v.state.Load()
	if err := change(changes, &next); err != nil || next == *v.state.Load() {
		return err
	}
	return v.commit(changes, &next, false)
}

// Append adds to the journal the entries of page, the first of which has index start. It returns how many
// leading entries are in the log and have their value, including those that the journal already had.
func (v *ValueStore) Append(start uint64, page *protocol.EntriesResponse) (validCount int, err error) {
	writes, err := v.verifyEntries(start, page)
	if err != nil || start+uint64(len(writes)) <= v.GetStatus().Size {
		return len(writes), err
	}
	return len(writes), v.update(func(changes *batch, next *valueState) (err error) {
		if start > next.Size {
			return nil
		}
		var entries []storedEntry
		for offset := next.Size - start; offset < uint64(len(writes)); offset++ {
			stored := storedEntry{encoded: page.Entries[offset]}
			if write := writes[offset]; write != nil {
				if stored.value, err = v.putValue(changes, write, page.Values[offset], start+offset+1); err != nil {
					return err
				}
			}
			entries = append(entries, stored)
		}
		valueKeyspace.putEntries(changes, next.Size, entries)
		next.Size += uint64(len(entries))
		return nil
	})
}

// verifyEntries returns the write, or nil for a tick, of each leading entry of page that is in the log and has its value.
func (v *ValueStore) verifyEntries(start uint64, page *protocol.EntriesResponse) (writes []*protocol.Write, err error) {
	for offset, encoded := range page.Entries[:min(len(page.Entries), len(page.Values))] {
		leaf, err := v.log.ReadNode(protocol.NodeID{Index: start + uint64(offset)})
		if protocol.HasCode(err, protocol.CodeNotFound) || protocol.HasCode(err, protocol.CodePruned) {
			break
		} else if err != nil {
			return nil, err
		}
		var entry protocol.Entry
		isValid := leaf == protocol.HashLeaf(encoded) && wire.Decode(encoded, &entry) == nil &&
			((entry.Write == nil && len(page.Values[offset]) == 0) || (entry.Write != nil && checkValue(entry.Write, page.Values[offset]) == nil))
		if !isValid {
			break
		}
		writes = append(writes, entry.Write)
	}
	return writes, nil
}

// putValue returns the stored form of a checked value, and adds the reference that keeps its blob to changes.
// entryLink is 0 unless write is in the journal.
func (v *ValueStore) putValue(changes *batch, write *protocol.Write, value []byte, entryLink uint64) (storedValue, error) {
	stored, err := putValue(v.blobs, write, value)
	if stored.isBlob() {
		valueKeyspace.putBlobReference(changes, new(protocol.HashKey(write.Key)), &storedRecord{write: *write, links: links{entry: entryLink}})
	}
	return stored, err
}

func (v *ValueStore) scanJournal(begin, end uint64, visit func(index uint64, entry *storedEntry) error) error {
	return v.database.scanEntries(v.database.scan, valueKeyspace, begin, end, false, visit)
}

// readRecord returns the stored record of keyHash. Its version is 0 if there is none.
func (v *ValueStore) readRecord(keyHash *protocol.Hash) (record storedRecord, err error) {
	_, err = v.database.get(valueKeyspace.makeHashKey(kindRecord, keyHash), &record)
	return record, err
}
