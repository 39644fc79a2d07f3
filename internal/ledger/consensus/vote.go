package consensus

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// voteDepth is the number of blocks on top of a vote's target, so no fork
	// within protocol.MaxForkDepth splits the votes.
	voteDepth = protocol.MaxForkDepth + 1
	// skipInterval divides the height of every target that is not the child of
	// its source, so validators that are out of step choose the same target.
	skipInterval = 4

	maxPendingVotes        = 8 // per validator
	maxLockingCertificates = 64
)

type pendingVote struct {
	*Vote
	targetHash protocol.Hash
}

// voteState is the Casper FFG state. Blocks are ordered by slot, not height.
type voteState struct {
	// justified certifies the justified block of the highest slot. It has no votes at height 0.
	justified     *Certificate
	justifiedHash protocol.Hash
	// locking lists the latest locking certificates in ascending order of slot.
	locking []lockingCertificate
	// lastTargetSlot is the slot of this validator's last target.
	lastTargetSlot uint64
	// startSlot bounds the targets of earlier runs, which an old disk does not show.
	startSlot uint64
	pending   [][]pendingVote
}

type lockingCertificate struct {
	*Certificate
	targetHash protocol.Hash
}

func (v *voteState) getLockingSlot() uint64 {
	if len(v.locking) == 0 {
		return 0
	}
	return v.locking[len(v.locking)-1].Target.Slot
}

// isNew reports whether a certificate for target could change the state.
func (v *voteState) isNew(target *protocol.Header, isLocking bool) bool {
	return target.Slot > v.justified.Target.Slot || (isLocking && target.Slot > v.getLockingSlot())
}

func (e *Certificate) isLocking() bool {
	return !slices.ContainsFunc(e.Votes, func(vote CertifiedVote) bool { return vote.SourceHeight+1 != e.Target.Height })
}

// castVotes applies the voting rule. Safety rests on three facts: target slots
// increase; the source is the highest justified block; and a vote for the
// source's child follows no vote for a target later than the source.
//
// So two conflicting blocks cannot both be locked. Suppose that B is locked, and
// let C be the justified block of the lowest slot after B's that does not descend
// from B. One correct validator voted both for B's child and for C. It voted for
// nothing between B and that child, and its target slots increase, so it voted for
// C afterwards, with a source no earlier than B. That source is justified and
// earlier than C, so it is B or descends from B, and then so does C.
func (c *Core) castVotes() {
	source := c.tree.chainBlocks[c.votes.justifiedHash]
	// A ledger in depth mode has final blocks before its first vote. They are not justified, so only a skip vote starts from one.
	isSourceJustified := c.votes.justified.Target.Height > 0 || c.tree.final.Header.Height == 0
	if !isSourceJustified {
		source = c.tree.final
	}
	if !c.isVotingAfter(c.tree.getTip()) || c.recovery.isActive || !c.tree.isCanonical(source) {
		return
	}
	getLastSlot := func() uint64 { return max(c.votes.lastTargetSlot, c.votes.startSlot) }
	eligibleHeight := subtractSaturating(c.tree.getTip().Header.Height, voteDepth)
	if isSourceJustified && source.Header.Slot >= getLastSlot() && source.Header.Height < eligibleHeight {
		c.castVote(source, c.tree.getCanonical(source.Header.Height+1))
	}
	if skipHeight := eligibleHeight - eligibleHeight%skipInterval; skipHeight >= source.Header.Height+skipInterval {
		if target := c.tree.getCanonical(skipHeight); target.Header.Slot > getLastSlot() {
			c.castVote(source, target)
		}
	}
}

