package commitlog

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
)

// ErrCorrupt means that a frame which had been synced is missing or damaged.
var ErrCorrupt = errors.New("commit log is corrupt")

// Visitor receives the body of a frame, the start of its file and the position after it.
type Visitor func(body []byte, fileStart, end uint64) error

// Open opens or creates the log in the directory path, with files of about fileBytes. It makes the frames
// from position on durable and passes them to visit. It discards what follows the first incomplete frame.
func Open(fileSystem vfs.FS, path string, fileBytes, position uint64, visit Visitor) (*Log, error) {
	l := &Log{fileSystem: fileSystem, path: path, fileBytes: fileBytes, readers: map[uint64]vfs.File{}, ends: map[uint64]uint64{}}
	if err := l.loadStarts(); err != nil {
		return nil, err
	}
	end, err := l.visitFrames(position, visit)
	if err != nil {
		return nil, err
	}
	for _, start := range l.ListFiles() {
		if start > end {
			err = errors.Join(err, l.DeleteFile(start))
		}
	}
	// The new file hides the rest of the previous one. The deletions must be durable first, or a deleted file could seem to continue it.
	if err := errors.Join(err, durable.SyncDirectory(fileSystem.OpenDir, path)); err != nil {
		return nil, err
	}
	if err := l.createFile(end); err != nil {
		return nil, err
	}
	l.end.Store(end)
	l.syncedEnd.Store(end)
	l.lastStart = end
	clear(l.ends) // The active file will grow over the deleted ones.
	return l, nil
}

// loadStarts lists the files and makes their names durable.
func (l *Log) loadStarts() error {
	if err := l.fileSystem.MkdirAll(l.path, 0o700); err != nil {
		return err
	}
	names, err := l.fileSystem.List(l.path)
	for _, name := range names {
		var start uint64
		if _, err := fmt.Sscanf(name, fileNameFormat, &start); err == nil && name == fmt.Sprintf(fileNameFormat, start) {
			l.starts = append(l.starts, start)
		}
	}
	slices.Sort(l.starts)
	return errors.Join(err, durable.SyncDirectory(l.fileSystem.OpenDir, l.path), durable.SyncDirectory(l.fileSystem.OpenDir, l.fileSystem.PathDir(l.path)))
}

// visitFrames returns the end of the consecutive valid frames from end on. Any
// later frame must not have been written after a sync of more than those.
func (l *Log) visitFrames(end uint64, visit Visitor) (uint64, error) {
	firstStart, err := l.findStart(end)
	if err != nil && end > 0 {
		return 0, fmt.Errorf("%w: no file in %q has position %d", ErrCorrupt, l.path, end)
	}
	for index, _ := slices.BinarySearch(l.starts, firstStart); index < len(l.starts); index++ {
		position := max(end, l.starts[index])
		data, err := l.syncAndRead(index, position)
		if err != nil {
			return 0, err
		}
		for len(data) >= HeaderBytes {
			frame, found := decodeFrame(data, position)
			if !found { // A frame after a damaged header can show that the header was synced.
				data, position = data[1:], position+1
				continue
			}
			isNext := position == end && frame.isBodyValid
			data, position = data[HeaderBytes+len(frame.body):], position+uint64(HeaderBytes+len(frame.body))
			if frame.syncedEnd > end {
				return 0, fmt.Errorf("%w: the frame at position %d in %q is invalid, but position %d was synced", ErrCorrupt, end, l.path, frame.syncedEnd)
			} else if isNext {
				if err := visit(frame.body, l.starts[index], position); err != nil {
					return 0, err
				}
				end = position
			}
		}
	}
	return end, nil
}

// syncAndRead returns the file at starts[index] from position up to the start of the next file.
// A killed process may have left that data in the page cache alone.
func (l *Log) syncAndRead(index int, position uint64) (data []byte, err error) {
	start := l.starts[index]
	file, err := l.fileSystem.OpenReadWrite(l.getPath(start), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	end := start + uint64(info.Size())
	if index+1 < len(l.starts) {
		end = min(end, l.starts[index+1])
	}
	if end < position {
		return nil, fmt.Errorf("%w: file %q ends at position %d; expected at least %d", ErrCorrupt, l.getPath(start), end, position)
	}
	if index+1 == len(l.starts) { // No file follows one whose sync has failed.
		err = durable.RewriteRange(file, int64(position-start), int64(end-position))
	}
	if err := errors.Join(err, file.SyncData()); err != nil {
		return nil, err
	}
	data = make([]byte, end-position)
	_, err = io.ReadFull(io.NewSectionReader(file, int64(position-start), int64(len(data))), data)
	return data, err
}
