package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/parallel"
)

const (
	spareName = "spare"
	// entryOverheadBytes is the memory of a record apart from its data.
	entryOverheadBytes = 128
	// preallocationStepBytes are synced at a time, because a sync of the log waits for all data that the disk is writing.
	preallocationStepBytes = 1 << 20
)

// segment describes one file, whose name is its number.
type segment struct {
	number uint64
	// lastIndex is the highest index of an entry in the file.
	lastIndex uint64
	byteCount int64
	// endTime follows the last write of a sealed segment.
	endTime time.Time
}

func (s *segment) add(next record) {
	s.byteCount += int64(entryOverheadBytes + len(next.data))
	if next.kind != kindState {
		s.lastIndex = max(s.lastIndex, next.fields[1])
	}
}

func (l *Log) getPath(name string) string { return l.options.FileSystem.PathJoin(l.options.Path, name) }

func (l *Log) getSegmentPath(number uint64) string { return l.getPath(fmt.Sprintf("%016d", number)) }

// replaySegments reads the segments that form one checksum chain and removes the later ones.
func (l *Log) replaySegments() (*contents, error) {
	fileSystem := l.options.FileSystem
	if err := fileSystem.MkdirAll(l.options.Path, 0o700); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(l.options.Path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	lastIndex := -1
	for index, name := range names {
		if _, err := strconv.ParseUint(name, 10, 64); err == nil {
			lastIndex = index
		}
	}
	replayed, data, errs := new(contents), make([][]byte, len(names)), make([]error, len(names))
	endTimes := make([]time.Time, len(names))
	parallel.ForEach(len(names), len(names), func(index int) {
		if _, err := strconv.ParseUint(names[index], 10, 64); err == nil {
			data[index], endTimes[index], errs[index] = l.readFile(names[index], index == lastIndex)
		}
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	for index, name := range names {
		number, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue
		}
		l.active.number = number
		if !l.IsDamaged {
			summary := segment{number: number, endTime: endTimes[index]}
			isChained, err := replayed.replaySegment(data[index], &summary)
			if err != nil {
				return nil, fmt.Errorf("segment %s: %w", name, err)
			}
			if l.IsDamaged = !isChained; isChained {
				l.sealed = append(l.sealed, summary)
				continue
			}
		}
		if err := fileSystem.Remove(l.getPath(name)); err != nil {
			return nil, err
		}
	}
	return replayed, l.syncDirectory(fileSystem.PathDir(l.options.Path))
}

func (l *Log) readFile(name string, isLast bool) (data []byte, modificationTime time.Time, err error) {
	file, err := l.options.FileSystem.OpenReadWrite(l.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, time.Time{}, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, time.Time{}, err
	}
	data, modificationTime = make([]byte, info.Size()), info.ModTime()
	// No segment follows one whose sync has failed.
	if _, err = io.ReadFull(file, data); err == nil && isLast {
		err = durable.RewriteRange(file, 0, info.Size())
	}
	// After a process crash the last records may be in the page cache only.
	return data, modificationTime, errors.Join(err, file.SyncData())
}

func (l *Log) syncDirectory(path string) error {
	return durable.SyncDirectory(l.options.FileSystem.OpenDir, path)
}

// preallocateSpare fills the next segment with zeros in the background.
// Overwriting allocated blocks spares each fdatasync a file system journal commit.
// If isAwaited, the log has no other sync to delay, and the zeros are synced once.
func (l *Log) preallocateSpare(isAwaited bool) {
	spare := make(chan error, 1)
	l.spare = spare
	go func() {
		defer close(spare)
		file, err := l.options.FileSystem.Create(l.getPath(spareName), vfs.WriteCategoryUnspecified)
		if err != nil {
			spare <- err
			return
		}
		zeros := make([]byte, min(l.segmentBytes, preallocationStepBytes))
		for byteCount := int64(0); byteCount < l.segmentBytes && err == nil; byteCount += int64(len(zeros)) {
			clear(zeros) // A vfs.File may modify the slice that it writes.
			if _, err = file.Write(zeros); err == nil && !isAwaited {
				err = file.SyncData()
			}
		}
		spare <- errors.Join(err, file.Sync(), file.Close())
	}()
}

// startSegment seals the active segment, which is synced, and turns the spare file into the next.
func (l *Log) startSegment() (err error) {
	if err = <-l.spare; err != nil {
		// The attempt is as old as the active segment, and a disk that was full then may have space now.
		l.preallocateSpare(true)
		err = <-l.spare
	}
	if err != nil {
		return fmt.Errorf("preallocate a Raft log segment in %q: %w", l.options.Path, err)
	}
	if file := l.file; file != nil {
		l.active.endTime = time.Now()
		l.mutex.Lock()
		l.sealed, l.file = append(l.sealed, l.active), nil
		l.mutex.Unlock()
		if err := file.Close(); err != nil {
			return err
		}
	}
	file, err := l.options.FileSystem.OpenReadWrite(l.getPath(spareName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file, l.active, l.activeStartTime, l.offset = file, segment{number: l.active.number + 1}, time.Now(), 0
	l.encoder.buffer = nil // releases the memory of a large entry
	l.encoder.appendSegmentHeader()
	if err := l.flush(); err != nil {
		return err
	}
	if err := l.options.FileSystem.Rename(l.getPath(spareName), l.getSegmentPath(l.active.number)); err != nil {
		return err
	}
	l.preallocateSpare(false)
	return l.syncDirectory(l.options.Path)
}

// removeSegments removes the oldest sealed segment while isRemovable says so,
// given the total size of the later sealed ones.
func (l *Log) removeSegments(isRemovable func(oldest segment, remainingBytes int64) bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var remainingBytes int64
	for _, sealed := range l.sealed {
		remainingBytes += sealed.byteCount
	}
	for len(l.sealed) > 0 {
		oldest := l.sealed[0]
		if remainingBytes -= oldest.byteCount; !isRemovable(oldest, remainingBytes) {
			break
		}
		// Each removal is durable before the next, because a gap would break the checksum chain.
		if err := errors.Join(l.options.FileSystem.Remove(l.getSegmentPath(oldest.number)), l.syncDirectory(l.options.Path)); err != nil {
			return err
		}
		l.sealed = l.sealed[1:]
	}
	return nil
}
