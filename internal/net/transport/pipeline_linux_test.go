package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

// startHoldingServer returns a connected client, and the calls of RouteRead for the test to answer.
func startHoldingServer(t *testing.T) (*inbound.Server, *Client, <-chan *inbound.Call) {
	server, calls := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1)}), make(chan *inbound.Call, 16)
	server.Handle(protocol.RouteRead, 16, func(call *inbound.Call) { calls <- call })
	startServer(t, server)
	client := newTestClient(t, server.Endpoint(), ClientOptions{PrefersOneConnection: true})
	expectEcho(t, client)
	return server, client, calls
}

// disableRecall keeps a busy machine from sending pipelined calls again.
func disableRecall(client *Client) {
	pool := client.pool.(*httpPool)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.dialDuration = time.Hour
}

func expectResponse(t *testing.T, client *Client, request, expected []byte) {
	if response, err := callRoute(client, protocol.RouteRead, request); err != nil || !bytes.Equal(response, expected) {
		t.Errorf("request %q returned %.20q, %v", request, response, err)
	}
}

func TestPipelinedCallsRunAtOnceOnOneConnection(t *testing.T) {
	t.Parallel()
	server, client, calls := startHoldingServer(t)
	disableRecall(client)
	var callers sync.WaitGroup
	var held []*inbound.Call
	for index := range byte(1 + maxQueuedCalls) {
		callers.Go(func() { expectResponse(t, client, []byte{index}, []byte{index}) })
		held = append(held, <-calls)
	}
	for _, call := range slices.Backward(held) {
		echoRequest(call)
	}
	callers.Wait()
	if waitUntilDrained(t, server); server.Stats().Handshakes != 1 {
		t.Errorf("stats are %+v; expected one handshake", server.Stats())
	}
}

func TestPipelinedCallPassesAStalledOrLargeResponse(t *testing.T) {
	t.Parallel()
	for _, isLarge := range []bool{false, true} {
		server, client, calls := startHoldingServer(t)
		var callers sync.WaitGroup
		response := make([]byte, 4*maxBlockingBytes)
		callers.Go(func() { expectResponse(t, client, []byte("first"), response) })
		first := <-calls
		if isLarge {
			disableRecall(client)
		}
		callers.Go(func() { expectResponse(t, client, []byte("second"), []byte("second")) })
		pipelined := <-calls
		if isLarge {
			first.Respond(response)
		}
		repeated := <-calls
		if pipelined.GetConnectionID() != first.GetConnectionID() || repeated.GetConnectionID() == first.GetConnectionID() {
			t.Errorf("isLarge %t: expected the second call on the first connection, and then on another", isLarge)
		}
		echoRequest(repeated)
		first.Respond(response)
		callers.Wait()
		pipelined.Respond([]byte("discarded"))
		expectEcho(t, client)
		waitUntilDrained(t, server)
	}
}

func TestPipelinedCallsReceiveTheirOwnResponses(t *testing.T) {
	runWithHTTPServerRoutes(t, inbound.ServerOptions{}, func(server *inbound.Server) {
		server.Handle(protocol.RouteRead, 64, func(call *inbound.Call) {
			time.AfterFunc(time.Duration(call.Request[0])*4*time.Microsecond, func() {
				if call.Request[1] == 0 {
					call.Fail(protocol.Errorf(protocol.CodeConflict, "refused"))
				}
				call.Respond(bytes.Repeat(call.Request, 1<<call.Request[1]))
			})
		})
	}, func(t *testing.T, server *inbound.Server) {
		client := newTestClient(t, server.Endpoint(), ClientOptions{PrefersOneConnection: true, MaxConnections: 1})
		var callers sync.WaitGroup
		for seed := range uint64(6) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for index := range 60 {
					request := fmt.Append([]byte{byte(random.Uint32()), byte(random.IntN(16))}, seed, index)
					timeout := [...]time.Duration{time.Millisecond, testTimeout, testTimeout, testTimeout}[random.IntN(4)]
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					response, err := client.Call(ctx, protocol.RouteRead, request)
					cancel()
					switch {
					case timeout != testTimeout && errors.Is(err, context.DeadlineExceeded):
					case request[1] == 0 && protocol.HasCode(err, protocol.CodeConflict):
					case err != nil || !bytes.Equal(response, bytes.Repeat(request, 1<<request[1])):
						t.Errorf("request %q returned %.20q, %v", request, response, err)
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestCanceledCallShiftsNoPipelinedResponseWithoutTLS(t *testing.T) {
	t.Parallel()
	server := listenLoopback(t, inbound.ServerOptions{})
	server.Handle(protocol.RouteRead, 16, echoRequest)
	startServer(t, server)
	client := newTestClient(t, server.Endpoint(), ClientOptions{PrefersOneConnection: true, MaxConnections: 1})
	var callers sync.WaitGroup
	for caller := range uint64(4) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(1, caller))
			for index := 0; index < 2000 && !t.Failed(); index++ {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(300))*time.Microsecond)
				request := fmt.Sprint(caller, index)
				if response, err := client.Call(ctx, protocol.RouteRead, []byte(request)); err == nil && string(response) != request {
					t.Errorf("request %q has response %q", request, response)
				}
				cancel()
			}
		})
	}
	callers.Wait()
}
