package directory

import (
	"cmp"
	"errors"
	"sync"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxBatchEntries keeps the uncommitted tiles of one batch within recentTileCount.
const maxBatchEntries = recentTileCount * TileWidth / 2

// MinPipelinedWrites is the size of a batch from which the serial part of appending limits the
// write rate, so that overlapping it is worth the CPU of more goroutines (journal/separate-machines.md).
const MinPipelinedWrites = 96

// stagedEntry is an entry that passed the transition rule.
type stagedEntry struct {
	entry  *protocol.Entry
	stored storedEntry
	// leaf is the key's leaf after a write.
	leaf trie.Leaf
	// isSuperseded is true if a later entry of the batch writes the same key.
	isSuperseded bool
	// previousUsage is that before the entry.
	previousUsage Usage
}

func (e *stagedEntry) getRecord() storedRecord {
	return storedRecord{*e.entry.Write, links{e.leaf.EntryLink.Get(), e.leaf.SkipLink.Get()}, e.stored.value}
}

// appender stages and applies one batch. Sequence and Replay both append through it.
type appender struct {
	store   *Store
	current *dataset
	next    *state
	entries []stagedEntry
	// log has the entry format and the owner policies after the staged entries, and initialLog that before them.
	log, initialLog *protocol.Log
	// latest maps a key hash to the position in entries of its latest write.
	latest        map[protocol.Hash]int
	registrations map[string]*protocol.Write
}

// newAppender starts a batch of at most entryCount entries. The caller is the writer.
func (s *Store) newAppender(current *dataset, entryCount int, commit Commit) (*appender, error) {
	if entryCount > maxBatchEntries {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "batch has %d entries; the limit is %d", entryCount, maxBatchEntries)
	}
	if s.NeedsInitialState() {
		return nil, errors.New("the initial records of this successor log have not been loaded")
	}
	next, err := current.makeNextState(commit)
	log := current.registry.log
	return &appender{
		store: s, log: log, initialLog: log, current: current, next: next,
		entries: make([]stagedEntry, 0, entryCount), latest: make(map[protocol.Hash]int, entryCount),
	}, err
}

// getNextIndex returns the log index of the next staged entry.
func (a *appender) getNextIndex() uint64 { return a.next.Head.Size + uint64(len(a.entries)) }

// updateLeaf sets prepared.leaf to the result of the staged entries.
func (a *appender) updateLeaf(prepared *preparedWrite) {
	if position, found := a.latest[prepared.leaf.KeyHash]; found {
		prepared.leaf = a.entries[position].leaf
	}
}

// checkWrite calls updateLeaf and applies the transition rule. err is a local fault.
func (a *appender) checkWrite(write *protocol.Write, prepared *preparedWrite) (refusal, err error) {
	a.updateLeaf(prepared)
	name := getPublisherName(write.Key)
	registration, found := a.registrations[name]
	if !found && prepared.isAuthorized && !write.IsForced && write.Version == prepared.leaf.Version+1 && write.CanReplace(prepared.leaf.RecordHash) && a.log == a.initialLog {
		return nil, nil
	} else if !found {
		registration = a.current.registry.current[name]
	}
	if refusal = a.log.CheckWrite(write, prepared.leaf.Version, prepared.leaf.RecordHash, registration); refusal != nil || !write.IsForced {
		return refusal, nil
	}
	if position, found := a.latest[prepared.leaf.KeyHash]; found {
		return write.CheckReplacedRecord(a.entries[position].entry.Write), nil
	}
	replaced, err := a.store.readRecord(a.current, a.current.trie.Find(&prepared.leaf.KeyHash))
	if err != nil {
		return nil, err
	}
	return write.CheckReplacedRecord(&replaced.write), nil
}

// stageWrite stages an entry whose write passed checkWrite. encoded is nil if the state root is not known yet.
func (a *appender) stageWrite(entry *protocol.Entry, encoded []byte, prepared *preparedWrite, value []byte) error {
	write, leaf := entry.Write, prepared.leaf
	storedValue, err := putValue(a.store.blobs, write, value)
	if err != nil {
		return err
	}
	if prepared.substitute.isBlob() {
		storedValue = prepared.substitute
	} else if prepared.reference != nil {
		storedValue.length, storedValue.inline = prepared.reference.ValueBytes, prepared.reference.Certificate
	}
	stored := storedEntry{encoded: encoded, previous: links{leaf.EntryLink.Get(), leaf.SkipLink.Get()}, value: storedValue}
	if a.next.hasValues {
		stored.previousRecordHash = leaf.RecordHash
	}
	previousUsage := a.next.Usage
	a.next.Usage, leaf.ValueBytes = previousUsage.addWrite(write, storedValue, &prepared.leaf), uint32(storedValue.length)
	position := stored.previous.advance(a.getNextIndex(), write.Version)
	leaf.RecordHash, leaf.Version = prepared.recordHash, write.Version
	leaf.EntryLink, leaf.SkipLink = trie.MakeUint48(position.entry), trie.MakeUint48(position.skip)
	if name, isRegistration := getRegisteredName(write.Key); isRegistration {
		if a.registrations == nil {
			a.registrations = map[string]*protocol.Write{}
		}
		if a.registrations[name] = write; protocol.IsReservedKey(name) {
			a.log = a.log.AtState(func(key string) *protocol.Write { return cmp.Or(a.registrations[key], a.current.registry.current[key]) })
		}
	}
	if position, found := a.latest[leaf.KeyHash]; found {
		a.entries[position].isSuperseded = true
	}
	a.latest[leaf.KeyHash] = len(a.entries)
	a.entries = append(a.entries, stagedEntry{entry: entry, stored: stored, leaf: leaf, previousUsage: previousUsage})
	return nil
}

