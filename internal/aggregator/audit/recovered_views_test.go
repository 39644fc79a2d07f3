package audit_test

import (
	"maps"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
)

// The member may have acknowledged the view long before its disk was replaced, so the view gets no delay of 2 s.
func TestRecoveredViewSuspendsAtOnce(t *testing.T) {
	c := newCluster(t, 0)
	restored, oldDisk := c.members[0], maps.Clone(c.members[0].disk)
	c.attestView(c.signPaddedView(50), 0, 1, 2)
	restored.disk = oldDisk
	c.startMember(restored)
	for !restored.core.GetStatus().IsRecovered {
		c.runBlocks(1)
	}
	c.requireSuspension(restored, audit.SuspensionMissingView)
}
