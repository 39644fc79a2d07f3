package inbound

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestIdleTimeoutClosesOnlyAnIdleConnection(t *testing.T) {
	const timeout = 2 * time.Second
	for _, version := range []string{"HTTP/1.1", "HTTP/2.0"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			var isClosed atomic.Bool
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(timeout + time.Second) }))
			server.EnableHTTP2 = version == "HTTP/2.0"
			server.Config.ConnState = func(_ net.Conn, state http.ConnState) { isClosed.Store(state == http.StateClosed) }
			SetIdleTimeout(server.Config, timeout)
			server.StartTLS()
			defer server.Close()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
			testutil.RequireNoError(t, err)
			response, err := server.Client().Do(request)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, response.Body.Close())
			if response.Proto != version {
				t.Fatalf("the protocol is %s; expected %s", response.Proto, version)
			}
			testutil.WaitUntil(t, 30*time.Second, "the connection is closed", isClosed.Load)
		})
	}
}

func TestIdleTimeoutSendsGoAway(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	SetIdleTimeout(server.Config, 100*time.Millisecond)
	server.StartTLS()
	defer server.Close()
	dialer := tls.Dialer{Config: server.Client().Transport.(*http.Transport).TLSClientConfig}
	dialer.Config.NextProtos = []string{framing.ProtocolHTTP2}
	conn, err := dialer.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	testutil.RequireNoError(t, errors.Join(err, framer.WriteSettings()))
	for isGoAway := false; !isGoAway; {
		frame, err := framer.ReadFrame()
		testutil.RequireNoError(t, err)
		_, isGoAway = frame.(*http2.GoAwayFrame)
	}
}

func TestHTTP2RefusalHasTheRefusalHeader(t *testing.T) {
	conn, response := &serverConn{server: &Server{}}, httptest.NewRecorder()
	conn.routeHTTP2Request(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/unknown", nil))
	if response.Code != http.StatusNotFound || response.Header().Get(framing.RefusalHeader) != "1" {
		t.Fatalf("status %d, header %v; expected 404 with %s", response.Code, response.Header(), framing.RefusalHeader)
	}
}
