package framing

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces the kernel's 200 ms, which is longer than an election takes.
const minRetransmissionTimeout = 20 * time.Millisecond

// ShortenRetransmissionTimeout is for both ends of a connection between two nodes. A kernel before 6.15 keeps its default.
func ShortenRetransmissionTimeout(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	})
}

// CountSegments returns how many data segments socket has sent, and how many of those replaced a lost one.
func CountSegments(socket net.Conn) (sentCount, lostCount uint32) {
	controlSocket(socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sentCount, lostCount = info.Data_segs_out, info.Total_retrans-info.Dsack_dups
		}
	})
	return sentCount, lostCount
}

type descriptorController interface {
	Control(func(descriptor uintptr)) error
}

// controlSocket does nothing if socket is closed or has no descriptor.
func controlSocket(socket net.Conn, control func(descriptor int)) {
	controller, _ := socket.(descriptorController)
	if conn, isStandard := socket.(syscall.Conn); isStandard {
		controller, _ = conn.SyscallConn()
	}
	if controller != nil {
		_ = controller.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}
