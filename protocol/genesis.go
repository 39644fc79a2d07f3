package protocol

import (
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Fixed parameters of the ledger.
const (
	// LedgerWriteBytes is the size of one ledger write; a larger transaction uses several.
	LedgerWriteBytes = 512
	// MaxForkDepth is the deepest fork that every timing guarantee allows for.
	MaxForkDepth  = 6
	MinValidators = 4
	MaxValidators = 100
	// MinDeadlineBlocks leaves an honest provider the blocks to see an epoch close and to post its commitment.
	MinDeadlineBlocks = 4
)

// FinalityMode selects when a block is final.
type FinalityMode string

// Finality modes.
const (
	// FinalityQuorum requires depth k and a lock by more than two thirds of the validators.
	FinalityQuorum FinalityMode = "quorum"
	// FinalityDepth requires depth k alone until rules version 3 is active, and then the same as FinalityQuorum.
	FinalityDepth FinalityMode = "depth"
)

// LedgerParameters are the timing and capacity rules of the ledger and of the audit.
type LedgerParameters struct {
	Finality            FinalityMode `json:"finality"`
	BlockIntervalMillis uint64       `json:"block_interval_ms"`
	WritesPerBlock      uint64       `json:"writes_per_block"`
	// ConfirmationDepth is k.
	ConfirmationDepth uint64 `json:"confirmation_depth"`
	EpochBlocks       uint64 `json:"epoch_blocks"`
	// WindowBlocks is W: how long after its boundary an epoch still accepts attestations.
	WindowBlocks uint64 `json:"window_blocks"`
	// DeadlineBlocks is D: the number of counted overdue reports that an aggregator needs.
	DeadlineBlocks uint64 `json:"deadline_blocks"`
}

// DefaultLedgerParameters returns 200 writes/s, 30 s epochs and finality after 6 s.
func DefaultLedgerParameters() LedgerParameters {
	return LedgerParameters{
		Finality: FinalityQuorum, BlockIntervalMillis: 500, WritesPerBlock: 100,
		ConfirmationDepth: 12, EpochBlocks: 60, WindowBlocks: 16, DeadlineBlocks: 12,
	}
}

// BlockInterval returns the length of a slot.
func (p LedgerParameters) BlockInterval() time.Duration {
	return time.Duration(p.BlockIntervalMillis) * time.Millisecond
}

// EpochDuration returns the length of an epoch in which no slot is missed.
func (p LedgerParameters) EpochDuration() time.Duration {
	return time.Duration(p.EpochBlocks) * p.BlockInterval()
}

// EpochAt returns the epoch that contains the block at height.
func (p LedgerParameters) EpochAt(height uint64) uint64 { return height / p.EpochBlocks }

// BoundaryHeight returns the first height after epoch.
func (p LedgerParameters) BoundaryHeight(epoch uint64) uint64 { return (epoch + 1) * p.EpochBlocks }

// WindowEndHeight returns the tip height at which aggregators bundle epoch.
func (p LedgerParameters) WindowEndHeight(epoch uint64) uint64 {
	return p.BoundaryHeight(epoch) + p.WindowBlocks
}

// OpenEpochAt returns the first epoch whose window has not ended when the tip is at height.
func (p LedgerParameters) OpenEpochAt(height uint64) uint64 {
	return p.EpochAt(height - min(height, p.WindowBlocks))
}

// CountWrites returns the number of ledger writes that a transaction of byteCount bytes uses.
func CountWrites(byteCount int) uint64 {
	return uint64(max(1, (byteCount+LedgerWriteBytes-1)/LedgerWriteBytes))
}

// Validate rejects parameters with which no ledger can run. A new ledger also needs MinDeadlineBlocks.
func (p LedgerParameters) Validate() error {
	const (
		maxValue = 1 << 20
		// maxConfirmationDepth leaves half of a finality proof for the further blocks that missing votes or leaders require.
		maxConfirmationDepth = MaxFinalityDescendants / 2
	)
	largestValue := max(p.BlockIntervalMillis, p.WritesPerBlock, p.EpochBlocks, p.WindowBlocks, p.DeadlineBlocks)
	requiredBlocks := p.WindowBlocks + p.DeadlineBlocks + p.ConfirmationDepth + MaxForkDepth
	switch {
	case p.Finality != FinalityQuorum && p.Finality != FinalityDepth:
		return fmt.Errorf("finality is %q; expected %q or %q", p.Finality, FinalityQuorum, FinalityDepth)
	case largestValue > maxValue:
		return fmt.Errorf("block_interval_ms, writes_per_block, epoch_blocks, window_blocks or deadline_blocks is %d; expected at most %d", largestValue, maxValue)
	case p.BlockIntervalMillis < 10:
		return fmt.Errorf("block_interval_ms is %d; expected at least 10", p.BlockIntervalMillis)
	case p.WritesPerBlock < CountWrites(MaxTransactionBytes):
		return fmt.Errorf("writes_per_block is %d; the largest evidence needs %d", p.WritesPerBlock, CountWrites(MaxTransactionBytes))
	case p.ConfirmationDepth <= MaxForkDepth || p.ConfirmationDepth > maxConfirmationDepth:
		return fmt.Errorf("confirmation_depth is %d; expected %d to %d", p.ConfirmationDepth, MaxForkDepth+1, maxConfirmationDepth)
	case p.WindowBlocks == 0 || p.DeadlineBlocks == 0:
		return fmt.Errorf("window_blocks is %d and deadline_blocks is %d; expected at least 1 each", p.WindowBlocks, p.DeadlineBlocks)
	case p.EpochBlocks < requiredBlocks:
		return fmt.Errorf("epoch_blocks is %d; window_blocks, deadline_blocks, confirmation_depth and a %d-block fork need %d",
			p.EpochBlocks, MaxForkDepth, requiredBlocks)
	}
	return nil
}

// Genesis is the root of trust, and the only source of audit parameters.
type Genesis struct {
	FormatVersion uint64 `json:"format_version"`
	// Devnet enables fault injection on every node. It is part of the ledger ID.
	Devnet bool `json:"devnet"`
	// StartTime is the start of slot 0, to the millisecond.
	StartTime  time.Time        `json:"start_time"`
	Ledger     LedgerParameters `json:"ledger"`
	Validators []Endpoint       `json:"validators"`
	Log        LogConfiguration `json:"log"`
}

// ParseGenesis decodes and validates a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	if err := DecodeVersionedJSON(data, genesis); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return genesis, nil
}

