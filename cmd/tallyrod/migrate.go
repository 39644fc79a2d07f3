package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/platform/node"
)

func init() { registerCommand(groupDeployment, newMigrateCommand) }

const migrateHelp = `Replace the directory's log with a successor that has every saved or confirmed write:
at a new provider after a conviction, or at the same one with a new signing key. It needs
the directory owner's key. It copies the data from the servers or the aggregators into
--mirror-directory; a stopped mirror there saves that time.

The command retires the log, which cannot be undone; replays the latest writes; writes one
directory per new node, with the initial state; and registers the successor. Clients refuse
a retired log, and follow the successor once its nodes run. A rerun resumes.

DESCRIPTION.yaml is as for 'tallyrod init', without name, owner_key, ledger and validators:

  signing_key: PUBLIC_KEY
  servers:
    - {host: s0.example.org, public_key: PUBLIC_KEY}
  aggregator_groups:
    - - {host: a0.example.com, public_key: PUBLIC_KEY}`

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "migrate DESCRIPTION.yaml",
		Short:   "Move the directory to a new provider or signing key",
		Long:    migrateHelp,
		Example: "  tallyrod migrate successor.yaml --config owner.yaml --mirror-directory tallyrod-mirror",
		Args:    cobra.ExactArgs(1),
	}
	var configPath, outputDirectory string
	var options migration.Options
	addConfigFlag(command, &configPath)
	addRequestDirectoryFlag(command, &options.RequestDirectory)
	mirrorOptions := addMirrorFlags(command)
	command.Flags().StringVar(&outputDirectory, "output-directory", "tallyrod-successor", "`directory` to write, or of the migration to resume")
	command.Flags().BoolVar(&options.PrepareOnly, "prepare-only", false, "retire the log and write the files, but stop before registering the successor")
	command.Flags().BoolVar(&options.DeleteMissingValues, "delete-missing-values", false, "delete the keys whose latest value neither the mirror nor any node has")
	command.Flags().BoolVar(&options.DeleteConflictingKeys, "delete-conflicting-keys", false, "delete the keys for which the aggregators cannot tell which of two writes was confirmed")
	command.Flags().BoolVar(&options.SkipUnconfirmedEntries, "skip-unconfirmed-entries", false, "go on without the unconfirmed entries that the old servers do not provide within a minute")
	command.Flags().BoolVar(&options.WithoutAggregators, "without-aggregators", false, "go on without 2f+1 aggregators, although confirmed writes that were not saved may be lost")
	command.Flags().BoolVar(&mirrorOptions.TrustsProvider, "trust-provider", false, "take a server's records if no aggregator is left to verify them, although the provider could undo saved writes")
	ambiguousAction := command.Flags().String("ambiguous-records", "", "`action` for the records that a stolen key may have written behind its withheld revocation, if no node has the saved state: keep or delete")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkKeepOrDelete("--ambiguous-records", *ambiguousAction); err != nil {
			return err
		}
		options.KeepAmbiguousRecords, options.DeleteAmbiguousRecords = *ambiguousAction == actionKeep, *ambiguousAction == actionDelete
		description, err := node.LoadYAML[deployment.Description](arguments[0])
		if err != nil {
			return markUsageError(err)
		}
		return runWithRemote(command, configPath, func(config *client.Config, remote *mirror.Remote) (err error) {
			if options.OwnerKey, err = loadOwnerKey(config, remote); err != nil {
				return err
			}
			if err := migration.CheckSigningKey(command.Context(), remote, description.SigningKey); errors.Is(err, migration.ErrReusedKey) {
				return newUsageError("%s: %w", arguments[0], err)
			} else if err != nil {
				return err
			}
			successor, keyFiles, err := deployment.OpenSuccessor(outputDirectory, description, remote.Genesis, remote.GetFinalState().LatestLog().Descriptor())
			if err != nil {
				return newUsageError("%s: %w", arguments[0], err)
			}
			setAwaited, stop := startWaitNotices(command, "the mirror")
			defer stop()
			options.Mirror = *mirrorOptions
			options.OnStep = func(step string) {
				printProgress(command, "%s", step)
				setAwaited("this step: " + step)
			}
			summary, err := migration.Run(command.Context(), remote, successor, options)
			if err != nil {
				return explainMigrationError(err, options.WithoutAggregators)
			}
			return printMigration(command, successor, keyFiles, summary, !options.PrepareOnly)
		})
	}
	return command
}

