package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// pollInterval is far below the time in which a write becomes saved, and bounds the rate of page files.
	pollInterval  = 200 * time.Millisecond
	retryInterval = time.Second
	// MaxReplayedBacklog is the number of saved entries that an empty mirror replays instead of loading a listing.
	MaxReplayedBacklog = 1 << 20
	// asOfBlocks separate two queries for the latest final block.
	asOfBlocks = 2
	// hedgeDelay is how long a source may take before the next is asked too.
	hedgeDelay = 300 * time.Millisecond
)

var errAbandoned = errors.New("the server signed two branches of the log; the unsaved entries are fetched again")

// Status describes a running mirror.
type Status struct {
	Generation uint64 `json:"generation"`
	// AuditedSize and KeyCount describe the store. KeyCount includes deleted keys.
	AuditedSize uint64 `json:"audited_size"`
	KeyCount    uint64 `json:"key_count"`
	// Size includes the pending entries. It is at least SavedSize unless the mirror lags.
	Size         uint64 `json:"size"`
	SavedSize    uint64 `json:"saved_size"`
	PendingBytes int64  `json:"pending_bytes"`
	Convicted    bool   `json:"convicted"`
	// DamagedValueCount counts the values that wait for a repair.
	DamagedValueCount int64 `json:"damaged_value_count,omitempty"`
	// AsOf is Mirror.GetAsOf.
	AsOf time.Time `json:"as_of,omitzero"`
	// isVerifying says that the values have not all been read since the start.
	isVerifying bool
	// isIncomplete says that Mirror.CheckComplete fails.
	isIncomplete bool
}

// Run follows the directory's latest log until ctx ends or the disk fails.
// It calls onStatus at the start and after each final verdict.
func Run(ctx context.Context, remote *Remote, options Options, onStatus func(Status) error) error {
	for ctx.Err() == nil {
		m, err := remote.OpenMirror(ctx, options, remote.GetFinalState().LatestLog().Descriptor())
		if err != nil {
			return err
		}
		if err := errors.Join(m.followLog(ctx, remote, onStatus), m.Close()); err != nil {
			return err
		}
	}
	return nil
}

// followLog returns nil when ctx ends or the log has a successor.
func (m *Mirror) followLog(ctx context.Context, remote *Remote, onStatus func(Status) error) error {
	var nextReportedEpoch uint64
	return m.follow(ctx, newFetcher(m, remote), func(log *contract.LogState) (isDone bool, err error) {
		if remote.GetFinalState().LatestLog().ID != m.Log.ID {
			return true, nil
		}
		if m.options.Monitor != nil {
			m.options.Monitor.status.Store(new(m.getStatus(log)))
		}
		if log.NextEpoch >= nextReportedEpoch {
			nextReportedEpoch, err = log.NextEpoch+1, onStatus(m.getStatus(log))
		}
		return false, err
	})
}

func (m *Mirror) getStatus(log *contract.LogState) Status {
	audited, isVerifying := m.Store.GetStatus(), !m.Store.GetInventory().IsVerified() || m.Store.NeedsInitialState()
	damagedCount := m.Store.GetInventory().CountItems(func(*values.Item) bool { return true })
	return Status{
		Generation: m.Log.Generation, AuditedSize: audited.Head.Size, KeyCount: audited.KeyCount, Size: m.GetHead().Size,
		SavedSize: log.Progress.Saved.Size, PendingBytes: m.pending.byteCount, Convicted: log.Progress.Convicted, AsOf: m.GetAsOf(),
		DamagedValueCount: int64(damagedCount), isVerifying: isVerifying, isIncomplete: m.CheckComplete() != nil,
	}
}

// runRepairs fetches the current values again that are damaged.
func (m *Mirror) runRepairs(ctx context.Context, network *follow.Network) error {
	return network.RunRepairs(ctx, &values.Repairer{Store: m.Store, Logger: m.options.Logger, GetSavedSize: m.Store.Size}, nil)
}

