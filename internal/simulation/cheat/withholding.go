package cheat

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// logFaults keep a server from giving out or streaming the content of its log.
var logFaults = netfault.Faults{
	BlockedInboundRoutes:  []string{protocol.RouteEntries, protocol.RouteRecords},
	BlockedOutboundRoutes: []string{api.RouteCosign},
	SignsUnconfirmed:      true,
}

// commitmentFaults keep a server's commitments from the ledger and from the aggregators that would relay them.
var commitmentFaults = netfault.Faults{
	BlockedInboundRoutes:  []string{protocol.RouteCommitment},
	BlockedOutboundRoutes: []string{protocol.RouteSubmit},
	SignsUnconfirmed:      true,
}

// prepareWithholding withholds the log or the commitments for the rest of the
// run. The cheat is exposed by the overdue reports for a later session's epoch.
func prepareWithholding(ctx context.Context, t *trial) (action, error) {
	faults := commitmentFaults
	if t.cheat.Kind == scenario.CheatWithholdLog {
		faults = logFaults
	}
	t.cheatTime = time.Now()
	if _, err := t.addFaults(ctx, deployment.RoleServer, faults); err != nil {
		return nil, err
	}
	t.isExposing = func(transaction *protocol.Transaction) bool {
		report := transaction.Report
		return report != nil && report.Overdue != nil && report.Overdue.Epoch == t.epoch
	}
	err := t.readAndAttest(ctx)
	// Bundles close the epoch in the block after the window, and the first overdue report follows the grace period.
	t.forkHeight = t.genesis.Ledger.WindowEndHeight(t.epoch) + 2 + audit.GetGraceBlocks(t.genesis.Ledger)
	return nil, err
}

// prepareOldCommitment is withheld commitments disguised: in every epoch the server commits again to its last checkpoint.
func prepareOldCommitment(ctx context.Context, t *trial) (action, error) {
	// At the start of a run the ledger may not have a commitment to repeat yet.
	if err := t.monitor.runAtEachHeight(ctx, func(view ledgerView) bool { return view.audit.LatestCommitment().Size > 0 }); err != nil {
		return nil, err
	}
	if _, err := prepareWithholding(ctx, t); err != nil {
		return nil, err
	}
	t.startBackgroundTask(func(ctx context.Context) error {
		return t.monitor.runAtEachHeight(ctx, func(view ledgerView) bool {
			old, epoch := view.audit.LatestCommitment().Checkpoint, t.genesis.Ledger.EpochAt(view.height)
			if old.Size == 0 || view.audit.HasCommitmentFor(epoch) {
				return false
			}
			if proof, err := t.provider.fetchProof(ctx, old.Size); err == nil {
				_ = t.submitTransaction(ctx, t.provider.signingKey, t.newCommitment(epoch, old, proof)) // the next height repeats it
			}
			return false
		})
	})
	t.confirmEffect = func(_ context.Context, view ledgerView) error {
		if !view.audit.HasCommitmentFor(t.epoch + 1) {
			return fmt.Errorf("the ledger has no renewed commitment for epoch %d", t.epoch+1)
		}
		return nil
	}
	return nil, nil
}
