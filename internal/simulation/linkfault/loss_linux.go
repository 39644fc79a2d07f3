package linkfault

import (
	"errors"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// randomOffset is SKF_AD_OFF + SKF_AD_RANDOM, from which a socket filter loads a random number.
const randomOffset = 1<<32 - 0x1000 + 56

// dropInboundPackets discards packets before TCP sees them, so that their sender retransmits.
func dropInboundPackets(socket *net.TCPConn, percent uint32) error {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: 100},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: percent, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	return errors.Join(controlErr, err)
}
