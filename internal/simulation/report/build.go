package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/protocol"
)

// Build checks h and returns its report, without the nodes' CPU and the cheats' results.
func Build(h *history.History, options check.Options) *Report {
	run, coverage := h.GetRun(), history.NewCoverage(h)
	report := &Report{FormatVersion: protocol.FormatVersion, Scenario: run.Scenario, SharedSignatureCache: run.SharedSignatureCache, Cheats: []Cheat{}}
	report.AddChecks(check.RunChecks(h, coverage, options)...)
	load := sumLoads(h.Loads)
	report.DurationSeconds = (load.Ended - load.Started).Seconds()
	report.addOperations(h, coverage, load)
	report.addAttestations(h, load)
	report.addLedger(h, load)
	report.SessionsPerSecond, report.ConnectionsPerSession = divide(load.SessionCount, report.DurationSeconds), divide(load.ConnectionCount, float64(load.SessionCount))
	report.CPUSeconds.Clients = load.CPUSeconds
	report.SetNodeCPU(CPU{})
	return report
}

// sumLoads merges the shards, which have one start time and see one ledger.
func sumLoads(loads []history.Load) history.Load {
	var total history.Load
	for _, load := range loads {
		total.Started, total.Ended, total.LedgerWrites = load.Started, load.Ended, max(total.LedgerWrites, load.LedgerWrites)
		total.OfferedCount += load.OfferedCount
		total.ShedCount += load.ShedCount
		total.SessionCount += load.SessionCount
		total.ConnectionCount += load.ConnectionCount
		total.ProofBytes += load.ProofBytes
		total.CPUSeconds += load.CPUSeconds
	}
	return total
}

func divide(dividend uint64, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / divisor
}

// operationTotals accumulates the scheduled operations of some keys. Histograms are in nanoseconds.
type operationTotals struct {
	Operations
	reads, writes, saves, verdicts    histogram
	readCompletions, writeCompletions completionSet
	seconds                           timeline
}

// operationCounter holds what every worker of addOperations reads.
type operationCounter struct {
	coverage *history.Coverage
	load     history.Load
	verdicts []history.Verdict
	// auditTimes maps an epoch to the first report of the verdict that audits it.
	auditTimes map[uint64]history.Time
	// confirmedAuditEnd is when the last audited attestation was sent. The aggregators that acknowledged
	// it had not yet bundled its epoch, so that epoch's verdict covers the heads that they had cosigned.
	confirmedAuditEnd history.Time
}

func (r *Report) addOperations(h *history.History, coverage *history.Coverage, load history.Load) {
	counter := operationCounter{coverage: coverage, load: load, verdicts: h.ListFirstVerdicts()}
	counter.auditTimes = findAuditTimes(counter.verdicts)
	for _, attestation := range h.Attestations {
		if _, isAudited := counter.auditTimes[attestation.Epoch]; isAudited && !attestation.IsDirect {
			counter.confirmedAuditEnd = max(counter.confirmedAuditEnd, attestation.Invoked)
		}
	}
	total := new(operationTotals)
	for _, partial := range history.VisitKeys(h, counter.countKey) {
		total.merge(partial)
	}
	r.Operations = total.Operations
	r.Operations.Offered, r.Operations.Shed = load.OfferedCount, load.ShedCount
	r.Operations.AuditedPerSecond = divide(total.AuditedDuringLoad, r.DurationSeconds)
	r.ReadLatencyMillis = total.reads.summarize(float64(time.Millisecond))
	r.WriteReceiptLatencyMillis = total.writes.summarize(float64(time.Millisecond))
	r.WriteSavedSeconds = total.saves.summarize(float64(time.Second))
	r.OperationToVerdictSeconds = total.verdicts.summarize(float64(time.Second))
	r.LongestGapMillis = Gaps{total.readCompletions.findLongestGap(), total.writeCompletions.findLongestGap()}
	r.Seconds = total.seconds
	r.ProofBytesPerRead = divide(load.ProofBytes, float64(total.reads.totalCount))
}

// findAuditTimes gives an unverified epoch the time of the next consistent or convicted one, since those are cumulative.
func findAuditTimes(verdicts []history.Verdict) map[uint64]history.Time {
	auditTimes := map[uint64]history.Time{}
	for _, verdict := range slices.Backward(verdicts) {
		if verdict.Outcome != protocol.Unverified {
			auditTimes[verdict.Epoch] = verdict.Observed
		} else if later, found := auditTimes[verdict.Epoch+1]; found {
			auditTimes[verdict.Epoch] = later
		}
	}
	return auditTimes
}

func (c *operationCounter) countKey(totals *operationTotals, key history.KeyHistory) {
	for index := range key.Operations {
		operation := &key.Operations[index]
		if operation.GetPhase() != history.PhaseLoad {
			continue
		}
		switch operation.GetOutcome() {
		case history.OutcomeOK:
			c.countCompleted(totals, &key, operation)
		case history.OutcomeConflict:
			totals.Conflicts++
		case history.OutcomeRejected:
			totals.Rejected++
		case history.OutcomeUnknown:
			totals.Unknown++
		}
	}
}

