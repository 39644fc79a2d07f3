package migration

import (
	"context"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/protocol"
)

// inclusionBlocks is how many blocks ahead a configuration's first epoch is chosen.
const inclusionBlocks = 4

func (m *migration) withLedgerTimeout(ctx context.Context, transactionName string) (context.Context, context.CancelFunc) {
	timeout := rpc.GetFinalityTimeout(m.remote.Genesis)
	return context.WithTimeoutCause(ctx, timeout,
		fmt.Errorf("the %s was not final within %s, but may still become so; run the command again to resume", transactionName, timeout))
}

// retireLog returns the log's state once its saved head is final for good.
func (m *migration) retireLog(ctx context.Context, id protocol.Hash) (*contract.LogState, error) {
	ctx, cancel := m.withLedgerTimeout(ctx, "retirement")
	defer cancel()
	final, err := m.remote.Post(ctx, m.OwnerKey, id,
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
	ctx, cancel := m.withLedgerTimeout(ctx, "registration")
	defer cancel()
	id, configuration := descriptor.ComputeID(), m.successor.BuildLogConfiguration()
	configuration.Descriptor = descriptor
	final, err := m.remote.Post(ctx, m.OwnerKey, id,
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
