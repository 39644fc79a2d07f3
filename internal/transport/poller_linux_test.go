package transport

import (
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// A connection may close, and the next get its descriptor, between epoll_wait and the handling of its events.
func TestEventOfClosedConnectionDoesNotReachItsSuccessor(t *testing.T) {
	server := listenLoopback(t, ServerOptions{})
	acceptPair := func() (client, accepted *net.TCPConn) {
		client = sendRaw(t, server, "")
		conn, err := server.listener.Accept()
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return client, conn.(*net.TCPConn)
	}
	firstClient, firstSocket := acceptPair()
	_, secondSocket := acceptPair()
	p, err := newPoller(new(Server))
	testutil.RequireNoError(t, err)
	defer p.stop()

	first, err := p.adopt(firstSocket)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, firstClient.CloseWrite())
	events := make([]unix.EpollEvent, 1)
	waitUntil(t, "the hang-up is reported", func() bool { return p.waitForEvents(events, true) == 1 && events[0].Events&unix.EPOLLRDHUP != 0 })
	testutil.RequireNoError(t, first.Close())
	second, err := p.adopt(secondSocket)
	testutil.RequireNoError(t, err)
	defer second.Close()

	if p.notifyLocked(nil, events); second.hungUp.Load() {
		t.Fatal("the new connection is marked as hung up, so its Read would spin on the poller's goroutine")
	}
}

func TestDeferredRequestsStartWithPollRequestsOrResumePolling(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions ServerOptions, clientOptions ClientOptions) {
		server := listenLoopback(t, serverOptions)
		startServer(t, server)
		client := newTestClient(t, server.Endpoint(), clientOptions)
		expectEcho(t, client)
		for _, endDeferral := range []func(){server.PollRequests, server.ResumePolling} {
			server.DeferPolling(time.Now().Add(time.Hour))
			server.busyUntil.Store(math.MaxInt64)
			// The poller serves the requests of its current round, and then pauses.
			var result chan error
			waitUntil(t, "a request stays unread", func() bool {
				result = make(chan error, 1)
				go func(result chan<- error) { _, err := callRoute(client, "/echo", nil); result <- err }(result)
				time.Sleep(50 * time.Millisecond)
				return len(result) == 0
			})
			waitUntil(t, "the request is answered", func() bool { endDeferral(); return len(result) == 1 })
			testutil.RequireNoError(t, <-result)
		}
	})
}
