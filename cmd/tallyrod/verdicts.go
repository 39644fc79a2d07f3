package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupAudit, newVerdictsCommand) }

const defaultListedVerdicts = 100

type verdictsFlags struct {
	*clientFlags
	genesisPath string
	follow, all bool
	lastCount   int
	webhookURL  string
}

func newVerdictsCommand() *cobra.Command {
	var flags verdictsFlags
	command := &cobra.Command{
		Use:   "verdicts",
		Short: "List the final verdicts and convictions",
		Long: `List the latest final verdicts and convictions in ledger order, after verifying their
finality proofs. An unverified epoch names the later consistent epoch that covers it.
More than a third of the validators must answer. --follow outlasts an outage, and warns
while too few answer or no block becomes final.

With --follow --webhook URL, each one is also sent as a JSON POST until the
receiver answers 2xx. A cursor in the state directory makes a restart continue
where delivery stopped. A repeated delivery has the same Idempotency-Key header.
With TALLYROD_WEBHOOK_SECRET in the environment, deliveries are signed.`,
		Example: "  tallyrod verdicts --config client.yaml\n  tallyrod verdicts --follow --webhook https://alerts.example.com/tallyrod",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if flags.webhookURL != "" && !flags.follow {
				return newUsageError("--webhook needs --follow")
			}
			if flags.lastCount < 1 {
				return newUsageError("--last is %d; expected at least 1", flags.lastCount)
			}
			return flags.runWithReader(command, func(genesis *protocol.Genesis, reader *verdicts.Reader) error {
				if flags.follow {
					return flags.followVerdicts(command, genesis, reader)
				}
				return flags.listVerdicts(command, reader)
			})
		},
	}
	flags.clientFlags = addClientFlags(command)
	command.PersistentFlags().StringVar(&flags.genesisPath, "genesis", "", "genesis `file` to use instead of --config")
	command.Flags().BoolVar(&flags.follow, "follow", false, "keep running, and print each one as it becomes final")
	command.Flags().StringVar(&flags.webhookURL, "webhook", "", "`URL` that receives each one at least once")
	command.Flags().IntVar(&flags.lastCount, "last", defaultListedVerdicts, "begin with this `number` of the most recent ones")
	command.Flags().BoolVar(&flags.all, "all", false, "begin with the first one, which reads every ledger record")
	command.MarkFlagsMutuallyExclusive("last", "all", "webhook")
	command.AddCommand(newExportVerdictCommand(&flags))
	return command
}

func (f *verdictsFlags) runWithReader(command *cobra.Command, use func(*protocol.Genesis, *verdicts.Reader) error) error {
	genesis, err := loadGenesis(f.configPath, f.genesisPath)
	if err != nil {
		return markUsageError(err)
	}
	ledger, err := rpc.NewClient(genesis, rpc.Options{})
	if err != nil {
		return markUsageError(err)
	}
	defer ledger.Close()
	if f.follow {
		defer startLedgerNotices(command, genesis.Ledger, ledger.GetFinalHeader)()
	}
	return use(genesis, verdicts.NewReader(genesis, ledger))
}

func (f *verdictsFlags) listVerdicts(command *cobra.Command, reader *verdicts.Reader) (err error) {
	firstIndex, entryCount := uint64(0), 0
	if !f.all {
		if firstIndex, err = reader.FindRecent(command.Context(), f.lastCount); err != nil {
			return err
		}
	}
	err = reader.Visit(command.Context(), firstIndex, func(entry *verdicts.Entry) error {
		entryCount++
		return printEntry(command, entry)
	})
	if err == nil && firstIndex > 0 {
		printProgress(command, "these are the last %d; --all lists the earlier ones too", entryCount)
	} else if err == nil && entryCount == 0 {
		printProgress(command, "no verdict is final yet")
	}
	return err
}

