package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newImportCommand) }

const importHelp = `Write each file under PATH as the key PREFIX + its relative path. If PATH is a
file, each line is {"key": "...", "value": "..."}, or has "value_base64" instead.

The whole input is checked first, and nothing is written unless all of it is valid.
Anyone can read what is imported, so hidden files, files that only their owner may
read and private keys are refused. An export must match its --digest, and is
refused if it would undo a newer write, such as a deletion or a revocation.

New keys are written first, then changed ones, then the indexes and entry points of
apt, RPM, TUF and pip repositories, so that no reader finds a reference before its
target. A key that already has its value is not written, so a rerun resumes an
interrupted import. The command returns when every write is saved.`

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import PATH",
		Short: "Write a directory tree or a JSON Lines file, or restore an export",
		Long:  importHelp,
		Example: "  tallyrod import ./repository --prefix demo/ --exclude .git\n  tallyrod import keys.jsonl --prefix demo/\n" +
			"  tallyrod import backup --config owner.yaml --digest HASH",
		Args: cobra.ExactArgs(1),
	}
	flags, set := &sessionFlags{clientFlags: addClientFlags(command)}, command.Flags()
	var source transfer.SourceOptions
	var options transfer.ImportOptions
	flags.addKeyFileFlag(command)
	set.StringVar(&source.Prefix, "prefix", "", "`text` before every key, ending in a separator, such as the publisher's NAME/")
	set.StringArrayVar(&source.Exclude, "exclude", nil, "omit the paths, or keys without --prefix, that match this `pattern`, such as .git or '*.tmp'; repeatable")
	set.StringArrayVar(&source.AllowSensitive, "allow-sensitive", nil, "publish what matches this `pattern` although it looks like a secret; repeatable")
	set.StringArrayVar(&source.Last, "last", nil, "write the paths or keys that match this `pattern` after all others, such as a manifest that names them; repeatable")
	deletesObsolete := set.Bool("delete", false, "finally delete the keys under --prefix that PATH lacks, except excluded ones")
	set.BoolVar(&source.SkipSpecialFiles, "skip-special-files", false, "omit devices, sockets, pipes and symbolic links that dangle, form a cycle or leave PATH")
	set.Func("digest", "refuse the export unless it has this `hash`, which 'tallyrod export' printed", func(text string) error {
		if err := source.ExpectedDigest.UnmarshalText([]byte(text)); err != nil || source.ExpectedDigest != (protocol.Hash{}) {
			return err
		}
		return errors.New("no export has a digest of zero")
	})
	set.BoolVar(&source.AllowUnverified, "allow-unverified", false, "restore an export without --digest, although a forged one brings back revoked keys")
	set.IntVar(&source.ExpectedKeyCount, "key-count", 0, "`number` of keys that 'tallyrod export' printed; a JSON Lines export of format version 1 needs it")
	command.MarkFlagsMutuallyExclusive("digest", "exclude")
	set.BoolVar(&options.DryRun, "dry-run", false, "check the input and list each change, but write nothing")
	skipsNewer := set.Bool("skip-newer", false, "restore an export without the keys that have newer writes")
	overwritesNewer := set.Bool("overwrite-newer", false, "restore an export over newer writes, which brings back deleted and revoked keys")
	isNameUnique := set.Bool("assume-unique-name", false, "restore another log's export into a directory that an earlier release created; no other cluster may have had its name and owner key")
	command.MarkFlagsMutuallyExclusive("skip-newer", "overwrite-newer")
	wait := set.String("wait", string(client.WriteSaved), "return when every write has this `state`: receipted or saved")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkWaitFlag(*wait); err != nil {
			return err
		}
		if *deletesObsolete && source.Prefix == "" {
			return newUsageError("--delete needs --prefix, which bounds the keys to delete")
		}
		if *skipsNewer {
			options.Newer = transfer.SkipNewer
		} else if *overwritesNewer {
			options.Newer = transfer.OverwriteNewer
		}
		source.Path, options.ReturnWhenReceipted = arguments[0], client.WriteState(*wait) == client.WriteReceipted
		return runImport(command, flags, source, options, *isNameUnique, *deletesObsolete)
	}
	return command
}

