package directory

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

// dataset is the whole content of a store. A Loader or Import fills the next
// dataset in its own keyspace, and one commit of the state replaces the current one.
type dataset struct {
	database              *database
	keyspace, logKeyspace keyspace
	state                 atomic.Pointer[state]
	hashes                *hashTree
	trie                  *trie.Trie
	cache                 *recordCache
	linkCache             *linkCache
	deferred              *deferredRecords
	registry              registry
}

func (d *dataset) free() {
	d.trie.Free()
	d.cache.free()
}

func (d *dataset) makeNextState(commit Commit) (*state, error) {
	next := *d.state.Load()
	return &next, next.setMetadata(commit.Metadata)
}

// commit stores changes with next, then publishes next.
func (d *dataset) commit(changes *batch, next *state, sync bool) error {
	changes.setState(next)
	if err := d.database.commit(changes, sync); err != nil {
		return err
	}
	d.publish(next)
	return nil
}

func (d *dataset) publish(next *state) {
	d.hashes.size.Store(next.Head.Size)
	d.hashes.hasGaps.Store(len(next.gaps) > 0)
	d.state.Store(next)
}

// activate makes next the current dataset, durably and with changes, and deletes every other. The caller is the writer.
func (s *Store) activate(next *dataset, changes *batch) error {
	// bounds alternate between the beginning and the end of a range to delete.
	bounds := [][]byte{{1}, {byte(lastKeyspace) + 1, 0}}
	keep := func(begin, end []byte) { bounds = append(bounds, begin, end) }
	if keep(next.keyspace.getBounds()); next.logKeyspace != next.keyspace {
		keep(next.logKeyspace.getKindBounds(kindSegment))
		keep(next.logKeyspace.getKindBounds(kindTile))
	}
	slices.SortFunc(bounds, bytes.Compare)
	for deleted := range slices.Chunk(bounds, 2) {
		if !bytes.Equal(deleted[0], deleted[1]) {
			changes.deleteRange(deleted[0], deleted[1])
		}
	}
	next.registry.putCorrections(changes)
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if err := next.commit(changes, next.state.Load(), true); err != nil {
		return err
	}
	s.database.currentKeyspace.Store(uint32(next.keyspace))
	var unscannedSize uint64
	if s.options.MayLackValues {
		unscannedSize = max(1, next.state.Load().Head.Size)
	}
	// The first call precedes the new log size. The second discards what a repair has found in the previous dataset meanwhile.
	s.inventory.Reset(unscannedSize)
	if previous := s.current.Swap(next); previous != nil {
		previous.free()
	}
	s.inventory.Reset(unscannedSize)
	return nil
}

// loadDataset rebuilds the memory structures from disk and checks them against stored.
func (s *Store) loadDataset(stored state) (*dataset, error) {
	hashBase := stored.base
	var lowered protocol.Frontier
	if found, err := s.database.get(stored.logKeyspace.makeHashBaseKey(), &lowered); err != nil {
		return nil, err
	} else if found {
		hashBase = lowered
	}
	loaded := &dataset{
		database: s.database, keyspace: stored.keyspace, logKeyspace: stored.logKeyspace,
		hashes: newHashTree(s.database, stored.logKeyspace, hashBase),
		trie:   trie.New(), cache: newRecordCache(s.options.CacheBytes), linkCache: newLinkCache(),
		registry: registry{map[registrationID]*protocol.Write{}, map[string]*protocol.Write{}, map[string]*protocol.Write{}, s.options.Log},
	}
	loaded.hashes.startLoad = func(err error) { s.startTileLoad(err, loadForClient) }
	for _, step := range []func(*dataset, *state) error{s.loadLog, s.loadRegistrations, s.loadRotation, s.loadRecords} {
		if err := step(loaded, &stored); err != nil {
			loaded.free()
			return nil, err
		}
	}
	stored.KeyCount, stored.FirstHashIndex = loaded.trie.CountLeaves(), hashBase.Size
	stored.setGaps(stored.gaps)
	loaded.state.Store(&stored)
	return loaded, nil
}

