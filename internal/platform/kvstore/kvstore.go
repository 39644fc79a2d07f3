// Package kvstore is a small ordered key-value store in Pebble, for the durable
// state of a protocol core. A failed commit, flush or compaction, as on a full disk, ends the process.
package kvstore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/effect"
)

// Store is safe for concurrent use until Close.
type Store struct {
	database *pebble.DB
}

// Open opens or creates the store in directory.
func Open(directory string, logger *slog.Logger) (*Store, error) {
	return openStore(vfs.Default, directory, logger)
}

func openStore(fileSystem vfs.FS, directory string, logger *slog.Logger) (*Store, error) {
	engineLogger := EngineLogger{logger}
	// Pebble would retry for ever, and block commits once its memtables are full.
	listener := &pebble.EventListener{
		BackgroundError: func(err error) {
			if !DelayRetry(engineLogger, err) {
				engineLogger.Fatalf("%s: %v", directory, err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			engineLogger.Fatalf("%s is corrupt: %v", info.Path, info.Details)
		},
	}
	database, err := OpenEngine(directory, &pebble.Options{FS: ManifestSyncingFS{fileSystem}, Logger: engineLogger, EventListener: listener})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	return &Store{database}, nil
}

// Get returns the value of key, or nil if there is none.
func (s *Store) Get(key string) ([]byte, error) {
	value, closer, err := s.database.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// Scan visits the keys with prefix in ascending order. visit may retain value.
func (s *Store) Scan(prefix string, visit func(key string, value []byte)) error {
	return s.ScanFrom(prefix, prefix, func(key string, value []byte) bool {
		visit(key, value)
		return true
	})
}

// ScanFrom is Scan from the key start, until visit returns false.
func (s *Store) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) error {
	// The upper bound keeps the iterator from reading the deleted keys that follow prefix.
	options := &pebble.IterOptions{LowerBound: []byte(prefix)}
	for end := len(prefix); end > 0 && options.UpperBound == nil; end-- {
		if last := prefix[end-1]; last < 0xff {
			options.UpperBound = append([]byte(prefix[:end-1]), last+1)
		}
	}
	iterator, err := s.database.NewIter(options)
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE([]byte(start)); isValid && visit(string(iterator.Key()), bytes.Clone(iterator.Value())); {
		isValid = iterator.Next()
	}
	return iterator.Close()
}

// Apply commits writes atomically. They are durable after the next Sync.
func (s *Store) Apply(writes ...effect.Write) (err error) {
	if len(writes) == 0 {
		return nil
	}
	batch := s.database.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	for _, write := range writes {
		if write.Value == nil {
			err = batch.Delete([]byte(write.Key), nil)
		} else {
			err = batch.Set([]byte(write.Key), write.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// Sync makes all applied writes durable: the write-ahead log is synced in order.
func (s *Store) Sync() error { return s.database.LogData(nil, pebble.Sync) }

// Close releases the directory.
func (s *Store) Close() error { return s.database.Close() }

// EngineLogger is a pebble.Logger whose fatal errors end the process with exit code 1.
type EngineLogger struct{ Logger *slog.Logger }

// Infof implements pebble.Logger.
func (l EngineLogger) Infof(format string, arguments ...any) {
	l.Logger.Debug("storage", "detail", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (l EngineLogger) Errorf(format string, arguments ...any) {
	l.Logger.Error("storage error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would report the failed commit as a success. A panic would leave its locks held.
func (l EngineLogger) Fatalf(format string, arguments ...any) {
	const messageTimeout = 5 * time.Second // Nobody may read standard error.
	time.AfterFunc(messageTimeout, func() { os.Exit(1) })
	l.Errorf(format, arguments...)
	fmt.Fprintln(os.Stderr, "storage error:", fmt.Sprintf(format, arguments...)) // The logger may only have queued its line.
	os.Exit(1)
}
