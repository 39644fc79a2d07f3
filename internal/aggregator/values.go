package aggregator

import (
	"context"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// handleValues signs the views of query whose unsaved writes a migration could take from this node, with their values.
func (a *aggregator) handleValues(_ context.Context, query *protocol.ValueQuery) (wire.Message, error) {
	state, ledger := a.cosigning.Load(), a.ledgerView.Load()
	if state.err != nil {
		return nil, state.err
	} else if ledger == nil {
		return nil, errNoLedger
	}
	views := slices.DeleteFunc(query.Views, func(view protocol.TreeHead) bool {
		if view.Size == 0 || view.Size > state.getCosignedSize() {
			return true
		}
		if head, err := a.log.HeadAt(view.Size); err != nil || head != view {
			return true
		}
		return false
	})
	if len(views) == 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "no view is among the %d cosigned entries of this aggregator", state.getCosignedSize())
	}
	return new(state.membership.SignValues(views, a.node.Key)), nil
}
