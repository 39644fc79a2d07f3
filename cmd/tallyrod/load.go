//go:build unix

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/simulation"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

func init() { registerCommand(groupTesting, newLoadCommand) }

type loadFlags struct {
	overrides                                     scenarioOverrides
	signingKeyPath, devnetDirectory               string
	configPath, outputDirectory, shard, startTime string
	writesHistory                                 bool
}

func newLoadCommand() *cobra.Command {
	var flags loadFlags
	command := &cobra.Command{
		Use:   "load SCENARIO.yaml",
		Short: "Run a scenario's simulated clients against a running cluster",
		Long: `Load preloads the scenario's keys, sends its traffic, waits for the verdicts and
checks every guarantee. It ignores the scenario's cluster, faults, cheats and
expectations. It overwrites keys named pN/kM, under NAME/ if the configuration
has the key of publisher NAME and not the owner's.

To share one scenario among N machines, give each its own --shard and the same
--start-time, then pass all output directories to 'tallyrod check'.

If the scenario has cheats, shard 0 of several serves only those and the others share
the traffic. Unless readers.fails_closed is set, they require no confirmations after
the time of the first cheat by the server, since a convicted log gets none.

With --signing-key it also serves the scenario's cheats against single clients,
which convict the log for good. With --directory it injects the scenario's ledger
and network faults. Both need a devnet, and work on shard 0 only.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			run, err := flags.prepareRun(arguments[0])
			if err != nil {
				return markUsageError(err)
			}
			return flags.runLoad(command, run)
		},
	}
	command.Flags().StringVar(&flags.configPath, "config", "client.yaml", "client configuration `file` with the owner's or a publisher's key")
	command.Flags().StringVar(&flags.outputDirectory, "output-directory", "", "`directory` for history.jsonl and, unless the run has several shards, report.json")
	command.Flags().BoolVar(&flags.writesHistory, "history", true, "write history.jsonl to the output directory")
	command.Flags().StringVar(&flags.shard, "shard", "0/1", "run share I of N, written `I/N` with I from 0")
	command.Flags().StringVar(&flags.startTime, "start-time", "", "RFC 3339 `time` at which the traffic starts (default: after the preload); - prints a line after the preload and then reads the time from standard input")
	flags.overrides.addClientFlags(command)
	command.Flags().StringVar(&flags.signingKeyPath, "signing-key", "", "`file` with the servers' signing key, to serve the scenario's cheats")
	command.Flags().StringVar(&flags.devnetDirectory, "directory", "", "output `directory` of 'tallyrod init --devnet', to inject the scenario's faults and forks")
	return command
}

// loadRun is a load whose configuration lacks only the recorder.
type loadRun struct {
	config load.Config
	// start is zero if the traffic follows the preload at once.
	start time.Time
	// readStart, if set, returns start after the preload.
	readStart func() (time.Time, error)
	injection simulation.RemoteInjection
}

func (f *loadFlags) prepareRun(scenarioPath string) (run loadRun, err error) {
	if run.config, run.start, err = f.buildConfig(scenarioPath); err != nil {
		return run, err
	}
	if f.signingKeyPath == "" {
		if run.config.Shard.Count > 1 {
			run.config.RemoteCheats = run.config.Scenario.Cheats
		}
		run.config.Scenario.Cheats = nil
	} else if run.injection.SigningKey, err = keyfile.Load(f.signingKeyPath); err != nil {
		return run, fmt.Errorf("--signing-key: %w", err)
	}
	if f.devnetDirectory == "" {
		run.config.Scenario.Faults = nil
	} else if run.injection.Controller, err = devnet.OpenController(f.devnetDirectory); err != nil {
		return run, fmt.Errorf("--directory: %w", err)
	}
	if run.hasInjection() {
		if err := run.injection.Validate(run.config); err != nil {
			return run, fmt.Errorf("--signing-key or --directory: %w", err)
		}
	}
	return run, nil
}

func (r *loadRun) hasInjection() bool { return r.injection != simulation.RemoteInjection{} }

// buildConfig returns the configuration without its recorder, and the start time or zero.
func (f *loadFlags) buildConfig(scenarioPath string) (config load.Config, start time.Time, err error) {
	indexText, countText, _ := strings.Cut(f.shard, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return config, start, fmt.Errorf("--shard is %q; expected I/N with 0 <= I < N", f.shard)
	}
	if count > 1 && (f.startTime == "" || f.outputDirectory == "" || !f.writesHistory) {
		return config, start, fmt.Errorf("--shard %s needs --start-time, and --output-directory for its history", f.shard)
	}
	if f.startTime != "" && f.startTime != "-" {
		if start, err = time.Parse(time.RFC3339, f.startTime); err != nil || start.Before(time.Now()) {
			return config, start, fmt.Errorf("--start-time is %q; expected a future time such as %s", f.startTime, time.Now().Add(time.Minute).UTC().Format(time.RFC3339))
		}
	}
	if config.Scenario, err = scenario.Load(scenarioPath); err == nil {
		err = f.overrides.applyTo(config.Scenario)
	}
	if err != nil {
		return config, start, err
	}
	clientConfig, err := loadClientConfig(f.configPath)
	if err != nil {
		return config, start, err
	}
	config.Shard, config.Publisher, config.EndpointOverrides = load.Shard{Index: index, Count: count}, clientConfig.Publisher, clientConfig.EndpointOverrides
	if config.Genesis, err = clientConfig.LoadGenesis(); err == nil {
		config.SigningKey, err = clientConfig.LoadKey()
	}
	return config, start, err
}

func (f *loadFlags) runLoad(command *cobra.Command, run loadRun) (err error) {
	config := &run.config
	historyPath := ""
	if f.outputDirectory != "" {
		if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
			return markUsageError(err)
		}
		if f.writesHistory {
			historyPath = filepath.Join(f.outputDirectory, history.FileName)
		}
	}
	if config.Recorder, err = history.NewRecorder(historyPath); err != nil {
		return markUsageError(err)
	}
	config.Progress = func(line string) { printProgress(command, "%s", line) }
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	if f.startTime == "-" {
		run.readStart = func() (time.Time, error) { return readStartTime(command, cancel) }
	}
	loadErr := generateLoad(ctx, run)
	recorded, err := config.Recorder.Close()
	if err = cmp.Or(loadErr, err); err != nil {
		return err
	}
	if config.Shard.Count > 1 {
		return printResult(command, map[string]string{"history": historyPath},
			fmt.Sprintf("Wrote %s. Pass the directories of all %d shards to 'tallyrod check'.", historyPath, config.Shard.Count))
	}
	result := report.Build(recorded, check.Options{})
	if f.outputDirectory != "" {
		err = result.Write(filepath.Join(f.outputDirectory, report.FileName))
	}
	return cmp.Or(printCheckedReport(command, result, ""), err)
}

// readStartTime asks the process that started this one, and calls onExit when that closes standard input.
func readStartTime(command *cobra.Command, onExit func()) (time.Time, error) {
	fmt.Fprintln(command.OutOrStdout(), "The preload has ended. Enter the start time; the end of the input stops the load.")
	var text string
	if _, err := fmt.Fscanln(command.InOrStdin(), &text); err != nil {
		return time.Time{}, fmt.Errorf("--start-time: %w", err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, command.InOrStdin())
		onExit()
	}()
	return time.Parse(time.RFC3339, text)
}

func generateLoad(ctx context.Context, run loadRun) error {
	generator, err := load.New(run.config)
	if err != nil {
		return markUsageError(err)
	}
	defer generator.Close()
	if err := generator.Preload(ctx); err != nil {
		return err
	}
	if run.readStart != nil {
		if run.start, err = run.readStart(); err != nil {
			return err
		}
	} else if run.start.IsZero() {
		run.start = time.Now()
	} else if delay := time.Since(run.start); delay > 0 {
		return fmt.Errorf("the preload ended %s after --start-time; choose a later time", delay.Round(time.Millisecond))
	}
	// A cheat that fails does not cancel the traffic, so the history stays complete.
	var cheats errgroup.Group
	if run.hasInjection() {
		cheats.Go(func() error {
			return run.injection.Run(ctx, run.config, generator, run.start)
		})
	}
	trafficErr, cheatErr := generator.Run(ctx, run.start), cheats.Wait()
	if trafficErr != nil {
		return trafficErr
	}
	return cmp.Or(generator.Drain(ctx), cheatErr)
}
