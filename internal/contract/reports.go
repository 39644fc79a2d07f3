package contract

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

func (a audit) applyReport(sender protocol.PublicKey, report *protocol.Report) error {
	// Held of group 0 must cover the values. A transaction stays valid, so that also concerns one signed in another group.
	lacksValues := report.OmitsValues && (a.isValueHolder(sender, a.NextEpoch) || (report.OK != nil && a.isValueHolder(sender, report.OK.Epoch)))
	switch {
	case report.ProposalStart != nil:
		return a.applyProposalStart(sender, *report.ProposalStart)
	case report.Start != nil:
		return a.applyStart(sender, report.Start.Sequence)
	case report.Abort != nil:
		return a.applyAbort(sender, report.Abort.Sequence)
	case report.OmitsValues && !a.HasRulesVersion(3):
		return errors.New("a report without values needs rules version 3")
	case report.OK != nil:
		return a.applyOK(sender, report.OK, !lacksValues)
	case lacksValues:
		return fmt.Errorf("sender %s is in group 0, so its held report must cover the values", sender)
	case report.Overdue != nil:
		return a.applyOverdue(sender, report.Overdue)
	}
	return a.applyHeld(sender, *report.Held)
}

// checkReportEpoch requires a closed, undecided epoch that sender audits.
func (a audit) checkReportEpoch(sender protocol.PublicKey, epoch uint64) error {
	switch {
	case !a.IsAggregator(sender, epoch):
		return fmt.Errorf("sender %s does not audit epoch %d", sender, epoch)
	case epoch < a.NextEpoch:
		return fmt.Errorf("epoch %d is decided", epoch)
	case epoch >= a.OpenEpoch:
		return errPrematuref("epoch %d is not closed", epoch)
	}
	return nil
}

func (a audit) applyOK(sender protocol.PublicKey, report *protocol.OKReport, raisesHeld bool) error {
	if err := a.checkReportEpoch(sender, report.Epoch); err != nil {
		return err
	}
	if report.Commitment == EmptyHead && a.IsRetiredEmpty() && a.GetSlot(sender, report.Epoch).OK != EmptyHead {
		a.editSlot(sender, report.Epoch).OK = EmptyHead
		return nil
	}
	if reported := a.GetSlot(sender, report.Epoch).OK.Size; report.Commitment.Size <= reported {
		return fmt.Errorf("sender already reported ok on size %d for epoch %d", reported, report.Epoch)
	}
	if a.findCommitment(report.Commitment) == nil {
		return a.refuseUnmatched(report.Commitment, "ok report names no recent commitment")
	}
	a.editSlot(sender, report.Epoch).OK = report.Commitment
	if aggregator := a.editAggregator(sender); raisesHeld && report.Commitment.Size > aggregator.Held.Size {
		aggregator.Held = report.Commitment
	}
	return nil
}

// applyOverdue counts at most one fresh report per aggregator and block. The
// deadline therefore advances only in blocks that demonstrably accepted writes.
func (a audit) applyOverdue(sender protocol.PublicKey, report *protocol.OverdueReport) error {
	if report.Height+OverdueHeightTolerance < a.height {
		return fmt.Errorf("overdue report of height %d is too old at height %d", report.Height, a.height)
	}
	if err := a.checkReportEpoch(sender, report.Epoch); err != nil {
		return err
	}
	previous := a.GetSlot(sender, report.Epoch)
	if previous.Overdue != nil && report.Height <= previous.Overdue.Height {
		return fmt.Errorf("sender already reported epoch %d overdue at height %d", report.Epoch, previous.Overdue.Height)
	}
	if report.Height >= a.height || previous.OverdueBlock == a.height {
		return errPrematuref("overdue report of height %d does not count at height %d", report.Height, a.height)
	}
	if report.Unaccounted != nil {
		if err := a.log.VerifyCheckpoint(*report.Unaccounted); err != nil {
			return err
		}
	}
	slot := a.editSlot(sender, report.Epoch)
	slot.OverdueCount++
	slot.OverdueBlock, slot.Overdue = a.height, report
	return nil
}

func (a audit) applyHeld(sender protocol.PublicKey, head protocol.TreeHead) error {
	switch held := a.GetAggregator(sender).Held; {
	case !a.IsAggregator(sender, a.NextEpoch):
		return fmt.Errorf("sender %s does not audit epoch %d", sender, a.NextEpoch)
	case head.Size <= held.Size:
		return fmt.Errorf("sender already holds size %d", held.Size)
	case a.findCommitment(head) == nil:
		return a.refuseUnmatched(head, "held report names no recent commitment")
	}
	if a.editAggregator(sender).Held = head; a.isStalled() {
		a.recordStart(sender, a.Configurations[0].Sequence)
	}
	return nil
}

// editSlot returns a slot for modification, creating it if needed.
func (l *LogState) editSlot(aggregator protocol.PublicKey, epoch uint64) *Slot {
	if l.findSlot(aggregator, epoch) == nil {
		l.Slots = append(l.Slots, Slot{Aggregator: aggregator, Epoch: epoch})
	}
	return l.findSlot(aggregator, epoch)
}

// editAggregator returns an aggregator's state for modification, creating it if needed.
func (l *LogState) editAggregator(key protocol.PublicKey) *AggregatorState {
	if l.findAggregator(key) == nil {
		l.Aggregators = append(l.Aggregators, AggregatorState{Key: key})
	}
	return l.findAggregator(key)
}
