package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

const (
	streamPath     = "/stream"
	streamProtocol = "tallyrod-stream/1"

	frameHeaderBytes = 15
	maxRouteBytes    = 255
	readBufferBytes  = 32 << 10
	statusOK         = 200

	// MaxMessageBytes is the upper limit of any request or response.
	MaxMessageBytes = 32 << 20
)

type frameKind uint8

const (
	frameRequest frameKind = iota + 1
	frameMessage
	frameResponse
	frameHeartbeat
)

type frameHeader struct {
	kind         frameKind
	callID       uint64
	argument     uint16 // route length or HTTP status, depending on kind
	payloadBytes uint32
}

func (h frameHeader) encode() (encoded [frameHeaderBytes]byte) {
	encoded[0] = byte(h.kind)
	binary.BigEndian.PutUint64(encoded[1:], h.callID)
	binary.BigEndian.PutUint16(encoded[9:], h.argument)
	binary.BigEndian.PutUint32(encoded[11:], h.payloadBytes)
	return encoded
}

// readFrameHeader returns the header of the next frame that is not a heartbeat.
func readFrameHeader(reader *bufio.Reader) (frameHeader, error) {
	for {
		encoded, err := reader.Peek(frameHeaderBytes)
		if err != nil {
			return frameHeader{}, err
		}
		header := frameHeader{
			kind:         frameKind(encoded[0]),
			callID:       binary.BigEndian.Uint64(encoded[1:]),
			argument:     binary.BigEndian.Uint16(encoded[9:]),
			payloadBytes: binary.BigEndian.Uint32(encoded[11:]),
		}
		_, _ = reader.Discard(frameHeaderBytes) // cannot fail after Peek
		if header.payloadBytes > MaxMessageBytes {
			return frameHeader{}, fmt.Errorf("frame payload of %d bytes exceeds the limit of %d", header.payloadBytes, MaxMessageBytes)
		}
		if header != (frameHeader{kind: frameHeartbeat}) {
			return header, nil
		}
	}
}

// idleTimeoutReader fails a read when no byte arrives within timeout.
type idleTimeoutReader struct {
	conn    net.Conn
	timeout time.Duration
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	return r.conn.Read(buffer)
}
