package transport

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestIdleConnectionsExcludeNeitherClientsNorNodes(t *testing.T) {
	t.Parallel()
	const maxConnections = 4
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxConnections: maxConnections})
	server.SetRegisteredNodes([]protocol.PublicKey{newTestKey(2).Public()})
	startServer(t, server)
	node := newTestClient(t, server.Endpoint(), ClientOptions{Key: newTestKey(2)})
	expectEcho(t, node)
	for range 5 * maxConnections {
		expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{}))
	}
	expectEcho(t, node)
	if stats := server.Stats(); stats.Connections != maxConnections || stats.Handshakes != 1+5*maxConnections {
		t.Fatalf("stats are %+v; expected a full server on which the node kept its first connection", stats)
	}
}

func TestFullServerAdmitsOnlyRegisteredNodes(t *testing.T) {
	t.Parallel()
	const maxCalls = 4
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxCalls: maxCalls})
	server.Handle("/unanswered", 0, func(*inbound.Call) {})
	startServer(t, server)
	node := newTestClient(t, server.Endpoint(), ClientOptions{Stream: true, Key: newTestKey(2)})
	anonymous := newTestClient(t, server.Endpoint(), ClientOptions{Stream: true})
	for range maxCalls {
		go func() { _, _ = anonymous.Call(t.Context(), "/unanswered", nil) }()
	}
	waitUntil(t, "the server is full", func() bool { return server.Stats().Calls == maxCalls })
	expectCode(t, node, "/echo", nil, protocol.CodeOverloaded)
	server.SetRegisteredNodes([]protocol.PublicKey{newTestKey(2).Public(), {}})
	expectEcho(t, node)
	expectCode(t, anonymous, "/echo", nil, protocol.CodeOverloaded)
}

func TestOneStreamCannotHoldEveryCall(t *testing.T) {
	t.Parallel()
	const maxCalls = 256
	server := listenLoopback(t, inbound.ServerOptions{MaxCalls: maxCalls})
	server.Handle("/unanswered", 0, func(*inbound.Call) {})
	startServer(t, server)
	greedy := newTestClient(t, server.Endpoint(), ClientOptions{Stream: true})
	for range maxCalls {
		go func() { _, _ = greedy.Call(t.Context(), "/unanswered", nil) }()
	}
	waitUntil(t, "every call has arrived", func() bool { stats := server.Stats(); return stats.Calls+stats.Overloads == maxCalls })
	expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{}))
}

const largeRequest = "POST /large HTTP/1.1\r\nHost: test\r\nContent-Length: 0\r\n\r\n"

func TestStalledDownloadsLeaveRoomForModerateResponses(t *testing.T) {
	t.Parallel()
	const budget = 16 << 20
	server := listenLoopback(t, inbound.ServerOptions{MaxResponseBytes: budget})
	server.Handle("/large", 0, func(call *inbound.Call) { call.Respond(make([]byte, budget)) })
	startServer(t, server)
	sendRaw(t, server, largeRequest)
	waitUntil(t, "the budget is exhausted", func() bool { return server.Stats().ResponseBytes >= budget })
	client := newTestClient(t, server.Endpoint(), ClientOptions{})
	expectCode(t, client, "/large", nil, protocol.CodeOverloaded)
	_, err := callRoute(client, "/echo", make([]byte, 200<<10))
	testutil.RequireNoError(t, err)
}

func TestProgressingDownloadOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	const partCount, partBytes, timeout = 32, 1 << 20, 2 * time.Second
	server := listenLoopback(t, inbound.ServerOptions{IOTimeout: timeout})
	server.Handle("/large", 0, func(call *inbound.Call) { call.Respond(make([]byte, partCount*partBytes)) })
	startServer(t, server)
	conn := sendRaw(t, server, largeRequest)
	testutil.RequireNoError(t, conn.SetReadBuffer(256<<10))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	for range partCount {
		time.Sleep(2 * timeout / partCount)
		_, err := io.CopyN(io.Discard, response.Body, partBytes)
		testutil.RequireNoError(t, err)
	}
}
