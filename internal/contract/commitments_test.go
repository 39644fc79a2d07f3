package contract_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// newCommitment returns the server's commitment to log after one more tick, whether or not the contract needs it.
func (c *chain) newCommitment(log *protocoltest.Log, epoch uint64) protocol.Transaction {
	commitment := log.SignCommitment(c.genesis.ID(), epoch, log.AppendTick(protocol.Hash{}), protocoltest.NewKey("server"))
	proof := log.Prove(log.Size(), c.getLogState().LatestCommitment().Size)
	return protocol.Transaction{Commitment: &protocol.ProvenCommitment{Commitment: commitment, Proof: proof}}
}

func TestOutdatedCommitmentGetsNoSlotButConvicts(t *testing.T) {
	c := newChain(t, 1)
	branch := c.log.Fork()
	c.runHonestEpoch(0)
	outdated := c.newCommitment(c.log, 0)
	if c.expectRefusal("a commitment of a decided epoch", c.seal("server", outdated)); c.getLogState().NeedsCommitment(&outdated.Commitment.Commitment) {
		t.Error("NeedsCommitment is true for a commitment of a decided epoch")
	}
	for branch.Size() < c.log.Size() {
		branch.AppendTick(protocol.Hash{1})
	}
	if c.addBlock(c.seal("anyone", c.newCommitment(branch, 0))); c.getLogState().ConvictionCount != 1 {
		t.Error("a conflicting commitment of a decided epoch did not convict")
	}
}

func TestRelayCannotInvalidateTheServersCommitment(t *testing.T) {
	c := newChain(t, 1)
	c.expectRefusal("a commitment from an unregistered sender", c.seal("anyone", c.newCommitment(c.log, 0)))
	c.addBlock(c.seal("aggregator0", c.newCommitment(c.log, 0)))
	relayed, delayed := c.seal("aggregator0", c.newCommitment(c.log, 0)), c.seal("server", c.newCommitment(c.log, 0))
	for range 2 {
		c.expectRefusal("a relayed commitment soon after another", relayed)
	}
	c.addBlock(delayed)

	// The delay does not apply to the commitment that an epoch waits for.
	c.advanceToWindowEnd(0)
	c.addBlock(c.seal("aggregator0", c.newCommitment(c.log, 1)))
	insufficient := c.seal("aggregator0", c.newCommitment(c.log, 1))
	c.closeEpoch(0, c.log.AppendTick(protocol.Hash{}))
	c.expectRefusal("a relayed commitment that does not cover the views", insufficient)
	c.addBlock(c.seal("aggregator1", c.newCommitment(c.log, 1)))
}

func TestSupersededLogIsConsistentOnlyForWhatItServedBefore(t *testing.T) {
	c := newChain(t, 1)
	servedBefore := c.log.AppendTick(protocol.Hash{})
	c.registerSuccessor()
	for range c.genesis.Ledger.ConfirmationDepth - protocol.MaxForkDepth - 1 {
		c.addBlock()
	}
	c.addBlock(c.seal("server", c.newCommitment(c.log, 0)))
	c.expectRefusal("a commitment after the freeze", c.seal("server", c.newCommitment(c.log, 0)))
	c.closeEpoch(0, servedBefore)
	c.addBlock(c.sealProofs(c.log)...)
	c.addBlock(c.sealOK(0, 0, 1, 2)...)
	c.expectOutcomes(protocol.Consistent)

	c.runHonestEpoch(1)
	c.runDeadline(1)
	c.expectOutcomes(protocol.Consistent, protocol.Unverified)
}

func TestUpgradeFreezesLogsThatAreAlreadySuperseded(t *testing.T) {
	c := newChainWithFirstRules(t, 1)
	c.registerSuccessor()
	c.runHonestEpoch(0)
	c.addBlock(protocoltest.SignUpgrade(c.genesis, contract.LatestRulesVersion))
	c.runHonestEpoch(1)
	c.runDeadline(1)
	c.expectOutcomes(protocol.Consistent, protocol.Unverified)
}

func TestFrozenLogTakesOnlyAConfirmedCheckpoint(t *testing.T) {
	c := newChain(t, 1)
	c.runHonestEpoch(0)
	committedSize, view := c.log.Size(), c.log.AppendTick(protocol.Hash{})
	sealConfirmed := func(sender string, checkpoint protocol.Checkpoint, members ...int) []byte {
		var cosignatures []protocol.Cosignature
		for _, member := range members {
			key := protocoltest.NewKey(fmt.Sprint("aggregator", member))
			cosignatures = append(cosignatures, protocol.NewCosigners(c.genesis.ID(), c.log.Log, &c.genesis.Log).Cosign(view.TreeHead, member, key))
		}
		confirmation, err := protocol.NewDetachedConfirmation(view.Size, cosignatures, c.log.ReadNode)
		if err != nil {
			t.Fatal(err)
		}
		confirmed := &protocol.ConfirmedCheckpoint{Checkpoint: checkpoint, Confirmation: *confirmation, Proof: c.log.Prove(checkpoint.Size, committedSize)}
		return c.seal(sender, protocol.Transaction{Confirmed: confirmed})
	}
	c.expectRefusal("a checkpoint of a log that is not retired", sealConfirmed("aggregator0", view, 0, 1, 2))
	c.registerSuccessor()
	c.closeEpoch(1, view)
	c.expectRefusal("a checkpoint without a quorum", sealConfirmed("aggregator0", view, 0, 1, 1))
	c.expectRefusal("an unsigned checkpoint", sealConfirmed("aggregator0", protocol.Checkpoint{TreeHead: view.TreeHead}, 0, 1, 2))
	c.expectRefusal("a checkpoint beyond the cosigned head", sealConfirmed("aggregator0", c.log.AppendTick(protocol.Hash{}), 0, 1, 2))
	c.expectRefusal("a checkpoint from a client", sealConfirmed("client", view, 0, 1, 2))
	c.addBlock(sealConfirmed("aggregator0", view, 0, 1, 2))
	c.expectRefusal("a replay", sealConfirmed("aggregator1", view, 0, 1, 2))
	c.addBlock(c.sealProofs(c.log)...)
	c.addBlock(c.sealOK(1, 0, 1, 2)...)
	c.expectOutcomes(protocol.Consistent, protocol.Consistent)
}
