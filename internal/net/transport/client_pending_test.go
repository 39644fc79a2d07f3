package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestPendingCall(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		server, held := listenLoopback(t, serverOptions), make(chan *inbound.Call, 1)
		server.Handle("/hold", 16, func(call *inbound.Call) { held <- call })
		stopServer := startServer(t, server)
		clientOptions.MaxConnections = 1
		client := newTestClient(t, server.Endpoint(), clientOptions)
		ctx, deadline := t.Context(), time.Now().Add(testTimeout)
		expectResponse := func(name string, call *PendingCall, expected []byte) {
			t.Helper()
			if response, err := call.Finish(ctx); err != nil || !bytes.Equal(response, expected) {
				t.Fatalf("%s: Finish returned %d bytes and error %v; expected %d bytes", name, len(response), err, len(expected))
			}
		}
		for _, test := range []struct {
			name       string
			byteCount  int
			isComplete bool
		}{{"no connection", 4, false}, {"small", 4, true}, {"empty", 0, true}, {"large response", 6000, false}, {"large request", 1 << 20, false}} {
			request := bytes.Repeat([]byte{byte(test.byteCount)}, test.byteCount)
			call := client.Start(ctx, "/echo", request)
			if response, isComplete := call.Await(ctx, deadline); isComplete != (test.isComplete || clientOptions.Stream) || (isComplete && !bytes.Equal(response, request)) {
				t.Fatalf("%s: Await returned %d bytes and %t", test.name, len(response), isComplete)
			}
			expectResponse(test.name, &call, request)
		}

		canceledCtx, cancel := context.WithCancel(ctx)
		cancel()
		late := client.Start(ctx, "/hold", nil)
		_, isEarly := late.Await(ctx, time.Now().Add(time.Millisecond))
		if _, isCanceledEarly := late.Await(canceledCtx, deadline); isEarly || isCanceledEarly {
			t.Fatal("Await returned a response that the server had not sent")
		}
		go func() { (<-held).Respond([]byte("late")) }()
		expectResponse("late", &late, []byte("late"))

		refused := client.Start(ctx, "/absent", nil)
		if _, isComplete := refused.Await(ctx, deadline); isComplete {
			t.Fatal("Await returned a refusal as a response")
		}
		if _, err := refused.Finish(ctx); !protocol.HasCode(err, protocol.CodeNotFound) {
			t.Fatalf("Finish returned %v; expected code %d", err, protocol.CodeNotFound)
		}

		expectEcho(t, client)
		abandoned := client.Start(ctx, "/hold", nil)
		if _, err := abandoned.Finish(canceledCtx); !errors.Is(err, context.Canceled) {
			t.Fatalf("Finish returned %v; expected %v", err, context.Canceled)
		}
		(<-held).Respond([]byte("abandoned"))
		expectEcho(t, client)
		if pool, isStream := client.pool.(*streamPool); isStream {
			if count := pool.getStream(0).callCount.Load(); count != 0 {
				t.Fatalf("the stream counts %d unanswered calls; expected 0", count)
			}
			return
		}

		stopServer()
		startServer(t, listenAt(t, server.Address(), serverOptions))
		stale := client.Start(ctx, "/echo", []byte("stale"))
		stale.Await(ctx, deadline)
		expectResponse("stale connection", &stale, []byte("stale"))
	})
}

// Whatever takeSmallResponse accepts, net/http reads alike. Otherwise it consumes nothing.
func FuzzSmallResponse(f *testing.F) {
	for _, fields := range []string{
		"Content-Length: 2", "Content-Length: 9", "Content-Length: +2", "Content-Length: 2\r\nContent-Length: 3", "Date: a",
		"Content-Length: 2\r\nConnection: close", "Content-Length: 2\r\nTransfer-Encoding: chunked", "Date: a\nConnection: close\r\nContent-Length: 2",
	} {
		f.Add([]byte("HTTP/1.1 200 OK\r\n" + fields + "\r\n\r\nok!"))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bufio.NewReader(bytes.NewReader(data))
		body := takeSmallResponse(reader, 16)
		rest, _ := io.ReadAll(reader)
		if body == nil {
			if !bytes.Equal(rest, data) {
				t.Fatalf("%d of %d bytes remain after a response that was not taken", len(rest), len(data))
			}
			return
		}
		reader = bufio.NewReader(bytes.NewReader(data))
		expected, err := http.ReadResponse(reader, nil)
		if err != nil {
			return // net/http also checks the characters of field values
		}
		defer expected.Body.Close()
		expectedBody, _ := io.ReadAll(expected.Body)
		if expectedRest, _ := io.ReadAll(reader); len(body) > 16 || expected.Close || !bytes.Equal(body, expectedBody) || !bytes.Equal(rest, expectedRest) {
			t.Fatalf("body is %q and the rest %q; expected %q and %q", body, rest, expectedBody, expectedRest)
		}
	})
}
