package transport

import (
	"bufio"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// It is not parallel, because it holds 64 MiB.
func TestSlowDownloadsOfOneValueBlockNoReadAbove512KiB(t *testing.T) {
	const budget, downloadBytes, readBytes = 64 << 20, 16 << 20, 600 << 10
	server, value := listenLoopback(t, inbound.ServerOptions{MaxResponseBytes: budget, IOTimeout: time.Hour}), make([]byte, downloadBytes)
	server.Handle("/large", 0, func(call *inbound.Call) { call.Respond(value) })
	server.Handle("/read", 0, func(call *inbound.Call) { call.Respond(value[:readBytes]) })
	startServer(t, server)
	client := newTestClient(t, server.Endpoint(), ClientOptions{})
	_, err := callRoute(client, "/read", nil)
	testutil.RequireNoError(t, err)
	for range budget/downloadBytes + 1 {
		_, err := bufio.NewReader(sendRaw(t, server, largeRequest)).ReadString('\n') // The status line follows the admission.
		testutil.RequireNoError(t, err)
	}
	if _, err = callRoute(client, "/read", nil); err != nil && !protocol.HasCode(err, protocol.CodeOverloaded) {
		t.Fatalf("the read returned %v; expected a response or CodeOverloaded", err)
	}
	testutil.ExpectFailure(t, err)
}
