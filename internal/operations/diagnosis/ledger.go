package diagnosis

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// maxClockLagSlots is the lead of the ledger on a clock that skew can explain.
const maxClockLagSlots = 4

// maxObservationSkewBlocks is the lead of the tip beyond the confirmation depth that two reads at different times can explain.
const maxObservationSkewBlocks = 1

// clockSlotRulesVersion is one that only validators which report ClockSlot execute.
const clockSlotRulesVersion = 3

// isClockBeforeStart reports whether the clock of a validator on a running ledger precedes the genesis file's start time.
func isClockBeforeStart(status *ValidatorStatus) bool {
	return status.ClockSlot == 0 && status.Slot > maxClockLagSlots && status.RulesVersion >= clockSlotRulesVersion
}

func isValidatorReady(status *ValidatorStatus) bool { return !status.Recovering }

// getMedian returns the median over the ready validators, so that a faulty or lagging one decides nothing.
func (o *Observation) getMedian(getValue func(*ValidatorStatus) uint64) uint64 {
	ready, _ := splitReports(o.Validators, isValidatorReady)
	values := make([]uint64, max(1, len(ready)))
	for index, status := range ready {
		values[index] = getValue(status)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (o *Observation) getTipAgeSlots() uint64 {
	return o.getMedian(func(status *ValidatorStatus) uint64 { return subtractSaturating(status.Slot, status.Tip.Slot) })
}

func (d *Diagnosis) checkLedger(o *Observation) {
	finalHeight := o.getMedian(func(status *ValidatorStatus) uint64 { return status.Final.Height })
	isCurrent := func(status *ValidatorStatus) bool {
		return isValidatorReady(status) && status.Final.Height+o.Genesis.Ledger.EpochBlocks >= finalHeight
	}
	ready, downURLs := splitReports(o.Validators, isCurrent)
	writable, _ := splitReports(o.Validators, func(status *ValidatorStatus) bool { return isCurrent(status) && !status.RefusesWrites })
	if d.Validators = fmt.Sprintf("%d of %d validators ready", len(ready), len(o.Validators)); len(writable) < len(ready) {
		d.Validators = fmt.Sprintf("%d of %d validators take writes", len(writable), len(o.Validators))
	}
	depth, witnessCount := o.Genesis.Ledger.ConfirmationDepth, o.Genesis.GetValidatorWitnessCount()
	// The slots of those validators stand still, so they find their own tips recent, and o.Audit may have one of them.
	stoppedClocks, _ := splitReports(o.Validators, isClockBeforeStart)
	switch {
	case o.Audit == nil || len(ready) < witnessCount:
		d.addProblemf(ledgerUnreachable, "%s; reading the ledger needs %d that agree", d.Validators, witnessCount)
	case len(writable) < witnessCount:
		d.addProblemf(ledgerRefusesWrites, "%s", d.Validators)
	case len(o.Validators)-len(stoppedClocks) < o.Genesis.GetValidatorQuorum():
		d.addProblemf(ledgerStalled, "the clocks of %d of %d validators are before the start of the ledger", len(stoppedClocks), len(o.Validators))
	case len(ready) < o.Genesis.GetValidatorQuorum() && o.Audit.TipHeight > o.Audit.FinalHeight+depth+maxObservationSkewBlocks:
		d.addProblemf(ledgerStalled, "%s; finality needs %d", d.Validators, o.Genesis.GetValidatorQuorum())
	case o.getTipAgeSlots() > 2*depth:
		d.addProblemf(ledgerStalled, "no block for %d s, since height %d", o.convertToSeconds(o.getTipAgeSlots()), o.Audit.TipHeight)
	case o.Audit.TipHeight > o.Audit.FinalHeight+3*depth:
		d.addProblemf(ledgerStalled, "its tip is at height %d and its final block at %d", o.Audit.TipHeight, o.Audit.FinalHeight)
	case o.areWritesDropped():
		d.addProblemf(ledgerRefusesWrites, "its blocks are empty, although running aggregators have bundles to post")
	}
	d.IsLedgerAtFault = len(d.Problems) > 0
	if len(downURLs) > 0 && d.IsLedgerReachable() {
		d.addProblemf(validatorDown, "unreachable, catching up or over an epoch behind: %s", downURLs)
	}
	d.checkValidatorVersionsAndClocks(o)
}

// areWritesDropped reports whether no block has taken a write since an epoch became due, although every group has a running quorum.
func (o *Observation) areWritesDropped() bool {
	tip, waitedBlocks := o.Audit.Tip, o.countWaitedBlocks(o.Audit.Tip.NextEpoch)
	return waitedBlocks > o.getToleratedBlocks() && tip.OpenEpoch == tip.NextEpoch && !slices.ContainsFunc(o.AggregatorGroups, o.lacksQuorum) &&
		o.getMedian(func(status *ValidatorStatus) uint64 { return status.WriteAgeSlots }) >= waitedBlocks
}

func (d *Diagnosis) checkValidatorVersionsAndClocks(o *Observation) {
	var outdatedURLs, behindURLs urlList
	var maxLagSlots uint64
	for index, report := range o.Validators {
		reporters, _ := splitReports(o.Validators, func(status *ValidatorStatus) bool { return slices.Contains(status.OutdatedValidators, index) })
		if len(reporters) >= o.Genesis.GetValidatorWitnessCount() {
			outdatedURLs = append(outdatedURLs, report.URL)
		}
		if status := report.Status; status != nil && (status.ClockSlot > 0 || isClockBeforeStart(status)) && status.Slot > status.ClockSlot+maxClockLagSlots {
			behindURLs, maxLagSlots = append(behindURLs, report.URL), max(maxLagSlots, status.Slot-status.ClockSlot)
		}
	}
	if len(outdatedURLs) > 0 {
		d.addProblemf(validatorOutdated, "the latest contract rules wait for %s", outdatedURLs)
	}
	if stoppedClocks, _ := splitReports(o.Validators, isClockBeforeStart); len(stoppedClocks) > 0 {
		d.addProblemf(clockBehind, "on %s; %d of those clocks are before the start of the ledger", behindURLs, len(stoppedClocks))
	} else if len(behindURLs) > 0 {
		d.addProblemf(clockBehind, "by up to %d s on %s", o.convertToSeconds(maxLagSlots), behindURLs)
	}
}

// getLogStatus returns the latest status that a validator has proven, or nil.
func (o *Observation) getLogStatus() (latest *protocol.LogStatus) {
	for _, report := range o.Validators {
		if report.Status != nil && report.Status.LogStatus != nil && (latest == nil || report.Status.LogStatus.Compare(latest) > 0) {
			latest = report.Status.LogStatus
		}
	}
	return latest
}
