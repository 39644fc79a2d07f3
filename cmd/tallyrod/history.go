package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "Print every retained version of a key, with its signer and value hash",
		Long: `Print the versions of KEY from the current one backwards. Each is proven to be in the
confirmed log, and none between them is omitted. The time is the provider's claim.

Where the retention or a migration cuts the history off, the last line says so.
A mirror answers beyond both, and names any versions that it lacks.`,
		Example: "  tallyrod history demo/greeting\n  tallyrod history demo/greeting --mirror-directory tallyrod-mirror",
		Args:    cobra.ExactArgs(1),
	}
	flags := addSessionFlags(command)
	mirrorPath := command.Flags().String(mirrorDirectoryFlagName, "", "answer from the stopped mirror in `directory`, without the network")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *mirrorPath != "" {
			return printMirrorHistory(command, *mirrorPath, arguments[0])
		}
		return flags.runSession(command, func(ctx context.Context, c *client.Client) error {
			changeCount := 0
			err := c.VisitHistory(ctx, arguments[0], func(change client.LoggedWrite) error {
				changeCount++
				return printChange(command, change)
			})
			if errors.Is(err, client.ErrNotRetained) {
				return printResult(command, map[string]any{"key": arguments[0], "cut_off": true}, fmt.Sprintf("cut off at %v; it is pruned or precedes a migration", err))
			} else if err == nil && changeCount == 0 {
				return fmt.Errorf("key %q was never written", arguments[0])
			}
			return err
		})
	}
	return command
}

func printChange(command *cobra.Command, change client.LoggedWrite) error {
	return printResult(command, change, formatChange(change))
}

func formatChange(change client.LoggedWrite) string {
	content, serverTime := "value "+change.ValueHash.String(), change.ServerTime.Format(time.RFC3339)
	if change.Deleted {
		content = "deleted"
	}
	if change.ServerTime.IsZero() {
		serverTime = "unknown time"
	}
	return fmt.Sprintf("%-20s  %q version %d  %s  signer %s", serverTime, change.Key, change.Version, content, change.Signer)
}

func printMirrorHistory(command *cobra.Command, mirrorPath, key string) error {
	if err := protocol.ValidateKey(key); err != nil {
		return markUsageError(err)
	}
	source, err := openStoppedMirror(mirrorPath)
	if err != nil {
		return err
	}
	items, err := source.ReadHistory(key)
	asOf := source.GetAsOf()
	if err := errors.Join(err, source.Close()); err != nil {
		return err
	}
	if asOf.IsZero() {
		printProgress(command, "the mirror does not know how current it is, so it may lack later versions")
	} else {
		printProgress(command, "the mirror may lack versions that were saved since %s", asOf.Format(time.RFC3339))
	}
	if len(items) == 0 {
		return fmt.Errorf("the mirror has no write of key %q", key)
	}
	for _, item := range items {
		if err := printHistoryItem(command, item); err != nil {
			return err
		}
	}
	return nil
}

func printHistoryItem(command *cobra.Command, item mirror.HistoryItem) error {
	result := struct {
		client.LoggedWrite
		// Index hides that of LoggedWrite, so that it can be absent.
		Index      *uint64 `json:"index,omitempty"`
		Generation uint64  `json:"generation"`
		Unaudited  bool    `json:"unaudited,omitempty"`
	}{client.NewLoggedWrite(item.Index, &item.Entry), &item.Index, item.Generation, item.IsUnaudited}
	if item.IsFromState {
		result.Index, result.ServerTime = nil, time.Time{}
	}
	text := fmt.Sprintf("%s  generation %d", formatChange(result.LoggedWrite), item.Generation)
	if item.IsUnaudited {
		text += "  unaudited"
	}
	if err := printResult(command, result, text); err != nil || item.MissingCount == 0 {
		return err
	}
	last := item.GetPreviousVersion()
	first := last - item.MissingCount + 1
	return printResult(command, map[string]any{"key": result.Key, "cut_off": true, "first_missing_version": first, "last_missing_version": last},
		fmt.Sprintf("cut off: the mirror lacks versions %d to %d of key %q", first, last, result.Key))
}
