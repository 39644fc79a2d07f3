package aggregator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxReplayedBacklog is the number of audited entries that an empty node replays instead of loading records.
	maxReplayedBacklog = 1 << 22
	// anchorTimeoutEpochs bounds the wait for an anchor after the listing.
	anchorTimeoutEpochs = 2
)

// findAnchor returns the largest commitment in a final state that f+1
// aggregators, so an honest one, have replayed. Its size is 0 if there is none.
func findAnchor(final *contract.LogState) (anchor protocol.Checkpoint) {
	availableSize := final.GetAvailableSize()
	for _, commitment := range final.Commitments {
		if commitment.Size <= availableSize {
			anchor = commitment.Checkpoint
		}
	}
	return anchor
}

func (f *follower) isFarBehind() bool {
	return f.log.NeedsInitialState() || (f.log.Size() == 0 && findAnchor(f.ledgerView.Load().final).Size > maxReplayedBacklog)
}

// bootstrap replaces the log with the records of the first source whose listing
// matches an audited state root. It returns only local faults.
func (f *follower) bootstrap(sources []protocol.Endpoint) (isLoaded bool, err error) {
	anchor := findAnchor(f.ledgerView.Load().final)
	if len(sources) == 0 || (anchor.Size <= f.log.Size() && !f.log.NeedsInitialState()) {
		return false, nil
	}
	// Others have replayed what this node lacks, so the server does not withhold it.
	f.log.hasBacklog.Store(anchor.Size > 0)
	defer f.log.hasBacklog.Store(false)
	for _, source := range sources {
		loader, err := f.log.NewLoader()
		if err != nil {
			return false, err
		}
		err = f.loadSource(loader, f.newSource(source), anchor.Size)
		if loader.Close(); err == nil {
			f.node.Logger.Info("loaded the directory from a listing", "url", source.URL, "log_size", f.log.Size())
			return true, nil
		}
		f.node.Logger.Warn("listing is unusable", "url", source.URL, "error", err)
		f.skippedUntil[source] = time.Now().Add(penaltyDuration)
	}
	return false, nil
}

func (f *follower) newSource(endpoint protocol.Endpoint) directory.Source {
	return func(route string, request, response wire.Message) error {
		ctx, cancel := context.WithTimeout(f.ctx, fetchTimeout)
		defer cancel()
		return f.callNode(ctx, endpoint, route, request, response)
	}
}

// loadSource loads the records of source, then the entries from before the listing up to an anchor after it.
func (f *follower) loadSource(loader *directory.Loader, source directory.Source, anchorSize uint64) error {
	if anchorSize == 0 {
		if err := source.VisitRecords(false, wire.MaxUint, loader.AddRecords); err != nil {
			return err
		}
		return loader.FinishInitialState(nil)
	}
	var before, after protocol.ProofResponse
	if err := source(protocol.RouteProof, &protocol.ProofRequest{}, &before); err != nil {
		return err
	}
	maxRecordCount := uint64(wire.MaxUint)
	if f.identity.Generation == 0 {
		maxRecordCount = 2*anchorSize + maxReplayedBacklog // Each record has an entry.
	}
	if err := errors.Join(source.VisitRecords(false, maxRecordCount, loader.AddRecords), source(protocol.RouteProof, &protocol.ProofRequest{}, &after)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, anchorTimeoutEpochs*f.node.Genesis.Ledger.EpochDuration())
	defer cancel()
	view, err := f.ledgerView.Until(ctx, func(view *ledgerView) bool {
		return findAnchor(view.final).Size >= max(after.Checkpoint.Size, anchorSize)
	})
	if err != nil {
		return fmt.Errorf("no final audited commitment has reached size %d", after.Checkpoint.Size)
	}
	anchor := directory.Anchor{Checkpoint: findAnchor(view.final)}
	var proof protocol.ProofResponse
	size := anchor.Checkpoint.Size
	err = source(protocol.RouteProof, &protocol.ProofRequest{Size: size, Positions: []uint64{size - 1}}, &proof)
	if anchor.Proof = proof.Proof; err == nil {
		anchor.LastEntry, err = source.VisitEntries(min(before.Checkpoint.Size, size-1), size, false, loader.AddEntries)
	}
	if err != nil {
		return err
	}
	if !f.step((*audit.Core).RetainLog) {
		return errStopped
	}
	return loader.Finish(anchor, nil)
}
