package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestViolationNoticeNeedsEvidenceAndAMatchedView(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	served := c.server.forkLog().Observe("key", protocol.Hash{1})
	view := c.server.writeKey("key", "revoked")
	c.waitForCosignature(0, view.Size)
	var notice protocol.ViolationNotice
	if err := c.callAggregator(0, protocol.RouteViolation, &view.TreeHead, &notice); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("the error without evidence is %v; expected CodeUnavailable", err)
	}
	c.sendReport(0, served.Checkpoint, served)
	c.waitUntil("a notice for the matched view", func() bool { return c.callAggregator(0, protocol.RouteViolation, &view.TreeHead, &notice) == nil })
	c.requireNoError(c.getCosigners().VerifyViolationNotice(view.TreeHead, &notice))
	if err := c.callAggregator(0, protocol.RouteViolation, &served.Checkpoint.TreeHead, &notice); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("the error for the victim's view is %v; expected CodeUnavailable", err)
	}
}