func explainMigrationError(err error, withoutAggregators bool) error {
	_, isMissing := errors.AsType[*migration.MissingValuesError](err)
	_, isConflict := errors.AsType[*migration.ConflictError](err)
	_, isAmbiguous := errors.AsType[*migration.AmbiguousRecordsError](err)
	switch {
	case isAmbiguous:
		return fmt.Errorf("%w\nRun the command again when every aggregator answers. If all have, --ambiguous-records delete deletes these keys, saved writes included, and --ambiguous-records keep keeps them, a thief's writes included", err)
	case isMissing:
		return fmt.Errorf("%w\nRun the command again when a node that has them answers. If none will, --delete-missing-values deletes these keys, and their publishers write them again", err)
	case errors.Is(err, migration.ErrUnconfirmedEntries):
		return fmt.Errorf("%w\nRun the command again when the old servers answer. If none will provide them, --skip-unconfirmed-entries omits their writes, which were never confirmed", err)
	case isConflict:
		return fmt.Errorf("%w\nRun the command again when every aggregator answers. If all have, --delete-conflicting-keys deletes these keys, and their publishers must write them again", err)
	case errors.Is(err, mirror.ErrUnverifiedState) && withoutAggregators:
		return fmt.Errorf("%w\nOne aggregator or a current mirror suffices. Without either, --trust-provider takes a server's records, in which the provider could have undone saved writes", err)
	case errors.Is(err, migration.ErrNoQuorum):
		return fmt.Errorf("%w\nRun the command again when they answer. If they never will, --without-aggregators goes on with what the mirror and the other nodes have, and may lose confirmed writes", err)
	}
	return err
}

func printMigration(command *cobra.Command, successor *deployment.Deployment, keyFiles []deployment.KeyFile, summary *migration.Summary, isRegistered bool) error {
	counts := summary.WriteCounts
	lines := []string{fmt.Sprintf("Later writes: %d replayed, %d invalid, %d unconfirmed and dropped, %d deleted for a missing value, %d deleted for a conflict, %d forced deletions. %s lists them.",
		counts[migration.OutcomeReplayed], counts[migration.OutcomeInvalid], counts[migration.OutcomeDropped], counts[migration.OutcomeValueMissing], counts[migration.OutcomeConflict],
		counts[migration.OutcomeForced], filepath.Join(successor.Directory, migration.LaterWritesFileName))}
	if count := counts[migration.OutcomeUnauthorized]; count > 0 {
		lines = append(lines, fmt.Sprintf("%d unconfirmed writes of a replaced owner key, or under an owner policy that the ledger never had, are left out as %q.", count, migration.OutcomeUnauthorized))
	}
	if count := counts[migration.OutcomeAmbiguous]; count > 0 {
		lines = append(lines, fmt.Sprintf("%d records are %q, because a stolen key may have written them.", count, migration.OutcomeAmbiguous))
	}
	if count := counts[migration.OutcomeVoided]; count > 0 {
		lines = append(lines, fmt.Sprintf("%d deletions or revocations are %q, because their key was replaced first. Their records remain; delete those that a thief did not request.", count, migration.OutcomeVoided))
	}
	state := "registered"
	if !isRegistered {
		state = "prepared; run the command again without --prepare-only to register it"
	}
	lines = append(lines, fmt.Sprintf("Generation %d is %s.", summary.Descriptor.Generation, state), "Copy each node's directory to its host and run:")
	nodes, nodeLines := describeNodes(successor, keyFiles)
	result := map[string]any{"migration": summary, "registered": isRegistered, "nodes": nodes, "key_files": keyFiles}
	return printResult(command, result, strings.Join(append(lines, nodeLines...), "\n"))
}
