package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (c *chain) sealPolicy(policy *protocol.SignedPolicy) []byte {
	return c.seal("client", protocol.Transaction{Policy: policy})
}

func (c *chain) sealApproved(sender string, log protocol.Hash, transaction protocol.Transaction, policySequence uint64, roots ...string) []byte {
	transaction.Ledger, transaction.Log = c.genesis.ID(), log
	transaction.Approvals = protocoltest.Approve(transaction.ApprovalStatement(policySequence, protocol.Hash{}), roots...)
	return transaction.Seal(c.genesis.ID(), log, protocoltest.NewKey(sender))
}

func TestPolicyNeedsThePreviousAndTheNewRoots(t *testing.T) {
	earlier := newChainWithThirdRules(t, 1)
	earlier.expectRefusal("under rules version 3", earlier.sealPolicy(protocoltest.NewPolicy(earlier.genesis.ID(), earlier.log.Log, 1)))
	c := newChain(t, 1)
	first, second := protocoltest.NewPolicy(c.genesis.ID(), c.log.Log, 1), protocoltest.NewPolicy(c.genesis.ID(), c.log.Log, 2)
	sealWith := func(policy protocol.SignedPolicy, signers ...string) []byte {
		policy.Approvals = protocoltest.Approve(policy.Statement(), signers...)
		return c.sealPolicy(&policy)
	}
	c.expectRefusal("without the first key", sealWith(*first, "root1.0", "root1.1"))
	c.expectRefusal("with one new root twice", sealWith(*first, "owner", "root1.0", "root1.0"))
	c.expectRefusal("for another ledger", c.sealPolicy(protocoltest.NewPolicy(protocol.Hash{1}, c.log.Log, 1)))
	c.expectRefusal("out of order", c.sealPolicy(second))
	c.addBlock(c.sealPolicy(first))
	c.expectRefusal("replayed", c.sealPolicy(first))
	c.expectRefusal("with the first and the online key", sealWith(*second, "owner", "online1", "root1.0", "root2.0", "root2.1"))
	if c.addBlock(c.sealPolicy(second)); c.getLogState().GetOwnerPolicy().OnlineKey != second.OnlineKey {
		t.Errorf("the policy is %+v; expected %+v", c.getLogState().GetOwnerPolicy(), second)
	}
}

func TestConfigurationAndRetirementNeedTheThreshold(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealPolicy(protocoltest.NewPolicy(c.genesis.ID(), c.log.Log, 1)))
	c.addBlock(c.sealPolicy(protocoltest.NewPolicy(c.genesis.ID(), c.log.Log, 2)))
	successor := c.genesis.Log
	successor.Sequence, successor.Descriptor.Generation = 1, 1
	retirement, registration := protocol.Transaction{Retire: new(protocol.Retirement)}, protocol.Transaction{Configure: &successor}
	for _, log := range []protocol.Hash{c.log.ID, successor.Descriptor.ComputeID()} {
		transaction := retirement
		if log != c.log.ID {
			transaction = registration
		}
		c.expectRefusal("the first key", c.sealApproved("owner", log, transaction, 0))
		c.expectRefusal("the online key alone", c.sealApproved("online2", log, transaction, 2))
		c.expectRefusal("one root", c.sealApproved("online2", log, transaction, 2, "root2.0", "online2"))
		c.expectRefusal("the replaced roots", c.sealApproved("online2", log, transaction, 2, "root1.0", "root1.1"))
		c.expectRefusal("approvals for another policy", c.sealApproved("online2", log, transaction, 1, "root2.0", "root2.1"))
		c.expectRefusal("the replaced online key", c.sealApproved("online1", log, transaction, 2, "root2.0", "root2.1"))
		c.addBlock(c.sealApproved("online2", log, transaction, 2, "root2.0", "root2.2"))
	}
	c.expectRefusal("the first key in the successor", c.sealApproved("owner", successor.Descriptor.ComputeID(), retirement, 0))
}

func TestApprovalsOfAReplacedProposalCannotBeReplayed(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealPolicy(protocoltest.NewPolicy(c.genesis.ID(), c.log.Log, 1)))
	approve := func(group int) protocol.Transaction {
		configuration := c.genesis.Log
		configuration.Sequence, configuration.AggregatorGroups = 1, threeGroups[group:group+1]
		transaction := protocol.Transaction{Ledger: c.genesis.ID(), Log: c.log.ID, Configure: &configuration}
		transaction.Approvals = protocoltest.Approve(transaction.ApprovalStatement(1, c.getLogState().GetReplacedProposalID(c.log.ID)), "root1.0", "root1.1")
		return transaction
	}
	// The online key chooses the first epoch, which the approvals omit.
	seal := func(transaction protocol.Transaction) []byte {
		transaction.Configure.FirstEpoch = c.getLogState().GetEarliestFirstEpoch(0)
		return transaction.Seal(c.genesis.ID(), c.log.ID, protocoltest.NewKey("online1"))
	}
	first := approve(1)
	c.addBlock(seal(first))
	second := approve(2)
	c.addBlock(seal(second))
	c.expectRefusal("the replaced proposal", seal(first))
	c.expectRefusal("the pending proposal, which would discard its starts", seal(second))
	c.addBlock(seal(approve(1)))
}
