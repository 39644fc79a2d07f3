package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// handoverRecord is the state of the handover's faults and checks.
type handoverRecord struct {
	// faultSlot is the slot in which plan.handoverFault has started, or 0.
	faultSlot uint64
	// probedSize is the size of the log before the last epoch of that fault.
	probedSize uint64
	// hasConfirmedRead says that a new client's read in that epoch was confirmed.
	hasConfirmedRead bool
	// stops has the latest takeover that each aggregator has synced, by index in aggregatorKeys.
	stops [2 * groupSize]syncedTakeover
}

type syncedTakeover struct {
	sequence, millis uint64
	lostDiskCount    int
}

// getTakeoverHeight returns the first height whose finality activates configuration. It is stated here so that the checks notice a change to the production rule.
func (w *world) getTakeoverHeight(configuration *protocol.LogConfiguration) uint64 {
	return configuration.FirstEpoch*epochBlocks + w.genesis.Ledger.WindowBlocks - w.plan.confirmationDepth
}

// checkHandover takes the cosignature of each durable step, which may be nil. No configuration may sign before its proof exists, or after a stop.
func (a *aggregator) checkHandover(cosignature *protocol.Cosignature) {
	w, stop := a.world, &a.world.handover.stops[a.index]
	if w.plan.replacedCount == 0 {
		return
	}
	status, configurations := a.core.GetStatus(), w.observer.finalConfigurations
	if status.ActiveSequence > stop.sequence {
		*stop = syncedTakeover{status.ActiveSequence, w.nowMillis, len(a.lostLogs)}
	}
	if stoppedCount := a.countEarlierStops(&configurations[status.ActiveSequence]); status.IsRecovered && stoppedCount > groupSize-aggregatorQuorum {
		w.failf(Rule, "%s has recovered under configuration %d, although %d members had stopped before its start", a.name, status.ActiveSequence, stoppedCount)
	}
	if cosignature == nil || cosignature == a.cosignature {
		return
	}
	switch sequence := cosignature.ConfigurationSequence; {
	case sequence >= uint64(len(configurations)) || (sequence > 0 && w.observer.getFinal().header.Height < w.getTakeoverHeight(&configurations[sequence])):
		w.failf(Rule, "%s cosigns under configuration %d before its takeover is final", a.name, sequence)
	case sequence < stop.sequence && stop.lostDiskCount == len(a.lostLogs):
		w.failf(Rule, "%s cosigns under configuration %d after it has stopped", a.name, sequence)
	}
}

// countEarlierStops counts the members of configuration that had stopped before this one started, and still have that disk. It is 0 for another node.
func (a *aggregator) countEarlierStops(configuration *protocol.LogConfiguration) (stoppedCount int) {
	isMember := func(candidate *aggregator) bool {
		_, _, found := configuration.FindAggregator(aggregatorKeys[candidate.index].Public())
		return found
	}
	for _, peer := range a.world.aggregators {
		stop := a.world.handover.stops[peer.index]
		if stop.sequence > configuration.Sequence && stop.millis < a.startMillis && stop.lostDiskCount == len(peer.lostLogs) && isMember(a) && isMember(peer) {
			stoppedCount++
		}
	}
	return stoppedCount
}

func (a *aggregator) checkStartReport() {
	if saved := a.follower.final.getLog().Progress.Saved; saved.Size > 0 && !a.log.contains(saved) {
		a.world.failf(Rule, "%s reports its start without the saved log of size %d", a.name, saved.Size)
	}
}

// findMissingHandover describes the owner's list unless it is in force. A provider can keep new members on another branch than the saved one.
func (w *world) findMissingHandover() string {
	final := w.observer.getFinal().getLog()
	if slices.Equal(final.Configurations[0].AggregatorGroups[0], w.getIntendedGroup()) || (final.GetProposal() != nil && w.plan.cheat.splitsAggregators) {
		return ""
	}
	return "the owner's list is not in force"
}

// checkSchedule requires start reports of a quorum for the list that block schedules, unless its members are unchanged.
func (w *world) checkSchedule(block *observedBlock, scheduled *protocol.LogConfiguration) {
	parent := block.parent.getLog()
	isStart := func(t *protocol.Transaction) bool {
		return t.Report != nil && t.Report.ProposalStart != nil && (parent.GetProposal() == nil || *t.Report.ProposalStart == parent.GetProposal().ComputeID())
	}
	if count := countSenders(block, 1, isStart); count < aggregatorQuorum && !slices.Equal(scheduled.AggregatorGroups[0], parent.LatestConfiguration().AggregatorGroups[0]) {
		w.failf(Rule, "configuration %d is scheduled after %d start reports", scheduled.Sequence, count)
	}
}
