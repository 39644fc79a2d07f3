package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// stoppedHead extends all that a peer has cosigned before the active configuration. It may have no checkpoint, so it is no view.
type stoppedHead struct {
	protocol.TreeHead
	// isContained says that this node's log has contained it.
	isContained bool
	// firstHeight is the tip height at the peer's first answer after its stop.
	firstHeight uint64
}

// recordStoppedHead keeps the head of a peer that has stopped until the log reaches it, because each later one could be beyond the log too.
func (c *Core) recordStoppedHead(peer protocol.PublicKey, answer peerAnswer, head protocol.TreeHead) {
	if c.final == nil || !answer.hasReached(c.getActiveConfiguration()) || answer.activeSequence < c.handover.sequence {
		return
	}
	switch known := c.handover.stoppedHeads[peer]; {
	case known == nil:
		c.handover.stoppedHeads[peer], c.needsReconcile = &stoppedHead{TreeHead: head, firstHeight: c.tipHeight}, true
	case !c.containsHead(known) && (known.Size <= c.log.Size || head.Size < known.Size):
		known.TreeHead = head
	}
}

func (c *Core) containsHead(head *stoppedHead) bool {
	head.isContained = head.isContained || head.Size == 0 || c.compareView(head.TreeHead) == protocol.ViewMatched
	return head.isContained
}

// listReplacedGroups returns the groups of the listed configurations before the active one.
func (c *Core) listReplacedGroups() (groups []protocol.AggregatorGroup) {
	for _, configuration := range c.final.ListConfigurations() {
		if configuration.Sequence < c.handover.sequence {
			groups = append(groups, configuration.AggregatorGroups...)
		}
	}
	return groups
}

// hasStoppedHeads reports whether the first size entries of the log contain the heads of a quorum of each replaced group, and so every confirmed write.
func (c *Core) hasStoppedHeads(size uint64) bool {
	return !slices.ContainsFunc(c.listReplacedGroups(), func(group protocol.AggregatorGroup) bool {
		containedCount := 0
		for _, member := range group {
			if head := c.handover.stoppedHeads[member.PublicKey]; member.PublicKey == c.self || (head != nil && head.Size <= size && c.containsHead(head)) {
				containedCount++
			}
		}
		return containedCount < group.Quorum()
	})
}

// areStoppedHeadsOverdue reports whether the log has lacked the heads of f+1 members of a replaced group, and so of an honest one, for half an epoch.
// A provider that proposes different branches to the two sets would otherwise prevent every verdict.
func (c *Core) areStoppedHeadsOverdue() bool {
	return slices.ContainsFunc(c.listReplacedGroups(), func(group protocol.AggregatorGroup) bool {
		missingCount := 0
		for _, member := range group {
			if head := c.handover.stoppedHeads[member.PublicKey]; head != nil && !c.containsHead(head) && c.tipHeight >= head.firstHeight+c.parameters.EpochBlocks/2 {
				missingCount++
			}
		}
		return missingCount > len(group)-group.Quorum()
	})
}

// followsHandover reports whether a listed configuration precedes that of epoch.
func (c *Core) followsHandover(epoch uint64) bool {
	return c.tip.ConfigurationAt(epoch).Sequence > c.final.ListConfigurations()[0].Sequence
}
