package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

type observedConn struct {
	net.Conn
	onClose func()
}

func (c observedConn) Close() error {
	c.onClose()
	return c.Conn.Close()
}

func TestSecondConnectionToTheCurrentServerCloses(t *testing.T) {
	f := newFixture(t)
	server := f.servers[0]
	var openCount atomic.Int64
	network := must(client.NewNetwork(f.genesis, client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil || address != server.server.Address() {
			return conn, err
		}
		openCount.Add(1)
		return observedConn{conn, sync.OnceFunc(func() { openCount.Add(-1) })}, nil
	}}))
	defer network.Close()
	c, ctx := must(network.NewClient(client.Options{ManualAttestation: true})), client.WithServer(f.ctx, server.endpoint)
	release, errs := make(chan struct{}), make(chan error, 2)
	f.intercept(editResponse(protocol.RouteRead, func(*protocol.ReadResponse) {
		select {
		case <-release:
		case <-f.ctx.Done():
		}
	}), server)
	for range cap(errs) {
		go func() { errs <- getError(c.Get(ctx, "key")) }()
	}
	waitUntil(t, "a second connection is open", func() bool { return openCount.Load() > 1 })
	close(release)
	for range cap(errs) {
		expectError(t, <-errs, nil)
	}
	waitUntil(t, "one connection remains", func() bool { return getError(c.Get(ctx, "key")) == nil && openCount.Load() == 1 })
}
