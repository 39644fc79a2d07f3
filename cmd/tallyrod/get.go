package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

func init() { registerCommand(groupClient, newGetCommand) }

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Read a value, verify it and attest",
		Long: `Print the bytes of KEY's value, or exit with code 1 if the key is absent or the
response fails verification. With --json the value is in base64.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addSessionFlags(command)
	flags.addFallbackFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var item client.Item
		err := flags.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
			item, err = c.Get(ctx, arguments[0])
			return err
		})
		if item.FromAggregators {
			printProgress(command, "the aggregators have answered instead of the provider")
		}
		if item.FromAggregators && errors.Is(err, client.ErrViolation) {
			printProgress(command, "warning: %v", err)
		} else if err != nil {
			return err
		}
		if isJSONOutput(command) {
			err = printResult(command, item, "")
		} else {
			_, err = command.OutOrStdout().Write(item.Value)
		}
		switch {
		case item.Found || err != nil:
			return err
		case item.Version == 0:
			return fmt.Errorf("key %q not found", item.Key)
		}
		return fmt.Errorf("key %q not found: version %d deleted it", item.Key, item.Version)
	}
	return command
}
