package contract

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// State is the contract's state after one block. It is immutable.
type State struct {
	// RecordCount is the number of records emitted so far.
	RecordCount uint64
	// ConfigurationIndex is the record index of the latest Configure, if there has been one.
	ConfigurationIndex uint64
	// Logs are the most recent generations, oldest first.
	Logs []LogState
}

// LogState is the audit of one log.
type LogState struct {
	ID protocol.Hash
	// Configurations starts with the one in force at NextEpoch; later ones are scheduled.
	Configurations []protocol.LogConfiguration
	// Predecessor is the replaced configuration whose aggregators may hold views
	// that no consistent verdict covers yet, or saved values that their successors lack. A new aggregator recovers them.
	// From rules version 3 on, the groups of configurations that were replaced after it follow its own.
	Predecessor *protocol.LogConfiguration
	// NextEpoch is the first epoch without a verdict, and OpenEpoch the first that is not closed.
	NextEpoch, OpenEpoch uint64
	// RequiredSize is the size of the largest view opened in a decided epoch.
	RequiredSize uint64
	// Slots hold what each aggregator posted for each undecided epoch.
	Slots       []Slot
	Aggregators []AggregatorState
	// LateBundles belong to decided epochs; the next verdict lists them.
	LateBundles []protocol.PostedBundle
	Views       []View

	// Commitments are those of the last Limits.CommitmentBlocks blocks, and always the latest. Each extends the previous.
	Commitments []AcceptedCommitment
	// CommitmentEpoch is the highest epoch of any commitment.
	CommitmentEpoch uint64
	DirectReceipts  []DirectReceipt

	ConvictionCount      uint64
	FirstConvictionIndex uint64
	// ViolationIDs identify the most recent convictions; the last EpochConvictionCount are of the current epoch.
	ViolationIDs         []protocol.Hash
	EpochConvictionCount uint64

	Progress protocol.Progress
	// Retired says that Progress.Saved never changes again. Verdicts and convictions continue.
	Retired bool
	// LedgerWrites and HashCount accumulate until the next verdict.
	LedgerWrites, HashCount uint64

	extension logExtension
}

// Slot is written by one aggregator for one epoch, so senders never race.
type Slot struct {
	Aggregator protocol.PublicKey
	Epoch      uint64
	Bundle     *protocol.BundleSummary
	// OK is the commitment of the latest ok report; its Size is 0 without one.
	OK protocol.TreeHead
	// OverdueCount is the number of counted overdue reports. Overdue is the latest, included at OverdueBlock.
	OverdueCount uint64
	OverdueBlock uint64
	Overdue      *protocol.OverdueReport
}

// AggregatorState is what the contract keeps about an aggregator across epochs.
type AggregatorState struct {
	Key protocol.PublicKey
	// Held is the largest commitment that it has reported as replayed.
	Held protocol.TreeHead
	// NextLateEpoch is the first decided epoch for which its bundle is still accepted.
	NextLateEpoch uint64
}

// View is a server-signed checkpoint that was opened for Epoch. A resolved view
// stays until Epoch is decided, because ok reports must still cover its size.
type View struct {
	// Sender is the aggregator, or zero for a direct attestation.
	Sender     protocol.PublicKey
	Epoch      uint64
	Checkpoint protocol.Checkpoint
	Resolved   bool
}

// AcceptedCommitment is a commitment's checkpoint and the block that accepted it.
type AcceptedCommitment struct {
	Height uint64
	protocol.Checkpoint
}

// DirectReceipt says which epoch covers a direct attestation.
type DirectReceipt struct {
	AttestationHash protocol.Hash
	Epoch           uint64
}

// DecodeState is the inverse of Encode.
func DecodeState(encoded []byte) (*State, error) {
	state := new(State)
	if err := wire.Decode(encoded, state); err != nil {
		return nil, err
	}
	return state, nil
}

// Encode returns the canonical encoding, whose hash is in the block header.
func (s *State) Encode() []byte { return wire.Encode(s) }

// clone copies every list that a block may modify. Values behind pointers are never modified.
func (s *State) clone() *State {
	cloned := *s
	cloned.Logs = slices.Clone(s.Logs)
	for index := range cloned.Logs {
		log := &cloned.Logs[index]
		log.Configurations = slices.Clone(log.Configurations)
		log.Slots = slices.Clone(log.Slots)
		log.Aggregators = slices.Clone(log.Aggregators)
		log.Views = slices.Clone(log.Views)
		log.extension.startVotes = slices.Clone(log.extension.startVotes)
		// These lists are only appended to or resliced.
		log.LateBundles = slices.Clip(log.LateBundles)
		log.Commitments = slices.Clip(log.Commitments)
		log.DirectReceipts = slices.Clip(log.DirectReceipts)
		log.ViolationIDs = slices.Clip(log.ViolationIDs)
		log.extension.directViews = slices.Clip(log.extension.directViews)
	}
	return &cloned
}

// Code implements wire.Message.
func (s *State) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&s.RecordCount)
	c.Uint(&s.ConfigurationIndex)
	if wire.List(c, &s.Logs, maxLogs); len(s.Logs) == 0 {
		c.Failf("state has no log")
	}
}

// Code implements wire.Message.
func (l *LogState) Code(c *wire.Codec) {
	l.ID.Code(c)
	if wire.List(c, &l.Configurations, protocol.MaxLogConfigurations); len(l.Configurations) == 0 {
		c.Failf("log has no configuration")
	}
	wire.Optional(c, &l.Predecessor)
	for _, counter := range []*uint64{
		&l.NextEpoch, &l.OpenEpoch, &l.RequiredSize, &l.CommitmentEpoch, &l.ConvictionCount,
		&l.FirstConvictionIndex, &l.EpochConvictionCount, &l.LedgerWrites, &l.HashCount,
	} {
		c.Uint(counter)
	}
	wire.List(c, &l.Slots, maxListLength)
	l.codeAggregators(c)
	wire.List(c, &l.LateBundles, maxListLength)
	wire.List(c, &l.Views, maxListLength)
	wire.List(c, &l.Commitments, maxListLength)
	wire.List(c, &l.DirectReceipts, maxDirectReceipts)
	wire.List(c, &l.ViolationIDs, maxViolationIDs)
	l.Progress.Code(c)
	c.Bool(&l.Retired)
}

// Code implements wire.Message.
func (s *Slot) Code(c *wire.Codec) {
	s.Aggregator.Code(c)
	c.Uint(&s.Epoch)
	wire.Optional(c, &s.Bundle)
	s.OK.Code(c)
	c.Uint(&s.OverdueCount)
	c.Uint(&s.OverdueBlock)
	wire.Optional(c, &s.Overdue)
}

// Code implements wire.Message.
func (a *AggregatorState) Code(c *wire.Codec) {
	a.Key.Code(c)
	a.Held.Code(c)
	c.Uint(&a.NextLateEpoch)
}

// Code implements wire.Message.
func (v *View) Code(c *wire.Codec) {
	v.Sender.Code(c)
	c.Uint(&v.Epoch)
	v.Checkpoint.Code(c)
	c.Bool(&v.Resolved)
}

// Code implements wire.Message.
func (a *AcceptedCommitment) Code(c *wire.Codec) {
	c.Uint(&a.Height)
	a.Checkpoint.Code(c)
}

// Code implements wire.Message.
func (d *DirectReceipt) Code(c *wire.Codec) {
	d.AttestationHash.Code(c)
	c.Uint(&d.Epoch)
}
