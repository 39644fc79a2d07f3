package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestAbandonedHandshakeResetsItsConnection(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client := newTestClient(t, protocol.Endpoint{URL: "https://" + listener.Addr().String()}, ClientOptions{PrefersOneConnection: true, HasDialBudget: true})
	ctx, cancel := context.WithCancelCause(t.Context())
	go func() { _, _ = client.Call(ctx, protocol.RouteRead, nil) }()
	conn, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
	cancel(ErrSuperseded)
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v; expected a reset", err)
	}
}
