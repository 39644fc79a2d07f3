package follow

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// valueSyncInterval is far below a block interval, so the values of a commitment are durable when it reaches the ledger.
	valueSyncInterval = 50 * time.Millisecond
	// replayTimeout is how long values wait for the replay of entries that their source already has.
	replayTimeout = 500 * time.Millisecond
)

// IsFetchingValues reports whether a server may still provide the values that are missing.
func (f *Follower) IsFetchingValues() bool {
	return (f.getJournalDemand() == DemandNone || !f.journal.HaveServersFailed() || f.canSkipJournal()) &&
		(f.getListedValueDemand() == DemandNone || !f.listedValues.HaveServersFailed()) &&
		(f.getRepairDemand() == DemandNone || !f.repairs.HaveServersFailed())
}

// maintainValues does what the value store needs apart from downloads.
func (f *Follower) maintainValues(ctx context.Context) error {
	var lag lagMonitor
	return wait.Repeat(ctx, valueSyncInterval, func() error {
		if !f.auditor.GetProgress().NeedsValues {
			return nil
		}
		f.updateArrivalCredit()
		f.haveValuesLagged.Store(lag.addSample(f.store.Size(), f.values.GetStatus().Size))
		// The entries that follow the journal were pruned before this node held values, or skipped by a listing.
		if status, firstIndex := f.values.GetStatus(), f.store.GetStatus().FirstIndex; status.Size < firstIndex {
			return f.startValueListing()
		} else if status.IsListing {
			if _, err := f.values.AddListed(nil); err != nil {
				return err
			}
		}
		return errors.Join(f.storePushedValues(), f.values.Sync())
	})
}

// followPushedValues stores streamed values as soon as their entries are replayed, because the responses to their writes wait for that.
func (f *Follower) followPushedValues(ctx context.Context) error {
	for {
		_, grown := f.size.Watch()
		if f.auditor.GetProgress().NeedsValues {
			if err := f.storePushedValues(); err != nil {
				return err
			}
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil
		}
	}
}

func (f *Follower) getValueListingStart() uint64 {
	log := f.store.GetStatus()
	return max(log.FirstIndex, min(log.Head.Size, f.auditor.GetProgress().SavedSize))
}

func (f *Follower) canSkipJournal() bool { return f.values.GetStatus().Size < f.getValueListingStart() }

func (f *Follower) startValueListing() error {
	start := f.getValueListingStart()
	f.network.Logger.Info("fetching the values of all records", "log_size", start)
	return f.values.StartListing(start)
}

// followJournal fetches the value of every write, and skips the saved writes that the sources have pruned.
func (f *Follower) followJournal(ctx context.Context) error {
	for {
		if err := f.journal.Run(ctx); !errors.Is(err, ErrPruned) {
			return err
		}
		if err := f.startValueListing(); err != nil {
			return err
		}
	}
}

func (f *Follower) getJournalDemand() Demand {
	switch progress, log, size := f.auditor.GetProgress(), f.store.GetStatus(), f.values.GetStatus().Size; {
	case !progress.NeedsValues || size >= log.Head.Size || size < log.FirstIndex || f.findPushedValues() != nil:
		return DemandNone
	case size < progress.CommittedSize:
		return DemandMissing
	}
	return DemandPoll
}

func (f *Follower) fetchJournal(ctx context.Context, attempt *Attempt) error {
	for {
		var page protocol.EntriesResponse
		start := f.values.GetStatus().Size
		if start >= f.store.Size() {
			return nil
		}
		if err := attempt.Source(protocol.RouteEntries, &protocol.EntriesRequest{Start: start, WithValues: true}, &page); err != nil {
			return err
		}
		if len(page.Entries) == 0 && attempt.endpoint == f.getValueUpstream() {
			return nil // It is still fetching them.
		} else if len(page.Entries) == 0 {
			return SourceErrorf("the source does not have the value of entry %d yet", start)
		}
		f.waitForReplay(ctx, start+uint64(len(page.Entries)))
		validCount, err := f.values.Append(start, &page)
		if err == nil && validCount == 0 {
			return SourceErrorf("entry %d or its value is missing or does not match its hash", start)
		}
		if err != nil || !attempt.Report(MeasurePage(start, &page, validCount)) {
			return err
		}
	}
}

// waitForReplay returns once the log has size entries, or after replayTimeout.
func (f *Follower) waitForReplay(ctx context.Context, size uint64) {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	_, _ = f.size.Until(ctx, func(replayedSize uint64) bool { return replayedSize >= size }) // The caller uses what is replayed.
}

// getListedValueDemand waits for the saved entries, because the sources have replaced the records of an older log.
func (f *Follower) getListedValueDemand() Demand {
	progress, log, status := f.auditor.GetProgress(), f.store.GetStatus(), f.values.GetStatus()
	hasRecords := status.FirstIndex > 0 || (!f.log.InitialStateRoot.IsZero() && !f.store.NeedsInitialState())
	if progress.NeedsValues && status.IsListing && hasRecords && status.Size >= log.FirstIndex && log.Head.Size >= max(progress.SavedSize, status.FirstIndex) {
		return DemandMissing
	}
	return DemandNone
}

func (f *Follower) fetchListedValues(ctx context.Context, attempt *Attempt) error {
	for before := f.values.GetStatus(); before.IsListing; before = f.values.GetStatus() {
		var page protocol.RecordsResponse
		if err := attempt.Source(protocol.RouteRecords, &protocol.RecordsRequest{After: before.ListedThrough, WithValues: true}, &page); err != nil {
			return err
		}
		byteCount, err := f.addListedValues(ctx, &page)
		if after := f.values.GetStatus(); err == nil && after.IsListing && after.ListedThrough == before.ListedThrough {
			return SourceErrorf("the value of the record after key hash %s is missing or does not match its hash", before.ListedThrough)
		}
		if err != nil || !attempt.Report(byteCount, byteCount >= fullPageBytes/2) {
			return err
		}
	}
	return nil
}

// addListedValues returns the size of the records of page that it stored. The source may have replaced
// a record by a write that this node has yet to replay, so it tries again while the log grows.
func (f *Follower) addListedValues(ctx context.Context, page *protocol.RecordsResponse) (byteCount int, err error) {
	if len(page.Records) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	for last := protocol.HashKey(page.Records[len(page.Records)-1].Write.Key); ctx.Err() == nil; {
		size := f.store.Size()
		addedBytes, err := f.values.AddListed(page.Records)
		byteCount += addedBytes
		if status := f.values.GetStatus(); err != nil || !status.IsListing || bytes.Compare(status.ListedThrough[:], last[:]) >= 0 {
			return byteCount, err
		}
		f.waitForReplay(ctx, size+1)
	}
	return byteCount, nil
}

func (f *Follower) getValueUpstream() protocol.Endpoint {
	if f.haveValuesLagged.Load() {
		return protocol.Endpoint{}
	}
	return f.auditor.GetProgress().ValueUpstream
}
