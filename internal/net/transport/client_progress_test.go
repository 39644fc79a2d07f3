package transport

import (
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

// A callback takes its call's lock, under which another goroutine may use the client.
func TestProgressOfAPipelinedCallIsReportedOutsideThePoolLock(t *testing.T) {
	t.Parallel()
	server := listenLoopback(t, inbound.ServerOptions{})
	server.Handle(protocol.RouteRead, 0, func(*inbound.Call) {})
	startServer(t, server)
	client := newTestClient(t, server.Endpoint(), ClientOptions{PrefersOneConnection: true, MaxConnections: 1})
	go func() { _, _ = client.Call(t.Context(), protocol.RouteRead, nil) }()
	waitUntil(t, "the first call has arrived", func() bool { return server.Stats().Calls == 1 })
	var isReporting atomic.Bool
	ctx := WithProgress(t.Context(), func(int) {
		isReporting.Store(true)
		<-t.Context().Done()
	})
	go func() { _, _ = client.Call(ctx, protocol.RouteRead, nil) }()
	waitUntil(t, "the second call reports progress", isReporting.Load)
	mutex := &client.pool.(*httpPool).mutex
	waitUntil(t, "the pool's lock is free", mutex.TryLock)
	mutex.Unlock()
}
