package mirror

import (
	"context"
	"errors"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// fetcher fills the pending pages of a mirror from the servers and the aggregators.
type fetcher struct {
	*Mirror
	remote   *Remote
	transfer *follow.Transfer
	// isLoading is guarded by the mirror's mutex.
	isLoading bool
}

func newFetcher(m *Mirror, remote *Remote) *fetcher {
	f := &fetcher{Mirror: m, remote: remote}
	f.transfer = &follow.Transfer{
		Network: remote.NewNetwork(m.Log.ID, m.options.Logger), Name: "entries",
		Timing:    follow.Timing{PollMillis: uint64(pollInterval.Milliseconds()), HedgeMillis: uint64(hedgeDelay.Milliseconds())},
		GetDemand: f.getDemand, Fetch: f.fetchPages, CanSkip: func() bool { return f.getDemand() == follow.DemandMissing },
	}
	return f
}

// run returns nil when ctx ends or the ledger has dropped the log, or else a local fault.
func (f *fetcher) run(ctx context.Context) error {
	for isPruned := false; ctx.Err() == nil; isPruned = true {
		log := f.remote.GetFinalState().FindLog(f.Log.ID)
		if log == nil {
			return nil
		}
		if isPruned || f.Store.NeedsInitialState() || (f.getSize() == 0 && log.Progress.Saved.Size > MaxReplayedBacklog && !log.Retired) {
			if err := f.loadListing(ctx, log); follow.IsSourceError(err) && ctx.Err() == nil {
				f.options.Logger.Warn("cannot load a listing", "error", err)
				_ = wait.Sleep(ctx, retryInterval) // The loop checks ctx.
			} else if err != nil {
				return err
			}
		}
		if !f.Store.NeedsInitialState() {
			if err := f.transfer.Run(ctx); !errors.Is(err, follow.ErrPruned) {
				return err
			}
		}
	}
	return nil
}

func (f *fetcher) getSize() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.GetHead().Size
}

func (f *fetcher) getDemand() follow.Demand {
	if log := f.remote.GetFinalState().FindLog(f.Log.ID); log != nil && f.getSize() < log.Progress.Saved.Size {
		return follow.DemandMissing
	}
	return follow.DemandPoll
}

func (f *fetcher) loadListing(ctx context.Context, log *contract.LogState) (err error) {
	f.mutex.Lock()
	f.isLoading = true
	f.mutex.Unlock()
	err = f.remote.LoadListing(ctx, log, f.Store, nil)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLoading = false; err != nil {
		return err
	}
	f.options.Logger.Info("loaded a listing", "size", f.Store.Size(), "key_count", f.Store.GetStatus().KeyCount)
	return errors.Join(f.openPending(), f.writeCurrentFile())
}

func (f *fetcher) fetchPages(_ context.Context, attempt *follow.Attempt) error {
	for {
		isMissing := f.getDemand() == follow.DemandMissing
		page, err := f.fetchPage(attempt.Source)
		if err == nil && page == nil && isMissing {
			return follow.SourceErrorf("source has no entry at index %d, which is saved", f.getSize())
		} else if page == nil {
			return err
		}
		if !attempt.Report(follow.MeasurePage(page.Start.Size, &page.EntriesResponse, len(page.Entries))) {
			return nil
		}
	}
}

// fetchPage appends and returns the next entries of source, up to the first whose value is wrong. The page is nil if source has none.
func (m *Mirror) fetchPage(source follow.Source) (*follow.Page, error) {
	m.mutex.Lock()
	start, pendingBytes := m.GetHead().Size, m.pending.byteCount
	m.mutex.Unlock()
	if pendingBytes >= m.options.MaxPendingBytes {
		return nil, follow.SourceErrorf("entries without a consistent verdict take %d bytes; the limit is %d", pendingBytes, m.options.MaxPendingBytes)
	}
	var response protocol.EntriesResponse
	if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: start, WithValues: true}, &response); err != nil || len(response.Entries) == 0 {
		return nil, err
	}
	page, err := follow.NewPage(start, response)
	if err := errors.Join(err, m.Log.VerifyCheckpoint(response.Checkpoint)); err != nil {
		return nil, follow.SourceError{Err: err}
	}
	validCount := uint64(page.CountValidValues())
	if validCount == 0 {
		return nil, follow.SourceErrorf("value of entry %d is missing or does not match its hash", start)
	}
	if page, err = page.Slice(start, start+validCount); err != nil {
		return nil, follow.SourceError{Err: err}
	}
	if err := m.appendPage(page); err != nil {
		return nil, err
	}
	return page, nil
}

// appendPage stores the part of page that another source has not provided meanwhile.
func (m *Mirror) appendPage(page *follow.Page) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch head := m.GetHead(); {
	case head.Size < page.Start.Size || head.Size >= page.End.Size:
		return nil
	case page.Contains(head):
		added, err := page.Slice(head.Size, page.End.Size)
		if err != nil {
			return follow.SourceError{Err: err}
		}
		return m.pending.appendPage(added)
	case head.Size > m.savedSize:
		return m.abandonBranch()
	}
	return follow.SourceErrorf("its checkpoint of size %d is not on the saved log", page.Checkpoint.Size)
}
