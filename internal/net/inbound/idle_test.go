package inbound

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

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
