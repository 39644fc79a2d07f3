package aggregator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The first byte of a database key.
const (
	prefixCore byte = iota + 1
	// prefixVerdict maps the epoch of a bundle to the record index of the verdict that lists it.
	prefixVerdict
	// prefixCursor holds the record index of the latest verdict.
	prefixCursor
)

// database holds the core's durable state and the record indexes of verdicts.
type database struct {
	*pebble.DB
}

func openDatabase(path string, logger *slog.Logger) (*database, error) {
	opened, err := pebble.Open(path, &pebble.Options{Logger: pebbleLogger{logger}})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return &database{opened}, nil
}

func (d *database) listCoreValues() (values []audit.Write, err error) {
	iterator, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixCore}, UpperBound: []byte{prefixCore + 1}})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		values = append(values, audit.Write{Key: string(iterator.Key()[1:]), Value: bytes.Clone(iterator.Value())})
	}
	return values, iterator.Close()
}

func (d *database) applyCoreWrites(writes []audit.Write, sync bool) (err error) {
	if len(writes) == 0 {
		return nil
	}
	batch := d.NewBatch()
	for _, write := range writes {
		if key := append([]byte{prefixCore}, write.Key...); write.Value == nil {
			err = errors.Join(err, batch.Delete(key, nil))
		} else {
			err = errors.Join(err, batch.Set(key, write.Value, nil))
		}
	}
	if err == nil {
		err = batch.Commit(&pebble.WriteOptions{Sync: sync})
	}
	return errors.Join(err, batch.Close())
}

func makeVerdictKey(epoch uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixVerdict}, epoch)
}

func codeIndex(index *uint64) wire.Message {
	return protocol.Layout(func(c *wire.Codec) {
		c.Version(protocol.FormatVersion)
		c.Uint(index)
	})
}

// putIndex needs no sync: the cursor is written last, and the ledger repeats what follows it.
func (d *database) putIndex(key []byte, index uint64) error {
	return d.Set(key, wire.Encode(codeIndex(&index)), pebble.NoSync)
}

func (d *database) getIndex(key []byte) (index uint64, found bool, err error) {
	value, closer, err := d.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	err = wire.Decode(value, codeIndex(&index))
	return index, true, errors.Join(err, closer.Close())
}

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
