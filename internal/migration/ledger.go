package migration

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/mirror"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	submitTimeout = 2 * time.Second
	// inclusionBlocks is how many blocks ahead a configuration's first epoch is chosen.
	inclusionBlocks = 4
)

// post submits the owner's transaction to log at every tip that lacks it, and
// returns the first final state that isApplied accepts. It outlasts forks and outages.
func (m *migration) post(ctx context.Context, log protocol.Hash, isApplied func(*contract.State) bool,
	build func(*mirror.LedgerView) protocol.Transaction,
) (*contract.State, error) {
	reconciler := poster.NewReconciler(m.remote.Genesis.ID(), log, m.OwnerKey)
	view, err := m.remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool {
		var missing []protocol.Transaction
		if !isApplied(view.Tip) {
			missing = append(missing, build(view))
		}
		for _, transaction := range reconciler.Reconcile(view.TipHeight, view.FinalHeight, missing) {
			submitCtx, cancel := context.WithTimeout(ctx, submitTimeout)
			if err := m.remote.Ledger.Submit(submitCtx, transaction); err != nil {
				m.Mirror.Logger.Warn("the ledger did not accept the transaction; retrying", "error", err)
			}
			cancel()
		}
		return isApplied(view.Final)
	})
	if err != nil {
		return nil, err
	}
	return view.Final, nil
}

// retireLog returns the log's state once its saved head is final for good.
func (m *migration) retireLog(ctx context.Context, id protocol.Hash) (*contract.LogState, error) {
	final, err := m.post(ctx, id,
		func(state *contract.State) bool { return state.LatestLog().ID != id || state.LatestLog().Retired },
		func(*mirror.LedgerView) protocol.Transaction {
			return protocol.Transaction{Retire: new(protocol.Retirement)}
		})
	if err != nil {
		return nil, err
	}
	if log := final.LatestLog(); log.ID != id {
		return nil, fmt.Errorf("another migration has registered log %s", log.ID)
	}
	return final.LatestLog(), nil
}

// registerSuccessor returns once the ledger has descriptor in a final block.
func (m *migration) registerSuccessor(ctx context.Context, descriptor protocol.LogDescriptor) error {
	id, configuration := descriptor.ComputeID(), m.successor.BuildLogConfiguration()
	configuration.Descriptor = descriptor
	final, err := m.post(ctx, id,
		func(state *contract.State) bool {
			return state.LatestLog().Descriptor().Generation >= descriptor.Generation
		},
		func(view *mirror.LedgerView) protocol.Transaction {
			next := configuration
			next.Sequence = view.Tip.LatestLog().LatestConfiguration().Sequence + 1
			next.FirstEpoch = m.remote.Genesis.Ledger.OpenEpochAt(view.TipHeight + inclusionBlocks)
			return protocol.Transaction{Configure: &next}
		})
	if err == nil && final.LatestLog().ID != id {
		return fmt.Errorf("another migration has registered log %s", final.LatestLog().ID)
	}
	return err
}
