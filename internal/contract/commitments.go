package contract

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

// relayDelayBlocks is how long after a commitment's block only the server may post the next one. Each commitment
// invalidates the proofs of those in flight, so a faulty relay could otherwise keep all of the server's out.
const relayDelayBlocks = 3

// NeedsCommitment reports whether the contract accepts commitment from the server: it is
// larger than the latest or renews it for a later epoch, and is neither outdated nor beyond a frozen log.
func (l *LogState) NeedsCommitment(commitment *protocol.Commitment) bool {
	return l.isAhead(commitment) && !l.isOutdated(commitment) && !l.isBeyondFrozenLog(commitment)
}

// NeedsConfirmedCheckpoint reports whether the contract accepts a protocol.ConfirmedCheckpoint of size.
func (l *LogState) NeedsConfirmedCheckpoint(size uint64) bool {
	return l.Retired && l.HasRulesVersion(4) && size > l.LatestCommitment().Size
}

func (l *LogState) isAhead(commitment *protocol.Commitment) bool {
	latest := l.LatestCommitment()
	if commitment.Checkpoint.TreeHead == latest.TreeHead {
		return commitment.Epoch > l.CommitmentEpoch
	}
	return commitment.Checkpoint.Size >= latest.Size
}

func (l *LogState) isOutdated(commitment *protocol.Commitment) bool {
	return l.isUpgraded() && commitment.Epoch < l.NextEpoch
}

func (l *LogState) isBeyondFrozenLog(commitment *protocol.Commitment) bool {
	return l.extension.isFrozen && commitment.Checkpoint.Size > l.LatestCommitment().Size
}

// getFreezeDelay returns how many blocks after its successor's registration a log still takes commitments, to
// account for what it served until then. Even after the deepest fork, these blocks precede the registration's
// finality, so nothing in their commitments was served after a client could write to the successor.
func getFreezeDelay(parameters protocol.LedgerParameters) uint64 {
	return parameters.ConfirmationDepth - protocol.MaxForkDepth
}

// applyCommitment convicts on a conflicting commitment whoever sends it, and whatever its epoch.
func (a audit) applyCommitment(sender protocol.PublicKey, proven *protocol.ProvenCommitment) error {
	checkpoint, latest := proven.Checkpoint, a.LatestCommitment()
	if !a.isAhead(&proven.Commitment) {
		return fmt.Errorf("commitment of size %d in epoch %d adds nothing to size %d in epoch %d", checkpoint.Size, proven.Epoch, latest.Size, a.CommitmentEpoch)
	}
	if err := a.log.VerifyCommitment(a.ledgerID, &proven.Commitment); err != nil {
		return err
	}
	return a.appendCommitment(&proven.Commitment, &proven.Proof, a.checkCommitmentSlot(sender, &proven.Commitment))
}

// applyConfirmedCheckpoint extends a retired log, even a frozen one, without its servers. The owner
// registers a successor only after a quorum has stopped cosigning, so no confirmed head is later than that.
func (a audit) applyConfirmedCheckpoint(sender protocol.PublicKey, confirmed *protocol.ConfirmedCheckpoint) error {
	checkpoint, sequence := confirmed.Checkpoint, confirmed.Confirmation.Confirmation.ConfigurationSequence
	configuration := find(a.ListConfigurations(), func(listed *protocol.LogConfiguration) bool { return listed.Sequence == sequence })
	switch {
	case !a.NeedsConfirmedCheckpoint(checkpoint.Size):
		return fmt.Errorf("confirmed checkpoint has size %d; expected a retired log under rules version 4, and over %d", checkpoint.Size, a.LatestCommitment().Size)
	case !a.isRegistered(sender):
		return fmt.Errorf("sender %s is neither the server nor an aggregator", sender)
	case configuration == nil:
		return fmt.Errorf("confirmation is of configuration %d, which is not listed", sequence)
	}
	cosigners := protocol.NewCosigners(a.ledgerID, a.log, configuration)
	members, err := cosigners.VerifyDetachedConfirmation(checkpoint.TreeHead, &confirmed.Confirmation)
	if err := errors.Join(err, a.log.VerifyCheckpoint(checkpoint)); err != nil {
		return err
	}
	if !cosigners.IsQuorum(members) {
		return fmt.Errorf("confirmation has %d members; expected %d", members.Count(), cosigners.Group.Quorum())
	}
	return a.appendCommitment(&protocol.Commitment{Checkpoint: checkpoint}, &confirmed.Proof, nil)
}

// appendCommitment convicts if proof shows that the verified commitment conflicts with the latest. Otherwise it fails with slotErr, unless that is nil.
func (a audit) appendCommitment(commitment *protocol.Commitment, proof *protocol.RangeProof, slotErr error) error {
	checkpoint, latest := commitment.Checkpoint, a.LatestCommitment()
	ranges, err := proof.Verify(checkpoint.TreeHead)
	if err != nil {
		return err
	}
	switch prefix, hasCut := ranges.PrefixHead(latest.Size); {
	case latest.Size > 0 && !hasCut:
		return fmt.Errorf("commitment proof has no cut at the previous commitment's size %d", latest.Size)
	case prefix != latest.TreeHead:
		return a.convictEquivocation(latest.Checkpoint, checkpoint, ranges)
	case slotErr != nil:
		return slotErr
	case count(a.Commitments, func(accepted *AcceptedCommitment) bool { return accepted.Height == a.height }) == a.limits.CommitmentsPerBlock:
		return errPrematuref("block already has %d commitments", a.limits.CommitmentsPerBlock)
	}
	a.Commitments = append(a.Commitments, AcceptedCommitment{Height: a.height, Checkpoint: checkpoint})
	a.CommitmentEpoch = max(a.CommitmentEpoch, commitment.Epoch)
	a.HashCount += uint64(len(proof.Hashes))
	return nil
}

func (a audit) checkCommitmentSlot(sender protocol.PublicKey, commitment *protocol.Commitment) error {
	latest, isRelayed := a.LatestCommitment(), a.isUpgraded() && sender != a.Descriptor().ServerKey
	switch {
	case a.isOutdated(commitment):
		return fmt.Errorf("commitment is for epoch %d, which is decided", commitment.Epoch)
	case a.isBeyondFrozenLog(commitment):
		return fmt.Errorf("commitment has size %d; the log is superseded and ends at size %d", commitment.Checkpoint.Size, latest.Size)
	case isRelayed && !a.isRegistered(sender):
		return fmt.Errorf("sender %s is neither the server nor an aggregator", sender)
	case commitment.Epoch > a.genesis.Ledger.EpochAt(a.height):
		return errPrematuref("commitment is for epoch %d at height %d", commitment.Epoch, a.height)
	case isRelayed && latest.Size > 0 && a.height <= latest.Height+relayDelayBlocks && !a.isFirstToCoverNextEpoch(commitment):
		return errPrematuref("only the server may commit until height %d", latest.Height+relayDelayBlocks)
	}
	return nil
}

// isFirstToCoverNextEpoch reports whether a commitment that is not outdated suffices for NextEpoch, while the latest does not.
func (l *LogState) isFirstToCoverNextEpoch(commitment *protocol.Commitment) bool {
	requiredSize := l.GetRequiredSize(l.NextEpoch)
	return commitment.Checkpoint.Size >= requiredSize && (l.LatestCommitment().Size < requiredSize || !l.HasCommitmentFor(l.NextEpoch))
}
