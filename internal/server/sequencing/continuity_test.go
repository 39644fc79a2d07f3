package sequencing

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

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
