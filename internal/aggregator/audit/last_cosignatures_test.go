package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestLastHeadHasTheCosignaturesFromBeforeAConvictionAndARestart(t *testing.T) {
	c := newFormat2Cluster(t)
	view := c.signPaddedView(1)
	c.server.AppendTick(protocol.Hash{2})
	c.runCosignedBlocks(2, false)
	confirmedSize := c.server.Size()
	c.attestView(view, 0, 1, 2, 3)
	c.runCosignedBlocks(2, false)
	for _, m := range c.members {
		c.requireSuspension(m, audit.SuspensionEvidence)
		c.startMember(m)
	}
	c.runCosignedBlocks(2, false)
	response, err := c.members[0].core.Retire(c.sealRetirement("owner"))
	c.requireNoError(err)
	var last protocol.RetireResponse
	if c.requireNoError(wire.Decode(wire.Encode(response), &last)); len(last.Cosignatures) < 3 || last.Cosignatures[2].Head.Size != confirmedSize {
		t.Errorf("the last head has the cosignatures %+v; expected 3 of size %d", last.Cosignatures, confirmedSize)
	}
}
