package directory

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Errors that callers may test with errors.Is.
var (
	// ErrClosed is returned by every call after Close.
	ErrClosed = errors.New("directory store is closed")
	// ErrCorrupt means that stored data does not match its hash or its format.
	ErrCorrupt = errors.New("directory store is corrupt")
)

func corruptf(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...))
}

// database wraps Pebble, which panics when it is used after Close or when a commit fails.
type database struct {
	pebble *pebble.DB
	// gate is read-locked by each call and write-locked for ever by close.
	gate sync.RWMutex
	// failure is a commit error or a checksum mismatch. No commit follows it.
	failure atomic.Pointer[error]
	// hasPanicked means that Pebble may still hold a lock that its Close needs.
	hasPanicked atomic.Bool
	// background is the latest commit of startCommit, or nil.
	background atomic.Pointer[backgroundCommit]
}

type backgroundCommit struct {
	done chan struct{}
	err  error
}

// Sizes of a memtable. Pebble preallocates several write-ahead log files of that size.
const (
	logMemTableBytes   = 64 << 20
	valueMemTableBytes = 16 << 20
)

func openDatabase(path string, fileSystem vfs.FS, memTableBytes int64) (*database, error) {
	opened := new(database)
	options := &pebble.Options{
		// The default listener panics; with this one, the read that found the mismatch returns an error.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			opened.failure.Store(new(corruptf("file %q: %w", info.Path, info.Details)))
		}},
		FS: bufferedTableFS{kvstore.ManifestSyncingFS{FS: fileSystem}}, Logger: quietLogger{},
		FormatMajorVersion: pebble.FormatValueSeparation, // FormatNewest would convert stores at a library upgrade
		// Pebble deducts its memtables, usually two, from the block cache.
		CacheSize: 5 * memTableBytes, MemTableSize: uint64(memTableBytes), MemTableStopWritesThreshold: 4,
		// The tables of a sorted load do not overlap. Without a limit on their count they stay in level 0, and the first writes rewrite them all.
		L0CompactionThreshold: 16, L0CompactionFileThreshold: 64, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20, BytesPerSync: 4 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 4 },
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Hashes and signatures do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	var err error
	if opened.pebble, err = pebble.Open(path, options); err != nil {
		return nil, fmt.Errorf("open directory store %q: %w", path, err)
	}
	return opened, nil
}

// acquire delays close until release. Calls may nest. It first waits for the commit of
// startCommit and returns its error, so no call sees the database without that commit.
func (d *database) acquire() error {
	if background := d.background.Load(); background != nil {
		if <-background.done; background.err != nil {
			return background.err
		}
	}
	if !d.gate.TryRLock() {
		return ErrClosed
	}
	return nil
}

func (d *database) release() { d.gate.RUnlock() }

func (d *database) close() error {
	d.gate.Lock()
	if d.hasPanicked.Load() {
		return d.getFailure()
	}
	return errors.Join(d.getFailure(), d.pebble.Close())
}

func (d *database) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// batch is a set of changes that commit applies atomically.
type batch struct {
	pebble *pebble.Batch
	buffer []byte
}

// batchPool keeps the buffers of committed batches.
var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (d *database) newBatch() *batch {
	changes := batchPool.Get().(*batch)
	changes.pebble = d.pebble.NewBatch()
	return changes
}

// The methods of an unindexed pebble.Batch never return an error.

func (b *batch) setBytes(key, value []byte)    { _ = b.pebble.Set(key, value, nil) }
func (b *batch) delete(key []byte)             { _ = b.pebble.Delete(key, nil) }
func (b *batch) deleteRange(begin, end []byte) { _ = b.pebble.DeleteRange(begin, end, nil) }

func (b *batch) set(key []byte, message wire.Message) {
	b.buffer = wire.Append(b.buffer[:0], message)
	b.setBytes(key, b.buffer)
}

// commit applies and releases changes. With sync, it also makes every earlier commit durable.
func (d *database) commit(changes *batch, sync bool) error {
	if err := d.acquire(); err != nil {
		return err
	}
	defer d.release()
	return d.commitAcquired(changes, sync)
}

// startCommit calls complete and then commits changes without a sync, both on another goroutine. Only the writer calls it.
func (d *database) startCommit(changes *batch, complete func()) error {
	if err := d.acquire(); err != nil {
		return err
	}
	background := &backgroundCommit{done: make(chan struct{})}
	d.background.Store(background)
	go func() {
		defer d.release()
		defer close(background.done)
		complete()
		background.err = d.commitAcquired(changes, false)
	}()
	return d.getFailure()
}

func (d *database) commitAcquired(changes *batch, sync bool) (err error) {
	if err := d.getFailure(); err != nil {
		return err
	}
	defer func() {
		if cause := recover(); cause != nil {
			d.hasPanicked.Store(true)
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			failure := fmt.Errorf("directory store must be reopened after a failed commit: %w", err)
			d.failure.Store(&failure)
			err = failure
		}
	}()
	defer batchPool.Put(changes)
	if changes.pebble.Empty() {
		_ = changes.pebble.LogData(nil, nil) // Pebble does not sync for an empty batch.
	}
	return errors.Join(changes.pebble.Commit(&pebble.WriteOptions{Sync: sync}), changes.pebble.Close())
}

// get decodes the value at key into message and reports whether key exists.
func (d *database) get(key []byte, message wire.Message) (bool, error) {
	if err := d.acquire(); err != nil {
		return false, err
	}
	defer d.release()
	value, closer, err := d.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(decodeStored(key, value, message), closer.Close())
}

func decodeStored(key, value []byte, message wire.Message) error {
	if err := wire.Decode(value, message); err != nil {
		return corruptf("value at database key %x: %w", key, err)
	}
	return nil
}

// errStopScan ends a scan without an error.
var errStopScan = errors.New("stop scan")

// scan visits the keys in [begin, end) in order. key and value are valid during the call of visit only.
func (d *database) scan(begin, end []byte, visit func(key, value []byte) error) error {
	if err := d.acquire(); err != nil {
		return err
	}
	defer d.release()
	return scanReader(d.pebble, begin, end, visit)
}

func scanReader(reader pebble.Reader, begin, end []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: begin, UpperBound: end})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = err == nil && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if closeErr := iterator.Close(); err == nil || errors.Is(err, errStopScan) {
		return closeErr
	}
	return err
}

type quietLogger struct{}

func (quietLogger) Infof(string, ...any) {}

func (quietLogger) Errorf(format string, arguments ...any) {
	slog.Error("storage engine error", "message", fmt.Sprintf(format, arguments...))
}

func (quietLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
