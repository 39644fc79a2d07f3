package client_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOneAggregatorCannotSetTheCoveringEpoch(t *testing.T) {
	f := newFixture(t)
	c := f.newDefaultClient()
	f.get(c, "key")
	f.change(func() { f.aggregators[3].epoch = 1_000_000 })
	f.intercept(failWith(protocol.CodeForbidden), f.aggregators[2])
	expectError(t, getError(c.Attest(f.ctx)), client.ErrNotCovered)
	f.intercept(nil, f.aggregators[2])
	expectEqual(t, "covering epoch", f.attest(c).Epoch, 0)
}

func TestRetriedAttestationIsCoveredByTheCurrentEpoch(t *testing.T) {
	f := newFixture(t)
	c := f.newDefaultClient()
	f.get(c, "key")
	f.change(func() { f.aggregators[3].epoch = 9 })
	f.intercept(editResponse(protocol.RouteEpoch, func(response *protocol.EpochResponse) { response.Epoch = 9 }), f.aggregators[:2]...)
	f.intercept(failWith(protocol.CodeForbidden), f.aggregators[2])
	expectEqual(t, "covering epoch", f.attest(c).Epoch, 9)
}
