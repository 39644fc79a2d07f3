package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tallyrod/tallyrod/protocol"
)

// maxListedCheats bounds the lines that FormatSummary spends on single cheats.
const maxListedCheats = 10

// FormatSummary returns the main figures and every check, for a terminal.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(table, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
	}
	printDistribution := func(label, unit string, d Distribution) {
		if d.Count > 0 {
			printRow(label, "p50 %.2f %s, p99 %.2f %[2]s, max %.2[4]f %[2]s", d.P50, unit, d.P99, d.Max)
		}
	}
	operations, cpu := r.Operations, r.CPUMicrosPerOperation
	printRow("Operations", "%d offered, %d completed, %d confirmed, %d audited (%.0f/s during the load)", operations.Offered, operations.Completed, operations.Confirmed, operations.Audited, operations.AuditedPerSecond)
	if operations.Completed < operations.Offered {
		printRow("Not completed", "%d shed, %d unknown, %d rejected", operations.Shed, operations.Unknown, operations.Rejected)
	}
	if operations.AttestedByLaterSession > 0 {
		printRow("Attested later", "%d operations of sessions that closed without reaching the aggregators", operations.AttestedByLaterSession)
	}
	if r.SessionsPerSecond > 0 {
		printRow("Independent sessions", "%.0f/s, with %.2f connections each", r.SessionsPerSecond, r.ConnectionsPerSession)
	}
	printDistribution("Read latency", "ms", r.ReadLatencyMillis)
	printDistribution("Write to receipt", "ms", r.WriteReceiptLatencyMillis)
	printDistribution("Write to saved", "s", r.WriteSavedSeconds)
	printDistribution("Operation to verdict", "s", r.OperationToVerdictSeconds)
	printDistribution("Cheat to conviction", "s", r.CheatToConvictionSeconds)
	printDistribution("Attestation to conviction", "s", r.AttestationToConvictionSeconds)
	if len(r.AttestationBursts) > 0 {
		slowest := slices.MaxFunc(r.AttestationBursts, func(left, right AttestationBurst) int { return cmp.Compare(left.Seconds, right.Seconds) })
		printRow("Slowest boundary", "%d attestations acknowledged in %.2f s, %d failed", slowest.Acknowledged, slowest.Seconds, slowest.Failed)
	}
	if r.CPUSeconds.Server > 0 {
		printRow("CPU per operation", "servers %.1f µs, edges %.1f µs, aggregators %.1f µs, validators %.1f µs, all nodes %.1f µs, clients %.1f µs",
			cpu.Server, cpu.Edge, cpu.Aggregator, cpu.Validator, cpu.SumNodes(), cpu.Clients)
		printRow("Audited per core-second", "%.0f, over all nodes", operations.AuditedPerCoreSecond)
	}
	printRow("Ledger", "%.1f writes/s, reorganization depths %v, %d transactions reposted", r.Ledger.WritesPerSecond, r.Ledger.ReorgDepths, r.Ledger.RepostedTransactions)
	outcomeCounts := map[protocol.Outcome]int{}
	for _, epoch := range r.Epochs {
		outcomeCounts[epoch.Outcome]++
	}
	printRow("Epochs", "%d consistent, %d convicted, %d unverified", outcomeCounts[protocol.Consistent], outcomeCounts[protocol.Convicted], outcomeCounts[protocol.Unverified])
	for _, cheat := range r.Cheats[:min(len(r.Cheats), maxListedCheats)] {
		printRow("Cheat "+string(cheat.Kind), "%s after %.2f s", cheat.Outcome, cheat.CheatToVerdictSeconds)
	}
	_ = table.Flush() // a strings.Builder does not fail
	text.WriteString("\n")
	for _, result := range r.Checks {
		fmt.Fprintf(&text, "%s %s: %s\n", formatPassed(result.Passed), result.Name, result.Detail)
	}
	return text.String()
}

func formatPassed(hasPassed bool) string {
	if hasPassed {
		return "PASS"
	}
	return "FAIL"
}