func (f *verdictsFlags) followVerdicts(command *cobra.Command, genesis *protocol.Genesis, reader *verdicts.Reader) error {
	followers, ctx := errgroup.WithContext(command.Context())
	firstIndex, handle := uint64(0), func(entry *verdicts.Entry) error { return printEntry(command, entry) }
	if f.webhookURL != "" {
		stateDirectory := cmp.Or(f.stateDirectory, filepath.Join(filepath.Dir(cmp.Or(f.genesisPath, f.configPath)), defaultStateDirectoryName))
		webhook, err := verdicts.OpenWebhook(genesis, f.webhookURL, stateDirectory)
		if err != nil {
			return markUsageError(err)
		}
		webhook.OnRetry = func(entry *verdicts.Entry, err error, delay time.Duration) {
			printProgress(command, "delivery of %s failed: %v; retrying in %s", entry.ID, err, delay.Round(time.Millisecond))
		}
		firstIndex, handle = webhook.GetNextIndex(), func(entry *verdicts.Entry) error {
			if entry.Conviction != nil {
				webhook.QueueConviction(entry)
			}
			return printEntry(command, entry)
		}
		followers.Go(func() error {
			return reader.Follow(ctx, firstIndex, func(entry *verdicts.Entry) error { return webhook.Deliver(ctx, entry) })
		})
	}
	if f.webhookURL == "" && !f.all {
		firstIndex, _ = reader.WaitForRecent(ctx, f.lastCount) // Follow reports the end of ctx
	}
	followers.Go(func() error { return reader.Follow(ctx, firstIndex, handle) })
	if err := followers.Wait(); command.Context().Err() == nil {
		return err
	}
	return nil
}

func printEntry(command *cobra.Command, entry *verdicts.Entry) error {
	var outcome, detail string
	switch verdict := entry.Verdict; {
	case verdict == nil:
		outcome, detail = entry.Conviction.Evidence.Kind(), "\n  "+strings.Join(entry.Explanation, "\n  ")
	case verdict.Outcome == protocol.Consistent:
		outcome, detail = verdict.Outcome.String(), fmt.Sprintf("  %d entries audited", verdict.Audited.Size)
	case verdict.Outcome == protocol.Convicted:
		outcome = verdict.Outcome.String()
	case entry.CoveredBy != nil:
		outcome, detail = verdict.Outcome.String(), fmt.Sprintf("  %s, covered_by epoch-%d", verdict.Reason, *entry.CoveredBy)
	default:
		outcome, detail = verdict.Outcome.String(), fmt.Sprintf("  %s, not covered yet", verdict.Reason)
	}
	return printResult(command, entry, fmt.Sprintf("%-13s %-13s block %d  %s%s", entry.ID, outcome, entry.Height, entry.Time.Format(time.RFC3339), detail))
}

func newExportVerdictCommand(flags *verdictsFlags) *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "export ID",
		Short: "Write a verdict or conviction as a self-contained verdict file",
		Long: `Write the verdict file of ID (epoch-N or conviction-N) to standard output, or
to DIRECTORY/ID.json. 'tallyrod verify' checks it offline.`,
		Example: "  tallyrod verdicts export conviction-0 > conviction-0.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id := arguments[0]
			if !verdicts.IsID(id) {
				return newUsageError("ID is %q; expected epoch-N or conviction-N, as 'tallyrod verdicts' lists them", id)
			}
			return flags.runWithReader(command, func(_ *protocol.Genesis, reader *verdicts.Reader) error {
				return exportVerdict(command, reader, id, outputDirectory)
			})
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "write ID.json into this `directory`")
	return command
}

func exportVerdict(command *cobra.Command, reader *verdicts.Reader, id, outputDirectory string) error {
	entry, err := reader.Find(command.Context(), id)
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return fmt.Errorf("%s is not among the final verdicts and convictions", id)
	} else if err != nil {
		return err
	}
	if outputDirectory != "" {
		paths, err := reader.WriteFiles(command.Context(), outputDirectory, entry)
		if err != nil {
			return err
		}
		return printResult(command, map[string]string{"id": id, "file": paths[0]}, paths[0])
	}
	content, err := reader.BuildFile(command.Context(), entry)
	if err == nil {
		_, err = command.OutOrStdout().Write(content)
	}
	return err
}
