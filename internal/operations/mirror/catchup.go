package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory/follow"
)

// unsavedTimeout bounds how long CatchUp takes unsaved entries, of which a server can sign any number.
const unsavedTimeout = time.Minute

// CatchUp fetches the entries of log up to size with their values, as far as the nodes provide both. GetHead shows
// where it stopped. Afterwards the pending entries agree with the saved log as far as both reach.
func (m *Mirror) CatchUp(ctx context.Context, remote *Remote, log *contract.LogState, size uint64) error {
	if m.Store.NeedsInitialState() {
		return nil
	}
	if err := m.fetchEntries(ctx, remote, log, log.Progress.Saved.Size); err != nil {
		return err
	}
	if m.GetHead().Size >= log.Progress.Saved.Size {
		unsavedCtx, cancel := context.WithTimeoutCause(ctx, unsavedTimeout, follow.SourceErrorf("the unsaved entries took over %s", unsavedTimeout))
		defer cancel()
		if err := m.fetchEntries(unsavedCtx, remote, log, size); err != nil {
			return err
		}
	}
	if err := m.applyAudited(ctx, remote, log); !errors.Is(err, errAbandoned) {
		return err
	}
	return nil
}

// fetchEntries returns only a local fault or the end of ctx.
func (m *Mirror) fetchEntries(ctx context.Context, remote *Remote, log *contract.LogState, size uint64) error {
	var applyTime time.Time
	err := Failover{Network: remote.NewNetwork(log.ID, m.options.Logger), HasAlternative: true}.Run(ctx, func(source *PacedSource) error {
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
		return nil
	}
	return err
}
