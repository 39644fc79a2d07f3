package deterministic

import (
	"cmp"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

// verdictTimeoutEpochs bounds the time from an epoch's window to its final verdict: 4 epochs of deferrals,
// one for the deadline, a fork and finality, and one for the blocks that faulty validators and forks leave empty.
const verdictTimeoutEpochs = 6

// checkVerdictDelay requires a final verdict for every epoch within a bound, whatever the adversary does, while no node or link fails.
func (w *world) checkVerdictDelay() {
	epoch := uint64(len(w.observer.finalVerdicts))
	if len(w.plan.faultKinds) == 0 && w.observer.greatestHeight > w.genesis.Ledger.WindowEndHeight(epoch+verdictTimeoutEpochs) {
		w.failf(Timeliness, "epoch %d has no final verdict %d epochs after its window", epoch, verdictTimeoutEpochs)
	}
}

// findMissingProgress describes what the system has not yet done after the faults have ended, or returns "".
func (w *world) findMissingProgress() string {
	final, isHonest := w.observer.getFinal().getLog(), w.plan.isProviderHonest()
	lastEpoch := max(w.genesis.Ledger.OpenEpochAt(w.faults.endHeight), final.LatestConfiguration().FirstEpoch)
	for _, c := range w.clients {
		if !c.isOffline {
			return c.name + " has no covering epoch"
		}
		// A client that settled for the faulty aggregator's distant epoch is audited sooner all the same.
		if epoch := c.attestation.coveringEpoch; w.byzantine == nil || epoch != w.byzantine.acknowledgedEpoch {
			lastEpoch = max(lastEpoch, epoch)
		}
		if isHonest && c.attestation.Views[0].Size > final.Progress.Saved.Size {
			return "the operation of " + c.name + " is not saved"
		}
	}
	verdicts := w.observer.finalVerdicts
	switch {
	case uint64(len(verdicts)) <= lastEpoch:
		return fmt.Sprintf("epoch %d has no final verdict", len(verdicts))
	case w.plan.replacedCount > 0 && final.Configurations[0].Sequence == 0:
		return "the replacement is not in force"
	case isHonest && verdicts[len(verdicts)-1].Outcome != protocol.Consistent:
		return "the honest server is not consistent"
	}
	return cmp.Or(w.findMissingConviction(), w.findLaggingNode())
}

// findMissingConviction describes a conviction that the evidence in reach of the correct aggregators requires, or returns "".
func (w *world) findMissingConviction() string {
	s := w.cheater
	if s == nil || (s.cheat.withholds && !s.cheat.releasesLog) {
		return ""
	}
	isConvicted := w.observer.getFinal().getLog().ConvictionCount > 0
	if !isConvicted && s.isExposed && w.faults.lostAggregator == nil {
		return "a commitment to a side branch is not convicted"
	}
	for _, victim := range w.attestations {
		if victim.name == anonymousName || !victim.isCovered || !w.isCheated(victim) {
			continue
		}
		// Receipts are not durable and are sent once, so any fault may lose them.
		hasReceipts := victim.receipts != nil && s.cheat.forks && !s.cheat.splitsAggregators && !s.cheat.withholds && !victim.isDirect && len(w.plan.faultKinds) == 0
		switch {
		case !isConvicted && (victim.Views[0].Size <= w.main.checkpoint.Size || !w.plan.hasTactic(tacticRefuseProbes)):
			return "the server cheated " + victim.name + " and serves its log, but is not convicted"
		case !isConvicted && hasReceipts:
			return "the receipts of " + victim.name + " contradict the log, but the server is not convicted"
		case hasReceipts && !w.observer.isKeyNamed:
			return victim.name + " offered its receipts, but no conviction names the key"
		}
	}
	return ""
}

// findLaggingNode describes a correct node that has not caught up, or returns "".
func (w *world) findLaggingNode() string {
	final := w.observer.getFinal().getLog()
	for _, v := range w.validators {
		if header, _ := v.core.GetFinal(); !v.isFaulty && (v.core.CheckReady() != nil || header.Height <= w.faults.endHeight) {
			return v.name + " has not caught up"
		}
	}
	for _, a := range w.aggregators {
		if final.IsAggregator(aggregatorKeys[a.index].Public(), final.NextEpoch) && !a.core.GetStatus().IsRecovered {
			return a.name + " has not recovered"
		}
	}
	if w.cluster != nil {
		return w.cluster.findLaggingReplica()
	}
	return ""
}
