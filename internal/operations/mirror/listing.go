package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// savedTimeoutEpochs bounds the wait until the end of a listing is saved.
const savedTimeoutEpochs = 2

// LoadListing replaces the content of store with the records and values of a server or an aggregator.
// They are one saved state, which contains every write that was saved in log.
// Writes may continue meanwhile. onRecords, if set, receives the count so far.
func (r *Remote) LoadListing(ctx context.Context, log *contract.LogState, store *directory.Store, onRecords func(recordCount int64)) error {
	identity := protocol.NewLog(log.Descriptor(), nil)
	listing := follow.Listing{
		Network: r.NewNetwork(log.ID, slog.New(slog.DiscardHandler)), Log: identity, Store: store,
		WithValues: true, MinimumSize: log.Progress.Saved.Size, OnRecords: onRecords,
		WaitForTrustedHead: func(ctx context.Context, size uint64) (protocol.TreeHead, error) {
			return r.waitUntilSaved(ctx, log.ID, size)
		},
		CheckWrites: func(writes []*protocol.Write) error {
			if index := slices.Index(directory.VerifySignatures(identity, writes), false); index >= 0 {
				return fmt.Errorf("record of key %q version %d has an invalid signature", writes[index].Key, writes[index].Version)
			}
			return nil
		},
	}
	return listing.Load(ctx)
}

// waitUntilSaved returns the saved head of the log with the given ID once it has at least size entries.
func (r *Remote) waitUntilSaved(ctx context.Context, id protocol.Hash, size uint64) (protocol.TreeHead, error) {
	timeout := savedTimeoutEpochs * r.Genesis.Ledger.EpochDuration()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	var log *contract.LogState
	_, err := r.WaitUntil(ctx, func(view *LedgerView) bool {
		log = view.Final.FindLog(id)
		return log == nil || log.Retired || log.Progress.Saved.Size >= size
	})
	if err != nil {
		return protocol.TreeHead{}, err
	}
	if log == nil || log.Progress.Saved.Size < size {
		return protocol.TreeHead{}, errors.New("the log was retired")
	}
	return log.Progress.Saved, nil
}
