package directory

import (
	"encoding/binary"
	"errors"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func codeWithLayout(state wire.Message) protocol.Layout { return codeWithVersion(layoutVersion, state) }

func codeWithVersion(layout uint64, state wire.Message) protocol.Layout {
	return func(c *wire.Codec) {
		c.Version(layout)
		state.Code(c)
	}
}

func (b *batch) setState(state wire.Message) { b.set(stateKey, codeWithLayout(state)) }

// loadState decodes the value of stateKey into state. It returns the version of the layout, or 0 for a new database.
func (d *database) loadState(state wire.Message) (layout uint64, err error) {
	err = d.scan(stateKey, []byte{stateKey[0], 0}, func(key, value []byte) error {
		if layout, _ = binary.Uvarint(value); layout == 1 {
			return decodeStored(key, value, state)
		} else if layout == convertingLayout {
			return decodeStored(key, value, codeWithVersion(layout, state))
		}
		return decodeStored(key, value, codeWithLayout(state))
	})
	return layout, err
}

// upgradeLayout converts a database of layout 1. It moves the entries from recordsSize on to the commit log,
// because a deferred record is found by its position there. An interrupted call can be repeated.
func (d *database) upgradeLayout(layout uint64, state wire.Message, log keyspace, recordsSize uint64) error {
	if layout != 1 && layout != convertingLayout {
		return nil
	}
	// An earlier release would change the tables beneath the commits that follow, so it must refuse them before the first.
	marker := d.newBulkBatch()
	marker.set(stateKey, codeWithVersion(convertingLayout, state))
	flushed, err := d.commitBulk(marker)
	if err := errors.Join(err, d.waitForFlush(flushed)); err != nil {
		return err
	}
	_, end := log.getKindBounds(kindSegment)
	err = d.scan(log.makeSegmentKey(recordsSize), end, func(key, value []byte) error {
		if isSegmentReference(value) {
			return nil
		}
		entries, firstIndex, err := d.readSegment(key, value)
		if err != nil {
			return err
		}
		changes := d.newBatch()
		log.putEntries(changes, firstIndex, entries)
		return d.commit(changes, false)
	})
	if err != nil {
		return err
	}
	changes := d.newBatch()
	changes.setState(state)
	if err := d.commit(changes, false); err != nil {
		return err
	}
	return d.flush()
}
