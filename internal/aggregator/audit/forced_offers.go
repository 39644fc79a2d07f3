package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// ForcedDelayMillis is how long the log may lack an offered deletion while this node cosigns.
	ForcedDelayMillis = 5000
	// maxGrowthGapMillis bounds the time that one growth of the log counts against the server.
	maxGrowthGapMillis = 1000
	// forcedProbeIntervalMillis separates the reads that make an idle server stream, and so receive the deletions.
	forcedProbeIntervalMillis = 500
)

// offers is the part of the pending deletions that the servers get, at a rate that an honest one can apply. Only those have clocks,
// so no backlog suspends or accuses it (journal/deletion-backlog.md).
type offers struct {
	// slots has the offers, and the former ones until their slotExpiryMillis.
	slots []*pendingDeletion
	usage quota
	// hasCandidates says that a deletion without a slot may be able to get one.
	hasCandidates bool
	// hasWithheldSizes says that a pending deletion may have a withheldSize.
	hasWithheldSizes bool
	// writes has the valid ones of slots, with the revocations first. It is replaced, never modified.
	writes                        []protocol.Write
	growthMillis, nextProbeMillis uint64
}

// ListForcedDeletions returns the offered deletions that are valid at the log's head. The caller must not modify them.
func (c *Core) ListForcedDeletions() []protocol.Write { return c.forced.offers.writes }

// offerDeletion gives a slot to held if it is valid and there is room. One that waits gets new clocks with its slot.
func (c *Core) offerDeletion(held *pendingDeletion) {
	o := &c.forced.offers
	hasRoom := o.usage.hasRoom(&held.Write, 1, api.MaxForcedDeletions)
	if hasRoom && held.checkedSize != c.log.Size {
		c.checkDeletion(held)
	}
	switch {
	case held.state != deletionValid, held.isQueued && !hasRoom:
		return
	case !hasRoom:
		held.isQueued = true
		c.putDeletion(held)
		return
	case held.isQueued:
		held.isQueued, held.dueMillis, held.withheldMillis = false, c.nowMillis+ForcedDelayMillis, 0
		c.putDeletion(held)
	}
	if len(o.writes) == 0 {
		o.growthMillis = c.nowMillis
	}
	held.slotExpiryMillis, o.slots = c.nowMillis+uint64(api.ForcedSlotDuration.Milliseconds()), append(o.slots, held)
	o.usage.addUsage(&held.Write, 1)
	o.addWrite(&held.Write)
}

func (o *offers) addWrite(deletion *protocol.Write) {
	index := len(o.writes)
	for classifyDeletion(deletion).isRevocation && index > 0 && !classifyDeletion(&o.writes[index-1]).isRevocation {
		index--
	}
	o.writes = slices.Insert(slices.Clip(o.writes), index, *deletion)
}

// checkOffers counts time against the server only while it extends the log and this node keeps up. An outage of either proves nothing.
func (c *Core) checkOffers() {
	o, elapsedMillis := &c.forced.offers, uint64(0)
	if !c.log.HasBacklog && c.log.Size > c.forced.checkedLog.Size && c.log.Size >= c.log.Proposal.Head.Size {
		elapsedMillis = min(c.nowMillis-o.growthMillis, maxGrowthGapMillis)
	}
	o.growthMillis, c.needsReconcile = c.nowMillis, c.needsReconcile || len(o.slots) > 0
	var revocations, others []protocol.Write
	for _, held := range o.slots {
		if c.checkDeletion(held); !held.isOffered() {
			continue
		} else if held.withheldMillis += elapsedMillis; classifyDeletion(&held.Write).isRevocation {
			revocations = append(revocations, held.Write)
		} else {
			others = append(others, held.Write)
		}
	}
	o.writes = slices.Concat(revocations, others)
}

// fillSlots starts with the deletions whose clocks already run.
func (c *Core) fillSlots() {
	for _, isQueued := range []bool{false, true} {
		for _, held := range c.forced.pending {
			if held.isQueued != isQueued || held.slotExpiryMillis > 0 {
				continue
			}
			if held.state == deletionEarly && !isQueued && held.checkedSize != c.log.Size {
				c.checkDeletion(held) // It may be due, so it cannot wait for the sweep.
			}
			if held.state == deletionValid {
				c.offerDeletion(held)
			}
		}
	}
	c.forced.offers.hasCandidates = false
}

// updateOffers follows the time.
func (c *Core) updateOffers() {
	o := &c.forced.offers
	o.slots = slices.DeleteFunc(o.slots, func(held *pendingDeletion) bool {
		if !held.isOffered() && c.nowMillis >= held.slotExpiryMillis {
			held.slotExpiryMillis, o.hasCandidates = 0, true
			o.usage.addUsage(&held.Write, -1)
		}
		return held.slotExpiryMillis == 0
	})
	if o.hasCandidates {
		c.fillSlots()
	}
	for _, held := range o.slots {
		// This needs a log that contains every head which this node has cosigned. After a conviction there is no further one to wait for.
		if held.withheldSize == 0 && ((c.isDue(held) && c.cosigner.hasCaughtUp) || (held.isOffered() && c.hasCaughtUp && c.isConvicted())) {
			held.withheldSize, o.hasWithheldSizes = c.boundDeletionSize(held, c.getLastHead().Size), true
			c.putDeletion(held)
		}
	}
	if len(o.writes) > 0 && c.nowMillis >= o.nextProbeMillis && !c.suspension.isRetired && !c.isConvicted() {
		o.nextProbeMillis, c.effects.Probes = c.nowMillis+forcedProbeIntervalMillis, append(c.effects.Probes, c.log.Checkpoint)
	}
}

// clearWithheldSizes precedes each cosignature.
func (c *Core) clearWithheldSizes() {
	for index := 0; c.forced.offers.hasWithheldSizes && index < len(c.forced.pending); index++ {
		if held := c.forced.pending[index]; held.withheldSize > 0 {
			held.withheldSize = 0
			c.putDeletion(held)
		}
	}
	c.forced.offers.hasWithheldSizes = false
}

func (c *Core) isDue(held *pendingDeletion) bool {
	return held.isOffered() && c.nowMillis >= held.dueMillis
}

// findDueKey returns the key of the oldest deletion that suspends cosigning, or "". Once the log has applied it, the
// earlier heads may be cosigned too, because more than a window of them may precede it. minReadSize excludes their reads.
func (c *Core) findDueKey() string {
	for _, held := range c.forced.offers.slots {
		if c.isDue(held) {
			return held.Key
		}
	}
	return ""
}

// isWriteWithheld reports whether the server has extended the log for ForcedDelayMillis without an offered deletion.
func (c *Core) isWriteWithheld() bool {
	return !c.suspension.isRetired && slices.ContainsFunc(c.forced.offers.slots, func(held *pendingDeletion) bool {
		return held.isOffered() && held.withheldMillis >= ForcedDelayMillis
	})
}

// countDeletions counts the pending ones in state.
func (c *Core) countDeletions(state deletionState) (count int) {
	for _, held := range c.forced.pending {
		if held.state == state {
			count++
		}
	}
	return count
}
