package framing

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

// Constants of the stream protocol.
const (
	StreamPath     = "/stream"
	StreamProtocol = "tallyrod-stream/1"

	frameHeaderBytes = 15
	MaxRouteBytes    = 255
	ReadBufferBytes  = 32 << 10
	StatusOK         = 200

	// MaxMessageBytes is the upper limit of any request or response.
	MaxMessageBytes = 32 << 20
)

// UpgradeResponse starts a stream.
const UpgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + StreamProtocol + "\r\n\r\n"

// FrameKind is the first byte of a frame.
type FrameKind uint8

// Kinds of frames.
const (
	FrameRequest FrameKind = iota + 1
	FrameMessage
	FrameResponse
	frameHeartbeat
)

// FrameHeader precedes the route and the payload of a frame.
type FrameHeader struct {
	Kind         FrameKind
	CallID       uint64
	Argument     uint16 // route length or HTTP status, depending on kind
	PayloadBytes uint32
}

// Encode returns the header's bytes.
func (h FrameHeader) Encode() (encoded [frameHeaderBytes]byte) {
	encoded[0] = byte(h.Kind)
	binary.BigEndian.PutUint64(encoded[1:], h.CallID)
	binary.BigEndian.PutUint16(encoded[9:], h.Argument)
	binary.BigEndian.PutUint32(encoded[11:], h.PayloadBytes)
	return encoded
}

// ReadFrameHeader returns the header of the next frame that is not a heartbeat.
func ReadFrameHeader(reader *bufio.Reader) (FrameHeader, error) {
	for {
		encoded, err := reader.Peek(frameHeaderBytes)
		if err != nil {
			return FrameHeader{}, err
		}
		header := FrameHeader{
			Kind:         FrameKind(encoded[0]),
			CallID:       binary.BigEndian.Uint64(encoded[1:]),
			Argument:     binary.BigEndian.Uint16(encoded[9:]),
			PayloadBytes: binary.BigEndian.Uint32(encoded[11:]),
		}
		_, _ = reader.Discard(frameHeaderBytes) // cannot fail after Peek
		if header.PayloadBytes > MaxMessageBytes {
			return FrameHeader{}, fmt.Errorf("frame payload of %d bytes exceeds the limit of %d", header.PayloadBytes, MaxMessageBytes)
		}
		if header != (FrameHeader{Kind: frameHeartbeat}) {
			return header, nil
		}
	}
}

// IdleTimeoutReader fails a read when no byte arrives within timeout.
type IdleTimeoutReader struct {
	Conn    net.Conn
	Timeout time.Duration
}

func (r IdleTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.Conn.SetReadDeadline(time.Now().Add(r.Timeout)); err != nil {
		return 0, err
	}
	return r.Conn.Read(buffer)
}
