package report

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestHistogramQuantilesAreWithinOneBucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	halves, values := new([2]histogram), []int64{0, math.MaxInt64}
	for range 50_000 {
		values = append(values, random.Int64()>>random.IntN(63))
	}
	for index, value := range values {
		halves[index%2].add(value)
	}
	halves[0].merge(&halves[1])
	slices.Sort(values)
	for quantile := 0.001; quantile < 1; quantile += 0.001 {
		exact, actual := values[int(math.Ceil(quantile*float64(len(values))))-1], halves[0].getQuantile(quantile)
		if actual < exact || actual-exact > exact>>precisionBits {
			t.Fatalf("quantile %g is %d; the exact value is %d", quantile, actual, exact)
		}
	}
}

// newHistory has a 10 s load from 1 s. Epoch 0 is unverified, and epoch 1 covers it at 21 s.
func newHistory() *history.History {
	const second, milli = time.Second, time.Millisecond
	h := new(history.History)
	h.Add(
		&history.Load{Started: second, Ended: 11 * second, OfferedCount: 4, ProofBytes: 3000, LedgerWrites: 50, CPUSeconds: 2},
		&history.Load{Started: second, Ended: 11 * second, OfferedCount: 1, ShedCount: 1, LedgerWrites: 49, CPUSeconds: 1},
		&history.Operation{IsWrite: true, Client: 1, Key: "k", Version: 1, Outcome: history.OutcomeOK, Number: 1, Phase: history.PhasePreload},
		&history.Operation{IsWrite: true, Client: 1, Key: "k", Version: 2, Outcome: history.OutcomeOK, Number: 2, Invoked: 2 * second, Returned: 2*second + 8*milli},
		&history.WriteStatus{Key: "k", Version: 2, State: client.WriteSaved, Observed: 9 * second},
		&history.Operation{Client: 2, Key: "k", Version: 2, Outcome: history.OutcomeOK, Number: 1, Invoked: 3*second - milli, Returned: 3 * second, Delay: 99 * milli},
		&history.Operation{Client: 3, Key: "k", Version: 2, Outcome: history.OutcomeOK, Number: 1, Invoked: 4*second - milli, Returned: 4 * second},
		&history.Operation{Client: 3, Key: "k", Outcome: history.OutcomeUnknown},
		&history.Abandonment{Client: 3, LastOperation: 1},
		&history.Attestation{Client: 1, Epoch: 1, FirstOperation: 1, OperationCount: 2}, &history.Attestation{Client: 2, FirstOperation: 1, OperationCount: 1},
		&history.AttestationBurst{Started: 3 * second, Ended: 4 * second, AcknowledgedCount: 5},
		&history.AttestationBurst{Started: 3 * second, Ended: 5 * second, AcknowledgedCount: 6},
		&history.Verdict{Outcome: protocol.Unverified, FinalRecord: history.FinalRecord{Observed: 15 * second}},
		&history.Verdict{Epoch: 1, Outcome: protocol.Consistent, FinalRecord: history.FinalRecord{Validator: 1, Observed: 25 * second}},
		&history.Verdict{Epoch: 1, Outcome: protocol.Consistent, FinalRecord: history.FinalRecord{Observed: 21 * second}},
		&history.LedgerStatus{Reorganizations: []history.Reorganization{{BaseHeight: 70, Depth: 3}, {BaseHeight: 9, Depth: 6}}, RepostedCount: 4},
		&history.LedgerStatus{Reorganizations: []history.Reorganization{{BaseHeight: 9, Depth: 5}}, RepostedCount: 2})
	return h
}

