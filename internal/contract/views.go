package contract

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

// audit applies transactions to one log.
type audit struct {
	*block
	*LogState
	log *protocol.Log
}

func (a audit) applyBundle(sender protocol.PublicKey, bundle *protocol.Bundle) error {
	epoch := bundle.Epoch
	switch {
	case !a.NeedsBundle(sender, epoch):
		return fmt.Errorf("sender %s has no bundle to post for epoch %d", sender, epoch)
	case epoch >= a.NextEpoch+a.limits.PendingEpochs || a.height < a.genesis.Ledger.WindowEndHeight(epoch):
		return errPrematuref("epoch %d does not take bundles at height %d", epoch, a.height)
	case epoch < a.NextEpoch && count(a.LateBundles, func(late *protocol.PostedBundle) bool { return late.Aggregator == sender }) == a.limits.LateBundles:
		return errPrematuref("sender has %d late bundles", a.limits.LateBundles)
	}
	var views []protocol.Checkpoint
	for _, view := range []*protocol.Checkpoint{bundle.Folded, bundle.Unknown} {
		if view != nil {
			views = append(views, *view)
		}
	}
	if err := a.verifyViews(views); err != nil {
		return err
	}
	a.openViews(sender, max(epoch, a.OpenEpoch), views)
	if epoch < a.NextEpoch {
		a.LateBundles = append(a.LateBundles, protocol.PostedBundle{Aggregator: sender, BundleSummary: bundle.BundleSummary})
		a.editAggregator(sender).NextLateEpoch = epoch + 1
	} else {
		a.editSlot(sender, epoch).Bundle = &bundle.BundleSummary
	}
	return nil
}

func (a audit) verifyViews(views []protocol.Checkpoint) error {
	for _, view := range views {
		if err := a.log.VerifyCheckpoint(view); err != nil {
			return err
		}
	}
	return nil
}

func (a audit) openViews(sender protocol.PublicKey, epoch uint64, views []protocol.Checkpoint) {
	for _, view := range views {
		a.Views = append(a.Views, View{Sender: sender, Epoch: epoch, Checkpoint: view, Resolved: a.findCommitment(view.TreeHead) != nil})
	}
}

func (a audit) applyCrossCheck(crossCheck *protocol.CrossCheck) error {
	ranges, err := crossCheck.Proof.Verify(crossCheck.Commitment)
	if err != nil {
		return err
	}
	commitment, checkedCount := a.findCommitment(crossCheck.Commitment), 0
	for index := 0; commitment != nil && index < len(a.Views); index++ {
		view := &a.Views[index]
		if view.Resolved {
			continue
		}
		prefix, hasCut := ranges.PrefixHead(view.Checkpoint.Size)
		if !hasCut {
			continue
		}
		if prefix != view.Checkpoint.TreeHead {
			// A duplicate, or one beyond the cap, is not recorded; either way the log is convicted.
			_ = a.convictEquivocation(view.Checkpoint, commitment.Checkpoint, ranges)
		}
		view.Resolved = true
		checkedCount++
	}
	if checkedCount == 0 {
		return a.refuseUnmatched(crossCheck.Commitment, "cross-check matches no recent commitment and open view")
	}
	a.HashCount += uint64(len(crossCheck.Proof.Hashes))
	return nil
}

// refuseUnmatched refuses a transaction about head, which may depend on a
// pending one unless head is older than the latest commitment.
func (a audit) refuseUnmatched(head protocol.TreeHead, message string) error {
	if head.Size >= a.LatestCommitment().Size {
		return errPrematuref("%s", message)
	}
	return errors.New(message)
}

func (a audit) convictEquivocation(smaller, larger protocol.Checkpoint, ranges protocol.ProvenRanges) error {
	proof, err := ranges.Narrow(smaller.Size)
	if err != nil {
		return err
	}
	return a.applyEvidence(&protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: smaller, Larger: larger, Proof: proof}})
}

// applyEvidence is the only path to a conviction.
func (a audit) applyEvidence(evidence *protocol.Evidence) error {
	violationID := evidence.ID()
	if a.HasConviction(violationID) {
		return errors.New("the violation is already recorded")
	}
	if !a.HasRulesVersion(3) && evidence.NeedsBindings() {
		return errors.New("evidence with a write nonce needs rules version 3")
	}
	if !a.HasRulesVersion(4) && a.log.NeedsProposals(evidence) {
		return errors.New("evidence without a signed checkpoint needs rules version 4")
	}
	log := a.log
	if !a.HasRulesVersion(4) {
		if log = log.BeforeFormat2(); evidence.NeedsFormat2() {
			return errors.New("evidence of entry format 2 needs rules version 4")
		}
	}
	if err := log.VerifyEvidence(evidence); err != nil {
		return err
	}
	if a.EpochConvictionCount == a.limits.ConvictionsPerEpoch {
		return errPrematuref("this epoch already has %d convictions", a.limits.ConvictionsPerEpoch)
	}
	index := a.emit(a.ID, protocol.Record{Conviction: &protocol.Conviction{Number: a.ConvictionCount, Descriptor: a.Descriptor(), Evidence: *evidence}})
	if a.ConvictionCount == 0 {
		a.FirstConvictionIndex = index
	}
	a.ConvictionCount++
	a.EpochConvictionCount++
	a.ViolationIDs = appendBounded(a.ViolationIDs, violationID, a.limits.ViolationIDs)
	return nil
}

func count[T any](elements []T, matches func(*T) bool) int {
	matchCount := 0
	for index := range elements {
		if matches(&elements[index]) {
			matchCount++
		}
	}
	return matchCount
}
