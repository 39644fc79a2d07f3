//go:build unix

package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupTesting, newDemoCommand) }

// demoScenario is light enough for 2 cores. The cheat waits for the first verdict.
const demoScenario = `
name: demo
duration: 14s
ledger: {block_interval: 150ms}
keys: {count: 200}
publishers: {count: 5, writes_per_second: 10}
readers: {count: 50, reads_per_second: 100, session_duration: 2s}
cheats:
  - {at: 0s, kind: stale_read, target: revoked_key, victim: online, during_fork: true}
expect: {convicted: true, unverified: false}
`

func newDemoCommand() *cobra.Command {
	var outputDirectory string
	var keepsDashboard bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a cheating server get convicted, in under a minute",
		Long: `Start a local cluster and run light traffic until an epoch is consistent. The
server then gives one reader a revoked key while the ledger forks. Show that
the reader refuses it, show the final conviction, and verify its evidence offline.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := selectOutputDirectory(command, outputDirectory)
			if err != nil {
				return err
			}
			return runDemo(command, directory, keepsDashboard)
		},
	}
	addOutputDirectoryFlag(command, &outputDirectory)
	command.Flags().BoolVar(&keepsDashboard, "keep-dashboard", false, "serve the dashboard after the demo, until interrupted")
	return command
}

// demoPrinter prints the steps of the demo as they become final.
type demoPrinter struct {
	output io.Writer
	start  time.Time
	// hasShownEpoch is set once the consistent epoch is printed.
	hasShownEpoch bool
}

// printStep prints the elapsed time and the formatted text, whose further lines are indented.
func (p *demoPrinter) printStep(format string, arguments ...any) {
	text := strings.ReplaceAll(fmt.Sprintf(format, arguments...), "\n", "\n       ")
	fmt.Fprintf(p.output, "%3.0f s  %s\n", time.Since(p.start).Seconds(), text)
}

func (p *demoPrinter) printRecord(record *protocol.Record) {
	verdict := record.Verdict
	if verdict == nil || verdict.Outcome != protocol.Consistent || p.hasShownEpoch {
		return
	}
	p.hasShownEpoch = true
	p.printStep("Epoch %d is consistent: all that clients have attested lies on one valid log of %d entries.", verdict.Epoch, verdict.Audited.Size)
}

func (p *demoPrinter) printCheat(cheat report.Cheat) {
	if cheat.Key == "" {
		return
	}
	readerOutcome := "Its application got the key, marked as unconfirmed."
	if cheat.IsVictimProtected {
		readerOutcome = "It is protected: its application never saw the revoked key."
	}
	p.printStep(`The server cheated, and is convicted:
- The publisher revoked key %q: version %d is current.
- The server gave one reader the old version %d, with valid proofs but without the aggregators' confirmation.
- The reader asked the aggregators itself. %s
- The evidence landed on the losing branch of a %d-block fork, and was posted again.
- The conviction was final %.1f s after the read.`,
		cheat.Key, cheat.CurrentVersion, cheat.ServedVersion, readerOutcome, protocol.MaxForkDepth, cheat.CheatToVerdictSeconds)
	p.printStep("Waiting for the verdicts of the remaining epochs.")
}

func runDemo(command *cobra.Command, outputDirectory string, keepsDashboard bool) error {
	demo, err := scenario.Parse([]byte(demoScenario))
	if err != nil {
		return err
	}
	printer := &demoPrinter{output: command.OutOrStdout(), start: time.Now()}
	if isJSONOutput(command) {
		printer.output = command.ErrOrStderr()
	}
	printer.printStep("Starting %d validators, %d servers and %d aggregators. %d publishers write keys, and %d clients read them.\nThe ledger decides one verdict for each epoch of %s.",
		demo.Validators, demo.Servers.Voters, demo.Aggregators.Count, demo.Publishers.Count, demo.Readers.Count, demo.Ledger.GetParameters().EpochDuration())
	dashboardURL, stopDashboard := "", func() {}
	defer func() { stopDashboard() }()
	showDashboard := func(genesis *protocol.Genesis) {
		if url, stop, err := startDashboard(command, genesis); err != nil {
			printer.printStep("The dashboard cannot start: %v", err)
		} else {
			dashboardURL, stopDashboard = url, stop
			printer.printStep("Watch it on the dashboard: %s", url)
		}
	}
	result, err := simulation.Run(command.Context(), simulation.Options{
		Scenario: demo, OutputDirectory: outputDirectory, DelaysCheats: true,
		OnReady: showDashboard, OnRecord: printer.printRecord, OnCheat: printer.printCheat,
	})
	if err == nil {
		err = check.JoinFailures(result.Checks)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe logs are in %s", err, outputDirectory)
	}
	path := filepath.Join(outputDirectory, simulation.VerdictsDirectoryName, fmt.Sprintf("conviction-%d.json", *result.Cheats[0].Conviction))
	verified, err := simulation.VerifyFile(outputDirectory, path)
	if err != nil {
		return err
	}
	printer.printStep("The cluster is stopped. The conviction verifies offline, from the genesis file alone:\n- %s", strings.Join(verified.Explain(), "\n- "))
	genesisPath := filepath.Join(outputDirectory, deployment.GenesisFileName)
	err = printResult(command, result, fmt.Sprintf("\nVerdicts, logs and report.json are in %s\nTo verify the conviction again:\n  %s verify %s --genesis %s",
		outputDirectory, getProgramInvocation(), quoteShellWord(path), quoteShellWord(genesisPath)))
	if err == nil && keepsDashboard && dashboardURL != "" {
		printProgress(command, "the dashboard stays at %s; Ctrl-C stops it", dashboardURL)
		<-command.Context().Done()
	}
	return err
}

// getProgramInvocation returns the words that run this program again. "go run" builds it under a directory named go-build.
func getProgramInvocation() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/tallyrod"
	}
	return quoteShellWord(os.Args[0])
}
