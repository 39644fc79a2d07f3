package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestInvalidEntryUnderAProposalConvictsFromRulesVersion4(t *testing.T) {
	for c, isAccepted := range map[*chain]bool{newChain(t, 1): true, newChainWithFirstRules(t, 1): false} {
		log := protocoltest.NewLog()
		log.AppendBytes([]byte{0})
		invalid := protocol.NewInvalidEntry(log.SignProposal(log.Checkpoint().TreeHead, protocoltest.NewKey("server")), 0, []byte{0})
		invalid.Proof = log.Prove(1, 1)
		err := c.tryBlock(c.seal("client", protocol.Transaction{Evidence: &protocol.Evidence{InvalidEntry: invalid}}))[0]
		if (err == nil) != isAccepted {
			t.Errorf("error is %v; expected acceptance: %t", err, isAccepted)
		}
	}
}

func TestConflictWithAProposalIsNoEvidence(t *testing.T) {
	c := newChain(t, 1)
	c.log.AppendTick(protocol.Hash{})
	checkpoint := c.log.Checkpoint()
	abandoned := c.log.SignProposal(protocol.TreeHead{Size: checkpoint.Size}, protocoltest.NewKey("server"))
	conflict := &protocol.Equivocation{Smaller: checkpoint, Larger: protocol.Checkpoint{TreeHead: abandoned.Head, Signature: abandoned.Signature}}
	if err := c.tryBlock(c.seal("client", protocol.Transaction{Evidence: &protocol.Evidence{Equivocation: conflict}}))[0]; err == nil {
		t.Error("the contract accepted a proposal as a checkpoint")
	}
}
