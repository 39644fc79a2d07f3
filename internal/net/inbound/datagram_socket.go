package inbound

import (
	"context"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/tallyrod/tallyrod/internal/net/datagram"
)

// datagramBufferBytes covers a scheduling delay of the reader. Linux limits it to net.core.rmem_max.
const datagramBufferBytes = 8 << 20

// datagramSocket answers from the address that a request was sent to. On a host
// with several, the kernel may select another, whose datagrams the client would drop.
type datagramSocket struct {
	*net.UDPConn
	raw     syscall.RawConn
	payload [datagram.MaxDatagramBytes + 1]byte
	control [128]byte
	// lastControl is the control message of the latest request, and lastReplyControl the one that answers it.
	lastControl      string
	lastReplyControl []byte
}

// datagramSource is where a response goes, and the control message that selects its source address.
type datagramSource struct {
	address      netip.AddrPort
	replyControl []byte
}

func listenUDP(address string) (*datagramSocket, error) {
	socket, err := new(net.ListenConfig).ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	conn := socket.(*net.UDPConn)
	// The socket works without any of these, and only the option of its own address family applies.
	_ = conn.SetReadBuffer(datagramBufferBytes)
	_ = conn.SetWriteBuffer(datagramBufferBytes)
	if conn.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
		_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	}
	raw, err := conn.SyscallConn()
	return &datagramSocket{UDPConn: conn, raw: raw}, err
}

// receiveDatagram must not be called concurrently. encoded is valid until the next call.
func (s *datagramSocket) receiveDatagram() (encoded []byte, source datagramSource, err error) {
	byteCount, controlBytes, _, address, err := s.ReadMsgUDPAddrPort(s.payload[:], s.control[:])
	if err != nil {
		return nil, source, err
	}
	if control := s.control[:controlBytes]; string(control) != s.lastControl {
		s.lastControl, s.lastReplyControl = string(control), makeReplyControl(control)
	}
	return s.payload[:byteCount], datagramSource{address, s.lastReplyControl}, nil
}

func makeReplyControl(control []byte) []byte {
	if message := new(ipv4.ControlMessage); message.Parse(control) == nil && message.Dst != nil {
		return (&ipv4.ControlMessage{Src: message.Dst}).Marshal()
	}
	if message := new(ipv6.ControlMessage); message.Parse(control) == nil && message.Dst != nil {
		return (&ipv6.ControlMessage{Src: message.Dst}).Marshal()
	}
	return nil
}
