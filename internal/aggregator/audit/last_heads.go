package audit

import "github.com/tallyrod/tallyrod/protocol"

// peerHeads tracks whose last heads the log contains. A head needs no signature:
// a peer with an invented one, or with one of an abandoned branch, counts as down.
type peerHeads struct {
	containsHead func(protocol.TreeHead) bool
	heads        map[protocol.PublicKey]*peerHead
}

// peerHead extends all that a peer had cosigned. It may have no checkpoint, so it is no view.
type peerHead struct {
	protocol.TreeHead
	// isContained says that this node's log has contained it.
	isContained bool
	// firstHeight is the tip height at the peer's first answer.
	firstHeight uint64
}

func newPeerHeads(containsHead func(protocol.TreeHead) bool) *peerHeads {
	return &peerHeads{containsHead, map[protocol.PublicKey]*peerHead{}}
}

// addHead keeps an earlier head until a log of logSize reaches it, because each later one could be beyond the log too.
func (h *peerHeads) addHead(peer protocol.PublicKey, head protocol.TreeHead, logSize, tipHeight uint64) {
	switch known := h.heads[peer]; {
	case known == nil:
		h.heads[peer] = &peerHead{TreeHead: head, firstHeight: tipHeight}
	case !h.isContained(known) && (known.Size <= logSize || head.Size < known.Size):
		known.TreeHead = head
	}
}

func (h *peerHeads) isContained(head *peerHead) bool {
	head.isContained = head.isContained || h.containsHead(head.TreeHead)
	return head.isContained
}

// hasQuorum reports whether the first size entries of the log contain the heads of a quorum of group, in which self always counts.
func (h *peerHeads) hasQuorum(group protocol.AggregatorGroup, self protocol.PublicKey, size uint64) bool {
	containedCount := 0
	for _, member := range group {
		if head := h.heads[member.PublicKey]; member.PublicKey == self || (head != nil && head.Size <= size && h.isContained(head)) {
			containedCount++
		}
	}
	return containedCount >= group.Quorum()
}

// lacksHonestHead reports whether the log has lacked the heads of f+1 members of group for blockCount blocks.
func (h *peerHeads) lacksHonestHead(group protocol.AggregatorGroup, blockCount, tipHeight uint64) bool {
	return h.countMissing(group, blockCount, tipHeight) > len(group)-group.Quorum()
}

// countMissing counts the members of group whose heads the log has lacked for blockCount blocks.
func (h *peerHeads) countMissing(group protocol.AggregatorGroup, blockCount, tipHeight uint64) (missingCount int) {
	for _, member := range group {
		if head := h.heads[member.PublicKey]; head != nil && !h.isContained(head) && (blockCount == 0 || tipHeight >= head.firstHeight+blockCount) {
			missingCount++
		}
	}
	return missingCount
}

// hasRecoveredHeads reports whether the log contains the last heads of 2f peers, one of which has whatever this node confirmed with an earlier disk.
func (c *Core) hasRecoveredHeads() bool {
	return c.peerHeads.hasQuorum(c.findOwnGroup(), c.self, protocol.MaxTreeSize)
}

// getLastHead returns a head that extends everything that this node has cosigned.
func (c *Core) getLastHead() protocol.TreeHead {
	if c.lacksRetainedHead() {
		return c.suspension.retained // Nothing was cosigned since the snapshot.
	}
	head := new(protocol.Frontier).Head()
	if size := c.config.Log.GetStatus().Size; size > 0 {
		var err error
		if head, err = c.config.Log.HeadAt(size); !c.checkLogError(err) {
			return c.suspension.retained // A snapshot has just replaced the log.
		}
	}
	return head
}

// getLastProposal returns a proposal that extends getLastHead, or else the log, or zero.
func (c *Core) getLastProposal() protocol.Proposal {
	if c.lacksRetainedHead() && c.suspension.retainedProposal != nil {
		return *c.suspension.retainedProposal
	}
	return c.config.Log.GetStatus().Proposal
}

// lacksRetainedHead reports whether the log's head before the latest snapshot may be confirmed, and is not known to be in the log.
func (c *Core) lacksRetainedHead() bool {
	retained := c.suspension.retained
	if retained.Size == 0 {
		return false
	}
	isContained := c.containsHead(retained)
	// A head of the log that a quorum has replayed either extends retained or keeps it from ever being confirmed.
	isSaved := c.final != nil && c.final.Progress.Saved.Size >= retained.Size && c.containsHead(c.final.Progress.Saved)
	if c.log.Size > retained.Size && (isContained || isSaved || c.confirmations.getConfirmedSize() >= retained.Size) {
		c.dropRetainedHead()
		return false
	}
	return !isContained
}

func (c *Core) dropRetainedHead() {
	c.suspension.retained, c.suspension.retainedProposal = protocol.TreeHead{}, nil
	c.putSuspension()
}

// retainLastHead skips a head that conflicts with the saved log, because it can never be confirmed.
func (c *Core) retainLastHead() {
	if c.final != nil {
		if saved := c.final.Progress.Saved; saved.Size >= c.log.FirstHashSize && saved.Size <= c.log.Size && !c.containsHead(saved) {
			return
		}
	}
	proposal := c.getLastProposal()
	c.suspension.retained, c.suspension.retainedProposal = c.getLastHead(), &proposal
	c.putSuspension()
}
