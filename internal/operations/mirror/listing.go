package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// MaxUnsavedRecords is how many more records than saved entries a listing may have.
	MaxUnsavedRecords = 1 << 22
	// savedTimeoutEpochs bounds the wait until the end of a listing is saved.
	savedTimeoutEpochs = 2
)

// LoadListing replaces the content of store with a server's records and values.
// They are one saved state, which contains every write that was saved in log.
// Writes may continue meanwhile. onRecords, if set, receives the count so far.
func (r *Remote) LoadListing(ctx context.Context, log *contract.LogState, store *directory.Store, onRecords func(recordCount int64)) error {
	var problems error
	for _, server := range log.LatestConfiguration().Servers {
		loader, err := store.NewLoader()
		if err != nil {
			return err
		}
		l := &listing{Remote: r, log: log, identity: protocol.NewLog(log.Descriptor(), nil), source: r.NewSource(ctx, server), loader: loader, onRecords: onRecords}
		err = l.load(ctx)
		if loader.Close(); err == nil || ctx.Err() != nil {
			return err
		}
		problems = errors.Join(problems, fmt.Errorf("%s: %w", server.URL, err))
	}
	return fmt.Errorf("no server gave a complete, verified listing:\n%w", problems)
}

// listing is one attempt to load from one server.
type listing struct {
	*Remote
	log         *contract.LogState
	identity    *protocol.Log
	source      directory.Source
	loader      *directory.Loader
	onRecords   func(int64)
	recordCount int64
}

// load takes the records, then the entries that were appended while it did, and
// verifies the result against the state root of the last of those.
func (l *listing) load(ctx context.Context) error {
	var before, after, proof protocol.ProofResponse
	if err := l.source(protocol.RouteProof, &protocol.ProofRequest{}, &before); err != nil {
		return err
	}
	maxRecordCount := uint64(wire.MaxUint)
	if l.identity.Generation == 0 {
		maxRecordCount = l.log.Progress.Saved.Size + MaxUnsavedRecords
	}
	if err := l.source.VisitRecords(true, maxRecordCount, l.addRecords); err != nil {
		return err
	}
	if err := l.source(protocol.RouteProof, &protocol.ProofRequest{}, &after); err != nil {
		return err
	}
	size := after.Checkpoint.Size
	if savedSize := max(1, l.log.Progress.Saved.Size); size < savedSize {
		return fmt.Errorf("its log has size %d; expected at least the saved size %d", size, savedSize)
	}
	if err := l.source(protocol.RouteProof, &protocol.ProofRequest{Size: size, Positions: []uint64{size - 1}}, &proof); err != nil {
		return err
	}
	lastEntry, err := l.source.VisitEntries(min(before.Checkpoint.Size, size-1), size, true, l.addEntries)
	if err != nil {
		return err
	}
	if err := l.waitUntilSaved(ctx, after.Checkpoint.TreeHead); err != nil {
		return err
	}
	return l.loader.Finish(directory.Anchor{Checkpoint: after.Checkpoint, LastEntry: lastEntry, Proof: proof.Proof}, nil)
}

func (l *listing) addRecords(page *protocol.RecordsResponse) error {
	writes := make([]*protocol.Write, len(page.Records))
	for index := range writes {
		writes[index] = &page.Records[index].Write
	}
	if l.recordCount += int64(len(writes)); l.onRecords != nil {
		l.onRecords(l.recordCount)
	}
	verified := make(chan error, 1)
	go func() { verified <- l.verifySignatures(writes) }()
	return errors.Join(l.loader.AddRecords(page), <-verified)
}

func (l *listing) addEntries(page *protocol.EntriesResponse, entryCount int) error {
	writes := slices.DeleteFunc(DecodeWrites(page.Entries[:entryCount]), func(write *protocol.Write) bool { return write == nil })
	return errors.Join(l.verifySignatures(writes), l.loader.AddEntries(page, entryCount))
}

func (l *listing) verifySignatures(writes []*protocol.Write) error {
	if index := slices.Index(directory.VerifySignatures(l.identity, writes), false); index >= 0 {
		return fmt.Errorf("record of key %q version %d has an invalid signature", writes[index].Key, writes[index].Version)
	}
	return nil
}

func (l *listing) waitUntilSaved(ctx context.Context, head protocol.TreeHead) error {
	timeout := savedTimeoutEpochs * l.Genesis.Ledger.EpochDuration()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("its log of size %d was not saved within %s", head.Size, timeout))
	defer cancel()
	var log *contract.LogState
	_, err := l.WaitUntil(ctx, func(view *LedgerView) bool {
		log = view.Final.FindLog(l.log.ID)
		return log == nil || log.Retired || log.Progress.Saved.Size >= head.Size
	})
	if err != nil {
		return err
	}
	if log == nil || log.Progress.Saved.Size < head.Size {
		return fmt.Errorf("the log was retired before size %d was saved", head.Size)
	}
	isSaved, err := l.isSaved(ctx, log, head)
	if err == nil && !isSaved {
		return fmt.Errorf("its checkpoint of size %d is not on the saved log", head.Size)
	}
	return err
}
