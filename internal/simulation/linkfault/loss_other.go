//go:build !linux

package linkfault

import (
	"errors"
	"fmt"
	"net"
)

func dropInboundPackets(*net.TCPConn, uint32) error {
	return fmt.Errorf("packet loss needs socket filters, which only Linux has: %w", errors.ErrUnsupported)
}
