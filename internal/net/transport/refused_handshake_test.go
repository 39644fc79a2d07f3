package transport

import (
	"context"
	"net"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
)

// A busy node refuses a handshake by closing the socket. Without its ticket, the client's next handshake is a full one.
func TestRefusedHandshakeKeepsTheTicket(t *testing.T) {
	t.Parallel()
	server, tickets := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1)}), new(TicketCache)
	startServer(t, server)
	isResumed := func() bool {
		previousCount := server.Stats().Resumptions
		expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{SessionCache: tickets}))
		return server.Stats().Resumptions > previousCount
	}
	if isResumed() || !isResumed() {
		t.Fatalf("stats are %+v; expected a full handshake and a resumption", server.Stats())
	}
	refused := newTestClient(t, server.Endpoint(), ClientOptions{SessionCache: tickets, Dial: func(context.Context, string) (net.Conn, error) {
		local, remote := net.Pipe()
		return local, remote.Close()
	}})
	if _, err := callRoute(refused, "/echo", nil); err == nil {
		t.Fatal("a call on a closed socket succeeded")
	}
	refused.Close()
	if !isResumed() {
		t.Error("the handshake after a refusal is a full one; expected a resumption")
	}
}
