package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestWriteWithWithheldValueIsNeitherCosignedNorSaved(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modeWithholdingValues))
	}
	view := c.server.writeKey("key", "second")
	c.sendAttestation(c.newAttestation(1, view), 0, 1, 2)
	c.waitUntil("an overdue report", func() bool {
		status := c.getStatus(0)
		if status.Replayed.Size >= view.Size || status.Progress.Saved.Size >= view.Size {
			t.Fatalf("size %d is replayed and size %d is saved; expected less than size %d, whose value is withheld", status.Replayed.Size, status.Progress.Saved.Size, view.Size)
		}
		return status.Overdue == protocol.ReasonCommitmentMissing || status.Overdue == protocol.ReasonViewUnresolved // No member relays a commitment that it cannot replay.
	})
	c.server.modes[0].Store(int32(modeServing))
	c.waitUntil("the saved write", func() bool { return c.getStatus(0).Progress.Saved.Size >= view.Size })
	for index := range 3 {
		var page protocol.RecordsResponse
		c.requireNoError(c.callAggregator(index, protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, &page))
		if len(page.Records) != 1 || string(page.Records[0].Value) != "second" {
			t.Errorf("aggregator %d has records %+v; expected the saved value", index, page.Records)
		}
	}
}