// castVote stores the vote and then broadcasts it. This validator counts it on
// receipt like any other, so no certificate holds a vote that is not durable.
func (c *Core) castVote(source, target *chainBlock) {
	c.votes.lastTargetSlot = target.Header.Slot
	c.effects.Writes.PutMessage(voteKey, &storedVote{TargetSlot: target.Header.Slot, Source: *c.votes.justified})
	vote := &Vote{Target: target.Header, SourceHeight: source.Header.Height}
	vote.Signature = c.config.Key.Sign(protocol.VoteStatement(c.ledgerID, vote.SourceHeight, target.hash))
	c.effects.Sync = true
	c.effects.MessagesAfterSync = append(c.effects.MessagesAfterSync, Envelope{To: Broadcast, Message: &Message{Vote: vote}})
}

func (c *Core) receiveVote(from int, vote *Vote) {
	if !c.votes.isNew(&vote.Target, vote.SourceHeight+1 == vote.Target.Height) {
		return
	}
	hash := vote.Target.Hash()
	if c.votes.findVote(from, hash) != nil ||
		!c.verifySignature(from, protocol.VoteStatement(c.ledgerID, vote.SourceHeight, hash), vote.Signature) {
		return
	}
	pending := c.votes.pending[from]
	c.votes.pending[from] = append(slices.Delete(pending, 0, max(0, len(pending)+1-maxPendingVotes)), pendingVote{vote, hash})

	certificate := c.collectCertificate(&vote.Target, hash, true)
	if certificate == nil {
		certificate = c.collectCertificate(&vote.Target, hash, false)
	}
	if certificate != nil {
		c.adoptCertificate(certificate)
		c.advance()
	}
}

func (v *voteState) findVote(validator int, targetHash protocol.Hash) *Vote {
	for _, vote := range v.pending[validator] {
		if vote.targetHash == targetHash {
			return vote.Vote
		}
	}
	return nil
}

// collectCertificate returns a certificate from the pending votes, or nil.
// Votes with different sources justify a target together.
func (c *Core) collectCertificate(target *protocol.Header, targetHash protocol.Hash, mustLock bool) *Certificate {
	var buffer [protocol.MaxValidators]int
	voters := buffer[:0]
	for validator := range c.votes.pending {
		if vote := c.votes.findVote(validator, targetHash); vote != nil && (!mustLock || vote.SourceHeight+1 == target.Height) {
			voters = append(voters, validator)
		}
	}
	quorum := c.genesis.GetValidatorQuorum()
	if len(voters) < quorum {
		return nil
	}
	certificate := &Certificate{Target: *target, Votes: make([]CertifiedVote, quorum)}
	for index, validator := range voters[:quorum] {
		vote := c.votes.findVote(validator, targetHash)
		certificate.Votes[index] = CertifiedVote{protocol.ValidatorSignature{Validator: uint64(validator), Signature: vote.Signature}, vote.SourceHeight}
	}
	return certificate
}

func (c *Core) isValidCertificate(certificate *Certificate) bool {
	hash := certificate.Target.Hash()
	for index, vote := range certificate.Votes {
		if vote.Validator >= uint64(len(c.peers)) || (index > 0 && vote.Validator <= certificate.Votes[index-1].Validator) ||
			!c.verifySignature(int(vote.Validator), protocol.VoteStatement(c.ledgerID, vote.SourceHeight, hash), vote.Signature) {
			return false
		}
	}
	return len(certificate.Votes) == c.genesis.GetValidatorQuorum()
}

// adoptCertificate takes a valid certificate, whether or not its target is in the tree.
func (c *Core) adoptCertificate(certificate *Certificate) {
	v := &c.votes
	hash := certificate.Target.Hash()
	if certificate.Target.Slot > v.justified.Target.Slot {
		v.justified, v.justifiedHash = certificate, hash
	}
	if certificate.Target.Slot > v.getLockingSlot() && certificate.isLocking() {
		v.locking = append(slices.Delete(v.locking, 0, max(0, len(v.locking)+1-maxLockingCertificates)), lockingCertificate{certificate, hash})
		for validator, pending := range v.pending {
			v.pending[validator] = slices.DeleteFunc(pending, func(vote pendingVote) bool { return vote.Target.Slot <= certificate.Target.Slot })
		}
	}
}
