package inbound

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// trailersPerRequest is the number of announced trailers that hold as much memory as a request. net/http
// keeps a map of their names until the stream is closed, and one header field can announce thousands.
const trailersPerRequest = 256

// HTTP2Limiter bounds the HTTP/2 requests of one port, each of which holds a goroutine and buffers until its
// client has read the response. A further request closes a connection that has more, or else is reset.
type HTTP2Limiter struct {
	maxRequestCount int
	flushTimeout    time.Duration

	mutex         sync.Mutex
	requestCount  int
	requestCounts map[net.Conn]int
}

// NewHTTP2Limiter returns a limiter that gives a client flushTimeout to read the end of a response.
func NewHTTP2Limiter(maxRequestCount int, flushTimeout time.Duration) *HTTP2Limiter {
	return &HTTP2Limiter{maxRequestCount: maxRequestCount, flushTimeout: flushTimeout, requestCounts: map[net.Conn]int{}}
}

// ServeRequest calls handler and sends its response. socket is the request's connection beneath TLS.
func (l *HTTP2Limiter) ServeRequest(socket net.Conn, handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	weight := 1 + (len(request.Trailer)+trailersPerRequest-1)/trailersPerRequest
	if !l.admitRequest(socket, weight) {
		_ = request.Body.Close()    // net/http would buffer it until the reset is written, which the client can prevent.
		panic(http.ErrAbortHandler) // Unlike a response, a reset does not wait for the client's flow control.
	}
	defer l.releaseRequest(socket, weight)
	handler.ServeHTTP(writer, request)
	// net/http would flush after the return, where nothing counts the request. An error concerns this client alone.
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(l.flushTimeout))
	_ = controller.Flush()
}

// admitRequest counts a request as weight requests.
func (l *HTTP2Limiter) admitRequest(socket net.Conn, weight int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if weight > 1 && l.requestCount+weight > l.maxRequestCount {
		_ = socket.Close() // An unwritten reset would keep the trailers.
		return false
	}
	if l.requestCount >= l.maxRequestCount {
		victim, sampleCount := socket, 0
		for other, count := range l.requestCounts { // starts at a random element
			if count > l.requestCounts[victim] {
				victim = other
			}
			if sampleCount++; sampleCount == evictionSampleSize {
				break
			}
		}
		if l.requestCounts[victim] <= 2*l.requestCounts[socket] {
			return false
		}
		_ = victim.Close()
		l.requestCount -= l.requestCounts[victim]
		delete(l.requestCounts, victim)
	}
	l.requestCount += weight
	l.requestCounts[socket] += weight
	return true
}

func (l *HTTP2Limiter) releaseRequest(socket net.Conn, weight int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.requestCounts[socket] == 0 { // It was evicted.
		return
	}
	l.requestCount -= weight
	if l.requestCounts[socket] -= weight; l.requestCounts[socket] == 0 {
		delete(l.requestCounts, socket)
	}
}
