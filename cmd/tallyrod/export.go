package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
)

func init() { registerCommand(groupClient, newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export PATH",
		Short: "Write the verified directory as one file per key, or as JSON Lines",
		Long: `Write each live key as a file under PATH, which must be new or empty. If PATH ends in
.jsonl, write one new JSON Lines file instead, which is faster for many small values.

The result is one saved state, verified complete against its state root, and contains
every write that was saved when the command started. A key that is not a usable or
distinct path goes to PATH/.tallyrod/escaped. 'tallyrod import' restores all keys.`,
		Example: "  tallyrod export backup\n  tallyrod export backup.jsonl\n  tallyrod export backup --mirror-directory tallyrod-mirror",
		Args:    cobra.ExactArgs(1),
	}
	var configPath string
	addConfigFlag(command, &configPath)
	mirrorPath := command.Flags().String(mirrorDirectoryFlagName, "", "export the audited state of the stopped mirror in `directory`, without the network")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		manifest, err := runExport(command, configPath, *mirrorPath, arguments[0])
		if errors.Is(err, fs.ErrExist) {
			return markUsageError(err)
		} else if err != nil {
			return err
		}
		text := fmt.Sprintf("%d keys exported at log size %d, state root %s", manifest.KeyCount, manifest.Head.Size, manifest.StateRoot)
		if manifest.EscapedCount > 0 {
			text += fmt.Sprintf("\n%d of them are not usable as paths and are in %s/.tallyrod/escaped", manifest.EscapedCount, arguments[0])
		}
		return printResult(command, manifest, text)
	}
	return command
}

func runExport(command *cobra.Command, configPath, mirrorPath, outputPath string) (manifest *transfer.Manifest, err error) {
	bar, isWriting := newProgressBar("verifying", -1), false
	defer func() { _ = bar.Finish() }()
	options := transfer.ExportOptions{
		Path:    outputPath,
		AsLines: strings.EqualFold(filepath.Ext(outputPath), ".jsonl"),
		OnFetch: func(recordCount int64) { _ = bar.Set64(recordCount) },
		OnWrite: func(writtenCount, keyCount int64) {
			if !isWriting {
				_ = bar.Finish()
				bar, isWriting = newProgressBar("writing", keyCount), true
			}
			_ = bar.Set64(writtenCount)
		},
	}
	if mirrorPath == "" {
		err = runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
			manifest, err = transfer.Export(command.Context(), remote, options)
			return err
		})
		return manifest, err
	}
	descriptor, err := mirror.ReadDescriptor(mirrorPath)
	if err != nil {
		return nil, markUsageError(err)
	}
	source, err := mirror.Open(mirror.Options{Path: mirrorPath}, descriptor)
	if err != nil {
		return nil, err
	}
	manifest, err = transfer.ExportMirror(command.Context(), source, options)
	return manifest, errors.Join(err, source.Close())
}
