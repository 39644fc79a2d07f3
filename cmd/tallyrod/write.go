package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

// writeFlags holds the flags of a command that writes.
type writeFlags struct {
	*sessionFlags
	wait            string
	expectedVersion uint64
	// isRevocation makes the command wait for the saved state without --wait, because a provider may drop a receipted write.
	isRevocation bool
}

const (
	expectedVersionFlagName = "if-version"
	// Without --wait, the wait for the saved state ends after savedTimeoutEpochs, and not before minSavedTimeout.
	savedTimeoutEpochs = 2
	minSavedTimeout    = time.Minute
	revocationHelp     = `The command exits with code 0 only once the write is saved, normally after a few
seconds, and gives up after two epochs. With --wait receipted it returns earlier.`
)

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{sessionFlags: addSessionFlags(command)}
	flags.addKeyFileFlag(command)
	command.PersistentFlags().StringVar(&flags.wait, "wait", "", "wait without a timeout until the write has this `state`: receipted or saved")
	return flags
}

func (f *writeFlags) addExpectedVersionFlag(command *cobra.Command) {
	command.Flags().Uint64Var(&f.expectedVersion, expectedVersionFlagName, 0, "write only if the key has this `version`; 0 means never written")
}

func (f *writeFlags) runMutation(command *cobra.Command, mutation client.Mutation, write func(context.Context, *client.Client, client.Mutation) client.WriteResult) error {
	mutation.Conditional, mutation.ExpectedVersion = command.Flags().Changed(expectedVersionFlagName), f.expectedVersion
	return f.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		return []client.WriteResult{write(ctx, c, mutation)}
	})
}

func writeMutation(ctx context.Context, c *client.Client, mutation client.Mutation) client.WriteResult {
	return c.WriteBatch(ctx, []client.Mutation{mutation})[0]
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
			switch cancelCommand := "'tallyrod pending cancel " + quoteShellWord(result.Key) + "'"; {
			case result.State == client.WritePending && f.wait != "":
				printProgress(command, "%v; retrying", result.Err)
				result.WriteStatus, result.Err = c.WaitForWrite(ctx, result.WriteStatus, client.WriteReceipted)
			case errors.Is(result.Err, client.ErrDeletionForced):
				result.Err = fmt.Errorf("%w; 'tallyrod status' shows whether the provider still withholds it", result.Err)
			case result.State == client.WritePending:
				result.Err = fmt.Errorf("%w; the next run with this state directory sends it again, unless you run %s", result.Err, cancelCommand)
			case result.State == client.WriteWithdrawn:
				result.Err = fmt.Errorf("%w; it is not sent again, and %s keeps a server that received it from applying it", result.Err, cancelCommand)
			}
			err = errors.Join(err, result.Err)
		}
		return err
	})
	if err == nil && (f.wait == string(client.WriteSaved) || (f.wait == "" && f.isRevocation)) {
		printProgress(command, "receipted; waiting for a final commitment")
		err = f.waitUntilSaved(command, results)
	}
	for _, result := range results {
		if result.State != "" && result.State != client.WriteFailed {
			err = errors.Join(err, printWriteStatus(command, result.WriteStatus))
		}
	}
	return err
}

func (f *writeFlags) waitUntilSaved(command *cobra.Command, results []client.WriteResult) error {
	return f.runWithNetwork(func(network *client.Network) (err error) {
		ctx, timeout := command.Context(), max(minSavedTimeout, savedTimeoutEpochs*network.Genesis().Ledger.EpochDuration())
		if f.wait == "" {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		const commitment = "a final commitment; 'tallyrod status' names who delays it"
		setAwaited, stopNotices := startWaitNotices(command, commitment)
		defer stopNotices()
		defer startMonitor(command, func(ctx context.Context) {
			if _, err := network.GetProgress(ctx); err != nil && ctx.Err() == nil {
				printProgress(command, "warning: neither the aggregators nor the validators answer: %v; retrying", err)
				setAwaited(commitment)
			}
		})()
		for index := 0; index < len(results) && err == nil; index++ {
			results[index].WriteStatus, err = network.WaitUntilSaved(ctx, results[index].WriteStatus)
		}
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
			return fmt.Errorf("the write is receipted, but not saved after %s; 'tallyrod status KEY' shows whether it is saved later", timeout)
		}
		return err
	})
}

func printWriteStatus(command *cobra.Command, status client.WriteStatus) error {
	return printResult(command, status, fmt.Sprintf("%s version %d: %s", status.Key, status.Version, status.State))
}
