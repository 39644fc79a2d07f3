package inbound

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// deferAcceptSeconds is how long the kernel withholds a connection that has sent no ClientHello.
const deferAcceptSeconds = 1

// polledListener accepts connections that Go's poller does not know, which saves six system calls for each.
type polledListener struct {
	*os.File
	socket  syscall.RawConn
	address net.Addr
}

// newPublicListener replaces listener, which it closes.
func newPublicListener(listener *net.TCPListener, usesTLS bool) (deadlineListener, error) {
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return nil, err
	}
	socket, _ := file.SyscallConn() // fails only for a nil file
	controlErr := socket.Control(func(descriptor uintptr) {
		// Accepted sockets inherit the option.
		if err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1); err == nil && usesTLS {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferAcceptSeconds)
		}
	})
	if err = errors.Join(err, controlErr); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &polledListener{file, socket, listener.Addr()}, nil
}

func (l *polledListener) Addr() net.Addr { return l.address }

// Accept returns a *polledConn that no poller has yet.
func (l *polledListener) Accept() (conn net.Conn, err error) {
	waitErr := l.socket.Read(func(listener uintptr) bool {
		conn, err = l.acceptNonblocking(listener)
		return !errors.Is(err, unix.EAGAIN)
	})
	if waitErr != nil {
		return nil, errors.Join(net.ErrClosed, waitErr)
	}
	return conn, err
}

// acceptQueued returns nil unless a connection is in the accept queue. It may run during Accept.
func acceptQueued(listener net.Listener) (conn net.Conn) {
	if polled, isPolled := listener.(*polledListener); isPolled {
		// Accept gets the same errors.
		_ = polled.socket.Control(func(descriptor uintptr) { conn, _ = polled.acceptNonblocking(descriptor) })
	}
	return conn
}

// acceptNonblocking does not tell the scheduler, which could give the processor away and put the caller behind every runnable goroutine.
func (l *polledListener) acceptNonblocking(listener uintptr) (net.Conn, error) {
	var descriptor uintptr
	var remote unix.RawSockaddrInet6
	for errno := unix.EINTR; errno != 0; {
		size := uint32(unix.SizeofSockaddrInet6)
		descriptor, _, errno = syscall.RawSyscall6(unix.SYS_ACCEPT4, listener,
			uintptr(unsafe.Pointer(&remote)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if errno != 0 && errno != unix.EINTR && errno != unix.ECONNABORTED {
			return nil, errno
		}
	}
	conn := &polledConn{descriptor: int(descriptor), idle: make(chan struct{}, 1), localAddress: l.address}
	conn.reading.ready, conn.writing.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	conn.remoteAddress = net.TCPAddr{IP: remote.Addr[:], Port: int(binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&remote.Port))[:]))}
	if remote.Family == unix.AF_INET {
		conn.remoteAddress.IP = (*unix.RawSockaddrInet4)(unsafe.Pointer(&remote)).Addr[:]
	}
	return conn, nil
}

// refuseSocket closes a socket that no other goroutine has, likewise without the scheduler.
func refuseSocket(socket net.Conn) {
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOSE, uintptr(socket.(*polledConn).descriptor), 0, 0)
}

// peekSocket returns the bytes that socket has received, up to the size of buffer, and leaves them unread. No other goroutine has socket yet.
func peekSocket(socket net.Conn, buffer []byte) []byte {
	count, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(socket.(*polledConn).descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_PEEK, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}

// sendHintRefusal precedes the close of a socket whose ClientHello has hints and no answer. If it is lost, the client only dials again sooner.
func sendHintRefusal(socket net.Conn) {
	const recordAlert, levelFatal = 21, 2
	if polled, isPolled := socket.(*polledConn); isPolled {
		resetOnClose(socket)
		_, _ = polled.transfer(unix.SYS_SENDTO, []byte{recordAlert, 3, 3, 0, 2, levelFatal, framing.AlertHintRefused})
	}
}

// resetOnClose makes the close of socket cost one packet instead of four, unless the client has yet to acknowledge data.
func resetOnClose(socket net.Conn) {
	if polled, isPolled := socket.(*polledConn); isPolled {
		_ = polled.Control(func(descriptor uintptr) {
			if count, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ); err == nil && count == 0 {
				_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // An ordinary close follows a failure.
			}
		})
	}
}

// isHungUp reports whether the client of a public port has closed socket. The poller may not have seen that yet.
func isHungUp(socket net.Conn) bool {
	polled, isPolled := socket.(*polledConn)
	return isPolled && getTCPInfo(polled.Control).State != unix.BPF_TCP_ESTABLISHED
}

// hasHangUpEvent is isHungUp without a system call, as far as the poller has seen.
func hasHangUpEvent(socket net.Conn) bool {
	polled, isPolled := socket.(*polledConn)
	return isPolled && polled.hungUp.Load()
}

// getTCPInfo returns the zero value for a closed socket.
func getTCPInfo(controlSocket func(func(descriptor uintptr)) error) (info unix.TCPInfo) {
	_ = controlSocket(func(descriptor uintptr) {
		if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *result
		}
	})
	return info
}
