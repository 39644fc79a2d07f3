package cheat

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/deployment"
	"github.com/tallyrod/tallyrod/internal/node"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// logRoutes give out the content of the log.
var logRoutes = []string{protocol.RouteEntries, protocol.RouteRecords}

// commitmentFaults keep a server's commitments from the ledger and from the aggregators that would relay them.
var commitmentFaults = node.Faults{
	BlockedInboundRoutes:  []string{protocol.RouteCommitment},
	BlockedOutboundRoutes: []string{protocol.RouteSubmit},
}

// prepareWithholding withholds the log or the commitments for the rest of the
// run. The cheat is exposed by the overdue reports for a later session's epoch.
func prepareWithholding(ctx context.Context, t *trial) (action, error) {
	faults := commitmentFaults
	if t.cheat.Kind == scenario.CheatWithholdLog {
		faults = node.Faults{BlockedInboundRoutes: logRoutes}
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
				_ = t.submitCommitment(ctx, epoch, old, proof) // the next height repeats it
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

func (t *trial) submitCommitment(ctx context.Context, epoch uint64, checkpoint protocol.Checkpoint, proof protocol.RangeProof) error {
	commitment := t.provider.log.SignCommitment(t.ledgerID, epoch, checkpoint, t.provider.signingKey)
	return t.submitTransaction(ctx, t.provider.signingKey, protocol.Transaction{Commitment: &protocol.ProvenCommitment{Commitment: commitment, Proof: proof}})
}

// commitBranch submits a commitment to a branch at each height until a block
// has one. The cheat then stops, so that only the audit carries it further.
func (t *trial) commitBranch(ctx context.Context, getBranch func() (*branch, error)) error {
	t.cheatTime = time.Now()
	var lastErr error
	err := t.monitor.runAtEachHeight(ctx, func(view ledgerView) bool {
		if view.findTransaction(t.showsOwnCheckpoint) != nil {
			t.epoch = t.genesis.Ledger.EpochAt(view.height)
			return true
		}
		branch, err := getBranch()
		if err == nil {
			err = t.submitBranchCommitment(ctx, branch, view)
		}
		lastErr = err
		return false
	})
	if err != nil {
		return fmt.Errorf("no block took the commitment: %w", errors.Join(lastErr, err))
	}
	return nil
}

// submitBranchCommitment proves the branch against the tip's commitment and against the honest one that may be included first.
func (t *trial) submitBranchCommitment(ctx context.Context, branch *branch, view ledgerView) error {
	var pending protocol.Commitment
	if err := t.provider.callServers(ctx, protocol.RouteCommitment, new(emptyMessage), &pending); err != nil {
		return err
	}
	tick, err := branch.appendTick(ctx, newRandomHash())
	if err != nil {
		return err
	}
	cuts := protocol.ViewList{Sizes: []uint64{view.audit.LatestCommitment().Size, pending.Checkpoint.Size}}
	proof, err := branch.prove(ctx, tick.checkpoint.Size, cuts)
	if err != nil {
		return err
	}
	return t.submitCommitment(ctx, t.genesis.Ledger.EpochAt(view.height), tick.checkpoint, proof)
}

// prepareEquivocateCommitment commits to a branch that left the log before the ledger's latest commitment.
func prepareEquivocateCommitment(ctx context.Context, t *trial) (action, error) {
	key := t.getOwnKey(0)
	private, err := t.forkLog(ctx, key)
	if err != nil {
		return nil, err
	}
	private.appendPadding()
	if _, err := t.provider.fetchReceipt(ctx, newRandomHash(), key); err != nil {
		return nil, err
	}
	_, err = t.monitor.waitUntil(ctx, func(view ledgerView) bool { return view.audit.LatestCommitment().Size > private.baseSize })
	return func(ctx context.Context) error {
		return t.commitBranch(ctx, func() (*branch, error) { return private, nil })
	}, err
}

// prepareLosingBranchCommitment commits to a branch that extends the ledger's
// latest commitment, so the contract accepts it, in a block that a fork orphans.
func prepareLosingBranchCommitment(_ context.Context, t *trial) (action, error) {
	key := t.getOwnKey(0)
	return func(ctx context.Context) error {
		if err := t.commitBranch(ctx, func() (*branch, error) { return t.forkLog(ctx, key) }); err != nil {
			return err
		}
		// The real log diverges from the branch with its next entry.
		_, err := t.provider.fetchReceipt(ctx, newRandomHash(), key)
		return err
	}, nil
}

// prepareInvalidStateRoot takes over one server and makes it the aggregators'
// only source of entries. It continues each one's log with a tick whose state root is wrong.
func prepareInvalidStateRoot(ctx context.Context, t *trial) (action, error) {
	replacement, err := t.replaceFollower(ctx)
	if err != nil {
		return nil, err
	}
	server := replacement.server
	source := &invalidEntrySource{trial: t, released: make(chan struct{}), served: make(chan struct{}), responses: map[uint64]*protocol.EntriesResponse{}}
	handleWire(server, protocol.RouteEntries, source.answerEntries)
	refuseRoutes(server, protocol.RouteRead, protocol.RouteWrite, protocol.RouteCommitment, protocol.RouteProof, protocol.RouteRecords, protocol.RouteHolder)
	t.startServer(server, replacement.restartNode)
	return func(ctx context.Context) error {
		close(source.released)
		select {
		case <-source.served:
			t.cheatTime = time.Now()
			return nil
		case <-ctx.Done():
			return fmt.Errorf("no aggregator asked for entries: %w", context.Cause(ctx))
		}
	}, t.addFaultsUntilScored(ctx, deployment.RoleServer, node.Faults{BlockedInboundRoutes: logRoutes})
}

type invalidEntrySource struct {
	*trial
	// released is closed when the cheat starts, and served at the first answer.
	released, served chan struct{}
	mutex            sync.Mutex
	// responses has one invalid continuation for each requested start.
	responses map[uint64]*protocol.EntriesResponse
}

func (s *invalidEntrySource) answerEntries(ctx context.Context, request *protocol.EntriesRequest) (wire.Message, error) {
	const maxContinuations = 16
	select {
	case <-s.released:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if response := s.responses[request.Start]; response != nil {
		return response, nil
	}
	if len(s.responses) == maxContinuations || request.Start == 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "no entries from start %d", request.Start)
	}
	invalid := newBranch(s.provider, request.Start, state{root: newRandomHash()}, s.recordCheckpoint)
	tick, err := invalid.appendTick(ctx, protocol.Hash{})
	if err != nil {
		return nil, err
	}
	response := &protocol.EntriesResponse{Checkpoint: tick.checkpoint, Entries: []protocol.Bytes{wire.Encode(&tick.Entry)}}
	if response.Proof, err = invalid.prove(ctx, tick.checkpoint.Size, protocol.ViewList{}, tick.Index); err != nil {
		return nil, err
	}
	if s.responses[request.Start] = response; len(s.responses) == 1 {
		close(s.served)
	}
	return response, nil
}
