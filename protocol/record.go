package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// Limits of a Verdict.
const (
	MaxVerdictBundles     = 4 * MaxAggregatorGroups * MaxGroupSize
	MaxVerdictUnaccounted = 16
)

// Outcome is the result of an epoch.
type Outcome uint8

// Outcomes.
const (
	// Consistent: everything attested so far lies on one valid log.
	Consistent Outcome = iota + 1
	// Convicted: the server's own signatures prove a violation.
	Convicted
	// Unverified: the server did not account for what it signed while the ledger took writes.
	Unverified
)

var outcomeNames = enumNames[Outcome]{"consistent", "convicted", "unverified"}

func (o Outcome) String() string { return outcomeNames.format(o) }

// MarshalText implements encoding.TextMarshaler.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Outcome) UnmarshalText(text []byte) error { return outcomeNames.parse(o, text) }

// Reason says why an epoch is unverified.
type Reason uint8

// Reasons.
const (
	ReasonCommitmentMissing Reason = iota + 1
	ReasonViewUnresolved
	ReasonLogWithheld
	// ReasonWriteWithheld is a forced deletion that the server has not applied. It has no unaccounted checkpoint.
	ReasonWriteWithheld
)

// codeReason codes reason and then the unaccounted checkpoints. ReasonLogWithheld always has one, so that reason
// without one stands for ReasonWriteWithheld, which clients that know only three reasons can then decode.
func codeReason(c *wire.Codec, reason *Reason, codeUnaccounted func() (isEmpty bool)) {
	encoded := min(*reason, ReasonLogWithheld)
	wire.Enum(c, &encoded, ReasonLogWithheld)
	if codeUnaccounted() && encoded == ReasonLogWithheld {
		encoded = ReasonWriteWithheld
	}
	if c.Decoding() {
		*reason = encoded
	}
}

var reasonNames = enumNames[Reason]{"commitment_missing", "view_unresolved", "log_withheld", "write_withheld"}

func (r Reason) String() string { return reasonNames.format(r) }

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reason) UnmarshalText(text []byte) error { return reasonNames.parse(r, text) }

// Record is one element of the append-only list that block headers commit to.
// Exactly one of the pointer fields is set.
type Record struct {
	Log Hash `json:"log"`
	// Height is that of the block that emitted the record.
	Height        uint64            `json:"height"`
	Verdict       *Verdict          `json:"verdict,omitempty"`
	Conviction    *Conviction       `json:"conviction,omitempty"`
	Progress      *Progress         `json:"progress,omitempty"`
	Configuration *LogConfiguration `json:"configuration,omitempty"`
}

// Code implements wire.Message.
func (r *Record) Code(c *wire.Codec) {
	c.Version(FormatVersion)
	r.Log.Code(c)
	c.Uint(&r.Height)
	wire.Union(c, wire.Case(&r.Verdict), wire.Case(&r.Conviction), wire.Case(&r.Progress), wire.Case(&r.Configuration))
}

// PostedBundle is a bundle that a verdict covers.
type PostedBundle struct {
	Aggregator PublicKey `json:"aggregator"`
	BundleSummary
}

// Code implements wire.Message.
func (b *PostedBundle) Code(c *wire.Codec) {
	b.Aggregator.Code(c)
	b.BundleSummary.Code(c)
}

// Verdict is the one result of an epoch.
type Verdict struct {
	Epoch   uint64  `json:"epoch"`
	Outcome Outcome `json:"outcome"`
	// Bundles are those of Epoch, and late ones of earlier epochs.
	Bundles []PostedBundle `json:"bundles"`
	// Audited is the log that a quorum replayed, if Outcome is Consistent.
	Audited TreeHead `json:"audited,omitzero"`
	// ConvictionIndex is the record index of the log's first conviction, if Outcome is Convicted.
	ConvictionIndex uint64 `json:"conviction_index,omitempty"`
	// Reason and Unaccounted are set if Outcome is Unverified.
	Reason      Reason       `json:"reason,omitempty"`
	Unaccounted []Checkpoint `json:"unaccounted,omitempty"`
	// LedgerWrites and HashCount are what the contract spent on this log since its previous verdict.
	LedgerWrites uint64 `json:"ledger_writes"`
	HashCount    uint64 `json:"contract_hash_count"`
}

// Code implements wire.Message.
func (v *Verdict) Code(c *wire.Codec) {
	c.Uint(&v.Epoch)
	wire.Enum(c, &v.Outcome, Unverified)
	wire.List(c, &v.Bundles, MaxVerdictBundles)
	switch v.Outcome {
	case Consistent:
		v.Audited.Code(c)
	case Convicted:
		c.Uint(&v.ConvictionIndex)
	case Unverified:
		codeReason(c, &v.Reason, func() bool {
			wire.List(c, &v.Unaccounted, MaxVerdictUnaccounted)
			return len(v.Unaccounted) == 0
		})
	}
	c.Uint(&v.LedgerWrites)
	c.Uint(&v.HashCount)
}

// Conviction is evidence that the contract accepted.
type Conviction struct {
	// Number counts the convictions of this log from 0.
	Number uint64 `json:"number"`
	// Descriptor hashes to Record.Log, so the evidence can be checked from this record alone.
	Descriptor LogDescriptor `json:"descriptor"`
	Evidence   Evidence      `json:"evidence"`
}

// Code implements wire.Message.
func (v *Conviction) Code(c *wire.Codec) {
	c.Uint(&v.Number)
	v.Descriptor.Code(c)
	v.Evidence.Code(c)
}

// Progress is all that a client needs to know about the audit of a log. The
// contract emits it whenever a field changes; each field only moves forward.
type Progress struct {
	// Saved is the largest commitment that 2f+1 aggregators of a group hold.
	Saved TreeHead `json:"saved"`
	// ConsistentSize is the audited size of the latest consistent verdict; at most Saved.Size.
	ConsistentSize uint64 `json:"consistent_size"`
	// DecidedEpochs is the first epoch without a verdict.
	DecidedEpochs uint64 `json:"decided_epochs"`
	Convicted     bool   `json:"convicted"`
	// ConfigurationSequence is that of the directory's latest LogConfiguration.
	ConfigurationSequence uint64 `json:"configuration_sequence"`
}

// Code implements wire.Message.
func (p *Progress) Code(c *wire.Codec) {
	p.Saved.Code(c)
	c.Uint(&p.ConsistentSize)
	c.Uint(&p.DecidedEpochs)
	c.Bool(&p.Convicted)
	c.Uint(&p.ConfigurationSequence)
}