func runImport(command *cobra.Command, flags *sessionFlags, sourceOptions transfer.SourceOptions, options transfer.ImportOptions, isNameUnique, deletesObsolete bool) error {
	config, err := flags.loadConfig()
	if err != nil {
		return err
	}
	key, keyErr := config.LoadKey()
	genesis, genesisErr := config.LoadGenesis()
	if err := errors.Join(keyErr, genesisErr); err != nil {
		return markUsageError(err)
	}
	options.Client, options.SavedTimeout = client.Options{SigningKey: key, Publisher: config.Publisher, Confirmation: config.Confirmation}, rpc.GetFinalityTimeout(genesis)
	if _, err := keyfile.Load(config.KeyFile); err == nil { // The file of a key in ssh-agent is public.
		sourceOptions.KeyFile = config.KeyFile
	}
	sourceOptions.AllowUnverified = sourceOptions.AllowUnverified || options.DryRun
	source, err := transfer.OpenSource(command.Context(), sourceOptions)
	if problems, isInputError := errors.AsType[*transfer.InputError](err); isInputError && problems.HasSensitive {
		return newUsageError("%w\nAnyone can read an imported value, and nothing takes it back. --exclude PATTERN omits a file; --allow-sensitive PATTERN publishes it", err)
	} else if err != nil {
		return markUsageError(err)
	}
	defer source.Close()
	if deletesObsolete {
		if source.IsExport {
			return newUsageError("--delete does not apply to an export, because it would delete every key that was created later")
		} else if source.KeyCount == 0 {
			return newUsageError("%s has no keys, so --delete would delete every key under %q; use 'tallyrod delete --file' for that", sourceOptions.Path, sourceOptions.Prefix)
		}
		options.ListObsoleteKeys = func(ctx context.Context) ([]string, error) {
			return listObsoleteKeys(ctx, command, flags.configPath, source)
		}
	}
	if source.IsExport && sourceOptions.ExpectedDigest == (protocol.Hash{}) {
		printProgress(command, "warning: without --digest, a deliberate change of this export cannot be detected; it has digest %s", source.Digest)
	}
	if source.OmittedCount > 0 {
		printProgress(command, "warning: this export lacks %d keys, whose values were damaged", source.OmittedCount)
	}
	if source.SkippedCount > 0 {
		printProgress(command, "skipping %d special files", source.SkippedCount)
	}
	if !options.DryRun {
		if err := flags.resolveEarlierWrites(command, sourceOptions.Prefix); err != nil {
			return fmt.Errorf("nothing was imported: %w", err)
		}
	}
	return flags.runWithNetwork(func(network *client.Network) error {
		if !isNameUnique {
			if err := checkRestoreTarget(command, flags.configPath, genesis, source); err != nil {
				return err
			}
		}
		if source.IsExport && len(source.LargeKeys) > 0 {
			printProgress(command, "checking that the servers store %d large values", len(source.LargeKeys))
			if err := runWithRemote(command, flags.configPath, func(_ *client.Config, remote *mirror.Remote) (err error) {
				options.LostKeys, err = remote.FindLostKeys(command.Context(), source.LargeKeys)
				return err
			}); err != nil {
				return fmt.Errorf("nothing was imported: %w", err)
			}
		}
		options.StoreAttestations = flags.newAttestationSaver(command)
		var changes []transfer.Change
		options.OnChange = func(change transfer.Change) { changes = append(changes, change) }
		result, err := importWithProgress(command, network, source, options)
		slices.SortFunc(changes, func(left, right transfer.Change) int { return strings.Compare(left.Key, right.Key) })
		for _, change := range changes {
			if err := printResult(command, change, fmt.Sprintf("%-6s %s", change.Action, change.Describe())); err != nil {
				return err
			}
		}
		if err != nil {
			return explainImportError(err, result, options.DryRun)
		}
		return printResult(command, result, formatImportResult(result, options.DryRun))
	})
}

