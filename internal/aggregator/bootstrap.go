package aggregator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	for _, group := range final.Configurations[0].AggregatorGroups {
		sizes := make([]uint64, len(group))
		for index, member := range group {
			sizes[index] = final.GetAggregator(member.PublicKey).Held.Size
		}
		slices.Sort(sizes)
		for _, commitment := range final.Commitments {
			if commitment.Size <= sizes[group.Quorum()-1] && commitment.Size > anchor.Size {
				anchor = commitment.Checkpoint
			}
		}
	}
	return anchor
}

func (f *follower) isFarBehind() bool {
	return f.log.NeedsInitialState() || (f.log.Size() == 0 && findAnchor(f.ledgerView.getValue().final).Size > maxReplayedBacklog)
}

// bootstrap replaces the log with the records of the first source whose listing
// matches an audited state root. It returns only local faults.
func (f *follower) bootstrap(sources []protocol.Endpoint) (isLoaded bool, err error) {
	anchor := findAnchor(f.ledgerView.getValue().final)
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
		err = f.loadSource(loader, source, anchor.Size)
		if loader.Close(); err == nil {
			f.node.Logger.Info("loaded the directory from a listing", "url", source.URL, "log_size", f.log.Size())
			return true, nil
		}
		f.node.Logger.Warn("listing is unusable", "url", source.URL, "error", err)
		f.skippedUntil[source] = time.Now().Add(penaltyDuration)
	}
	return false, nil
}

func (f *follower) callSource(source protocol.Endpoint, route string, request, response wire.Message) error {
	ctx, cancel := context.WithTimeout(f.ctx, fetchTimeout)
	defer cancel()
	return f.callNode(ctx, source, route, request, response)
}

// loadSource loads the records of source, then the entries from before the listing up to an anchor after it.
func (f *follower) loadSource(loader *directory.Loader, source protocol.Endpoint, anchorSize uint64) error {
	if anchorSize == 0 {
		if err := f.loadRecords(loader, source, wire.MaxUint); err != nil {
			return err
		}
		return loader.FinishInitialState(nil)
	}
	var before, after protocol.ProofResponse
	if err := f.callSource(source, protocol.RouteProof, &protocol.ProofRequest{}, &before); err != nil {
		return err
	}
	maxRecordCount := uint64(wire.MaxUint)
	if f.identity.Generation == 0 {
		maxRecordCount = 2*anchorSize + maxReplayedBacklog // Each record has an entry.
	}
	if err := errors.Join(f.loadRecords(loader, source, maxRecordCount), f.callSource(source, protocol.RouteProof, &protocol.ProofRequest{}, &after)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, anchorTimeoutEpochs*f.node.Genesis.Ledger.EpochDuration())
	defer cancel()
	view := f.ledgerView.waitUntil(ctx, func(view *ledgerView) bool {
		return findAnchor(view.final).Size >= max(after.Checkpoint.Size, anchorSize)
	})
	if view == nil {
		return fmt.Errorf("no final audited commitment has reached size %d", after.Checkpoint.Size)
	}
	anchor := directory.Anchor{Checkpoint: findAnchor(view.final)}
	var proof protocol.ProofResponse
	size := anchor.Checkpoint.Size
	err := f.callSource(source, protocol.RouteProof, &protocol.ProofRequest{Size: size, Positions: []uint64{size - 1}}, &proof)
	if anchor.Proof = proof.Proof; err == nil {
		anchor.LastEntry, err = f.loadEntries(loader, source, min(before.Checkpoint.Size, size-1), size)
	}
	if err != nil {
		return err
	}
	if !f.step((*audit.Core).RetainLog) {
		return errStopped
	}
	return loader.Finish(anchor, nil)
}

func (f *follower) loadRecords(loader *directory.Loader, source protocol.Endpoint, maxRecordCount uint64) error {
	for request, recordCount := new(protocol.RecordsRequest), uint64(0); recordCount <= maxRecordCount; {
		var page protocol.RecordsResponse
		if err := f.callSource(source, protocol.RouteRecords, request, &page); err != nil || len(page.Records) == 0 {
			return err
		}
		last := protocol.HashKey(page.Records[len(page.Records)-1].Write.Key)
		if slices.Compare(last[:], request.After[:]) <= 0 {
			return fmt.Errorf("page ends at key hash %s; expected one after %s", last, request.After)
		}
		if err := loader.AddRecords(&page); err != nil {
			return err
		}
		request.After, recordCount = last, recordCount+uint64(len(page.Records))
	}
	return fmt.Errorf("listing has more than %d records", maxRecordCount)
}

// loadEntries loads the entries from start to end and returns the last.
func (f *follower) loadEntries(loader *directory.Loader, source protocol.Endpoint, start, end uint64) (last protocol.Bytes, err error) {
	for start < end {
		var page protocol.EntriesResponse
		if err := f.callSource(source, protocol.RouteEntries, &protocol.EntriesRequest{Start: start}, &page); err != nil || len(page.Entries) == 0 {
			return nil, cmp.Or(err, fmt.Errorf("source has no entry at index %d", start))
		}
		entryCount := min(uint64(len(page.Entries)), end-start)
		if err := loader.AddEntries(&page, int(entryCount)); err != nil {
			return nil, err
		}
		start, last = start+entryCount, page.Entries[entryCount-1]
	}
	return last, nil
}
