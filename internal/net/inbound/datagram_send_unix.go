//go:build unix

package inbound

import "syscall"

// sendDatagram never blocks, and an error is a lost datagram. A write of the UDPConn would serialize all senders on one lock.
func (s *datagramSocket) sendDatagram(encoded []byte, destination datagramSource) {
	ip, port := destination.address.Addr(), int(destination.address.Port())
	var address syscall.Sockaddr = &syscall.SockaddrInet6{Addr: ip.As16(), Port: port}
	if ip.Is4() {
		address = &syscall.SockaddrInet4{Addr: ip.As4(), Port: port}
	}
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = syscall.Sendmsg(int(descriptor), encoded, destination.replyControl, address, 0)
	})
}
