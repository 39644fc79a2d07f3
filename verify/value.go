package verify

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// valueProofMagic starts the file of a ValueProof, which is binary so that it is small.
const valueProofMagic = "tallyrod value proof\n"

// ValueProof shows that a record was current after Anchor became final, in a saved log that a final verdict calls consistent.
type ValueProof struct {
	// Anchor is in the nonce of the read. Its votes cannot be predicted, unlike the hash of an empty block (journal/stapled-proofs.md).
	Anchor protocol.FinalityProof
	Salt   protocol.Hash
	// View is the other input of the nonce, if the reader had one.
	View *protocol.Checkpoint
	// Receipt has the read, and its link to the audited log of Verdict.
	Receipt OperationReceipt
	Verdict protocol.RecordProof
	// Progress shows that the read is saved. A verdict also covers the entries that follow a withheld owner policy or deletion, which are not.
	// It is zero in a proof of the fourth release.
	Progress protocol.RecordProof
}

// ErrNotProvenSaved says that a proof of the fourth release passes every check that this release made. Together with the
// provider, a stolen key can make such a proof after its replacement, so accept it only if its origin is trusted.
var ErrNotProvenSaved = errors.New("it has the format of the fourth release, which does not show that the value is saved")

// Code implements wire.Message.
func (p *ValueProof) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	p.Anchor.Code(c)
	p.Salt.Code(c)
	wire.Optional(c, &p.View)
	p.Receipt.Code(c)
	if p.Verdict.Code(c); p.hasProgress() || (c.Decoding() && c.HasInput()) {
		if p.Progress.Code(c); !p.hasProgress() {
			c.Failf("the progress record is empty")
		}
	}
}

func (p *ValueProof) hasProgress() bool { return len(p.Progress.Record) > 0 }

// ComputeNonceSalt returns the salt of protocol.DeriveNonce for the read.
func (p *ValueProof) ComputeNonceSalt() protocol.Hash {
	return protocol.HashBytes(protocol.Statement("value proof", &p.Salt, &p.Anchor))
}

// Encode returns the content of the proof's file.
func (p *ValueProof) Encode() []byte { return wire.Append([]byte(valueProofMagic), p) }

// IsValueProof reports whether data is meant for CheckValue.
func IsValueProof(data []byte) bool { return bytes.HasPrefix(data, []byte(valueProofMagic)) }

// ProvenValue is the result of CheckValue.
type ProvenValue struct {
	Key     string             `json:"key"`
	Version uint64             `json:"version"`
	Signer  protocol.PublicKey `json:"signer"`
	// CurrentAt is a time, by the validators' clocks, at or after which the value was still current.
	CurrentAt time.Time `json:"current_at"`
	// Epoch is that of the consistent verdict.
	Epoch uint64 `json:"epoch"`
}

// CheckValue verifies that the proof in data shows value as that of key, at most maxAge before now.
// With ErrNotProvenSaved, it returns the value too.
func CheckValue(genesis *protocol.Genesis, data []byte, key string, value []byte, now time.Time, maxAge time.Duration) (*ProvenValue, error) {
	var proof ValueProof
	if !IsValueProof(data) {
		return nil, errors.New("it is not a proof from 'tallyrod get --proof'")
	} else if err := wire.Decode(data[len(valueProofMagic):], &proof); err != nil {
		return nil, fmt.Errorf("cannot be read as a value proof: %w", err)
	}
	verdict, err := proof.verify(genesis)
	if err != nil {
		return nil, err
	}
	observation, currentAt := &proof.Receipt.Observation, genesis.GetSlotStart(proof.Anchor.Header.Slot).UTC()
	switch record, age := observation.Record(), now.Sub(currentAt); {
	case observation.Key != key:
		return nil, fmt.Errorf("the proof is for key %q; expected %q", observation.Key, key)
	case record == nil || record.Tombstone || record.ValueHash != protocol.HashBytes(value):
		return nil, fmt.Errorf("the proof does not show a value with SHA-256 %s", protocol.HashBytes(value))
	case age > maxAge || age < -maxAge:
		return nil, fmt.Errorf("the value is proven current at %s, which is %s from this clock; the limit is %s", currentAt.Format(time.RFC3339), age.Abs().Round(time.Second), maxAge)
	default:
		if !proof.hasProgress() {
			err = ErrNotProvenSaved
		}
		return &ProvenValue{Key: key, Version: record.Version, Signer: record.Signer, CurrentAt: currentAt, Epoch: verdict.Epoch}, err
	}
}

func (p *ValueProof) verify(genesis *protocol.Genesis) (*protocol.Verdict, error) {
	var record protocol.Record
	if err := errors.Join(p.Anchor.Verify(genesis, nil), p.Verdict.Verify(genesis, nil)); err != nil {
		return nil, fmt.Errorf("a block is not final on this ledger: %w", err)
	}
	log, observation := protocol.NewLog(p.Receipt.Descriptor, nil), &p.Receipt.Observation
	if wire.Decode(p.Verdict.Record, &record) != nil || record.Verdict == nil || record.Verdict.Outcome != protocol.Consistent || record.Log != log.ID {
		return nil, fmt.Errorf("the record is not a consistent verdict on log %s", log.ID)
	}
	if p.hasProgress() {
		if err := p.verifyProgress(genesis, log.ID); err != nil {
			return nil, err
		}
	}
	if _, err := log.VerifyObservation(observation); err != nil {
		return nil, fmt.Errorf("the server did not sign the read: %w", err)
	}
	var view protocol.Checkpoint
	if p.View != nil {
		view = *p.View
	}
	if observation.Read == nil || observation.Read.Nonce != protocol.DeriveNonce(p.ComputeNonceSalt(), view) {
		return nil, errors.New("the nonce of the read does not contain the final block")
	}
	return record.Verdict, verifyAuditProof(p.Receipt.AuditProof, observation.Checkpoint.TreeHead, record.Verdict)
}

// verifyProgress needs no further proof: the saved and the audited head are commitments of one log, so the audit proof links the read to both.
func (p *ValueProof) verifyProgress(genesis *protocol.Genesis, logID protocol.Hash) error {
	if err := p.Progress.Verify(genesis, nil); err != nil {
		return fmt.Errorf("a block is not final on this ledger: %w", err)
	}
	var record protocol.Record
	if size := p.Receipt.Observation.Checkpoint.Size; wire.Decode(p.Progress.Record, &record) != nil || record.Progress == nil || record.Log != logID || record.Progress.Saved.Size < size {
		return fmt.Errorf("no progress record shows that log %s has saved the read at size %d", logID, size)
	}
	return nil
}
