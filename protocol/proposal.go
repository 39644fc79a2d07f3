package protocol

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Proposal is a head that the server asks the aggregators to cosign. The server vouches only for the validity
// of its entries, and may abandon it. So it is no view, and a conflict with it is no evidence.
type Proposal struct {
	Head      TreeHead  `json:"head"`
	Signature Signature `json:"signature"`
}

// Code implements wire.Message.
func (p *Proposal) Code(c *wire.Codec) {
	p.Head.Code(c)
	p.Signature.Code(c)
}

// AsProposal returns the proposal that a checkpoint implies.
func (p *Checkpoint) AsProposal() Proposal { return Proposal{p.TreeHead, p.Signature} }

func (l *Log) getProposalStatement(head TreeHead) []byte {
	return Statement("log-proposal", &l.ID, &head)
}

// SignProposal signs head with the server's key.
func (l *Log) SignProposal(head TreeHead, serverKey *PrivateKey) Proposal {
	return Proposal{head, serverKey.Sign(l.getProposalStatement(head))}
}

// VerifyProposal checks that the server has signed the head as a proposal or as a checkpoint.
func (l *Log) VerifyProposal(proposal Proposal) error {
	if proposal.Head.Size == 0 || proposal.Head.Size > MaxTreeSize {
		return fmt.Errorf("head size %d is outside 1 to %d", proposal.Head.Size, uint64(MaxTreeSize))
	}
	if l.Cache.Verify(l.ServerKey, l.getProposalStatement(proposal.Head), proposal.Signature) {
		return nil
	}
	return l.VerifyCheckpoint(Checkpoint{proposal.Head, proposal.Signature})
}

// NeedsProposals reports whether evidence can be valid only under the rules that accept a proposal's signature.
func (l *Log) NeedsProposals(evidence *Evidence) bool {
	return evidence.InvalidEntry != nil && l.VerifyCheckpoint(evidence.InvalidEntry.Checkpoint) != nil
}
