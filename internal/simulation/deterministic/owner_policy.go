package deterministic

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// lastPolicySequence is that of the policy that replaces the stolen online key.
const lastPolicySequence = 2

// policyThief posts the owner's policies. Once the first is final, it also acts as a thief who has the first key, that policy's online key, and one of its roots.
type policyThief struct {
	*process
	world    *world
	policies []*protocol.SignedPolicy
}

func addPolicyThief(w *world) {
	t := &policyThief{world: w}
	for sequence := range uint64(lastPolicySequence) {
		t.policies = append(t.policies, protocoltest.NewPolicy(w.ledgerID, w.identity, sequence+1))
	}
	t.process = w.addProcess("thief", t)
	w.countEvent("theft of the owner's keys")
}

func (*policyThief) start() {}

func (t *policyThief) tick() {
	w := t.world
	if w.step%(2*stepsPerSlot) != 0 {
		return
	}
	final := w.observer.getFinal().getLog()
	sequence := final.GetOwnerPolicy().Sequence
	t.checkState(final)
	if sequence == 0 || (sequence < lastPolicySequence && w.getSlot() >= w.plan.replacementSlot) {
		w.submitTransactions(t.process, [][]byte{protocol.Transaction{Policy: t.policies[sequence]}.Seal(w.ledgerID, w.identity.ID, ownerKey)})
	}
	if sequence > 0 {
		t.attack(final)
	}
}

func (t *policyThief) checkState(final *contract.LogState) {
	policy := final.GetOwnerPolicy()
	if final.Retired || (policy.Sequence > 0 && policy.OnlineKey != t.policies[min(policy.Sequence, lastPolicySequence)-1].OnlineKey) {
		t.world.failf(Rule, "the thief has retired the log or replaced owner policy %d", policy.Sequence-1)
	}
}

// attack makes one attempt with fewer roots than the threshold.
func (t *policyThief) attack(final *contract.LogState) {
	w, current := t.world, final.GetOwnerPolicy()
	successor := w.genesis.Log
	successor.Sequence, successor.Descriptor.Generation = final.LatestConfiguration().Sequence+1, 1
	successor.FirstEpoch = w.genesis.Ledger.EpochAt(w.observer.greatestHeight+1) + 1
	forged := protocoltest.NewPolicy(w.ledgerID, w.identity, current.Sequence+1)
	forged.Roots, forged.Threshold, forged.OnlineKey = []protocol.PublicKey{protocoltest.NewKey("thief").Public()}, 1, ownerKey.Public()
	forged.Approvals = protocoltest.Approve(forged.Statement(), "thief", "owner", "online1", "root1.0")
	transaction := drawElement(w.random, protocol.Transaction{Retire: new(protocol.Retirement), Log: w.identity.ID},
		protocol.Transaction{Configure: &successor, Log: successor.Descriptor.ComputeID()}, protocol.Transaction{Policy: forged, Log: w.identity.ID})
	sender := drawElement(w.random, "owner", "online1")
	if transaction.Ledger = w.ledgerID; transaction.Policy == nil && sender != "owner" {
		transaction.Approvals = protocoltest.Approve(transaction.ApprovalStatement(current.Sequence, protocol.Hash{}), "owner", "online1", "root1.0")
	}
	sealed := transaction.Seal(w.ledgerID, transaction.Log, protocoltest.NewKey(sender))
	if w.submitTransactions(t.process, [][]byte{sealed}); sender == "owner" { // An aggregator that lags may not know the first policy.
		return
	}
	target := w.findMember(drawElement(w.random, aggregatorKeys[:groupSize]...).Public())
	if honest, isHonest := target.(*aggregator); isHonest {
		call(w, t.process, honest.getProcess(), func() (*protocol.RetireResponse, bool) { return honest.retire(sealed) }, func(*protocol.RetireResponse) {
			w.failf(Rule, "%s has stopped cosigning for the thief", honest.name)
		})
	}
}

// approve returns the sender of the owner's transaction under the policy of log, and adds the approvals that it needs.
func (w *world) approve(transaction *protocol.Transaction, log *contract.LogState) *protocol.PrivateKey {
	policy := log.GetOwnerPolicy()
	if policy.Sequence == 0 {
		return ownerKey
	}
	transaction.Ledger, transaction.Log = w.ledgerID, w.identity.ID
	transaction.Approvals = protocoltest.Approve(transaction.ApprovalStatement(policy.Sequence, log.GetReplacedProposalID(transaction.Log)), protocoltest.ListRoots(policy.Sequence)[1:]...)
	return protocoltest.NewKey(fmt.Sprint("online", policy.Sequence))
}
