package audit_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The handover is complete, but only 2 of 4 replaced members commit, because 2 get no summary after the takeover.
func TestNewAggregatorsSignNothingBeforeTheirStartIsFinal(t *testing.T) {
	c := newCluster(t, 0)
	c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.runBlocks(20)
	c.isFinalityPaused, c.members[0].isPollingStopped, c.members[1].isPollingStopped = true, true, true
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
			c.submitCorrection()
			c.finishEpoch(4)
			c.requireOutcomes(outcome, outcome, outcome, outcome, outcome)
			if cosignature, suspension := c.members[0].core.Cosign(); (cosignature == nil) != isCheated {
				t.Fatalf("the suspension is %q after the correction", suspension)
			}
		})
	}
}

// replaceMembers lists the aggregators from index 4 on in place of the members at indexes.
func (c *cluster) replaceMembers(indexes ...int) {
	listed, group := c.genesis.Log, slices.Clone(c.genesis.Log.AggregatorGroups[0])
	for offset, index := range indexes {
		group[index] = protocoltest.NewGenesis(2).Log.AggregatorGroups[1][offset]
	}
	listed.Sequence, listed.FirstEpoch, listed.AggregatorGroups = 1, 1, []protocol.AggregatorGroup{group}
	c.submitTransaction("owner", protocol.Transaction{Configure: &listed})
}

func (c *cluster) submitCorrection() {
	corrected := c.genesis.Log
	corrected.Sequence, corrected.FirstEpoch = 2, 1
	c.submitTransaction("owner", protocol.Transaction{Configure: &corrected})
}

func (c *cluster) requireSigning(members []*member, isExpected bool) {
	c.Helper()
	for _, m := range members {
		_, err := m.core.CheckClient(protocol.PublicKey{})
		if cosignature, suspension := m.core.Cosign(); (err == nil) != isExpected || (cosignature != nil) != isExpected {
			c.Fatalf("the error is %v and the suspension %q; expected signing to be %t", err, suspension, isExpected)
		}
	}
}

func isStartOrHeldReport(transaction *protocol.Transaction) bool {
	return transaction.Report != nil && (transaction.Report.Start != nil || transaction.Report.Held != nil)
}

func TestNewAggregatorsTakeOverWhileFinalityPauses(t *testing.T) {
	for name, indexes := range map[string][]int{"one": {0}, "two": {0, 1}, "four": {0, 1, 2, 3}} {
		for fault, isRefusing := range map[string]bool{"paused": false, "refusing": true} {
			t.Run(name+" "+fault, func(t *testing.T) {
				c := newCluster(t, 0)
				c.replaceMembers(indexes...)
				for range indexes {
					c.addMember()
				}
				c.runBlocks(40)
				c.isFinalityPaused, c.isLedgerRefusing = true, isRefusing
				c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 3)
				c.requireSigning(c.members[len(indexes):], true)
				c.isFinalityPaused, c.isLedgerRefusing = false, false
				c.finishEpoch(1)
				c.requireOutcomes("consistent", "consistent")
				if sequences := c.members[0].core.Summarize(false).CommittedSequences; len(sequences) > 0 {
					t.Fatalf("the summary has the commits %v after the final start", sequences)
				}
			})
		}
	}
}

// The new members sign, but none of their reports reaches the ledger before they stop.
func TestCorrectionCannotSkipAggregatorsThatSignedWithoutAFinalStart(t *testing.T) {
	for name, emptyDiskCount := range map[string]int{"restart": 0, "empty disks": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.isCensored = isStartOrHeldReport
			c.replaceAllMembers()
			for range 4 {
				c.addMember()
			}
			c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 3)
			c.requireSigning(c.members[4:], true)
			c.members = c.members[:4]
			c.finishEpoch(1)
			for index, m := range c.members {
				if index < emptyDiskCount {
					clear(m.disk)
				}
				c.startMember(m)
			}
			c.finishEpoch(2)
			c.submitCorrection()
			c.runBlocks(2)
			if state := c.getState(c.getHeight()); !state.IsStalled() || state.LatestConfiguration().Sequence != 1 {
				t.Fatalf("configuration %d is listed; expected the stalled configuration 1", state.LatestConfiguration().Sequence)
			}
		})
	}
}

// The new members start after the aborts, on a branch without them. A correction could be final on the other.
func TestAbortedAggregatorsSignNothingOnAnotherBranch(t *testing.T) {
	c := newCluster(t, 0)
	c.replaceAllMembers()
	for !c.getState(c.getHeight()).IsCorrectable() {
		if c.runBlocks(1); c.getHeight() > c.genesis.Ledger.WindowEndHeight(1) {
			t.Fatal("configuration 1 is not aborted after its first epoch")
		}
	}
	c.orphanBlocks(2)
	c.isFinalityPaused, c.isLedgerRefusing = true, true
	for _, m := range c.members[:4] {
		c.startMember(m)
		c.addMember()
	}
	c.runBlocks(10)
	c.requireSigning(c.members[4:], false)
	c.isFinalityPaused, c.isLedgerRefusing = false, false
	c.finishEpoch(2)
	c.requireSigning(c.members[4:], true)
}

// Member 3 is lost, and the replacement of member 2 never starts.
func TestListWithALostAndAnUnstartedMemberCanBeCorrected(t *testing.T) {
	c := newCluster(t, 0)
	c.runBlocks(10)
	c.members[3].core = nil
	c.replaceMembers(2)
	c.isCensored = func(transaction *protocol.Transaction) bool {
		return transaction.Report != nil && transaction.Report.Abort != nil
	}
	c.finishEpoch(1)
	c.startMember(c.members[0]) // It cannot recover from the listed group.
	c.isCensored = nil
	c.finishEpoch(2)
	c.requireOutcomes("consistent")
	c.submitCorrection()
	c.finishEpoch(4)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 5)...)
	c.requireSigning(c.members[:3], true)
}

func TestSummaryKeepsItsCommittedSequences(t *testing.T) {
	for _, summary := range []audit.Summary{{}, {IsComplete: true}, {IsComplete: true, OverflowEpoch: new(uint64(7))}} {
		summary.CommittedSequences = []uint64{3, 4}
		var decoded audit.Summary
		err := wire.Decode(wire.Encode(&summary), &decoded)
		if err != nil || !slices.Equal(decoded.CommittedSequences, summary.CommittedSequences) || decoded.IsComplete != summary.IsComplete || (decoded.OverflowEpoch == nil) != (summary.OverflowEpoch == nil) {
			t.Fatalf("decoded %+v with error %v; expected %+v", decoded, err, summary)
		}
	}
}

func TestSummaryKeepsItsPeerCommitSequences(t *testing.T) {
	for _, summary := range []audit.Summary{{}, {IsComplete: true, OverflowEpoch: new(uint64(7)), CommittedSequences: []uint64{4}}} {
		summary.PeerCommitSequences = []uint64{3}
		var decoded audit.Summary
		err := wire.Decode(wire.Encode(&summary), &decoded)
		if err != nil || !slices.Equal(decoded.PeerCommitSequences, summary.PeerCommitSequences) || !slices.Equal(decoded.CommittedSequences, summary.CommittedSequences) || decoded.IsComplete != summary.IsComplete {
			t.Fatalf("decoded %+v with error %v; expected %+v", decoded, err, summary)
		}
	}
}
