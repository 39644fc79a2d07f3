package client_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestUnusableConfirmationIsReportedWhileTheValidatorsAreSilent(t *testing.T) {
	t.Parallel()
	for name, editConfirmation := range map[string]func(*protocol.Confirmation){
		"invalid":               func(confirmation *protocol.Confirmation) { confirmation.Cosignatures = confirmation.Cosignatures[:1] },
		"unknown configuration": func(confirmation *protocol.Confirmation) { confirmation.ConfigurationSequence = 7 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			// With this round trip, the status check takes 8 s.
			f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: time.Minute}))
			defer f.network.Close()
			f.change(func() { f.editConfirmation, f.answersViews = editConfirmation, true })
			f.intercept(stallCall, f.validators...)
			c := f.newClient(client.Options{})
			go func() { _, _ = c.Get(f.ctx, "alice/key") }()
			testutil.WaitUntil(t, 7*time.Second, "the view is reported", func() bool { return f.countCalls(protocol.RouteReport, f.aggregators...) > 0 })
		})
	}
}
