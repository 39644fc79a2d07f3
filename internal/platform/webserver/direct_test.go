package webserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const plainRequest = "GET /value HTTP/1.1\r\nHost: a\r\n\r\n"

func runInBothModes(t *testing.T, check func(t *testing.T, servesDirectly bool)) {
	for _, servesDirectly := range []bool{false, true} {
		t.Run(fmt.Sprint("direct=", servesDirectly), func(t *testing.T) { check(t, servesDirectly) })
	}
}

// pipeServer is a Server on in-memory connections, for a synctest bubble.
type pipeServer struct {
	conns     chan net.Conn
	closeOnce sync.Once
	stop      func()
	stopped   chan struct{}
	// canceled receives the time at which a request of /blocked is canceled.
	canceled chan time.Time
}

func (s *pipeServer) Accept() (net.Conn, error) {
	if conn, isOpen := <-s.conns; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (s *pipeServer) Close() error { s.closeOnce.Do(func() { close(s.conns) }); return nil }

func (*pipeServer) Addr() net.Addr { return new(net.TCPAddr) }

func (s *pipeServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "text/plain")
	switch request.URL.Path {
	case "/blocked":
		<-request.Context().Done()
		s.canceled <- time.Now()
	case "/error":
		http.Error(writer, "absent", http.StatusNotFound)
	case "/empty":
		writer.Header().Set("Only-Here", "1")
	case "/short":
		writer.Header().Set("Content-Length", "9")
		_, _ = io.WriteString(writer, "short")
	case "/panic":
		panic(http.ErrAbortHandler)
	case "/slow":
		time.Sleep(2 * readTimeout)
		fallthrough
	default:
		writer.Header().Set("Etag", `"1"`)
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(strings.Repeat("0123456789", chunkBytes)))
	}
}

func startPipeServer(t *testing.T, servesDirectly bool) *pipeServer {
	ctx, stop := context.WithCancel(t.Context())
	s := &pipeServer{conns: make(chan net.Conn), stop: stop, stopped: make(chan struct{}), canceled: make(chan time.Time, 1)}
	go func() {
		defer close(s.stopped)
		_ = (&Server{listener: s, connectionLimit: maxConnections, drainTimeout: time.Minute, servesDirectly: servesDirectly}).Serve(ctx, s)
	}()
	t.Cleanup(func() { <-s.stopped; time.Sleep(time.Hour) })
	return s
}

// sendParts sends each part a second after the last on a new connection.
func (s *pipeServer) sendParts(parts ...string) net.Conn {
	socket, client := net.Pipe()
	s.conns <- socket
	go func() {
		for _, part := range parts {
			_, _ = io.WriteString(client, part) // The server may have closed the connection.
			time.Sleep(time.Second)
		}
	}()
	return client
}

// describeResponses reads until the connection closes. The first response is to a request with firstMethod.
func describeResponses(conn net.Conn, firstMethod string) (descriptions []string) {
	reader, startTime := bufio.NewReader(conn), time.Now()
	for method := firstMethod; ; method = http.MethodGet {
		response, err := http.ReadResponse(reader, &http.Request{Method: method})
		if err != nil {
			return append(descriptions, fmt.Sprint(err, " after ", time.Since(startTime).Truncate(readTimeout)))
		}
		body, err := io.ReadAll(response.Body)
		response.Header.Del("Content-Length") // net/http adds it to a short response.
		descriptions = append(descriptions, fmt.Sprintf("%s %v %d %.20q %v %v", response.Status, response.Header, len(body), body, err, response.Body.Close()))
	}
}

