package directory

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
	"github.com/tallyrod/tallyrod/internal/store/commitlog"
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

// database is an ordered map in Pebble whose write-ahead log is a commit log. That log is also the only
// copy of the appended entries, so Pebble never rewrites them. See journal/write-ceiling.md.
// Pebble panics when it is used after Close, and ends the process when it cannot write its manifest.
type database struct {
	pebble  *pebble.DB
	options *pebble.Options
	path    string
	// log is nil during the recovery.
	log atomic.Pointer[commitlog.Log]
	// gate is read-locked by each call and write-locked for ever by close.
	gate sync.RWMutex
	// failure is a write error or a checksum mismatch. No commit follows it.
	failure atomic.Pointer[error]
	// blobFailure is a write error of a blob, whose caller might otherwise retry for ever.
	blobFailure atomic.Pointer[error]
	// hasPanicked means that Pebble may still hold a lock that its Close needs.
	hasPanicked atomic.Bool
	// backgroundErrors ends the wait for a flush, which Pebble would retry for ever.
	backgroundErrors chan error
	// isStalled says that a commit waits inside Pebble for a flush or a compaction.
	isStalled atomic.Bool
	// isEngineOpen says that pebble.Open has returned.
	isEngineOpen atomic.Bool
	// hasSpareSpace is true if getSpareBytes was positive at the last measureDisk.
	hasSpareSpace atomic.Bool
	// currentKeyspace is that of the current dataset, or 0.
	currentKeyspace atomic.Uint32

	// ingestMutex guards the files of ingestTable.
	ingestMutex sync.Mutex
	// commitMutex gives the commit log and Pebble the same order. It guards entryEnds.
	commitMutex sync.Mutex
	// entryEnds maps the start of a file of the commit log to the index after its highest entry.
	entryEnds map[uint64]uint64
	// flushedPosition is a position in the commit log that no recovery will precede.
	flushedPosition atomic.Uint64
	// deletedIndex is an index below which entries may be missing from the commit log.
	deletedIndex          atomic.Uint64
	isSyncing, isFlushing atomic.Bool
	// nextCompactionTime is the earliest Unix time, in nanoseconds, of the next compaction by expireQuietFiles.
	nextCompactionTime atomic.Int64
}

// Sizes of the block cache, from which Pebble deducts its memtables.
const (
	logCacheBytes   = 256 << 20
	valueCacheBytes = 80 << 20
)

