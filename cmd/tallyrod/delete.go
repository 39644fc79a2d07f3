package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

func init() { registerCommand(groupClient, newDeleteCommand) }

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a key, verify the receipt and attest",
		Long:  "Write a tombstone as the next version of KEY. It has the same states as any write.\n\n" + revocationHelp,
		Args:  cobra.ExactArgs(1),
	}
	flags := addWriteFlags(command)
	flags.isRevocation = true
	flags.addExpectedVersionFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runMutation(command, client.Mutation{Key: arguments[0], Delete: true}, writeMutation)
	}
	return command
}