// Validate checks every field.
func (g *Genesis) Validate() error {
	switch {
	case g.FormatVersion != FormatVersion:
		return CheckFormatVersion(g.FormatVersion)
	case g.StartTime.UnixMilli() <= 0:
		return fmt.Errorf("start_time %s is not after 1970", g.StartTime)
	case len(g.Validators) < MinValidators || len(g.Validators) > MaxValidators:
		return fmt.Errorf("validators has %d entries; expected %d to %d", len(g.Validators), MinValidators, MaxValidators)
	case g.Log.Sequence != 0 || g.Log.FirstEpoch != 0:
		return fmt.Errorf("log.sequence is %d and log.first_epoch is %d; expected 0", g.Log.Sequence, g.Log.FirstEpoch)
	case g.Log.Descriptor.WriteNonce != 0 && !g.Log.Descriptor.StartsWithFormat2():
		return fmt.Errorf("log.descriptor.write_nonce is %d; expected none, or one of entry format 2", g.Log.Descriptor.WriteNonce)
	}
	if err := g.Ledger.Validate(); err != nil {
		return err
	}
	if err := validateMembers(g.Validators, map[PublicKey]bool{}); err != nil {
		return fmt.Errorf("validators: %w", err)
	}
	if err := g.Log.ValidateServerKeys(); err != nil {
		return err
	}
	return g.Log.Validate()
}

// ValidateServerKeys refuses a server key that is present and invalid. It is not part of Validate, because the contract
// has this rule only from rules version 5 on, and must keep judging its stored blocks alike.
func (l *LogConfiguration) ValidateServerKeys() error {
	for _, server := range l.Servers {
		if err := server.PublicKey.Validate(); err != nil && !server.PublicKey.IsZero() {
			return fmt.Errorf("servers: %w", err)
		}
	}
	return nil
}

// OverrideValidators returns a copy of g, with the same ID, after Endpoint.Override of each validator.
func (g *Genesis) OverrideValidators(overrides map[string]string) *Genesis {
	copied := *g
	copied.Validators = make([]Endpoint, len(g.Validators))
	for index, validator := range g.Validators {
		copied.Validators[index] = validator.Override(overrides)
	}
	return &copied
}

// ID returns the ledger ID: a hash of every field except the validators' URLs,
// which may be edited when a validator moves. Callers on a hot path keep the result.
func (g *Genesis) ID() Hash {
	parameters := g.Ledger
	return HashBytes(Statement("genesis",
		Layout(func(c *wire.Codec) {
			c.Bool(&g.Devnet)
			c.String((*string)(&parameters.Finality), len(parameters.Finality))
			wire.Slice(c, &g.Validators, MaxValidators, func(c *wire.Codec, validator *Endpoint) { validator.PublicKey.Code(c) })
		}),
		Uint(g.StartTime.UnixMilli()), Uint(parameters.BlockIntervalMillis), Uint(parameters.WritesPerBlock),
		Uint(parameters.ConfirmationDepth), Uint(parameters.EpochBlocks), Uint(parameters.WindowBlocks),
		Uint(parameters.DeadlineBlocks), &g.Log))
}
