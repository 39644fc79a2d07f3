package audit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The first byte of a key. Keys of one kind sort in the order of the core's lists.
const (
	kindEvidence     = 'a'
	kindBundle       = 'b'
	kindSuspension   = 'c'
	kindDeletion     = 'd'
	kindHeader       = 'h'
	kindHandover     = 'k'
	kindMinReadSize  = 'm'
	kindNewDisk      = 'n'
	kindPolicy       = 'o'
	kindCosignatures = 'q'
	kindSegment      = 's'
	kindStartVotes   = 't' // of earlier releases; ignored
	kindView         = 'v'
	kindOverflowView = 'x'
	kindReceipt      = 'y'
	kindLastHeight   = 'z'
)

// FirstOverflowKey is the least key that the core reads only through Config.ScanStored.
const FirstOverflowKey = string(kindOverflowView)

// header is the scalar durable state.
type header struct {
	// epoch is the acknowledgment epoch. It never decreases.
	epoch uint64
	// finalSequence is only read. Only a takeover ends the signing under a configuration.
	finalSequence uint64
	// hasLostViews is only read. The recovery from the peers restores those views, as it does for an empty disk.
	hasLostViews bool
}

// Code implements wire.Message.
func (h *header) Code(c *wire.Codec) {
	c.Uint(&h.epoch)
	c.Uint(&h.finalSequence)
	c.Bool(&h.hasLostViews)
}

func makeKey(kind byte, number uint64, hash protocol.Hash) string {
	return string(append(binary.BigEndian.AppendUint64([]byte{kind}, number), hash[:]...))
}

func makeViewKey(view *view) string { return makeKey(kindView, view.Size, view.Root) }

func makeBundleKey(bundle *protocol.Bundle) string {
	return makeKey(kindBundle, bundle.Epoch, protocol.Hash{})
}

func makeEvidenceKey(entry *pendingEvidence) string {
	return makeKey(kindEvidence, entry.epoch, entry.id)
}

func makeSegmentKey(held *segment) string { return makeKey(kindSegment, held.epoch, protocol.Hash{}) }

func makeOverflowPrefix(epoch uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{kindOverflowView}, epoch))
}

// makeOverflowKey omits the root, because a second view of one size convicts.
func makeOverflowKey(epoch, size uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(makeOverflowPrefix(epoch)), size))
}

func makeReceiptKey(observation *protocol.Observation) string {
	keyHash := protocol.HashKey(observation.Key)
	key := binary.BigEndian.AppendUint64(append([]byte{kindReceipt}, keyHash[:]...), observation.Record().GetVersion())
	return string(append(binary.BigEndian.AppendUint64(key, observation.Index), observation.Checkpoint.Root[:]...))
}

func (c *Core) putValue(key string, value wire.Message) {
	c.effects.Writes.PutMessage(key, value)
	c.effects.Sync = true
}

// scanStored halts the core if the disk fails.
func (c *Core) scanStored(prefix, start string, limit int) []effect.Write {
	stored, err := c.config.ScanStored(prefix, max(prefix, start), limit)
	c.err = cmp.Or(c.err, err)
	return stored
}

// decodeValue halts the core and returns false if stored is corrupt.
func (c *Core) decodeValue(stored effect.Write, value wire.Message) bool {
	err := wire.Decode(stored.Value, protocol.WithVersion(value))
	if err != nil {
		c.err = cmp.Or(c.err, fmt.Errorf("stored key %x: %w", stored.Key, err))
	}
	return err == nil
}

func (c *Core) getValue(key string, value wire.Message) (found bool) {
	stored := c.scanStored(key, key, 1)
	return len(stored) == 1 && c.decodeValue(stored[0], value)
}

func (c *Core) putHeader() { c.putValue(string(kindHeader), &c.header) }

// deleteValue needs no sync: a value that reappears is resolved or forgotten again.
func (c *Core) restore(stored []effect.Write) error {
	for index, write := range stored {
		if write.Key == "" || (index > 0 && write.Key <= stored[index-1].Key) {
			return fmt.Errorf("stored key %x is empty or out of order", write.Key)
		}
		if err := c.restoreValue(write); err != nil {
			return fmt.Errorf("stored key %x: %w", write.Key, err)
		}
	}
	c.forced.withheld.vouchedSize = max(c.log.Size, c.suspension.retained.Size)
	return nil
}

func (c *Core) restoreValue(write effect.Write) error {
	var value wire.Message
	switch write.Key[0] {
	case kindHeader:
		value = &c.header
	case kindSuspension:
		value = &c.suspension
	case kindHandover:
		value = &c.handover
	case kindNewDisk:
		value = &c.newDisk
	case kindPolicy:
		value = &c.policy
	case kindCosignatures:
		value = c.confirmations
	case kindView:
		value = appendNew(&c.views)
	case kindBundle:
		value = appendNew(&c.bundles)
	case kindEvidence:
		value = appendNew(&c.evidence)
	case kindDeletion:
		return c.restoreDeletion(write.Value)
	case kindMinReadSize:
		value = &c.forced
	case kindSegment:
		value = appendNew(&c.segments)
	case kindStartVotes, kindOverflowView, kindReceipt, kindLastHeight:
		return nil
	default:
		return errors.New("unknown kind of key")
	}
	return wire.Decode(write.Value, protocol.WithVersion(value))
}

func appendNew[T any](elements *[]*T) *T {
	element := new(T)
	*elements = append(*elements, element)
	return element
}
