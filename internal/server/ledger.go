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
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// commitmentBlocks is the interval between commitments while the log grows.
	commitmentBlocks = 3
	// maxPendingCuts bounds the unconfirmed commitments that the next one is proven against.
	maxPendingCuts = 3
	submitTimeout  = 2 * time.Second
)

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

// listCheckpoints returns the signed checkpoints at the tip that the log must contain.
func (v *ledgerView) listCheckpoints() []protocol.Checkpoint {
	checkpoints := []protocol.Checkpoint{v.tip.LatestCommitment().Checkpoint}
	for _, view := range v.tip.Views {
		checkpoints = append(checkpoints, view.Checkpoint)
	}
	return checkpoints
}

// ledgerFollower follows the ledger on every replica, and posts on the leader.
type ledgerFollower struct {
	replica  *replica
	client   *rpc.Client
	ledgerID protocol.Hash
	// initial is the log's configuration at the start of the process.
	initial *protocol.LogConfiguration
	// view is nil until the ledger has answered.
	view atomic.Pointer[ledgerView]
	// requiredSize is the size of the largest checkpoint that the server is known to have signed.
	requiredSize atomic.Uint64
	// served is the latest answer to RouteCommitment.
	served atomic.Pointer[protocol.Commitment]

	// Only run uses the remaining fields.
	reconciler  *poster.Reconciler
	schedule    commitmentSchedule
	submissions sync.WaitGroup
}

func newLedgerFollower(r *replica, client *rpc.Client, configuration *protocol.LogConfiguration) *ledgerFollower {
	ledgerID := r.node.Genesis.ID()
	return &ledgerFollower{
		replica: r, client: client, ledgerID: ledgerID, initial: configuration, reconciler: poster.NewReconciler(ledgerID, r.log.ID, r.signingKey),
	}
}

func (l *ledgerFollower) run(ctx context.Context) error {
	defer l.submissions.Wait()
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
	view := &ledgerView{update.Tip.Header.Height, update.Final.Header.Height, tip.FindLog(r.log.ID), final.FindLog(r.log.ID), tip.LatestLog().ID != r.log.ID, nil}
	if update.FinalProof != nil {
		view.provenFinal = &api.FinalState{Proof: *update.FinalProof, State: update.Final.State}
	}
	if view.tip == nil || view.final == nil {
		return nil
	}
	// A convicted log has nothing left to protect, and its owner needs the data.
	if view.tip.ConvictionCount > 0 {
		l.requiredSize.Store(0)
	} else {
		l.requireCheckpoints(view.listCheckpoints())
	}
	l.view.Store(view)
	checkpoint := r.signer.getCheckpoint()
	if r.cluster.GetState().Leader != r.key || checkpoint.Size == 0 || r.findSigningRefusal(checkpoint.Size) != "" {
		return nil
	}
	return l.post(ctx, view, checkpoint)
}

func (l *ledgerFollower) requireCheckpoints(checkpoints []protocol.Checkpoint) {
	for _, checkpoint := range checkpoints {
		for size := l.requiredSize.Load(); size < checkpoint.Size && !l.requiredSize.CompareAndSwap(size, checkpoint.Size); {
			size = l.requiredSize.Load()
		}
	}
}

// post submits the commitment and the cross-checks that the tip lacks.
func (l *ledgerFollower) post(ctx context.Context, view *ledgerView, checkpoint protocol.Checkpoint) error {
	r := l.replica
	if epoch := r.node.Genesis.Ledger.EpochAt(view.tipHeight); l.schedule.isDue(view, epoch, checkpoint.Size) {
		l.schedule.record(view, r.log.SignCommitment(l.ledgerID, epoch, checkpoint, r.signingKey))
		r.metrics.commitments.Inc()
	}
	missing, err := poster.ListMissingProofs(view.tip, l.schedule.candidate, checkpoint.Size, r.store.ReadNode, l.schedule.listPendingSizes(view)...)
	if err != nil {
		return err
	}
	transactions := l.reconciler.Reconcile(view.tipHeight, view.finalHeight, missing)
	l.submissions.Go(func() {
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
func (l *ledgerFollower) answerCommitment(context.Context, []byte) ([]byte, error) {
	r, view := l.replica, l.view.Load()
	if refusal := r.refusal.Load(); refusal != nil {
		return nil, refusal
	}
	if view == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this replica has not reached the ledger yet")
	}
	epoch, checkpoint, commitment := r.node.Genesis.Ledger.EpochAt(view.tipHeight), r.signer.getCheckpoint(), l.served.Load()
	if commitment == nil || commitment.Epoch != epoch || commitment.Checkpoint != checkpoint {
		commitment = new(r.log.SignCommitment(l.ledgerID, epoch, checkpoint, r.signingKey))
		l.served.Store(commitment)
	}
	return wire.Encode(commitment), nil
}

// commitmentSchedule decides when the leader signs a new commitment.
type commitmentSchedule struct {
	// candidate is the latest commitment. It is posted again whenever the tip lacks it.
	candidate *protocol.Commitment
	// height and openEpoch are those of the tip when candidate was signed.
	height, openEpoch uint64
	// earlierSizes belong to the commitments before candidate.
	earlierSizes []uint64
}

// isDue reports whether a log of the given size needs a new commitment in epoch.
func (s *commitmentSchedule) isDue(view *ledgerView, epoch, size uint64) bool {
	if s.candidate == nil || s.candidate.Epoch != epoch {
		return true
	}
	committedSize := max(s.candidate.Checkpoint.Size, view.tip.LatestCommitment().Size)
	if size <= committedSize {
		// A relayed commitment of an earlier epoch may have overtaken the candidate.
		return size > s.candidate.Checkpoint.Size && !view.tip.HasCommitmentFor(epoch)
	}
	return view.tipHeight >= s.height+commitmentBlocks || view.tipHeight < s.height ||
		view.tip.OpenEpoch != s.openEpoch || view.tip.GetRequiredSize(wire.MaxUint) > committedSize
}

func (s *commitmentSchedule) record(view *ledgerView, commitment protocol.Commitment) {
	if s.candidate != nil {
		s.earlierSizes = append(s.earlierSizes[max(0, len(s.earlierSizes)-maxPendingCuts+1):], s.candidate.Checkpoint.Size)
	}
	s.candidate, s.height, s.openEpoch = &commitment, view.tipHeight, view.tip.OpenEpoch
}

// listPendingSizes returns the sizes of the earlier commitments that a block may still include first.
func (s *commitmentSchedule) listPendingSizes(view *ledgerView) []uint64 {
	return slices.DeleteFunc(slices.Clone(s.earlierSizes), func(size uint64) bool { return size <= view.tip.LatestCommitment().Size })
}
