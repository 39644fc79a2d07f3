package inbound

import (
	"fmt"
	"math"
	"net"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// A connection may close, and the next get its descriptor, between epoll_wait and the handling of its events.
func TestEventOfClosedConnectionDoesNotReachItsSuccessor(t *testing.T) {
	server := listenEcho(t, ServerOptions{})
	acceptPair := func() (client *net.TCPConn, accepted *polledConn) {
		client, err := net.DialTCP("tcp", nil, server.listener.Addr().(*net.TCPAddr))
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		conn, err := server.listener.Accept()
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return client, conn.(*polledConn)
	}
	firstClient, first := acceptPair()
	secondClient, err := net.Dial("tcp", server.Address())
	testutil.RequireNoError(t, err)
	defer secondClient.Close()
	p, err := newPoller(new(Server))
	testutil.RequireNoError(t, err)
	defer p.stop()

	testutil.RequireNoError(t, p.adopt(first))
	testutil.RequireNoError(t, firstClient.CloseWrite())
	events := make([]unix.EpollEvent, 1)
	testutil.WaitUntil(t, 20*time.Second, "the hang-up is reported", func() bool { return p.waitForEvents(events, true) == 1 && events[0].Events&unix.EPOLLRDHUP != 0 })
	testutil.RequireNoError(t, first.Close())
	secondSocket, err := server.listener.Accept()
	testutil.RequireNoError(t, err)
	defer secondSocket.Close()
	second := secondSocket.(*polledConn)
	testutil.RequireNoError(t, p.adopt(second))

	if p.notifyLocked(nil, events); second.hungUp.Load() {
		t.Fatal("the new connection is marked as hung up, so its Read would spin on the poller's goroutine")
	}
}

func TestDeferredRequestsStartWithPollRequestsOrResumePolling(t *testing.T) {
	for _, key := range []*protocol.PrivateKey{nil, protocol.GenerateKey()} {
		for _, isStream := range []bool{false, true} {
			t.Run(fmt.Sprintf("tls=%t/stream=%t", key != nil, isStream), func(t *testing.T) { checkDeferredRequests(t, key, isStream) })
		}
	}
}

func checkDeferredRequests(t *testing.T, key *protocol.PrivateKey, isStream bool) {
	server := listenEcho(t, ServerOptions{Key: key})
	go func() { _ = server.Serve(t.Context()) }()
	client, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{Stream: isStream})
	testutil.RequireNoError(t, err)
	defer client.Close()
	_, err = client.Call(t.Context(), "/echo", nil)
	testutil.RequireNoError(t, err)
	for _, endDeferral := range []func(){server.PollRequests, server.ResumePolling} {
		server.DeferPolling(time.Now().Add(time.Hour))
		server.busyUntil.Store(math.MaxInt64)
		// The poller serves the requests of its current round, and then pauses.
		var result chan error
		testutil.WaitUntil(t, 20*time.Second, "a request stays unread", func() bool {
			result = make(chan error, 1)
			go func(result chan<- error) { _, err := client.Call(t.Context(), "/echo", nil); result <- err }(result)
			time.Sleep(50 * time.Millisecond)
			return len(result) == 0
		})
		testutil.WaitUntil(t, 20*time.Second, "the request is answered", func() bool { endDeferral(); return len(result) == 1 })
		testutil.RequireNoError(t, <-result)
	}
}
