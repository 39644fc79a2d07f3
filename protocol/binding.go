package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Binding restricts a write to the entries of one log. It is zero for a log without a WriteNonce.
type Binding struct {
	// Nonce is the log's WriteNonce.
	Nonce uint64 `json:"nonce"`
	// OriginGeneration is the generation for which the write was first signed, or 0 if that log had no WriteNonce.
	// Only outboxes use it: they restore no write over one with a later origin.
	OriginGeneration uint64 `json:"origin_generation"`
}

// Code implements wire.Message for a Binding that is not zero.
func (b *Binding) Code(c *wire.Codec) {
	codeWriteNonce(c, &b.Nonce)
	c.Uint(&b.OriginGeneration)
}

func codeWriteNonce(c *wire.Codec, nonce *uint64) {
	if c.Uint(nonce); *nonce == 0 {
		c.Failf("write nonce is 0; expected at least 1")
	}
}

// GetBinding returns the binding of a new write.
func (l *Log) GetBinding() Binding {
	nonce := cmp.Or(l.activationNonce, l.WriteNonce)
	if nonce == 0 {
		return Binding{}
	}
	return Binding{Nonce: nonce, OriginGeneration: l.Generation}
}

// A WriteNonce is a number from 1 to 2^48, plus 2^48 times the number of the directly preceding logs whose confirmed writes the initial state has,
// plus 2^52 for entry format 2.
const (
	writeNonceBits   = 48
	maxKeptLogCount  = 15
	format2NonceFlag = (maxKeptLogCount + 1) << writeNonceBits
)

// HasFormat2 reports whether a write with b has entry format 2, and so may name a predecessor.
func (b Binding) HasFormat2() bool { return b.Nonce > format2NonceFlag }

// StartsWithFormat2 reports whether the log has entry format 2 without an activation.
func (d *LogDescriptor) StartsWithFormat2() bool { return d.WriteNonce > format2NonceFlag }

func deriveNonce(statement []byte) uint64 {
	digest := HashBytes(statement)
	return 1 + binary.BigEndian.Uint64(digest[:])>>(64-writeNonceBits)
}

// GenerateWriteNonce returns the WriteNonce of a new directory's first log, which has entry format 2.
func GenerateWriteNonce() uint64 {
	seed := GenerateHash()
	return deriveNonce(seed[:]) + format2NonceFlag
}

// DeriveWriteNonce returns the WriteNonce of the successor of d. ledgerID distinguishes clusters that share a name and an owner.
// The successor has entry format 2 if d starts with it, or isUpgraded says that its initial state has an activation.
func (d *LogDescriptor) DeriveWriteNonce(ledgerID Hash, keepsConfirmedWrites, isUpgraded bool) uint64 {
	nonce := deriveNonce(Statement("write nonce", &ledgerID, Uint(d.Generation+1)))
	if isUpgraded || d.StartsWithFormat2() {
		nonce += format2NonceFlag
	}
	if keepsConfirmedWrites {
		nonce += min(d.countKeptLogs()+1, maxKeptLogCount) << writeNonceBits
	}
	return nonce
}

func (d *LogDescriptor) countKeptLogs() uint64 {
	return (max(d.WriteNonce, 1) - 1) >> writeNonceBits & maxKeptLogCount
}

// KeepsConfirmedWrites reports whether the owner states that the log starts with every confirmed write of that earlier generation.
func (d *LogDescriptor) KeepsConfirmedWrites(generation uint64) bool {
	return generation < d.Generation && d.Generation-generation <= d.countKeptLogs()
}

// CheckBinding returns an error with CodeForbidden if write was signed for another log.
func (l *Log) CheckBinding(write *Write) error {
	if expected := l.GetBinding().Nonce; write.Binding.Nonce != expected {
		return Errorf(CodeForbidden, "write of key %q has write nonce %d; generation %d expects %d, so it is signed for another log or by a client of an earlier release",
			write.Key, write.Binding.Nonce, l.Generation, expected)
	}
	return nil
}

// NeedsBindings reports whether e is invalid for a verifier that cannot decode a Binding.
func (e *Evidence) NeedsBindings() bool {
	return e.containsWrite(func(write *Write) bool { return write.Binding.Nonce != 0 })
}

// containsWrite reports whether matches is true for a write that a verifier of e must decode.
func (e *Evidence) containsWrite(matches func(*Write) bool) bool {
	served, current := e.Observations()
	if e.Rollback != nil {
		served = &e.Rollback.Answer
	}
	var writes []*Write
	var proofs []*StateProof
	for _, observation := range []*Observation{served, current} {
		if observation != nil {
			writes, proofs = append(writes, observation.Entry.Write), append(proofs, observation.State)
		}
	}
	if invalid := e.InvalidEntry; invalid != nil {
		if previous := new(Entry); wire.Decode(invalid.Previous, previous) == nil && invalid.Index > 0 {
			writes = append(writes, previous.Write)
		}
		proofs = append(proofs, invalid.Key, invalid.Registration)
	}
	isMatch := func(write *Write) bool { return write != nil && matches(write) }
	return slices.ContainsFunc(writes, isMatch) || slices.ContainsFunc(proofs, func(proof *StateProof) bool { return proof != nil && isMatch(proof.Record) })
}
