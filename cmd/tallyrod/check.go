package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
)

func init() { registerCommand(groupTesting, newCheckCommand) }

func newCheckCommand() *cobra.Command {
	var clockTolerance time.Duration
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check recorded histories against every guarantee",
		Long: `Check reads history.jsonl from each directory, merges the shards of one run, and
checks linearizability and the guarantees G1 to G7. With --json it prints the
whole report. It exits with 1 if a check fails, or if the violation of an injected
cheat is missing from the histories.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if clockTolerance < 0 {
				return newUsageError("--clock-tolerance is %s; expected 0 or more", clockTolerance)
			}
			for index, path := range paths {
				if info, err := os.Stat(path); err == nil && info.IsDir() {
					paths[index] = filepath.Join(path, history.FileName)
				}
			}
			printProgress(command, "reading %q", paths)
			merged, err := history.ReadFiles(paths...)
			if err != nil {
				return markUsageError(err)
			}
			if len(paths) == 1 {
				clockTolerance = 0
			}
			return printCheckedReport(command, report.Build(merged, check.Options{ClockTolerance: clockTolerance}), "")
		},
	}
	command.Flags().DurationVar(&clockTolerance, "clock-tolerance", 10*time.Millisecond,
		"largest error between the wall clocks of two shards' machines; operations of one shard are compared exactly")
	return command
}

// printCheckedReport prints result, followed in text form by suffix, and returns an error unless all its checks passed.
func printCheckedReport(command *cobra.Command, result *report.Report, suffix string) error {
	return errors.Join(printResult(command, result, result.FormatSummary()+suffix), check.JoinFailures(result.Checks))
}
