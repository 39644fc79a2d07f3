package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/owner"
	"github.com/tallyrod/tallyrod/protocol"
)

// inclusionBlocks is how many blocks ahead a configuration's first epoch is chosen.
const inclusionBlocks = 4

func (m *migration) withLedgerTimeout(ctx context.Context, transactionName string) (context.Context, context.CancelFunc) {
	timeout := rpc.GetFinalityTimeout(m.remote.Genesis)
	return context.WithTimeoutCause(ctx, timeout,
		fmt.Errorf("the %s was not final within %s, but may still become so; run the command again to resume", transactionName, timeout))
}

// waitForRules returns once the contract accepts a successor with a write nonce.
func (m *migration) waitForRules(ctx context.Context) error {
	if m.remote.GetFinalState().LatestLog().HasRulesVersion(3) {
		return nil
	}
	m.OnStep("waiting for the validators to activate rules version 3")
	ctx, cancel := context.WithTimeoutCause(ctx, rpc.GetFinalityTimeout(m.remote.Genesis),
		errors.New("a successor log needs rules version 3, which is not active; upgrade all validators, and run the command again"))
	defer cancel()
	_, err := m.remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool { return view.Final.LatestLog().HasRulesVersion(3) })
	return err
}

// retireLog returns the log's state once its saved head is final for good.
func (m *migration) retireLog(ctx context.Context, id protocol.Hash) (*contract.LogState, error) {
	ctx, cancel := m.withLedgerTimeout(ctx, "retirement")
	defer cancel()
	final, err := m.remote.Post(ctx, m.OwnerKey, id,
		func(state *contract.State) bool { return state.LatestLog().ID != id || state.LatestLog().Retired },
		func(*mirror.LedgerView) protocol.Transaction { return m.retirement })
	if err != nil {
		return nil, err
	}
	if log := final.LatestLog(); log.ID != id {
		return nil, fmt.Errorf("another migration has registered log %s", log.ID)
	}
	return final.LatestLog(), nil
}

// waitForVerdicts returns once the epochs of log through lastEpoch are decided, if the successor takes over any of its
// aggregators. Each audits one log, so those epochs would otherwise get no verdict. After a timeout it names the undecided ones.
func (m *migration) waitForVerdicts(ctx context.Context, log *contract.LogState, lastEpoch uint64) error {
	isReused := func(member protocol.Endpoint) bool {
		return slices.ContainsFunc(m.successor.Nodes, func(n *deployment.Node) bool { return n.Endpoint.URL == member.URL || n.PublicKey == member.PublicKey })
	}
	if m.WithoutAggregators || !slices.ContainsFunc(slices.Concat(log.ConfigurationAt(lastEpoch).AggregatorGroups...), isReused) {
		return nil
	}
	m.OnStep(fmt.Sprintf("waiting for the verdict of epoch %d; keep the old nodes running", lastEpoch))
	waitCtx, cancel := context.WithTimeout(ctx, 2*rpc.GetFinalityTimeout(m.remote.Genesis))
	defer cancel()
	_, err := m.remote.WaitUntil(waitCtx, func(view *mirror.LedgerView) bool {
		log = cmp.Or(view.Final.FindLog(log.ID), log)
		return log.NextEpoch > lastEpoch || log.Progress.Convicted
	})
	if err != nil && ctx.Err() == nil {
		m.Mirror.Logger.Warn("epochs of the old log are undecided, and get no verdict once its aggregators move", "first_epoch", log.NextEpoch, "last_epoch", lastEpoch)
	}
	return context.Cause(ctx)
}

// ErrReusedKey means that an earlier log had the successor's signing key, which may have leaked.
var ErrReusedKey = errors.New("expected a new key")

// CheckSigningKey refuses the key of every log before the latest one, which may be the successor itself.
func CheckSigningKey(ctx context.Context, remote *mirror.Remote, key protocol.PublicKey) error {
	latest := remote.GetFinalState().LatestLog()
	for sequence := range latest.Configurations[0].Sequence {
		configuration, err := remote.FetchConfiguration(ctx, sequence)
		if err != nil || configuration.Descriptor == latest.Descriptor() {
			return err
		} else if configuration.Descriptor.ServerKey == key {
			return fmt.Errorf("signing_key %s is the key of generation %d; %w", key, configuration.Descriptor.Generation, ErrReusedKey)
		}
	}
	return nil
}

// registerSuccessor returns once the ledger has descriptor in a final block.
func (m *migration) registerSuccessor(ctx context.Context, descriptor protocol.LogDescriptor) (err error) {
	ctx, cancel := m.withLedgerTimeout(ctx, "registration")
	defer cancel()
	id, configuration := descriptor.ComputeID(), m.successor.BuildLogConfiguration()
	latest := m.remote.GetFinalState().LatestLog()
	configuration.Descriptor, configuration.Sequence = descriptor, latest.LatestConfiguration().Sequence+1
	var approvals []protocol.Approval
	if latest.Descriptor().Generation < descriptor.Generation {
		if approvals, err = m.collectApprovals(owner.Request{Configuration: &configuration}); err != nil {
			return fmt.Errorf("the log is retired, and its successor is prepared: %w", err)
		}
	}
	final, err := m.remote.Post(ctx, m.OwnerKey, id,
		func(state *contract.State) bool {
			return state.LatestLog().Descriptor().Generation >= descriptor.Generation
		},
		func(view *mirror.LedgerView) protocol.Transaction {
			next := configuration
			next.Sequence = view.Tip.LatestLog().LatestConfiguration().Sequence + 1
			next.FirstEpoch = m.remote.Genesis.Ledger.OpenEpochAt(view.TipHeight + inclusionBlocks)
			return protocol.Transaction{Configure: &next, Approvals: approvals}
		})
	if err == nil && final.LatestLog().ID != id {
		return fmt.Errorf("another migration has registered log %s", final.LatestLog().ID)
	}
	return err
}
