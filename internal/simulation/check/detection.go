package check

import (
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// noEpoch is the covering epoch of an operation that has none.
const noEpoch = math.MaxUint64

// checkLinearizability sweeps a key once, and twice more if it has a violation:
// to find the earliest covering epoch of each, and to see whether any remains
// without the victims of cheats.
func (c *checker) checkLinearizability(totals *keyTotals, key history.KeyHistory) {
	previousCount := totals.violationCount
	sweep := linearizer{tolerance: c.ClockTolerance, report: func(violation) { totals.violationCount++ }}
	if sweep.checkKey(key.Operations); totals.violationCount == previousCount {
		return
	}
	sweep.getRank = c.getCoveringEpoch
	sweep.report = func(found violation) {
		c.checkViolationVerdict(totals, key.Key, found)
		for _, operation := range []*row{found.operation, found.witness} {
			if operation != nil && c.victims[operation.Client] {
				totals.violatedVictims = append(totals.violatedVictims, operation.Client)
			}
		}
	}
	sweep.checkKey(key.Operations)

	if !c.hasRunEvent() && c.firstConviction != never {
		return
	}
	sweep.getRank, sweep.isExcluded = nil, func(operation *row) bool { return c.victims[operation.Client] }
	sweep.report = func(found violation) { totals.linearizability.addf("%s", found.describe(key.Key)) }
	sweep.checkKey(key.Operations)
}

// violatingCheatKinds are the cheats whose victim accepts a response that no linearization admits.
var violatingCheatKinds = []scenario.CheatKind{
	scenario.CheatStaleRead, scenario.CheatRollback, scenario.CheatSplitView, scenario.CheatReorderWrites, scenario.CheatDropWrite,
	scenario.CheatFalseNotFound, scenario.CheatPaddedBranch, scenario.CheatHiddenRollback, scenario.CheatStallVictim,
}

// checkInjectedViolations fails for each such cheat whose violation the sweeps did not find.
// A history or a tolerance that hides a known violation could hide any other.
func (c *checker) checkInjectedViolations(totals *keyTotals) {
	slices.Sort(totals.violatedVictims)
	isViolated := func(victim history.ClientID) bool {
		_, found := slices.BinarySearch(totals.violatedVictims, victim)
		return found
	}
	for _, cheat := range c.Cheats {
		if slices.Contains(violatingCheatKinds, cheat.Kind) && len(cheat.Victims) > 0 && !slices.ContainsFunc(cheat.Victims, isViolated) {
			totals.linearizability.addf("the %s cheat at %.3fs left no violation in the operations of clients %d; the history lacks events, or the clock tolerance of %s hides it",
				cheat.Kind, cheat.Started.Seconds(), cheat.Victims, c.ClockTolerance)
		}
	}
}

func (c *checker) getCoveringEpoch(operation *row) uint64 {
	if attestation, _ := c.coverage.Find(operation); operation.IsOK() && attestation != nil {
		if c.victims[operation.Client] { // Its log position may be on another branch.
			return attestation.Epoch
		}
		return operation.FindCoveringEpoch(c.verdicts, attestation.Epoch)
	}
	return noEpoch
}

// checkViolationVerdict applies G2 to one violation. Its epoch is the first that covers all its operations.
func (c *checker) checkViolationVerdict(totals *keyTotals, key string, found violation) {
	var epoch uint64
	var occurred history.Time
	isOnSchedule := true
	for _, operation := range []*row{found.operation, found.witness} {
		if operation != nil {
			_, isAbandoned := c.coverage.Find(operation)
			epoch, occurred = max(epoch, c.getCoveringEpoch(operation)), max(occurred, operation.Returned)
			isOnSchedule = isOnSchedule && !isAbandoned
		}
	}
	if epoch == noEpoch {
		return
	}
	totals.attestedCount++
	index, hasVerdict := c.findVerdict(epoch)
	for _, verdict := range c.verdicts[index:] {
		if verdict.Outcome == protocol.Consistent {
			totals.g2.addf("epoch %d is consistent, but epoch %d covers a violation: %s", verdict.Epoch, epoch, found.describe(key))
			return
		}
	}
	detected := c.firstConviction
	if hasVerdict {
		detected = min(detected, c.verdicts[index].Observed)
	}
	if detected == never {
		totals.g2.addf("epoch %d has no verdict, but covers a violation: %s", epoch, found.describe(key))
		return
	}
	limit := 2*c.run.Ledger.EpochDuration() + c.sumLedgerDowntime(occurred, detected) + c.ClockTolerance
	if isOnSchedule && detected-occurred > limit {
		totals.g2.addf("the verdict came %s after a violation; the limit is %s: %s", detected-occurred, limit, found.describe(key))
	}
}

// sumLedgerDowntime returns the time between start and end in which faults kept verdicts from advancing.
func (c *checker) sumLedgerDowntime(start, end history.Time) time.Duration {
	var total time.Duration
	for _, fault := range c.Faults {
		overlap := max(0, min(end, fault.Ended)-max(start, fault.Started))
		switch {
		case fault.Role == scenario.RoleValidator && 3*fault.Count < c.run.ValidatorCount:
			// The chain loses only the slots of those validators.
			total += overlap * time.Duration(fault.Count) / time.Duration(c.run.ValidatorCount)
		case fault.Role == scenario.RoleValidator, fault.Kind == scenario.FaultLedgerOutage, c.stopsAggregators(fault):
			total += overlap
		}
	}
	return total
}

// stopsAggregators reports whether fault can leave a group without its quorum.
func (c *checker) stopsAggregators(fault history.Fault) bool {
	return fault.Kind == scenario.FaultRestartCluster ||
		fault.Role == scenario.RoleAggregator && c.countFaultyNodes(fault) > (c.run.AggregatorGroupSize-1)/3
}

// countFaultyNodes returns the nodes of fault's role that it and the faults that overlap it hit.
func (c *checker) countFaultyNodes(fault history.Fault) int {
	nodeCount := 0
	for _, other := range c.Faults {
		if other.Role == fault.Role && other.Started <= fault.Ended && fault.Started <= other.Ended {
			nodeCount += other.Count
		}
	}
	return nodeCount
}

// checkDetection completes G2: a conviction is permanent.
func (c *checker) checkDetection(totals *keyTotals) Result {
	isConvicted := false
	for _, verdict := range c.verdicts {
		isConvicted = isConvicted || verdict.Outcome == protocol.Convicted ||
			slices.ContainsFunc(c.Convictions, func(conviction history.Conviction) bool { return conviction.Height < verdict.Height })
		if isConvicted && verdict.Outcome != protocol.Convicted {
			totals.g2.addf("epoch %d is %s after a conviction", verdict.Epoch, verdict.Outcome)
		}
	}
	return totals.g2.getResult("G2", "%d violations among attested operations; none under a consistent epoch, none with a late verdict", totals.attestedCount)
}

// checkHonestServer checks G3, and that every rejected response and unverified epoch has a cause.
func (c *checker) checkHonestServer(violationCount int) Result {
	var found failures
	for _, verdict := range c.SuccessorVerdicts {
		if verdict.Outcome == protocol.Convicted { // No cheat is injected into a successor.
			found.addf("epoch %d of the successor log %s is convicted", verdict.Epoch, verdict.Log)
		}
	}
	hasCheated := func(instant history.Time) bool {
		return c.hasServerCheatBefore(instant) || !c.hasRunEvent() && violationCount > 0
	}
	if c.firstConviction != never && !hasCheated(c.firstConviction) {
		found.addf("the server was convicted at %.3fs, before any cheat by it", c.firstConviction.Seconds())
	}
	for _, attestation := range c.Attestations {
		if attestation.RejectedCount > 0 && !hasCheated(attestation.Returned) {
			found.addf("client %d attested %d rejected responses at %.3fs, before any cheat", attestation.Client, attestation.RejectedCount, attestation.Returned.Seconds())
		}
	}
	unverifiedCount := 0
	for index, verdict := range c.verdicts {
		// A negative time is before the recording, whose faults are unknown.
		if verdict.Outcome != protocol.Unverified || verdict.Decided < 0 {
			continue
		}
		switch unverifiedCount++; {
		case hasCheated(verdict.Observed):
		case !c.hasServerOutageBefore(verdict.Decided):
			found.addf("epoch %d is unverified (%s) without a cheat or an outage of the server", verdict.Epoch, verdict.Reason)
		case index == len(c.verdicts)-1:
			found.addf("epoch %d is unverified (%s) and no later epoch covers it, although the server is honest", verdict.Epoch, verdict.Reason)
		}
	}
	return found.getResult("G3", "no conviction before a cheat; %d unverified epochs, none without a cause", unverifiedCount)
}

// hasServerOutageBefore reports whether, in the epoch before instant, a fault
// hit more than one server node or cut the aggregators off.
func (c *checker) hasServerOutageBefore(instant history.Time) bool {
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		isOutage := fault.Role == scenario.RoleServer && c.countFaultyNodes(fault) > 1 || c.stopsAggregators(fault)
		return isOutage && fault.Started <= instant && instant <= fault.Ended+c.run.Ledger.EpochDuration()
	})
}
