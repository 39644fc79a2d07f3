package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/protocol"
)

// scheduleHandover replaces aggregators of a loaded, honest provider. No epoch may become unverified.
func (p *plan) scheduleHandover(random *rand.Rand) {
	p.loadHonestProvider()
	p.finality, p.validatorCount, p.faultyValidatorCount = protocol.FinalityQuorum, 7, 0
	p.replacedCount, p.replacementSlot, p.faultSlots = 1+random.IntN(groupSize), epochBlocks+random.Uint64N(epochBlocks), 10*epochBlocks
	p.finalityPauseSlots = drawElement[uint64](random, 0, 3*epochBlocks, 8*epochBlocks)
	p.newMembersLoadListings = random.IntN(2) == 0
}

func (w *world) injectHandoverFaults() {
	if w.plan.finalityPauseSlots > 0 {
		w.countEvent("handover without finality")
		for _, v := range w.validators[:w.plan.getValidatorFaultLimit()+1] {
			w.crashProcess(v.process, w.plan.finalityPauseSlots)
		}
	}
	for _, a := range w.aggregators {
		if w.plan.newMembersLoadListings && a.index >= groupSize && a.loadListing(3*epochBlocks) {
			w.countEvent("handover after a listing")
		}
	}
}
