package contract_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Anyone can forge the signatures of such a key.
func TestConfigurationWithAServerKeyOfSmallOrderIsRefused(t *testing.T) {
	applyConfiguration := func(serverKey protocol.PublicKey) error {
		c := newChain(t, 1)
		next := c.genesis.Log
		next.Sequence, next.FirstEpoch, next.Servers = 1, 2, slices.Clone(next.Servers)
		next.Servers[0].PublicKey = serverKey
		return c.tryBlock(c.seal("owner", protocol.Transaction{Configure: &next}))[0]
	}
	testutil.RequireNoError(t, applyConfiguration(protocoltest.NewKey("new server").Public()))
	identity := protocol.PublicKey{1}
	if identity.Validate() == nil {
		t.Fatal("the identity point is a valid key")
	}
	var err error
	if applyConfiguration(identity) == nil {
		err = errors.New("the contract accepted the identity point as a server key; expected a refusal")
	}
	testutil.ExpectFailure(t, err)
}
