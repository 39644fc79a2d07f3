package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// The blocks lie below the ephemeral ranges of Linux (32768), macOS (49152) and
// gVisor (16000), so no outgoing connection takes the port of a killed node.
const (
	firstBlockPort = 10100
	portsPerBlock  = 530 // enough for 100 validators, 32 servers and 32 aggregators
	portBlockCount = 11
	// maxBlockAttempts makes it unlikely that a free block is missed on a shared address.
	maxBlockAttempts = 10 * portBlockCount
)

// portBlock is a range of ports on a loopback address. The supervisor binds
// the first port for as long as it runs, which keeps other clusters out of the
// block even while its nodes are down.
type portBlock struct {
	host      string
	firstPort uint16
	guard     net.Listener
}

func reservePortBlock(host string, firstPort uint16) (*portBlock, error) {
	guard, err := listenTCP(host, firstPort)
	if err != nil {
		return nil, err
	}
	return &portBlock{host: host, firstPort: firstPort, guard: guard}, nil
}

// reserveFreePortBlock returns a random block in which no port is bound.
func reserveFreePortBlock() (block *portBlock, err error) {
	for range maxBlockAttempts {
		if block, err = reservePortBlock(chooseLoopbackHost(), uint16(firstBlockPort+portsPerBlock*rand.IntN(portBlockCount))); err != nil {
			continue
		}
		if err = block.checkFree(); err == nil {
			return block, nil
		}
		block.release()
	}
	return nil, fmt.Errorf("no free block of %d loopback ports: %w", portsPerBlock, err)
}

func (b *portBlock) checkFree() error {
	for port := b.getFirstNodePort(); port < b.firstPort+portsPerBlock; port++ {
		listener, err := listenTCP(b.host, port)
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}

func (b *portBlock) getFirstNodePort() uint16 { return b.firstPort + 1 }

func (b *portBlock) release() { _ = b.guard.Close() }

func listenTCP(host string, port uint16) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(int(port))))
}
