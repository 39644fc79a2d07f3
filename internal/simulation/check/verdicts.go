package check

import (
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// checkFinalVerdicts checks G4: all reports of a record are equal, none comes
// before depth k, and every epoch and attestation reaches a verdict.
func (c *checker) checkFinalVerdicts() Result {
	var found failures
	for _, verdict := range c.Verdicts {
		index, _ := c.findVerdict(verdict.Epoch)
		if first := c.verdicts[index]; verdict.Outcome != first.Outcome || verdict.BlockHash != first.BlockHash {
			found.addf("epoch %d: validator %d reported %s in block %s, then validator %d reported %s in block %s",
				verdict.Epoch, first.Validator, first.Outcome, first.BlockHash, verdict.Validator, verdict.Outcome, verdict.BlockHash)
		}
		c.checkDepth(&found, verdict.FinalRecord)
	}
	convictions := map[uint64]history.Conviction{}
	for _, conviction := range c.Convictions {
		if other, isKnown := convictions[conviction.Number]; isKnown && other.BlockHash != conviction.BlockHash {
			found.addf("conviction %d: validator %d reported block %s, and validator %d reported block %s",
				conviction.Number, other.Validator, other.BlockHash, conviction.Validator, conviction.BlockHash)
		}
		convictions[conviction.Number] = conviction
		c.checkDepth(&found, conviction.FinalRecord)
	}
	c.checkCompleteness(&found)
	return found.getResult("G4", "%d epochs and %d convictions; all %d reports by validators agree, and every covering epoch has a verdict",
		len(c.verdicts), len(convictions), len(c.Verdicts)+len(c.Convictions))
}

func (c *checker) checkDepth(found *failures, record history.FinalRecord) {
	if record.Height > 0 && record.Observed+c.ClockTolerance < c.getEarliestFinalTime(record) {
		found.addf("validator %d reported the block at height %d as final %s after its slot, before it can have been %d blocks deep",
			record.Validator, record.Height, record.Observed-record.Decided, c.run.Ledger.ConfirmationDepth)
	}
}

// checkCompleteness requires a verdict from every validator for every epoch up
// to the last covering one, and bundles that can hold all acknowledged attestations.
func (c *checker) checkCompleteness(found *failures) {
	if len(c.verdicts) == 0 {
		found.addf("no validator reported a verdict")
		return
	}
	firstEpoch, lastEpoch := c.verdicts[0].Epoch, c.verdicts[0].Epoch
	var acknowledgedCount, bundledCount uint64
	for _, attestation := range c.Attestations {
		if !attestation.IsDirect {
			firstEpoch, lastEpoch = min(firstEpoch, attestation.Epoch), max(lastEpoch, attestation.Epoch)
			acknowledgedCount++
		}
	}
	reported := map[int]map[uint64]bool{}
	for validator := range c.run.ValidatorCount {
		reported[validator] = map[uint64]bool{}
	}
	for _, verdict := range c.Verdicts {
		if reported[verdict.Validator] == nil {
			reported[verdict.Validator] = map[uint64]bool{}
		}
		reported[verdict.Validator][verdict.Epoch] = true
	}
	for validator, epochs := range reported {
		epoch := firstEpoch
		for epochs[epoch] {
			epoch++
		}
		if epoch <= lastEpoch || epoch-firstEpoch < uint64(len(epochs)) {
			found.addf("validator %d reported no verdict for epoch %d; attestations are covered by epochs up to %d", validator, epoch, lastEpoch)
		}
	}
	for _, verdict := range c.verdicts {
		bundledCount += verdict.BundledCount
	}
	successorCounts := map[uint64]uint64{} // Each validator reports a record.
	for _, verdict := range c.SuccessorVerdicts {
		successorCounts[verdict.Index] = verdict.BundledCount
	}
	for _, count := range successorCounts {
		bundledCount += count
	}
	if c.hasRunEvent() && bundledCount < acknowledgedCount {
		found.addf("the bundles of all verdicts hold %d attestations; clients had %d acknowledged", bundledCount, acknowledgedCount)
	}
}

// checkOutages checks G6. The slots in which an outage starts and ends may have blocks with writes.
func (c *checker) checkOutages() Result {
	var found failures
	outageCount, interval := 0, c.run.Ledger.BlockInterval()
	for _, fault := range c.Faults {
		if fault.Kind != scenario.FaultLedgerOutage {
			continue
		}
		outageCount++
		isDuringOutage := func(record history.FinalRecord) bool {
			return fault.Started+interval <= record.Decided && record.Decided+interval <= fault.Ended
		}
		for _, verdict := range c.verdicts {
			if isDuringOutage(verdict.FinalRecord) {
				found.addf("epoch %d was decided at %s, in the ledger outage from %s to %s", verdict.Epoch, verdict.Decided, fault.Started, fault.Ended)
			}
		}
		for _, conviction := range c.Convictions {
			if isDuringOutage(conviction.FinalRecord) {
				found.addf("conviction %d was decided at %s, in the ledger outage from %s to %s", conviction.Number, conviction.Decided, fault.Started, fault.Ended)
			}
		}
	}
	return found.getResult("G6", "no verdict was decided during the %d ledger outages", outageCount)
}
