package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// savedTimeoutEpochs bounds the wait until the end of a listing is saved, and replayTimeout that until it is replayed.
	savedTimeoutEpochs = 2
	replayTimeout      = 5 * time.Second
)

// LoadListing replaces the content of store with the records and values of a server or an aggregator.
// They are one saved state, which contains every write that was saved in log.
// Writes may continue meanwhile. onRecords, if set, receives the count so far.
func (r *Remote) LoadListing(ctx context.Context, log *contract.LogState, store *directory.Store, onRecords func(recordCount int64)) error {
	listing := r.newListing(log, store)
	listing.WithValues, listing.OnRecords = true, onRecords
	return r.loadSavedListing(ctx, log, listing)
}

// LoadSavedRecords is LoadListing without values.
func (r *Remote) LoadSavedRecords(ctx context.Context, log *contract.LogState, store *directory.Store) error {
	return r.loadSavedListing(ctx, log, r.newListing(log, store))
}

func (r *Remote) loadSavedListing(ctx context.Context, log *contract.LogState, listing *follow.Listing) error {
	latestCtx, abandonLatest := context.WithCancel(ctx)
	defer abandonLatest()
	getSaved := func() protocol.TreeHead { return cmp.Or(r.GetFinalState().FindLog(log.ID), log).Progress.Saved }
	listing.VerifyHead = func(ctx context.Context, head protocol.TreeHead) error {
		before := getSaved()
		saved, err := r.waitUntilSaved(ctx, log.ID, head.Size)
		if err != nil {
			if getSaved() == before { // No other node's latest entries will be saved either.
				abandonLatest()
			}
			return err
		}
		return listing.CheckPrefix(ctx, head, saved)
	}
	values := &valueCombiner{Network: *listing.Network}
	listing.Call = values.callNode
	err := listing.Load(latestCtx)
	if follow.IsSourceError(err) && latestCtx.Err() == nil && values.wasRefused.Load() {
		values.isEnabled = true
		err = listing.Load(latestCtx)
	}
	return r.loadSavedState(ctx, listing, err)
}

// LoadReplayedListing is LoadListing without values, for a log that may never be saved again. The
// state is at or beyond the saved head, and f+1 aggregators, so an honest one, have replayed it.
func (r *Remote) LoadReplayedListing(ctx context.Context, log *contract.LogState, store *directory.Store) error {
	listing, saved := r.newListing(log, store), log.Progress.Saved
	listing.VerifyHead = func(ctx context.Context, head protocol.TreeHead) error {
		if saved.Size > 0 {
			if err := listing.CheckPrefix(ctx, saved, head); err != nil || head == saved {
				return err
			}
		}
		var problems error
		for _, configuration := range r.listKnownConfigurations(log) {
			group := configuration.AggregatorGroups[0]
			groupCtx, cancel := context.WithTimeout(ctx, replayTimeout)
			err := listing.CallEach(groupCtx, group, len(group)-group.Quorum()+1, func(source follow.Source) error { return checkReplayed(source, head) })
			if cancel(); err == nil {
				return nil
			}
			problems = errors.Join(problems, err)
		}
		return problems
	}
	return r.loadSavedState(ctx, listing, listing.Load(ctx))
}

// loadSavedState loads the state at the saved head if latestErr says that no node's latest state could be verified. That is
// the initial state if a successor log has saved nothing; its servers may never have signed a checkpoint.
func (r *Remote) loadSavedState(ctx context.Context, listing *follow.Listing, latestErr error) error {
	log := r.GetFinalState().FindLog(listing.Log.ID)
	if !follow.IsSourceError(latestErr) || ctx.Err() != nil || log == nil || (log.Progress.Saved.Size == 0 && !listing.Store.NeedsInitialState()) {
		return latestErr
	}
	saved := log.Progress.Saved
	listing.MinimumSize, listing.IsAtMinimumSize, listing.IsInitialState = saved.Size, saved.Size > 0, saved.Size == 0
	listing.VerifyHead = func(ctx context.Context, head protocol.TreeHead) error { return listing.CheckPrefix(ctx, head, saved) }
	err := listing.Load(ctx)
	if follow.IsSourceError(err) {
		return fmt.Errorf("%w\nat the saved head, %w", latestErr, err)
	}
	return err
}

// loadUnreplayedListing is LoadReplayedListing for a state whose root only the provider vouches for.
func (r *Remote) loadUnreplayedListing(ctx context.Context, log *contract.LogState, store *directory.Store) error {
	listing := r.newListing(log, store)
	listing.VerifyHead = func(ctx context.Context, head protocol.TreeHead) error {
		if log.Progress.Saved.Size == 0 {
			return nil
		}
		return listing.CheckPrefix(ctx, log.Progress.Saved, head)
	}
	return listing.Load(ctx)
}

// checkReplayed waits until an aggregator serves the last entry of head, which it does only after replaying it.
func checkReplayed(source follow.Source, head protocol.TreeHead) error {
	var response protocol.EntriesResponse
	for len(response.Entries) == 0 {
		if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: head.Size - 1}, &response); err != nil {
			return err
		}
	}
	page, err := follow.NewPage(head.Size-1, response)
	if err == nil && !page.Contains(head) {
		return errors.New("it has replayed another branch")
	}
	return err
}

// newListing returns a listing that lacks only VerifyHead.
func (r *Remote) newListing(log *contract.LogState, store *directory.Store) *follow.Listing {
	identity := protocol.NewLog(log.Descriptor(), nil)
	return &follow.Listing{
		Network: r.NewNetwork(log.ID, slog.New(slog.DiscardHandler)), Log: identity, Store: store,
		MinimumSize: log.Progress.Saved.Size,
		CheckWrites: func(writes []*protocol.Write) error {
			if index := slices.Index(directory.VerifySignatures(identity, writes), false); index >= 0 {
				return fmt.Errorf("record of key %q version %d has an invalid signature", writes[index].Key, writes[index].Version)
			}
			return nil
		},
	}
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

// CheckSavedHead requires head to be a saved prefix of the log with logID. The ID alone does not show that, because two ledgers can have logs with one descriptor.
func (r *Remote) CheckSavedHead(ctx context.Context, logID protocol.Hash, head protocol.TreeHead) error {
	log := r.GetFinalState().FindLog(logID)
	switch {
	case log == nil:
		return fmt.Errorf("the ledger does not list log %s", logID)
	case head.Size > log.Progress.Saved.Size:
		return fmt.Errorf("the head has %d entries; the log has saved %d", head.Size, log.Progress.Saved.Size)
	case head.Size == 0: // logID covers the initial state.
		return nil
	}
	return r.NewNetwork(logID, slog.New(slog.DiscardHandler)).CheckPrefix(ctx, head, log.Progress.Saved)
}
