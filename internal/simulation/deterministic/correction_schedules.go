package deterministic

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// faultStalledList is in the plans of WorkloadCorrection only, so it is not among faultKinds.
const faultStalledList faultKind = "stalled list"

// stallKind is the fault of the new members that keeps their list from starting.
type stallKind string

const (
	// stallRemoval outlasts the faults, so only a correction restores progress.
	stallRemoval       stallKind = "removal"
	stallCrash         stallKind = "crash"
	stallValidatorsCut stallKind = "no validators"
	stallPeersCut      stallKind = "no validators and some peers"
	// stallRelayedState also restarts the members, which then take the final state from their peers.
	stallRelayedState stallKind = "relayed state"
)

// correctionPlan describes a list of aggregators that does not start in time, and the owner's reaction.
type correctionPlan struct {
	stallKind stallKind
	// The last stalledCount new members fail in stallSlot, for stallSlots.
	stalledCount          int
	stallSlot, stallSlots uint64
	// correctedCount is the replacedCount of the corrected list.
	correctedCount int
	// correctionDelaySlots is the time from the final aborts to the correction.
	correctionDelaySlots uint64
	// schedulesSecondList makes the owner first post the corrected list for a later epoch.
	schedulesSecondList bool
}

// scheduleCorrection keeps the cheat and, for half of the seeds, the faults of WorkloadFaults.
// Some seeds have those of WorkloadHandover or WorkloadConfirmation instead.
func (p *plan) scheduleCorrection(random *rand.Rand) {
	switch variant := random.IntN(16); {
	case variant == 0:
		p.scheduleHandover(random)
	case variant < 4:
		p.selectConfirmationTactics(random)
	case variant < 10:
		p.faultKinds = nil
	}
	p.replacedCount, p.replacementSlot, p.retirementSlot, p.faultSlots = 2+random.IntN(groupSize-1), 2+random.Uint64N(epochBlocks), 0, 6*epochBlocks
	p.cheatSlot, p.replicaRequestRate = 5+random.Uint64N(4*epochBlocks), 0.005
	p.correctionPlan = correctionPlan{
		stallKind: drawElement(random, stallRemoval, stallCrash, stallValidatorsCut, stallPeersCut, stallRelayedState), stalledCount: 2 + random.IntN(p.replacedCount-1),
		stallSlot: 1 + random.Uint64N(p.replacementSlot+epochBlocks/2), stallSlots: epochBlocks + random.Uint64N(4*epochBlocks),
		correctedCount: drawElement(random, 0, 0, 1, 2), correctionDelaySlots: drawElement[uint64](random, 0, 0, 8, 2*epochBlocks), schedulesSecondList: random.IntN(4) == 0,
	}
	if p.stallKind == stallRemoval {
		p.stallSlot, p.correctedCount, p.hasFaultyAggregator, p.isolatesVictim = 1, min(p.correctedCount, 1), false, false
	}
	p.faultKinds = append(p.faultKinds, faultStalledList)
}

// injectStall runs in each slot. A final list that is unstarted counts as a fault too.
func (w *world) injectStall() {
	p := &w.plan
	if len(w.observer.getFinal().getLog().ListUnstarted()) > 0 {
		w.recordFault(1)
	}
	if w.getSlot() != p.stallSlot {
		return
	}
	w.countEvent("stall by " + string(p.stallKind))
	w.recordFault(max(p.stallSlots, p.replacementSlot+p.finalityPauseSlots))
	for _, a := range w.aggregators[len(w.aggregators)-p.stalledCount:] {
		switch p.stallKind {
		case stallRemoval, stallCrash:
			a.isRemoved = p.stallKind == stallRemoval
			w.crashProcess(a.process, p.stallSlots+w.drawBetween(0, 8))
		case stallRelayedState:
			w.crashProcess(a.process, 0)
			w.cutLinks(a.process, w.network.processes[:len(w.validators)], p.stallSlots)
		case stallPeersCut:
			w.cutLinks(a.process, []*process{w.aggregators[0].process, w.aggregators[1].process}, p.stallSlots)
			fallthrough
		case stallValidatorsCut:
			w.cutLinks(a.process, w.network.processes[:len(w.validators)], p.stallSlots+w.drawBetween(0, 8))
		}
	}
}

// fetchPeerState models internal/aggregator's polls for the final state, which end with the validators' first answer.
func (a *aggregator) fetchPeerState() {
	w := a.world
	if w.plan.stallKind != stallRelayedState || a.hasFollowedLedger {
		return
	}
	var summary *audit.Summary
	peer := drawElement(w.random, w.aggregators...)
	call(w, a.process, peer.process, func() (*observedBlock, bool) {
		return peer.follower.final, peer.hasFollowedLedger && peer.servePeer(a, func() { summary = copyMessage(peer.core.Summarize(true)) })
	}, func(final *observedBlock) {
		if height := final.header.Height; !a.hasFollowedLedger && height > a.relayedHeight {
			a.relayedHeight = height
			a.step(func() {
				a.core.ReceiveSummary(aggregatorKeys[peer.index].Public(), summary)
				a.core.UpdateLedger(audit.LedgerUpdate{TipHeight: height, FinalHeight: height, Tip: final.getLog(), Final: final.getLog(), IsRelayed: true})
			})
		}
	})
}

// recordSignature notes that a correct aggregator has acknowledged or cosigned under the configuration with sequence.
func (w *world) recordSignature(sequence uint64) {
	if !slices.Contains(w.signedSequences, sequence) {
		w.signedSequences = append(w.signedSequences, sequence)
		w.checkCorrections()
	}
}

// checkCorrections requires that nothing is signed, before or afterwards, under a configuration that a final correction replaces.
func (w *world) checkCorrections() {
	configurations := w.observer.finalConfigurations
	for index, earlier := range configurations {
		isCorrected := slices.ContainsFunc(configurations[index+1:], func(later protocol.LogConfiguration) bool { return later.FirstEpoch <= earlier.FirstEpoch })
		if isCorrected && slices.Contains(w.signedSequences, earlier.Sequence) {
			w.failf(Rule, "an aggregator has signed under configuration %d, which a correction replaces without a handover", earlier.Sequence)
		}
	}
}
