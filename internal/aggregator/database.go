package aggregator

import (
	"encoding/binary"
	"log/slog"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The first byte of a database key.
const (
	corePrefix = "\x01"
	// verdictPrefix maps the epoch of a bundle to the record index of the verdict that lists it.
	verdictPrefix = "\x02"
	// cursorKey holds the record index of the latest verdict.
	cursorKey = "\x03"
)

// database holds the core's durable state and the record indexes of verdicts.
type database struct{ *kvstore.Store }

func openDatabase(path string, logger *slog.Logger) (*database, error) {
	store, err := kvstore.Open(path, logger)
	if err != nil {
		return nil, err
	}
	return &database{store}, nil
}

// listCoreValues returns the values that the core keeps in memory.
func (d *database) listCoreValues() (values []effect.Write, err error) {
	err = d.ScanFrom(corePrefix, corePrefix, func(key string, value []byte) bool {
		if key = key[len(corePrefix):]; key < audit.FirstOverflowKey {
			values = append(values, effect.Write{Key: key, Value: value})
		}
		return key < audit.FirstOverflowKey
	})
	return values, err
}

// scanCoreValues is audit.Config.ScanStored.
func (d *database) scanCoreValues(prefix, start string, limit int) (values []effect.Write, err error) {
	err = d.ScanFrom(corePrefix+prefix, corePrefix+start, func(key string, value []byte) bool {
		values = append(values, effect.Write{Key: key[len(corePrefix):], Value: value})
		return len(values) < limit
	})
	return values, err
}

func (d *database) applyCoreWrites(writes []effect.Write, sync bool) error {
	prefixed := make([]effect.Write, len(writes))
	for index, write := range writes {
		prefixed[index] = effect.Write{Key: corePrefix + write.Key, Value: write.Value}
	}
	if err := d.Apply(prefixed...); err != nil || !sync {
		return err
	}
	return d.Sync()
}

func makeVerdictKey(epoch uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(verdictPrefix), epoch))
}

func codeIndex(index *uint64) wire.Message {
	return protocol.WithVersion(protocol.Layout(func(c *wire.Codec) { c.Uint(index) }))
}

// putIndex needs no sync: the cursor is written last, and the ledger repeats what follows it.
func (d *database) putIndex(key string, index uint64) error {
	return d.Apply(effect.Write{Key: key, Value: wire.Encode(codeIndex(&index))})
}

func (d *database) getIndex(key string) (index uint64, found bool, err error) {
	value, err := d.Get(key)
	if value == nil || err != nil {
		return 0, false, err
	}
	err = wire.Decode(value, codeIndex(&index))
	return index, true, err
}

// indexVerdict stores recordIndex for each bundle of self that verdict lists, and as the cursor.
func (d *database) indexVerdict(verdict *protocol.Verdict, recordIndex uint64, self protocol.PublicKey) error {
	for _, bundle := range verdict.Bundles {
		if bundle.Aggregator == self && bundle.Attestations.Size > 0 {
			if err := d.putIndex(makeVerdictKey(bundle.Epoch), recordIndex); err != nil {
				return err
			}
		}
	}
	return d.putIndex(cursorKey, recordIndex)
}
