// Package commitlog is an append-only sequence of checksummed frames in files. A position is
// a byte offset in that sequence, and each file is named after the position of its first byte.
package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
)

const (
	fileNameFormat = "%016x.log"
	// maxOpenReaders bounds the file descriptors for reading.
	maxOpenReaders = 256
	// A sync of less than smallSyncBytes that extends its file also writes zeroedBytes after its frames.
	// The next ones overwrite those, which spares them a commit of the file system's journal.
	smallSyncBytes = 32 << 10
	zeroedBytes    = 256 << 10
)

// ErrMissing means that no file has the requested range.
var ErrMissing = errors.New("range is not in the commit log")

// Log is safe for concurrent use. Frames stay in memory until the next Sync, so Append never waits for the disk.
type Log struct {
	fileSystem vfs.FS
	path       string
	// A file ends with the frame that makes it fileBytes long.
	fileBytes uint64
	// end follows the last frame, and syncedEnd the last durable one.
	end, syncedEnd atomic.Uint64

	// bufferMutex guards the fields up to syncMutex.
	bufferMutex sync.Mutex
	// chunks have the frames from syncedEnd on. A Sync is writing the first sealedCount.
	chunks      []chunk
	sealedCount int
	spare       []byte
	lastStart   uint64

	// syncMutex serializes syncs and guards the fields up to mutex.
	syncMutex sync.Mutex
	syncErr   error
	active    vfs.File
	// activeEnd follows the zeros in the active file.
	activeStart, activeEnd uint64
	writeBuffer            [256 << 10]byte

	// mutex guards the fields below. It is read-locked while one of readers is in use.
	mutex sync.RWMutex
	// starts has the position of each file, in ascending order.
	starts  []uint64
	readers map[uint64]vfs.File
	// ends has the end of each file whose successor was deleted.
	ends map[uint64]uint64
}

// chunk is consecutive frames from position on, for the file at fileStart.
type chunk struct {
	fileStart, position uint64
	data                []byte
}

// GetEnd returns the position of the next frame.
func (l *Log) GetEnd() uint64 { return l.end.Load() }

// CountUnsyncedBytes returns the size of the frames that a power loss may remove.
func (l *Log) CountUnsyncedBytes() uint64 {
	syncedEnd := l.syncedEnd.Load()
	return l.end.Load() - syncedEnd
}

func (l *Log) getPath(start uint64) string {
	return l.fileSystem.PathJoin(l.path, fmt.Sprintf(fileNameFormat, start))
}

// Append adds frame at GetEnd, and returns the start of its file. The body of frame follows HeaderBytes unused bytes.
func (l *Log) Append(frame []byte) (fileStart uint64) {
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	position := l.end.Load()
	if position-l.lastStart >= l.fileBytes {
		l.lastStart = position
	}
	if len(l.chunks) == l.sealedCount || l.lastStart == position {
		l.chunks, l.spare = append(l.chunks, chunk{l.lastStart, position, l.spare}), nil
	}
	encodeHeader(frame, position, l.syncedEnd.Load())
	last := &l.chunks[len(l.chunks)-1]
	last.data = append(last.data, frame...)
	l.end.Store(position + uint64(len(frame)))
	return l.lastStart
}

// StartFile makes the next frame the first of a new file, so that the current one can be deleted.
func (l *Log) StartFile() {
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	l.lastStart = l.end.Load()
}

