package server

import (
	"context"
	"math"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// policyInterval is the period in which the leader compares the log's owner policy with the ledger's.
const policyInterval = 250 * time.Millisecond

// storeOwnerPolicies runs until ctx ends. It has a timer, because a new leader gets no ledger update during an outage of the ledger.
// It does not wait for a first checkpoint, which the aggregators may withhold for lack of the policy.
func (r *replica) storeOwnerPolicies(ctx context.Context) {
	for wait.Sleep(ctx, policyInterval) == nil {
		if view := r.ledger.view.Load(); view != nil && r.cluster.GetStatus().Leader == r.key && r.sequencer.getStatus().Refusal == "" {
			r.submitOwnerPolicy(view.final.GetSignedPolicy())
		}
	}
}

// submitOwnerPolicy writes the ledger's final owner policy, which may be nil, if the log lacks it. The aggregators cosign nothing without it.
func (r *replica) submitOwnerPolicy(policy *protocol.SignedPolicy) {
	log, err := r.store.GetActiveLog()
	if err != nil || !isNextPolicy(log, policy) || r.ledger.checkRetirement(true) != nil {
		return
	}
	write := protocol.NewPolicyWrite(policy)
	if log.SignWrite(write, protocol.GenerateKey()); r.node.FilterWrite(write) == nil {
		r.submit(requestGroup{}, &sequencing.Submission{Writes: []protocol.WriteWithValue{{Write: *write}}})
		r.node.FlushPeers()
	}
}

func isNextPolicy(log *protocol.Log, policy *protocol.SignedPolicy) bool {
	return policy != nil && log.HasFormat2() && log.GetPolicy().Sequence+1 == policy.Sequence
}

// checkReplacedKey delays a write of a key that the ledger has replaced until the log has that policy, as after an outage of the servers.
// The log then refuses the write, or returns its receipt if it has applied before.
func (r *replica) checkReplacedKey(write *protocol.Write) error {
	view := r.ledger.view.Load()
	if view == nil || !view.final.GetSignedPolicy().ExcludesSigner(write) {
		return nil
	}
	log, err := r.store.GetActiveLog()
	if err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "the log's owner policy cannot be read: %v", err)
	}
	return checkPendingPolicy(log, view.final.GetSignedPolicy(), write)
}

func checkPendingPolicy(log *protocol.Log, policy *protocol.SignedPolicy, write *protocol.Write) error {
	if policy.ExcludesSigner(write) && isNextPolicy(log, policy) {
		return protocol.Errorf(protocol.CodeUnavailable, "owner policy %d replaces key %s, and is about to be stored", policy.Sequence, write.Signer)
	}
	return nil
}

// getStoredPolicySequence returns the sequence of the log's owner policy, or the largest number while the store has no log.
func (r *replica) getStoredPolicySequence() uint64 {
	log, err := r.store.GetActiveLog()
	if err != nil {
		return math.MaxUint64
	}
	return log.GetPolicy().Sequence
}
