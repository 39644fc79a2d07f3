package sequencing

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// commitmentBlocks is the interval between commitments while the log grows.
	commitmentBlocks = 3
	// maxPendingCuts bounds the commitments outside the ledger that the next one is proven against.
	maxPendingCuts = 3
)

// Tip is the audit of a log in the ledger's latest block.
type Tip struct {
	State  *contract.LogState
	Height uint64
}

// Committer derives the leader's ledger transactions. It shares no state with a Core.
type Committer struct {
	// SignedCount counts the signed commitments.
	SignedCount uint64

	genesis    *protocol.Genesis
	ledgerID   protocol.Hash
	identity   *protocol.Log
	signingKey *protocol.PrivateKey
	reconciler *poster.Reconciler
	schedule   commitmentSchedule
}

// NewCommitter returns the committer of the log with identity.
func NewCommitter(genesis *protocol.Genesis, identity *protocol.Log, signingKey *protocol.PrivateKey) *Committer {
	ledgerID := genesis.ID()
	return &Committer{genesis: genesis, ledgerID: ledgerID, identity: identity, signingKey: signingKey, reconciler: poster.NewReconciler(ledgerID, identity.ID, signingKey)}
}

// Reconcile returns the sealed commitment and cross-checks that tip lacks. checkpoint is the latest of the log of readNode.
func (c *Committer) Reconcile(tip Tip, finalHeight uint64, checkpoint protocol.Checkpoint, readNode protocol.NodeReader) ([][]byte, error) {
	if epoch := c.genesis.Ledger.EpochAt(tip.Height); c.schedule.isDue(tip, epoch, checkpoint.Size) {
		c.schedule.record(tip, c.identity.SignCommitment(c.ledgerID, epoch, checkpoint, c.signingKey))
		c.SignedCount++
	}
	missing, err := poster.ListMissingProofs(tip.State, c.schedule.candidate, checkpoint.Size, readNode, c.schedule.listPendingSizes(tip)...)
	if err != nil {
		return nil, err
	}
	return c.reconciler.Reconcile(tip.Height, finalHeight, missing), nil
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
func (s *commitmentSchedule) isDue(tip Tip, epoch, size uint64) bool {
	if s.candidate == nil || s.candidate.Epoch != epoch {
		return true
	}
	committedSize := max(s.candidate.Checkpoint.Size, tip.State.LatestCommitment().Size)
	if size <= committedSize {
		// A relayed commitment of an earlier epoch may have overtaken the candidate.
		return size > s.candidate.Checkpoint.Size && !tip.State.HasCommitmentFor(epoch)
	}
	return tip.Height >= s.height+commitmentBlocks || tip.Height < s.height ||
		tip.State.OpenEpoch != s.openEpoch || tip.State.GetRequiredSize(wire.MaxUint) > committedSize
}

func (s *commitmentSchedule) record(tip Tip, commitment protocol.Commitment) {
	if s.candidate != nil {
		s.earlierSizes = append(s.earlierSizes[max(0, len(s.earlierSizes)-maxPendingCuts+1):], s.candidate.Checkpoint.Size)
	}
	s.candidate, s.height, s.openEpoch = &commitment, tip.Height, tip.State.OpenEpoch
}

// listPendingSizes returns the sizes of the earlier commitments that a block may still include first.
func (s *commitmentSchedule) listPendingSizes(tip Tip) []uint64 {
	return slices.DeleteFunc(slices.Clone(s.earlierSizes), func(size uint64) bool { return size <= tip.State.LatestCommitment().Size })
}
