package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

func init() { registerCommand(groupClient, newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "Print every retained version of a key, with its signer and value hash",
		Long: `Print the versions of KEY from the current one backwards. Each is proven to be in the
confirmed log, and none between them is omitted. The time is the provider's claim.

Where the retention or a migration cuts the history off, the last line says so.`,
		Example: "  tallyrod history demo/greeting",
		Args:    cobra.ExactArgs(1),
	}
	flags := addSessionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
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
	content := "value " + change.ValueHash.String()
	if change.Deleted {
		content = "deleted"
	}
	return printResult(command, change, fmt.Sprintf("%s  %q version %d  %s  signer %s", change.ServerTime.Format(time.RFC3339), change.Key, change.Version, content, change.Signer))
}
