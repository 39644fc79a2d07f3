package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
)

// The data follows a valid request on one connection, so it reaches both the inline and the general parser.
func FuzzServerHTTP(f *testing.F) {
	const request = "POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nok"
	f.Add([]byte(request))
	f.Add([]byte(request + request))
	f.Add([]byte("POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"))
	f.Add([]byte("POST /echo HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 99999999\r\n\r\n"))
	f.Add([]byte("OPTIONS /echo HTTP/1.0\r\n\r\n"))
	server := listenLoopback(f, inbound.ServerOptions{})
	startServer(f, server)
	address, err := net.ResolveTCPAddr("tcp", server.Address())
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		conn, err := net.DialTCP("tcp", nil, address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = conn.SetLinger(0), conn.SetDeadline(time.Now().Add(testTimeout))
		_, _ = io.WriteString(conn, request)
		reader := bufio.NewReader(conn)
		if first, _, err := (&httpPool{maxResponseBytes: 16}).readResponse(t.Context(), reader); err != nil || string(first.body) != "ok" {
			t.Fatalf("the valid request has response %+v and error %v", first, err)
		}
		_, _ = conn.Write(data)
		_ = conn.CloseWrite()
		if _, err := io.Copy(io.Discard, reader); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the server did not close a connection whose input had ended")
		}
	})
}

func FuzzClientHTTP(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"))
	f.Add([]byte("HTTP/1.1 429 Too Many Requests\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nno\r\n0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		pool := &httpPool{maxResponseBytes: 16}
		if result, _, err := pool.readResponse(t.Context(), bufio.NewReader(bytes.NewReader(data))); err == nil && len(result.body) > pool.maxResponseBytes {
			t.Fatalf("the response has %d bytes; expected at most %d", len(result.body), pool.maxResponseBytes)
		}
	})
}
