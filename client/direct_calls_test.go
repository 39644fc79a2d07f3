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

// A conviction ends the cosigning for all sessions at once, and their handshakes then delay the reports of further victims.
// The mock's servers relay no reports, so the test only requires that a session asks them before it dials an aggregator.
func TestSessionAsksItsProviderToRelayAReportAfterAConviction(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus, f.answersViews = true, true, true })
	c := f.newClient(client.Options{ContinueAfterViolation: true})
	expectEqual(t, "confirmed before the conviction", f.get(c, "key").Confirmed, true)
	f.change(func() { f.publishProgress(func(progress *protocol.Progress) { progress.Convicted = true }) })
	expectEqual(t, "confirmed after the conviction", f.get(c, "key").Confirmed, false)
	waitUntil(t, "the view is reported", func() bool { return f.countCalls(protocol.RouteReport, f.nodes...) > 0 })
	var err error
	if f.countCalls(protocol.RouteReport, f.servers...) == 0 {
		err = fmt.Errorf("the aggregators got %d reports and the servers none; expected a relay call first", f.countCalls(protocol.RouteReport, f.aggregators...))
	}
	testutil.ExpectFailure(t, err)
}
