package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
)

func init() { registerCommand(groupClient, newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import PATH",
		Short: "Write a directory tree or a JSON Lines file",
		Long: `Write each file under PATH as the key PREFIX + its relative path. If PATH is a
file, each line is {"key": "...", "value": "..."}, or has "value_base64" instead.

The whole input is checked first, and nothing is written unless all of it is valid.
A key that already has its value is not written, so a rerun resumes an interrupted
import. The command returns when every write is saved.`,
		Example: "  tallyrod import ./repository --prefix demo/\n  tallyrod import keys.jsonl --prefix demo/",
		Args:    cobra.ExactArgs(1),
	}
	flags := &sessionFlags{clientFlags: &clientFlags{}}
	var options transfer.SourceOptions
	addConfigFlag(command, &flags.configPath)
	flags.addKeyFileFlag(command)
	command.Flags().StringVar(&options.Prefix, "prefix", "", "`text` before every key, such as the publisher's NAME/")
	command.Flags().BoolVar(&options.SkipSpecialFiles, "skip-special-files", false,
		"omit devices, sockets, pipes and symbolic links that lead to no regular file inside PATH")
	wait := command.Flags().String("wait", string(client.WriteSaved), "return when every write has this `state`: receipted or saved")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkWaitFlag(*wait); err != nil {
			return err
		}
		options.Path = arguments[0]
		return runImport(command, flags, options, client.WriteState(*wait) == client.WriteReceipted)
	}
	return command
}

func runImport(command *cobra.Command, flags *sessionFlags, sourceOptions transfer.SourceOptions, returnWhenReceipted bool) error {
	config, err := flags.loadConfig()
	if err != nil {
		return err
	}
	key, err := config.LoadKey()
	if err != nil {
		return markUsageError(err)
	}
	sourceOptions.KeyFile = config.KeyFile
	source, err := transfer.OpenSource(command.Context(), sourceOptions)
	if err != nil {
		return markUsageError(err)
	}
	defer source.Close()
	if source.SkippedCount > 0 {
		printProgress(command, "skipping %d special files", source.SkippedCount)
	}
	return flags.runWithNetwork(func(network *client.Network) error {
		if _, err := network.GetProgress(command.Context()); err != nil {
			return err
		}
		bar := newProgressBar("importing", source.KeyCount)
		result, err := transfer.Import(command.Context(), network, source, transfer.ImportOptions{
			Client: client.Options{SigningKey: key, Publisher: config.Publisher}, ReturnWhenReceipted: returnWhenReceipted,
			OnProgress: func(keyCount int64) { _ = bar.Set64(keyCount) },
		})
		_ = bar.Finish()
		if err != nil {
			remedy := "run the command again to resume"
			if errors.Is(err, client.ErrUnauthorized) {
				remedy = "check --prefix, which is normally NAME/ for publisher NAME, and the signing key"
			}
			return fmt.Errorf("%w\n%d of %d keys are done; %s", err, result.WrittenCount+result.UnchangedCount, source.KeyCount, remedy)
		}
		return printResult(command, result, fmt.Sprintf("%d keys written, %d unchanged", result.WrittenCount, result.UnchangedCount))
	})
}

// newProgressBar returns a bar that is drawn only if standard error is a terminal. A keyCount of -1 is unknown.
func newProgressBar(description string, keyCount int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(keyCount, progressbar.OptionSetDescription(description), progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(keyCount != 0 && term.IsTerminal(int(os.Stderr.Fd()))), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(), progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("keys"))
}
