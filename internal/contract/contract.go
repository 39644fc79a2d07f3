// Package contract is the audit contract: a pure, deterministic state machine
// that every validator executes. It cross-checks the server's commitments
// against the views that clients attested, and emits verdicts and convictions.
//
// A transaction only fills its sender's slot or adds verified facts. Epochs are
// closed and decided at the end of a block, in decide.go.
package contract

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ErrPremature marks a transaction that has no effect now but may have one in a later block.
var ErrPremature = errors.New("not applicable yet")

func errPrematuref(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrPremature, fmt.Sprintf(format, arguments...))
}

// Contract implements api.Application.
type Contract struct {
	genesis  *protocol.Genesis
	ledgerID protocol.Hash
	cache    *protocol.SignatureCache
}

// New returns the contract for genesis. cache may be nil.
func New(genesis *protocol.Genesis, cache *protocol.SignatureCache) *Contract {
	return &Contract{genesis: genesis, ledgerID: genesis.ID(), cache: cache}
}

// GetGenesisState implements api.Application.
func (c *Contract) GetGenesisState() api.State {
	return &State{Logs: []LogState{newLogState(c.genesis.Log)}}
}

func newLogState(configuration protocol.LogConfiguration) LogState {
	return LogState{
		ID:             configuration.Descriptor.ComputeID(),
		Configurations: []protocol.LogConfiguration{configuration},
		NextEpoch:      configuration.FirstEpoch,
		OpenEpoch:      configuration.FirstEpoch,
	}
}

// DecodeState implements api.Application.
func (c *Contract) DecodeState(encoded []byte) (api.State, error) {
	state, err := DecodeState(encoded)
	if err != nil {
		return nil, err
	}
	return state, nil
}

// BeginBlock implements api.Application.
func (c *Contract) BeginBlock(parent api.State, height uint64) api.Execution {
	return c.beginBlock(parent, height)
}

func (c *Contract) beginBlock(parent api.State, height uint64) *block {
	state := parent.(*State).clone() //nolint:forcetypeassert // the ledger passes back only this contract's states
	if height%c.genesis.Ledger.EpochBlocks == 0 {
		for index := range state.Logs {
			state.Logs[index].EpochConvictionCount = 0
		}
	}
	return &block{Contract: c, state: state, height: height}
}

// Admit implements api.Application by a trial execution.
func (c *Contract) Admit(tip api.State, height uint64, data []byte) (api.Admission, error) {
	transaction, err := protocol.OpenTransaction(data, c.ledgerID, c.cache)
	if err != nil {
		return api.Admission{}, err
	}
	trial := c.beginBlock(tip, height)
	admission := trial.classify(transaction)
	err = trial.execute(transaction, len(data))
	if errors.Is(err, ErrPremature) && (admission.Class != api.ClassOther || transaction.Evidence != nil) {
		return admission, nil
	}
	return admission, err
}

// block is one block in progress.
type block struct {
	*Contract
	state       *State
	height      uint64
	records     [][]byte
	directCount int
}

func (b *block) classify(transaction *protocol.Transaction) api.Admission {
	log, sender := b.state.FindLog(transaction.Log), transaction.Sender
	switch {
	case (transaction.Configure != nil || transaction.Retire != nil) && sender == b.genesis.Log.Descriptor.Owner:
		return api.Admission{Class: api.ClassRegistered, Sender: sender}
	case log == nil:
		return api.Admission{Class: api.ClassOther}
	case transaction.Evidence != nil && log.ConvictionCount == 0:
		return api.Admission{Class: api.ClassEvidence, Sender: log.ID}
	case transaction.DirectAttestation != nil || !log.isRegistered(sender):
		// A lane per log keeps these apart from unrelated traffic.
		return api.Admission{Class: api.ClassOther, Sender: log.ID}
	case transaction.Evidence != nil:
		// Large evidence has its own quota, so it cannot delay its sender's bundles and reports.
		return api.Admission{Class: api.ClassRegistered, Sender: protocol.HashBytes(sender[:])}
	}
	return api.Admission{Class: api.ClassRegistered, Sender: sender}
}

func (l *LogState) isRegistered(sender protocol.PublicKey) bool {
	return sender == l.Descriptor().ServerKey || slices.ContainsFunc(l.Configurations, func(configuration protocol.LogConfiguration) bool {
		_, _, found := configuration.FindAggregator(sender)
		return found
	})
}

// Apply implements api.Execution.
func (b *block) Apply(data []byte) error {
	transaction, err := protocol.OpenTransaction(data, b.ledgerID, b.cache)
	if err != nil {
		return err
	}
	return b.execute(transaction, len(data))
}

