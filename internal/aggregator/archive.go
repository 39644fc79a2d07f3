package aggregator

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// indexedEpochCount is the number of most recent files in which a duplicate is recognized.
	indexedEpochCount = 3
	// maxEpochAttestations bounds an epoch that a halted ledger keeps open.
	maxEpochAttestations = 1 << 24
	maxAttestationBytes  = 2048
	// A file is the format version as one byte, then frames: length, CRC-32C, attestation.
	frameHeaderBytes = 8
	fileNameFormat   = "%020d.attestations"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// hashPrefix identifies an attestation in memory. Displacing another client's needs a 128-bit second preimage.
type hashPrefix [16]byte

// epochIndex describes one file.
type epochIndex struct {
	summary  protocol.BundleSummary
	frontier protocol.Frontier
	hashes   map[hashPrefix]struct{}
}

func newEpochIndex(epoch uint64) *epochIndex {
	return &epochIndex{summary: protocol.BundleSummary{Epoch: epoch}, hashes: map[hashPrefix]struct{}{}}
}

func (e *epochIndex) addAttestation(hash protocol.Hash, attestation *protocol.Attestation) {
	e.hashes[hashPrefix(hash[:])] = struct{}{}
	e.frontier.Append(hash)
	e.summary.OperationCount += attestation.Operations.Size
	e.summary.RejectedCount += attestation.RejectedCount
}

// archiveFile is the part of os.File that appending needs.
type archiveFile interface {
	io.WriteSeeker
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// archive stores the attestations of each epoch in an append-only file, in bundle order.
type archive struct {
	path          string
	openForAppend func(path string) (archiveFile, error)
	// damagedByteCount is the result of removeDamagedFrames at the start.
	damagedByteCount int64
	// byteCount is the size of all files. deletionMutex serializes their deletions.
	byteCount     atomic.Int64
	deletionMutex sync.Mutex
	// recent indexes the latest files, oldest first. Only the last one grows.
	recent []*epochIndex
	// syncMutex lets sync run beside summarizeEpoch. addAttestation runs beside neither.
	syncMutex sync.Mutex
	file      archiveFile
	pending   []byte
	err       error
}

func openArchive(path string) (*archive, error) {
	a := &archive{path: path, openForAppend: func(path string) (archiveFile, error) { return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600) }}
	if err := a.load(); err != nil {
		return nil, err
	}
	return a, nil
}

func (a *archive) load() error {
	if err := errors.Join(os.MkdirAll(a.path, 0o700), durable.SyncDirectory(os.Open, filepath.Dir(a.path))); err != nil {
		return err
	}
	epochs, err := a.listEpochs()
	if err != nil {
		return err
	}
	if len(epochs) > 0 {
		if a.damagedByteCount, err = a.removeDamagedFrames(epochs[len(epochs)-1]); err != nil {
			return err
		}
	}
	var validBytes int64
	for _, epoch := range epochs[max(0, len(epochs)-indexedEpochCount):] {
		index := newEpochIndex(epoch)
		validBytes, err = a.scanFile(epoch, func(encoded []byte) error {
			var attestation protocol.Attestation
			err := wire.Decode(encoded, &attestation)
			index.addAttestation(protocol.HashLeaf(encoded), &attestation)
			return err
		})
		if err != nil {
			return err
		}
		a.recent = append(a.recent, index)
	}
	if len(epochs) > 0 {
		a.err = a.openFile(epochs[len(epochs)-1], validBytes)
	}
	for _, epoch := range epochs {
		info, err := os.Stat(a.getFilePath(epoch))
		if err != nil {
			return err
		}
		a.byteCount.Add(info.Size())
	}
	return a.sync() // No commit would report the failed write of an empty file's version.
}

func (a *archive) getFilePath(epoch uint64) string {
	return filepath.Join(a.path, fmt.Sprintf(fileNameFormat, epoch))
}

// listEpochs returns the epochs that have a file, in ascending order. It is safe for concurrent use.
func (a *archive) listEpochs() (epochs []uint64, err error) {
	files, err := os.ReadDir(a.path)
	for _, file := range files {
		var epoch uint64
		if _, err := fmt.Sscanf(file.Name(), fileNameFormat, &epoch); err == nil {
			epochs = append(epochs, epoch)
		}
	}
	return epochs, err
}

