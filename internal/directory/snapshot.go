package directory

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A snapshot stream is a sequence of frames: a type byte, a 4-byte key length, a
// 4-byte value length, the key and the value. The state, which starts with the
// storage version, comes first.
const (
	frameState    = 's'
	framePair     = 'p' // a database key without its keyspace, and its value
	frameBlob     = 'b' // no key
	frameShared   = 'h' // no key; the location of a SharedBlobStore that holds a blob
	frameChecksum = 'c' // the last frame: the SHA-256 of the frames before it

	frameHeaderBytes  = 9
	maxFrameKeyBytes  = blobReferenceBytes
	streamBufferBytes = 256 << 10
)

// Snapshot is the whole content of a store at one moment.
type Snapshot struct {
	store     *Store
	state     *state
	pebble    *pebble.Snapshot
	closeOnce sync.Once
}

// NewSnapshot returns at once; later changes do not affect the snapshot. Close it before closing the store.
func (s *Store) NewSnapshot() (snapshot *Snapshot, err error) {
	err = s.runWriter(func(current *generation) error {
		if err := s.database.acquire(); err != nil {
			return err
		}
		s.snapshotCount++
		snapshot = &Snapshot{store: s, state: current.state.Load(), pebble: s.database.pebble.NewSnapshot()}
		return nil
	})
	return snapshot, err
}

// GetStatus returns the status that Import restores.
func (n *Snapshot) GetStatus() Status { return n.state.Status }

// Close releases the snapshot. It is idempotent.
func (n *Snapshot) Close() (err error) {
	n.closeOnce.Do(func() {
		err = n.pebble.Close()
		n.store.database.release()
		n.store.writerMutex.Lock()
		defer n.store.writerMutex.Unlock()
		n.store.snapshotCount--
	})
	return err
}

// Export writes the snapshot, with its blobs, as the stream that Import reads.
func (n *Snapshot) Export(destination io.Writer) error {
	checksum := sha256.New()
	output := bufio.NewWriterSize(io.MultiWriter(destination, checksum), streamBufferBytes)
	if err := writeFrame(output, frameState, nil, wire.Encode(n.state)); err != nil {
		return err
	}
	var lastBlob protocol.Hash
	begin, end := n.state.keyspace.getBounds()
	err := scanReader(n.pebble, begin, end, func(key, value []byte) error {
		if len(key) == blobReferenceBytes && key[1] == kindBlobReference && blobReference(key).getValueHash() != lastBlob {
			lastBlob = blobReference(key).getValueHash()
			if err := n.exportBlob(output, lastBlob); err != nil {
				return err
			}
		}
		return writeFrame(output, framePair, key[1:], value)
	})
	if err := errors.Join(err, output.Flush()); err != nil {
		return err
	}
	return errors.Join(writeFrame(output, frameChecksum, nil, checksum.Sum(nil)), output.Flush())
}

func (n *Snapshot) exportBlob(output *bufio.Writer, hash protocol.Hash) error {
	if shared, isShared := n.store.blobs.(SharedBlobStore); isShared {
		if _, err := shared.GetLocal(hash); errors.Is(err, fs.ErrNotExist) {
			return writeFrame(output, frameShared, nil, []byte(shared.GetLocation()))
		}
	}
	blob, err := n.store.loadValue(&protocol.Write{ValueHash: hash}, storedValue{length: protocol.MaxValueBytes})
	if err != nil {
		return err
	}
	return writeFrame(output, frameBlob, nil, blob)
}

// writeFrame checks only the last write, because a bufio.Writer repeats its first error.
func writeFrame(output *bufio.Writer, frameType byte, key, value []byte) error {
	header := binary.BigEndian.AppendUint32(append(output.AvailableBuffer(), frameType), uint32(len(key)))
	_, _ = output.Write(append(binary.BigEndian.AppendUint32(header, uint32(len(value))), key...))
	_, err := output.Write(value)
	return err
}

type frameReader struct {
	input    io.Reader
	checksum hash.Hash
	buffer   []byte
}

// readFrame returns the next frame, valid until the next call. It verifies a checksum frame.
func (r *frameReader) readFrame() (frameType byte, key, value []byte, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r.input, header[:]); err != nil {
		return 0, nil, nil, fmt.Errorf("read snapshot frame: %w", err)
	}
	keyBytes, valueBytes := binary.BigEndian.Uint32(header[1:]), binary.BigEndian.Uint32(header[5:])
	if keyBytes > maxFrameKeyBytes || valueBytes > protocol.MaxValueBytes {
		return 0, nil, nil, wrongData(fmt.Errorf("snapshot frame has a key of %d bytes and a value of %d bytes", keyBytes, valueBytes))
	}
	r.buffer = slices.Grow(r.buffer[:0], int(keyBytes+valueBytes))[:keyBytes+valueBytes]
	if _, err := io.ReadFull(r.input, r.buffer); err != nil {
		return 0, nil, nil, fmt.Errorf("read snapshot frame: %w", err)
	}
	if header[0] == frameChecksum && !slices.Equal(r.buffer, r.checksum.Sum(nil)) {
		return 0, nil, nil, wrongData(errors.New("snapshot does not match its checksum"))
	}
	r.checksum.Write(header[:])
	r.checksum.Write(r.buffer)
	return header[0], r.buffer[:keyBytes], r.buffer[keyBytes:], nil
}

// Import durably replaces the content of the store, metadata included, with an
// exported snapshot of the same log, after verifying it as Open does. After an
// error or a crash the store keeps its previous content.
func (s *Store) Import(source io.Reader) error {
	reader := frameReader{input: bufio.NewReaderSize(source, streamBufferBytes), checksum: sha256.New()}
	frameType, _, value, err := reader.readFrame()
	if err != nil {
		return err
	}
	var next state
	if err := wire.Decode(value, &next); err != nil || frameType != frameState {
		return wrongData(errors.Join(errors.New("stream does not start with a snapshot's state"), err))
	}
	if err := s.checkState(&next); err != nil {
		return err
	}
	staging, err := s.beginStaging()
	if err != nil {
		return err
	}
	defer staging.end()
	if err := staging.importFrames(&reader); err != nil {
		return err
	}
	return staging.finish(next, nil)
}

func (t *staging) importFrames(reader *frameReader) error {
	for {
		frameType, key, value, err := reader.readFrame()
		switch {
		case err != nil || frameType == frameChecksum:
			return err
		case frameType == frameBlob:
			err = t.store.blobs.Put(protocol.HashBytes(value), value)
		case frameType == frameShared:
			if shared, isShared := t.store.blobs.(SharedBlobStore); !isShared || shared.GetLocation() != string(value) {
				err = fmt.Errorf("the snapshot's values are in object storage at %q, which this node is not configured to use", value)
			}
		case frameType == framePair:
			t.changes.setBytes(append([]byte{byte(t.keyspace)}, key...), value)
			err = t.flush(stagingBatchBytes)
		default:
			err = wrongData(fmt.Errorf("snapshot frame has unknown type %d", frameType))
		}
		if err != nil {
			return err
		}
	}
}
