package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
)

const auditStatusTimeout = 5 * time.Second

type auditReport struct {
	// AuditStatus is nil if the validators are unreachable.
	*client.AuditStatus
	Diagnosis *diagnosis.Diagnosis `json:"diagnosis"`
}

// showAuditStatus prints what it can learn from the other nodes even if the validators are unreachable, and then fails.
func showAuditStatus(command *cobra.Command, flags *sessionFlags) error {
	config, err := flags.loadConfig()
	if err != nil {
		return err
	}
	observer := diagnosis.Observer{EndpointOverrides: config.EndpointOverrides}
	if observer.Genesis, err = config.LoadGenesis(); err != nil {
		return markUsageError(err)
	}
	if observer.Ledger, err = rpc.NewClient(observer.Genesis.OverrideValidators(config.EndpointOverrides), rpc.Options{}); err != nil {
		return markUsageError(err)
	}
	defer observer.Ledger.Close()
	ctx, cancel := context.WithTimeout(command.Context(), auditStatusTimeout)
	defer cancel()
	var report auditReport
	audit, err := diagnosis.FetchAudit(ctx, observer.Ledger)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		err = fmt.Errorf("the validators did not answer within %s", auditStatusTimeout)
	case err != nil:
		return err
	default:
		err = flags.runWithNetwork(func(network *client.Network) (err error) {
			report.AuditStatus, err = network.GetAuditStatus(command.Context())
			return err
		})
	}
	report.Diagnosis = diagnosis.Diagnose(observer.Observe(command.Context(), audit))
	if status := report.AuditStatus; status != nil {
		status.IsLedgerStalled = status.IsLedgerStalled || report.Diagnosis.IsLedgerStalled()
		if status.Delay != nil && report.Diagnosis.IsLedgerAtFault {
			status.Delay = &client.AuditDelay{Epoch: status.Delay.Epoch, Blocks: status.Delay.Blocks}
		}
	}
	return errors.Join(printResult(command, report, formatAuditStatus(report.AuditStatus)+formatDiagnosis(report.Diagnosis)), err)
}

func formatAuditStatus(status *client.AuditStatus) string {
	if status == nil {
		return ""
	}
	progress, decided, conviction := status.Progress, "none yet", "none"
	if progress.DecidedEpochs > 0 {
		decided = fmt.Sprintf("through epoch %d ('tallyrod verdicts' lists them)", progress.DecidedEpochs-1)
	}
	if progress.Convicted {
		conviction = fmt.Sprintf("%d: the server is CONVICTED", status.ConvictionCount)
	}
	return fmt.Sprintf(`Log:            %s (generation %d)
Ledger:         epoch %d, tip at height %d, final at height %d
Saved entries:  %d, of which a consistent epoch covers %d
Final verdicts: %s
Convictions:    %s
`, status.Log, status.Generation, status.Epoch, status.TipHeight, status.FinalHeight, progress.Saved.Size, progress.ConsistentSize, decided, conviction)
}

func formatDiagnosis(d *diagnosis.Diagnosis) string {
	var problems []string
	for _, problem := range d.Problems {
		problems = append(problems, fmt.Sprintf("%s: %s: %s (runbook: %s)", strings.ToUpper(string(problem.Severity)), problem.Title, problem.Detail, problem.Runbook))
	}
	if len(problems) == 0 {
		problems = []string{"none"}
	}
	var handover string
	if d.Handover != "" {
		handover = "Handover:       " + d.Handover + "\n"
	}
	return handover + fmt.Sprintf("Next verdict:   %s\nVoter restart:  %s\nProblems:       %s", d.NextVerdict, d.Restart, strings.Join(problems, "\n                "))
}
