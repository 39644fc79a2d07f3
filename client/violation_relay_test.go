package client_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// A conviction ends the cosigning for all sessions at once, and their handshakes would delay the reports of further victims.
func TestSessionCallsNoAggregatorAfterAConviction(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus, f.answersViews = true, true, true })
	c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire})
	expectEqual(t, "confirmed before the conviction", f.get(c, "key").Confirmed, true)
	f.change(func() { f.publishProgress(func(progress *protocol.Progress) { progress.Convicted = true }) })
	_, err := c.Get(t.Context(), "key")
	expectError(t, err, client.ErrViolation)
	expectEqual(t, "relay calls", f.countCalls(protocol.RouteRelayViolation, f.servers...), 1)
	expectEqual(t, "reports", f.countCalls(protocol.RouteReport, f.aggregators...), 0)
}
