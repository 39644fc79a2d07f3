package protocol

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Routes that spare the clients of a log with evidence their reports.
const (
	RouteViolation      = "/v1/violation"       // Checkpoint, ViolationNotice; on an aggregator of group 0
	RouteRelayViolation = "/v1/relay/violation" // Checkpoint, ViolationNotices
)

// ViolationNotice is a member's statement that it knows of evidence against the log, and that its own copy of the log contains a view.
type ViolationNotice struct {
	Member    uint64
	Signature Signature
}

// Code implements wire.Message.
func (n *ViolationNotice) Code(c *wire.Codec) {
	c.Uint(&n.Member)
	n.Signature.Code(c)
}

// ViolationNotices answers RouteRelayViolation.
type ViolationNotices struct {
	Notices []ViolationNotice
}

// Code implements wire.Message.
func (n *ViolationNotices) Code(c *wire.Codec) { wire.List(c, &n.Notices, MaxGroupSize) }

// SignViolationNotice signs the notice for view with the key of member.
func (g *Cosigners) SignViolationNotice(view TreeHead, member int, key *PrivateKey) ViolationNotice {
	return ViolationNotice{uint64(member), key.Sign(g.getStatement("violation", &view))}
}

// VerifyViolationNotice checks that the member that notice names has signed it for view.
func (g *Cosigners) VerifyViolationNotice(view TreeHead, notice *ViolationNotice) error {
	return g.verifyStatement(g.ConfigurationSequence, notice.Member, notice.Signature, "violation", &view)
}

// VerifyViolationNotices returns the signers of relayed, or an error unless they are a quorum of distinct members.
func (g *Cosigners) VerifyViolationNotices(view TreeHead, relayed *ViolationNotices) (members MemberSet, err error) {
	for _, notice := range relayed.Notices {
		if err := g.VerifyViolationNotice(view, &notice); err != nil {
			return 0, err
		}
		members |= 1 << notice.Member
	}
	if !g.IsQuorum(members) {
		return 0, fmt.Errorf("violation notices are from %d members; expected at least %d", members.Count(), g.Group.Quorum())
	}
	return members, nil
}
