package audit

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newDisk is durable, because a restart does not bring back what a lost disk had.
type newDisk struct {
	// isCatchingUp says that this node started without its state or its log, which may still lack a head that it has cosigned.
	isCatchingUp bool
}

// Code implements wire.Message.
func (d *newDisk) Code(c *wire.Codec) { c.Bool(&d.isCatchingUp) }

// updateCatchUp applies the conditions of findReadSuspension, but also after a retirement and before a handover.
func (c *Core) updateCatchUp() {
	if c.hasCaughtUp || !c.isRecovered {
		return
	}
	lacksNoView := !c.isConvicted() && c.tip.ConvictionCount == 0 && c.hasRecoveredHeads() && !c.hasMissingView()
	if c.hasCaughtUp = lacksNoView || c.containsEveryPeerHead(c.findOwnGroup()); c.hasCaughtUp && c.newDisk.isCatchingUp {
		c.newDisk.isCatchingUp, c.effects.Sync = false, true
		c.putValue(string(kindNewDisk), &c.newDisk) // It may be the only stored value, and no value means a new disk.
	}
	for _, peer := range c.listRecoveredPeers() { // A read must not precede their next summaries.
		c.adoptAppliedDeletions(peer)
	}
}

// isLastHeadUncertain reports whether a peer has shown a head that this node has lacked since its start. No node can tell an old disk from a restart.
func (c *Core) isLastHeadUncertain() bool {
	return !c.hasCaughtUp && c.peerHeads.countMissing(c.findOwnGroup(), 0, c.tipHeight) > 0
}

// CountLastHeads returns how many of the last heads of headCount members of group count. Up to f uncertain ones are among the tolerated faults.
func CountLastHeads(group protocol.AggregatorGroup, headCount, uncertainCount int) int {
	return headCount - uncertainCount + min(uncertainCount, len(group)-group.Quorum())
}

// HasLastHeadQuorum reports whether the last heads of headCount members of group include every confirmed write that a member retains.
func HasLastHeadQuorum(group protocol.AggregatorGroup, headCount, uncertainCount int) bool {
	return headCount == len(group) || CountLastHeads(group, headCount, uncertainCount) >= group.Quorum()
}

// HasEveryRetainedHead reports whether headCount members of group have given their last heads, and the others, at most f, are catching up from
// an empty disk. Those hold no head that they have cosigned, and on a split log they never catch up.
func HasEveryRetainedHead(group protocol.AggregatorGroup, headCount, catchingUpCount int) bool {
	return headCount >= group.Quorum() && headCount+catchingUpCount == len(group)
}

// checkLastHead returns an error while this node knows that it may have lost a write that it has helped to confirm.
func (c *Core) checkLastHead() error {
	if err := c.checkRecovery(); err != nil || !c.newDisk.isCatchingUp {
		return err
	}
	return protocol.Errorf(protocol.CodeUnavailable, "this aggregator started with an empty disk, and its log may still lack a confirmed write")
}
