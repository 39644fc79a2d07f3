package directory

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A snapshot stream is a sequence of frames: a type byte, a 4-byte key length, a
// 4-byte value length, the key and the value. The state, which starts with the
// storage version, comes first, and the start of the link second.
const (
	frameState     = 's'
	framePair      = 'p' // a database key without its keyspace, and its value
	frameBlob      = 'b' // no key
	frameShared    = 'h' // no key; the location of a values.SharedBlobStore that holds a blob
	frameLinkStart = 'a' // no key; a linkStart, or nothing if there is no link
	frameLinkLeaf  = 'l' // a key hash, and its record's hash in the audited state; or no key, and the record of the next leaf
	frameLinkEntry = 'e' // no key; the next entry of the link
	frameChecksum  = 'c' // the last frame: the SHA-256 of the frames before it

	// These precede the pairs of a snapshot with attached batches.
	frameBatchesStart = 't' // no key; a batchesStart
	frameBatch        = 'u' // no key; the next proposedBatch
	frameReplaced     = 'r' // a key hash, and its record before the batches, or nothing

	frameHeaderBytes  = 9
	maxFrameKeyBytes  = blobReferenceBytes
	streamBufferBytes = 256 << 10
	// snapshotTailEntries is the length of the log's end in a snapshot. Backfill copies the rest.
	snapshotTailEntries = 16 * TileWidth
)

// Snapshot is the state of a store at one moment.
type Snapshot struct {
	store  *Store
	state  *state
	pebble *pebble.Snapshot
	// deferred has the records that are newer than those of pebble.
	deferred  *deferredRecords
	closeOnce sync.Once
	// batchesStart is nil before AttachBatches.
	batchesStart *batchesStart
	batches      []proposedBatch
}

// NewSnapshot copies no stored data; later changes do not affect the snapshot. Close it before closing the store.
func (s *Store) NewSnapshot() (snapshot *Snapshot, err error) {
	for snapshot == nil && err == nil {
		snapshot, err = s.takeSnapshot(s.current.Load())
	}
	return snapshot, err
}

// takeSnapshot returns nil if source is no longer the current dataset.
func (s *Store) takeSnapshot(source *dataset) (snapshot *Snapshot, err error) {
	source.deferred.mutex.Lock()
	defer source.deferred.mutex.Unlock()
	err = s.runWriter(func(current *dataset) error {
		if current != source {
			return nil
		}
		if err := s.database.acquire(); err != nil {
			return err
		}
		s.snapshotCount++
		snapshot = &Snapshot{store: s, state: current.state.Load(), pebble: s.database.pebble.NewSnapshot()}
		snapshot.deferred = source.deferred.clone(snapshot.scanEntries)
		return nil
	})
	return snapshot, err
}

// scan is database.scan for the snapshot.
func (n *Snapshot) scan(begin, end []byte, visit func(key, value []byte) error) error {
	return scanReader(n.pebble, begin, end, visit)
}

