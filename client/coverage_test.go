package client_test

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func expectNotCovered(t *testing.T, err error, isStored bool) {
	t.Helper()
	expectError(t, err, client.ErrNotCovered)
	notCovered, _ := errors.AsType[*client.NotCoveredError](err)
	expectEqual(t, "Stored", notCovered.Stored, isStored)
}

func TestCloseFailsIfOnlyAMempoolHasTheAttestation(t *testing.T) {
	t.Parallel()
	for name, store := range map[string]client.Store{"without a store": nil, "with a store": client.NewMemoryStore()} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			c := f.newClient(client.Options{Store: store})
			f.get(c, "key")
			f.intercept(failWith(protocol.CodeForbidden), f.aggregators[:2]...)
			for range 2 {
				expectNotCovered(t, c.Close(f.ctx), store != nil)
			}
			f.change(func() { expectEqual(t, "a validator accepted the attestation", len(f.direct) > 0, true) })
		})
	}
}

func TestReceiptsAreOfferedWithoutARequest(t *testing.T) {
	f := newFixture(t)
	f.intercept(editResponse(protocol.RouteAttest, func(a *protocol.Acknowledgment) { a.RequestsReceipts = false }), f.aggregators...)
	c := f.newClient(client.Options{})
	must(c.Get(client.WithServer(f.ctx, f.startFork().endpoint), "alice/key"))
	f.attest(c)
	receiverCount := 0
	f.change(func() {
		for _, aggregator := range f.aggregators {
			if len(aggregator.uploads) > 0 && aggregator.uploads[0].Key == "alice/key" {
				receiverCount++
			}
		}
	})
	expectEqual(t, "a quorum has the receipt", receiverCount >= 3, true)
}
