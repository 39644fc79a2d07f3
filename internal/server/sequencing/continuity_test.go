package sequencing

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newUncheckedCore returns a recovered core with one entry, whose head it returns too.
func newUncheckedCore(t *testing.T) (*testCore, protocol.TreeHead) {
	c := newTestCore(t, 2, 0)
	c.status.IsContinuityChecked = false
	head := c.apply(new(Submission), nil)
	c.Tick(0)
	return c, head
}

func TestLedgerAloneDoesNotProveTheLogCurrent(t *testing.T) {
	c, _ := newUncheckedCore(t)
	c.SetLedger(&contract.LogState{Configurations: []protocol.LogConfiguration{*c.config.Configuration}})
	group := c.config.Configuration.AggregatorGroups[0]
	for answerCount, member := range group {
		c.Tick(c.now + time.Hour)
		if c.Tick(c.now + time.Hour); c.GetStatus().IsContinuityChecked != (answerCount >= group.Quorum()) {
			t.Fatalf("with %d answers of aggregators, IsContinuityChecked is %t", answerCount, c.GetStatus().IsContinuityChecked)
		}
		c.AddLargestView(member.PublicKey, new(protocol.LargestViewResponse))
	}
}

func TestServedHeadProvesOnlyALogThatContainsIt(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*protocol.TreeHead)
		expected bool
	}{
		"equal head":  {func(*protocol.TreeHead) {}, true},
		"other root":  {flipBit, false},
		"larger size": {func(head *protocol.TreeHead) { head.Size++ }, false},
	} {
		c, head := newUncheckedCore(t)
		test.change(&head)
		c.AddServedHead(protocol.PublicKey{2}, head)
		if c.Tick(TimerInterval); c.GetStatus().IsContinuityChecked != test.expected {
			t.Errorf("%s: IsContinuityChecked is not %t", name, test.expected)
		}
	}
}

func TestRootReportOfAnotherClusterIsIgnored(t *testing.T) {
	for _, ids := range [][2]replication.ClusterID{{{1}, {2}}, {{1}, {}}, {{}, {2}}} {
		c := newTestCore(t, 2, 0)
		c.cluster.ClusterID = ids[0]
		head := c.commit("read", new(Submission), nil)
		c.Receive(0, protocol.PublicKey{2}, RouteRoot, ids[1].AppendTag(wire.Encode(&rootReport{head.Size, head})))
		c.requireOutcomes("signed [], failed []")
		c.Receive(0, protocol.PublicKey{2}, RouteRoot, ids[0].AppendTag(wire.Encode(&rootReport{head.Size, head})))
		c.requireOutcomes("signed [read], failed []")
	}
}

func TestRefusalBehindASignedViewNamesMigration(t *testing.T) {
	c := newTestCore(t, 2, 0)
	c.requireCheckpoints(protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: 100}})
	if c.Tick(TimerInterval); !strings.Contains(c.GetStatus().Refusal, "tallyrod migrate") {
		t.Errorf("refusal is %q; expected it to name the command that recovers the data", c.GetStatus().Refusal)
	}
}

func TestReplicaWithoutAClusterIDVerifiesNoTaggedSubmission(t *testing.T) {
	sender := newTestCore(t, 2, 0)
	sender.Submit(0, "read", new(Submission))
	for id, expectedCount := range map[replication.ClusterID]int{{}: 1, {1}: 0} {
		c := newTestCore(t, 2, 0)
		for _, pending := range sender.submissions.pending {
			c.Receive(0, protocol.PublicKey{2}, RouteVerify, id.AppendTag(slices.Clone(pending.encoded)))
		}
		if count := len(c.submissions.unverified); count != expectedCount {
			t.Errorf("with cluster ID %x, %d submissions wait for verification; expected %d", id, count, expectedCount)
		}
	}
}
