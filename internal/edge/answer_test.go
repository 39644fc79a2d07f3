package edge

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestBatchOfAnotherLogIsNotCached(t *testing.T) {
	oldLog := protocoltest.NewLog()
	response := wire.Encode(&receipt.BatchResponse{ReadResponse: *oldLog.Read(new(protocol.ReadRequest))})
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: protocol.GenerateKey()})
	testutil.RequireNoError(t, err)
	server.Handle(receipt.RouteBatch, receipt.MaxBatchRequestBytes, func(call *inbound.Call) { call.Respond(response) })
	testutil.RunInBackground(t.Context(), t, server.Serve)
	connection, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{})
	testutil.RequireNoError(t, err)
	defer connection.Close()
	for generation := range uint64(2) {
		descriptor := oldLog.LogDescriptor
		descriptor.Generation = generation
		e := &edge{log: protocol.NewLog(descriptor, nil), metrics: newMetrics(prometheus.NewRegistry()), shares: admission.NewShareController(0, defaultTickInterval)}
		balancer := routing.NewBalancer([]*routing.Node{routing.NewNode(connection)}, routing.BalancerOptions{RoundTrip: new(routing.RoundTrip)})
		e.upstream.Store(&upstream{batches: &serverPool{balancer: balancer, slots: semaphore.NewWeighted(1), seed: &e.serverSeed}})
		if _, err := e.fetchBatch(t.Context(), new(batch)); (err == nil) != (generation == 0) {
			t.Errorf("an edge of generation %d got error %v for a batch of generation 0", generation, err)
		}
	}
}
