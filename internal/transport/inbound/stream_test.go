package inbound

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/transport/framing"
)

// listenEcho returns a server with the route /echo that is not yet serving.
func listenEcho(t testing.TB, options ServerOptions) *Server {
	server, err := Listen("127.0.0.1:0", options)
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	server.Handle("/echo", 17<<20, func(call *Call) { call.Respond(call.Request) })
	return server
}

func FuzzServerFrames(f *testing.F) {
	for _, route := range []string{"/echo", "/missing"} {
		header := framing.FrameHeader{Kind: framing.FrameRequest, CallID: 1, Argument: uint16(len(route)), PayloadBytes: 7}.Encode()
		f.Add(append(header[:], route+"payload"...))
		f.Add(append(header[:], route+"pay"...))
	}
	server := listenEcho(f, ServerOptions{})
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := &serverConn{server: server, cancel: func() {}, stream: framing.NewFrameWriter(0, &server.responseBytes)}
		for reader := bufio.NewReader(bytes.NewReader(data)); conn.serveFrame(reader) == nil; {
			continue
		}
		conn.stream.Close()
		if stats := server.Stats(); stats != (Stats{}) {
			t.Fatalf("leaked reservations: %+v", stats)
		}
	})
}
