package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupAudit, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [KEY [--version N]]",
		Short: "Show the state of the audit, or of one write",
		Long: `Without KEY, show the state of the audit and name whoever delays the next verdict.

With KEY, show whether the write of version N (default: the current version) is
pending, receipted, saved or dropped. Exit with code 1 if there is no such write.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addSessionFlags(command)
	version := command.Flags().Uint64("version", 0, "version `number` of the write")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hasVersion := command.Flags().Changed("version")
		switch {
		case len(arguments) == 1:
			flags.continueAfterViolation = true // the answer matters most after a conviction
			return showWriteStatus(command, flags, arguments[0], *version, hasVersion)
		case hasVersion:
			return newUsageError("--version needs a KEY")
		}
		return flags.runWithNetwork(func(network *client.Network) error {
			status, err := network.GetAuditStatus(command.Context())
			if err != nil {
				return err
			}
			return printResult(command, status, formatAuditStatus(status))
		})
	}
	return command
}

func showWriteStatus(command *cobra.Command, flags *sessionFlags, key string, version uint64, hasVersion bool) error {
	var status client.WriteStatus
	err := flags.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
		if !hasVersion {
			item, err := c.Get(ctx, key)
			if err != nil {
				return err
			}
			version = max(item.Version, 1)
		}
		status, err = c.GetWriteStatus(ctx, key, version)
		for _, own := range listUnreceipted(c, key) {
			if own.Version == version && own.OperationID != status.OperationID {
				printProgress(command, "this state directory has another write of %s", describeWrite(own))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return printWriteStatus(command, status)
}

func formatAuditStatus(status *client.AuditStatus) string {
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
Next verdict:   %s`,
		status.Log, status.Generation, status.Epoch, status.TipHeight, status.FinalHeight,
		progress.Saved.Size, progress.ConsistentSize, decided, conviction, describeNextVerdict(status))
}

func describeNextVerdict(status *client.AuditStatus) string {
	delay := status.Delay
	switch {
	case status.IsLedgerStalled:
		return fmt.Sprintf("waits for the validators: the ledger has stalled, with its tip at height %d and its final block at %d", status.TipHeight, status.FinalHeight)
	case delay == nil && status.DecidedEpochsAtTip > status.Progress.DecidedEpochs:
		return fmt.Sprintf("epoch %d is decided and waits for finality", status.Progress.DecidedEpochs)
	case delay == nil:
		return fmt.Sprintf("epoch %d is still taking attestations; nobody delays it", status.DecidedEpochsAtTip)
	}
	waitsFor := "reports from the aggregators " + joinURLs(delay.MissingReports)
	if len(delay.MissingBundles) > 0 {
		waitsFor = "bundles from the aggregators " + joinURLs(delay.MissingBundles)
	} else if delay.Server != 0 {
		waitsFor = fmt.Sprintf("the server (%s)", delay.Server)
	}
	return fmt.Sprintf("epoch %d has waited %d blocks for %s", delay.Epoch, delay.Blocks, waitsFor)
}

func joinURLs(endpoints []protocol.Endpoint) string {
	urls := make([]string, len(endpoints))
	for index, endpoint := range endpoints {
		urls[index] = endpoint.URL
	}
	return strings.Join(urls, ", ")
}
