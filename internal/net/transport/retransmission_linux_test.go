package transport

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyANodeShortensItsRetransmissionTimeout(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1)})
	startServer(t, server)
	for _, key := range []*protocol.PrivateKey{nil, newTestKey(2)} {
		sockets := make(chan net.Conn, 1)
		client := newTestClient(t, server.Endpoint(), ClientOptions{Key: key, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := DialTCP(ctx, address)
			sockets <- socket
			return socket, err
		}})
		if _, err := callRoute(client, "/echo", nil); err != nil {
			t.Fatal(err)
		}
		socket := <-sockets
		if sentCount, _ := framing.CountSegments(socket); sentCount < 2 {
			t.Errorf("sentCount is %d; expected the handshake and the request", sentCount)
		}
		var micros int
		raw, err := socket.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(descriptor uintptr) {
			micros, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		})
		if err != nil {
			t.Skipf("the kernel lacks TCP_RTO_MIN_US: %v", err)
		}
		if isNode := key != nil; (micros == 20_000) != isNode {
			t.Errorf("the minimum timeout is %d µs, and isNode is %t", micros, isNode)
		}
	}
}
