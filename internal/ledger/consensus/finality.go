package consensus

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// firstVotingRulesVersion is the rules version from which the validators of a ledger in depth mode vote.
const firstVotingRulesVersion = 3

// isVotingAfter reports whether finality needs a lock on the chain that ends in block, which must have its state.
func (c *Core) isVotingAfter(block *chainBlock) bool {
	active, _ := c.config.Application.GetRulesVersions(block.state)
	return c.genesis.Ledger.Finality == protocol.FinalityQuorum || active >= firstVotingRulesVersion
}

// advanceFinal makes final the highest canonical block that is k deep and has a finality proof.
func (c *Core) advanceFinal() {
	height := subtractSaturating(c.tree.getTip().Header.Height, c.genesis.Ledger.ConfirmationDepth)
	if c.isVotingAfter(c.tree.getTip()) {
		height = min(height, c.getLockedHeight())
	} else {
		height = min(height, c.getMajorityHeight())
	}
	for ; height > c.tree.final.Header.Height; height-- {
		candidate := c.tree.getCanonical(height)
		if proof := c.proveFinal(candidate); proof != nil {
			c.setFinal(candidate, proof)
			return
		}
	}
}

// getMajorityHeight returns the height of the highest canonical block on which more than half of
// the validators have built. The two sides of a partition cannot both have one on their own branches.
func (c *Core) getMajorityHeight() uint64 {
	leaders := map[int]bool{}
	for _, block := range slices.Backward(c.tree.getDescendants(c.tree.final.Header.Height)) {
		if leaders[c.genesis.GetLeader(block.Header.Slot)] = true; 2*len(leaders) > len(c.genesis.Validators) {
			return block.Header.Height - 1
		}
	}
	return 0
}

// getLockedHeight returns the height of the highest canonical block that a certificate locks.
func (c *Core) getLockedHeight() uint64 {
	for _, certificate := range slices.Backward(c.votes.locking) {
		if c.tree.isCanonical(c.tree.chainBlocks[certificate.targetHash]) {
			return certificate.Target.Height - 1
		}
	}
	return 0
}

// proveFinal returns the finality proof of the canonical block n, or nil if there is none.
func (c *Core) proveFinal(n *chainBlock) *protocol.FinalityProof {
	if n == c.tree.final {
		return c.tree.finalProof
	}
	descendants := c.tree.getDescendants(n.Header.Height)
	var signatures []protocol.ValidatorSignature
	if c.isVotingAfter(c.tree.getTip()) {
		descendants, signatures = c.findLockingVotes(n, descendants)
	} else {
		descendants, signatures = c.findConfirmations(descendants)
	}
	if len(descendants) == 0 || len(descendants) > protocol.MaxFinalityDescendants {
		return nil
	}
	proof := &protocol.FinalityProof{Header: n.Header, Descendants: make([]protocol.Header, len(descendants)), Signatures: signatures}
	for index, descendant := range descendants {
		proof.Descendants[index] = descendant.Header
	}
	return proof
}

func (c *Core) findLockingVotes(n *chainBlock, descendants []*chainBlock) ([]*chainBlock, []protocol.ValidatorSignature) {
	for _, certificate := range c.votes.locking {
		if certificate.Target.Height > n.Header.Height && c.tree.isCanonical(c.tree.chainBlocks[certificate.targetHash]) {
			signatures := make([]protocol.ValidatorSignature, len(certificate.Votes))
			for index, vote := range certificate.Votes {
				signatures[index] = vote.ValidatorSignature
			}
			return descendants[:certificate.Target.Height-n.Header.Height], signatures
		}
	}
	return nil, nil
}

func (c *Core) findConfirmations(descendants []*chainBlock) ([]*chainBlock, []protocol.ValidatorSignature) {
	descendants = descendants[:c.genesis.CountConfirmations(len(descendants), func(index int) uint64 { return descendants[index].Header.Slot })]
	signatures := make([]protocol.ValidatorSignature, len(descendants))
	for index, descendant := range descendants {
		signatures[index] = protocol.ValidatorSignature{Validator: uint64(c.genesis.GetLeader(descendant.Header.Slot)), Signature: descendant.Signature}
	}
	return descendants, signatures
}

// adoptProofVotes adopts the certificate inside a valid proof, if it has one.
func (c *Core) adoptProofVotes(proof *protocol.FinalityProof) {
	if !proof.HasVotes(c.genesis, c.config.Cache) {
		return
	}
	certificate := &Certificate{Target: proof.Descendants[len(proof.Descendants)-1]}
	for _, signature := range proof.Signatures {
		certificate.Votes = append(certificate.Votes, CertifiedVote{signature, certificate.Target.Height - 1})
	}
	c.adoptCertificate(certificate)
}
