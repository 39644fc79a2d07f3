package api

import "github.com/tallyrod/tallyrod/protocol"

// RecordLocation identifies a key's current record and its entry. It is zero for a key that was never written.
type RecordLocation struct {
	Hash protocol.Hash
	// LogSize is the least size at which the log is known to have the record.
	LogSize uint64
}
