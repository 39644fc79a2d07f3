package relay

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The member that is asked first returns the oldest record, and then holds the poll for the next one.
func TestAggregatorWithOldRecordsDoesNotDelayProgress(t *testing.T) {
	genesis, logID := protocoltest.NewGenesis(1), protocoltest.NewLog().ID
	genesis.Ledger.BlockIntervalMillis = 600_000
	var proofs []*protocol.RecordProof
	var faultyServer atomic.Pointer[inbound.Server]
	var servers []*inbound.Server
	group, clients := genesis.Log.AggregatorGroups[0], map[protocol.Endpoint]*transport.Client{}
	for member := range group {
		server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: makeMemberKey(member)})
		testutil.RequireNoError(t, err)
		server.Handle(protocol.RouteProgress, protocol.MaxMessageBytes, inbound.BlockingWire(func(ctx context.Context, request *protocol.ProgressRequest) (*protocol.ProgressResponse, error) {
			if faultyServer.CompareAndSwap(nil, server); request.MinimumIndex > 0 && faultyServer.Load() == server {
				<-ctx.Done()
			}
			if faultyServer.Load() == server {
				return &protocol.ProgressResponse{Record: *proofs[0]}, nil
			}
			return &protocol.ProgressResponse{Record: *proofs[len(proofs)-1]}, nil
		}))
		group[member], servers = server.Endpoint(), append(servers, server)
		clients[group[member]], err = transport.NewClient(group[member], transport.ClientOptions{Stream: true})
		testutil.RequireNoError(t, err)
		t.Cleanup(clients[group[member]].Close)
	}
	proofs = protocoltest.ProveRecords(genesis, slices.Repeat([]protocol.Record{{Log: logID, Progress: new(protocol.Progress)}}, 8)...)
	for _, server := range servers {
		testutil.RunInBackground(t.Context(), t, server.Serve)
	}
	relay := &Relay{log: protocoltest.NewLog().Log, options: Options{
		Genesis: genesis, Dial: func(endpoint protocol.Endpoint) (*transport.Client, error) { return clients[endpoint], nil },
	}}
	relay.configuration.Store(&genesis.Log)
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
		relay.followProgress(ctx)
		return nil
	})
	testutil.WaitUntil(t, genesis.Ledger.BlockInterval()/10, "the latest record", func() bool {
		record := relay.progress.latest.Load()
		return record != nil && record.index == proofs[len(proofs)-1].Index
	})
}
