package transport

import (
	"bufio"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestIdleConnectionsExcludeNeitherClientsNorNodes(t *testing.T) {
	t.Parallel()
	const maxConnections = 4
	server := listenLoopback(t, ServerOptions{Key: newTestKey(1), MaxConnections: maxConnections})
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
	server := listenLoopback(t, ServerOptions{Key: newTestKey(1), MaxCalls: maxCalls})
	server.Handle("/unanswered", 0, func(*Call) {})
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
	server := listenLoopback(t, ServerOptions{MaxCalls: maxCalls})
	server.Handle("/unanswered", 0, func(*Call) {})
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
	server := listenLoopback(t, ServerOptions{MaxResponseBytes: budget})
	server.Handle("/large", 0, func(call *Call) { call.Respond(make([]byte, budget)) })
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
	server := listenLoopback(t, ServerOptions{IOTimeout: timeout})
	server.Handle("/large", 0, func(call *Call) { call.Respond(make([]byte, partCount*partBytes)) })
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

func TestHandshakeQueueAlternatesSourcesAndServesTheNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, busySource, otherSource := newHandshakeQueue(0), netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("192.0.2.2/32")
		served, expired := make(chan int, 5), make(chan int, 5)
		for index, source := range []netip.Prefix{busySource, otherSource, busySource, busySource, busySource} {
			go func() {
				if queue.acquireSlot(t.Context(), source) == nil {
					served <- index
				} else {
					expired <- index
				}
			}()
			synctest.Wait()
		}
		var order []int
		for range 3 {
			queue.releaseSlot()
			order = append(order, <-served)
		}
		time.Sleep(2 * handshakeQueueTimeout)
		if queue.releaseSlot(); !slices.Equal(order, []int{4, 1, 3}) || len(expired) != 2 || queue.freeSlots != 1 || len(queue.sources) != 0 {
			t.Fatalf("served %v; %d expired; %d free slots; %d sources", order, len(expired), queue.freeSlots, len(queue.sources))
		}
	})
}
