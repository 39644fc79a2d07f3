package main

import (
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
	command.RunE = func(command *cobra.Command, arguments []string) error {
		value, err := readValue(command, arguments[1:])
		if err != nil {
			return markUsageError(err)
		}
		return flags.runMutation(command, client.Mutation{Key: arguments[0], Value: value})
	}
	return command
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
