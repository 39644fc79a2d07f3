package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// MaxEntryBytes bounds a log leaf. Every valid entry is smaller; a larger leaf
// does not fit in evidence and counts as withheld.
const MaxEntryBytes = 2048

// Entry is one leaf of the log: a write, or a tick if Write is nil.
type Entry struct {
	// TimestampMillis is the server's Unix time. No rule depends on it.
	TimestampMillis uint64 `json:"timestamp_ms"`
	// StateRoot is the root of the state trie after this entry.
	StateRoot Hash   `json:"state_root"`
	Write     *Write `json:"write,omitempty"`
	// ReadsRoot is the batch root of the read requests that a tick answers; zero if there are none.
	ReadsRoot Hash `json:"reads_root,omitzero"`
}

// Code implements wire.Message.
func (e *Entry) Code(c *wire.Codec) {
	c.Version(FormatVersion)
	c.Uint(&e.TimestampMillis)
	e.StateRoot.Code(c)
	if wire.Optional(c, &e.Write); e.Write == nil {
		e.ReadsRoot.Code(c)
	}
}

// LeafHash returns the RFC 6962 hash of the entry's encoding.
func (e *Entry) LeafHash() Hash { return wire.Transform(e, HashLeaf) }

// CodeEntryBytes codes an encoded entry, which may be malformed, as a byte string.
func CodeEntryBytes(c *wire.Codec, entry *Bytes) { wire.Bytes(c, entry, MaxEntryBytes) }
