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
	limits   Limits
}

// New returns the contract for genesis. cache may be nil.
func New(genesis *protocol.Genesis, cache *protocol.SignatureCache) *Contract {
	return NewWithLimits(genesis, cache, DefaultLimits())
}

// NewWithLimits is New with other limits.
func NewWithLimits(genesis *protocol.Genesis, cache *protocol.SignatureCache, limits Limits) *Contract {
	return &Contract{genesis: genesis, ledgerID: genesis.ID(), cache: cache, limits: limits}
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
	return &block{Contract: c, state: state, height: height, directLanes: map[protocol.Hash]*directLane{}, identities: map[protocol.Hash]*protocol.Log{}}
}

// block is one block in progress.
type block struct {
	*Contract
	state       *State
	height      uint64
	records     [][]byte
	directLanes map[protocol.Hash]*directLane
	// identities holds the result of protocol.NewLog by log ID.
	identities map[protocol.Hash]*protocol.Log
}

func (l *LogState) isRegistered(sender protocol.PublicKey) bool {
	return sender == l.Descriptor().ServerKey || slices.ContainsFunc(l.Configurations, func(configuration protocol.LogConfiguration) bool {
		_, _, found := configuration.FindAggregator(sender)
		return found
	})
}

// Apply implements api.Execution.
func (b *block) Apply(data []byte) error {
	if api.IsUpgrade(data) {
		return b.applyUpgrade(data)
	}
	if err := b.checkDirectLane(data); err != nil {
		return err
	}
	transaction, err := protocol.OpenTransaction(data, b.ledgerID, b.cache)
	if err != nil {
		return err
	}
	return b.execute(transaction, len(data))
}

// checkDirectLane refuses a direct attestation that this block cannot take, before any signature is verified.
func (b *block) checkDirectLane(data []byte) error {
	var transaction protocol.Transaction
	err := wire.Decode(data, &transaction)
	if log := b.state.FindLog(transaction.Log); err == nil && log != nil && transaction.DirectAttestation != nil && transaction.Ledger == b.ledgerID {
		_, err = b.newAudit(log).selectDirectViews(transaction.DirectAttestation)
	}
	return err
}

func (b *block) newAudit(log *LogState) audit {
	if b.identities[log.ID] == nil {
		b.identities[log.ID] = protocol.NewLog(log.Descriptor(), b.cache)
	}
	return audit{block: b, LogState: log, log: b.identities[log.ID]}
}

// execute dispatches a transaction. Every handler checks first and modifies the state last.
func (b *block) execute(transaction *protocol.Transaction, byteCount int) error {
	if transaction.Configure != nil {
		return b.applyConfigure(transaction)
	}
	if transaction.Policy != nil {
		return b.applyOwnerPolicy(transaction)
	}
	log := b.state.FindLog(transaction.Log)
	if log == nil {
		return fmt.Errorf("log %s is not registered", transaction.Log)
	}
	audit := b.newAudit(log)
	var err error
	switch {
	case transaction.Bundle != nil:
		err = audit.applyBundle(transaction.Sender, transaction.Bundle)
	case transaction.DirectAttestation != nil:
		err = audit.applyDirectAttestation(transaction.DirectAttestation)
	case transaction.Commitment != nil:
		err = audit.applyCommitment(transaction.Sender, transaction.Commitment)
	case transaction.Confirmed != nil:
		err = audit.applyConfirmedCheckpoint(transaction.Sender, transaction.Confirmed)
	case transaction.CrossCheck != nil:
		err = audit.applyCrossCheck(transaction.CrossCheck)
	case transaction.Report != nil:
		err = audit.applyReport(transaction.Sender, transaction.Report)
	case transaction.Retire != nil:
		err = b.applyRetirement(log, transaction)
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
	b.scheduleProposal(b.state.LatestLog())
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

// appendBounded appends element and drops the oldest elements beyond limit.
func appendBounded[T any](elements []T, element T, limit int) []T {
	elements = append(elements, element)
	return elements[max(0, len(elements)-limit):]
}
