package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/datagram"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var testDatagramRoutes = []string{"/echo", "/zeros", "/hold"}

// startDatagramServer adds /zeros, which responds with the requested number of bytes, and /hold, which never responds.
func startDatagramServer(t testing.TB, address string, options inbound.ServerOptions) *inbound.Server {
	options.Key = newTestKey(1)
	server := listenAt(t, address, options)
	server.Handle("/zeros", 4, func(call *inbound.Call) { call.Respond(make([]byte, binary.BigEndian.Uint32(call.Request))) })
	server.Handle("/hold", 0, func(*inbound.Call) {})
	startServer(t, server)
	return server
}

// testPath loses as many of a client's datagrams as lossCount says.
type testPath struct{ lossCount atomic.Int64 }

type testSocket struct {
	net.Conn
	path *testPath
}

func (s testSocket) Write(encoded []byte) (int, error) {
	if s.path.lossCount.Add(-1) >= 0 {
		return len(encoded), nil
	}
	return s.Conn.Write(encoded)
}

func (p *testPath) newOptions(timeout time.Duration) ClientOptions {
	return ClientOptions{Datagrams: &DatagramOptions{
		Routes: testDatagramRoutes, Network: new(DatagramNetwork), GetTimeout: func() time.Duration { return timeout },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := DialUDP(ctx, address)
			return testSocket{socket, p}, err
		},
	}}
}

func TestDatagramCallsNeedOneKeyExchangeAndNoConnection(t *testing.T) {
	t.Parallel()
	server := startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes})
	client := newTestClient(t, server.Endpoint(), new(testPath).newOptions(testTimeout))
	expectSize := func(size int) {
		request := bytes.Repeat([]byte("1234567"), size)[:size]
		if response, err := callRoute(client, "/echo", request); err != nil || !bytes.Equal(response, request) {
			t.Fatalf("echo of %d bytes returned %d bytes and error %v", size, len(response), err)
		}
		if response, err := callRoute(client, "/zeros", binary.BigEndian.AppendUint32(nil, uint32(size))); err != nil || len(response) != size {
			t.Fatalf("response has %d bytes and error %v; expected %d bytes", len(response), err, size)
		}
	}
	for size := datagram.MaxBodyBytes; size >= 0; size -= 97 {
		expectSize(size)
	}
	expectCode(t, client, "/zeros", make([]byte, 5), protocol.CodeTooLarge)
	if stats := server.Stats(); stats.Handshakes != 0 || stats.DatagramKeyExchanges != 1 {
		t.Fatalf("stats are %+v; expected no handshake and one key exchange", stats)
	}
	if expectSize(datagram.MaxBodyBytes + 1); server.Stats().Handshakes != 1 {
		t.Fatalf("stats are %+v; expected one handshake for the large calls", server.Stats())
	}
	waitUntilDrained(t, server)
}

func TestLostDatagramIsSentAgain(t *testing.T) {
	t.Parallel()
	server, path := startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes}), new(testPath)
	options := path.newOptions(time.Millisecond)
	options.Dial = func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }
	path.lossCount.Store(2)
	expectEcho(t, newTestClient(t, server.Endpoint(), options))
}

func TestCallWithoutADatagramAnswerUsesAConnection(t *testing.T) {
	t.Parallel()
	withoutPort := startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{})
	expectEcho(t, newTestClient(t, withoutPort.Endpoint(), new(testPath).newOptions(time.Second)))

	server, path := startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes}), new(testPath)
	options := path.newOptions(time.Millisecond)
	client := newTestClient(t, server.Endpoint(), options)
	path.lossCount.Store(1 << 30)
	expectEcho(t, client)
	// Neither this endpoint nor another on the same network waits for a timeout again.
	options.Datagrams.GetTimeout = func() time.Duration { return time.Hour }
	expectEcho(t, client)
	expectEcho(t, newTestClient(t, server.Endpoint(), options))
	path.lossCount.Store(0)
	waitUntil(t, "the client notices that datagrams pass", func() bool {
		expectEcho(t, client)
		return !client.datagrams.isBlocked.Load()
	})
}

