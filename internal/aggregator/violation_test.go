package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestViolationNoticeNeedsEvidenceAndAMatchedView(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	served := c.server.forkLog().Observe("key", protocol.Hash{1})
	view := c.server.writeKey("key", "revoked")
	c.waitForCosignature(0, view.Size)
	var notice protocol.ViolationNotice
	if _, err := c.clients[0].Call(c.ctx, protocol.RouteViolation, wire.Encode(&view)); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("the error without evidence is %v; expected CodeUnavailable", err)
	}
	c.sendReport(0, served.Checkpoint, served)
	c.requireNoError(c.callAggregator(0, protocol.RouteViolation, &view, &notice))
	c.requireNoError(c.getCosigners().VerifyViolationNotice(view.TreeHead, &notice))
	if _, err := c.clients[0].Call(c.ctx, protocol.RouteViolation, wire.Encode(&served.Checkpoint)); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("the error for the victim's view is %v; expected CodeUnavailable", err)
	}
}
