package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/client"
)

// translatedConn silently loses its writes once the network's generation has changed, as after the loss of a NAT mapping.
type translatedConn struct {
	net.Conn
	generation        int64
	networkGeneration *atomic.Int64
}

func (c translatedConn) Write(data []byte) (int, error) {
	if c.networkGeneration.Load() != c.generation {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestCallSucceedsAfterAllIdleConnectionsHaveDied(t *testing.T) {
	f := newFixture(t)
	var generation atomic.Int64
	network := must(client.NewNetwork(f.genesis, client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return translatedConn{conn, generation.Load(), &generation}, err
	}}))
	defer network.Close()
	c := must(network.NewClient(client.Options{ManualAttestation: true}))
	f.intercept(delayCall, f.servers...)
	var readers sync.WaitGroup
	for index := range 48 {
		readers.Go(func() { must(c.Get(client.WithServer(f.ctx, f.servers[index%len(f.servers)].endpoint), "key")) })
	}
	readers.Wait()
	f.intercept(nil, f.servers...)
	generation.Add(1)
	for range 4 {
		f.get(c, "key")
	}
}
