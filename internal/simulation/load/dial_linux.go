package load

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
)

// dialAsClient gives each client its own loopback source address. From a single one, connect
// searches thousands of ports once half of the ephemeral range is in use for one destination.
func dialAsClient(ctx context.Context, address string, id history.ClientID) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil || !remote.Addr().Is4() || !remote.Addr().IsLoopback() {
		return transport.DialTCP(ctx, address)
	}
	dialer := net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1+byte(id>>16)%254, byte(id>>8), byte(id))}, Control: deferPortSelection}
	return dialer.DialContext(ctx, "tcp", address)
}

func deferPortSelection(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlErr, err)
}
