package consensus

import "slices"

const (
	// leadDecaySlots is how often slots that are ahead of the clock let it catch up by one.
	leadDecaySlots = 32
	// maxClockJump is the largest advance of the clock that does not start a comparison with the peers.
	maxClockJump = 8
	// comparisonSlots is how long a comparison lasts, and how long a peer's report counts.
	comparisonSlots = 8
	// maxClockSkew is the largest difference of two agreeing clocks in a report, including its transit time.
	maxClockSkew = 2
)

// clockState relates the validator's slot to its clock. The two are normally equal. But a chain can only continue in
// later slots, so after clocks have been set back the slots keep a lead on them, on which the validators agree.
type clockState struct {
	// slot is that of the last clock reading.
	slot uint64
	// tickCount counts its changes since the start.
	tickCount uint64
	// comparisonEnd is the tickCount until which the validator asks for its peers' slots.
	comparisonEnd uint64
	// isUncertain says that the peers may be any number of slots ahead. The clock has stepped back, or forward
	// during a lead. Neither moves the slot accordingly, and either can hide a pause of the process.
	isUncertain bool
	// stoppedSlot is the latest slot in which the clock was before the ledger's start, where it measures no time.
	stoppedSlot uint64
}

// slotEstimate is a peer's slot, relative to this validator's.
type slotEstimate struct {
	difference int64
	// expiry is the tickCount from which the estimate does not count.
	expiry uint64
	// followsStep says that the peer's clock dates the report after the latest step of this validator's clock.
	followsStep bool
}

// StartSlot takes the slot that the clock shows, and reports whether a new slot has begun.
func (c *Core) StartSlot(clockSlot uint64) bool {
	previous, hasLead := c.clock.slot, c.slot > c.clock.slot
	if clockSlot == previous || c.err != nil {
		return false
	}
	c.clock.slot = clockSlot
	c.clock.tickCount++
	if clockSlot < previous || (hasLead && clockSlot > previous+1) {
		c.recordClockStep(previous)
	}
	next := c.slot
	if clockSlot > previous && clockSlot%leadDecaySlots != 0 {
		next++
	}
	if clockSlot < previous || clockSlot > previous+maxClockJump || (hasLead && (clockSlot != previous+1 || next == c.slot)) {
		c.startSlotComparison()
	}
	if clockSlot > next+1 {
		c.shiftEstimates(int64(clockSlot - next))
	}
	if next = max(next, clockSlot); next == c.slot {
		return false
	}
	c.slot = next
	c.mempool.removeExpired(c.slot)
	if c.tree.hasFutureBlocks {
		c.advance()
	}
	return true
}

// GetSlot returns the current slot.
func (c *Core) GetSlot() uint64 { return c.slot }

func (c *Core) startSlotComparison() { c.clock.comparisonEnd = c.clock.tickCount + comparisonSlots }

func (c *Core) requestSlotReports() {
	if c.clock.tickCount < c.clock.comparisonEnd || c.recovery.isActive || c.clock.isUncertain {
		c.sendSlotReport(Broadcast, true)
	}
}

// getReportedSlot includes a vote from before the slot moved back. The validator cannot vote
// below it, so the ledger must move on to it if that holds for more than a third of them.
func (c *Core) getReportedSlot() uint64 { return max(c.slot, c.votes.lastTargetSlot) }

func (c *Core) sendSlotReport(to int, requestsReply bool) {
	c.send(to, &Message{SlotReport: &SlotReport{Slot: c.getReportedSlot(), ClockSlot: c.clock.slot, RequestsReply: requestsReply}})
}

func (c *Core) receiveSlotReport(from int, report *SlotReport) {
	if from == c.index {
		return
	}
	if report.RequestsReply {
		c.sendSlotReport(from, false)
	}
	c.peers[from].slotEstimate = slotEstimate{
		difference: c.estimateDifference(report), expiry: c.clock.tickCount + comparisonSlots,
		followsStep: max(report.ClockSlot, c.clock.slot)-min(report.ClockSlot, c.clock.slot) <= maxClockSkew,
	}
	c.adoptPeersSlot()
	c.clock.isUncertain = c.clock.isUncertain && !c.isSlotConfirmed()
}

