package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newDeleteCommand) }

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete {KEY | --file FILE}",
		Short: "Delete a key, verify the receipt and attest",
		Long:  "Write a tombstone as the next version of KEY. It has the same states as any write.\nThe command fails for a key that never existed, whose name may be misspelled.\n\n" + revocationHelp,
		Args:  cobra.MaximumNArgs(1),
	}
	flags := addWriteFlags(command)
	flags.isRevocation = true
	flags.addExpectedVersionFlag(command)
	allowMissing := command.Flags().Bool("allow-missing", false, "write a tombstone even if the key never existed")
	path := command.Flags().String("file", "", "delete the key on each line of this `file`, or of standard input for -; a rerun resumes")
	command.MarkFlagsMutuallyExclusive("file", expectedVersionFlagName)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (*path == "") == (len(arguments) == 0) {
			return newUsageError("expected either KEY or --file FILE")
		} else if *path != "" {
			return runBulkDeletion(command, flags, *path, *allowMissing)
		}
		deletion := client.Mutation{Key: arguments[0], Delete: true}
		if *allowMissing || command.Flags().Changed(expectedVersionFlagName) {
			return flags.runMutation(command, deletion, writeMutation)
		}
		var result client.WriteResult
		err := flags.runMutation(command, deletion, func(ctx context.Context, c *client.Client, deletion client.Mutation) client.WriteResult {
			result = deleteUnlessMissing(ctx, c, deletion)
			return result
		})
		if err == nil && result.Version == 1 {
			return fmt.Errorf("%w: key %q never existed, so check its spelling; it now has a tombstone, which keeps an unresolved or lost put from applying", client.ErrNotFound, deletion.Key)
		}
		return err
	}
	return command
}

// deleteUnlessMissing writes no needless tombstone, which would make a repeated command succeed.
// It deletes the key if the read fails, since a provider could otherwise stop a deletion by refusing that.
func deleteUnlessMissing(ctx context.Context, c *client.Client, deletion client.Mutation) client.WriteResult {
	lookupCtx, cancel := context.WithTimeout(ctx, client.LookupTimeout)
	defer cancel()
	item, err := c.GetIfChanged(lookupCtx, deletion.Key, protocol.AnyVersion)
	if err == nil && ((item.Version == 0 && item.Confirmed && !c.MayHaveUnappliedWrite(deletion.Key)) || (hasOnlyTombstone(&item) && !hasLaterWrite(c, &item))) {
		err = fmt.Errorf("%w: key %q never existed, so nothing was deleted; check its spelling, or pass --allow-missing to write a tombstone", client.ErrNotFound, deletion.Key)
		return client.WriteResult{Err: err}
	}
	return writeMutation(ctx, c, deletion)
}

// hasOnlyTombstone reports whether the only write of the key is a deletion, after which no migration can have lost a put.
func hasOnlyTombstone(item *client.Item) bool {
	return item.Confirmed && !item.Found && item.Version == 1 && item.OriginGeneration == item.Generation
}

func hasLaterWrite(c *client.Client, item *client.Item) bool {
	return slices.ContainsFunc(c.ListWrites(), func(write client.WriteStatus) bool {
		return write.Key == item.Key && write.State != client.WriteFailed && (write.Version != item.Version || !write.ValueHash.IsZero())
	})
}