// scanFile visits each attestation before the first damaged frame, and returns
// the length of the file up to there. It is safe for concurrent use.
func (a *archive) scanFile(epoch uint64, visit func(encoded []byte) error) (validBytes int64, err error) {
	file, err := os.Open(a.getFilePath(epoch))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if validBytes, err = scanFrames(bufio.NewReaderSize(file, 1<<20), visit); err != nil {
		return 0, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return validBytes, nil
}

func scanFrames(reader io.Reader, visit func(encoded []byte) error) (validBytes int64, err error) {
	buffer := make([]byte, frameHeaderBytes+maxAttestationBytes)
	ignoreEnd := func(err error) error {
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		return err
	}
	// Version 0 is a first block that a power loss left unwritten.
	if _, err := io.ReadFull(reader, buffer[:1]); err != nil || buffer[0] == 0 {
		return 0, ignoreEnd(err)
	} else if buffer[0] != protocol.FormatVersion {
		return 0, fmt.Errorf("format version %d is not supported; this release reads version %d", buffer[0], protocol.FormatVersion)
	}
	for validBytes = 1; ; {
		if _, err := io.ReadFull(reader, buffer[:frameHeaderBytes]); err != nil {
			return validBytes, ignoreEnd(err)
		}
		length := binary.BigEndian.Uint32(buffer)
		if length == 0 || length > maxAttestationBytes {
			return validBytes, nil
		}
		encoded := buffer[frameHeaderBytes:][:length]
		if _, err := io.ReadFull(reader, encoded); err != nil || crc32.Checksum(encoded, checksumTable) != binary.BigEndian.Uint32(buffer[4:]) {
			return validBytes, ignoreEnd(err)
		}
		if err := visit(encoded); err != nil {
			return 0, err
		}
		validBytes += frameHeaderBytes + int64(length)
	}
}

// openFile makes the first validBytes of a file durable and prepares to append
// after them. What a killed process wrote may be only in the page cache.
func (a *archive) openFile(epoch uint64, validBytes int64) (err error) {
	if err := a.close(); err != nil {
		return err
	}
	if a.file, err = a.openForAppend(a.getFilePath(epoch)); err != nil {
		return err
	}
	if validBytes == 0 {
		a.pending = append(a.pending, protocol.FormatVersion)
	}
	_, err = a.file.Seek(validBytes, io.SeekStart)
	return errors.Join(err, a.file.Truncate(validBytes), durable.RewriteRange(a.file, 0, validBytes), a.file.Sync(), durable.SyncDirectory(os.Open, a.path))
}

// addAttestation stores an attestation for epoch unless it is a duplicate, and
// returns the epoch that holds it.
func (a *archive) addAttestation(epoch uint64, submitted *submission) (holdingEpoch uint64, isNew bool, err error) {
	for _, index := range a.recent {
		if _, found := index.hashes[hashPrefix(submitted.hash[:])]; found {
			return index.summary.Epoch, false, nil
		}
	}
	if len(a.recent) == 0 || a.recent[len(a.recent)-1].summary.Epoch < epoch {
		a.recent = append(slices.Delete(a.recent, 0, max(0, len(a.recent)+1-indexedEpochCount)), newEpochIndex(epoch))
		if a.sync() == nil { // The next start repairs only the last file.
			a.err = a.openFile(epoch, 0)
		}
	}
	switch index := a.recent[len(a.recent)-1]; {
	case index.summary.Epoch != epoch:
		return 0, false, protocol.Errorf(protocol.CodeUnavailable, "the stored attestations of epoch %d are ahead of acknowledgment epoch %d", index.summary.Epoch, epoch)
	case index.frontier.Size == maxEpochAttestations:
		return 0, false, protocol.Errorf(protocol.CodeOverloaded, "epoch %d has reached the limit of %d attestations", epoch, maxEpochAttestations)
	default:
		index.addAttestation(submitted.hash, &submitted.attestation)
	}
	a.pending = binary.BigEndian.AppendUint32(a.pending, uint32(len(submitted.encoded)))
	a.pending = append(binary.BigEndian.AppendUint32(a.pending, crc32.Checksum(submitted.encoded, checksumTable)), submitted.encoded...)
	return epoch, true, nil
}

// sync makes every added attestation durable. An error is permanent.
func (a *archive) sync() error {
	a.syncMutex.Lock()
	defer a.syncMutex.Unlock()
	if a.err == nil && len(a.pending) > 0 {
		if _, a.err = a.file.Write(a.pending); a.err == nil {
			a.err = a.file.Sync()
		}
		a.byteCount.Add(int64(len(a.pending)))
		a.pending = a.pending[:0]
	}
	return a.err
}

func (a *archive) summarizeEpoch(epoch uint64) protocol.BundleSummary {
	_ = a.sync() // The commit that added the attestations gets the same error.
	index := newEpochIndex(epoch)
	for _, recent := range a.recent {
		if recent.summary.Epoch == epoch {
			index = recent
		}
	}
	index.summary.Attestations = index.frontier.Head()
	return index.summary
}

func (a *archive) close() error {
	if a.file == nil {
		return nil
	}
	return a.file.Close()
}
