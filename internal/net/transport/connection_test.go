package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const upgradeRequest = "GET /stream HTTP/1.1\r\nHost: test\r\nConnection: Upgrade\r\nUpgrade: tallyrod-stream/1\r\n\r\n"

func encodeRequestFrame(route, payload string) []byte {
	header := framing.FrameHeader{Kind: framing.FrameRequest, CallID: 1, Argument: uint16(len(route)), PayloadBytes: uint32(len(payload))}.Encode()
	return append(header[:], route+payload...)
}

// sendRaw opens a connection, writes data, and returns the connection.
func sendRaw(t *testing.T, server *inbound.Server, data string) *net.TCPConn {
	t.Helper()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Address())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	if _, err := io.WriteString(conn, data); err != nil {
		t.Fatal(err)
	}
	return conn.(*net.TCPConn)
}

func TestHTTPRequests(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{})
	server.Handle("/small", 4, echoRequest)
	for _, prefix := range []string{"/tile/", "/tile/entries/"} {
		server.Mount(prefix, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, prefix+" "+request.URL.Path)
		}))
	}
	startServer(t, server)
	const chunked = "POST /small HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
	for _, test := range []struct {
		name, request string
		status        int
		body          string
	}{
		{"preflight", "OPTIONS /echo HTTP/1.1\r\nHost: a\r\n\r\n", 204, ""},
		{"no length", "POST /echo HTTP/1.1\r\nHost: a\r\n\r\n", 200, ""},
		{"chunked", chunked + "2\r\nab\r\n2\r\ncd\r\n0\r\n\r\n", 200, "abcd"},
		{"chunked too large", chunked + "5\r\nabcde\r\n0\r\n\r\n", 413, "limit of 4"},
		{"truncated inside a chunk", chunked + "4\r\nab", 400, "ends after 2 bytes"},
		{"truncated between chunks", chunked + "2\r\nab\r\n", 400, "ends after 2 bytes"},
		{"longest prefix", "GET /tile/entries/3 HTTP/1.1\r\nHost: a\r\n\r\n", 200, "/tile/entries/ /tile/entries/3"},
		{"unknown path", "GET /echo HTTP/1.1\r\nHost: a\r\n\r\n", 404, "/echo"},
		{"unknown method", "PUT /echo HTTP/1.1\r\nHost: a\r\n\r\n", 400, "PUT"},
		{"unknown stream version", strings.Replace(upgradeRequest, "stream/1", "stream/2", 1), 400, "tallyrod-stream/2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			conn := sendRaw(t, server, test.request)
			_ = conn.CloseWrite()
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = response.Body.Close() }()
			body, _ := io.ReadAll(response.Body)
			if response.StatusCode != test.status || !strings.Contains(string(body), test.body) || response.Header.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("status %d, body %q, header %v; expected %d, %q and CORS", response.StatusCode, body, response.Header, test.status, test.body)
			}
		})
	}
	waitUntilDrained(t, server)
}

func TestHTTPClientReplacesClosedIdleConnection(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{})
	stop := startServer(t, server)
	client := newTestClient(t, server.Endpoint(), ClientOptions{})
	expectEcho(t, client)
	stop()
	startServer(t, listenAt(t, server.Address(), inbound.ServerOptions{}))
	expectEcho(t, client)
}

func TestStalledReaderIsBoundedAndDisconnected(t *testing.T) {
	t.Parallel()
	const budget, responseBytes = 4 << 20, 1 << 20
	server := listenLoopback(t, inbound.ServerOptions{MaxResponseBytes: budget, IOTimeout: 2 * time.Second})
	response := make([]byte, responseBytes)
	server.Handle("/large", 0, func(call *inbound.Call) {
		call.Respond(response)
		if unsent := server.Stats().ResponseBytes; unsent > budget+2*responseBytes {
			t.Errorf("%d unsent bytes with a budget of %d", unsent, budget)
		}
	})
	startServer(t, server)
	conn := sendRaw(t, server, upgradeRequest)
	if _, err := io.ReadFull(conn, make([]byte, len(framing.UpgradeResponse))); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Write(bytes.Repeat(encodeRequestFrame("/large", ""), 200)); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the budget is exhausted", func() bool { return server.Stats().ResponseBytes >= budget })
	client := newTestClient(t, server.Endpoint(), ClientOptions{Stream: true})
	expectEcho(t, client)
	client.Close()
	waitUntil(t, "the stalled connection is closed", func() bool { return server.Stats().Connections == 0 })
	waitUntilDrained(t, server)
}

func TestStalledRequestIsDisconnected(t *testing.T) {
	t.Parallel()
	server := listenLoopback(t, inbound.ServerOptions{MaxConnections: 1, IOTimeout: 2 * time.Second})
	startServer(t, server)
	sendRaw(t, server, "POST /echo HTTP/1.1\r\nHo")
	waitUntil(t, "the connection is accepted", func() bool { return server.Stats().Connections == 1 })
	waitUntil(t, "the stalled connection is closed", func() bool { return server.Stats().Connections == 0 })
	expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{}))
}

