//go:build unix

package main

import (
	"cmp"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupTesting, newSimulateCommand) }

// scenarioOverrides are flags that replace fields of a scenario file. A zero value keeps the file's.
type scenarioOverrides struct {
	blockInterval             time.Duration
	validatorCount            int
	finality, transport       string
	confirmation, connections string
}

func (o *scenarioOverrides) applyTo(s *scenario.Scenario) error {
	s.Ledger.BlockInterval = cmp.Or(o.blockInterval, s.Ledger.BlockInterval)
	s.Ledger.Finality = cmp.Or(protocol.FinalityMode(o.finality), s.Ledger.Finality)
	s.Validators = cmp.Or(o.validatorCount, s.Validators)
	s.Transport = cmp.Or(client.Transport(o.transport), s.Transport)
	s.Readers.Confirmation = cmp.Or(client.ConfirmationPolicy(o.confirmation), s.Readers.Confirmation)
	s.Readers.Connections = cmp.Or(scenario.ConnectionMode(o.connections), s.Readers.Connections)
	return s.Validate()
}

// addClientFlags adds the overrides that concern the simulated clients.
func (o *scenarioOverrides) addClientFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.transport, "transport", "", "replace the transport with `name` http or stream")
	command.Flags().StringVar(&o.confirmation, "confirmation", "", "replace readers.confirmation with `policy` require, wait or background")
	command.Flags().StringVar(&o.connections, "connections", "", "replace readers.connections with `mode` shared or independent")
}

func newSimulateCommand() *cobra.Command {
	var options simulation.Options
	var overrides scenarioOverrides
	command := &cobra.Command{
		Use:   "simulate SCENARIO.yaml",
		Short: "Run a scenario on a local cluster and check every guarantee",
		Long: `Start a local cluster, load the keys, run the scenario's traffic, faults and
cheats, wait for the final verdicts with all clients offline, check every
guarantee, and stop the cluster. The exit code is 0 only if all checks pass.`,
		Example: "  tallyrod simulate scenarios/cheats/stale_read.yaml --finality depth",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.ScenarioPath = arguments[0]
			if options.Scenario, err = scenario.Load(options.ScenarioPath); err != nil {
				return markUsageError(err)
			}
			if err := overrides.applyTo(options.Scenario); err != nil {
				return markUsageError(err)
			}
			return runSimulate(command, options)
		},
	}
	flags := command.Flags()
	addOutputDirectoryFlag(command, &options.OutputDirectory)
	flags.BoolVar(&options.WritesHistory, "history", false, "also write history.jsonl, every operation as its client saw it")
	flags.BoolVar(&options.WritesProfiles, "cpu-profiles", false, "also write profiles/, the CPU profile of each process over the first minute of the load")
	flags.DurationVar(&overrides.blockInterval, "block-interval", 0, "replace ledger.block_interval; the scenario's other times stay as they are")
	flags.IntVar(&overrides.validatorCount, "validators", 0, "replace the `count` of validators")
	flags.StringVar(&overrides.finality, "finality", "", "replace ledger.finality with `mode` quorum or depth")
	overrides.addClientFlags(command)
	return command
}

func addOutputDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "output-directory", "",
		"`directory` for genesis.json, verdicts/, logs/ and report.json (default: a new temporary directory)")
}

// selectOutputDirectory checks the directory that the user named, or creates a temporary one.
func selectOutputDirectory(command *cobra.Command, directory string) (string, error) {
	if directory == "" {
		return os.MkdirTemp("", "tallyrod-"+command.Name()+"-")
	}
	return directory, markUsageError(simulation.CheckOutputDirectory(directory))
}

func runSimulate(command *cobra.Command, options simulation.Options) (err error) {
	if options.OutputDirectory, err = selectOutputDirectory(command, options.OutputDirectory); err != nil {
		return err
	}
	start := time.Now()
	options.OnProgress = func(line string) { printProgress(command, "%6.1fs  %s", time.Since(start).Seconds(), line) }
	options.OnProgress("writing to " + options.OutputDirectory)
	result, err := simulation.Run(command.Context(), options)
	if err != nil {
		return err
	}
	return printCheckedReport(command, result, "\nOutput: "+options.OutputDirectory)
}