// openDatabase opens or creates the database of the store at path. options has the file system and the limits.
func openDatabase(path string, options *Options, cacheBytes int64) (*database, error) {
	d := &database{path: path, backgroundErrors: make(chan error), entryEnds: map[uint64]uint64{}}
	d.options = &pebble.Options{
		EventListener: &pebble.EventListener{
			// The default listener panics; with this one, the read that found the mismatch returns an error.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.failure.Store(new(corruptf("file %q: %w", info.Path, info.Details)))
			},
			BackgroundError: d.reportBackgroundError,
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { d.isStalled.Store(true) },
			WriteStallEnd:   func() { d.isStalled.Store(false) },
		},
		FS: &tableFS{kvstore.ManifestSyncingFS{FS: options.FileSystem}, d.syncBeforeTable, d.checkCompactionSpace}, Logger: kvstore.EngineLogger{Logger: slog.Default()}, DisableWAL: true,
		FormatMajorVersion: pebble.FormatValueSeparation, // FormatNewest would convert stores at a library upgrade
		CacheSize:          cacheBytes, MemTableSize: uint64(cacheBytes / 8), MemTableStopWritesThreshold: 6,
		// The tables of a sorted load do not overlap. Without a limit on their count they stay in level 0, and the first writes rewrite them all.
		L0CompactionThreshold: 16, L0CompactionFileThreshold: 64, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20, BytesPerSync: tableSyncBytes,
		CompactionConcurrencyRange: d.getCompactionConcurrency,
	}
	// A compaction rewrites whole tables, so those of the two levels below 0 are smaller than a partition of a large directory.
	d.options.TargetFileSizes = [...]int64{16 << 20, 8 << 20, 8 << 20, 32 << 20, 64 << 20, 128 << 20, 256 << 20}
	d.options.Levels[0].BlockSize = 16 << 10
	d.options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	d.options.Experimental.DisableIngestAsFlushable = func() bool { return true } // Only Pebble's own write-ahead log would make that durable.
	d.options.Experimental.SpanPolicyFunc = func(key []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, d.getKeyspace().findTableEnd(key), nil
	}
	// Hashes and signatures do not compress.
	d.options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	d.options.EnsureDefaults()
	err := d.recoverPanic(func() (err error) {
		if err := d.deleteIngestFiles(); err != nil {
			return err
		}
		if d.pebble, err = kvstore.OpenEngine(d.joinPath("database"), d.options); err != nil {
			return err
		}
		d.isEngineOpen.Store(true)
		usage, err := d.measureDisk()
		if err == nil {
			err = d.recoverCommits(min(options.logFileBytes, usage.ReserveBytes/reserveFileCount))
		}
		if err != nil {
			return errors.Join(err, d.pebble.Close())
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("open directory store %q: %w", path, err)
	}
	return d, nil
}

func (d *database) getKeyspace() keyspace { return keyspace(d.currentKeyspace.Load()) }

func (d *database) joinPath(name string) string { return d.options.FS.PathJoin(d.path, name) }

// reportBackgroundError fails the database. A stalled commit cannot return that failure, so the process ends then.
func (d *database) reportBackgroundError(err error) {
	if kvstore.DelayRetry(d.options.Logger, err) {
		return
	}
	if errors.Is(err, errCompactionSpace) && !d.isStalled.Load() {
		return
	}
	if d.isStalled.Load() {
		d.options.Logger.Fatalf("%s: %v", d.path, err)
	}
	if d.recordFailure(err) {
		d.options.Logger.Errorf("%s: %v", d.path, err)
	}
	select {
	case d.backgroundErrors <- err:
	default:
	}
}

// acquire delays close until release. Calls may nest.
func (d *database) acquire() error {
	if !d.gate.TryRLock() {
		return ErrClosed
	}
	return nil
}

func (d *database) release() { d.gate.RUnlock() }

func (d *database) close() error {
	d.gate.Lock()
	err := errors.Join(d.getFailure(), d.log.Load().Sync())
	if !d.hasPanicked.Load() {
		err = errors.Join(err, d.pebble.Close())
	}
	return errors.Join(err, d.log.Load().Close())
}

func (d *database) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (d *database) getBlobFailure() error {
	if failure := d.blobFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// runWrite runs write unless the database is closed or has failed. An error or a panic of write is such a failure.
func (d *database) runWrite(write func() error) error {
	if err := d.acquire(); err != nil {
		return err
	}
	defer d.release()
	if err := d.getFailure(); err != nil {
		return err
	}
	err := d.recoverPanic(write)
	if err == nil || errors.Is(err, ErrClosed) {
		return err
	}
	d.recordFailure(err)
	return d.getFailure()
}

// recordFailure reports whether err is the first failure.
func (d *database) recordFailure(err error) bool {
	return d.failure.CompareAndSwap(nil, new(fmt.Errorf("directory store must be reopened after a failed commit: %w", err)))
}

// recoverPanic returns a panic of run as an error.
func (d *database) recoverPanic(run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			d.hasPanicked.Store(true)
			err = fmt.Errorf("%v", cause)
		}
	}()
	return run()
}

// startTask calls runWrite on another goroutine, unless isRunning says that an earlier one has not returned.
func (d *database) startTask(isRunning *atomic.Bool, task func() error) {
	if isRunning.CompareAndSwap(false, true) {
		go func() {
			defer isRunning.Store(false)
			_ = d.runWrite(task) // The next commit returns the error.
		}()
	}
}

// get decodes the value at key into message and reports whether key exists.
func (d *database) get(key []byte, message wire.Message) (bool, error) {
	return d.visitValue(key, func(key, value []byte) error { return decodeStored(key, value, message) })
}

// visitValue is scan for one key, and reports whether that exists.
func (d *database) visitValue(key []byte, visit func(key, value []byte) error) (bool, error) {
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
	return true, errors.Join(visit(key, value), closer.Close())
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
