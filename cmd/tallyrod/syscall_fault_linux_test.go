package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A test fails a child's system calls through seccomp_unotify(2), which needs Linux 5.19 and no privilege.

const (
	// interceptVariable makes the test binary send a listener for its interceptedCalls over the socket interceptDescriptor.
	interceptVariable   = "TALLYROD_TEST_INTERCEPT"
	interceptDescriptor = 3
)

var interceptedCalls = map[uint32]string{
	unix.SYS_WRITE: "write", unix.SYS_PWRITE64: "pwrite", unix.SYS_FSYNC: "fsync", unix.SYS_FDATASYNC: "fdatasync",
	unix.SYS_FTRUNCATE: "ftruncate", unix.SYS_RENAMEAT: "rename", unix.SYS_MKDIRAT: "mkdir",
}

// seccompNotification is struct seccomp_notif.
type seccompNotification struct {
	id                  uint64
	threadID, _, number uint32
	_                   [3]uint32
	arguments           [6]uint64
}

// seccompResponse is struct seccomp_notif_resp.
type seccompResponse struct {
	id, _         uint64
	negativeErrno int32
	flags         uint32
}

func init() {
	if os.Getenv(interceptVariable) != "" {
		if err := installSeccompFilter(); err != nil {
			log.Panicf("install the seccomp filter: %v", err)
		}
	}
}

func installSeccompFilter() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for number := range interceptedCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: number, Jf: 1}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return errno
	}
	return errors.Join(unix.Sendmsg(interceptDescriptor, nil, unix.UnixRights(int(listener)), nil, 0), unix.Close(int(listener)))
}

// startIntercepted starts command. Each of its interceptedCalls fails with EIO if shouldFail returns true.
func startIntercepted(command *exec.Cmd, shouldFail func(call, path string) bool) error {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(sockets[0])
	command.Env, command.ExtraFiles = append(command.Environ(), interceptVariable+"=1"), []*os.File{os.NewFile(uintptr(sockets[1]), "")}
	if err := errors.Join(command.Start(), command.ExtraFiles[0].Close()); err != nil {
		return err
	}
	control := make([]byte, unix.CmsgSpace(4))
	if _, _, _, _, err := unix.Recvmsg(sockets[0], nil, control, unix.MSG_CMSG_CLOEXEC); err != nil {
		return err
	}
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		return fmt.Errorf("the process sent no seccomp listener: %w", err)
	}
	listeners, err := unix.ParseUnixRights(&messages[0])
	if err == nil {
		go answerNotifications(listeners[0], shouldFail)
	}
	return err
}

// answerNotifications returns when the process has ended.
func answerNotifications(listener int, shouldFail func(call, path string) bool) {
	defer unix.Close(listener)
	for events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}; events[0].Revents&unix.POLLHUP == 0; {
		if _, err := unix.Poll(events, -1); err != nil || events[0].Revents&unix.POLLIN == 0 {
			continue
		}
		var notification seccompNotification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification))); errno != 0 {
			continue // A signal has interrupted the call, which the process repeats.
		}
		response := seccompResponse{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if shouldFail(interceptedCalls[notification.number], notification.readPath()) {
			response.negativeErrno, response.flags = -int32(unix.EIO), 0
		}
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response))) // It fails if the process has ended.
	}
}

// readPath returns the path that the call changes, which is the new one for a rename.
func (n *seccompNotification) readPath() string {
	address, hasPath := map[uint32]uint64{unix.SYS_MKDIRAT: n.arguments[1], unix.SYS_RENAMEAT: n.arguments[3]}[n.number]
	if !hasPath {
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.threadID, n.arguments[0]))
		return path
	}
	path := make([]byte, unix.PathMax)
	if memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", n.threadID)); err == nil {
		defer memory.Close()
		_, _ = memory.ReadAt(path, int64(address)) // The read may end at an unmapped page.
	}
	return filepath.Clean(unix.ByteSliceToString(path))
}
