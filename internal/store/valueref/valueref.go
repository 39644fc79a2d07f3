// Package valueref defines what a server's batch holds in place of a large value. It is pure, so the sequencing core and the store share it.
package valueref

import (
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Reference stands for a value that was staged before its write was submitted.
type Reference struct {
	// WriteIndex is the index of the write in its submission or batch.
	WriteIndex, ValueBytes uint64
	// ExpirySize is the log size until which the holders keep the value.
	ExpirySize uint64
	// Certificate is an encoded api.Certificate. It is empty in a batch of an earlier release.
	Certificate []byte `sample:"-"`
}

// MakeReference returns the reference of the write at writeIndex.
func MakeReference(writeIndex int, certificate *api.Certificate) Reference {
	return Reference{uint64(writeIndex), certificate.ValueBytes, certificate.ExpiryIndex, wire.Encode(certificate)}
}

// HasExpired reports whether a write that would get the log index entryIndex must be refused, because its value may be deleted.
func (r *Reference) HasExpired(entryIndex uint64) bool { return entryIndex >= r.ExpirySize }

// Code implements wire.Message. It omits Certificate.
func (r *Reference) Code(c *wire.Codec) {
	c.Uint(&r.WriteIndex)
	c.Uint(&r.ValueBytes)
	c.Uint(&r.ExpirySize)
}
