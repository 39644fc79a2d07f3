// Package diagnosis says what is wrong with a deployment, and whose fault it is. The status
// command, the dashboard and the alerts all show its result.
package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Severity says how urgent a problem is.
type Severity string

// Severities.
const (
	// Critical means that verdicts or requests fail.
	Critical Severity = "critical"
	// Warning means that the service works, with less redundancy or assurance.
	Warning Severity = "warning"
)

// Kind is a class of problems.
type Kind struct {
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	Title    string   `json:"title"`
	// Runbook is a section of docs/runbook.md.
	Runbook string `json:"runbook"`
}

var (
	convicted           = Kind{"convicted", Critical, "The server is convicted", "Convicted"}
	ledgerUnreachable   = Kind{"ledger_unreachable", Critical, "The validators are unreachable", "Stalled finality"}
	ledgerRefusesWrites = Kind{"ledger_refuses_writes", Critical, "The ledger takes no writes", "Stalled finality"}
	ledgerStalled       = Kind{"ledger_stalled", Critical, "The ledger has stalled", "Stalled finality"}
	noServer            = Kind{"no_server", Critical, "No server serves requests", "Server not serving"}
	noAggregatorQuorum  = Kind{"no_aggregator_quorum", Critical, "Too few aggregators run", "Missing aggregators"}
	writeWithheld       = Kind{"write_withheld", Critical, "The provider has not applied a deletion", "Withheld deletion"}
	unverified          = Kind{"unverified", Critical, "The latest epoch is unverified", "Unverified"}
	verdictLate         = Kind{"verdict_late", Critical, "A verdict is late", "No verdict"}
	retired             = Kind{"retired", Critical, "The log is retired and has no successor", "Retired"}
	noConfirmation      = Kind{"no_confirmation", Critical, "Operations are not confirmed", "No confirmations"}
	valuesLost          = Kind{"values_lost", Critical, "The provider has lost values", "Lost values"}
	hashesLost          = Kind{"hashes_lost", Critical, "The provider has lost log hashes", "Lost log hashes"}
	serverDown          = Kind{"server_down", Warning, "A server does not serve", "Server not serving"}
	aggregatorDown      = Kind{"aggregator_down", Warning, "An aggregator is down", "Missing aggregators"}
	diskLow             = Kind{"disk_low", Warning, "An aggregator is low on disk space", "Missing aggregators"}
	validatorDown       = Kind{"validator_down", Warning, "A validator is down", "Stalled finality"}
	nodeNotReady        = Kind{"node_not_ready", Warning, "A node is not ready", "Node not ready"}
	validatorOutdated   = Kind{"validator_outdated", Warning, "A validator needs the upgrade", "Outdated validators"}
	clockBehind         = Kind{"clock_behind", Warning, "The ledger is ahead of a validator's clock", "Clocks"}
)

// Kinds lists every kind, each cause before its consequences.
var Kinds = []Kind{
	convicted, ledgerUnreachable, ledgerRefusesWrites, ledgerStalled, noServer, noAggregatorQuorum, writeWithheld, unverified, verdictLate, retired,
	noConfirmation, valuesLost, hashesLost, serverDown, aggregatorDown, diskLow, validatorDown, nodeNotReady, validatorOutdated, clockBehind,
}

// Problem is one finding.
type Problem struct {
	Kind
	Detail string `json:"detail"`
}

// Diagnosis is the state of a deployment.
type Diagnosis struct {
	// Headline is the first problem with the delay that it has caused, or "" if there is none.
	Headline string `json:"headline,omitempty"`
	// Problems are in the order of Kinds.
	Problems []Problem `json:"problems"`
	// NextVerdict names whoever delays the next verdict.
	NextVerdict string `json:"next_verdict"`
	// Handover says what a change of the log's nodes waits for.
	Handover string `json:"handover,omitempty"`
	// DelaySeconds is the time since that epoch's attestation window ended, counted in block intervals.
	DelaySeconds uint64 `json:"delay_seconds"`
	// IsLedgerAtFault says that no other party can be blamed for a delay.
	IsLedgerAtFault bool `json:"ledger_at_fault"`
	// Validators says how many of them work.
	Validators string `json:"validators"`
	// IsRestartSafe says that the servers keep serving if one more voter stops. Restart gives the reason.
	IsRestartSafe bool   `json:"restart_safe"`
	Restart       string `json:"restart"`
}

// Diagnose is a pure function of observation.
func Diagnose(observation *Observation) *Diagnosis {
	d := &Diagnosis{Problems: []Problem{}}
	d.checkLedger(observation)
	if observation.Audit != nil {
		d.checkServers(observation)
		d.checkAggregators(observation)
		d.checkReadiness(observation)
		d.Handover = describeHandover(observation.Audit.Final)
	} else if d.checkRestart(observation); !d.IsRestartSafe { // The nodes of the genesis file may have been replaced.
		d.Restart = "unknown: only the ledger lists the current servers. Restart no ready voter"
	}
	d.checkVerdicts(observation)
	slices.SortStableFunc(d.Problems, func(left, right Problem) int {
		return cmp.Compare(slices.Index(Kinds, left.Kind), slices.Index(Kinds, right.Kind))
	})
	if len(d.Problems) == 0 {
		return d
	}
	switch first := d.Problems[0].Kind; {
	case first == noServer && observation.Audit != nil && len(observation.Audit.Tip.Commitments) == 0:
		d.Headline = first.Title + ": no commitment yet"
	case first == noServer && observation.Audit != nil:
		ageBlocks := observation.Audit.TipHeight - observation.Audit.Tip.LatestCommitment().Height
		d.Headline = fmt.Sprintf("%s: no commitment for %d s", first.Title, observation.convertToSeconds(ageBlocks))
	case first != convicted && d.HasProblem(verdictLate):
		d.Headline = fmt.Sprintf("%s: no verdict for %d s", first.Title, d.DelaySeconds)
	default:
		d.Headline = first.Title
	}
	return d
}

// HasProblem reports whether a problem has kind.
func (d *Diagnosis) HasProblem(kind Kind) bool {
	return slices.ContainsFunc(d.Problems, func(problem Problem) bool { return problem.Kind == kind })
}

// IsLedgerReachable reports whether the diagnosis rests on current ledger state.
func (d *Diagnosis) IsLedgerReachable() bool { return !d.HasProblem(ledgerUnreachable) }

// IsLedgerStalled reports whether blocks or finality have stopped.
func (d *Diagnosis) IsLedgerStalled() bool { return d.HasProblem(ledgerStalled) }

func (d *Diagnosis) addProblemf(kind Kind, format string, arguments ...any) {
	d.Problems = append(d.Problems, Problem{kind, fmt.Sprintf(format, arguments...)})
}

// splitReports returns the statuses that isWorking accepts, and the URLs of the other nodes.
func splitReports[Status any](reports []Report[Status], isWorking func(*Status) bool) (working []*Status, failedURLs urlList) {
	for _, report := range reports {
		if report.Status != nil && isWorking(report.Status) {
			working = append(working, report.Status)
		} else {
			failedURLs = append(failedURLs, report.URL)
		}
	}
	return working, failedURLs
}

type urlList []string

func (l urlList) String() string { return strings.Join(l, ", ") }

func (o *Observation) convertToSeconds(slotCount uint64) uint64 {
	return slotCount * o.Genesis.Ledger.BlockIntervalMillis / 1000
}

func subtractSaturating(value, decrement uint64) uint64 { return value - min(value, decrement) }
