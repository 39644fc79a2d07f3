// Package directory stores one log and its state trie, for servers, aggregators and mirrors.
//
// A server appends with Sequence; a follower of the log appends with Replay.
// Every method is safe for concurrent use. Changes are serialized and atomic:
// no reader sees part of one, and a crash keeps a prefix of them. Read waits
// while a batch is applied; readers of log hashes and entries never wait.
package directory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// DefaultCacheBytes holds about 1,250,000 records with 256-byte values.
const DefaultCacheBytes = 512 << 20

// Options configure a Store.
type Options struct {
	// Path is the store's own directory. It is created if it is absent.
	Path string
	// FileSystem defaults to the operating system's.
	FileSystem vfs.FS
	Log        *protocol.Log
	// MayLackValues makes a store that also takes writes without their values, as an aggregator needs. It is fixed at creation.
	MayLackValues bool
	// GetOptionalValuesSize, if set, limits that: from this log size on, Replay needs the value of each write, or its certificate.
	GetOptionalValuesSize func() uint64
	// VerifyCertificate, if set, checks an availability certificate that a page has in place of a value, and returns the value's size.
	VerifyCertificate func(encoded []byte, write *protocol.Write, entryIndex uint64) (valueBytes uint64, err error)
	// CacheBytes bounds the record and value cache. The default is DefaultCacheBytes, or the minimum with MayLackValues.
	CacheBytes int
	// ShareBlobs, if set, is given the files under Path that hold values above MaxInlineValueBytes. The store uses its result instead.
	ShareBlobs func(local values.BlobStore) values.SharedBlobStore
	// HashArchive, if set, reads what ArchiveHashGroup has uploaded.
	HashArchive HashArchive
	// BeforeConversion, if set, runs before Open converts a store of the first release. Its error fails Open.
	BeforeConversion func() error
	// GetAgreedSize, if set, returns the log size from which the store keeps the replaced records for Snapshot.AttachBatches and AnswerRecordsAt.
	GetAgreedSize func() uint64

	// logFileBytes and minStepBytes default to the constants of the same names.
	logFileBytes, minStepBytes uint64
}

// Commit says how a change is persisted.
type Commit struct {
	// Metadata is opaque and is stored atomically with the change. nil keeps the previous value.
	Metadata []byte
	// Sync makes this change and all earlier ones durable before they become visible.
	Sync bool
}

// Status describes the store after its latest change.
type Status struct {
	Head      protocol.TreeHead
	StateRoot protocol.Hash
	// FirstIndex is the index of the first retained entry.
	FirstIndex uint64
	// MissingCount is the number of entries whose hashes Backfill has yet to copy after an Import.
	MissingCount uint64
	// FirstHashIndex is the index below which PrependHashes has yet to add the log hashes that a Loader skipped.
	FirstHashIndex uint64
	KeyCount       uint64
	Usage
	// Proposal is the latest signed head under which Replay or a Loader stored entries,
	// or zero. It is larger than Head if entries under it are missing or invalid.
	Proposal protocol.Proposal `sample:"-"`
	// Checkpoint is the latest one of a replayed log: zero, a prefix of Head, or the head of Proposal.
	Checkpoint protocol.Checkpoint
	// Metadata is the latest Commit.Metadata. Callers must not modify it.
	Metadata []byte
}

// Store is one log with its state.
type Store struct {
	options  Options
	database *database
	blobs    values.BlobStore
	// files is the local part of blobs.
	files      *values.Files
	inventory  *values.Inventory
	current    atomic.Pointer[dataset]
	pins       pinSet
	tileLoader tileLoader

	// writerMutex serializes changes and guards the fields up to stateMutex.
	writerMutex sync.Mutex
	// isStaging is true while a Loader or Import fills the next dataset.
	isStaging bool
	// snapshotCount open snapshots keep blobs and files of the commit log from being deleted.
	snapshotCount int

	// stateMutex guards the trie, cache and registry against the writer, and unusable.
	stateMutex sync.RWMutex
	// unusable is ErrClosed, or the commit failure after which the trie is ahead of the disk.
	unusable error
}

