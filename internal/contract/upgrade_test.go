package contract_test

import (
	"bytes"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
)

func TestUpgradeNeedsAQuorumAndAKnownLaterVersion(t *testing.T) {
	c := newChainWithFirstRules(t, 1)
	valid := protocoltest.SignUpgrade(c.genesis, contract.LatestRulesVersion)
	incomplete, err := api.DecodeUpgrade(valid)
	if err != nil {
		t.Fatal(err)
	}
	incomplete.Signatures = incomplete.Signatures[1:]
	c.expectRefusal("an upgrade without a quorum", incomplete.EncodeTransaction())
	c.expectRefusal("an unknown version", protocoltest.SignUpgrade(c.genesis, contract.LatestRulesVersion+1))
	if _, err := c.contract.Admit(c.state, c.height+1, valid); err == nil {
		t.Error("a client's submission of an upgrade was admitted")
	}
	c.addBlock(valid)
	c.expectRefusal("a repeated upgrade", valid)
	c.addBlock(c.sealDirectAttestation("client", c.log.Checkpoint()))
	c.registerSuccessor()
	c.advanceToWindowEnd(0)
	decoded, err := contract.DecodeState(c.state.Encode())
	if err != nil || decoded.GetRulesVersion() != contract.LatestRulesVersion || !bytes.Equal(decoded.Encode(), c.state.Encode()) {
		t.Fatalf("the state decodes as %+v, with error %v", decoded, err)
	}
}

func TestFourthRulesWaitForAPendingHandover(t *testing.T) {
	c := newChainWithFirstRules(t, 1)
	c.addBlock(protocoltest.SignUpgrade(c.genesis, 3), c.sealConfiguration(1, 1, c.genesis.Log.AggregatorGroups))
	upgrade := protocoltest.SignUpgrade(c.genesis, 4)
	c.expectRefusal("an upgrade with a scheduled configuration", upgrade)
	c.runHonestEpoch(0)
	c.expectRefusal("an upgrade with a predecessor", upgrade)
	c.runHonestEpoch(1)
	if c.addBlock(upgrade); !c.getLogState().HasRulesVersion(4) {
		t.Fatal("rules version 4 is not active after its upgrade")
	}
}