func (n *Snapshot) scanEntries(begin, end uint64, visit func(index uint64, entry *storedEntry) error) error {
	return n.store.database.scanEntries(n.scan, n.state.logKeyspace, begin, end, false, visit)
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

// Export writes the stream that Import reads: the records with their blobs, the end of the log,
// and a link to audit if that is not nil and the store has the entries since then.
func (n *Snapshot) Export(destination io.Writer, audit *Audit) error {
	checksum := sha256.New()
	output := bufio.NewWriterSize(io.MultiWriter(destination, checksum), streamBufferBytes)
	exported := *n.state
	exported.recordsSize = exported.Head.Size
	tailBegin := exported.Head.Size - min(exported.Head.Size, snapshotTailEntries)
	if count := len(exported.gaps); count > 0 {
		tailBegin = max(tailBegin, exported.gaps[count-1].end)
	}
	if exported.gaps = nil; tailBegin > 0 {
		exported.gaps = []gap{{0, tailBegin}}
	}
	var encodedStart []byte
	start := n.findLinkStart(audit)
	if start != nil {
		encodedStart = wire.Encode(start)
	}
	err := errors.Join(writeFrame(output, frameState, nil, wire.Encode(&exported)), writeFrame(output, frameLinkStart, nil, encodedStart), n.exportBatches(output))
	var lastBlob protocol.Hash
	exportRange := func(begin, end []byte) {
		if err != nil {
			return
		}
		err = n.scan(begin, end, func(key, value []byte) (err error) {
			if key[1] == kindSegment {
				if value, err = n.store.database.resolveSegment(key, value); err != nil {
					return err
				}
			}
			if len(key) == blobReferenceBytes && key[1] == kindBlobReference && blobReference(key).getValueHash() != lastBlob {
				if isExported, err := n.exportBlob(output, key, value, tailBegin); err != nil {
					return err
				} else if isExported {
					lastBlob = blobReference(key).getValueHash()
				}
			}
			return writeFrame(output, framePair, key[1:], value)
		})
	}
	for _, kind := range []byte{kindBlobReference, kindRegistration} {
		exportRange(exported.keyspace.getKindBounds(kind))
	}
	if err == nil {
		begin, _ := exported.keyspace.getKindBounds(kindRecord)
		err = n.deferred.scan(n.scan, exported.Head.Size, begin, func(key, value []byte) error { return writeFrame(output, framePair, key[1:], value) })
	}
	log := exported.logKeyspace
	exportRange(log.makeSegmentKey(tailBegin), log.makeSegmentKey(exported.Head.Size))
	for level := range uint8(tileLevelCount) {
		exportRange(log.makeTileKey(getPartialTile(level, tailBegin)), log.makeTileKey(tileID{level: level + 1}))
	}
	if err == nil && start != nil {
		err = n.exportLink(output, start, audit.Saved.Size)
	}
	if err := errors.Join(err, output.Flush()); err != nil {
		return err
	}
	return errors.Join(writeFrame(output, frameChecksum, nil, checksum.Sum(nil)), output.Flush())
}

// exportBlob writes the blob of reference, unless that is missing, or is superseded and has its entry before tailBegin.
func (n *Snapshot) exportBlob(output *bufio.Writer, reference blobReference, encodedLinks []byte, tailBegin uint64) (isExported bool, err error) {
	var position links
	var record storedRecord
	recordKey := n.state.keyspace.makeHashKey(kindRecord, reference.getKeyHash())
	err = n.deferred.scan(n.scan, n.state.Head.Size, recordKey, func(key, value []byte) error {
		if !bytes.Equal(key, recordKey) {
			return errStopScan
		}
		return cmp.Or(decodeStored(key, value, &record), errStopScan)
	})
	if err := errors.Join(err, decodeStored(reference, encodedLinks, &position)); err != nil {
		return false, err
	}
	if record.write.Version > reference.getVersion() && position.entry <= tailBegin {
		return false, nil
	}
	blob, location, err := n.store.loadUnsharedBlob(reference.getValueHash())
	switch {
	case err != nil:
		return false, err
	case location != "":
		return true, writeFrame(output, frameShared, nil, []byte(location))
	case blob == nil:
		return false, nil
	}
	return true, writeFrame(output, frameBlob, nil, blob)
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

func (r *frameReader) readState() (next state, err error) {
	frameType, _, value, err := r.readFrame()
	if err != nil {
		return next, err
	}
	if err := wire.Decode(value, &next); err != nil || frameType != frameState {
		return next, wrongData(errors.Join(errors.New("stream does not start with a snapshot's state"), err))
	}
	return next, nil
}

// PeekSnapshotStatus returns the head against which Import would verify source, with the metadata, and the whole stream.
func PeekSnapshotStatus(source io.Reader) (Status, io.Reader, error) {
	var consumed bytes.Buffer
	next, err := (&frameReader{input: io.TeeReader(source, &consumed), checksum: sha256.New()}).readState()
	return next.Status, io.MultiReader(&consumed, source), err
}

// Import durably replaces the records and the metadata with those of an exported
// snapshot of the same log, after verifying it as Open does, and against audit unless
// that is nil. The store keeps the part of the log that it has. After an error or a crash
// it keeps its previous content.
func (s *Store) Import(source io.Reader, audit *Audit) error {
	reader := frameReader{input: bufio.NewReaderSize(source, streamBufferBytes), checksum: sha256.New()}
	next, err := reader.readState()
	if err != nil {
		return err
	}
	if err := s.checkState(&next); err != nil {
		return err
	}
	if len(next.gaps) > 1 || (len(next.gaps) == 1 && (next.gaps[0].begin > 0 || next.gaps[0].end > next.getFirstNeededIndex())) {
		return wrongData(fmt.Errorf("snapshot of size %d has gaps %v; expected at most one, from index 0", next.Head.Size, next.gaps))
	}
	frameType, _, value, err := reader.readFrame()
	if err != nil {
		return err
	} else if frameType != frameLinkStart {
		return wrongData(fmt.Errorf("second snapshot frame has type %d; expected %d", frameType, frameLinkStart))
	}
	var link *linkVerifier
	if audit != nil {
		if link, err = newLinkVerifier(s.options.Log, audit, next.Head, value); err != nil {
			return err
		}
		defer link.trie.Free()
	}
	staging, err := s.beginStaging()
	if err != nil {
		return err
	}
	staging.keepsLog = true
	defer staging.end()
	if err := staging.importFrames(&reader, link); err != nil {
		return err
	}
	return staging.finish(next, nil)
}

// importFrames stages the frames up to the checksum, and passes each to link unless that is nil.
func (t *pendingDataset) importFrames(reader *frameReader, link *linkVerifier) error {
	for {
		frameType, key, value, err := reader.readFrame()
		if err == nil && link != nil {
			if err := link.addFrame(frameType, key, value); err != nil {
				return wrongData(err)
			}
		}
		switch {
		case err != nil || frameType == frameChecksum:
			return err
		case frameType == frameLinkLeaf || frameType == frameLinkEntry:
		case link != nil && (frameType == frameBatchesStart || frameType == frameBatch || frameType == frameReplaced):
		case frameType == frameBlob:
			err = t.store.blobs.Put(protocol.HashBytes(value), value)
		case frameType == frameShared:
			if shared, isShared := t.store.blobs.(values.SharedBlobStore); !isShared || shared.GetLocation() != string(value) {
				err = fmt.Errorf("the snapshot's values are in object storage at %q, which this node is not configured to use", value)
			}
		case frameType == framePair && len(key) > 0 && (key[0] == kindRotation || (key[0] == kindSegment && isSegmentReference(value))):
			err = wrongData(fmt.Errorf("snapshot has a pair at key %x that only its exporter can use", key))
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