func (c *operationCounter) countCompleted(totals *operationTotals, key *history.KeyHistory, operation *history.OperationRow) {
	isDuringLoad := operation.Returned <= c.load.Ended
	if totals.Completed++; isDuringLoad {
		totals.CompletedDuringLoad++
	}
	scheduled := operation.GetScheduled()
	latencies, completions := &totals.reads, &totals.readCompletions
	if operation.IsWrite {
		latencies, completions = &totals.writes, &totals.writeCompletions
		if saved := key.FindStatus(operation, client.WriteSaved); saved != nil {
			totals.saves.add(int64(saved.Observed - scheduled))
		}
	}
	latencies.add(int64(operation.Returned - scheduled))
	totals.seconds.add(scheduled-c.load.Started, operation.Invoked-scheduled, operation.Returned-scheduled, operation.IsWrite)
	completions.add(operation.Returned-c.load.Started, c.load.Ended-c.load.Started)

	attestation, isAbandoned := c.coverage.Find(operation)
	if operation.IsConfirmed() {
		totals.Confirmed++
	}
	var audited history.Time
	var isAudited bool
	switch {
	case attestation != nil:
		audited, isAudited = c.auditTimes[operation.FindCoveringEpoch(c.verdicts, attestation.Epoch)]
	case c.coverage.IsConfirmed(operation):
		isAudited = operation.Returned <= c.confirmedAuditEnd
	case isAbandoned:
		totals.Abandoned++
	}
	if !isAudited {
		return
	}
	if totals.Audited++; isDuringLoad {
		totals.AuditedDuringLoad++
	}
	switch {
	case attestation == nil || isAbandoned:
	case attestation.IsRestored:
		totals.AttestedByLaterSession++
	default:
		totals.verdicts.add(int64(audited - operation.Returned))
	}
}

func (t *operationTotals) merge(other *operationTotals) {
	t.Completed += other.Completed
	t.Confirmed += other.Confirmed
	t.Audited += other.Audited
	t.CompletedDuringLoad += other.CompletedDuringLoad
	t.AuditedDuringLoad += other.AuditedDuringLoad
	t.Abandoned += other.Abandoned
	t.AttestedByLaterSession += other.AttestedByLaterSession
	t.Conflicts += other.Conflicts
	t.Rejected += other.Rejected
	t.Unknown += other.Unknown
	t.seconds.merge(other.seconds)
	t.reads.merge(&other.reads)
	t.writes.merge(&other.writes)
	t.saves.merge(&other.saves)
	t.verdicts.merge(&other.verdicts)
	t.readCompletions.merge(other.readCompletions)
	t.writeCompletions.merge(other.writeCompletions)
}

func (r *Report) addAttestations(h *history.History, load history.Load) {
	var latencies, byteCounts histogram
	epochCounts := map[uint64]uint64{}
	for _, attestation := range h.Attestations {
		latencies.add(int64(attestation.Returned - attestation.Invoked))
		byteCounts.add(int64(attestation.ByteCount))
		epochCounts[attestation.Epoch]++
	}
	r.AttestationLatencyMillis, r.AttestationBytes = latencies.summarize(float64(time.Millisecond)), byteCounts.summarize(1)
	r.Epochs = []Epoch{}
	for _, verdict := range h.ListFirstVerdicts() {
		r.Epochs = append(r.Epochs, Epoch{
			Epoch: verdict.Epoch, Outcome: verdict.Outcome, Reason: verdict.Reason, Attestations: epochCounts[verdict.Epoch],
			LedgerWrites: verdict.LedgerWrites, ContractHashCount: verdict.HashCount,
		})
	}
	bursts := map[uint64]AttestationBurst{}
	for _, shard := range h.AttestationBursts {
		total := bursts[shard.Epoch]
		bursts[shard.Epoch] = AttestationBurst{
			Epoch: shard.Epoch, Acknowledged: total.Acknowledged + shard.AcknowledgedCount, Failed: total.Failed + shard.FailedCount,
			StartSeconds: max(total.StartSeconds, (shard.Started - load.Started).Seconds()),
			Seconds:      max(total.Seconds, (shard.Ended - shard.Started).Seconds()),
		}
	}
	r.AttestationBursts = slices.AppendSeq([]AttestationBurst{}, maps.Values(bursts))
	slices.SortFunc(r.AttestationBursts, func(left, right AttestationBurst) int { return cmp.Compare(left.Epoch, right.Epoch) })
}

// addLedger counts each fork once, with the deepest reorganization that any validator reported from its base.
func (r *Report) addLedger(h *history.History, load history.Load) {
	r.Ledger = Ledger{WritesPerSecond: divide(load.LedgerWrites, r.DurationSeconds), ReorgDepths: []uint64{}}
	depths := map[uint64]uint64{}
	for _, status := range h.LedgerStatuses {
		r.Ledger.RepostedTransactions = max(r.Ledger.RepostedTransactions, status.RepostedCount)
		for _, reorganization := range status.Reorganizations {
			depths[reorganization.BaseHeight] = max(depths[reorganization.BaseHeight], reorganization.Depth)
		}
	}
	for _, baseHeight := range slices.Sorted(maps.Keys(depths)) {
		r.Ledger.ReorgDepths = append(r.Ledger.ReorgDepths, depths[baseHeight])
	}
}
