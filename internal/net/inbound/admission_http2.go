package inbound

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// trailersPerRequest is the number of announced trailers that count as one request. net/http
// keeps a map of their names until the stream is closed, and one header field can announce thousands.
const trailersPerRequest = 128

// HTTP2Limiter bounds the HTTP/2 requests of one port, each of which holds a goroutine and buffers until its
// client has read the response. A further request closes a connection that has more, or else is reset.
type HTTP2Limiter struct {
	maxRequestCount int
	flushTimeout    time.Duration

	mutex        sync.Mutex
	requestCount int
	counters     map[net.Conn]*requestCounter
}

// requestCounter is one connection's share of HTTP2Limiter.requestCount.
type requestCounter struct {
	socket       net.Conn
	requestCount int
}

// NewHTTP2Limiter returns a limiter that gives a client flushTimeout to read the end of a response.
func NewHTTP2Limiter(maxRequestCount int, flushTimeout time.Duration) *HTTP2Limiter {
	return &HTTP2Limiter{maxRequestCount: maxRequestCount, flushTimeout: flushTimeout, counters: map[net.Conn]*requestCounter{}}
}

// ServeRequest calls handler and sends its response. socket is the request's connection beneath TLS.
func (l *HTTP2Limiter) ServeRequest(socket net.Conn, handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	weight := 1 + (len(request.Trailer)+trailersPerRequest-1)/trailersPerRequest
	counter := l.admitRequest(socket, weight)
	if counter == nil {
		_ = request.Body.Close()    // net/http would buffer it until the reset is written, which the client can prevent.
		panic(http.ErrAbortHandler) // Unlike a response, a reset does not wait for the client's flow control.
	}
	defer l.releaseRequest(counter, weight)
	handler.ServeHTTP(writer, request)
	// net/http would flush after the return, where nothing counts the request. An error concerns this client alone.
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(l.flushTimeout))
	_ = controller.Flush()
	if request.Context().Err() != nil { // A deadline that is set after a reset keeps the stream and its trailers until it expires.
		_ = controller.SetReadDeadline(time.Time{})
		_ = controller.SetWriteDeadline(time.Time{})
	}
}

// admitRequest counts a request as weight requests in the returned counter. It returns nil for a refused one.
func (l *HTTP2Limiter) admitRequest(socket net.Conn, weight int) *requestCounter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if weight > 1 && l.requestCount+weight > l.maxRequestCount {
		_ = socket.Close() // An unwritten reset would keep the trailers.
		return nil
	}
	counter := l.counters[socket]
	if counter == nil {
		counter = &requestCounter{socket: socket}
	}
	if l.requestCount >= l.maxRequestCount {
		victim, sampleCount := counter, 0
		for _, other := range l.counters { // starts at a random element
			if other.requestCount > victim.requestCount {
				victim = other
			}
			if sampleCount++; sampleCount == evictionSampleSize {
				break
			}
		}
		if victim.requestCount <= 2*counter.requestCount {
			return nil
		}
		_ = victim.socket.Close()
		l.requestCount -= victim.requestCount
		delete(l.counters, victim.socket)
	}
	l.requestCount += weight
	counter.requestCount += weight
	l.counters[socket] = counter
	return counter
}

func (l *HTTP2Limiter) releaseRequest(counter *requestCounter, weight int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counters[counter.socket] != counter { // It was evicted. Any later request of its socket has another counter.
		return
	}
	l.requestCount -= weight
	if counter.requestCount -= weight; counter.requestCount == 0 {
		delete(l.counters, counter.socket)
	}
}
