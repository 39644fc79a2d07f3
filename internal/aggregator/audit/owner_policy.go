package audit

import (
	"bytes"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// finalPolicy is the latest owner policy in any final state that this node has had (journal/enforced-owner-policies.md).
// It is durable, because after a restart the ledger's state may be any old one, from another node or from a stored takeover proof.
type finalPolicy struct {
	signed *protocol.SignedPolicy
	// logSize is that of the log when the policy arrived, or 0 until that log has what this node may have cosigned with an earlier disk.
	logSize uint64
}

// Code implements wire.Message.
func (p *finalPolicy) Code(c *wire.Codec) {
	wire.Optional(c, &p.signed)
	c.Uint(&p.logSize)
}

func (p *finalPolicy) getSequence() uint64 {
	if p.signed == nil {
		return 0
	}
	return p.signed.Sequence
}

func (c *Core) recordFinalPolicy() {
	if signed := c.final.GetSignedPolicy(); signed != nil && signed.Sequence > c.policy.getSequence() {
		c.policy, c.forced.checkedLog.Proposal = finalPolicy{signed: signed}, protocol.Proposal{} // It may void a deletion in an unchanged log.
		c.putValue(string(kindPolicy), &c.policy)
	}
	c.recordPolicyLogSize()
}

func (c *Core) recordPolicyLogSize() {
	if c.policy.signed != nil && c.policy.logSize == 0 && c.hasCaughtUp && c.log.Size > 0 {
		c.policy.logSize = c.boundPolicySize(c.getLastHead().Size)
		c.putValue(string(kindPolicy), &c.policy)
	}
}

// getPolicyWithheldSize returns RetireResponse.PolicyWithheldSize.
func (c *Core) getPolicyWithheldSize() uint64 {
	if c.policy.logSize == 0 || c.findPolicySuspension() == "" || c.lacksRetainedHead() {
		return 0
	}
	// A log that has the final policy below an unknown one was cosigned until the latter.
	record, _, err := c.config.Log.ReadRecord(protocol.FormatPolicyKey(c.policy.getSequence()))
	if stored := protocol.DecodePolicy(record); !c.checkLogError(err) || (stored != nil && bytes.Equal(stored.Statement(), c.policy.signed.Statement())) {
		return 0
	}
	size := max(c.policy.logSize, c.findConfirmedPrefixSize())
	if last := c.GetLastCosignature(); last != nil { // A prefix of entry format 1 has no policy to wait for.
		size = max(size, last.Head.Size)
	}
	return size
}

// findPolicySuspension compares the log's owner policy with the ledger's. It may see later entries than c.log has, but no fewer.
func (c *Core) findPolicySuspension() Suspension {
	log, err := c.config.Log.GetActiveLog()
	if !c.checkLogError(err) || !log.HasFormat2() {
		return ""
	}
	switch stored, sequence := log.GetPolicy(), c.policy.getSequence(); {
	case stored.Sequence > sequence, stored.Sequence == sequence && sequence > 0 && !bytes.Equal(stored.Statement(), c.policy.signed.Statement()):
		return SuspensionUnknownPolicy
	case stored.Sequence < sequence: // Any delay would confirm the writes of the replaced key.
		return SuspensionPolicyWithheld
	}
	return ""
}

// checkPolicyIsCurrent returns an error with CodeUnavailable if c.tip may name keys that a later owner policy has replaced.
func (c *Core) checkPolicyIsCurrent() error {
	if c.suspension.isRetired { // A policy that the ledger never had must not keep the last head from a migration.
		return nil
	}
	sequence, group := c.tip.GetOwnerPolicy().Sequence, c.findOwnGroup()
	if log, err := c.config.Log.GetActiveLog(); c.policy.getSequence() > sequence || (c.checkLogError(err) && log.GetPolicy().Sequence > sequence) {
		return protocol.Errorf(protocol.CodeUnavailable, "this aggregator has seen a later owner policy than policy %d of its ledger state", sequence)
	}
	// This node may have been down when the policy became final, or have lost its disk.
	if group == nil || !c.hasQuorum(group, func(answer peerAnswer) bool { return answer.policySequence <= sequence }) {
		return protocol.Errorf(protocol.CodeUnavailable, "too few peers of this aggregator have shown that owner policy %d is the latest", sequence)
	}
	return nil
}
