package inbound

import (
	"net"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestOldConnectionExpiresOnlyInALongAcceptQueue(t *testing.T) {
	t.Parallel()
	server := listenEcho(t, ServerOptions{})
	for range longAcceptQueue + 2 {
		client, err := net.Dial("tcp", server.Address())
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
	}
	acceptSocket := func() *polledConn {
		socket, err := server.listener.Accept()
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		return socket.(*polledConn)
	}
	first := acceptSocket()
	testutil.WaitUntil(t, time.Minute, "the first connection expires", func() bool { return server.hasExpiredInBacklog(first) })
	if acceptSocket(); server.hasExpiredInBacklog(first) {
		t.Errorf("a connection expires although only %d others wait", longAcceptQueue)
	}
}
