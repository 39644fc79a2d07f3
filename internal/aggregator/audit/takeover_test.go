package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// proposeGroups proposes groups of the aggregators at the given indexes, for the next possible epoch.
func (c *cluster) proposeGroups(groups ...[]int) {
	tip, proposed, endpoints := c.getState(c.getHeight()), c.genesis.Log, slices.Concat(protocoltest.NewGenesis(3).Log.AggregatorGroups...)
	proposed.Sequence, proposed.FirstEpoch = tip.LatestConfiguration().Sequence+1, tip.GetEarliestFirstEpoch(c.genesis.Ledger.EpochAt(c.getHeight()+1))
	proposed.AggregatorGroups = make([]protocol.AggregatorGroup, len(groups))
	for groupIndex, indexes := range groups {
		for _, index := range indexes {
			proposed.AggregatorGroups[groupIndex] = append(proposed.AggregatorGroups[groupIndex], endpoints[index])
		}
	}
	c.submitTransaction("owner", protocol.Transaction{Configure: &proposed})
}

// reportStarts includes the proposal, and reports the start of all its members, also of those that do not run.
func (c *cluster) reportStarts() {
	c.runBlocks(1)
	report := &protocol.Report{ProposalStart: new(c.getState(c.getHeight()).GetProposal().ComputeID())}
	for index := range 12 {
		c.submitTransaction(fmt.Sprint("aggregator", index), protocol.Transaction{Report: report})
	}
	c.runBlocks(1)
}

func (c *cluster) addMembers(count int) {
	for range count {
		c.addMember()
	}
}

func (c *cluster) requireCosigners(sequence uint64, indexes ...int) {
	c.Helper()
	writeKey(c.server, "key", "next")
	c.runBlocks(2)
	for index, m := range c.members {
		if slices.Contains(indexes, index) {
			c.requireCosignature(m, sequence)
		} else if m.core != nil {
			if cosignature, _ := m.core.Cosign(); cosignature != nil && cosignature.Head.Size == c.server.Size() {
				c.Fatalf("aggregator %d cosigns under configuration %d; expected only %v", index, cosignature.ConfigurationSequence, indexes)
			}
		}
	}
}

func (c *cluster) replaceDisk(m *member) {
	m.log, m.disk = new(memoryLog), map[string][]byte{}
	c.startMember(m)
}

func TestProposalThatNeverStartsStopsNothing(t *testing.T) {
	for name, injectFault := range map[string]func(*member){
		"down":               func(m *member) { m.core = nil },
		"without validators": func(m *member) { m.isLedgerRelayed = true },
		"without peers":      func(m *member) { m.isPollingStopped = true },
		"without the log":    func(m *member) { m.isReplayStopped = true },
		"without values":     func(m *member) { m.log.status.OmitsValues = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.addMembers(3)
			c.proposeGroups([]int{0, 1, 4, 5})
			injectFault(c.members[4])
			injectFault(c.members[5])
			c.finishEpoch(1)
			c.requireCosigners(0, 0, 1, 2, 3)
			c.proposeGroups([]int{0, 1, 2, 6})
			c.finishEpoch(4)
			c.requireCosigners(1, 0, 1, 2, 6)
			c.requireOutcomes(slices.Repeat([]string{"consistent"}, 5)...)
		})
	}
}

// Wherever finality stops, exactly one set cosigns, also after each old member has lost its disk and a new one has restarted.
func TestOneSetCosignsWhereverFinalityStops(t *testing.T) {
	testutil.RequireLongTests(t)
	for name, group := range map[string][]int{"one": {0, 1, 2, 4}, "two": {0, 1, 4, 5}, "four": {4, 5, 6, 7}} {
		for stage, height := range map[string]uint64{"proposed": 20, "started": 40, "scheduled": 75, "active": 76} {
			t.Run(name+" "+stage, func(t *testing.T) {
				c := newCluster(t, 0)
				c.addMembers(4)
				c.proposeGroups(group)
				c.runToHeight(height)
				c.isFinalityPaused = true
				c.runToHeight(c.genesis.Ledger.WindowEndHeight(1))
				for _, m := range c.members[:4] {
					c.replaceDisk(m)
					c.runBlocks(3)
				}
				if c.startMember(c.members[4]); stage == "active" {
					c.requireCosigners(1, group...)
				} else {
					c.requireCosigners(0, 0, 1, 2, 3)
				}
				c.isFinalityPaused = false
				c.finishEpoch(2)
				c.requireCosigners(1, group...)
				c.requireOutcomes("consistent", "consistent", "consistent")
			})
		}
	}
}

