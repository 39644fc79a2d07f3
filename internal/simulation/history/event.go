package history

import (
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// Time is a reading of a history's monotonic clock: the time since its origin.
type Time = time.Duration

// ClientID numbers the clients of a run from 1, across all its shards.
type ClientID uint32

// Event is one line of history.jsonl: a pointer to one of this file's structures.
type Event interface {
	// getType returns the value of the line's "type" field.
	getType() string
	// addTo stores the event, with offset added to each of its times.
	addTo(history *History, offset Time)
}

// Run describes the process that recorded a history. It is the first line.
type Run struct {
	FormatVersion uint64 `json:"format_version"`
	Scenario      string `json:"scenario"`
	// OriginUnixNanos is the wall-clock time at which the history's clock read 0.
	OriginUnixNanos      int64                     `json:"origin_unix_ns"`
	LedgerID             protocol.Hash             `json:"ledger_id"`
	Ledger               protocol.LedgerParameters `json:"ledger"`
	ValidatorCount       int                       `json:"validators"`
	AggregatorGroupCount int                       `json:"aggregator_groups"`
	AggregatorGroupSize  int                       `json:"aggregator_group_size"`
	ShardIndex           int                       `json:"shard"`
	ShardCount           int                       `json:"shards"`
	Attest               scenario.AttestMode       `json:"attest"`
	SharedSignatureCache bool                      `json:"shared_signature_cache"`
}

// Load sums up one shard's load phase.
type Load struct {
	Started Time `json:"started_ns"`
	Ended   Time `json:"ended_ns"`
	// OfferedCount includes the ShedCount operations that were never sent because a queue was full.
	OfferedCount uint64 `json:"offered"`
	ShedCount    uint64 `json:"shed"`
	// ProofBytes is the sum, over the completed reads, of the response bytes other than the value.
	ProofBytes uint64 `json:"proof_bytes"`
	// SessionCount and ConnectionCount are what independent clients opened during the load.
	SessionCount    uint64 `json:"sessions,omitempty"`
	ConnectionCount uint64 `json:"connections,omitempty"`
	// LedgerWrites is the growth of the chain's total during the load.
	LedgerWrites uint64 `json:"ledger_writes"`
	// CPUSeconds is what the recording process used during the load.
	CPUSeconds float64 `json:"cpu_seconds"`
}

// Outcome is the result of an operation.
type Outcome string

// Outcomes of an operation.
const (
	OutcomeOK Outcome = "ok"
	// OutcomeConflict is proof that another write holds the version.
	OutcomeConflict Outcome = "conflict"
	// OutcomeRejected is a response that failed verification. A write may still have been applied.
	OutcomeRejected Outcome = "rejected"
	// OutcomeUnknown is any other failure. A write may still have been applied.
	OutcomeUnknown Outcome = "unknown"
)

// Phase says why an operation was made.
type Phase string

// Phases.
const (
	// PhaseLoad is the scheduled traffic. Only it counts toward rates and latencies.
	PhaseLoad    Phase = ""
	PhasePreload Phase = "preload"
	// PhaseExtra is an operation of a client outside the schedule, such as a cheat's victim.
	PhaseExtra Phase = "extra"
	// PhaseReadBack reads a written key after the load.
	PhaseReadBack Phase = "read_back"
)

// Operation is a read or a write, as its client saw it.
type Operation struct {
	IsWrite bool     `json:"-"`
	Client  ClientID `json:"client"`
	Key     string   `json:"key"`
	// Version is 0 for a key that was never written, a failed read, and a write that was never sent.
	Version uint32 `json:"version"`
	// ValueHash is nil for an absent key and for a deletion.
	ValueHash *protocol.Hash `json:"value_hash"`
	Invoked   Time           `json:"invoked_ns"`
	Returned  Time           `json:"returned_ns"`
	Outcome   Outcome        `json:"outcome"`
	// IsConfirmed says that the call returned a confirmed result.
	IsConfirmed bool `json:"confirmed"`
	// IsSaved says that a write was already saved when its call returned. It is then confirmed, even on a convicted log.
	IsSaved bool `json:"saved,omitempty"`
	// Delay is the time from the scheduled send time to Invoked.
	Delay time.Duration `json:"delay_ns,omitempty"`
	// LogSize is the size of the log in the response.
	LogSize uint64 `json:"log_size,omitempty"`
	// Number is the operation's position in its client's operation log, from 1.
	Number uint32 `json:"operation,omitempty"`
	Phase  Phase  `json:"phase,omitempty"`
	// OperationID is set for a write that can still apply after its call. The last [WriteStatus]
	// with that ID, and the same client, key and value, replaces Version.
	OperationID protocol.OperationID `json:"operation_id,omitzero" sample:"-"`
	// Clock numbers the file that the operation was read from, and so the process whose clock timed it.
	Clock uint16 `json:"-"`
}

// WriteStatus is a change of a write's state, as the SDK reported it. The state is pending only for a write that the drain left so.
type WriteStatus struct {
	Key      string            `json:"key"`
	Version  uint32            `json:"version"`
	State    client.WriteState `json:"status"`
	Observed Time              `json:"observed_ns"`
	// Client and ValueHash tell apart the writes that competed for one version.
	Client    ClientID       `json:"client,omitempty"`
	ValueHash *protocol.Hash `json:"value_hash,omitempty"`
	// LogSize is the size of the shortest log that contains the write's entry.
	LogSize uint64 `json:"log_size,omitempty"`
	// Log is the ID of that log, or zero for the first one.
	Log protocol.Hash `json:"log,omitzero" sample:"-"`
	// OperationID stays the same if the write gets another version.
	OperationID protocol.OperationID `json:"operation_id,omitzero" sample:"-"`
}

// Attestation is an attestation that a quorum acknowledged or, if IsDirect, that is final on the ledger.
type Attestation struct {
	Client ClientID `json:"client"`
	// Epoch is the covering epoch.
	Epoch uint64 `json:"epoch"`
	// Signed is when the client made the attestation. Invoked starts the delivery that succeeded, which may be a retry.
	Signed   Time `json:"signed_ns"`
	Invoked  Time `json:"invoked_ns"`
	Returned Time `json:"returned_ns"`
	// The attestation covers OperationCount operations, from Number FirstOperation on.
	FirstOperation uint32 `json:"first_operation"`
	OperationCount uint32 `json:"operation_count"`
	RejectedCount  uint32 `json:"rejected_count,omitempty"`
	ViewCount      uint32 `json:"views,omitempty"`
	ByteCount      uint32 `json:"bytes"`
	IsDirect       bool   `json:"direct,omitempty"`
	// EndsSession is false for an attestation that an epoch boundary caused.
	EndsSession bool `json:"ends_session,omitempty"`
	// IsRestored says that an earlier session signed the attestation and could not deliver it. Signed is then Invoked.
	IsRestored bool `json:"restored,omitempty"`
}

// DirectPost is an attestation that a validator accepted instead of a quorum of aggregators.
type DirectPost struct {
	Client   ClientID `json:"client"`
	Observed Time     `json:"observed_ns"`
}

// Abandonment is a session that ended without an attestation.
type Abandonment struct {
	Client ClientID `json:"client"`
	// LastOperation is the Number of the session's last operation.
	LastOperation uint32 `json:"last_operation"`
	// ConfirmedOperation is the Number up to which every operation was confirmed when the session ended.
	ConfirmedOperation uint32 `json:"confirmed_operation,omitempty"`
}

// AttestationBurst is the attestations that one shard sent at one epoch boundary.
type AttestationBurst struct {
	Epoch             uint64 `json:"epoch"`
	Started           Time   `json:"started_ns"`
	Ended             Time   `json:"ended_ns"`
	AcknowledgedCount uint64 `json:"acknowledged"`
	FailedCount       uint64 `json:"failed"`
}

// FinalRecord holds the fields of every final record, as one validator reported it.
type FinalRecord struct {
	Validator int           `json:"validator"`
	Index     uint64        `json:"record_index"`
	Height    uint64        `json:"height"`
	BlockHash protocol.Hash `json:"block_hash"`
	// Decided is the start of the slot of the block that emitted the record.
	Decided  Time `json:"decided_ns"`
	Observed Time `json:"observed_ns"`
}

// Verdict is one validator's report of an epoch's final verdict.
type Verdict struct {
	Epoch   uint64           `json:"epoch"`
	Outcome protocol.Outcome `json:"outcome"`
	Reason  protocol.Reason  `json:"reason,omitempty"`
	// Log is the ID of a successor log, or zero for the first one.
	Log protocol.Hash `json:"log,omitzero" sample:"-"`
	FinalRecord
	// AuditedSize is the size of the log that a consistent verdict covers.
	AuditedSize uint64 `json:"audited_size,omitempty"`
	// BundledCount is the sum of the attestation counts of the verdict's bundles.
	BundledCount uint64 `json:"bundled_attestations"`
	LedgerWrites uint64 `json:"ledger_writes"`
	HashCount    uint64 `json:"contract_hash_count"`
}

// Conviction is one validator's report of a final conviction.
type Conviction struct {
	Number uint64 `json:"number"`
	// Evidence is the kind of the evidence.
	Evidence string `json:"evidence"`
	FinalRecord
}

// Commitment is the first report of a final commitment that a quorum of aggregators holds.
type Commitment struct {
	LogSize uint64 `json:"log_size"`
	// Log is the ID of a successor log, or zero for the first one.
	Log protocol.Hash `json:"log,omitzero" sample:"-"`
	FinalRecord
}

// LedgerStatus is what one validator reported of its reorganizations, at the end of the run.
type LedgerStatus struct {
	Validator       int              `json:"validator"`
	Reorganizations []Reorganization `json:"reorganizations"`
	// RepostedCount counts the orphaned transactions that the validator's chain later included.
	RepostedCount uint64 `json:"reposted_transactions"`
}

// Reorganization is one switch of a validator's tip to another branch.
type Reorganization struct {
	BaseHeight uint64 `json:"base_height"`
	Depth      uint64 `json:"depth"`
}

// Fault is an injected fault. It was in effect for the whole of Started to Ended.
type Fault struct {
	Kind    scenario.FaultKind `json:"kind"`
	Role    scenario.Role      `json:"role,omitempty"`
	Count   int                `json:"count,omitempty"`
	Started Time               `json:"started_ns"`
	Ended   Time               `json:"ended_ns"`
}

// Cheat is an injected cheat.
type Cheat struct {
	Kind scenario.CheatKind `json:"kind"`
	// Started is before the cheating party signed or withheld anything.
	Started Time `json:"started_ns"`
	// Victims are the clients that were served anything but the real log.
	Victims []ClientID `json:"victims,omitempty"`
	// ProtectedVictims were too, but their calls failed for lack of a confirmation.
	ProtectedVictims []ClientID `json:"protected_victims,omitempty"`
}