func TestSilentServerIsDetected(t *testing.T) {
	t.Parallel()
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, listenErr)
	defer listener.Close()
	go func() { // completes the upgrade, then behaves like a paused process
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.WriteString(conn, framing.UpgradeResponse)
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	client := newTestClient(t, protocol.Endpoint{URL: "http://" + listener.Addr().String()}, ClientOptions{Stream: true, MaxConnections: 1, IdleTimeout: 2 * time.Second})
	expectCode(t, client, "/echo", nil, protocol.CodeUnavailable)
	_ = listener.Close()
	startServer(t, listenAt(t, listener.Addr().String(), inbound.ServerOptions{}))
	expectEcho(t, client)
}

func TestHeartbeatsKeepLongPollOpen(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	server := listenLoopback(t, inbound.ServerOptions{IOTimeout: timeout})
	server.Handle("/poll", 0, func(call *inbound.Call) { time.AfterFunc(timeout+time.Second, func() { call.Respond(nil) }) })
	startServer(t, server)
	if _, err := callRoute(newTestClient(t, server.Endpoint(), ClientOptions{Stream: true, IdleTimeout: timeout}), "/poll", nil); err != nil {
		t.Fatal(err)
	}
}

// The call starts after the stream's write has failed, and before the stream is canceled.
func TestFailedWriteOfAStreamIsNoOverload(t *testing.T) {
	conn, peer := net.Pipe()
	testutil.RequireNoError(t, peer.Close())
	stream := &clientStream{ctx: t.Context(), writer: framing.NewFrameWriter(0, new(atomic.Int64)), waiters: map[uint64]chan callResult{}}
	stream.startCall("/first", nil)
	if err := stream.writer.Run(t.Context(), conn, time.Minute); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("Run returned %v; expected %v", err, io.ErrClosedPipe)
	}
	if err := stream.startCall("/second", nil).result.err; protocol.HasCode(err, protocol.CodeOverloaded) {
		t.Fatal(err)
	}
}

func FuzzClientFrames(f *testing.F) {
	header := framing.FrameHeader{Kind: framing.FrameResponse, CallID: 1, Argument: framing.StatusOK, PayloadBytes: 2}.Encode()
	f.Add(append(header[:], "ok"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		waiter := make(chan callResult, 1)
		stream := &clientStream{
			pool: &streamPool{maxResponseBytes: 16}, ctx: context.Background(),
			writer: framing.NewFrameWriter(0, new(atomic.Int64)), waiters: map[uint64]chan callResult{1: waiter},
		}
		for reader := bufio.NewReader(bytes.NewReader(data)); stream.readResponse(reader) == nil; {
			continue
		}
		if len(waiter) == 1 && len((<-waiter).response.body) > 16 {
			t.Fatal("response exceeds maxResponseBytes")
		}
	})
}

func TestBusyStreamOpensTheNextConnection(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{})
	server.Handle("/hold", 0, func(*inbound.Call) {})
	startServer(t, server)
	client := newTestClient(t, server.Endpoint(), ClientOptions{Stream: true})
	for range busyStreamCalls {
		go func() { _, _ = client.Call(t.Context(), "/hold", nil) }()
	}
	waitUntil(t, "all calls arrive", func() bool { return server.Stats().Calls == busyStreamCalls })
	before := server.Stats().Connections
	expectEcho(t, client)
	if after := server.Stats().Connections; before != 1 || after != 2 {
		t.Errorf("%d and then %d connections, expected 1 and 2", before, after)
	}
}

func TestCancelledHTTPCallKeepsItsConnection(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1)})
	ctx, cancel := context.WithCancel(t.Context())
	held := make(chan *inbound.Call, 2)
	server.Handle("/hold", 0, func(call *inbound.Call) { held <- call; cancel() })
	server.Handle("/identify", 0, func(call *inbound.Call) { held <- call; call.Respond(nil) })
	startServer(t, server)
	client := newTestClient(t, server.Endpoint(), ClientOptions{MaxConnections: 1})
	if _, err := client.Call(ctx, "/hold", nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("cancelled call returned %v", err)
	}
	first := <-held
	first.Respond([]byte("late"))
	if response, err := callRoute(client, "/identify", nil); err != nil || len(response) > 0 {
		t.Fatalf("next call returned %q, %v", response, err)
	}
	if (<-held).Context() != first.Context() {
		t.Error("the next call used a new connection")
	}
}

func TestBacklogOpensFewConnectionsAtOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // it accepts nothing, so no handshake ends
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client := newTestClient(t, protocol.Endpoint{URL: "https://" + listener.Addr().String()}, ClientOptions{})
	pool, errs := client.pool.(*httpPool), make(chan error)
	const callCount = 50
	for range callCount {
		go func() {
			_, err := callRoute(client, "/echo", nil)
			errs <- err
		}()
	}
	var dialCount int
	waitUntil(t, "all calls wait", func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		dialCount = pool.dialCount
		return pool.waiters.Len() == callCount
	})
	if dialCount != minConcurrentDials {
		t.Errorf("%d concurrent dials; expected %d", dialCount, minConcurrentDials)
	}
	client.Close()
	for range callCount {
		if err := <-errs; !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Errorf("call on a closed client returned %v", err)
		}
	}
}
