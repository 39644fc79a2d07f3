package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/store/follow"
)

// unsavedTimeout bounds how long CatchUp with limitsUnsaved takes unsaved entries, of which a server can sign any number.
const unsavedTimeout = time.Minute

// CatchUp fetches the entries of log up to size with their values, as far as the nodes provide both. GetHead shows
// where it stopped. Afterwards the pending entries agree with the saved log as far as both reach.
func (m *Mirror) CatchUp(ctx context.Context, remote *Remote, log *contract.LogState, size uint64, limitsUnsaved bool) error {
	if m.Store.NeedsInitialState() {
		return nil
	}
	if err := m.fetchEntries(ctx, remote, log, log.Progress.Saved.Size, true); err != nil {
		return err
	}
	if m.GetHead().Size >= log.Progress.Saved.Size {
		if err := m.fetchUnsaved(ctx, remote, log, size, limitsUnsaved); err != nil {
			return err
		}
	}
	if err := m.applyAudited(ctx, remote, log); !errors.Is(err, errAbandoned) {
		return err
	}
	return nil
}

func (m *Mirror) fetchUnsaved(ctx context.Context, remote *Remote, log *contract.LogState, size uint64, isLimited bool) error {
	if isLimited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, unsavedTimeout, follow.SourceErrorf("the unsaved entries took over %s", unsavedTimeout))
		defer cancel()
	}
	return m.fetchEntries(ctx, remote, log, size, isLimited)
}

// fetchEntries returns only a local fault or the end of ctx.
func (m *Mirror) fetchEntries(ctx context.Context, remote *Remote, log *contract.LogState, size uint64, hasAlternative bool) error {
	var applyTime time.Time
	err := Failover{Network: remote.NewNetwork(log.ID, m.options.Logger), HasAlternative: hasAlternative}.Run(ctx, func(source *PacedSource) error {
		for m.GetHead().Size < size {
			if time.Since(applyTime) > retryInterval || m.pending.byteCount >= m.options.MaxPendingBytes {
				if err := m.applyAudited(ctx, remote, log); err != nil && !follow.IsSourceError(err) {
					return err
				}
				applyTime = time.Now()
			}
			page, err := m.fetchPage(source.Source)
			if err != nil {
				return err
			} else if page == nil {
				return follow.SourceErrorf("source has no entry with a value at index %d", m.GetHead().Size)
			}
			source.AddPage(page)
		}
		return nil
	})
	if follow.IsSourceError(err) {
		m.options.Logger.Warn("no node provided the next entry with its value", "index", m.GetHead().Size, "size", size, "error", err)
		return nil
	}
	return err
}
