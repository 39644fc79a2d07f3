package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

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
every write that was saved when the command started, with versions and deleted keys.
A key that is not a usable or distinct path goes to PATH/.tallyrod/escaped.
'tallyrod import' verifies and restores an export; it needs PATH/.tallyrod for that.`,
		Example: "  tallyrod export backup\n  tallyrod export backup.jsonl\n  tallyrod export backup --mirror-directory tallyrod-mirror",
		Args:    cobra.ExactArgs(1),
	}
	var configPath string
	addConfigFlag(command, &configPath)
	mirrorPath := command.Flags().String(mirrorDirectoryFlagName, "", "export every write held by the stopped mirror in `directory`, without the network")
	allowsIncomplete := command.Flags().Bool("allow-incomplete", false, "export a damaged or unfinished mirror up to its first missing page or a withheld deletion, although later revocations are then missing, and without the keys whose values are damaged")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		manifest, err := runExport(command, configPath, *mirrorPath, arguments[0], *allowsIncomplete)
		switch _, isRefused := errors.AsType[*transfer.OutputError](err); {
		case isRefused:
			return markUsageError(err)
		case errors.Is(err, mirror.ErrIncomplete):
			return fmt.Errorf("%w\n'tallyrod mirror' fetches them. If no node has them, --allow-incomplete exports the earlier state, revoked keys included", err)
		case errors.Is(err, mirror.ErrWithheld):
			return fmt.Errorf("%w\n'tallyrod migrate' applies it. Otherwise --allow-incomplete exports the state from before the withholding; repeat the deletion or revocation after a restore", err)
		case errors.Is(err, mirror.ErrMissingValues):
			return fmt.Errorf("%w\n'tallyrod mirror' fetches them again. If no node has them, --allow-incomplete exports the other keys", err)
		case err != nil:
			return err
		}
		text := fmt.Sprintf("%d keys exported at log size %d, state root %s", manifest.KeyCount, manifest.Head.Size, manifest.StateRoot)
		if !manifest.AsOf.IsZero() {
			text += "\nit has every write that was saved before " + manifest.AsOf.Format(time.RFC3339)
		}
		if manifest.OmittedCount > 0 {
			text += fmt.Sprintf("\nit lacks %d further keys, whose values are damaged", manifest.OmittedCount)
		}
		if manifest.EscapedCount > 0 {
			text += fmt.Sprintf("\n%d of them are not usable as paths and are in %s/.tallyrod/escaped", manifest.EscapedCount, arguments[0])
		}
		text += fmt.Sprintf("\nkeep its digest in another place, and restore with --digest %s", manifest.Digest)
		return printResult(command, struct {
			*transfer.Manifest
			Digest string `json:"digest"`
		}{manifest, manifest.Digest.String()}, text)
	}
	return command
}

func runExport(command *cobra.Command, configPath, mirrorPath, outputPath string, allowsIncomplete bool) (manifest *transfer.Manifest, err error) {
	var progress keyProgress
	defer progress.finish()
	options := transfer.ExportOptions{
		Path: outputPath, AllowIncomplete: allowsIncomplete,
		AsLines: strings.EqualFold(filepath.Ext(outputPath), ".jsonl"),
		OnOmit:  func(key string) { printProgress(command, "omitting key %q, whose value is damaged", key) },
		OnWrite: func(writtenCount, keyCount int64) { progress.setCount("writing", writtenCount, keyCount) },
	}
	if mirrorPath == "" {
		start := time.Now()
		err = runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
			const listing = "a server's listing, and then for a final commitment of it"
			setAwaited, stop := startWaitNotices(command, listing)
			defer stop()
			showWrite := options.OnWrite
			options.OnFetch = func(recordCount int64) { setAwaited(listing); progress.setCount("verifying", recordCount, -1) }
			options.OnWrite = func(writtenCount, keyCount int64) { setAwaited("the disk"); showWrite(writtenCount, keyCount) }
			manifest, err = transfer.Export(command.Context(), remote, start, options)
			return err
		})
		return manifest, err
	}
	source, err := openStoppedMirror(mirrorPath)
	if err != nil {
		return nil, err
	}
	manifest, err = transfer.ExportMirror(command.Context(), source, options)
	return manifest, errors.Join(err, source.Close())
}
