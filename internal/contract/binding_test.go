package contract_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newBoundSuccessor returns an empty successor with a write nonce, and the transaction that registers it.
func (c *chain) newBoundSuccessor() (*protocoltest.Log, []byte) {
	configuration, log := c.genesis.Log, protocoltest.NewLog()
	configuration.Sequence, configuration.Descriptor.Generation, configuration.Descriptor.WriteNonce = 1, 1, 7
	log.Log = protocol.NewLog(configuration.Descriptor, nil)
	return log, protocol.Transaction{Configure: &configuration}.Seal(c.genesis.ID(), log.ID, protocoltest.NewKey("owner"))
}

func TestReplayedWriteConvictsASuccessor(t *testing.T) {
	c := newChain(t, 1)
	successor, registration := c.newBoundSuccessor()
	c.addBlock(registration)
	entry := successor.AppendWrite(c.log.NewWrite("owner", "lost", nil))
	evidence := protocol.Evidence{InvalidEntry: &protocol.InvalidEntry{Checkpoint: successor.Checkpoint(), Entry: wire.Encode(&entry), Proof: successor.Prove(1, 1)}}
	c.addBlock(protocol.Transaction{Evidence: &evidence}.Seal(c.genesis.ID(), successor.ID, protocoltest.NewKey("client")))
	if !c.hasConviction(successor.ID) {
		t.Error("the successor is not convicted")
	}
}

func (c *chain) hasConviction(log protocol.Hash) bool {
	return slices.ContainsFunc(c.records, func(record protocol.Record) bool { return record.Log == log && record.Conviction != nil })
}

// A validator of an earlier release cannot decode these transactions, so no other may apply them.
func TestWriteNonceNeedsThirdRules(t *testing.T) {
	for c, isAccepted := range map[*chain]bool{newChain(t, 1): true, newChainWithFirstRules(t, 1): false} {
		successor, registration := c.newBoundSuccessor()
		previous := c.log.AppendWrite(successor.NewWrite("owner", "bound", nil))
		c.log.AppendBytes([]byte{0})
		size := c.log.Size()
		evidence := protocol.Evidence{InvalidEntry: &protocol.InvalidEntry{
			Checkpoint: c.log.Checkpoint(), Index: size - 1, Previous: wire.Encode(&previous), Entry: []byte{0}, Proof: c.log.Prove(size, size-2, size-1),
		}}
		for index, err := range c.tryBlock(c.seal("client", protocol.Transaction{Evidence: &evidence}), registration) {
			if (err == nil) != isAccepted {
				t.Errorf("transaction %d: error is %v; expected acceptance: %t", index, err, isAccepted)
			}
		}
	}
}
