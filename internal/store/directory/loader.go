package directory

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Loader replaces the content of a store with a set of records, verified
// against a state root. The store is unchanged until a Finish method succeeds.
// A Loader is not safe for concurrent use.
//
// To start from a live node: note its checkpoint's size, pass every page of
// its records to AddRecords, choose a later audited checkpoint, pass the entries
// from the noted size up to that checkpoint to AddEntries, and call Finish.
type Loader struct {
	staging *pendingDataset
	// versions holds each key's highest version; its hashes are unused.
	versions *trie.Trie
}

// NewLoader starts a load. Call Close when it is finished or abandoned.
func (s *Store) NewLoader() (*Loader, error) {
	staging, err := s.beginStaging()
	if err != nil {
		return nil, err
	}
	return &Loader{staging, trie.New()}, nil
}

// Close discards an unfinished load. It is idempotent.
func (l *Loader) Close() {
	l.staging.end()
	l.versions.Free()
}

// Add loads a record unless the key has a record of the same or a higher version.
func (l *Loader) Add(write *protocol.Write, value []byte) error {
	if err := l.staging.flush(stagingBatchBytes); err != nil {
		return err
	}
	store, keyspace := l.staging.store, l.staging.keyspace
	keyspace.putRegistration(l.staging.changes, write)
	leaf := trie.Leaf{TrieLeaf: protocol.TrieLeaf{KeyHash: protocol.HashKey(write.Key)}, Version: write.Version}
	if known := l.versions.Find(&leaf.KeyHash); known != nil && known.Version >= write.Version {
		return nil
	}
	var stored storedValue
	var err error
	if store.options.MayLackValues && len(value) == 0 {
		stored, err = store.findStoredValue(write, &leaf.KeyHash) // The node may have reported that it holds this value.
	} else if err = checkValue(write, value); err != nil {
		return wrongData(err)
	} else {
		stored, err = putValue(store.blobs, write, value)
	}
	if err != nil {
		return err
	}
	l.versions.Load(&leaf)
	keyspace.putRecord(l.staging.changes, &leaf.KeyHash, &storedRecord{write: *write, value: stored})
	return nil
}

// AddRecords loads one page of records and the registrations that they need.
func (l *Loader) AddRecords(page *protocol.RecordsResponse) error {
	for position := range page.Registrations {
		l.staging.keyspace.putRegistration(l.staging.changes, &page.Registrations[position])
	}
	for position := range page.Records {
		if err := l.Add(&page.Records[position].Write, page.Records[position].Value); err != nil {
			return err
		}
	}
	return nil
}

// AddEntries loads the writes among the first entryCount entries of page. Finish verifies them.
func (l *Loader) AddEntries(page *protocol.EntriesResponse, entryCount int) error {
	for offset, encoded := range page.Entries[:min(entryCount, len(page.Entries))] {
		var entry protocol.Entry
		if err := wire.Decode(encoded, &entry); err != nil {
			return wrongData(err)
		}
		var value []byte
		if offset < len(page.Values) {
			value = page.Values[offset]
		}
		if entry.Write != nil {
			if err := l.Add(entry.Write, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// Anchor is the log position at which a Loader's records are the state.
type Anchor struct {
	// Checkpoint extends the first Size entries. They must be known to be valid, because the store does not replay them.
	Checkpoint protocol.Checkpoint
	Size       uint64
	// LastEntry is the encoded entry at Size-1, and Proof has cuts at that index and at Size.
	LastEntry protocol.Bytes
	Proof     protocol.RangeProof
}

// Finish verifies the records against the state root of anchor and durably
// replaces the store's content. The log then has no entries and no hashes
// before the anchor, except its frontier. A mismatch is ErrWrongData.
func (l *Loader) Finish(anchor Anchor, metadata []byte) error {
	defer l.Close()
	l.versions.Free()
	store, keyspace, size := l.staging.store, l.staging.keyspace, anchor.Size
	next, leaf := store.makeEmptyState(keyspace), protocol.HashLeaf(anchor.LastEntry)
	var last protocol.Entry
	proven, err := anchor.Proof.Verify(anchor.Checkpoint.TreeHead)
	if err == nil {
		err = errors.Join(store.options.Log.VerifyCheckpoint(anchor.Checkpoint), proven.CheckLeaf(size-1, leaf), wire.Decode(anchor.LastEntry, &last))
	}
	if err != nil {
		return wrongData(fmt.Errorf("anchor: %w", err))
	}
	nodes := protocol.PartialTree{}
	nodes.AddProof(proven)
	if next.base, err = readFrontier(size-1, nodes.ReadNode); err != nil {
		return wrongData(err)
	}
	if next.suffix, err = readSuffix(nodes, size, anchor.Checkpoint.Size); err != nil {
		return wrongData(err)
	}
	frontier := next.base.Clone()
	frontier.Append(leaf)
	next.Head, next.StateRoot, next.FirstIndex, next.Checkpoint = frontier.Head(), last.StateRoot, size, anchor.Checkpoint
	next.Proposal = anchor.Checkpoint.AsProposal()

	hashes := newHashTree(store.database, keyspace, next.base)
	hashes.openBase()
	hashes.appendLeaves([]protocol.Hash{leaf}, l.staging.changes)
	keyspace.putEntries(l.staging.changes, size-1, []storedEntry{{encoded: anchor.LastEntry}})
	return l.staging.finish(next, metadata)
}

// FinishInitialState is Finish for a successor log: it verifies the records
// against the descriptor's InitialStateRoot, and leaves the log empty.
func (l *Loader) FinishInitialState(metadata []byte) error {
	defer l.Close()
	l.versions.Free()
	store := l.staging.store
	if size := store.Size(); size > 0 {
		return fmt.Errorf("the log already has %d entries", size)
	}
	next := store.makeEmptyState(l.staging.keyspace)
	next.StateRoot = store.options.Log.InitialStateRoot
	return l.staging.finish(next, metadata)
}
