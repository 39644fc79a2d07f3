// Package api defines the ledger's pure interfaces: the Application that it
// executes, the messages of a validator's public routes, the rule by which a
// poster chooses among validators' answers, and devnet faults. It performs no I/O.
package api

import (
	"bytes"
	"errors"

	"github.com/tallyrod/tallyrod/protocol"
)

// MaxStateBytes bounds an application's encoded state.
const MaxStateBytes = 8 << 20

// MaxLabelBytes bounds the label of a record.
const MaxLabelBytes = 128

// ErrRedundant marks a transaction whose effect the state already has. Its submission succeeds, and it uses no capacity.
var ErrRedundant = errors.New("redundant transaction")

// Application gives transactions their meaning. Every method must be
// deterministic, must not panic on any transaction, and must not modify its
// arguments. The ledger never calls two methods concurrently.
type Application interface {
	// GetGenesisState returns the state at height 0.
	GetGenesisState() State
	// DecodeState is the inverse of State.Encode.
	DecodeState(encoded []byte) (State, error)
	// BeginBlock starts executing the block at height on its parent's state.
	// The ledger may abandon an Execution without calling End.
	BeginBlock(parent State, height uint64) Execution
	// Admit decides whether transaction may wait in the mempool. height is
	// that of the next block on tip. The error is returned to the submitter.
	//
	// A class above ClassOther must be granted only after the sender's
	// signature has been verified. A transaction that depends on another one
	// that is still pending should be admitted.
	Admit(tip State, height uint64, transaction []byte) (Admission, error)
	// LabelRecord returns the label under which RouteFindRecord finds a final
	// record, at most MaxLabelBytes long, or "" for none.
	LabelRecord(record []byte) string
	// GetRulesVersions returns the version of the rules after state, and the latest that
	// the application can execute. Execution.Apply of an Upgrade changes the former.
	GetRulesVersions(state State) (active, latest uint64)
	// GetLogStatus returns the status that validators endorse for a final state.
	// findRecord returns the final record with a label, or nil.
	GetLogStatus(final State, findRecord func(label string) ([]byte, error)) (*protocol.LogStatus, error)
}

// State is the application's immutable state after one block.
type State interface {
	// Encode returns the canonical encoding, at most MaxStateBytes long. Its
	// SHA-256 is the header's StateRoot.
	Encode() []byte
}

// Execution is one block in progress.
type Execution interface {
	// Apply executes one transaction. An error means that it had no effect: a
	// proposer leaves it out, but a block that contains it is valid. A replay
	// must return an error, or it would count against its sender's quota.
	// With protocol.CodeOverloaded, the transaction stays in the mempool.
	Apply(transaction []byte) error
	// End returns the state after the block and the records that the block
	// appends, each at most protocol.MaxLedgerRecordBytes long.
	End() (state State, records [][]byte)
}

// Class is a transaction's priority. A lower value comes earlier in a block.
type Class uint8

// Priority classes.
const (
	ClassEvidence Class = iota + 1
	ClassRegistered
	// ClassQueued is for anonymous senders, and is served in order of arrival. Each sender
	// has a small limit, and no transaction is evicted for another.
	ClassQueued
	ClassOther
)

// Admission places a transaction in the mempool. Each distinct Admission has its own quota.
type Admission struct {
	Class Class
	// Sender is a public key, a log ID or any other value that identifies the quota.
	Sender [32]byte
}

var unrelatedPrefix = protocol.Statement("unrelated")

// NewUnrelatedTransaction returns a valid transaction that consumes capacity in
// ClassOther and never reaches the application. Distinct payloads give distinct transactions.
func NewUnrelatedTransaction(payload []byte) []byte {
	return append(bytes.Clone(unrelatedPrefix), payload...)
}

// IsUnrelated reports whether transaction came from NewUnrelatedTransaction.
func IsUnrelated(transaction []byte) bool { return bytes.HasPrefix(transaction, unrelatedPrefix) }
