package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxStateBytes is what the lists in docs/contract.md allow for one group of four aggregators at this workload's commitment rate.
const maxStateBytes = 32 << 10

// checkRecord checks a record of any branch against what the server, the clients and the aggregators really did.
func (o *observer) checkRecord(block *observedBlock, record *protocol.Record) {
	w := o.world
	switch {
	case record.Log != w.identity.ID:
	case record.Conviction != nil:
		if w.hasOneValidLog() {
			w.failf(NoFalseConviction, "a server with one valid log is convicted by %s evidence", record.Conviction.Evidence.Kind())
		}
	case record.Progress != nil:
		if saved := record.Progress.Saved; saved != block.parent.getLog().Progress.Saved {
			o.checkSaved(block, saved)
		}
	case record.Verdict != nil:
		w.tracef("verdict of epoch %d at height %d: %s, audited size %d", record.Verdict.Epoch, block.header.Height, record.Verdict.Outcome, record.Verdict.Audited.Size)
		o.checkVerdict(observedVerdict{record.Verdict, block})
	}
}

func (o *observer) checkSaved(block *observedBlock, saved protocol.TreeHead) {
	w := o.world
	if previous := block.parent.getLog().Progress.Saved; previous.Size > 0 && !w.isValidPrefix(previous, saved) {
		w.failf(Saved, "saved size %d does not extend saved size %d with valid entries", saved.Size, previous.Size)
	}
	isCommitment := func(t *protocol.Transaction) bool {
		return t.Commitment != nil && t.Commitment.Checkpoint.TreeHead == saved
	}
	if countSenders(block, 1, isCommitment) == 0 {
		w.failf(Saved, "saved size %d is no commitment on the chain of slot %d", saved.Size, block.header.Slot)
	}
	if b := w.findBranch(saved); b != nil && b.discardedIndex > 0 && saved.Size > b.discardedIndex && b.records[saved.Size-1] == b.records[b.discardedIndex] {
		w.failf(Saved, "size %d is saved, but nobody holds its current value", saved.Size)
	}
	holderCount := 0
	if w.byzantine != nil {
		holderCount++
	}
	for _, a := range w.aggregators {
		if a.hasHeld(saved) {
			holderCount++
		}
	}
	if holderCount < aggregatorQuorum {
		w.failf(Saved, "size %d is saved, but %d aggregators hold it", saved.Size, holderCount)
	}
}

// countSenders counts the senders with a matching transaction in at least blockCount blocks of the chain that ends in tip.
func countSenders(tip *observedBlock, blockCount uint64, matches func(*protocol.Transaction) bool) (senderCount int) {
	blockCounts, lastBlocks := map[protocol.PublicKey]uint64{}, map[protocol.PublicKey]*observedBlock{}
	for block := tip; block != nil; block = block.parent {
		for _, transaction := range block.transactions {
			if sender := transaction.Sender; matches(transaction) && lastBlocks[sender] != block {
				lastBlocks[sender] = block
				if blockCounts[sender]++; blockCounts[sender] == blockCount {
					senderCount++
				}
			}
		}
	}
	return senderCount
}

func (o *observer) checkVerdict(verdict observedVerdict) {
	w, epoch := o.world, verdict.Epoch
	if len(verdict.block.transactions) == 0 {
		w.failf(NoGuess, "epoch %d is decided in a block that took no write", epoch)
	}
	switch verdict.Outcome {
	case protocol.Convicted:
		if verdict.block.getLog().ConvictionCount == 0 {
			w.failf(NoFalseConviction, "epoch %d is convicted without evidence", epoch)
		}
	case protocol.Consistent:
		if !w.isValidPrefix(verdict.Audited, verdict.Audited) && (verdict.Audited != contract.EmptyHead || !verdict.block.getLog().Retired) {
			w.failf(Detection, "epoch %d is consistent on an invalid log of size %d", epoch, verdict.Audited.Size)
		}
		// A branch without the final registration can never become final.
		if w.supersededSize != nil && len(verdict.block.state.(*contract.State).Logs) > 1 && verdict.Audited.Size > *w.supersededSize {
			w.failf(Detection, "epoch %d is consistent at size %d, although the log had a final successor at size %d", epoch, verdict.Audited.Size, *w.supersededSize)
		}
		o.consistentVerdicts = append(o.consistentVerdicts, verdict)
		for _, c := range w.attestations {
			o.checkCoverage(c, verdict)
		}
		o.requireQuorum(verdict, "an ok report", 1, func(t *protocol.Transaction) bool {
			return t.Report != nil && t.Report.OK != nil && t.Report.OK.Epoch == epoch
		})
	case protocol.Unverified:
		if w.plan.isServerAccountable() {
			w.failf(NoGuess, "epoch %d is unverified (%s), although the server is honest and at most one aggregator could not reach it", epoch, verdict.Reason)
		}
		o.requireQuorum(verdict, "overdue reports in deadline_blocks blocks", w.genesis.Ledger.DeadlineBlocks, func(t *protocol.Transaction) bool {
			return t.Report != nil && t.Report.Overdue != nil && t.Report.Overdue.Epoch == epoch
		})
	}
	o.requireQuorum(verdict, "a bundle", 1, func(t *protocol.Transaction) bool { return t.Bundle != nil && t.Bundle.Epoch == epoch })
}

func (o *observer) requireQuorum(verdict observedVerdict, description string, blockCount uint64, matches func(*protocol.Transaction) bool) {
	if count := countSenders(verdict.block, blockCount, matches); count < aggregatorQuorum {
		o.world.failf(Rule, "epoch %d is %s, but only %d aggregators posted %s", verdict.Epoch, verdict.Outcome, count, description)
	}
}

// checkCoverage requires that a consistent verdict at or after the covering epoch of an attestation audited its views.
// Acknowledgments bind every branch; a direct attestation binds only the final chain.
func (o *observer) checkCoverage(checked *attestation, verdict observedVerdict) {
	if verdict.Outcome != protocol.Consistent || !checked.isCovered || verdict.Epoch < checked.coveringEpoch || (checked.isDirect && !o.isFinal(verdict.block)) {
		return
	}
	for _, view := range checked.Views {
		if !o.world.isValidPrefix(view.TreeHead, verdict.Audited) {
			property := Detection
			if checked.name == confirmedName {
				property = Confirmation
			}
			o.world.failf(property, "epoch %d is consistent at size %d without the view of %s (size %d, cheated %t), which epoch %d covers",
				verdict.Epoch, verdict.Audited.Size, checked.name, view.Size, o.world.isCheated(checked.Views), checked.coveringEpoch)
		}
	}
}

// checkStateBounds requires that the working state is small and keeps nothing per decided epoch.
func (o *observer) checkStateBounds(block *observedBlock, byteCount int) {
	w, log := o.world, block.getLog()
	decidedViewCount := 0
	for _, view := range log.Views {
		if view.Epoch < log.NextEpoch {
			decidedViewCount++
		}
	}
	isOutsideWindow := func(slot contract.Slot) bool {
		return slot.Epoch < log.NextEpoch || slot.Epoch >= log.NextEpoch+contract.MaxPendingEpochs
	}
	if byteCount > maxStateBytes || decidedViewCount > groupSize+w.plan.replacedCount+1 || slices.ContainsFunc(log.Slots, isOutsideWindow) {
		w.failf(BoundedState, "the state at height %d has %d bytes, %d slots and %d views of decided epochs", block.header.Height, byteCount, len(log.Slots), decidedViewCount)
	}
}
