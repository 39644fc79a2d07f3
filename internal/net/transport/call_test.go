package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestConcurrentCallsReceiveTheirOwnResponses(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		server := listenLoopback(t, serverOptions)
		server.Handle("/async", 1<<20, func(call *inbound.Call) {
			go func() {
				buffer := bytes.Clone(call.Request)
				call.Respond(buffer)
				clear(buffer)
				call.Respond([]byte("second response"))
				call.Fail(errors.New("late failure"))
			}()
		})
		startServer(t, server)
		clientOptions.MaxConnections = 3
		client := newTestClient(t, server.Endpoint(), clientOptions)
		var callers sync.WaitGroup
		for index := range byte(32) {
			callers.Go(func() {
				source := rand.NewChaCha8([32]byte{index})
				random := rand.New(source)
				for range 30 {
					request := make([]byte, random.IntN(1<<random.IntN(19)))
					_, _ = source.Read(request)
					if response, err := callRoute(client, "/async", request); err != nil || !bytes.Equal(response, request) {
						t.Errorf("request of %d bytes returned %d bytes, %v", len(request), len(response), err)
					}
				}
			})
		}
		callers.Wait()
		if count := server.Stats().Connections; count > 3 {
			t.Errorf("%d connections, expected at most 3", count)
		}
		waitUntilDrained(t, server)
	})
}

func TestSizeLimits(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		server := listenLoopback(t, serverOptions)
		server.Handle("/small", 100, echoRequest)
		startServer(t, server)
		client := newTestClient(t, server.Endpoint(), clientOptions)
		largest := bytes.Repeat([]byte("0123456789abcdef"), 17<<20/16)
		if response, err := callRoute(client, "/echo", largest); err != nil || !bytes.Equal(response, largest) {
			t.Fatalf("largest request returned %d bytes, %v", len(response), err)
		}
		for _, size := range []int{101, 100_000, len(largest)} {
			expectCode(t, client, "/small", largest[:size], protocol.CodeTooLarge)
			expectEcho(t, client)
		}
		clientOptions.MaxResponseBytes = 1000
		limited := newTestClient(t, server.Endpoint(), clientOptions)
		expectCode(t, limited, "/echo", largest[:1001], protocol.CodeTooLarge)
		expectEcho(t, limited)
		waitUntilDrained(t, server)
	})
}

func TestErrorsKeepCodeAndMessage(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		server := listenLoopback(t, serverOptions)
		server.Handle("/pruned", 0, func(call *inbound.Call) {
			call.Fail(fmt.Errorf("entry 7: %w", protocol.Errorf(protocol.CodePruned, "pruned")))
		})
		server.Handle("/internal", 0, func(call *inbound.Call) { call.Fail(errors.New("disk failure")) })
		startServer(t, server)
		client := newTestClient(t, server.Endpoint(), clientOptions)
		if _, err := callRoute(client, "/pruned", nil); !protocol.HasCode(err, protocol.CodePruned) || err.Error() != "entry 7: pruned" {
			t.Errorf("/pruned returned %#v", err)
		}
		expectCode(t, client, "/internal", nil, protocol.CodeInternal)
		expectCode(t, client, "/missing", []byte("body"), protocol.CodeNotFound)
		expectCode(t, client, "/a\r\nHeader: b", nil, protocol.CodeInvalid)
		expectEcho(t, client)
	})
}

func TestCancelledCallDoesNotAffectTheNext(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		server := listenLoopback(t, serverOptions)
		ctx, cancel := context.WithCancel(t.Context())
		held := make(chan *inbound.Call, 1)
		server.Handle("/hold", 0, func(call *inbound.Call) { held <- call; cancel() })
		startServer(t, server)
		clientOptions.MaxConnections = 1
		client := newTestClient(t, server.Endpoint(), clientOptions)
		if _, err := client.Call(ctx, "/hold", nil); !errors.Is(err, context.Canceled) {
			t.Fatalf("cancelled call returned %v", err)
		}
		(<-held).Respond([]byte("late"))
		expectEcho(t, client)
		waitUntilDrained(t, server)
	})
}

func TestOverloadIsRefusedAndRecovers(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		serverOptions.MaxCalls, serverOptions.MaxRequestBytes = 2, 1000
		server := listenLoopback(t, serverOptions)
		held := make(chan *inbound.Call, 2)
		server.Handle("/hold", 1000, func(call *inbound.Call) { held <- call })
		startServer(t, server)
		client := newTestClient(t, server.Endpoint(), clientOptions)
		var callers sync.WaitGroup
		startHeldCall := func(size int) *inbound.Call {
			callers.Go(func() {
				if _, err := callRoute(client, "/hold", make([]byte, size)); err != nil {
					t.Error(err)
				}
			})
			return <-held
		}
		first := startHeldCall(900)
		expectCode(t, client, "/echo", make([]byte, 101), protocol.CodeOverloaded)
		expectEcho(t, client)
		second := startHeldCall(0)
		expectCode(t, client, "/echo", nil, protocol.CodeOverloaded)
		first.Respond(nil)
		second.Respond(nil)
		callers.Wait()
		expectEcho(t, client)
		waitUntilDrained(t, server)
	})
}

func TestShutdownFailsCallsAndClientReconnects(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		server := listenLoopback(t, serverOptions)
		var started, returned atomic.Bool
		server.Handle("/poll", 0, inbound.Blocking(func(ctx context.Context, _ []byte) ([]byte, error) {
			defer returned.Store(true)
			started.Store(true)
			<-ctx.Done()
			return nil, ctx.Err()
		}))
		stop := startServer(t, server)
		client := newTestClient(t, server.Endpoint(), clientOptions)
		result := make(chan error)
		go func() { _, err := callRoute(client, "/poll", nil); result <- err }()
		waitUntil(t, "the handler runs", started.Load)
		stop()
		if !returned.Load() {
			t.Error("Serve returned before the blocking handler")
		}
		if err := <-result; !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Errorf("interrupted call returned %v", err)
		}
		startServer(t, listenAt(t, server.Address(), serverOptions))
		waitUntil(t, "the client reconnects", func() bool { _, err := callRoute(client, "/echo", nil); return err == nil })
		client.Close()
		waitUntil(t, "calls fail after Close", func() bool { _, err := callRoute(client, "/echo", nil); return err != nil })
	})
}