// Open opens or creates a store. It rebuilds the trie from the stored records
// and returns ErrCorrupt unless they and the log hashes match the stored roots.
func Open(options Options) (*Store, error) {
	options.FileSystem = cmp.Or(options.FileSystem, vfs.Default)
	if options.CacheBytes == 0 && !options.MayLackValues {
		options.CacheBytes = DefaultCacheBytes
	}
	options.logFileBytes, options.minStepBytes = cmp.Or(options.logFileBytes, logFileBytes), cmp.Or(options.minStepBytes, minStepBytes)
	database, err := openDatabase(options.Path, &options, logCacheBytes)
	if err != nil {
		return nil, err
	}
	store := &Store{options: options, database: database, inventory: values.NewInventory()}
	if err := store.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open directory store %q: %w", options.Path, err), database.close())
	}
	return store, nil
}

func (s *Store) load() error {
	if err := s.openBlobs(); err != nil {
		return err
	}
	if err := s.loadPins(); err != nil {
		return err
	}
	var stored state
	layout, err := s.database.loadState(&stored)
	if err != nil {
		return err
	} else if layout == 0 {
		stored = s.makeEmptyState(1)
	}
	if err := s.checkState(&stored); err != nil {
		return err
	}
	if layout == 1 && s.options.BeforeConversion != nil {
		if err := s.options.BeforeConversion(); err != nil {
			return err
		}
	}
	if err := s.database.upgradeLayout(layout, &stored, stored.logKeyspace, stored.recordsSize); err != nil {
		return err
	}
	loaded, err := s.loadDataset(stored)
	if err != nil {
		return err
	}
	if err := s.activate(loaded, s.database.newBatch()); err != nil {
		loaded.free()
		return err
	}
	return nil
}

func (s *Store) makeEmptyState(keyspace keyspace) state {
	empty := state{keyspace: keyspace, logKeyspace: keyspace, logID: s.options.Log.ID, hasValues: !s.options.MayLackValues}
	empty.Head = new(protocol.Frontier).Head()
	return empty
}

func (s *Store) checkState(stored *state) error {
	if stored.logID != s.options.Log.ID {
		return fmt.Errorf("stored data belongs to log %s; expected log %s", stored.logID, s.options.Log.ID)
	}
	if stored.hasValues == s.options.MayLackValues {
		return fmt.Errorf("stored data was written with MayLackValues %t; expected %t", !stored.hasValues, s.options.MayLackValues)
	}
	return nil
}

// Close waits for running calls and open snapshots, syncs, and releases the store.
func (s *Store) Close() error {
	s.writerMutex.Lock()
	s.stateMutex.Lock()
	wasClosed := errors.Is(s.unusable, ErrClosed)
	if s.unusable = ErrClosed; !wasClosed {
		s.current.Load().free()
	}
	s.stateMutex.Unlock()
	s.writerMutex.Unlock()
	if wasClosed {
		return nil
	}
	return s.database.close()
}

// GetStatus returns the state after the latest change.
func (s *Store) GetStatus() Status { return s.current.Load().state.Load().Status }

// Size returns the number of entries in the log.
func (s *Store) Size() uint64 { return s.current.Load().state.Load().Head.Size }

// NeedsInitialState reports whether the log is a successor whose initial records a Loader has yet to load.
func (s *Store) NeedsInitialState() bool {
	status := s.GetStatus()
	return status.Head.Size == 0 && status.StateRoot != s.options.Log.InitialStateRoot
}

// Sync makes every earlier change durable. It does not block the writer.
func (s *Store) Sync() error { return s.database.sync() }

// GetFailure returns the disk error or corruption after which the store must be reopened, or nil.
func (s *Store) GetFailure() error {
	return cmp.Or(s.database.getFailure(), s.database.getBlobFailure())
}

// SaveMetadata commits without appending.
func (s *Store) SaveMetadata(commit Commit) error {
	return s.runWriter(func(current *dataset) error {
		next, err := current.makeNextState(commit)
		if err != nil {
			return err
		}
		return current.commit(s.database.newBatch(), next, commit.Sync)
	})
}

// runWriter runs change as the only writer, which may read the trie without stateMutex.
func (s *Store) runWriter(change func(current *dataset) error) error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := cmp.Or(s.unusable, s.database.getFailure()); err != nil {
		return err
	}
	return change(s.current.Load())
}

// runReader runs read while the trie, cache and registry do not change.
func (s *Store) runReader(read func(current *dataset) error) error {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	if s.unusable != nil {
		return s.unusable
	}
	return read(s.current.Load())
}

func (s *state) setMetadata(metadata []byte) error {
	if len(metadata) > MaxMetadataBytes {
		return fmt.Errorf("metadata has %d bytes; the limit is %d", len(metadata), MaxMetadataBytes)
	}
	if metadata != nil {
		s.Metadata = bytes.Clone(metadata)
	}
	return nil
}
