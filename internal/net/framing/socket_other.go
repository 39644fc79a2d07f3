//go:build !linux

package framing

import "net"

// writeAvailable leaves all data to the connection's writer.
func writeAvailable(net.Conn, []byte) (int, error) { return 0, nil }
