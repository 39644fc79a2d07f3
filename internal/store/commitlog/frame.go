package commitlog

import (
	"encoding/binary"
	"hash/crc32"
)

// HeaderBytes precede the body of a frame: the body's length (8 bytes), the synced end of the log at the time of
// writing (8), the body's CRC-32C (4), and the CRC-32C of those fields with the frame's position as its initial value (4).
const HeaderBytes = 24

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func computeHeaderChecksum(frame []byte, position uint64) uint32 {
	return crc32.Update(uint32(position), castagnoli, frame[:HeaderBytes-crc32.Size])
}

func encodeHeader(frame []byte, position, syncedEnd uint64) {
	binary.BigEndian.PutUint64(frame, uint64(len(frame)-HeaderBytes))
	binary.BigEndian.PutUint64(frame[8:], syncedEnd)
	binary.BigEndian.PutUint32(frame[16:], ComputeChecksum(frame[HeaderBytes:]))
	binary.BigEndian.PutUint32(frame[20:], computeHeaderChecksum(frame, position))
}

// decodedFrame has a valid header.
type decodedFrame struct {
	body        []byte
	syncedEnd   uint64
	isBodyValid bool
}

// decodeFrame reads the frame at the start of data, which is at position. It returns false if the header is invalid or the body is truncated.
func decodeFrame(data []byte, position uint64) (decodedFrame, bool) {
	if len(data) < HeaderBytes {
		return decodedFrame{}, false
	}
	length := binary.BigEndian.Uint64(data)
	if length == 0 || length > uint64(len(data)-HeaderBytes) || binary.BigEndian.Uint32(data[20:]) != computeHeaderChecksum(data, position) {
		return decodedFrame{}, false
	}
	body := data[HeaderBytes:][:length]
	return decodedFrame{body, binary.BigEndian.Uint64(data[8:]), binary.BigEndian.Uint32(data[16:]) == ComputeChecksum(body)}, true
}
