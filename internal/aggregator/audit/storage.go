package audit

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Write sets one key of the core's durable state, or deletes it if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

// The first byte of a key. Keys of one kind sort in the order of the core's lists.
const (
	kindEvidence = 'a'
	kindBundle   = 'b'
	kindHeader   = 'h'
	kindView     = 'v'
)

// header is the scalar durable state.
type header struct {
	// epoch is the acknowledgment epoch. It never decreases.
	epoch uint64
	// finalSequence is the highest configuration sequence in any final state that this node has seen.
	finalSequence uint64
	// hasLostViews says that a view of the ledger could not be stored.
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

func (c *Core) putValue(key string, value wire.Message) {
	c.effects.Writes = append(c.effects.Writes, Write{Key: key, Value: wire.Encode(protocol.WithVersion(value))})
	c.effects.Sync = true
}

func (c *Core) putHeader() { c.putValue(string(kindHeader), &c.header) }

// deleteValue needs no sync: a value that reappears is resolved or forgotten again.
func (c *Core) deleteValue(key string) { c.effects.Writes = append(c.effects.Writes, Write{Key: key}) }

func (c *Core) restore(stored []Write) error {
	for index, write := range stored {
		if write.Key == "" || (index > 0 && write.Key <= stored[index-1].Key) {
			return fmt.Errorf("stored key %x is empty or out of order", write.Key)
		}
		if err := c.restoreValue(write); err != nil {
			return fmt.Errorf("stored key %x: %w", write.Key, err)
		}
	}
	return nil
}

func (c *Core) restoreValue(write Write) error {
	var value wire.Message
	switch write.Key[0] {
	case kindHeader:
		value = &c.header
	case kindView:
		value = appendNew(&c.views)
	case kindBundle:
		value = appendNew(&c.bundles)
	case kindEvidence:
		value = appendNew(&c.evidence)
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
