package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Observation is the server's signed word on a key's record after the entry at Index.
type Observation struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	Index      uint64     `json:"index"`
	Entry      Entry      `json:"entry"`
	Proof      RangeProof `json:"proof"`
	Key        string     `json:"key"`
	// State proves the record under Entry.StateRoot. It is nil if Entry is a write of Key.
	State *StateProof `json:"state,omitempty"`
	// Read, if present, shows that the server answered a read of Key at Entry.
	Read *ReadWitness `json:"read,omitempty"`
}

// Code implements wire.Message.
func (o *Observation) Code(c *wire.Codec) {
	o.Checkpoint.Code(c)
	c.Uint(&o.Index)
	o.Entry.Code(c)
	o.Proof.Code(c)
	c.String(&o.Key, MaxKeyBytes)
	wire.Optional(c, &o.State)
	wire.Optional(c, &o.Read)
}

// Record returns the observed record, or nil if the key is shown as never written.
func (o *Observation) Record() *Write {
	if o.State != nil {
		return o.State.Record
	}
	return o.Entry.Write
}

// Contradicts reports whether o and earlier, two verified observations of one
// key, cannot both be in a valid log: o is at the same or a later position with
// a lower version, or one version has two records.
func (o *Observation) Contradicts(earlier *Observation) bool {
	record, earlierRecord := o.Record(), earlier.Record()
	if record.GetVersion() < earlierRecord.GetVersion() {
		return o.Index >= earlier.Index
	}
	return record != nil && earlierRecord != nil && record.Version == earlierRecord.Version && *record != *earlierRecord
}

// VerifyObservation checks the signature and proofs of observation, and returns
// a copy whose proof has no other cuts, which bounds its size in evidence.
func (l *Log) VerifyObservation(observation *Observation) (*Observation, error) {
	if err := l.VerifyCheckpoint(observation.Checkpoint); err != nil {
		return nil, err
	}
	proven, err := observation.Proof.Verify(observation.Checkpoint.TreeHead)
	if err != nil {
		return nil, err
	}
	entry := &observation.Entry
	if err := proven.CheckLeaf(observation.Index, entry.LeafHash()); err != nil {
		return nil, err
	}
	if observation.State != nil {
		if err := observation.State.Verify(entry.StateRoot, observation.Key); err != nil {
			return nil, err
		}
	} else if entry.Write == nil || entry.Write.Key != observation.Key {
		return nil, fmt.Errorf("observation has neither a write nor a state proof of key %q", observation.Key)
	}
	if read := observation.Read; read != nil {
		if !slices.Contains(read.KeyHashes, HashKey(observation.Key)) {
			return nil, errors.New("observed read request does not name the observed key")
		}
		if err := read.verify(entry); err != nil {
			return nil, err
		}
	}
	narrowed := *observation
	narrowed.Proof, err = proven.Narrow(observation.Index, observation.Index+1)
	return &narrowed, err
}
