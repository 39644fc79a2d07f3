package framing

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeAvailable writes what the buffer of socket, which is in Go's poller, has room for.
// It leaves an error to the next blocking write.
func writeAvailable(socket net.Conn, data []byte) (count int, _ error) {
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { count, _ = TransferNonblocking(unix.SYS_SENDTO, descriptor, data) })
	}
	return count, nil
}

// TransferNonblocking makes one system call. It cannot block, so the scheduler need not know about it.
func TransferNonblocking(operation, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall6(operation, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
