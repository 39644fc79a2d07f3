package audit

import (
	"slices"

	ledgerapi "github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// handover is this node's progress in the latest change of the active configuration (journal/ledger-handover.md).
type handover struct {
	// sequence is that of the active configuration. It is durable and never decreases, and this node signs nothing under an earlier one.
	sequence uint64
	// proof is the final block that has raised sequence. It is durable, because this node may be the only one that has seen it.
	proof *ledgerapi.FinalState
	// stoppedHeads is volatile.
	stoppedHeads map[protocol.PublicKey]*stoppedHead `sample:"-"`
	// answerHeights is volatile, and has the tip height at each peer's latest summary.
	answerHeights map[protocol.PublicKey]uint64 `sample:"-"`
}

// Code implements wire.Message.
func (h *handover) Code(c *wire.Codec) {
	c.Uint(&h.sequence)
	wire.Optional(c, &h.proof)
}

// GetTakeoverProof returns the stored final block that activated the configuration, or nil. After a start, the owner
// passes it back to UpdateLedger if the other nodes have only earlier blocks. The caller must not modify it.
func (c *Core) GetTakeoverProof() *ledgerapi.FinalState { return c.handover.proof }

// getActiveConfiguration returns the configuration that cosigns according to the final block.
func (c *Core) getActiveConfiguration() *protocol.LogConfiguration {
	return &c.final.ListActiveConfigurations(c.parameters, c.finalHeight)[0]
}

// recordTakeover durably stops this node's signing under the configurations before the active one.
func (c *Core) recordTakeover(proof *ledgerapi.FinalState) {
	if sequence := c.getActiveConfiguration().Sequence; sequence > c.handover.sequence {
		c.handover = handover{sequence: sequence, proof: proof}
		c.putValue(string(kindHandover), &c.handover)
	}
	if c.handover.stoppedHeads == nil {
		c.handover.stoppedHeads, c.handover.answerHeights = map[protocol.PublicKey]*stoppedHead{}, map[protocol.PublicKey]uint64{}
	}
}

// hasReached reports whether a node had made its last acknowledgment and cosignature under the configurations before configuration.
func (a peerAnswer) hasReached(configuration *protocol.LogConfiguration) bool {
	return a.epoch >= configuration.FirstEpoch && a.activeSequence >= configuration.Sequence
}

// hasHandover reports whether a quorum of each group before the configuration of epoch has stopped, and has then sent its views through epoch.
func (c *Core) hasHandover(configurations []protocol.LogConfiguration, epoch uint64) bool {
	return c.hasStoppedQuorums(configurations, epoch, func(answer peerAnswer) bool { return answer.covers(epoch) })
}

// hasStoppedQuorums reports whether a quorum of each group before the configuration of epoch has stopped, with answers that satisfy isSufficient.
func (c *Core) hasStoppedQuorums(configurations []protocol.LogConfiguration, epoch uint64, isSufficient func(peerAnswer) bool) bool {
	for index := 1; index < len(configurations) && configurations[index].FirstEpoch <= epoch; index++ {
		for _, group := range configurations[index-1].AggregatorGroups {
			if !c.hasQuorum(group, func(answer peerAnswer) bool { return answer.hasReached(&configurations[index]) && isSufficient(answer) }) {
				return false
			}
		}
	}
	return true
}

// isHandoverComplete reports whether this node's log and views stand for all that the configurations before the active one have confirmed.
func (c *Core) isHandoverComplete() bool {
	return c.hasQuorum(c.findOwnGroup(), nil) && c.hasHandover(c.final.ListConfigurations(), c.getActiveConfiguration().FirstEpoch) && c.hasStoppedHeads(c.log.Size)
}

// mayReportOverdue is false while this node may lack only what the replaced members have yet to hand over.
// It does not wait for their overflowed views, which stay on their disks for as long as the server withholds its log.
func (c *Core) mayReportOverdue() bool {
	return c.hasStoppedQuorums(c.tip.ListConfigurations(), c.tip.NextEpoch, func(peerAnswer) bool { return true }) && !c.isReplayingStoppedHeads()
}

// isReplayingStoppedHeads reports whether the first undecided epoch waits for a stopped head that is less than half an epoch old.
// If the replaced members answer late, the epoch's own deadline has passed before this node can replay anything.
func (c *Core) isReplayingStoppedHeads() bool {
	if c.tip.ConfigurationAt(c.tip.NextEpoch).Sequence != c.handover.sequence || c.hasStoppedHeads(c.log.ValuesSize) {
		return false
	}
	return slices.ContainsFunc(slices.Concat(c.listReplacedGroups()...), func(member protocol.Endpoint) bool {
		head := c.handover.stoppedHeads[member.PublicKey]
		return head != nil && c.tipHeight < head.firstHeight+c.parameters.EpochBlocks/2
	})
}

// findGroupIn returns the first group of configurations that lists this node, or nil.
func (c *Core) findGroupIn(configurations ...protocol.LogConfiguration) protocol.AggregatorGroup {
	for _, configuration := range configurations {
		if groupIndex, _, found := configuration.FindAggregator(c.self); found {
			return configuration.AggregatorGroups[groupIndex]
		}
	}
	return nil
}

// findOwnGroup returns the group from which this node recovers, or nil. That of the active configuration has what it signed last.
// A replaced aggregator recovers too, because the handover counts only answers from after its last epoch.
func (c *Core) findOwnGroup() protocol.AggregatorGroup {
	return c.findGroupIn(slices.Concat(c.final.ListActiveConfigurations(c.parameters, c.finalHeight), c.final.ListConfigurations(), c.tip.ListKnownConfigurations())...)
}

// listMissingStart returns the report that helps to make the proposal irrevocable. It comes as late in an
// epoch as lets the schedule be final by its end, even after two forks. A list that fails earlier can still be replaced.
func (c *Core) listMissingStart() []protocol.Transaction {
	if !c.tip.NeedsStart(c.self) {
		return nil
	}
	proposal, finalEpoch := c.tip.GetProposal(), c.parameters.EpochAt(c.tipHeight+c.parameters.ConfirmationDepth+2*protocol.MaxForkDepth)
	if finalEpoch < max(proposal.FirstEpoch, c.parameters.EpochAt(c.tipHeight)+1) || !c.canTakeOver(&proposal.LogConfiguration) {
		return nil
	}
	return []protocol.Transaction{{Report: &protocol.Report{ProposalStart: new(proposal.ComputeID())}}}
}

// canTakeOver reports whether this node has the saved log, with the values if it needs them in proposed, and reaches the quorums that must hand over.
func (c *Core) canTakeOver(proposed *protocol.LogConfiguration) bool {
	saved := c.final.Progress.Saved
	groupIndex, _, _ := proposed.FindAggregator(c.self)
	hasSavedLog := saved.Size == 0 || c.compareView(saved) == protocol.ViewMatched
	hasValues := groupIndex > 0 || (!c.log.OmitsValues && c.log.ValuesSize >= saved.Size)
	return hasSavedLog && hasValues && !c.log.IsDiskFull &&
		!c.lacksLiveQuorum(proposed.AggregatorGroups[groupIndex]) && !slices.ContainsFunc(c.tip.LatestConfiguration().AggregatorGroups, c.lacksLiveQuorum)
}

// lacksLiveQuorum counts only answers of the last k blocks. A start report never expires, and its sender may have failed while this node copied the log.
func (c *Core) lacksLiveQuorum(group protocol.AggregatorGroup) bool {
	liveCount := 0
	for _, member := range group {
		if height, found := c.handover.answerHeights[member.PublicKey]; member.PublicKey == c.self || (found && c.tipHeight <= height+c.parameters.ConfirmationDepth) {
			liveCount++
		}
	}
	return liveCount < group.Quorum() || !c.hasQuorum(group, nil)
}

// recordHandoverAnswer takes every summary of peer, complete or not.
func (c *Core) recordHandoverAnswer(peer protocol.PublicKey, answer peerAnswer, head protocol.TreeHead) {
	if c.final != nil {
		c.handover.answerHeights[peer] = c.tipHeight
		c.recordStoppedHead(peer, answer, head)
	}
}
