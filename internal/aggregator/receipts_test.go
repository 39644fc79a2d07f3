package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

// The server attests the victim's view first, and answers no probe.
func TestPaddedBranchIsConvictedByTheVictimsReceipt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	branch := c.server.forkLog()
	for range 500 {
		branch.AppendBytes([]byte("padding"))
	}
	served, current := branch.Observe("key", protocol.Hash{1}), c.server.writeKey("key", "revoked")
	c.waitUntil("the replay", func() bool { return c.getStatus(0).Replayed.Size >= current.Size })
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modePaused))
	}
	c.sendAttestation(c.newAttestation(2, served.Checkpoint), 0)
	if acknowledgment := c.sendAttestation(c.newAttestation(1, served.Checkpoint), 0); !acknowledgment.RequestsReceipts {
		t.Fatalf("acknowledgment is %+v; expected a request for receipts", acknowledgment)
	}
	c.requireNoError(c.callAggregator(0, protocol.RouteReceipts, &protocol.ReceiptUpload{Observations: []protocol.Observation{*served}}, emptyMessage))
	if evidence := c.waitForEvidence(func(*protocol.Evidence) bool { return true }); evidence.StaleRead == nil || evidence.StaleRead.Served.Key != "key" {
		t.Fatalf("evidence is %+v; expected a stale read of the key", evidence)
	}
}
