package transport

import (
	"context"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const testTimeout = 20 * time.Second

func newTestKey(seed byte) *protocol.PrivateKey { return protocol.NewKeyFromSeed([32]byte{seed}) }

func echoRequest(call *inbound.Call) { call.Respond(call.Request) }

// listenLoopback returns a server with the route /echo that is not yet serving.
func listenLoopback(t testing.TB, options inbound.ServerOptions) *inbound.Server {
	t.Helper()
	return listenAt(t, "127.0.0.1:0", options)
}

func listenAt(t testing.TB, address string, options inbound.ServerOptions) *inbound.Server {
	t.Helper()
	server, err := inbound.Listen(address, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	server.Handle("/echo", 17<<20, echoRequest)
	return server
}

// startServer serves until the test ends or stop is called.
func startServer(t testing.TB, server *inbound.Server) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := server.Serve(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}

func newTestClient(t testing.TB, endpoint protocol.Endpoint, options ClientOptions) *Client {
	t.Helper()
	client, err := NewClient(endpoint, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func newTestPeer(t testing.TB, key *protocol.PrivateKey, server *inbound.Server) *Peer {
	t.Helper()
	peer, err := NewPeer(key, server.Endpoint().PublicKey, server.Address(), ClientOptions{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(peer.Close)
	return peer
}

// runModes runs test over HTTP and streams, with and without TLS.
func runModes(t *testing.T, test func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions)) {
	t.Parallel()
	for protocolName, stream := range map[string]bool{"http": false, "stream": true} {
		for securityName, key := range map[string]*protocol.PrivateKey{"plaintext": nil, "tls": newTestKey(1)} {
			t.Run(protocolName+"/"+securityName, func(t *testing.T) {
				test(t, inbound.ServerOptions{Key: key}, ClientOptions{Stream: stream})
			})
		}
	}
}

func callRoute(caller Caller, route string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	return caller.Call(ctx, route, request)
}

func expectEcho(t *testing.T, caller Caller) {
	t.Helper()
	if response, err := callRoute(caller, "/echo", []byte("ping")); err != nil || string(response) != "ping" {
		t.Fatalf("/echo returned %q, %v", response, err)
	}
}

func expectCode(t *testing.T, caller Caller, route string, request []byte, expected protocol.ErrorCode) {
	t.Helper()
	if _, err := callRoute(caller, route, request); !protocol.HasCode(err, expected) {
		t.Fatalf("%s returned %#v, expected code %d", route, err, expected)
	}
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, description, isDone)
}

func waitUntilDrained(t testing.TB, server *inbound.Server) {
	t.Helper()
	waitUntil(t, "all reservations are released", func() bool {
		stats := server.Stats()
		return stats.Calls == 0 && stats.RequestBytes == 0 && stats.ResponseBytes == 0
	})
}
