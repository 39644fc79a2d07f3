package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// stoppedHead extends all that a peer has cosigned before the active configuration.
type stoppedHead = peerHead

func (c *Core) getStoppedHeads() *peerHeads {
	return &peerHeads{c.containsHead, c.handover.stoppedHeads}
}

// recordStoppedHead keeps the head of a peer that has stopped cosigning under the configurations before the active one.
func (c *Core) recordStoppedHead(peer protocol.PublicKey, answer peerAnswer, head protocol.TreeHead) {
	if c.final == nil || !answer.hasReached(c.getActiveConfiguration()) || answer.activeSequence < c.handover.sequence {
		return
	}
	c.getStoppedHeads().addHead(peer, head, c.log.Size, c.tipHeight)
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
		return !c.getStoppedHeads().hasQuorum(group, c.self, size)
	})
}

// areStoppedHeadsOverdue reports whether the log has lacked the heads of f+1 members of a replaced group, and so of an honest one, for half an epoch.
// A provider that proposes different branches to the two sets would otherwise prevent every verdict.
func (c *Core) areStoppedHeadsOverdue() bool {
	return slices.ContainsFunc(c.listReplacedGroups(), func(group protocol.AggregatorGroup) bool {
		return c.getStoppedHeads().lacksHonestHead(group, c.parameters.EpochBlocks/2, c.tipHeight)
	})
}

// followsHandover reports whether a listed configuration precedes that of epoch.
func (c *Core) followsHandover(epoch uint64) bool {
	return c.tip.ConfigurationAt(epoch).Sequence > c.final.ListConfigurations()[0].Sequence
}
