package aggregator

import (
	"context"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// handleValues signs the views of query whose unsaved writes a migration could take from this node, with their values.
func (a *aggregator) handleValues(_ context.Context, query *protocol.ValueQuery) (wire.Message, error) {
	// The values are read before the state, so that none counts which arrived after a retirement.
	values := a.log.values.GetStatus()
	state, ledger := a.cosigning.Load(), a.ledgerView.Load()
	if state.err != nil {
		return nil, state.err
	} else if ledger == nil {
		return nil, errNoLedger
	}
	hasUnsavedJournal, size := values.FirstIndex <= ledger.final.Progress.Saved.Size, uint64(0)
	views := slices.DeleteFunc(query.Views, func(view protocol.TreeHead) bool {
		if view.Size == 0 || view.Size > min(values.Size, state.getCosignedSize()) || (!hasUnsavedJournal && !values.HasState(view.Size)) {
			return true
		}
		if head, err := a.log.HeadAt(view.Size); err != nil || head != view {
			return true
		}
		size = max(size, view.Size)
		return false
	})
	if len(views) == 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "no view is among the %d cosigned entries of this aggregator and the %d with values", state.getCosignedSize(), values.Size)
	}
	if err := a.log.values.SyncThrough(size); err != nil {
		a.stop(err)
		return nil, errStopped
	}
	return new(state.membership.SignValues(views, a.node.Key)), nil
}