// getFirstNeededIndex returns the index of the first entry that loadLog reads.
func (s *state) getFirstNeededIndex() uint64 {
	return max(s.base.Size, (max(s.Head.Size, 1)-1)/TileWidth*TileWidth)
}

func (s *Store) loadLog(loaded *dataset, stored *state) error {
	size := stored.Head.Size
	var lastLeaves []protocol.Hash
	err := loaded.scanEntries(stored.getFirstNeededIndex(), size, func(index uint64, entry *storedEntry) error {
		if index/TileWidth == size/TileWidth {
			lastLeaves = append(lastLeaves, protocol.HashLeaf(entry.encoded))
		}
		return nil
	})
	if err != nil {
		return corruptf("last entries of the log: %w", err)
	}
	if err := loaded.hashes.openPartialTiles(size, lastLeaves); err != nil {
		return err
	}
	if frontier, err := readFrontier(size, loaded.hashes.readNode); err != nil || frontier.Head() != stored.Head {
		return corruptf("log hashes do not match root %s at size %d", stored.Head.Root, size)
	}
	expected := s.options.Log.InitialStateRoot
	if size > 0 {
		last, _, err := loaded.readEntry(size - 1)
		if err != nil {
			return err
		}
		expected = last.StateRoot
	} else if stored.StateRoot == (protocol.Hash{}) {
		return nil // A successor has yet to load its initial records.
	}
	if stored.StateRoot != expected {
		return corruptf("state root is %s; the log of size %d has %s", stored.StateRoot, size, expected)
	}
	return nil
}

// loadRegistrations checks the signatures, because no root covers a superseded registration. loadRecords checks the signers.
func (s *Store) loadRegistrations(loaded *dataset, _ *state) error {
	var registrations []*protocol.Write
	begin, end := loaded.keyspace.getKindBounds(kindRegistration)
	err := s.database.scan(begin, end, func(key, value []byte) error {
		registration := new(protocol.Write)
		if err := decodeStored(key, value, registration); err != nil {
			return err
		} else if !bytes.Equal(key, loaded.keyspace.makeRegistrationKey(registration)) {
			return corruptf("registration %q version %d is at database key %x", registration.Key, registration.Version, key)
		}
		registrations = append(registrations, registration)
		return nil
	})
	if err != nil {
		return err
	}
	for index, isValid := range VerifySignatures(s.options.Log, registrations) {
		registration := registrations[index]
		name, isRegistration := getRegisteredName(registration.Key)
		if !isValid || !isRegistration {
			return corruptf("registration %q version %d is not signed by the owner", registration.Key, registration.Version)
		}
		loaded.registry.versions[registrationID{name, registration.Version}] = registration
	}
	return nil
}

func (s *Store) loadRotation(loaded *dataset, stored *state) (err error) {
	loaded.deferred = &deferredRecords{database: s.database, keyspace: loaded.keyspace, scanEntries: loaded.scanEntries, minStepBytes: s.options.minStepBytes}
	return loaded.deferred.load(stored.recordsSize, stored.Head.Size)
}

// The state root covers neither a record's inline value nor the presence of its registration, so these functions check them.

func (s *Store) checkInlineValue(record *storedRecord) error {
	write, value := &record.write, record.value
	if value.isBlob() != (value.length != uint64(len(value.inline))) || value.length > protocol.MaxValueBytes {
		return corruptf("value of key %q has length %d and %d inline bytes", write.Key, value.length, len(value.inline))
	}
	if (s.options.MayLackValues && value.isAbsent(write)) || value.isBlob() {
		return nil
	}
	_, err := loadValue(s.blobs, write, value)
	return err
}

func (s *Store) checkRegistration(holder *dataset, write *protocol.Write) error {
	if err := holder.registry.log.CheckRecord(write, holder.registry.findRegistration(write)); err != nil {
		return corruptf("record lacks its registration: %s", err.Error())
	}
	return nil
}
