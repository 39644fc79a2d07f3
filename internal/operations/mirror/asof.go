package mirror

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// The store's metadata is a time in Unix milliseconds and then, since the third release, the size and the root of a savedMark.
const (
	markTimeBytes = 8
	markBytes     = markTimeBytes + 8 + len(protocol.Hash{})
)

// savedMark says that saved includes every write that was saved before asOf.
type savedMark struct {
	asOf  time.Time
	saved protocol.TreeHead
}

func (c *logCopy) getMark() (mark savedMark) {
	metadata := c.Store.GetStatus().Metadata
	if len(metadata) >= markTimeBytes {
		mark.asOf = time.UnixMilli(int64(binary.BigEndian.Uint64(metadata))).UTC()
	}
	if len(metadata) == markBytes {
		mark.saved = protocol.TreeHead{Size: binary.BigEndian.Uint64(metadata[markTimeBytes:]), Root: protocol.Hash(metadata[markTimeBytes+8:])}
	}
	return mark
}

// storeMark does nothing unless the copy has the saved head of mark, and mark is later than the stored one.
func (c *logCopy) storeMark(mark savedMark) error {
	if c.savedSize < mark.saved.Size || c.Store.NeedsInitialState() || !mark.asOf.After(c.getMark().asOf) {
		return nil
	}
	metadata := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(mark.asOf.UnixMilli())), mark.saved.Size)
	return c.Store.SaveMetadata(directory.Commit{Metadata: append(metadata, mark.saved.Root[:]...), Sync: true})
}

// restoreSavedSize sets savedSize from the stored mark, if the pending pages still lead to its head.
func (c *logCopy) restoreSavedSize() error {
	saved := c.getMark().saved
	if c.savedSize = c.Store.Size(); saved.Size <= c.savedSize {
		return nil
	}
	return c.pending.visitRange(saved.Size-1, saved.Size, func(page *follow.Page) error {
		if page.End == saved {
			c.savedSize = saved.Size
		}
		return nil
	})
}

// GetAsOf returns a time before which the mirror holds every saved write, or zero if it knows none.
func (m *Mirror) GetAsOf() time.Time {
	if mark := m.getMark(); m.savedSize >= mark.saved.Size && (mark.saved.Size > 0 || !m.hasGap()) {
		return mark.asOf
	}
	return time.Time{}
}

func (m *Mirror) hasGap() bool {
	return slices.ContainsFunc(m.pending.orphans, func(file pageFile) bool {
		return filepath.Ext(file.path) == pageExtension && file.start > m.GetHead().Size
	})
}

// ErrIncomplete means that the mirror has lost entries that it had, or has never caught up.
var ErrIncomplete = errors.New("the mirror lacks saved entries")

// CheckComplete returns ErrIncomplete if a page file is missing, or the first copy was not finished.
func (m *Mirror) CheckComplete() error {
	if m.savedSize < m.getMark().saved.Size || m.hasGap() {
		return fmt.Errorf("%w: %s has none from index %d on", ErrIncomplete, m.pending.path, m.GetHead().Size)
	}
	return m.checkTarget()
}

// fetchSavedMark returns a mark of the latest log. It reads the clock before it asks the validators, because
// a block's own time is no lower bound: the slots lead the clock after a clock step, and an update may be old.
func (r *Remote) fetchSavedMark(ctx context.Context, getFinalHeader func(context.Context) (protocol.Header, error)) (*contract.LogState, savedMark, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	start := time.Now()
	header, err := getFinalHeader(ctx)
	if err != nil {
		return nil, savedMark{}, err
	}
	view, err := r.WaitUntil(ctx, func(view *LedgerView) bool { return view.FinalHeight >= header.Height })
	if err != nil {
		return nil, savedMark{}, err
	}
	log := view.Final.LatestLog()
	return log, savedMark{r.Genesis.GetFinalBlockTime(&header, start), log.Progress.Saved}, nil
}

// advanceAsOf stores a new mark if the mirror has the latest log up to its saved head. It returns only a local fault.
func (f *fetcher) advanceAsOf(ctx context.Context, getFinalHeader func(context.Context) (protocol.Header, error)) error {
	log, mark, _ := f.remote.fetchSavedMark(ctx, getFinalHeader) // The mirror's age shows a failure.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if log == nil || log.ID != f.Log.ID || f.isLoading {
		return nil
	}
	if err := f.compareWithSaved(ctx, f.remote, log); err != nil && !follow.IsSourceError(err) {
		return err
	}
	return f.storeMark(mark)
}