// execute dispatches a transaction. Every handler checks first and modifies the state last.
func (b *block) execute(transaction *protocol.Transaction, byteCount int) error {
	if transaction.Configure != nil {
		return b.applyConfigure(transaction)
	}
	log := b.state.FindLog(transaction.Log)
	if log == nil {
		return fmt.Errorf("log %s is not registered", transaction.Log)
	}
	audit := audit{block: b, LogState: log, log: protocol.NewLog(log.Descriptor(), b.cache)}
	var err error
	switch {
	case transaction.Bundle != nil:
		err = audit.applyBundle(transaction.Sender, transaction.Bundle)
	case transaction.DirectAttestation != nil:
		err = audit.applyDirectAttestation(transaction.DirectAttestation)
	case transaction.Commitment != nil:
		err = audit.applyCommitment(transaction.Commitment)
	case transaction.CrossCheck != nil:
		err = audit.applyCrossCheck(transaction.CrossCheck)
	case transaction.Report != nil:
		err = audit.applyReport(transaction.Sender, transaction.Report)
	case transaction.Retire != nil:
		err = log.applyRetirement(transaction.Sender)
	default:
		err = audit.applyEvidence(transaction.Evidence)
	}
	if err == nil {
		log.LedgerWrites += protocol.CountWrites(byteCount)
	}
	return err
}

// End implements api.Execution.
func (b *block) End() (api.State, [][]byte) {
	for index := range b.state.Logs {
		b.endLog(&b.state.Logs[index])
	}
	return b.state, b.records
}

// emit appends a record and returns its index.
func (b *block) emit(logID protocol.Hash, record protocol.Record) uint64 {
	record.Log, record.Height = logID, b.height
	b.records = append(b.records, wire.Encode(&record))
	b.state.RecordCount++
	return b.state.RecordCount - 1
}

func (b *block) applyConfigure(transaction *protocol.Transaction) error {
	configuration, log := *transaction.Configure, b.state.LatestLog()
	latest, descriptor := log.LatestConfiguration(), configuration.Descriptor
	currentEpoch := b.genesis.Ledger.EpochAt(b.height)
	switch {
	case transaction.Sender != latest.Descriptor.Owner:
		return errors.New("only the directory owner may configure a log")
	case configuration.Sequence != latest.Sequence+1:
		return fmt.Errorf("configuration has sequence %d; expected %d", configuration.Sequence, latest.Sequence+1)
	case descriptor.Directory != latest.Descriptor.Directory || descriptor.Owner != latest.Descriptor.Owner || transaction.Log != descriptor.ComputeID():
		return errors.New("configuration names another directory, owner or log")
	case configuration.FirstEpoch > currentEpoch+MaxPendingEpochs:
		return fmt.Errorf("first_epoch is %d; expected at most %d", configuration.FirstEpoch, currentEpoch+MaxPendingEpochs)
	}
	if err := configuration.Validate(); err != nil {
		return err
	}
	if transaction.Log == log.ID {
		if earliest := max(currentEpoch, latest.FirstEpoch) + 1; configuration.FirstEpoch < earliest {
			return fmt.Errorf("first_epoch is %d; expected at least %d", configuration.FirstEpoch, earliest)
		}
		if len(log.Configurations) == maxConfigurations {
			return fmt.Errorf("%d configurations are already scheduled", maxConfigurations-1)
		}
		log.Configurations = append(log.Configurations, configuration)
	} else {
		if descriptor.Generation != latest.Descriptor.Generation+1 {
			return fmt.Errorf("successor has generation %d; expected %d", descriptor.Generation, latest.Descriptor.Generation+1)
		}
		if earliest := b.genesis.Ledger.OpenEpochAt(b.height); configuration.FirstEpoch < earliest {
			return fmt.Errorf("first_epoch is %d; expected at least %d", configuration.FirstEpoch, earliest)
		}
		log.Retired = true
		b.state.Logs = appendBounded(b.state.Logs, newLogState(configuration), maxLogs)
	}
	b.state.ConfigurationIndex = b.emit(transaction.Log, protocol.Record{Configuration: &configuration})
	return nil
}

func (l *LogState) applyRetirement(sender protocol.PublicKey) error {
	if sender != l.Descriptor().Owner {
		return errors.New("only the directory owner may retire a log")
	}
	if l.Retired {
		return errors.New("the log is already retired")
	}
	l.Retired = true
	return nil
}

// appendBounded appends element and drops the oldest elements beyond limit.
func appendBounded[T any](elements []T, element T, limit int) []T {
	elements = append(elements, element)
	return elements[max(0, len(elements)-limit):]
}
