package aggregator

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// removeDamagedFrames rewrites the file of epoch if intact frames follow a damaged one, because
// they may be acknowledged. It returns the count of the removed bytes, which is 0 for a torn tail alone.
func (a *archive) removeDamagedFrames(epoch uint64) (removedByteCount int64, err error) {
	validBytes, err := a.scanFile(epoch, func([]byte) error { return nil })
	if err != nil {
		return 0, err
	}
	file, err := os.Open(a.getFilePath(epoch))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	readFrom := func(offset int64) io.Reader { return io.NewSectionReader(file, offset, math.MaxInt64-offset) }
	if keptByteCount, _, err := copyIntactFrames(io.Discard, readFrom(max(1, validBytes))); err != nil || keptByteCount == 0 {
		return 0, err
	}
	err = durable.StreamFile(file.Name(), 0o600, func(repaired *os.File) (err error) {
		writer := bufio.NewWriter(repaired)
		_ = writer.WriteByte(protocol.FormatVersion) // Flush returns the error.
		_, removedByteCount, err = copyIntactFrames(writer, readFrom(1))
		return errors.Join(err, writer.Flush())
	})
	return removedByteCount, err
}

// copyIntactFrames tries every offset after a damaged frame, whose length cannot be trusted.
func copyIntactFrames(writer io.Writer, source io.Reader) (keptByteCount, skippedByteCount int64, err error) {
	for reader := bufio.NewReaderSize(source, 1<<20); ; {
		window, err := reader.Peek(frameHeaderBytes + maxAttestationBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, 0, err
		} else if len(window) == 0 {
			return keptByteCount, skippedByteCount, nil
		}
		frame := findIntactFrame(window)
		if _, err := writer.Write(frame); err != nil {
			return 0, 0, err
		}
		if keptByteCount += int64(len(frame)); frame == nil {
			skippedByteCount++
		}
		_, _ = reader.Discard(max(1, len(frame))) // The bytes are buffered.
	}
}

// findIntactFrame returns the frame at the start of window, or nil.
func findIntactFrame(window []byte) []byte {
	if len(window) < frameHeaderBytes || int64(binary.BigEndian.Uint32(window)) > int64(len(window)-frameHeaderBytes) {
		return nil
	}
	frame := window[:frameHeaderBytes+binary.BigEndian.Uint32(window)]
	encoded := frame[frameHeaderBytes:]
	if len(encoded) == 0 || crc32.Checksum(encoded, checksumTable) != binary.BigEndian.Uint32(window[4:]) || wire.Decode(encoded, new(protocol.Attestation)) != nil {
		return nil
	}
	return frame
}
