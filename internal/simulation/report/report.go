// Package report turns a checked history into report.json and a short summary.
package report

import (
	"encoding/json"
	"os"

	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// FileName is the name of a report in an output directory.
const FileName = "report.json"

// Report is the content of report.json. Rates and latencies are those of the scheduled traffic.
type Report struct {
	FormatVersion   uint64         `json:"format_version"`
	Scenario        string         `json:"scenario"`
	Passed          bool           `json:"passed"`
	Checks          []check.Result `json:"checks"`
	DurationSeconds float64        `json:"duration_seconds"`
	Operations      Operations     `json:"operations"`

	ReadLatencyMillis         Distribution `json:"read_latency_ms"`
	WriteReceiptLatencyMillis Distribution `json:"write_receipt_latency_ms"`
	WriteSavedSeconds         Distribution `json:"write_saved_seconds"`
	// OperationToVerdictSeconds leaves out the operations of abandoned sessions, and those in AttestedByLaterSession.
	OperationToVerdictSeconds Distribution `json:"operation_to_verdict_seconds"`
	AttestationLatencyMillis  Distribution `json:"attestation_latency_ms"`
	// These two are over the Cheats that were convicted.
	CheatToConvictionSeconds       Distribution `json:"cheat_to_conviction_seconds,omitzero"`
	AttestationToConvictionSeconds Distribution `json:"attestation_to_conviction_seconds"`
	// LongestGapMillis is the longest time in which no read, or no write, completed.
	LongestGapMillis  Gaps               `json:"longest_gap_ms"`
	AttestationBursts []AttestationBurst `json:"attestation_bursts"`
	// These two are of independent clients.
	SessionsPerSecond     float64 `json:"sessions_per_second,omitempty"`
	ConnectionsPerSession float64 `json:"connections_per_session,omitempty"`
	// ProofBytesPerRead is the mean size of a read response without its value.
	ProofBytesPerRead float64      `json:"proof_bytes_per_read"`
	AttestationBytes  Distribution `json:"attestation_bytes"`

	CPUSeconds            CPU  `json:"cpu_seconds"`
	CPUMicrosPerOperation CPU  `json:"cpu_microseconds_per_operation"`
	SharedSignatureCache  bool `json:"shared_signature_cache"`
	// CPUSecondsPerEpoch divides the nodes' CPUSeconds into intervals of one epoch's duration from the start of the load.
	CPUSecondsPerEpoch []CPU `json:"cpu_seconds_per_epoch,omitempty"`

	Ledger Ledger  `json:"ledger"`
	Epochs []Epoch `json:"epochs"`
	Cheats []Cheat `json:"cheats"`
	// Seconds has one element for each second of the load.
	Seconds []Second `json:"seconds,omitempty"`
}

// Operations counts the scheduled reads and writes.
type Operations struct {
	Offered   uint64 `json:"offered"`
	Completed uint64 `json:"completed"`
	// Confirmed operations were so when their call returned.
	Confirmed uint64 `json:"confirmed"`
	// Audited operations are confirmed or have an attestation, under a final consistent or convicted verdict.
	Audited uint64 `json:"audited"`
	// These two leave out the backlog that completed after the end of the load. Every rate and cost uses them.
	CompletedDuringLoad uint64  `json:"completed_during_load"`
	AuditedDuringLoad   uint64  `json:"audited_during_load"`
	AuditedPerSecond    float64 `json:"audited_per_second"`
	// AuditedPerCoreSecond divides by the CPU time of the servers, aggregators and validators. It is 0 if that is unknown.
	AuditedPerCoreSecond float64 `json:"audited_per_core_second"`
	// Abandoned operations completed unconfirmed in a session that did not attest and had no successor that did.
	Abandoned uint64 `json:"abandoned"`
	// AttestedByLaterSession operations are in a session that closed without reaching the aggregators.
	AttestedByLaterSession uint64 `json:"attested_by_later_session,omitempty"`
	// Shed operations were never sent, because too many were in flight.
	Shed      uint64 `json:"shed"`
	Conflicts uint64 `json:"conflicts"`
	Rejected  uint64 `json:"rejected"`
	Unknown   uint64 `json:"unknown"`
}

// Distribution sums up a set of measurements. Each percentile is at most 0.4% too high.
type Distribution struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// Gaps holds one duration for reads and one for writes.
type Gaps struct {
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
}

// AttestationBurst is the attestations that all shards sent at one boundary.
type AttestationBurst struct {
	Epoch        uint64 `json:"epoch"`
	Acknowledged uint64 `json:"acknowledged"`
	Failed       uint64 `json:"failed"`
	// StartSeconds runs from the start of the load to the boundary, as the last shard saw it.
	StartSeconds float64 `json:"start_seconds"`
	// Seconds runs from the boundary to the last acknowledgment.
	Seconds float64 `json:"seconds"`
}

// CPU is the processor time of each role during the load.
type CPU struct {
	Server     float64 `json:"server"`
	Edge       float64 `json:"edge"`
	Aggregator float64 `json:"aggregator"`
	Validator  float64 `json:"validator"`
	Clients    float64 `json:"clients"`
}

// SumNodes returns the total without the clients.
func (c CPU) SumNodes() float64 { return c.Server + c.Edge + c.Aggregator + c.Validator }

// Ledger describes the use of the ledger.
type Ledger struct {
	WritesPerSecond      float64  `json:"writes_per_second"`
	ReorgDepths          []uint64 `json:"reorg_depths"`
	RepostedTransactions uint64   `json:"reposted_transactions"`
}

// Epoch is one final verdict.
type Epoch struct {
	Epoch   uint64           `json:"epoch"`
	Outcome protocol.Outcome `json:"outcome"`
	Reason  protocol.Reason  `json:"reason,omitempty"`
	// Attestations counts the recorded attestations whose covering epoch this is.
	Attestations      uint64 `json:"attestations"`
	LedgerWrites      uint64 `json:"ledger_writes"`
	ContractHashCount uint64 `json:"contract_hash_count"`
}

// Cheat is the result of one cheat.
type Cheat struct {
	Kind scenario.CheatKind `json:"kind"`
	// Outcome is what the audit concluded about this cheat, or "missed" if a conviction was due and none came.
	Outcome string `json:"outcome"`
	Passed  bool   `json:"passed"`
	// Detail says why the cheat failed the run.
	Detail string `json:"detail,omitempty"`
	// Both times end when the first conviction, or else the verdict, is final. The second is 0 unless a victim attested before that.
	CheatToVerdictSeconds       float64 `json:"cheat_to_verdict_seconds"`
	AttestationToVerdictSeconds float64 `json:"attestation_to_verdict_seconds"`
	// IsVictimProtected says that the victim's call failed, so that the application never saw the response.
	IsVictimProtected bool `json:"victim_protected"`
	// Epoch is the covering epoch.
	Epoch      uint64 `json:"epoch"`
	DuringFork bool   `json:"during_fork"`
	// Confirmation is set if the cheat names its own policy.
	Confirmation string `json:"confirmation,omitempty"`
	// LosingBlock is the position from 1, in the losing branch, of the block with the first exposing transaction.
	LosingBlock int `json:"losing_block,omitempty"`
	// Evidence is the kind of the first conviction's evidence.
	Evidence string `json:"evidence,omitempty"`
	// Conviction is the number of the conviction that names Key if there is one, and otherwise of the first.
	Conviction *uint64 `json:"conviction,omitempty"`
	// Key and the versions are those that the conviction names.
	Key            string `json:"key,omitempty"`
	ServedVersion  uint64 `json:"served_version,omitempty"`
	CurrentVersion uint64 `json:"current_version,omitempty"`
}

// AddChecks appends results and updates Passed.
func (r *Report) AddChecks(results ...check.Result) {
	r.Checks = append(r.Checks, results...)
	r.Passed = check.HaveAllPassed(r.Checks)
}

// SetNodeCPU stores the processor seconds that the nodes of each role used during the load.
func (r *Report) SetNodeCPU(nodes CPU) {
	nodes.Clients = r.CPUSeconds.Clients
	r.CPUSeconds = nodes
	scale := 1e6 / float64(max(1, r.Operations.CompletedDuringLoad))
	r.Operations.AuditedPerCoreSecond = divide(r.Operations.AuditedDuringLoad, nodes.SumNodes())
	r.CPUMicrosPerOperation = CPU{nodes.Server * scale, nodes.Edge * scale, nodes.Aggregator * scale, nodes.Validator * scale, nodes.Clients * scale}
}

// SetCheats stores the results of the cheats and their distribution.
func (r *Report) SetCheats(cheats []Cheat) {
	r.Cheats = append([]Cheat{}, cheats...)
	var cheatMicros, attestationMicros histogram
	for _, cheat := range cheats {
		if cheat.Outcome != protocol.Convicted.String() {
			continue
		}
		if cheatMicros.add(int64(cheat.CheatToVerdictSeconds * 1e6)); cheat.AttestationToVerdictSeconds > 0 {
			attestationMicros.add(int64(cheat.AttestationToVerdictSeconds * 1e6))
		}
	}
	r.CheatToConvictionSeconds, r.AttestationToConvictionSeconds = cheatMicros.summarize(1e6), attestationMicros.summarize(1e6)
}

// Write stores the report as indented JSON.
func (r *Report) Write(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
