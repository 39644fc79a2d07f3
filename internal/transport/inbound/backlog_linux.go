package inbound

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel's accept queue is in arrival order. While it has over longAcceptQueue
// connections, those that have spent acceptQueueTimeout in it are closed unread.
const (
	longAcceptQueue    = 100
	acceptQueueTimeout = time.Second
)

// hasExpiredInBacklog reports whether the server should close socket, which it has just accepted.
func (s *Server) hasExpiredInBacklog(socket *net.TCPConn) bool {
	// Unacked of a listening socket is the length of its accept queue.
	return time.Duration(getTCPInfo(socket).Last_data_recv)*time.Millisecond > acceptQueueTimeout && getTCPInfo(s.listener.(*net.TCPListener)).Unacked > longAcceptQueue
}

// getTCPInfo returns the zero value for a closed socket.
func getTCPInfo(socket syscall.Conn) (info unix.TCPInfo) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *result
			}
		})
	}
	return info
}
