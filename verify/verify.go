// Package verify checks verdict files offline. Its only source of trust is the
// genesis file: it needs no network, and the convicted server may be long gone.
package verify

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// MaxFileBytes bounds a verdict file.
const MaxFileBytes = 16 << 20

// ProvenRecord is a ledger record in readable form, with its finality proof.
type ProvenRecord struct {
	// Record is the decoding of Proof.Record.
	Record protocol.Record      `json:"record"`
	Proof  protocol.RecordProof `json:"proof"`
}

// File is a self-contained verdict or conviction.
type File struct {
	FormatVersion uint64 `json:"format_version"`
	ProvenRecord
	// Cause is the conviction on which a convicted verdict rests.
	Cause *ProvenRecord `json:"cause,omitempty"`
}

// NewFile assembles a file from the proof of a verdict or conviction record.
// cause is the proof of record Verdict.ConvictionIndex for a convicted verdict, and otherwise nil.
func NewFile(proof, cause *protocol.RecordProof) (*File, error) {
	file := &File{FormatVersion: protocol.FormatVersion, ProvenRecord: ProvenRecord{Proof: *proof}}
	if err := wire.Decode(proof.Record, &file.Record); err != nil {
		return nil, err
	}
	if cause != nil {
		file.Cause = &ProvenRecord{Proof: *cause}
		if err := wire.Decode(cause.Record, &file.Cause.Record); err != nil {
			return nil, err
		}
	}
	return file, nil
}

// Result is a file that passed Check.
type Result struct {
	File
	genesis *protocol.Genesis
}

// Check verifies the JSON verdict file in data: that the record is final on the
// ledger of genesis, that any evidence convicts, and that every readable field
// agrees with the proven bytes.
func Check(genesis *protocol.Genesis, data []byte) (*Result, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("verdict file has %d bytes; the limit is %d", len(data), MaxFileBytes)
	}
	var stated File
	if err := protocol.DecodeVersionedJSON(data, &stated); err != nil {
		return nil, fmt.Errorf("cannot be read as a verdict file: %w", err)
	}
	var cause *protocol.RecordProof
	if stated.Cause != nil {
		cause = &stated.Cause.Proof
	}
	file, err := NewFile(&stated.Proof, cause)
	if err != nil {
		return nil, err
	}
	if err := file.verify(genesis); err != nil {
		return nil, err
	}
	if err := compareJSON(data, file); err != nil {
		return nil, err
	}
	return &Result{File: *file, genesis: genesis}, nil
}

func (f *File) verify(genesis *protocol.Genesis) error {
	verdict := f.Record.Verdict
	if verdict == nil && f.Record.Conviction == nil {
		return errors.New("the record is neither a verdict nor a conviction")
	}
	if err := f.ProvenRecord.verify(genesis); err != nil {
		return err
	}
	if convicted := verdict != nil && verdict.Outcome == protocol.Convicted; convicted != (f.Cause != nil) {
		return errors.New("cause must be present if and only if the verdict is convicted")
	}
	if f.Cause == nil {
		return nil
	}
	if f.Cause.Record.Conviction == nil || f.Cause.Record.Log != f.Record.Log || f.Cause.Proof.Index != verdict.ConvictionIndex {
		return fmt.Errorf("cause is not the conviction at record index %d", verdict.ConvictionIndex)
	}
	return f.Cause.verify(genesis)
}

// verify checks finality, and judges evidence again rather than trusting the validators with it.
func (r *ProvenRecord) verify(genesis *protocol.Genesis) error {
	if err := r.Proof.Verify(genesis, nil); err != nil {
		return fmt.Errorf("the record is not final on this ledger: %w", err)
	}
	conviction := r.Record.Conviction
	if conviction == nil {
		return nil
	}
	log := protocol.NewLog(conviction.Descriptor, nil)
	if log.ID != r.Record.Log || log.DirectoryID != protocol.NewLog(genesis.Log.Descriptor, nil).DirectoryID {
		return errors.New("the conviction is not of a log of this genesis file's directory")
	}
	return log.VerifyEvidence(&conviction.Evidence)
}

// compareJSON requires data to state exactly what proven does, in any layout and field order.
func compareJSON(data []byte, proven any) error {
	expected, err := json.Marshal(proven)
	if err != nil {
		return err
	}
	var statedTree, expectedTree any
	if err := errors.Join(protocol.DecodeJSON(data, &statedTree), json.Unmarshal(expected, &expectedTree)); err != nil {
		return err
	}
	// A repeated field would be invisible in the trees, yet could mislead a reader.
	if !reflect.DeepEqual(statedTree, expectedTree) || countTokens(data) != countTokens(expected) {
		return errors.New("a stated field differs from the record that the proof covers")
	}
	return nil
}

func countTokens(document []byte) int {
	decoder := json.NewDecoder(bytes.NewReader(document[bytes.IndexByte(document, '{'):]))
	for tokenCount := 0; ; tokenCount++ {
		if _, err := decoder.Token(); err != nil {
			return tokenCount
		}
	}
}
