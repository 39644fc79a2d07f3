// Package raftlog stores a Raft log in checksummed, preallocated segment files,
// with a copy in memory.
//
// Open keeps the longest prefix of complete, valid writes. What it discards is
// indistinguishable from an old disk, which the caller must tolerate.
package raftlog

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/server/replication"
)

const maxSegmentBytes = 16 << 20

// Position identifies a log entry.
type Position = replication.Position

// Options configure a Log.
type Options struct {
	FileSystem vfs.FS
	Path       string
	// RetainedBytes is how much of the applied log Compact keeps.
	RetainedBytes int64
	// Retention, unless 0, is the age from which Compact removes a sealed segment whatever the size. Sync seals one at half that age.
	Retention time.Duration
	// Applied is the last entry in the state machine. Unless the files contain it, the log restarts there.
	Applied Position
}

// Log is a raft.Storage without InitialState and Snapshot of its own. One
// goroutine calls Append, SetState, Reset and Sync; another may call Compact.
type Log struct {
	*raft.MemoryStorage
	options      Options
	segmentBytes int64
	// IsDamaged is true if Open discarded segments that follow a damaged record.
	IsDamaged bool

	encoder encoder
	state   *raftpb.HardState
	// needsSync is true if the unwritten records have more than a commit index.
	needsSync       bool
	active          segment
	activeStartTime time.Time
	file            vfs.File
	// offset is where encoder.buffer is written.
	offset int64
	// spare receives the result of preallocating the next segment.
	spare chan error

	mutex sync.Mutex
	// sealed are the segments before active, oldest first.
	sealed []segment
}

// Open reads or creates the log at options.Path.
func Open(options Options) (*Log, error) {
	log := &Log{MemoryStorage: raft.NewMemoryStorage(), options: options, segmentBytes: min(maxSegmentBytes, options.RetainedBytes/4)}
	if err := log.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft log %q: %w", options.Path, err), log.Close())
	}
	return log, nil
}

func (l *Log) load() error {
	replayed, err := l.replaySegments()
	if err != nil {
		return err
	}
	applied := l.options.Applied
	l.encoder.checksum, l.state = replayed.checksum, replayed.state
	l.preallocateSpare(true)
	if !replayed.contains(applied) {
		l.state = &raftpb.HardState{Term: new(max(l.state.GetTerm(), applied.Term)), Vote: new(l.state.GetVote()), Commit: &applied.Index}
		return l.Reset(applied)
	}
	first, last := replayed.entries[0], replayed.entries[len(replayed.entries)-1]
	l.state = &raftpb.HardState{
		Term: new(max(l.state.GetTerm(), last.GetTerm())), Vote: new(l.state.GetVote()),
		Commit: new(max(applied.Index, min(l.state.GetCommit(), last.GetIndex()))),
	}
	if err := l.resetMemory(Position{Term: first.GetTerm(), Index: first.GetIndex()}); err != nil {
		return err
	}
	return errors.Join(l.MemoryStorage.Append(replayed.entries[1:]), l.startSegment())
}

func (l *Log) resetMemory(base Position) error {
	if base.Index == 0 {
		return nil
	}
	return l.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}})
}

// GetState returns the latest hard state. Only the writing goroutine may call it.
func (l *Log) GetState() *raftpb.HardState { return l.state }

// GetBounds returns the position before the first entry, and that of the last.
func (l *Log) GetBounds() (base, last Position) { return replication.GetBounds(l.MemoryStorage) }

// Append adds entries, replacing any from the index of the first on. They are durable after Sync.
func (l *Log) Append(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		l.addRecord(record{kindEntry, [3]uint64{entry.GetTerm(), entry.GetIndex(), uint64(entry.GetType())}, entry.GetData()})
		l.needsSync = true
	}
	return l.MemoryStorage.Append(entries)
}

// SetState replaces the hard state. A new term or vote is durable after Sync;
// a commit index alone waits for the next Sync that has more to write.
func (l *Log) SetState(state *raftpb.HardState) {
	l.needsSync = l.needsSync || raft.MustSync(state, l.state, 0)
	l.state = state
}

func (l *Log) addRecord(next record) {
	l.encoder.appendRecord(next)
	l.active.add(next)
}

// Sync makes all changes durable with one write and one fdatasync. After an error the log must be reopened.
func (l *Log) Sync() error {
	if !l.needsSync {
		return nil
	}
	err := l.flush()
	if err == nil && (l.active.byteCount >= l.segmentBytes || l.isExpired(2*time.Since(l.activeStartTime))) {
		err = l.startSegment()
	}
	return err
}

func (l *Log) isExpired(age time.Duration) bool {
	return l.options.Retention > 0 && age >= l.options.Retention
}

func (l *Log) flush() error {
	l.addRecord(record{kind: kindState, fields: [3]uint64{l.state.GetTerm(), l.state.GetVote(), l.state.GetCommit()}})
	data := l.encoder.buffer
	_, err := l.file.WriteAt(data, l.offset)
	if err == nil {
		err = l.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write Raft log %q: %w", l.options.Path, err)
	}
	l.offset, l.encoder.buffer, l.needsSync = l.offset+int64(len(data)), data[:0], false
	return nil
}

// Reset durably replaces all entries with an empty log that follows base.
func (l *Log) Reset(base Position) error {
	if err := l.Sync(); err != nil {
		return err
	}
	if err := l.startSegment(); err != nil {
		return err
	}
	l.addRecord(record{kind: kindReset, fields: [3]uint64{base.Term, base.Index}})
	if err := errors.Join(l.flush(), l.resetMemory(base)); err != nil {
		return err
	}
	return l.removeSegments(func(segment, int64) bool { return true })
}

// Compact removes old segments while more than factor times RetainedBytes
// remain, and with factor 1 the expired ones. It keeps the entries from durableIndex on, which the state machine has synced.
func (l *Log) Compact(durableIndex uint64, factor int64) error {
	var baseIndex uint64
	err := l.removeSegments(func(oldest segment, remainingBytes int64) bool {
		if oldest.lastIndex >= durableIndex || (remainingBytes < factor*l.options.RetainedBytes && (factor > 1 || !l.isExpired(time.Since(oldest.endTime)))) {
			return false
		}
		baseIndex = max(baseIndex, oldest.lastIndex)
		return true
	})
	if compactErr := l.MemoryStorage.Compact(baseIndex); !errors.Is(compactErr, raft.ErrCompacted) {
		return errors.Join(err, compactErr)
	}
	return err
}

// Close releases the files without syncing.
func (l *Log) Close() (err error) {
	if l.spare != nil {
		err = <-l.spare
	}
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	return err
}