func TestListThatAForkOrphansHasSignedNothing(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(4)
	c.proposeGroups([]int{4, 5, 6, 7})
	c.runToHeight(20)
	c.isFinalityPaused = true
	c.runToHeight(100)
	c.requireCosigners(0, 0, 1, 2, 3)
	if _, err := c.members[4].core.CheckClient(protocol.PublicKey{}); err == nil {
		t.Fatal("a member of a list that is not final acknowledges")
	}
	c.orphanBlocks(int(c.getHeight()) - 20)
	c.isFinalityPaused = false
	c.proposeGroups([]int{0, 1, 2, 3})
	c.finishEpoch(1)
	c.requireCosigners(1, 0, 1, 2, 3)
	c.requireOutcomes("consistent", "consistent")
}

func TestStoppedMemberDoesNotResumeWithLaggingValidators(t *testing.T) {
	for name, losesDisk := range map[string]bool{"restart": false, "lost disk": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.addMembers(4)
			c.proposeGroups([]int{4, 5, 6, 7})
			c.finishEpoch(0)
			stopped := c.members[0]
			if c.startMember(stopped); losesDisk {
				c.replaceDisk(stopped)
			}
			stopped.log.replayFrom(c.server)
			c.showBranch(stopped, c.getState(1), c.getState(1))
			for _, peer := range c.members[1:4] {
				stopped.core.ReceiveSummary(peer.key.Public(), peer.core.Summarize(true))
			}
			if cosignature, _ := stopped.core.Cosign(); cosignature != nil {
				t.Fatalf("the member cosigns under configuration %d after its stop", cosignature.ConfigurationSequence)
			}
		})
	}
}

func TestEveryReplacedGroupMustHandOver(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(8)
	c.proposeGroups([]int{0, 1, 2, 3}, []int{4, 5, 6, 7})
	c.finishEpoch(1)
	c.proposeGroups([]int{8, 9, 10, 11})
	c.finishEpoch(2)
	c.members[4].isMuted, c.members[5].isMuted = true, true
	c.finishEpoch(4)
	c.requireCosigners(2)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 4)...)
	c.members[5].isMuted = false
	c.requireCosigners(2, 8, 9, 10, 11)
}

func TestNewMemberReportsNothingOverdueBeforeItsHandover(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(4)
	c.proposeGroups([]int{4, 5, 6, 7})
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(0))
	setCutOff := func(isCutOff bool) {
		for _, m := range c.members[4:] {
			m.isPollingStopped, m.isReplayStopped = isCutOff, isCutOff
		}
	}
	setCutOff(true)
	writeKey(c.server, "key", "second")
	c.finishEpoch(6)
	setCutOff(false)
	c.finishEpoch(7)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 8)...)
}

// The epoch of a boundary answer must not make a client distrust the only set that cosigns.
func TestClientAcceptsTheOldSetDuringAPauseOfFinality(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(4)
	c.proposeGroups([]int{4, 5, 6, 7})
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(0))
	c.isFinalityPaused = true
	c.finishEpoch(3)
	var cosignatures []protocol.Cosignature
	for _, m := range c.members[:3] {
		cosignature, _ := m.core.Cosign()
		cosignatures = append(cosignatures, *cosignature)
	}
	detached, err := protocol.NewDetachedConfirmation(c.server.Size(), cosignatures, c.server.ReadNode)
	c.requireNoError(err)
	final := c.getState(c.finalHeight)
	facts := session.LogFacts{Epoch: final.GetBoundaryEpoch(c.genesis.Ledger, c.getHeight(), c.finalHeight)}
	if !session.NewLogStatus(c.genesis.ID(), final.Configurations, nil).Merge(facts, nil).IsConfirmed(detached.View, &detached.Confirmation) {
		t.Fatalf("a client in epoch %d refuses the confirmation of the active configuration", facts.Epoch)
	}
}

