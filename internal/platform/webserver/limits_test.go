package webserver

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// connResponse writes the body to a connection.
type connResponse struct {
	*httptest.ResponseRecorder
	conn net.Conn
}

func (r connResponse) Write(data []byte) (int, error) { return r.conn.Write(data) }

func (r connResponse) SetWriteDeadline(deadline time.Time) error {
	return r.conn.SetWriteDeadline(deadline)
}

func TestUnreadResponseIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		defer socket.Close()
		limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			startTime := time.Now()
			if _, err := writer.Write([]byte("value")); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startTime) != stallTimeout {
				t.Errorf("Write returned %v after %s; expected a timeout after %s", err, time.Since(startTime), stallTimeout)
			}
		})).ServeHTTP(connResponse{httptest.NewRecorder(), socket}, httptest.NewRequest(http.MethodGet, "/", nil))
	})
}

func TestRunningHTTP2RequestsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestsPerConn = 256
		var runningCount atomic.Int64
		handler := limitRequests(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			_, _ = io.ReadAll(request.Context().Value(connContextKey{}).(*tls.Conn).NetConn()) // until it is closed
		}))
		for range maxHTTP2Requests/requestsPerConn + 2 {
			socket, _ := net.Pipe()
			t.Cleanup(func() { _ = socket.Close() })
			request := httptest.NewRequestWithContext(addConnToContext(t.Context(), tls.Server(socket, nil)), http.MethodGet, "https://localhost/", nil)
			request.ProtoMajor = 2
			for range requestsPerConn {
				go handler.ServeHTTP(httptest.NewRecorder(), request)
			}
			synctest.Wait()
		}
		if count := runningCount.Load(); count != maxHTTP2Requests {
			t.Errorf("%d requests are running; expected %d", count, maxHTTP2Requests)
		}
	})
}
