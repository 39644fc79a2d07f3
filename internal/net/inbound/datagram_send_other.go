//go:build !unix

package inbound

func (s *datagramSocket) sendDatagram(encoded []byte, destination datagramSource) {
	_, _ = s.WriteToUDPAddrPort(encoded, destination.address) // An error is a lost datagram.
}
