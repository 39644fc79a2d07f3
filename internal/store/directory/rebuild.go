package directory

import (
	"cmp"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// rebuildChunkEntries are read by one task, which then updates each shard once.
	rebuildChunkEntries = 2048
	// The trie is outside the Go heap, so the buffers of the deferred entries would start a collection after every few chunks.
	// An unused allocation of ballastBytesPerEntry for each raises the collector's goal (journal/start-time.md).
	ballastBytesPerEntry, maxBallastBytes = 32, 256 << 20
)

// rebuilder fills the trie, the cache and the current registrations of a dataset, on every core.
type rebuilder struct {
	store  *Store
	target *dataset
	shards [trie.ShardCount]rebuiltShard
	// signers is a direct-mapped cache of hashes under seed, for checkRegistration.
	signers [1 << 16]atomic.Uint64
	seed    maphash.Seed
}

// rebuiltShard summarizes the records of one shard of the trie. mutex also guards that shard.
type rebuiltShard struct {
	mutex sync.Mutex
	Usage
	// registrations of one name ascend by version.
	registrations []*protocol.Write
	// unregistered records are checked again once the registrations are corrected.
	unregistered []*protocol.Write
	_            [64]byte // Keeps shards on separate cache lines.
}

// loadRecords loads the stored records and then the deferred ones, and verifies all of them against the state root.
func (s *Store) loadRecords(loaded *dataset, stored *state) error {
	r := &rebuilder{store: s, target: loaded, seed: maphash.MakeSeed()}
	defer runtime.KeepAlive(make([]byte, min(maxBallastBytes, ballastBytesPerEntry*(stored.Head.Size-min(stored.recordsSize, stored.Head.Size)))))
	// Both passes have more tasks than cores, so that no core is idle while a task waits for the disk or for a shard.
	var group errgroup.Group
	for shard := range r.shards {
		group.Go(func() error { return r.addStoredRecords(shard) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	coreCount := runtime.GOMAXPROCS(0)
	group.SetLimit(max(coreCount, min(2*coreCount, trie.ShardCount)))
	// The latest entries come first, so that a superseded write is rarely hashed.
	for end := stored.Head.Size; end > stored.recordsSize; end -= min(end, rebuildChunkEntries) {
		group.Go(func() error {
			return r.addDeferredRecords(max(stored.recordsSize, end-min(end, rebuildChunkEntries)), end)
		})
	}
	if err := group.Wait(); err != nil {
		return corruptf("entries from index %d, which hold the latest records: %w", stored.recordsSize, err)
	}
	stored.Usage = Usage{}
	var registrations, unregistered []*protocol.Write
	for index := range r.shards {
		shard := &r.shards[index]
		stored.StoredBytes, stored.MaxStoredBytes = stored.StoredBytes+shard.StoredBytes, max(stored.MaxStoredBytes, shard.MaxStoredBytes)
		registrations, unregistered = append(registrations, shard.registrations...), append(unregistered, shard.unregistered...)
	}
	loaded.registry.correctRegistrations(loaded.keyspace, registrations)
	if err := loaded.registry.checkSigners(); err != nil {
		return err
	}
	for _, write := range unregistered {
		if err := s.checkRegistration(loaded, write); err != nil {
			return err
		}
	}
	if loaded.trie.Rehash(); loaded.trie.Root() != stored.StateRoot {
		return corruptf("%d records hash to state root %s; expected %s", loaded.trie.CountLeaves(), loaded.trie.Root(), stored.StateRoot)
	}
	return nil
}

func (r *rebuilder) addStoredRecords(shard int) error {
	begin, end := r.target.keyspace.getKindBounds(kindRecord)
	if shard < trie.ShardCount-1 {
		end = []byte{begin[0], begin[1], byte((shard + 1) * 256 / trie.ShardCount)}
	}
	begin = append(begin, byte(shard*256/trie.ShardCount))
	var record storedRecord
	return r.store.database.scan(begin, end, func(key, value []byte) error {
		record = storedRecord{}
		if err := wire.DecodeShared(value, &record); err != nil {
			return corruptf("value at database key %x: %w", key, err)
		}
		keyHash := protocol.HashKey(record.write.Key)
		if string(key[2:]) != string(keyHash[:]) {
			return corruptf("record of key %q is at database key %x", record.write.Key, key)
		}
		return r.addRecord(deferredWrite{keyHash: keyHash}, value, &record, new(trie.Leaf))
	})
}

// addDeferredRecords adds each write of the entries in [begin, end) that is the latest of its key so far.
func (r *rebuilder) addDeferredRecords(begin, end uint64) error {
	var keyHashes [trie.ShardCount][]protocol.Hash
	var candidates [trie.ShardCount][]loggedEntry
	err := r.target.scanEntries(begin, end, func(index uint64, stored *storedEntry) error {
		write, key := stored.splitWrite()
		if write == nil {
			return nil
		}
		if keyHash := protocol.HashKey(string(key)); index >= r.target.deferred.rotation[keyHash[0]] {
			shard := trie.GetShard(&keyHash)
			keyHashes[shard], candidates[shard] = append(keyHashes[shard], keyHash), append(candidates[shard], loggedEntry{index, stored})
		}
		return nil
	})
	// The first pass skips the shards that another task is updating.
	for step := 0; step < 2*trie.ShardCount && err == nil; step++ {
		shard := (int(end/rebuildChunkEntries%trie.ShardCount)*7 + step) % trie.ShardCount
		mutex := &r.shards[shard].mutex
		if len(candidates[shard]) == 0 || (step < trie.ShardCount && !mutex.TryLock()) {
			continue
		} else if step >= trie.ShardCount {
			mutex.Lock()
		}
		err, candidates[shard] = r.addLatestWrites(keyHashes[shard], candidates[shard]), nil
		mutex.Unlock()
	}
	return err
}

// addLatestWrites takes writes of one locked shard, in the order of the log.
func (r *rebuilder) addLatestWrites(keyHashes []protocol.Hash, writes []loggedEntry) error {
	r.target.trie.Prefetch(keyHashes, false, nil)
	var encoded []byte
	record, absent := new(storedRecord), new(trie.Leaf)
	for offset, write := range slices.Backward(writes) {
		previous := cmp.Or(r.target.trie.Find(&keyHashes[offset]), absent)
		// A stored record of this very write is from a step whose commit was lost. The repeated step may store an older one, so the leaf needs the position.
		if write.index+1 < previous.EntryLink.Get() {
			continue
		}
		encoded, *record = write.appendRecord(encoded[:0], write.index), storedRecord{}
		if err := wire.DecodeShared(encoded, record); err != nil {
			return err
		}
		if err := r.addRecord(deferredWrite{keyHashes[offset], write.position}, encoded, record, previous); err != nil {
			return err
		}
	}
	return nil
}

// checkRegistration is that of Store, but usually once for all records of one publisher. The registry does not fit in the processor's cache.
func (r *rebuilder) checkRegistration(write *protocol.Write) error {
	type signer struct {
		keyPrefix           string
		registrationVersion uint64
		key                 protocol.PublicKey
	}
	hash := maphash.Comparable(r.seed, signer{write.Key[:strings.IndexByte(write.Key, '/')+1], write.RegistrationVersion, write.Signer})
	slot := &r.signers[hash%uint64(len(r.signers))]
	if slot.Load() == hash && protocol.ValidateKey(write.Key) == nil {
		return nil
	}
	slot.Store(hash) // The caller keeps a write that fails.
	return r.store.checkRegistration(r.target, write)
}

// addRecord replaces previous, whose version is 0 for a new key, by the record that was decoded from encoded. The caller has exclusive use of the key's shard.
func (r *rebuilder) addRecord(source deferredWrite, encoded []byte, record *storedRecord, previous *trie.Leaf) error {
	shard := &r.shards[trie.GetShard(&source.keyHash)]
	if err := r.store.checkInlineValue(record); err != nil {
		return err
	}
	if r.checkRegistration(&record.write) != nil {
		shard.unregistered = append(shard.unregistered, new(record.write))
	}
	if _, isRegistration := getRegisteredName(record.write.Key); isRegistration {
		shard.registrations = append(shard.registrations, new(record.write))
	}
	shard.Usage = shard.addWrite(&record.write, record.value, previous)
	r.target.trie.Load(&trie.Leaf{
		TrieLeaf: protocol.TrieLeaf{KeyHash: source.keyHash, RecordHash: protocol.HashBytes(record.sliceWrite(encoded))},
		Version:  record.write.Version, EntryLink: trie.MakeUint48(record.links.entry), SkipLink: trie.MakeUint48(record.links.skip),
		ValueBytes: uint32(record.value.length), Position: source.position, CacheOffset: r.target.cache.preload(record),
	})
	return nil
}
