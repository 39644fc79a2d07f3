package check

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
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

// Bounds of G7. They depend on the number of aggregators and blocks, and on nothing that clients do.
const (
	// writesPerSenderAndBlock bounds the mean ledger writes of one aggregator or of the server.
	writesPerSenderAndBlock = 2
	// directWritesPerBlock bounds the ledger's lane for direct attestations: 8 a block, with their cross-checks.
	directWritesPerBlock = 32
	// hashesPerWrite bounds the contract's hashing: a write holds 16 hashes, and each is used in a few proofs.
	hashesPerWrite = 64
	// maxCostGrowth bounds the ratio of late to early epochs. Proofs grow with the logarithm of the log.
	maxCostGrowth = 2
)

// checkAuditCost checks G7: a fixed bound on each epoch, and no growth from the early to the late epochs of the load.
func (c *checker) checkAuditCost() Result {
	var found failures
	var maxWrites, maxHashes uint64
	var previous history.FinalRecord
	for _, verdict := range c.verdicts {
		limit := c.getWriteLimit(previous, verdict.FinalRecord)
		if verdict.LedgerWrites > limit || verdict.HashCount > limit*hashesPerWrite {
			found.addf("epoch %d took %d ledger writes and %d hashes; the limits are %d and %d",
				verdict.Epoch, verdict.LedgerWrites, verdict.HashCount, limit, limit*hashesPerWrite)
		}
		maxWrites, maxHashes, previous = max(maxWrites, verdict.LedgerWrites), max(maxHashes, verdict.HashCount), verdict.FinalRecord
	}
	steady := c.listSteadyVerdicts()
	if third := len(steady) / 3; third >= 2 {
		for name, getCost := range map[string]func(history.Verdict) uint64{
			"ledger writes":   func(verdict history.Verdict) uint64 { return verdict.LedgerWrites },
			"contract hashes": func(verdict history.Verdict) uint64 { return verdict.HashCount },
		} {
			early, late := slices.Max(mapSlice(steady[:third], getCost)), slices.Min(mapSlice(steady[len(steady)-third:], getCost))
			if late > maxCostGrowth*early {
				found.addf("%s per epoch grew from at most %d in the first third of the load to at least %d in the last", name, early, late)
			}
		}
	}
	return found.getResult("G7", "at most %d ledger writes and %d contract hashes per epoch, within the fixed bound and without growth", maxWrites, maxHashes)
}

// getWriteLimit bounds the ledger writes between two verdicts.
func (c *checker) getWriteLimit(previous, verdict history.FinalRecord) uint64 {
	blockCount := max(c.run.Ledger.EpochBlocks, verdict.Height-min(verdict.Height, previous.Height))
	senderCount := uint64(c.run.AggregatorGroupCount*c.run.AggregatorGroupSize + 1)
	convictions := map[uint64]bool{}
	for _, conviction := range c.Convictions {
		if previous.Height <= conviction.Height && conviction.Height <= verdict.Height {
			convictions[conviction.Number] = true
		}
	}
	// The contract takes one transaction per conviction.
	evidenceWrites := uint64(len(convictions)) * protocol.CountWrites(protocol.MaxTransactionBytes)
	writesPerBlock := senderCount * writesPerSenderAndBlock
	if c.isDirectLaneUsed(previous.Decided-c.run.Ledger.EpochDuration(), verdict.Decided) {
		writesPerBlock += directWritesPerBlock
	}
	return blockCount*writesPerBlock + evidenceWrites
}

// isDirectLaneUsed reports whether a direct attestation may have been posted between start and end.
// The SDK reports only the first post, and repeats it until the attestation is covered or the client closes.
func (c *checker) isDirectLaneUsed(start, end history.Time) bool {
	return slices.ContainsFunc(c.DirectPosts, func(post history.DirectPost) bool {
		isCovered := func(attestation history.Attestation) bool {
			return post.Observed <= attestation.Returned && attestation.Returned < start
		}
		return post.Observed <= end+c.run.Ledger.BlockInterval() && !slices.ContainsFunc(c.coverage.Clients[post.Client], isCovered)
	})
}

// listSteadyVerdicts returns the consistent verdicts whose cost accrued during the load and before any cheat.
func (c *checker) listSteadyVerdicts() []history.Verdict {
	var steady []history.Verdict
	for index, verdict := range c.verdicts {
		hasCheat := slices.ContainsFunc(c.Cheats, func(cheat history.Cheat) bool { return cheat.Started <= verdict.Decided })
		if index > 0 && len(c.Loads) > 0 && verdict.Outcome == protocol.Consistent && !hasCheat &&
			c.Loads[0].Started <= c.verdicts[index-1].Decided && verdict.Decided <= c.Loads[0].Ended {
			steady = append(steady, verdict)
		}
	}
	return steady
}

func mapSlice[T, U any](elements []T, convert func(T) U) []U {
	converted := make([]U, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}
