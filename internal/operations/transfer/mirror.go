package transfer

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// ExportMirror is Export for every valid write that a mirror holds. It needs no network, so it
// cannot tell which of the last writes were saved after the mirror stopped, and omits none, except
// with AllowIncomplete those that may follow a withheld deletion or owner policy.
func ExportMirror(ctx context.Context, source *mirror.Mirror, options ExportOptions) (*Manifest, error) {
	if source.GetHead().Size == 0 && source.Store.GetStatus().KeyCount == 0 {
		return nil, fmt.Errorf("the mirror has not loaded generation %d yet", source.Log.Generation)
	}
	if err := source.CheckComplete(); err != nil && !options.AllowIncomplete {
		return nil, err
	}
	trustedSize, err := source.FindTrustedSize()
	if err != nil && !options.AllowIncomplete {
		return nil, err
	}
	return runExport(ctx, options, func(_ string, write func(State) error) error {
		overlay, head := source.NewOverlay(), source.Store.GetStatus().Head
		if err := source.VisitPending(0, trustedSize, func(page *follow.Page) error {
			head = page.End
			return overlay.ApplyPage(page, func(uint64, *protocol.Write, string) {})
		}); err != nil {
			return err
		}
		root, err := overlay.ComputeRoot()
		if err != nil {
			return err
		}
		state := State{Log: source.Log.ID, Head: head, StateRoot: root, AsOf: source.GetAsOf(), VisitRecords: overlay.VisitRecords}
		if options.AllowIncomplete {
			if err := state.omitMissingValues(overlay, options.OnOmit); err != nil {
				return err
			}
		}
		return write(state)
	})
}

// omitMissingValues removes the records whose values overlay lacks. A tombstone in their place would make a restore delete keys that are live.
func (s *State) omitMissingValues(overlay *mirror.Overlay, onOmit func(key string)) error {
	missing, err := overlay.ListMissingValues()
	if err != nil || len(missing) == 0 {
		return err
	}
	omittedKeys := map[string]bool{}
	for _, record := range missing {
		if omittedKeys[record.Key] = true; onOmit != nil {
			onOmit(record.Key)
		}
	}
	s.AsOf, s.OmittedCount = time.Time{}, int64(len(missing))
	s.VisitRecords = func(withValues bool, visit func(*protocol.RecordsResponse) error) error {
		return overlay.VisitRecordsExcept(omittedKeys, withValues, visit)
	}
	return nil
}