func TestDatagramResponseHasTheRequestsDestinationAsItsSource(t *testing.T) {
	t.Parallel()
	if second, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.2:0"); err != nil {
		t.Skipf("the host has only one loopback address: %v", err)
	} else {
		_ = second.Close()
	}
	server := startDatagramServer(t, "0.0.0.0:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes})
	endpoint := server.Endpoint()
	endpoint.URL = "https://127.0.0.2" + endpoint.URL[strings.LastIndex(endpoint.URL, ":"):]
	expectEcho(t, newTestClient(t, endpoint, new(testPath).newOptions(time.Hour)))
}

func TestDatagramCallsLeaveCapacityForConnections(t *testing.T) {
	t.Parallel()
	const maxCalls = 200
	server := startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes, MaxCalls: maxCalls})
	for index := range int64(maxCalls) {
		client := newTestClient(t, server.Endpoint(), new(testPath).newOptions(time.Hour))
		go func() { _, _ = client.Call(t.Context(), "/hold", nil) }()
		if index%25 == 24 { // More could overflow the socket's buffer.
			waitUntil(t, "the calls arrive", func() bool { return server.Stats().DatagramCalls > index })
		}
	}
	expectCode(t, newTestClient(t, server.Endpoint(), new(testPath).newOptions(time.Hour)), "/echo", nil, protocol.CodeOverloaded)
	expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{}))
}

func TestOnlyListedRoutesTakeDatagrams(t *testing.T) {
	t.Parallel()
	server := startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: []string{"/zeros"}})
	expectCode(t, newTestClient(t, server.Endpoint(), new(testPath).newOptions(time.Hour)), "/echo", nil, protocol.CodeNotFound)
}

func TestCloseEndsADatagramCall(t *testing.T) {
	t.Parallel()
	server := startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes})
	client, result := newTestClient(t, server.Endpoint(), new(testPath).newOptions(time.Hour)), make(chan error)
	go func() { _, err := callRoute(client, "/hold", nil); result <- err }()
	waitUntil(t, "the call arrives", func() bool { return server.Stats().Calls == 1 })
	client.Close()
	if err := <-result; !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("error is %v; expected CodeUnavailable", err)
	}
	expectCode(t, client, "/echo", nil, protocol.CodeUnavailable)
}

func TestEchoPostponesTheHedge(t *testing.T) {
	t.Parallel()
	for hasEcho, expected := range map[bool]time.Duration{false: 300 * time.Millisecond, true: openPathHedgeDelay} {
		synctest.Test(t, func(t *testing.T) {
			socket, node := net.Pipe()
			go func() {
				for buffer, err := make([]byte, datagram.MaxDatagramBytes), error(nil); err == nil; {
					var byteCount int
					byteCount, err = node.Read(buffer)
					if id, isProbe := datagram.ParseProbe(buffer[:byteCount]); isProbe && hasEcho {
						_, err = node.Write(datagram.NewEcho(id))
					}
				}
			}()
			path, start := &datagramPath{nodeKey: newTestKey(1).Public(), options: new(testPath).newOptions(200 * time.Millisecond).Datagrams}, time.Now()
			path.options.Dial = func(context.Context, string) (net.Conn, error) { return socket, nil }
			_, _ = path.exchangeDatagrams(t.Context(), &datagram.Request{Route: "/hold"}, func() { _ = socket.Close() })
			if delay := time.Since(start); delay != expected {
				t.Errorf("with an echo: %t, the hedge starts after %s; expected %s", hasEcho, delay, expected)
			}
		})
	}
}

func TestNodeEchoesAProbeButNotAnEcho(t *testing.T) {
	t.Parallel()
	socket, err := DialUDP(t.Context(), startDatagramServer(t, "127.0.0.1:0", inbound.ServerOptions{DatagramRoutes: testDatagramRoutes}).Address())
	testutil.RequireNoError(t, err)
	defer socket.Close()
	for _, encoded := range [][]byte{{}, make([]byte, 2000), datagram.NewEcho(datagram.MessageID{1}), datagram.NewProbe(datagram.MessageID{2})} {
		_, err = socket.Write(encoded)
		testutil.RequireNoError(t, err)
	}
	buffer := make([]byte, datagram.MaxDatagramBytes)
	testutil.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	if byteCount, err := socket.Read(buffer); !bytes.Equal(buffer[:byteCount], datagram.NewEcho(datagram.MessageID{2})) {
		t.Fatalf("the first answer is %x with error %v; expected the probe's echo", buffer[:byteCount], err)
	}
}
