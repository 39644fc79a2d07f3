package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
)

func init() { registerCommand(groupClient, newGetCommand) }

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Read a value, verify it and attest",
		Long: `Print the bytes of KEY's value, or exit with code 1 if the key is absent or the
response fails verification. With --json the value is in base64.

With --proof it waits for a final verdict on the read, and writes a file with
which 'tallyrod verify' checks the value offline.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addSessionFlags(command)
	flags.addFallbackFlag(command)
	proofPath := command.Flags().String("proof", "", "write an offline proof of the value to this `file`, which takes up to 2 epochs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("proof") && *proofPath == "" {
			return newUsageError("--proof is empty; expected a file name")
		}
		var item client.Item
		err := flags.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
			if *proofPath != "" {
				flags.setAwaited("a verified answer and the final verdict of its epoch")
				item, err = getWithProof(ctx, command, c, arguments[0], *proofPath)
			} else {
				item, err = c.Get(ctx, arguments[0])
			}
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

func getWithProof(ctx context.Context, command *cobra.Command, c *client.Client, key, proofPath string) (client.Item, error) {
	const timeoutEpochs = 10
	timeout := timeoutEpochs * c.Network().Genesis().Ledger.EpochDuration()
	ctx, cancel := context.WithCancelCause(ctx) // A deadline would replace the timeout of the read.
	defer cancel(nil)
	defer time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("no consistent verdict has covered the read within %s; 'tallyrod status' names who delays it", timeout))
	}).Stop()
	printProgress(command, "the proof needs the final verdict of this epoch")
	item, proof, err := c.GetWithProof(ctx, key)
	if err != nil || proof == nil {
		return item, cmp.Or(context.Cause(ctx), err)
	}
	return item, durable.WriteOutput(proofPath, proof, 0o644)
}
