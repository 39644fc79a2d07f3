package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// pollInterval is far below the time in which a write becomes saved, and bounds the rate of page files.
	pollInterval  = 200 * time.Millisecond
	retryInterval = time.Second
	// maxReplayedBacklog is the number of saved entries that an empty mirror replays instead of loading a listing.
	maxReplayedBacklog = 1 << 20
	// unsavedTimeout bounds how long CatchUp takes unsaved entries from one server.
	unsavedTimeout = 5 * time.Second
)

var errAbandoned = errors.New("the server signed two branches of the log; the unsaved entries are fetched again")

// sourceError is a failure of another node, after which the mirror tries again.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

func isSourceError(err error) bool {
	_, isSource := errors.AsType[sourceError](err)
	return isSource
}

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
}

// Run follows the directory's latest log until ctx ends or the disk fails.
// It calls onStatus at the start and after each final verdict.
func Run(ctx context.Context, remote *Remote, options Options, onStatus func(Status) error) error {
	for ctx.Err() == nil {
		m, err := Open(options, remote.GetFinalState().LatestLog().Descriptor())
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
	for serverIndex, pause := 0, time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		log := remote.GetFinalState().LatestLog()
		if log.ID != m.Log.ID {
			return nil
		}
		servers := log.LatestConfiguration().Servers
		server := servers[serverIndex%len(servers)]
		serverSize, err := m.runRound(ctx, remote, log, server)
		switch pause = 0; {
		case isSourceError(err) && ctx.Err() == nil:
			m.options.Logger.Warn("cannot follow the log", "url", server.URL, "size", m.GetHead().Size, "saved_size", log.Progress.Saved.Size, "error", err)
			serverIndex, pause = serverIndex+1, retryInterval
		case err != nil && ctx.Err() == nil:
			return err
		case m.GetHead().Size >= serverSize:
			pause = pollInterval
		}
		if log.NextEpoch >= nextReportedEpoch {
			nextReportedEpoch = log.NextEpoch + 1
			if err := onStatus(m.getStatus(log)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Mirror) getStatus(log *contract.LogState) Status {
	audited := m.Store.GetStatus()
	return Status{
		Generation: m.Log.Generation, AuditedSize: audited.Head.Size, KeyCount: audited.KeyCount, Size: m.GetHead().Size,
		SavedSize: log.Progress.Saved.Size, PendingBytes: m.pending.byteCount, Convicted: log.Progress.Convicted,
	}
}

// CatchUp takes what the servers of log still provide, for at most timeout. Afterwards
// the pending entries agree with the saved log as far as both reach. A server's failure is only logged.
func (m *Mirror) CatchUp(ctx context.Context, remote *Remote, log *contract.LogState, timeout time.Duration) error {
	fetchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, server := range log.LatestConfiguration().Servers {
		err := m.drainServer(fetchCtx, remote, log, server)
		if errors.Is(err, errAbandoned) {
			err = m.drainServer(fetchCtx, remote, log, server)
		}
		if isSourceError(err) {
			m.options.Logger.Warn("server gave no more entries", "url", server.URL, "size", m.GetHead().Size, "error", err)
		} else if err != nil {
			return err
		}
	}
	if err := m.compareWithSaved(ctx, remote, log); !errors.Is(err, errAbandoned) {
		return err
	}
	return nil
}

func (m *Mirror) drainServer(ctx context.Context, remote *Remote, log *contract.LogState, server protocol.Endpoint) error {
	for deadline := time.Now().Add(unsavedTimeout); m.GetHead().Size < log.Progress.Saved.Size || time.Now().Before(deadline); {
		if serverSize, err := m.runRound(ctx, remote, log, server); err != nil || m.GetHead().Size >= serverSize {
			return err
		}
	}
	return nil
}

// runRound fetches one page from server and applies what log has audited. It returns the size of the server's log.
func (m *Mirror) runRound(ctx context.Context, remote *Remote, log *contract.LogState, server protocol.Endpoint) (serverSize uint64, err error) {
	needsListing := m.Store.NeedsInitialState() || (m.GetHead().Size == 0 && log.Progress.Saved.Size > maxReplayedBacklog && !log.Retired)
	if !needsListing {
		serverSize, err = m.fetchPage(remote.NewSource(ctx, server), log.Progress.Saved.Size)
	}
	if needsListing || protocol.HasCode(err, protocol.CodePruned) {
		if err := m.loadListing(ctx, remote, log); err != nil {
			return 0, err
		}
		return m.Store.Size() + 1, nil // the server may have more by now
	}
	if err != nil && !isSourceError(err) {
		return 0, err
	}
	// What is audited is applied even while the servers fail.
	if applyErr := m.applyAudited(ctx, remote, log); applyErr != nil {
		return 0, applyErr
	}
	return serverSize, err
}

func (m *Mirror) loadListing(ctx context.Context, remote *Remote, log *contract.LogState) (err error) {
	if err := remote.LoadListing(ctx, log, m.Store, nil); err != nil {
		return sourceError{err}
	}
	m.savedSize = m.Store.Size()
	m.options.Logger.Info("loaded a listing", "size", m.savedSize, "key_count", m.Store.GetStatus().KeyCount)
	m.pending, err = openPendingLog(m.pending.path, m.Store.GetStatus().Head)
	return err
}

// fetchPage appends the next entries of source, up to the first whose value is wrong.
func (m *Mirror) fetchPage(source directory.Source, savedSize uint64) (serverSize uint64, err error) {
	if m.pending.byteCount >= m.options.MaxPendingBytes {
		return 0, sourceError{fmt.Errorf("entries without a consistent verdict take %d bytes; the limit is %d", m.pending.byteCount, m.options.MaxPendingBytes)}
	}
	head := m.GetHead()
	var response protocol.EntriesResponse
	if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: head.Size, WithValues: true}, &response); err != nil {
		return 0, sourceError{err}
	}
	if len(response.Entries) == 0 {
		if head.Size < savedSize {
			return 0, sourceError{fmt.Errorf("server has no entry at index %d, which is saved", head.Size)}
		}
		return head.Size, nil
	}
	page, err := NewPage(head.Size, response)
	if err := errors.Join(err, m.Log.VerifyCheckpoint(response.Checkpoint)); err != nil {
		return 0, sourceError{err}
	}
	if page.Start != head {
		if head.Size > m.savedSize {
			return response.Checkpoint.Size, m.abandonBranch()
		}
		return 0, sourceError{fmt.Errorf("its checkpoint of size %d is not on the saved log", response.Checkpoint.Size)}
	}
	validCount := uint64(page.countValidValues())
	if validCount == 0 {
		return 0, sourceError{fmt.Errorf("value of entry %d is missing or does not match its hash", head.Size)}
	}
	if page, err = page.Slice(head.Size, head.Size+validCount); err != nil {
		return 0, sourceError{err}
	}
	return response.Checkpoint.Size, m.pending.appendPage(page)
}

// abandonBranch drops the pages that are not known to be saved, so that they are fetched again.
func (m *Mirror) abandonBranch() error {
	err := m.pending.abandonAbove(m.savedSize)
	m.savedSize = min(m.savedSize, m.GetHead().Size)
	return cmp.Or[error](err, sourceError{errAbandoned})
}

// compareWithSaved raises savedSize, or abandons the pending entries that the saved log of log contradicts.
func (m *Mirror) compareWithSaved(ctx context.Context, remote *Remote, log *contract.LogState) error {
	size := min(m.GetHead().Size, log.Progress.Saved.Size)
	if size <= m.savedSize {
		return nil
	}
	var head protocol.TreeHead
	if err := m.pending.visitRange(size-1, size, func(page *Page) error { head = page.End; return nil }); err != nil {
		return err
	}
	switch isSaved, err := remote.isSaved(ctx, log, head); {
	case err != nil:
		return sourceError{err}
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
	if size <= m.Store.Size() {
		return nil
	}
	err := m.pending.visitRange(m.Store.Size(), size, func(page *Page) error {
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
	return errors.Join(m.pending.deleteBelow(size), m.Store.Prune(size-min(size, m.options.RetainedEntries)), m.deletePredecessors())
}
