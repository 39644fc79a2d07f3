package deterministic

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// verdictTimeoutEpochs bounds the time from an epoch's window to its final verdict: 4 epochs for a slow aggregator,
// one for the deadline, a fork and finality, and one for the blocks that faulty validators and forks leave empty.
const verdictTimeoutEpochs = 6

// convictionTimeoutBlocks bounds the blocks from an online victim's stale read to the one that convicts:
// 3 until its view query, 2 for the answer and the receipts, 1 for the evidence to wait, and 2 to reach a correct leader.
const convictionTimeoutBlocks = 8

// checkVerdictDelay requires a final verdict for every epoch within a bound, whatever the adversary does. Only the duration of faults extends it.
func (w *world) checkVerdictDelay() {
	epoch := uint64(len(w.observer.finalVerdicts))
	w.recordFaultyHeight()
	if w.observer.greatestHeight > w.genesis.Ledger.WindowEndHeight(epoch+verdictTimeoutEpochs)+w.countFaultDelayBlocks(epoch) {
		w.failf(Timeliness, "epoch %d has no final verdict %d epochs after its window", epoch, verdictTimeoutEpochs)
	}
	for cheated := epoch; w.genesis.Ledger.BoundaryHeight(cheated+1) < w.observer.greatestHeight; cheated++ {
		if w.cheatedEpochs[cheated] && w.genesis.Ledger.BoundaryHeight(cheated+1)+w.countFaultDelayBlocks(epoch) < w.observer.greatestHeight {
			w.failf(Timeliness, "epoch %d covers a cheated client, but has no final verdict 2 epochs after its start", cheated)
		}
	}
	if chain := w.observer.finalChain; w.convictionHeight > 0 && uint64(len(chain)) > w.convictionHeight && chain[w.convictionHeight].getLog().ConvictionCount == 0 {
		w.failf(Timeliness, "no conviction follows an online victim's stale read within %d blocks, at height %d", convictionTimeoutBlocks, w.convictionHeight)
	}
}

// countFaultDelayBlocks returns how much faults may delay the verdicts from epoch on: each block
// during which one lasted, as many again to catch up, and the time to regain finality.
func (w *world) countFaultDelayBlocks(epoch uint64) uint64 {
	index, _ := slices.BinarySearch(w.faults.faultyHeights, (epoch-min(epoch, 1))*epochBlocks)
	if blockCount := uint64(len(w.faults.faultyHeights) - index); blockCount > 0 {
		return 2*blockCount + w.plan.confirmationDepth
	}
	return 0
}

