package inbound

import (
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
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
func (l *polledListener) Accept() (net.Conn, error) {
	var descriptor int
	var remote syscall.Sockaddr
	var err error
	waitErr := l.socket.Read(func(listener uintptr) bool {
		for err = unix.EINTR; errors.Is(err, unix.EINTR) || errors.Is(err, unix.ECONNABORTED); {
			descriptor, remote, err = syscall.Accept4(int(listener), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	if waitErr != nil {
		return nil, errors.Join(net.ErrClosed, waitErr)
	}
	if err != nil {
		return nil, err
	}
	conn := &polledConn{descriptor: descriptor, idle: make(chan struct{}, 1), localAddress: l.address}
	conn.reading.ready, conn.writing.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	switch remote := remote.(type) {
	case *syscall.SockaddrInet4:
		conn.remoteAddress = net.TCPAddr{IP: remote.Addr[:], Port: remote.Port}
	case *syscall.SockaddrInet6:
		conn.remoteAddress = net.TCPAddr{IP: remote.Addr[:], Port: remote.Port}
	}
	return conn, nil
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