// The old members have confirmed a head of which only a client has the checkpoint. The provider continues without it.
func TestNewMembersNeedTheHeadsThatHaveNoCheckpoint(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(4)
	c.proposeGroups([]int{4, 5, 6, 7})
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - 1)
	confirmed := c.server.Fork()
	writeKey(confirmed, "key", "revoked")
	for _, m := range c.members[:4] {
		m.log.replayFrom(confirmed)
		m.log.status.Checkpoint, m.isReplayStopped = c.server.Checkpoint(), true
	}
	c.finishEpoch(1)
	for _, m := range c.members[4:] {
		if cosignature, _ := m.core.Cosign(); cosignature != nil {
			t.Fatalf("a new member cosigns size %d without the confirmed head of size %d", cosignature.Head.Size, confirmed.Size())
		}
	}
	if verdicts, _ := c.listFinalRecords(); len(verdicts) != 2 || verdicts[1].Outcome != protocol.Unverified {
		t.Fatalf("the %d final verdicts end with %+v; expected epoch 1 to be unverified", len(verdicts), verdicts[len(verdicts)-1])
	}
}

// The old members answer long after the takeover, and the new ones then need some time for the entries.
func TestNewMemberReportsNothingOverdueWhileItReplaysTheStoppedHeads(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(4)
	c.proposeGroups([]int{4, 5, 6, 7})
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(0))
	for _, m := range c.members[4:] {
		m.isPollingStopped, m.isReplayStopped = true, true
	}
	writeKey(c.server, "key", "second")
	c.finishEpoch(6)
	for _, m := range c.members[4:] {
		m.isPollingStopped = false
	}
	c.runToHeight(c.getHeight() + c.genesis.Ledger.EpochBlocks/2)
	c.setReplayStopped(false)
	c.finishEpoch(8)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 9)...)
}

// One head that the log lacks may be a lie, so it must not make the provider unverified.
func TestOneFalseStoppedHeadIsNotOverdue(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(4)
	c.proposeGroups([]int{4, 5, 6, 7})
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - 1)
	liar, branch := c.members[0], c.server.Fork()
	writeKey(branch, "key", "false")
	liar.log.replayFrom(branch)
	liar.log.status.Checkpoint, liar.isReplayStopped, c.members[1].isMuted = c.server.Checkpoint(), true, true
	c.finishEpoch(2)
	c.requireOutcomes("consistent")
	c.members[1].isMuted = false
	c.finishEpoch(3)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 4)...)
}

// The old members may be stopped after the first consistent epoch, so the new ones need the values of heads that no commitment covers.
func TestNewMembersReportNoOKWithoutTheValuesOfTheStoppedHeads(t *testing.T) {
	c := newCluster(t, 0)
	c.addMembers(4)
	c.proposeGroups([]int{4, 5, 6, 7})
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - 1)
	confirmed := c.server.Fork()
	writeKey(confirmed, "key", "second")
	for _, m := range c.members {
		m.log.replayFrom(confirmed)
		m.log.status.Checkpoint, m.isReplayStopped = c.server.Checkpoint(), true
	}
	setValuesSize := func(size uint64) {
		for _, m := range c.members[4:] {
			m.log.valuesSize = size
		}
	}
	setValuesSize(c.server.Size())
	c.finishEpoch(1)
	c.requireOutcomes("consistent")
	setValuesSize(confirmed.Size())
	c.finishEpoch(2)
	c.requireOutcomes("consistent", "consistent", "consistent")
}

// Members 4 and 5 report their start and fail while member 6 still copies the log.
func TestListThatLosesItsQuorumBeforeTheLastStartStaysAProposal(t *testing.T) {
	for name, failed := range map[string][]int{"new members": {4, 5}, "old members": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.addMembers(3)
			c.proposeGroups([]int{4, 5, 6, 7})
			c.members[6].isReplayStopped = true
			c.finishEpoch(1)
			for _, index := range failed {
				c.members[index].core = nil
			}
			c.members[6].isReplayStopped = false
			c.finishEpoch(3)
			if c.getState(c.getHeight()).GetProposal() == nil {
				t.Fatal("the list is irrevocable; expected a proposal")
			}
			for _, index := range failed {
				c.startMember(c.members[index])
			}
			c.finishEpoch(5)
			c.requireCosigners(1, 4, 5, 6)
		})
	}
}

func TestOverflowedViewsOfReplacedMembersDelayNoVerdict(t *testing.T) {
	c := newCluster(t, 2)
	c.replaceAllMembers()
	c.addMembers(4)
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - protocol.MaxForkDepth)
	c.fillViewTables(10)
	c.finishEpoch(3)
	if verdicts, _ := c.listFinalRecords(); len(verdicts) < 2 || verdicts[1].Outcome != protocol.Unverified {
		t.Errorf("the verdicts are %v; expected the new members to decide epoch 1 as unverified", verdicts)
	}
}