// createFile makes a new file the active one. It replaces any file at start atomically, because Open needs one there.
func (l *Log) createFile(start uint64) error {
	temporaryPath := l.fileSystem.PathJoin(l.path, "next.tmp")
	file, err := l.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(l.fileSystem.Rename(temporaryPath, l.getPath(start)), durable.SyncDirectory(l.fileSystem.OpenDir, l.path)); err != nil {
		return errors.Join(err, file.Close())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.active, l.activeStart, l.activeEnd, l.starts = file, start, start, slices.Compact(append(l.starts, start))
	return nil
}

// Sync makes every appended frame durable. It does not block Append. An error is permanent,
// because the kernel may have dropped the data and would not report that again.
func (l *Log) Sync() error {
	requiredEnd := l.end.Load()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncErr != nil || l.syncedEnd.Load() >= requiredEnd {
		return l.syncErr
	}
	l.bufferMutex.Lock()
	sealed := l.chunks
	l.sealedCount = len(sealed)
	l.bufferMutex.Unlock()
	for _, next := range sealed {
		if l.syncErr = l.writeChunk(next); l.syncErr != nil {
			return l.syncErr
		}
		end := next.position + uint64(len(next.data))
		l.bufferMutex.Lock()
		l.chunks[0], l.chunks, l.sealedCount, l.spare = chunk{}, l.chunks[1:], l.sealedCount-1, next.data[:0]
		l.syncedEnd.Store(end)
		l.bufferMutex.Unlock()
	}
	return nil
}

// writeChunk makes next durable.
func (l *Log) writeChunk(next chunk) error {
	if previous := l.active; next.fileStart != l.activeStart {
		if err := l.createFile(next.fileStart); err != nil {
			return err
		}
		if err := previous.Close(); err != nil {
			return err
		}
	}
	if err := l.writeAt(next.data, next.position); err != nil {
		return err
	}
	if end := next.position + uint64(len(next.data)); len(next.data) < smallSyncBytes && end > l.activeEnd {
		for l.activeEnd = end; l.activeEnd < end+min(zeroedBytes, l.fileBytes); l.activeEnd += uint64(len(zeros)) {
			if err := l.writeAt(zeros[:], l.activeEnd); err != nil {
				return err
			}
		}
	}
	return l.active.SyncData()
}

// zeros is short, because Linux sizes the units of its page cache by the write, and a sync scans each unit that is dirty.
var zeros [16 << 10]byte

func (l *Log) writeAt(data []byte, position uint64) error {
	for part := range slices.Chunk(data, len(l.writeBuffer)) {
		// A vfs.File may modify the slice that it writes.
		if _, err := l.active.WriteAt(l.writeBuffer[:copy(l.writeBuffer[:], part)], int64(position-l.activeStart)); err != nil {
			return err
		}
		position += uint64(len(part))
	}
	return nil
}

// readChunks is ReadAt for the frames in memory. It returns nil if position is not among them.
func (l *Log) readChunks(buffer []byte, position uint64) []byte {
	if position < l.syncedEnd.Load() {
		return nil
	}
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	for _, next := range l.chunks {
		if offset := position - next.position; offset < uint64(len(next.data)) {
			return buffer[:copy(buffer, next.data[offset:])]
		}
	}
	return nil
}

// ReadAt returns the part of buffer that it filled from position on, which may end with the frame.
// It returns ErrMissing if that part is empty. It verifies no checksum.
func (l *Log) ReadAt(buffer []byte, position uint64) ([]byte, error) {
	if data := l.readChunks(buffer, position); data != nil {
		return data, nil
	}
	for {
		count, err := l.readOpenFile(buffer, position)
		switch {
		case errors.Is(err, errNotOpen):
			if err := l.openReader(position); err != nil {
				return nil, err
			}
		case !errors.Is(err, io.EOF):
			return buffer[:count], err
		case count == 0:
			return nil, ErrMissing
		default:
			return buffer[:count], nil
		}
	}
}

var errNotOpen = errors.New("file is not open")

// findStart returns the start of the file that may have position. The caller holds mutex.
func (l *Log) findStart(position uint64) (uint64, error) {
	index, _ := slices.BinarySearch(l.starts, position+1)
	if index == 0 {
		return 0, ErrMissing
	}
	if end, found := l.ends[l.starts[index-1]]; found && position >= end {
		return 0, ErrMissing
	}
	return l.starts[index-1], nil
}

func (l *Log) readOpenFile(buffer []byte, position uint64) (int, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	start, err := l.findStart(position)
	if err != nil {
		return 0, err
	}
	if file := l.readers[start]; file != nil {
		return file.ReadAt(buffer, int64(position-start))
	}
	return 0, errNotOpen
}

func (l *Log) openReader(position uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	start, err := l.findStart(position)
	if err != nil || l.readers[start] != nil {
		return err
	}
	if len(l.readers) == maxOpenReaders {
		for evicted := range l.readers { // The order is random.
			err = l.closeReader(evicted)
			break
		}
	}
	file, openErr := l.fileSystem.Open(l.getPath(start))
	if openErr == nil {
		l.readers[start] = file
	}
	return errors.Join(err, openErr)
}

// closeReader requires mutex.
func (l *Log) closeReader(start uint64) error {
	file := l.readers[start]
	if delete(l.readers, start); file == nil {
		return nil
	}
	return file.Close()
}

// ListFiles returns the start of each file in ascending order. The last file is the active one.
func (l *Log) ListFiles() []uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Clone(l.starts)
}

// DeleteFile removes the file at start, if it exists. It must not be the active one.
func (l *Log) DeleteFile(start uint64) error {
	l.mutex.Lock()
	index, found := slices.BinarySearch(l.starts, start)
	if found {
		if delete(l.ends, start); index > 0 {
			l.ends[l.starts[index-1]] = cmp.Or(l.ends[l.starts[index-1]], start)
		}
		l.starts = slices.Delete(l.starts, index, index+1)
	}
	err := l.closeReader(start)
	if l.mutex.Unlock(); !found {
		return err
	}
	return errors.Join(err, l.fileSystem.Remove(l.getPath(start)))
}

// Close syncs and closes the files. No other call may run or follow.
func (l *Log) Close() error {
	err := l.Sync()
	for start := range l.readers {
		err = errors.Join(err, l.closeReader(start))
	}
	return errors.Join(err, l.active.Close())
}
