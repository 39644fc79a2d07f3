package audit

import (
	"maps"

	"github.com/tallyrod/tallyrod/protocol"
)

// cosignedHeads has the last head that this node cosigned in each acknowledgment epoch. The provider may hold
// a confirmation of it that no member can assemble, so no ok report may omit it (journal/withheld-checkpoints.md).
type cosignedHeads map[uint64]protocol.TreeHead

// findLatest returns the last head through epoch, or zero.
func (h cosignedHeads) findLatest(epoch uint64) (latest protocol.TreeHead) {
	var latestEpoch uint64
	for cosignedEpoch, head := range h {
		if cosignedEpoch >= latestEpoch && cosignedEpoch <= epoch {
			latestEpoch, latest = cosignedEpoch, head
		}
	}
	return latest
}

// mergeDecided moves the head of the decided epochs to nextEpoch, the first that is not final.
func (h cosignedHeads) mergeDecided(nextEpoch uint64) {
	h[nextEpoch] = h.findLatest(nextEpoch)
	maps.DeleteFunc(h, func(epoch uint64, _ protocol.TreeHead) bool { return epoch < nextEpoch })
}

// getCosignableHead returns the log's head, or the prefix that ends one window beyond its checkpoint, or zero.
func (c *Core) getCosignableHead() protocol.TreeHead {
	size := min(c.log.Size, c.log.Checkpoint.Size+c.limits.CosignWindow)
	if latest := c.cosigner.latest; latest != nil && latest.Head.Size == size {
		return latest.Head
	}
	if size > 0 {
		if head, err := c.config.Log.HeadAt(size); c.checkLogError(err) {
			return head
		}
	}
	return protocol.TreeHead{}
}

// omitsCosignedHead reports whether a commitment of size omits a head that this node may have helped to confirm through epoch.
// A head that the log has abandoned conflicts with a confirmed one. After a retirement the members stop at different
// heads, which an honest provider may not sign, and the migration keeps whatever is confirmed.
func (c *Core) omitsCosignedHead(epoch, size uint64) bool {
	head := c.cosignedHeads.findLatest(epoch)
	group, _, _ := c.tip.ConfigurationAt(epoch).FindAggregator(c.self)
	return size < head.Size && group == 0 && !c.suspension.isRetired && c.containsHead(head)
}

// peerProposals has, by peer, a proposal that the log lacked when it arrived.
type peerProposals map[protocol.PublicKey]peerProposal

type peerProposal struct {
	protocol.TreeHead
	// missingMillis is the time since which the log has lacked it.
	missingMillis uint64
	// lastHead is the peer's when it last showed this proposal.
	lastHead protocol.TreeHead
}

// recordPeerProposal takes an unverified proposal. It keeps an earlier one until the log contains it or a commitment reaches its size,
// because every newer one may be beyond the log too, and because a peer that has left that branch cannot cosign this one before then.
func (c *Core) recordPeerProposal(peer protocol.PublicKey, proposal protocol.Proposal, lastHead protocol.TreeHead) {
	isOpen := func(head protocol.TreeHead) bool {
		return c.tip != nil && head.Size > c.tip.LatestCommitment().Size && !c.containsHead(head)
	}
	if !isOpen(c.peerProposals[peer].TreeHead) && isOpen(proposal.Head) && c.config.Identity.VerifyProposal(proposal) == nil {
		c.peerProposals[peer] = peerProposal{TreeHead: proposal.Head, missingMillis: c.nowMillis}
	}
	if known := c.peerProposals[peer]; known.TreeHead == proposal.Head {
		known.lastHead = lastHead
		c.peerProposals[peer] = known
	}
}

// hasOtherBranch reports whether a member cosigns or has stopped outside the log, and the server has proposed a head beyond committedSize that the log lacks.
// A faulty member can invent the cosignature but not the proposal. One that a restore has abandoned counts only until a commitment reaches its size.
func (c *Core) hasOtherBranch(committedSize uint64) bool {
	for _, proposal := range c.peerProposals {
		if c.log.IsDiskFull && proposal.Size > c.log.Size {
			continue // This node fetches no entries, so it would lack those of its own branch too.
		}
		if proposal.Size > committedSize && c.nowMillis >= proposal.missingMillis+behindDelayMillis && !c.containsHead(proposal.TreeHead) &&
			(c.confirmations.countUnmatchedMembers(c.nowMillis) > 0 || (proposal.lastHead.Size > committedSize && !c.containsHead(proposal.lastHead))) {
			return true
		}
	}
	return false
}
