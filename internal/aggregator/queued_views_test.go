package aggregator

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestViewThatOnlyAValidatorListsConvicts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2, 3)
	attestation := c.newAttestation(0, c.server.writeKey("key", "first"))
	sealed := protocol.Transaction{DirectAttestation: attestation}.Seal(c.genesis.ID(), attestation.Log, c.clientKey)
	c.waitUntil("validator 0 lists the view of a direct attestation", func() bool {
		submitErr := c.ledger.SubmitTo(c.ctx, 0, sealed)
		page, err := c.ledger.GetQueuedViews(c.ctx, 0, &api.QueuedViewsRequest{Log: attestation.Log})
		return submitErr == nil && err == nil && slices.Equal(page.Views, attestation.Views)
	})

	// A mock replaces validator 3, so that no block has the hidden view.
	hidden := c.server.forkLog().AppendTick(protocol.Hash{1})
	c.server.writeKey("key", "second")
	c.validatorStops[3]()
	mock, err := inbound.Listen(strings.TrimPrefix(c.genesis.Validators[3].URL, "http://"), inbound.ServerOptions{})
	c.requireNoError(err)
	mock.Handle(api.RouteQueuedViews, maxQueryBytes, func(call *inbound.Call) {
		call.Respond(wire.Encode(&api.QueuedViews{Views: []protocol.Checkpoint{hidden}}))
	})
	testutil.RunInBackground(c.ctx, c, mock.Serve)
	c.waitForEvidence(func(evidence *protocol.Evidence) bool {
		return evidence.Equivocation != nil && evidence.Equivocation.Smaller == hidden
	})
}
