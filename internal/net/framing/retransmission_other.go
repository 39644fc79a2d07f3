//go:build !linux

package framing

import "net"

// ShortenRetransmissionTimeout needs Linux.
func ShortenRetransmissionTimeout(net.Conn) {}

// CountSegments needs Linux.
func CountSegments(net.Conn) (sentCount, lostCount uint32) { return 0, 0 }
