// Package effect has the effects that several cores return to their drivers.
package effect

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Write sets Key to Value in a key-value store, or deletes Key if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

// Writes are applied atomically and in order.
type Writes []Write

// PutMessage appends a write that sets key to the format version and the encoding of value.
func (w *Writes) PutMessage(key string, value wire.Message) {
	*w = append(*w, Write{Key: key, Value: wire.Encode(protocol.WithVersion(value))})
}

// DeleteKey appends a write that deletes key.
func (w *Writes) DeleteKey(key string) { *w = append(*w, Write{Key: key}) }

// Warnings are lines for the node's log.
type Warnings []string

// Addf appends a formatted line.
func (w *Warnings) Addf(format string, arguments ...any) {
	*w = append(*w, fmt.Sprintf(format, arguments...))
}
