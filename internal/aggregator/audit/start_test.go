package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestNewAggregatorsSignNothingBeforeTheirStartIsFinal(t *testing.T) {
	c := newCluster(t, 0)
	c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.runBlocks(20)
	c.isFinalityPaused = true
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 10)
	core := c.members[4].core
	_, clientErr := core.CheckClient(protocol.PublicKey{})
	_, membershipErr := core.GetMembership()
	if cosignature, suspension := core.Cosign(); clientErr == nil || membershipErr == nil || cosignature != nil || suspension != audit.SuspensionHandover {
		t.Fatalf("errors are %v and %v, and the suspension is %q; expected no service before the start", clientErr, membershipErr, suspension)
	}
	c.isFinalityPaused = false
	c.runBlocks(2)
	if cosignature, suspension := core.Cosign(); cosignature == nil {
		t.Fatalf("the suspension is %q after the start", suspension)
	}
}

func TestStartDelaysNoHandover(t *testing.T) {
	c := newCluster(t, 0)
	c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 1)
	if cosignature, suspension := c.members[4].core.Cosign(); cosignature == nil {
		t.Fatalf("the suspension is %q one block after the window", suspension)
	}
}

// The new members run while the owner posts the list, and then stop for good.
func TestCorrectedListKeepsTheViewsOfTheLastWorkingGroup(t *testing.T) {
	for outcome, isCheated := range map[string]bool{"consistent": false, "unverified:view_unresolved": true} {
		t.Run(outcome, func(t *testing.T) {
			c := newCluster(t, 0)
			c.replaceAllMembers()
			for range 4 {
				c.addMember()
			}
			c.runBlocks(20)
			if c.members = c.members[:4]; isCheated {
				c.attestView(c.signPaddedView(100), 0, 1, 2)
			}
			c.finishEpoch(2)
			c.requireOutcomes(outcome)
			corrected := c.genesis.Log
			corrected.Sequence, corrected.FirstEpoch = 2, 1
			c.submitTransaction("owner", protocol.Transaction{Configure: &corrected})
			c.finishEpoch(4)
			c.requireOutcomes(outcome, outcome, outcome, outcome, outcome)
			if cosignature, suspension := c.members[0].core.Cosign(); (cosignature == nil) != isCheated {
				t.Fatalf("the suspension is %q after the correction", suspension)
			}
		})
	}
}
