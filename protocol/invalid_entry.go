package protocol

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// InvalidEntry shows an entry that breaks the transition rule.
type InvalidEntry struct {
	// Checkpoint may have the signature of a Proposal. It then fails VerifyCheckpoint.
	Checkpoint Checkpoint `json:"checkpoint"`
	Index      uint64     `json:"index"`
	// Previous is the encoded entry at Index-1; empty if Index is 0.
	Previous Bytes `json:"previous"`
	Entry    Bytes `json:"entry"`
	// Proof includes the leaves at Index-1 and Index.
	Proof RangeProof `json:"proof"`
	// Key and Registration are under the previous state root. A write needs Key,
	// and Registration if GetRegistrationKey names one.
	Key          *StateProof `json:"key,omitempty"`
	Registration *StateProof `json:"registration,omitempty"`
	// Activation proves the record at ActivationKey under that root, if the log has been upgraded to entry format 2. Against a write
	// of format 2 in a log of format 1, Key proves the absence of that record instead, so verifiers of format 1 can decode the evidence.
	Activation *StateProof `json:"activation,omitempty" sample:"-"`
	// NextPolicy and Policy take the place of the other proofs against a write of format 2 that the owner policy does not allow.
	// Policy proves the latest policy, if there is one, and NextPolicy the absence of the next.
	Policy     *StateProof `json:"policy,omitempty" sample:"-"`
	NextPolicy *StateProof `json:"next_policy,omitempty" sample:"-"`
}

// NewInvalidEntry returns the evidence against the encoded entry at index under proposal, without its proofs.
func NewInvalidEntry(proposal Proposal, index uint64, entry Bytes) *InvalidEntry {
	return &InvalidEntry{Checkpoint: Checkpoint{proposal.Head, proposal.Signature}, Index: index, Entry: entry}
}

// Code implements wire.Message.
func (e *InvalidEntry) Code(c *wire.Codec) {
	e.Checkpoint.Code(c)
	c.Uint(&e.Index)
	CodeEntryBytes(c, &e.Previous)
	CodeEntryBytes(c, &e.Entry)
	e.Proof.Code(c)
	wire.Optional(c, &e.Key)
	proofs, flags := []**StateProof{&e.Registration, &e.Activation, &e.Policy, &e.NextPolicy}, 0
	for bit, proof := range proofs {
		if *proof != nil {
			flags |= 1 << bit
		}
	}
	flags = c.Count(flags, 1<<len(proofs)-1)
	for bit, proof := range proofs {
		if flags&(1<<bit) != 0 {
			if c.Decoding() {
				*proof = new(StateProof)
			}
			(*proof).Code(c)
		}
	}
}

func (*InvalidEntry) getKind() string { return "invalid_entry" }

func (e *InvalidEntry) listSubject() []wire.Message {
	leaf := HashLeaf(e.Entry)
	return []wire.Message{Uint(3), Uint(e.Index), &leaf}
}

func (e *InvalidEntry) verify(log *Log) error {
	_, err := e.FindViolation(log)
	return err
}

// FindViolation describes the rule that the entry breaks. It returns an error
// if the evidence is incomplete or the entry is valid.
func (e *InvalidEntry) FindViolation(log *Log) (string, error) {
	previousRoot, err := e.verifyPosition(log)
	if err != nil {
		return "", err
	}
	var entry Entry
	if malformed := wire.Decode(e.Entry, &entry); malformed != nil {
		return "the entry is malformed: " + malformed.Error(), nil //nolint:nilerr // the decoding error is the violation
	}
	expectedRoot := previousRoot
	if write := entry.Write; write != nil {
		if e.NextPolicy != nil {
			return e.findAuthorityViolation(log, write, previousRoot)
		}
		if log, err = e.verifyFormat(log, write, previousRoot); err != nil {
			return "", err
		}
		// This needs no other state proof, since such an entry is malformed for a verifier that cannot decode a Binding.
		if violation := log.CheckBinding(write); violation != nil && (log.precedesFormat2 || !log.IsActivation(write)) {
			return violation.Error(), nil //nolint:nilerr // the refusal is the violation
		}
		registration, err := e.verifyStateProofs(write.Key, previousRoot)
		if err != nil {
			return "", err
		}
		violation := cmp.Or(log.VerifyWriteSignature(write), log.checkKeyAndPublisher(write, registration))
		if violation == nil && !write.Binding.HasFormat2() { // A write of format 1 is valid only before the first owner policy.
			violation = log.CheckOwnerAuthority(write)
		}
		violation = cmp.Or(violation, checkVersion(write, e.Key.Record.GetVersion(), e.Key.Record.Hash()), write.CheckReplacedRecord(e.Key.Record))
		if violation != nil {
			return violation.Error(), nil //nolint:nilerr // the refusal is the violation
		}
		expectedRoot = e.Key.ComputeRootAfter(write)
	}
	if entry.StateRoot == expectedRoot {
		return "", fmt.Errorf("entry %d is valid", e.Index)
	}
	return fmt.Sprintf("the entry has state root %s; its transition gives %s", entry.StateRoot, expectedRoot), nil
}

// verifyFormat returns log as it is at stateRoot. A write of format 1 needs no proof, because it is invalid after an activation too.
func (e *InvalidEntry) verifyFormat(log *Log, write *Write, stateRoot Hash) (*Log, error) {
	if e.Activation != nil {
		return log.Activate(e.Activation.Record), e.Activation.Verify(stateRoot, ActivationKey)
	}
	if write.Binding.HasFormat2() && !log.StartsWithFormat2() && !log.precedesFormat2 {
		if e.Key == nil || e.Key.Record != nil || e.Key.Verify(stateRoot, ActivationKey) != nil {
			return nil, errors.New("the entry has format 2, and no state proof shows the log's format")
		}
	}
	return log.Activate(nil), nil
}

// verifyPosition checks that both entries are under the checkpoint and returns the state root before Entry.
func (e *InvalidEntry) verifyPosition(log *Log) (Hash, error) {
	if err := log.VerifyProposal(e.Checkpoint.AsProposal()); err != nil {
		return Hash{}, err
	}
	proven, err := e.Proof.Verify(e.Checkpoint.TreeHead)
	if err != nil {
		return Hash{}, err
	}
	if err := proven.CheckLeaf(e.Index, HashLeaf(e.Entry)); err != nil {
		return Hash{}, err
	}
	if e.Index == 0 {
		return log.InitialStateRoot, nil
	}
	if err := proven.CheckLeaf(e.Index-1, HashLeaf(e.Previous)); err != nil {
		return Hash{}, err
	}
	var previous Entry
	err = wire.Decode(e.Previous, &previous)
	return previous.StateRoot, err
}

// verifyStateProofs checks the proofs that a write of key needs and returns its publisher's registration.
func (e *InvalidEntry) verifyStateProofs(key string, stateRoot Hash) (registration *Write, err error) {
	registrationKey, delegable := GetRegistrationKey(key)
	if e.Key == nil || (delegable && e.Registration == nil) {
		return nil, errors.New("a state proof for the write is missing")
	}
	if delegable {
		registration, err = e.Registration.Record, e.Registration.Verify(stateRoot, registrationKey)
	}
	return registration, errors.Join(err, e.Key.Verify(stateRoot, key))
}
