package consensus

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
)

type peerState struct {
	lastHeardSlot uint64
	slotEstimate  slotEstimate
	// hasReplied, tipHeight and hasConflict describe the last StatusReply of this run.
	hasReplied  bool
	tipHeight   uint64
	hasConflict bool
	// nextSyncSlot is the first slot in which another synchronization with the peer may start.
	nextSyncSlot uint64
	// syncRequest is the unanswered request, or nil.
	syncRequest *SyncRequest
	// syncedHeight is the end of the last incomplete transfer of blocks from the peer.
	syncedHeight uint64
}

type recoveryState struct {
	isActive bool
	// nextSyncSlot limits the synchronizations that replies to a broadcast query start.
	nextSyncSlot uint64
}

// getGossipPeer returns the peer that is queried in the current slot. Every peer has a turn.
func (c *Core) getGossipPeer() int {
	return (c.index + 1 + int(c.slot%uint64(len(c.peers)-1))) % len(c.peers)
}

// queryPeers repairs lost blocks and votes by querying one peer per slot, or all during recovery.
func (c *Core) queryPeers() {
	to := c.getGossipPeer()
	if c.recovery.isActive {
		to = Broadcast
	}
	c.send(to, &Message{StatusQuery: &StatusQuery{
		Incarnation: c.config.Incarnation, JustifiedSlot: c.votes.justified.Target.Slot, LockingSlot: c.votes.getLockingSlot(),
		FinalHeight: c.tree.final.Header.Height, FinalHash: c.tree.final.hash,
	}})
}

func (c *Core) receiveStatusQuery(from int, query *StatusQuery) {
	if from == c.index {
		return
	}
	own := c.tree.getCanonical(query.FinalHeight)
	reply := &StatusReply{Incarnation: query.Incarnation, Tip: c.tree.getTip().Header, HasConflict: own != nil && own.hash != query.FinalHash}
	justifiedSlot := query.JustifiedSlot
	if lockingSlot := c.votes.getLockingSlot(); lockingSlot > query.LockingSlot {
		reply.Certificates = append(reply.Certificates, *c.votes.locking[len(c.votes.locking)-1].Certificate)
		justifiedSlot = max(justifiedSlot, lockingSlot)
	}
	if c.votes.justified.Target.Slot > justifiedSlot {
		reply.Certificates = append(reply.Certificates, *c.votes.justified)
	}
	c.send(from, &Message{StatusReply: reply})
}

func (c *Core) receiveStatusReply(from int, reply *StatusReply) {
	if reply.Incarnation != c.config.Incarnation {
		return
	}
	for index := range reply.Certificates {
		certificate := &reply.Certificates[index]
		if c.votes.isNew(&certificate.Target, certificate.isLocking()) && c.isValidCertificate(certificate) {
			c.adoptCertificate(certificate)
		}
	}
	peer := &c.peers[from]
	peer.hasReplied, peer.tipHeight = true, reply.Tip.Height
	// With votes, a longer conflicting chain only shows that the peer lacks the certificates.
	peer.hasConflict = !c.isVotingAfter(c.tree.getTip()) && reply.HasConflict && api.CompareTips(&reply.Tip, &c.tree.getTip().Header) > 0
	if c.countPeers(func(peer *peerState) bool { return peer.hasConflict }) >= c.genesis.GetValidatorWitnessCount() {
		c.halt(fmt.Errorf("%w: more than a third of the validators follow a better chain without block %s at height %d",
			ErrFinalityConflict, c.tree.final.hash, c.tree.final.Header.Height))
		return
	}
	c.advance()
	if from == c.getGossipPeer() || c.slot >= c.recovery.nextSyncSlot {
		c.syncMissing(from, reply)
	}
}

// syncMissing fetches the peer's tip, or else the highest justified block, if it is missing.
func (c *Core) syncMissing(from int, reply *StatusReply) {
	hash, height := reply.Tip.Hash(), reply.Tip.Height
	if c.tree.chainBlocks[hash] != nil {
		hash, height = c.votes.justifiedHash, c.votes.justified.Target.Height
	}
	if c.tree.chainBlocks[hash] == nil {
		c.recovery.nextSyncSlot = c.slot + 1
		c.startSync(from, hash, height)
	}
}

func (c *Core) countPeers(matches func(*peerState) bool) (count int) {
	for index := range c.peers {
		if index != c.index && matches(&c.peers[index]) {
			count++
		}
	}
	return count
}

// isRecentlyActive reports whether peer has been heard within two rounds of gossip.
func (c *Core) isRecentlyActive(peer *peerState) bool {
	return peer.lastHeardSlot+2*uint64(len(c.peers)) >= c.slot
}

func (c *Core) isQuorumReachable() bool {
	return 1+c.countPeers(c.isRecentlyActive) >= c.genesis.GetValidatorQuorum()
}

// checkRecovery ends recovery once a quorum, this validator included, has
// reported its highest justified block, and the chain contains that block and
// is not shorter than those of more than a third of the validators.
func (c *Core) checkRecovery() {
	if !c.recovery.isActive {
		return
	}
	tipHeight := c.tree.getTip().Header.Height
	c.recovery.isActive = 1+c.countPeers(func(peer *peerState) bool { return peer.hasReplied }) < c.genesis.GetValidatorQuorum() ||
		c.countPeers(func(peer *peerState) bool { return peer.tipHeight > tipHeight }) >= c.genesis.GetValidatorWitnessCount() ||
		(c.votes.justified.Target.Height > 0 && !c.tree.isCanonical(c.tree.chainBlocks[c.votes.justifiedHash]))
}
