package edge

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestReadOfManyKeysWaitsForItsShare(t *testing.T) {
	e := &edge{reads: queue.New[*readCall](), metrics: newMetrics(prometheus.NewRegistry())}
	e.forwardedCalls.Reserve(0, maxSmallCalls, maxSmallCalls, maxSmallCalls) // A read that is forwarded at once fails.
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	server.Handle(protocol.RouteRead, receipt.MaxReadRequestBytes, func(call *inbound.Call) {
		e.admitRead(call, false)
		call.Respond(nil)
	})
	testutil.RunInBackground(t.Context(), t, server.Serve)
	client, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	_, err = client.Call(t.Context(), protocol.RouteRead, wire.Encode(&protocol.ReadRequest{Queries: slices.Repeat([]protocol.KeyQuery{{Key: "key"}}, protocol.MaxRequestKeys)}))
	if queuedCount := len(e.reads.Take()); err != nil || queuedCount != 1 || e.pendingKeys.GetTotal() != protocol.MaxRequestKeys {
		t.Errorf("%d reads are queued with %d keys: %v", queuedCount, e.pendingKeys.GetTotal(), err)
	}
}
