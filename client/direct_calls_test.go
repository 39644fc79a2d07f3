package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Each direct call costs an aggregator a full handshake, which delays the relay's next batch too.
func TestOneFailedRelayCallCausesNoDirectAttestation(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus = true, true })
	var hasFailed atomic.Bool
	f.intercept(onRoute(protocol.RouteRelayAttest, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		if hasFailed.Swap(true) {
			return answer()
		}
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the batch has timed out")
	}), f.servers...)
	c := f.newClient(client.Options{})
	f.get(c, "key")
	f.attest(c)
	var err error
	if directCount := f.countCalls(protocol.RouteAttest, f.aggregators...); directCount > 0 {
		err = fmt.Errorf("%d direct calls followed %d relay calls; expected 0", directCount, f.countCalls(protocol.RouteRelayAttest, f.servers...))
	}
	testutil.ExpectFailure(t, err)
}
