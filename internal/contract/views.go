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
	if err := a.openViews(sender, max(epoch, a.OpenEpoch), views); err != nil {
		return err
	}
	if epoch < a.NextEpoch {
		a.LateBundles = append(a.LateBundles, protocol.PostedBundle{Aggregator: sender, BundleSummary: bundle.BundleSummary})
		a.editAggregator(sender).NextLateEpoch = epoch + 1
	} else {
		a.editSlot(sender, epoch).Bundle = &bundle.BundleSummary
	}
	return nil
}

func (a audit) applyDirectAttestation(attestation *protocol.Attestation) error {
	hash := attestation.Hash()
	_, duplicate := a.FindDirectAttestation(hash)
	openCount := count(a.Views, func(view *View) bool { return view.Sender == protocol.PublicKey{} })
	blockLimit := a.getDirectLimit()
	switch {
	case duplicate:
		return errors.New("attestation is already on the ledger")
	case attestation.Log != a.ID || len(attestation.Views) == 0:
		return errors.New("attestation has no view of this log")
	case a.directCount >= blockLimit || openCount+len(attestation.Views) > a.limits.DirectViews:
		return protocol.Errorf(protocol.CodeOverloaded, "the direct lane is full: %d attestations per block, %d unresolved views", blockLimit, a.limits.DirectViews)
	case !a.cache.Verify(attestation.Client, attestation.Statement(), attestation.Signature):
		return errors.New("attestation has an invalid client signature")
	}
	if err := a.openViews(protocol.PublicKey{}, a.OpenEpoch, attestation.Views); err != nil {
		return err
	}
	a.directCount++
	a.DirectReceipts = appendBounded(a.DirectReceipts, DirectReceipt{AttestationHash: hash, Epoch: a.OpenEpoch}, a.limits.DirectReceipts)
	return nil
}

// getDirectLimit returns how many direct attestations this block takes. A flood of them beside working
// aggregators comes from clients that timed out, and that deliver to the aggregators again.
func (a audit) getDirectLimit() int {
	isClosingOnTime := a.OpenEpoch+1 >= a.genesis.Ledger.EpochAt(a.height)
	if isClosingOnTime && count(a.DirectReceipts, func(receipt *DirectReceipt) bool { return receipt.Epoch == a.OpenEpoch }) >= a.limits.DirectBurst {
		return a.limits.SustainedDirectPerBlock
	}
	return a.limits.DirectPerBlock
}

// openViews opens all views, or none if the server did not sign one.
func (a audit) openViews(sender protocol.PublicKey, epoch uint64, views []protocol.Checkpoint) error {
	for _, view := range views {
		if err := a.log.VerifyCheckpoint(view); err != nil {
			return err
		}
	}
	for _, view := range views {
		a.Views = append(a.Views, View{Sender: sender, Epoch: epoch, Checkpoint: view, Resolved: a.findCommitment(view.TreeHead) != nil})
	}
	return nil
}

func (a audit) applyCommitment(proven *protocol.ProvenCommitment) error {
	checkpoint, latest := proven.Checkpoint, a.LatestCommitment()
	if !a.NeedsCommitment(&proven.Commitment) {
		return fmt.Errorf("commitment of size %d in epoch %d adds nothing to size %d in epoch %d", checkpoint.Size, proven.Epoch, latest.Size, a.CommitmentEpoch)
	}
	if err := a.log.VerifyCommitment(a.ledgerID, &proven.Commitment); err != nil {
		return err
	}
	ranges, err := proven.Proof.Verify(checkpoint.TreeHead)
	if err != nil {
		return err
	}
	prefix, hasCut := ranges.PrefixHead(latest.Size)
	switch {
	case latest.Size > 0 && !hasCut:
		return fmt.Errorf("commitment proof has no cut at the previous commitment's size %d", latest.Size)
	case prefix != latest.TreeHead:
		return a.convictEquivocation(latest.Checkpoint, checkpoint, ranges)
	case proven.Epoch > a.genesis.Ledger.EpochAt(a.height):
		return errPrematuref("commitment is for epoch %d at height %d", proven.Epoch, a.height)
	case count(a.Commitments, func(commitment *AcceptedCommitment) bool { return commitment.Height == a.height }) == a.limits.CommitmentsPerBlock:
		return errPrematuref("block already has %d commitments", a.limits.CommitmentsPerBlock)
	}
	a.Commitments = append(a.Commitments, AcceptedCommitment{Height: a.height, Checkpoint: checkpoint})
	a.CommitmentEpoch = max(a.CommitmentEpoch, proven.Epoch)
	a.HashCount += uint64(len(proven.Proof.Hashes))
	return nil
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
	if err := a.log.VerifyEvidence(evidence); err != nil {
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
