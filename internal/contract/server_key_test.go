package contract_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Anyone can forge the signatures of such a key.
func TestConfigurationWithAServerKeyOfSmallOrderIsRefused(t *testing.T) {
	applyConfiguration := func(rulesVersion uint64, serverKey protocol.PublicKey) error {
		c := newChainWithFirstRules(t, 1)
		c.addBlock(protocoltest.SignUpgrade(c.genesis, rulesVersion))
		next := c.genesis.Log
		next.Sequence, next.FirstEpoch, next.Servers = 1, 2, slices.Clone(next.Servers)
		next.Servers[0].PublicKey = serverKey
		return c.tryBlock(c.seal("owner", protocol.Transaction{Configure: &next}))[0]
	}
	testutil.RequireNoError(t, applyConfiguration(5, protocoltest.NewKey("new server").Public()))
	testutil.RequireNoError(t, applyConfiguration(5, protocol.PublicKey{})) // A server needs no key.
	identity := protocol.PublicKey{1}
	if identity.Validate() == nil {
		t.Fatal("the identity point is a valid key")
	}
	if applyConfiguration(5, identity) == nil {
		t.Error("the contract accepted the identity point as a server key; expected a refusal")
	}
	testutil.RequireNoError(t, applyConfiguration(4, identity)) // Stored blocks must replay alike.
}
