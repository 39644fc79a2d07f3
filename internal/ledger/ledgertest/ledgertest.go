// Package ledgertest provides a genesis and a small application for the ledger's tests.
package ledgertest

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// SenderCount bounds the sender of a transaction.
const SenderCount = 8

const transactionHeaderBytes = 2 + 8

// NewKey returns the deterministic key with a number.
func NewKey(number int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(protocol.HashBytes(fmt.Append(nil, "ledgertest", number)))
}

// NewGenesis returns a valid devnet genesis whose validator at index i has the key NewKey(i).
func NewGenesis(validatorCount int, mode protocol.FinalityMode) *protocol.Genesis {
	newEndpoint := func(number int) protocol.Endpoint {
		return protocol.Endpoint{URL: "https://127.0.0.1:1", PublicKey: NewKey(number).Public()}
	}
	genesis := &protocol.Genesis{
		FormatVersion: protocol.FormatVersion, Devnet: true, StartTime: time.UnixMilli(1_700_000_000_000), Ledger: protocol.DefaultLedgerParameters(),
		Log: protocol.LogConfiguration{
			Descriptor:       protocol.LogDescriptor{Directory: "ledgertest", Owner: NewKey(-1).Public(), ServerKey: NewKey(-2).Public()},
			Servers:          []protocol.Endpoint{newEndpoint(-2)},
			AggregatorGroups: []protocol.AggregatorGroup{{newEndpoint(-3), newEndpoint(-4), newEndpoint(-5), newEndpoint(-6)}},
		},
	}
	genesis.Ledger.Finality = mode
	for index := range validatorCount {
		genesis.Validators = append(genesis.Validators, newEndpoint(index))
	}
	return genesis
}

// NewTransaction returns a transaction of writeCount writes. It has an effect
// only if the sender has applied exactly sequence transactions.
func NewTransaction(class api.Class, sender uint8, sequence uint64, writeCount int) []byte {
	transaction := binary.BigEndian.AppendUint64([]byte{byte(class), sender}, sequence)
	return append(transaction, make([]byte, (writeCount-1)*protocol.LedgerWriteBytes)...)
}

// Application counts each sender's transactions and emits each applied one as
// a record. It admits replays, so that tests reach the ledger's own defenses.
type Application struct{}

// State holds the next sequence number of each sender.
type State [SenderCount]uint64

// Encode implements api.State.
func (s State) Encode() (encoded []byte) {
	for _, sequence := range s {
		encoded = binary.BigEndian.AppendUint64(encoded, sequence)
	}
	return encoded
}

// GetGenesisState implements api.Application.
func (Application) GetGenesisState() api.State { return State{} }

// DecodeState implements api.Application.
func (Application) DecodeState(encoded []byte) (api.State, error) {
	var state State
	_, err := binary.Decode(encoded, binary.BigEndian, &state)
	return state, err
}

// LabelRecord implements api.Application.
func (Application) LabelRecord([]byte) string { return "" }

// GetLogStatus implements api.Application. Each transaction of sender 0 counts as a decided epoch.
func (Application) GetLogStatus(final api.State, _ func(string) ([]byte, error)) (*protocol.LogStatus, error) {
	state, _ := final.(State)
	return &protocol.LogStatus{Configurations: make([]protocol.LogConfiguration, 1), DecidedEpochs: state[0]}, nil
}

// GetRulesVersions implements api.Application.
func (Application) GetRulesVersions(api.State) (active, latest uint64) { return 1, 1 }

// BeginBlock implements api.Application.
func (Application) BeginBlock(parent api.State, _ uint64) api.Execution {
	state, _ := parent.(State)
	return &execution{state: state}
}

// Admit implements api.Application.
func (Application) Admit(_ api.State, _ uint64, transaction []byte) (api.Admission, error) {
	if err := checkTransaction(transaction); err != nil {
		return api.Admission{}, err
	}
	return api.Admission{Class: api.Class(transaction[0]), Sender: [32]byte{transaction[1]}}, nil
}

func checkTransaction(transaction []byte) error {
	if len(transaction) < transactionHeaderBytes || transaction[0] == 0 || api.Class(transaction[0]) > api.ClassOther || transaction[1] >= SenderCount {
		return fmt.Errorf("transaction of %d bytes is malformed", len(transaction))
	}
	return nil
}

type execution struct {
	state   State
	records [][]byte
}

func (e *execution) Apply(transaction []byte) error {
	if err := checkTransaction(transaction); err != nil {
		return err
	}
	next := &e.state[transaction[1]]
	if sequence := binary.BigEndian.Uint64(transaction[2:]); sequence != *next {
		return fmt.Errorf("sequence is %d; expected %d", sequence, *next)
	}
	*next++
	e.records = append(e.records, transaction)
	return nil
}

func (e *execution) End() (api.State, [][]byte) { return e.state, e.records }

// GetFinalityDepth returns the depth at which a block is final while every validator leads in turn.
func GetFinalityDepth(genesis *protocol.Genesis) uint64 {
	if genesis.Ledger.Finality == protocol.FinalityDepth {
		return max(genesis.Ledger.ConfirmationDepth, uint64(len(genesis.Validators)/2+1))
	}
	return genesis.Ledger.ConfirmationDepth
}
