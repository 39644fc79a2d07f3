package transport

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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
	var err error
	if !isResumed() {
		err = errors.New("the handshake after a refusal is a full one; expected a resumption")
	}
	testutil.ExpectFailure(t, err)
}
