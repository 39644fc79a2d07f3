package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

// writeFlags holds the flags of a command that writes.
type writeFlags struct {
	*sessionFlags
	wait            string
	expectedVersion uint64
}

const expectedVersionFlagName = "if-version"

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{sessionFlags: addSessionFlags(command)}
	flags.addKeyFileFlag(command)
	command.PersistentFlags().StringVar(&flags.wait, "wait", "", "wait without a timeout until the write has this `state`: receipted or saved")
	return flags
}

func (f *writeFlags) addExpectedVersionFlag(command *cobra.Command) {
	command.Flags().Uint64Var(&f.expectedVersion, expectedVersionFlagName, 0, "write only if the key has this `version`; 0 means never written")
}

func (f *writeFlags) runMutation(command *cobra.Command, mutation client.Mutation) error {
	mutation.Conditional, mutation.ExpectedVersion = command.Flags().Changed(expectedVersionFlagName), f.expectedVersion
	return f.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		return c.WriteBatch(ctx, []client.Mutation{mutation})
	})
}

func checkWaitFlag(wait string) error {
	if state := client.WriteState(wait); state != "" && state != client.WriteReceipted && state != client.WriteSaved {
		return newUsageError("--wait is %q; expected %q or %q", wait, client.WriteReceipted, client.WriteSaved)
	}
	return nil
}

// runWrites runs write in a session, waits for the state in --wait, and prints each write that exists.
func (f *writeFlags) runWrites(command *cobra.Command, write func(context.Context, *client.Client) []client.WriteResult) error {
	if err := checkWaitFlag(f.wait); err != nil {
		return err
	}
	var results []client.WriteResult
	err := f.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
		results = write(ctx, c)
		for index := range results {
			result := &results[index]
			if result.State == client.WritePending && f.wait != "" {
				printProgress(command, "%v; retrying", result.Err)
				result.WriteStatus, result.Err = c.WaitForWrite(ctx, result.WriteStatus, client.WriteReceipted)
			} else if result.State == client.WritePending {
				result.Err = fmt.Errorf("%w; the next run with this state directory sends it again", result.Err)
			}
			err = errors.Join(err, result.Err)
		}
		return err
	})
	if err == nil && f.wait == string(client.WriteSaved) {
		printProgress(command, "receipted; waiting for a final commitment")
		err = f.waitUntilSaved(command.Context(), results)
	}
	for _, result := range results {
		if result.State != "" && result.State != client.WriteFailed {
			err = errors.Join(err, printWriteStatus(command, result.WriteStatus))
		}
	}
	return err
}

func (f *writeFlags) waitUntilSaved(ctx context.Context, results []client.WriteResult) error {
	return f.runWithNetwork(func(network *client.Network) (err error) {
		for index := 0; index < len(results) && err == nil; index++ {
			results[index].WriteStatus, err = network.WaitUntilSaved(ctx, results[index].WriteStatus)
		}
		return err
	})
}

func printWriteStatus(command *cobra.Command, status client.WriteStatus) error {
	return printResult(command, status, fmt.Sprintf("%s version %d: %s", status.Key, status.Version, status.State))
}