func TestBuildComputesEachFigure(t *testing.T) {
	r := Build(newHistory(), check.Options{})
	r.SetNodeCPU(CPU{Server: 3, Edge: 3})
	for name, values := range map[string][2]any{
		"operations": {r.Operations, Operations{
			Offered: 5, Completed: 3, CompletedDuringLoad: 3, Audited: 2, AuditedDuringLoad: 2, AuditedPerSecond: 0.2, AuditedPerCoreSecond: 2.0 / 6,
			Abandoned: 1, Shed: 1, Unknown: 1,
		}},
		"read latency":         {r.ReadLatencyMillis.Max, 100.0},
		"write latency":        {r.WriteReceiptLatencyMillis, Distribution{1, 8, 8, 8, 8}},
		"saved":                {r.WriteSavedSeconds.P50, 7.0},
		"operation to verdict": {r.OperationToVerdictSeconds.Max, 18.992},
		"gaps":                 {r.LongestGapMillis, Gaps{Reads: 6999, Writes: 8991}},
		"proof bytes":          {r.ProofBytesPerRead, 1500.0},
		"burst":                {r.AttestationBursts[0], AttestationBurst{Acknowledged: 11, StartSeconds: 2, Seconds: 2}},
		"seconds": {[3]Second(r.Seconds), [3]Second{
			1: {Reads: Latencies{Count: 1, SlowCount: 1, MaxMillis: 100, MaxStartDelayMillis: 99}, Writes: Latencies{Count: 1, MaxMillis: 8}},
			2: {Reads: Latencies{Count: 1, MaxMillis: 1}},
		}},
		"CPU":           {r.CPUMicrosPerOperation, CPU{Server: 1e6, Edge: 1e6, Clients: 1e6}},
		"ledger writes": {r.Ledger.WritesPerSecond, 5.0},
		"reposted":      {r.Ledger.RepostedTransactions, uint64(4)},
		"depths":        {[2]uint64(r.Ledger.ReorgDepths), [2]uint64{6, 3}},
		"epoch":         {r.Epochs[1], Epoch{Epoch: 1, Outcome: protocol.Consistent, Attestations: 1}},
	} {
		if values[0] != values[1] {
			t.Errorf("%s is %+v; expected %+v", name, values[0], values[1])
		}
	}
	if summary := r.FormatSummary(); r.Passed || !strings.Contains(summary, "FAIL G3: epoch 0 is unverified") || strings.Contains(summary, "%!") {
		t.Errorf("passed is %t and the summary is %s; expected a failure of G3", r.Passed, summary)
	}
}

func TestRatesLeaveOutOperationsThatCompleteAfterTheLoad(t *testing.T) {
	h := newHistory()
	h.Add(&history.Operation{Client: 4, Key: "k", Version: 2, Outcome: history.OutcomeOK, Number: 1, Invoked: 5 * time.Second, Returned: 12 * time.Second},
		&history.Attestation{Client: 4, Epoch: 1, FirstOperation: 1, OperationCount: 1})
	r := Build(h, check.Options{})
	r.SetNodeCPU(CPU{Server: 3, Aggregator: 0.5, Validator: 0.5})
	if counts := r.Operations; counts.Audited != 3 || counts.AuditedPerSecond != 0.2 || counts.AuditedPerCoreSecond != 0.5 || r.CPUMicrosPerOperation.Server != 1e6 {
		t.Errorf("operations are %+v with CPU %+v; expected 3 audited, 0.2 per second, 0.5 per core-second and 1e6 µs", counts, r.CPUMicrosPerOperation)
	}
}

func TestRestoredAttestationIsCountedApartFromTheVerdictLatency(t *testing.T) {
	h := newHistory()
	h.Add(&history.Operation{Client: 4, Key: "k", Version: 1, Outcome: history.OutcomeOK, Number: 1, Invoked: time.Second, Returned: time.Second},
		&history.Attestation{Client: 4, Epoch: 1, FirstOperation: 1, OperationCount: 1, IsRestored: true})
	r := Build(h, check.Options{})
	if r.Operations.Audited != 3 || r.Operations.AttestedByLaterSession != 1 || r.OperationToVerdictSeconds.Max != 18.992 || !strings.Contains(r.FormatSummary(), "Attested later") {
		t.Errorf("operations are %+v and the latency is %+v; expected 3 audited, 1 attested by a later session and 18.992 s", r.Operations, r.OperationToVerdictSeconds)
	}
}

func TestWriteHasEveryPublicFieldForAnEmptyHistory(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	if err := Build(new(history.History), check.Options{}).Write(path); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	var fields map[string]any
	if err := json.Unmarshal(data, &fields); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"passed", "checks", "operations", "read_latency_ms", "write_receipt_latency_ms", "write_saved_seconds",
		"operation_to_verdict_seconds", "cpu_seconds", "ledger", "epochs", "cheats",
	} {
		if fields[name] == nil {
			t.Errorf("field %q is missing or null", name)
		}
	}
}