func (a *appender) stageTick(entry *protocol.Entry, encoded []byte) {
	a.entries = append(a.entries, stagedEntry{entry: entry, stored: storedEntry{encoded: encoded}, previousUsage: a.next.Usage})
}

// truncate keeps the first entryCount staged entries. No entry may be staged afterwards.
func (a *appender) truncate(entryCount int) {
	a.next.Usage, a.entries = a.entries[entryCount].previousUsage, a.entries[:entryCount]
	for position := range a.entries {
		a.entries[position].isSuperseded = false
	}
}

// updateTrie applies the staged writes and returns the state root after each staged entry. The caller holds stateMutex.
func (a *appender) updateTrie() []protocol.Hash {
	leaves := make([]trie.Leaf, 0, len(a.entries))
	for position := range a.entries {
		if staged := &a.entries[position]; staged.entry.Write != nil {
			leaves = append(leaves, staged.leaf)
		}
	}
	root, roots := a.current.trie.Root(), make([]protocol.Hash, len(a.entries))
	writeRoots := a.current.trie.Apply(leaves)
	for position := range a.entries {
		if a.entries[position].entry.Write != nil {
			root, writeRoots = writeRoots[0], writeRoots[1:]
		}
		roots[position] = root
	}
	return roots
}

// commit persists and publishes the staged entries. completeEntries, which may overlap the work on their
// records, leaves them encoded and in the trie, and returns their leaf hashes. The caller holds stateMutex.
func (a *appender) commit(completeEntries func() []protocol.Hash, needsSync bool) (err error) {
	defer func() { a.store.unusable = err }()
	current, changes, firstIndex := a.current, a.store.database.newBatch(), a.next.Head.Size
	current.cache.putPending(current.trie)
	var cacheOffsets []uint64
	var records sync.WaitGroup
	if len(a.entries) > MinPipelinedWrites {
		records.Go(func() { cacheOffsets = a.setRecords() })
	} else {
		cacheOffsets = a.setRecords()
	}
	a.next.Head, err = current.hashes.appendAndComputeHead(completeEntries(), changes)
	if records.Wait(); err != nil {
		return err
	}
	a.next.StateRoot, a.next.KeyCount = current.trie.Root(), current.trie.CountLeaves()
	stored := a.putEntries(changes, firstIndex)
	if err := current.commit(changes, a.next, needsSync); err != nil {
		return err
	}
	writeCount, byteCount := 0, 0
	for position := range a.entries {
		if byteCount += stored[position].countBytes(); a.entries[position].entry.Write != nil {
			leaf := current.trie.GetUpdatedLeaf(writeCount)
			leaf.CacheOffset, leaf.Position = cacheOffsets[writeCount], stored[position].position
			writeCount++
		}
	}
	a.store.advanceRotation(current, byteCount)
	return nil
}

// setRecords updates the registry and the cache, but not the trie.
// It returns the cache offset of each write, or 0 for a superseded one.
func (a *appender) setRecords() []uint64 {
	cacheOffsets := make([]uint64, 0, len(a.entries))
	for position := range a.entries {
		staged, offset := &a.entries[position], uint64(0)
		if staged.entry.Write == nil {
			continue
		}
		if a.current.registry.setCurrent(staged.entry.Write); !staged.isSuperseded {
			offset = a.current.cache.put(staged.leaf.CacheOffset, staged.entry.Write, staged.stored.value)
		}
		cacheOffsets = append(cacheOffsets, offset)
	}
	return cacheOffsets
}

// putEntries adds the staged entries, registrations and blob references to changes. Its commit sets the position of each returned entry.
func (a *appender) putEntries(changes *batch, firstIndex uint64) []storedEntry {
	entries := make([]storedEntry, len(a.entries))
	for position := range a.entries {
		staged := &a.entries[position]
		if entries[position] = staged.stored; staged.entry.Write == nil {
			continue
		}
		a.current.keyspace.putRegistration(changes, staged.entry.Write)
		if staged.stored.value.isBlob() {
			a.current.keyspace.putBlobReference(changes, &staged.leaf.KeyHash, new(staged.getRecord()))
			a.store.expectBlob(a.current, staged.entry.Write, staged.stored.value, firstIndex+uint64(position)+1)
		}
	}
	a.current.logKeyspace.putEntries(changes, firstIndex, entries)
	return entries
}