func TestDirectServingAnswersAsNetHTTPDoes(t *testing.T) {
	withHeader := func(header string) string { return "GET /value HTTP/1.1\r\nHost: a\r\n" + header + "\r\n\r\n" }
	requests := [][]string{
		{}, {"GET /value HT"}, {"GET /value HT", "TP/1.1\r\nHost: a\r\n\r\n"}, {plainRequest, plainRequest}, {plainRequest + "GET /val", "ue HTTP/1.1\r\nHost: a\r\n\r\n"},
		{"GET /slow HTTP/1.1\r\nHost: a\r\n\r\n", plainRequest},
	}
	for _, request := range []string{
		plainRequest, "HEAD /value HTTP/1.1\r\nHost: a\r\n\r\n", "HEAD /error HTTP/1.1\r\nHost: a\r\n\r\n", "POST /value HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab",
		"GET /value HTTP/1.0\r\n\r\n", "GET /value HTTP/1.1\r\n\r\n", "GET /value HTTP/1.1\r\nHost: a b\r\n\r\n", "GET /value HTTP/1.1\nHost: a\n\n", "GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n",
		"GET http://b/value HTTP/1.1\r\nHost: a\r\n\r\n", "\r\n\r\n",
		withHeader("Host: b"), withHeader("Connection: close"), withHeader("Expect: other"), withHeader("Range: bytes=3-5"), withHeader("Range: bytes=999999-"), withHeader(`If-None-Match: "1"`),
		withHeader("Name: \x00"), withHeader("Name: " + strings.Repeat("v", 5000)), withHeader("Name: " + strings.Repeat("v", 2*maxHeaderBytes)),
		withHeader(fmt.Sprint("Content-Length: ", len(plainRequest))), withHeader(fmt.Sprint("Content-Length : ", len(plainRequest))), withHeader("Transfer-Encoding: chunked") + "0\r\n\r\n",
	} {
		requests = append(requests, []string{request + plainRequest})
	}
	for _, path := range []string{"/error", "/empty", "/short", "/panic", "/slow"} {
		requests = append(requests, []string{strings.Replace(plainRequest, "/value", path, 1) + plainRequest})
	}
	for _, parts := range requests {
		var results [2][]string
		for index := range results {
			synctest.Test(t, func(t *testing.T) {
				method, _, _ := strings.Cut(strings.Join(parts, ""), " ")
				results[index] = describeResponses(startPipeServer(t, index == 1).sendParts(parts...), method)
			})
		}
		if !slices.Equal(results[0], results[1]) {
			t.Errorf("%.80q: the responses are\n%q\nexpected\n%q", parts, results[1], results[0])
		}
	}
}

func TestDisconnectCancelsTheRequest(t *testing.T) {
	runInBothModes(t, func(t *testing.T, servesDirectly bool) {
		synctest.Test(t, func(t *testing.T) {
			server := startPipeServer(t, servesDirectly)
			conn := server.sendParts("GET /blocked HTTP/1.1\r\nHost: a\r\n\r\n")
			time.Sleep(2 * idleTimeout)
			if closeTime := time.Now(); conn.Close() != nil || !(<-server.canceled).Equal(closeTime) {
				t.Error("the request was not canceled when its connection closed")
			}
		})
	})
}

func TestUnreadResponseReleasesItsConnection(t *testing.T) {
	runInBothModes(t, func(t *testing.T, servesDirectly bool) {
		synctest.Test(t, func(t *testing.T) {
			conn := startPipeServer(t, servesDirectly).sendParts(plainRequest)
			time.Sleep(stallTimeout + time.Second)
			if count, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("read %d bytes with error %v; expected a closed connection", count, err)
			}
		})
	})
}

func TestShutdownFinishesResponsesUntilTheDrainTimeout(t *testing.T) {
	runInBothModes(t, func(t *testing.T, servesDirectly bool) {
		synctest.Test(t, func(t *testing.T) {
			server := startPipeServer(t, servesDirectly)
			idle, slow := server.sendParts("GET /empty HTTP/1.1\r\nHost: a\r\n\r\n"), server.sendParts("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n")
			server.sendParts("GET /blocked HTTP/1.1\r\nHost: a\r\n\r\n")
			time.AfterFunc(time.Second, server.stop)
			startTime := time.Now()
			for _, test := range []struct {
				conn     net.Conn
				duration time.Duration
			}{{idle, time.Second}, {slow, 2 * readTimeout}} {
				if responses := describeResponses(test.conn, http.MethodGet); len(responses) != 2 || !strings.HasSuffix(responses[0], "<nil> <nil>") || time.Since(startTime) != test.duration {
					t.Errorf("the responses are %q after %s; expected one and the end after %s", responses, time.Since(startTime), test.duration)
				}
			}
			<-server.stopped
			if duration := (<-server.canceled).Sub(startTime); duration != time.Second+time.Minute {
				t.Errorf("the blocked request was canceled after %s", duration)
			}
		})
	})
}
