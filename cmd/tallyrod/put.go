package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newPutCommand) }

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [FILE]",
		Short: "Write a value, verify the receipt and attest",
		Long: `Write the content of FILE, or of standard input, as the next version of KEY.

The write is receipted when the server has signed for it, and saved a few seconds
later, when a final commitment contains it. The state directory keeps the write
and its value until a consistent epoch covers them.`,
		Example: "  echo hello | tallyrod put demo/greeting --wait saved",
		Args:    cobra.RangeArgs(1, 2),
	}
	flags := addWriteFlags(command)
	flags.addExpectedVersionFlag(command)
	allowEmpty := command.Flags().Bool("allow-empty", false, "replace an existing value even if the input is empty")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		value, err := readValue(command, arguments[1:])
		if err != nil {
			return markUsageError(err)
		}
		write := writeMutation
		if len(value) == 0 && !*allowEmpty {
			write = writeUnlessKeyHasContent
		}
		return flags.runMutation(command, client.Mutation{Key: arguments[0], Value: value}, write)
	}
	return command
}

// writeUnlessKeyHasContent keeps the empty output of a failed command in a pipeline from replacing a value.
func writeUnlessKeyHasContent(ctx context.Context, c *client.Client, mutation client.Mutation) client.WriteResult {
	item, err := c.Get(ctx, mutation.Key)
	if err == nil && len(item.Value) > 0 {
		err = newUsageError("the input is empty, and key %q has a value of %d bytes; pass --allow-empty to replace it", item.Key, len(item.Value))
	}
	if err != nil {
		return client.WriteResult{Err: err}
	}
	if !mutation.Conditional {
		mutation.Conditional, mutation.ExpectedVersion = true, item.Version
	}
	return writeMutation(ctx, c, mutation)
}

func readValue(command *cobra.Command, paths []string) ([]byte, error) {
	input, err := openInput(command, paths)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	value, err := io.ReadAll(io.LimitReader(input, protocol.MaxValueBytes+1))
	if len(value) > protocol.MaxValueBytes {
		return nil, fmt.Errorf("the value exceeds the limit of %d bytes", protocol.MaxValueBytes)
	}
	return value, err
}
