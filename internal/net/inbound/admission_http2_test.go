package inbound

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestLateRequestOfAnEvictedConnectionKeepsTheHTTP2Limit(t *testing.T) {
	limiter := NewHTTP2Limiter(4, time.Hour)
	evicted, other := net.Pipe()
	startRequest := func(socket net.Conn, trailer http.Header) (finishRequest func()) {
		started, released, finished := make(chan struct{}), make(chan struct{}), make(chan struct{})
		go func() {
			defer close(finished)
			handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { close(started); <-released })
			limiter.ServeRequest(socket, handler, httptest.NewRecorder(), &http.Request{Body: http.NoBody, Trailer: trailer})
		}()
		<-started
		return func() { close(released); <-finished }
	}
	trailer := http.Header{"Name": nil}
	// Two requests of weight 2 reach the limit, the third evicts their connection, and the fourth starts on that connection.
	for _, finishRequest := range []func(){startRequest(evicted, trailer), startRequest(evicted, trailer), startRequest(other, nil), startRequest(evicted, nil)} {
		finishRequest()
	}
	if limiter.requestCount != 0 {
		t.Errorf("requestCount is %d after all requests have ended; expected 0", limiter.requestCount)
	}
}
