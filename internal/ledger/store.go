package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
)

// store is a consensus.Storage in Pebble.
type store struct {
	db *pebble.DB
}

func openStore(directory string, logger *slog.Logger) (*store, error) {
	db, err := pebble.Open(directory, &pebble.Options{Logger: pebbleLogger{logger}})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	return &store{db: db}, nil
}

// Get implements consensus.Storage.
func (s *store) Get(key string) ([]byte, error) {
	value, closer, err := s.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// List implements consensus.Storage.
func (s *store) List(prefix string) (values [][]byte, err error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix)})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid() && bytes.HasPrefix(iterator.Key(), []byte(prefix)); iterator.Next() {
		values = append(values, bytes.Clone(iterator.Value()))
	}
	return values, iterator.Close()
}

// apply commits writes atomically. They are durable after the next sync.
func (s *store) apply(writes []consensus.Write) (err error) {
	if len(writes) == 0 {
		return nil
	}
	batch := s.db.NewBatch()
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

// sync makes all applied writes durable: the write-ahead log is synced in order.
func (s *store) sync() error { return s.db.LogData(nil, pebble.Sync) }

func (s *store) close() error { return s.db.Close() }

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("storage", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when a commit has failed, as on a full disk.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	os.Exit(1)
}
