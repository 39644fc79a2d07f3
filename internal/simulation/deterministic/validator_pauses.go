package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/simulation/ledgerfault"
	"github.com/tallyrod/tallyrod/protocol"
)

// faultValidatorPause is only in the plans of WorkloadClocks, so it is not among faultKinds.
const faultValidatorPause faultKind = "validator pause"

// addValidatorPauses has as many faulty validators as possible, so that one correct signature completes a relayed status.
func (p *plan) addValidatorPauses(random *rand.Rand) {
	p.finality, p.faultyValidatorCount, p.faultSlots = protocol.FinalityQuorum, p.getValidatorFaultLimit(), 8*epochBlocks
	p.faultKinds = []faultKind{faultValidatorPause, faultClockStep, drawElement(random, faultValidatorPause, drawElement(random, faultKinds...))}
	p.faultRate, p.clientRate = 0.04, 0.6
}

// startLead puts every clock an hour ahead for some slots, after which the ledger's slots lead the clocks for the whole run.
func (w *world) startLead() {
	const durationSlots = 6
	w.tracef("every clock is an hour ahead for %d slots", durationSlots)
	w.recordFault(durationSlots)
	w.injectLedgerFault(ledgerfault.Fault{ClockStep: &ledgerfault.ClockStep{Slots: 7200, EndSlot: w.getSlot() + durationSlots}})
}

// pauseValidator stops a validator that keeps its memory. It may stay cut off from the others for as long again.
func (w *world) pauseValidator(durationSlots uint64) bool {
	v := drawElement(w.random, w.validators...)
	if !v.isRunning || w.nowMillis < v.resumeMillis {
		return false
	}
	w.tracef("%s pauses for %d slots", v.name, durationSlots)
	pauseMillis := durationSlots * stepsPerSlot * stepMillis
	v.resumeMillis = w.nowMillis + pauseMillis
	// A validator reads its clock before each message. This event precedes those that wait for the end of the pause.
	w.scheduleOn(v.process, pauseMillis, func() {
		v.core.Tick(w.getSlot())
		v.applyEffects()
	})
	if w.drawChance(0.7) {
		w.recordFault(2 * durationSlots)
		w.cutLinks(v.process, w.network.processes[:len(w.validators)], 2*durationSlots)
	}
	return true
}
