package inbound

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func startTestServer(t *testing.T, server *Server) {
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx) }()
	t.Cleanup(func() { cancel(); testutil.RequireNoError(t, <-served) })
}

func TestQueueDelayRefusesReadsOnTheOpenConnection(t *testing.T) {
	t.Parallel()
	server, err := Listen("127.0.0.1:0", ServerOptions{RefusesByQueueDelay: true})
	testutil.RequireNoError(t, err)
	server.limiter = admission.NewLimiter(0, 1)
	for _, route := range []string{protocol.RouteRead, protocol.RouteReport} {
		server.Handle(route, 0, func(call *Call) { call.Respond(nil) })
	}
	startTestServer(t, server)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Address())
	testutil.RequireNoError(t, err)
	defer conn.Close()
	reader := bufio.NewReader(conn)
	call := func(route string) (status int, isRefusal bool, retryTime time.Duration) {
		server.RecordQueueDelay(time.Second)
		_, _ = io.WriteString(conn, "POST "+route+" HTTP/1.1\r\nHost: test\r\nContent-Length: 0\r\n\r\n")
		response, err := http.ReadResponse(reader, nil)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		_, retryTime = framing.DecodeRefusal(body)
		return response.StatusCode, response.Header.Get(framing.RefusalHeader) != "", retryTime
	}
	testutil.WaitUntil(t, time.Minute, "a read is refused with a retry time", func() bool {
		status, isRefusal, retryTime := call(protocol.RouteRead)
		return status == http.StatusTooManyRequests && isRefusal && retryTime > 0
	})
	for range 100 {
		for _, route := range []string{protocol.RoutePing, protocol.RouteReport} {
			if status, _, _ := call(route); status != http.StatusOK {
				t.Fatalf("route %s has status %d", route, status)
			}
		}
	}
}

// abandonedConn sends the ClientHello and reads nothing.
type abandonedConn struct{ net.Conn }

func (abandonedConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestClosedConnectionGetsNoKeyExchange(t *testing.T) {
	t.Parallel()
	server, err := Listen("127.0.0.1:0", ServerOptions{Key: protocol.NewKeyFromSeed([32]byte{1})})
	testutil.RequireNoError(t, err)
	var helloCount atomic.Int64
	server.tlsConfig.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		helloCount.Add(1)
		return nil, io.EOF
	}
	for _, isClosed := range []bool{true, true, false} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Address())
		testutil.RequireNoError(t, err)
		defer conn.Close()
		if _ = tls.Client(abandonedConn{conn}, &tls.Config{ServerName: "test"}).HandshakeContext(t.Context()); isClosed {
			_ = conn.Close()
		}
	}
	startTestServer(t, server)
	testutil.WaitUntil(t, time.Minute, "every connection has ended", func() bool { return helloCount.Load() > 0 && server.Stats().Connections == 0 })
	if helloCount.Load() != 1 {
		t.Errorf("%d ClientHellos were parsed; expected that of the open connection", helloCount.Load())
	}
}

func TestQueueDelayRefusesOnlyTheReadsOfAClientThatHasLeft(t *testing.T) {
	for _, test := range []struct {
		route               string
		queueDelay          time.Duration
		isHungUp, isRefused bool
	}{
		{protocol.RouteConfirmedRead, time.Second, true, true},
		{protocol.RouteConfirmedRead, time.Second, false, false},
		{protocol.RouteConfirmedRead, 0, true, false},
		{protocol.RouteConfirmedWrite, time.Second, true, false},
		{protocol.RouteRelayAttest, time.Second, true, false},
	} {
		socket := new(polledConn)
		socket.hungUp.Store(test.isHungUp)
		conn := &serverConn{socket: socket, server: &Server{options: ServerOptions{RefusesByQueueDelay: true}, limiter: admission.NewLimiter(1, 1)}}
		// The second interval starts in the future, so that the call starts no third.
		for _, now := range []time.Duration{time.Since(clockOrigin), time.Since(clockOrigin) + time.Hour} {
			conn.server.RecordQueueDelay(test.queueDelay)
			conn.server.limiter.Advance(now)
		}
		if err := conn.checkQueueDelay(&route{name: test.route, priority: getPriority(test.route)}); (err != nil) != test.isRefused {
			t.Errorf("%+v: the call gets %v", test, err)
		}
	}
}
