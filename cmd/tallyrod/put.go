package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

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

// openInput opens the file that paths names, or standard input if there is none or it is "-".
// A read of standard input fails when the command is interrupted.
func openInput(command *cobra.Command, paths []string) (io.ReadCloser, error) {
	if len(paths) > 0 && paths[0] != "-" {
		return os.Open(paths[0])
	}
	if term.IsTerminal(int(os.Stdin.Fd())) {
		printProgress(command, "reading standard input; Ctrl-D ends it")
	}
	reader, writer := io.Pipe()
	context.AfterFunc(command.Context(), func() { writer.CloseWithError(context.Canceled) })
	go func() {
		_, err := io.Copy(writer, command.InOrStdin())
		writer.CloseWithError(err)
	}()
	return reader, nil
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

// writeFlags holds the flags of a command that writes.
type writeFlags struct {
	*sessionFlags
	wait            string
	expectedVersion uint64
}

const expectedVersionFlagName = "if-version"

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{sessionFlags: addSessionFlags(command)}
	command.PersistentFlags().StringVar(&flags.keyFile, "key-file", "", "`file` with the signing key, instead of the configuration's key_file")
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
