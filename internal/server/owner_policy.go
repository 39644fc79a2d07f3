package server

import (
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// submitOwnerPolicy writes the ledger's final owner policy, which may be nil, if the log lacks it. The aggregators cosign nothing without it.
func (r *replica) submitOwnerPolicy(policy *protocol.SignedPolicy) error {
	if policy == nil || r.ledger.checkRetirement(true) != nil {
		return nil
	}
	log, err := r.store.GetActiveLog()
	if err != nil || !log.HasFormat2() || log.GetPolicy().Sequence+1 != policy.Sequence {
		return err
	}
	write := protocol.NewPolicyWrite(policy)
	if log.SignWrite(write, protocol.GenerateKey()); r.node.FilterWrite(write) == nil {
		r.submit(requestGroup{}, &sequencing.Submission{Writes: []protocol.WriteWithValue{{Write: *write}}})
		r.node.FlushPeers()
	}
	return nil
}