// findMissingProgress describes what the system has not yet done after the faults have ended, or returns "".
func (w *world) findMissingProgress() string {
	final, isHonest := w.observer.getFinal().getLog(), w.plan.isProviderHonest()
	lastEpoch := max(w.genesis.Ledger.OpenEpochAt(w.faults.endHeight), final.LatestConfiguration().FirstEpoch)
	for _, c := range w.clients {
		if !c.isOffline {
			return c.name + " has an attestation without a covering epoch, or a pending write"
		}
		for _, sent := range c.attestations {
			lastEpoch = max(lastEpoch, sent.coveringEpoch)
			if isHonest && w.retirement == nil && sent.Views[len(sent.Views)-1].Size > final.Progress.Saved.Size {
				return "an operation of " + c.name + " is not saved"
			}
		}
	}
	verdicts := w.observer.finalVerdicts
	switch {
	case uint64(len(verdicts)) <= lastEpoch:
		return fmt.Sprintf("epoch %d has no final verdict", len(verdicts))
	case w.findMissingHandover() != "":
		return w.findMissingHandover()
	case isHonest && !w.hasExpectedOutcome(verdicts[len(verdicts)-1]):
		return "the honest server is not consistent"
	case w.needsFinalConfirmation():
		return "no read from the honest server is confirmed"
	case w.retirement != nil && !final.Retired:
		return "the log is not retired"
	case w.retirement != nil && w.retirement.successor.findMissingVerdict() != "":
		return w.retirement.successor.findMissingVerdict()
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
	// A server that gives every aggregator the side branch withholds its main log.
	servesMain := !s.cheat.splitsAggregators || slices.ContainsFunc(w.aggregators, func(a *aggregator) bool {
		_, _, isMember := w.observer.getFinal().getLog().LatestConfiguration().FindAggregator(aggregatorKeys[a.index].Public())
		return !s.isTargeted[a.index] && isMember && !a.isRemoved
	})
	isExposed := func(view protocol.Checkpoint) bool {
		return w.isCheated([]protocol.Checkpoint{view}) && ((servesMain && view.Size <= w.main.checkpoint.Size) || !w.plan.hasTactic(tacticRefuseProbes))
	}
	for _, c := range w.clients {
		switch {
		case !isConvicted && slices.ContainsFunc(c.attestations, func(sent *attestation) bool { return sent.isCovered && slices.ContainsFunc(sent.Views, isExposed) }):
			return "the server cheated " + c.name + " and serves its log, but is not convicted"
		case !isConvicted && c.hasConvictingReceipts():
			return "the receipts of " + c.name + " contradict the log, but the server is not convicted"
		case !w.observer.isKeyNamed && c.hasConvictingReceipts():
			return c.name + " offered its receipts, but no conviction names the key"
		}
	}
	return ""
}

// hasConvictingReceipts reports whether c offers receipts that contradict the log of the correct aggregators.
// Any fault may lose them. So may a provider that uses up the budget for receipts while it holds back the write.
func (c *client) hasConvictingReceipts() bool {
	p := &c.world.plan
	return c.hasStaleRead && c.offersReceipts && p.isFaultFree() && !p.cheat.splitsAggregators && !p.cheat.withholds
}

// startConvictionTimer bounds the time to a final conviction for a victim that stays online or closes, and that can reach the aggregators.
func (w *world) startConvictionTimer(victim *client) {
	if w.convictionHeight == 0 && victim.hasConvictingReceipts() && !victim.abandonsSession && w.plan.clientLossRate == 0 &&
		!w.plan.losesReports && !w.plan.hasTactic(tacticUnreleasedViews) && !w.plan.hasTactic(tacticProlongLag) {
		w.countEvent("timed conviction")
		w.convictionHeight = w.observer.greatestHeight + convictionTimeoutBlocks
		if w.plan.cheat.commitsOnLosingBranch {
			w.convictionHeight += protocol.MaxForkDepth + 1 // The winning branch takes no transactions.
		}
	}
}

// requestFinalConfirmation has a new client read from an honest provider after the faults, until one such read is confirmed.
func (w *world) requestFinalConfirmation() {
	if !w.needsFinalConfirmation() || w.getSlot()%4 != 0 {
		return
	}
	c := w.newClient()
	c.policy, c.isRunning, c.core = session.PolicyRequire, true, session.New(session.Config{
		Ledger: &w.genesis.Ledger, Limits: &w.plan.sessionLimits, GenerateHash: w.drawHash, ManualAttestation: true,
	}, c.status)
	c.read(c.policy, false, func(response *protocol.ReadResponse, _ *session.Call) {
		w.hasFinalConfirmation = w.hasFinalConfirmation || response != nil
	})
}

func (w *world) needsFinalConfirmation() bool {
	return w.plan.isProviderHonest() && w.retirement == nil && !w.hasFinalConfirmation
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
		if final.IsAggregator(aggregatorKeys[a.index].Public(), final.NextEpoch) && !a.isRemoved && !a.core.GetStatus().IsRecovered {
			return a.name + " has not recovered"
		}
	}
	if w.cluster != nil {
		return cmp.Or(w.cluster.findLaggingReplica(), w.cluster.deleter.findMissingDeletion())
	}
	return ""
}
