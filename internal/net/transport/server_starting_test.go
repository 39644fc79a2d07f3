package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestStartingServerRefusesConnectionsAndThenServes(t *testing.T) {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	server.Handle("/empty", 0, func(call *inbound.Call) { call.Respond(nil) })
	stop := server.RefuseConnections()
	socket, err := net.Dial("tcp", server.Address())
	testutil.RequireNoError(t, err)
	defer socket.Close()
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
	if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read has error %v; expected EOF", err)
	}
	stop()
	testutil.RunInBackground(t.Context(), t, server.Serve)
	client, err := NewClient(server.Endpoint(), ClientOptions{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	_, err = client.Call(t.Context(), "/empty", nil)
	testutil.RequireNoError(t, err)
}