// follow fetches entries, and applies those that are audited, until ctx ends or checkDone returns true.
// checkDone runs every pollInterval with the mutex locked.
func (m *Mirror) follow(ctx context.Context, fetcher *fetcher, checkDone func(log *contract.LogState) (bool, error)) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	runCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	fetching.Go(func() { stop(fetcher.run(runCtx)) })
	fetching.Go(func() { stop(m.runRepairs(runCtx, fetcher.transfer.Network)) })
	fetching.Go(func() { stop(m.runMemberPolls(runCtx, fetcher.remote)) })
	fetching.Go(func() {
		stop(wait.Until(runCtx, asOfBlocks*fetcher.remote.Genesis.Ledger.BlockInterval(), func() (bool, error) {
			return false, fetcher.advanceAsOf(runCtx, fetcher.remote.Ledger.GetFinalHeader)
		}))
	})
	err := wait.Until(runCtx, pollInterval, func() (bool, error) {
		view := fetcher.remote.view.Load()
		log := view.Final.FindLog(m.Log.ID)
		if log == nil {
			return true, nil
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if !fetcher.isLoading {
			if err := m.applyAudited(runCtx, fetcher.remote, log); follow.IsSourceError(err) {
				m.options.Logger.Warn("cannot compare with the saved log", "size", m.GetHead().Size, "saved_size", log.Progress.Saved.Size, "error", err)
			} else if err != nil {
				return false, err
			}
		}
		return checkDone(log)
	})
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The end of ctx is a normal end.
	}
	return err
}

// abandonBranch drops the pages that are not known to be saved, so that they are fetched again.
func (m *Mirror) abandonBranch() error {
	err := m.pending.abandonAbove(m.Store.Size(), m.savedSize)
	m.savedSize = min(m.savedSize, m.GetHead().Size)
	return cmp.Or[error](err, follow.SourceError{Err: errAbandoned})
}

// compareWithSaved raises savedSize, or abandons the pending entries that the saved log of log contradicts.
func (m *Mirror) compareWithSaved(ctx context.Context, remote *Remote, log *contract.LogState) error {
	size := min(m.GetHead().Size, log.Progress.Saved.Size)
	if size <= m.savedSize {
		return nil
	}
	var head protocol.TreeHead
	if err := m.pending.visitRange(size-1, size, func(page *follow.Page) error { head = page.End; return nil }); err != nil {
		return err
	}
	switch isSaved, err := remote.NewNetwork(log.ID, m.options.Logger).IsPrefix(ctx, head, log.Progress.Saved); {
	case err != nil:
		return err
	case !isSaved:
		return m.abandonBranch()
	}
	m.savedSize = size
	return nil
}

// applyAudited replays the pending entries that a consistent verdict covers into the store.
func (m *Mirror) applyAudited(ctx context.Context, remote *Remote, log *contract.LogState) error {
	if err := m.compareWithSaved(ctx, remote, log); err != nil {
		return err
	}
	size := min(m.savedSize, log.Progress.ConsistentSize)
	if err := m.archiveAudited(size); err != nil || size <= m.Store.Size() {
		return err
	}
	err := m.pending.visitRange(m.Store.Size(), size, func(page *follow.Page) error {
		if m.logCopy == m.recovery {
			if err := m.AddValues(ListValues(&page.EntriesResponse)); err != nil {
				return err
			}
		}
		invalid, err := m.Store.Replay(&page.EntriesResponse, directory.Commit{})
		if invalid != nil {
			return fmt.Errorf("entry %d is invalid, although a consistent verdict covers it", invalid.Index)
		}
		return err
	})
	if err == nil {
		err = m.Store.Sync()
	}
	if err != nil {
		return err
	}
	if m.logCopy == m.primary {
		err = m.deletePredecessors()
	}
	return errors.Join(err, m.pending.deleteBelow(size), m.Store.Prune(size-min(size, m.options.RetainedEntries)))
}
