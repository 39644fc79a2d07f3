package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRelayedCallPassesAnotherClientsHeldWrite(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus = true, true })
	// With this estimate, the write's own second attempt comes after the turn of the provider's relay.
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: 2 * time.Second}))
	t.Cleanup(f.network.Close)
	reader, writer := f.newClient(client.Options{Confirmation: client.ConfirmationRequire}), f.newClient(client.Options{})
	f.get(reader, "key")
	server := f.servers[slices.IndexFunc(f.servers, func(node *mockNode) bool { return f.countCalls(protocol.RouteRelayStatus, node) > 0 })]
	held := make(chan struct{})
	markHeld := sync.OnceFunc(func() { close(held) })
	f.intercept(func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route == protocol.RouteWrite || route == protocol.RouteConfirmedWrite {
			markHeld()
			return stallCall(ctx, route, answer)
		}
		return answer()
	}, server)
	go func() { _, _ = writer.Put(client.WithServer(f.ctx, server.endpoint), "alice/key", []byte("value")) }()
	<-held
	expectError(t, getError(reader.Attest(f.ctx)), nil)
	expectEqual(t, "attestations at the aggregators", f.countCalls(protocol.RouteRelayAttest, f.aggregators...)+f.countCalls(protocol.RouteAttest, f.aggregators...), 0)
}