func listObsoleteKeys(ctx context.Context, command *cobra.Command, configPath string, source *transfer.Source) (keys []string, err error) {
	err = runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
		return transfer.ListRecords(ctx, remote, false, func(record *protocol.WriteWithValue) error {
			if !record.Write.Tombstone && source.IsObsolete(record.Write.Key) {
				keys = append(keys, record.Write.Key)
			}
			return nil
		})
	})
	return keys, err
}

// checkRestoreTarget refuses an export that may be of another cluster with the same name and owner. That cluster's public writes would be valid here.
func checkRestoreTarget(command *cobra.Command, configPath string, genesis *protocol.Genesis, source *transfer.Source) error {
	name := genesis.Log.Descriptor.Directory
	if !source.IsExport || genesis.Devnet || deployment.HasUniqueName(name) {
		return nil
	}
	var problem error
	if err := runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
		switch {
		case remote.GetFinalState().LatestLog().Descriptor().WriteNonce != 0: // No other log's write is valid in it.
		case source.ExportedLog == protocol.Hash{}:
			problem = errors.New("it has no manifest")
		default:
			problem = remote.CheckSavedHead(command.Context(), source.ExportedLog, source.ExportedHead)
		}
		return command.Context().Err()
	}); err != nil || problem == nil {
		return err
	}
	return newUsageError("nothing was imported: the export is not known to be of this cluster: %v\nIf it is of another one with the name %q and the same owner key, "+
		"anyone could submit that cluster's writes here and bring back revoked keys.\nRestore into a cluster that this release's 'tallyrod init' has created, "+
		"run 'tallyrod migrate' first, or pass --assume-unique-name if no other cluster had this name and owner key", problem, name)
}

func importWithProgress(command *cobra.Command, network *client.Network, source *transfer.Source, options transfer.ImportOptions) (transfer.ImportResult, error) {
	setAwaited, stop := startWaitNotices(command, "the validators")
	defer stop()
	if _, err := network.GetProgress(command.Context()); err != nil {
		return transfer.ImportResult{}, err
	}
	setAwaited("the servers")
	var progress keyProgress
	defer progress.finish()
	options.OnProgress = func(stage transfer.Stage, keyCount int64) {
		if stage == transfer.StageSaving {
			progress.finish()
			setAwaited("a final commitment that the aggregators hold")
		} else {
			progress.setCount(string(stage), keyCount, source.KeyCount)
			setAwaited("the servers")
		}
	}
	return transfer.Import(command.Context(), network, source, options)
}

func formatImportResult(result transfer.ImportResult, isDryRun bool) string {
	text := fmt.Sprintf("%d keys written, %d unchanged", result.WrittenCount, result.UnchangedCount)
	if isDryRun {
		text = fmt.Sprintf("dry run: %d keys would be written, %d unchanged", result.WrittenCount, result.UnchangedCount)
	}
	if result.DeletedCount > 0 {
		text += fmt.Sprintf(", %d deleted", result.DeletedCount)
	}
	if result.SkippedCount > 0 {
		text += fmt.Sprintf(", %d skipped as newer", result.SkippedCount)
	}
	return text
}

func explainImportError(err error, result transfer.ImportResult, isDryRun bool) error {
	remedy := "run the command again to resume"
	if _, isNewer := errors.AsType[*transfer.NewerError](err); isNewer {
		remedy = "--skip-newer restores only the other keys, and --overwrite-newer undoes these writes, deletions and revocations included"
	} else if errors.Is(err, client.ErrUnauthorized) {
		remedy = "check --prefix, which is normally NAME/ for publisher NAME, and the signing key"
	}
	return fmt.Errorf("%w\n%s; %s", err, formatImportResult(result, isDryRun), remedy)
}