func (c *Core) recordClockStep(previousClockSlot uint64) {
	if c.clock.isUncertain = true; previousClockSlot == 0 {
		c.clock.stoppedSlot = c.slot
	}
	for index := range c.peers {
		c.peers[index].slotEstimate.followsStep = false
	}
}

// isSlotConfirmed reports whether a quorum, with this validator, has not passed its slot since the latest step.
// Every quorum that has made a block final has a correct member in that one.
func (c *Core) isSlotConfirmed() bool {
	validatorCount := 1
	for _, peer := range c.peers {
		if peer.slotEstimate.followsStep && peer.slotEstimate.difference <= 0 {
			validatorCount++
		}
	}
	return validatorCount >= c.genesis.GetValidatorQuorum()
}

// getLatestSlot returns the latest slot that a count of the real time since the final block can have reached, if the validator knows it.
func (c *Core) getLatestSlot() (slot uint64, isKnown bool) {
	finalSlot, hasLead := c.tree.final.Header.Slot, c.slot > c.clock.slot
	if slot = c.slot; hasLead {
		slot += 1 + subtractSaturating(c.slot, finalSlot)/leadDecaySlots
	}
	return slot, !c.clock.isUncertain && finalSlot >= c.clock.stoppedSlot && (c.clock.slot > 0 || !hasLead)
}

// estimateDifference discounts the one slot by which a report can differ because of clock skew or its transit time.
func (c *Core) estimateDifference(report *SlotReport) int64 {
	difference, clockDifference := int64(report.Slot)-int64(c.slot), int64(report.ClockSlot)-int64(c.clock.slot)
	if clockDifference == 0 {
		return difference
	}
	return difference - min(1, max(-1, difference))
}

// adoptPeersSlot moves to the highest slot that more than a third of the validators, so a correct one, have
// reached. Moving back needs the reports of a quorum, and never passes the clock or a proven slot.
func (c *Core) adoptPeersSlot() {
	differences := []int64{int64(c.getReportedSlot() - c.slot)}
	for _, peer := range c.peers {
		if c.clock.tickCount < peer.slotEstimate.expiry {
			differences = append(differences, peer.slotEstimate.difference)
		}
	}
	index := len(differences) - c.genesis.GetValidatorWitnessCount()
	if slices.Sort(differences); index < 0 || (differences[index] < 0 && len(differences) < c.genesis.GetValidatorQuorum()) {
		return
	}
	if slot := max(uint64(max(0, int64(c.slot)+differences[index])), c.clock.slot, min(c.slot, c.getProvenSlot())); slot != c.slot {
		c.moveToSlot(slot)
		c.advance()
	}
}

// getProvenSlot returns a slot that the chain has passed for good.
func (c *Core) getProvenSlot() uint64 {
	return max(c.votes.justified.Target.Slot, c.tree.final.Header.Slot)
}

// advancePastProvenSlot lets the chain continue when all validators have restarted with their clocks behind it.
func (c *Core) advancePastProvenSlot() {
	if proven := c.getProvenSlot(); proven > c.slot {
		c.moveToSlot(proven + voteDepth)
	}
}

// moveToSlot moves the start slot too, because the votes of earlier runs were cast in the peers' slots.
func (c *Core) moveToSlot(slot uint64) {
	c.shiftEstimates(int64(slot) - int64(c.slot))
	if slot > c.slot {
		c.votes.startSlot = max(c.votes.startSlot, subtractSaturating(slot, c.clock.tickCount))
	} else {
		c.votes.startSlot, c.recovery.nextSyncSlot = min(c.votes.startSlot, slot), 0
		c.clock.stoppedSlot = min(c.clock.stoppedSlot, slot)
		for index := range c.peers {
			c.peers[index].nextSyncSlot, c.peers[index].lastHeardSlot = 0, min(c.peers[index].lastHeardSlot, slot)
		}
	}
	c.slot = slot
	c.startSlotComparison()
}

func (c *Core) shiftEstimates(ownChange int64) {
	for index := range c.peers {
		c.peers[index].slotEstimate.difference -= ownChange
	}
}
