package inbound

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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
		conn := &serverConn{server: server, cancel: func() {}, stream: framing.NewFrameWriter(0, &server.anonymousBytes.responses)}
		for reader := bufio.NewReader(bytes.NewReader(data)); conn.serveFrame(reader) == nil; {
			continue
		}
		conn.stream.Close()
		if stats := server.Stats(); stats != (Stats{}) {
			t.Fatalf("leaked reservations: %+v", stats)
		}
	})
}

func TestBufferedCallsAfterAnOverloadAreRefusedWithoutTheirHandler(t *testing.T) {
	server := listenEcho(t, ServerOptions{})
	var handled []string
	for _, route := range []string{"/full", "/other"} {
		server.Handle(route, 16, func(call *Call) {
			if handled = append(handled, string(call.Request)); route == "/full" && len(call.Request) > 1 {
				call.Fail(errCallBacklog)
			}
			call.Respond(nil)
		})
	}
	conn := &serverConn{server: server, cancel: func() {}, stream: framing.NewFrameWriter(0, &server.anonymousBytes.responses)}
	for _, calls := range [][][2]string{{{"/full", "first"}, {"/full", "second"}, {"/other", "other"}, {"/full", "s"}, {"/full", "third"}}, {{"/full", "later"}}} {
		var data []byte
		for _, call := range calls {
			header := framing.FrameHeader{Kind: framing.FrameRequest, CallID: 1, Argument: uint16(len(call[0])), PayloadBytes: uint32(len(call[1]))}.Encode()
			data = append(append(data, header[:]...), call[0]+call[1]...)
		}
		for reader := bufio.NewReader(bytes.NewReader(data)); conn.serveFrame(reader) == nil; {
			continue
		}
	}
	if expected := []string{"first", "other", "s", "later"}; !slices.Equal(handled, expected) || server.Stats().Overloads != 2 {
		t.Errorf("handlers got %q with stats %+v; expected %q and 2 overloads", handled, server.Stats(), expected)
	}
}
