package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/logconfig"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const submitTimeout = 2 * time.Second

// ledgerView is the audit of this log as of one update.
type ledgerView struct {
	tipHeight, finalHeight uint64
	tip, final             *contract.LogState
	// isSuperseded says that the tip has a later generation.
	isSuperseded bool
	// provenFinal is the encoded final state with its proof, or nil at height 0.
	provenFinal *api.FinalState
}

// checkRetirement refuses a write that could never be saved, and a read that the
// successor log may have outdated. CodeUnavailable makes clients look for the successor.
func (l *ledgerFollower) checkRetirement(isWrite bool) error {
	if view := l.view.Load(); view != nil && (view.isSuperseded || (isWrite && view.tip.Retired)) {
		return errRetired
	}
	return nil
}

var errRetired = protocol.Errorf(protocol.CodeUnavailable, "the directory owner has retired this log; clients move to its successor")

// ledgerFollower follows the ledger on every replica, and posts on the leader.
type ledgerFollower struct {
	replica   *replica
	client    *rpc.Client
	takeovers *logconfig.Takeovers
	ledgerID  protocol.Hash
	// initial is the log's configuration at the start of the process.
	initial *protocol.LogConfiguration
	// view is nil until the ledger has answered.
	view atomic.Pointer[ledgerView]
	// served is the latest answer to RouteCommitment.
	served        atomic.Pointer[protocol.Commitment]
	relayedEpochs relayedEpochs
	// storedConfigurations are the final configurations at the start of the process.
	storedConfigurations []protocol.LogConfiguration

	// Only run uses the remaining fields.
	configurations *logconfig.Cache
	committer      *sequencing.Committer
	tasks          sync.WaitGroup
}

func newLedgerFollower(r *replica, client *rpc.Client, configurations *logconfig.Cache) *ledgerFollower {
	ledgerID := r.node.Genesis.ID()
	return &ledgerFollower{
		replica: r, client: client, ledgerID: ledgerID, configurations: configurations, initial: &configurations.ListConfigurations()[0],
		storedConfigurations: configurations.ListConfigurations(), committer: sequencing.NewCommitter(r.node.Genesis, r.log, r.signingKey),
		takeovers: logconfig.NewTakeovers(r.node, client, configurations.ListConfigurations()),
	}
}

func (l *ledgerFollower) run(ctx context.Context) error {
	defer l.tasks.Wait()
	l.takeovers.GetStoredPolicySequence = l.replica.getStoredPolicySequence
	l.tasks.Go(func() { _ = l.takeovers.Run(ctx) })
	l.tasks.Go(func() { l.replica.storeOwnerPolicies(ctx) })
	_ = l.client.FollowStates(ctx, func(update rpc.Update) { // It returns when ctx ends.
		if err := l.handleUpdate(ctx, update); err != nil {
			l.replica.node.Logger.Error("cannot process a ledger update", "height", update.Tip.Header.Height, "error", err)
		}
	})
	return nil
}

func (l *ledgerFollower) handleUpdate(ctx context.Context, update rpc.Update) error {
	r := l.replica
	tip, tipErr := contract.DecodeState(update.Tip.State)
	final, finalErr := contract.DecodeState(update.Final.State)
	if err := errors.Join(tipErr, finalErr); err != nil {
		return err
	}
	view := &ledgerView{update.Tip.Header.Height, update.Final.Header.Height, tip.FindLog(r.log.ID), final.FindLog(r.log.ID), tip.LatestLog().ID != r.log.ID, update.GetProvenFinal()}
	if view.tip == nil || view.final == nil {
		return nil
	}
	active := view.final.ListActiveConfigurations(r.node.Genesis.Ledger, view.finalHeight)
	l.takeovers.SetFinalState(view.provenFinal, active, view.final.GetOwnerPolicy())
	r.setConfigurations(active, view.final.ListConfigurations()...)
	r.relay.SetConfiguration(view.final.FindAcknowledgingConfiguration(r.node.Genesis.Ledger, view.tipHeight, view.finalHeight))
	r.relay.SetFinalSequence(view.final.LatestConfiguration().Sequence)
	r.updateStoredLog(view)
	var postsCommitments bool
	r.sequencer.update(func(core *sequencingCore, _ time.Duration) { postsCommitments = core.SetLedger(view.tip) })
	r.confirmer.update(func(core *cosigningCore, _ time.Duration) { core.SetLedger(view.tip, view.final) })
	if l.view.Store(view); !postsCommitments || r.confirmer.getCheckpoint().Size == 0 {
		return l.configurations.Update(view.final)
	}
	return errors.Join(l.post(ctx, view), l.configurations.Update(view.final))
}

// setConfigurations takes the final configurations from the one that cosigns on. The nodes of others only get reserved capacity.
func (r *replica) setConfigurations(active []protocol.LogConfiguration, others ...protocol.LogConfiguration) {
	r.stager.setConfiguration(&active[0])
	r.node.ReserveCapacity(slices.Concat([]protocol.LogConfiguration{{Servers: *r.edges.Load()}}, active, others)...)
	r.confirmer.update(func(core *cosigningCore, _ time.Duration) { core.SetConfigurations(active) })
}

// post submits the commitment and the cross-checks that the tip lacks.
func (l *ledgerFollower) post(ctx context.Context, view *ledgerView) error {
	r, previousCount := l.replica, l.committer.SignedCount
	transactions, err := l.committer.Reconcile(sequencing.Tip{State: view.tip, Height: view.tipHeight}, view.finalHeight, r.confirmer.getCheckpoint(), r.readAuditedNode)
	if err != nil {
		return err
	}
	r.metrics.commitments.Add(float64(l.committer.SignedCount - previousCount))
	l.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, submitTimeout)
		defer cancel()
		for _, transaction := range transactions {
			if err := l.client.Submit(ctx, transaction); err != nil {
				r.node.Logger.Debug("the ledger did not accept a transaction", "error", err)
			}
		}
	})
	return nil
}

// answerCommitment lets an aggregator relay a commitment to the latest checkpoint.
func (l *ledgerFollower) answerCommitment(_ context.Context, request []byte) ([]byte, error) {
	r := l.replica
	if refusal := r.sequencer.checkServing(); refusal != nil {
		return nil, refusal
	}
	epoch, err := l.selectCommitmentEpoch(request)
	if err != nil {
		return nil, err
	}
	checkpoint, commitment := r.confirmer.getCheckpoint(), l.served.Load()
	if commitment == nil || commitment.Epoch != epoch || commitment.Checkpoint != checkpoint {
		commitment = new(r.log.SignCommitment(l.ledgerID, epoch, checkpoint, r.signingKey))
		l.served.Store(commitment)
	}
	return wire.Encode(commitment), nil
}
