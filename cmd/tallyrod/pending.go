package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// resendTimeout bounds how long a run waits for the writes of earlier runs before it does its own work. The progress of a large upload restarts it.
const resendTimeout = 2 * time.Second

func init() { registerCommand(groupClient, newPendingCommand) }

func newPendingCommand() *cobra.Command {
	list := &cobra.Command{
		Use:   "list [KEY]",
		Short: "List this state directory's writes that have no receipt",
		Long: `List the pending writes, which every other client command sends again, and the
latest 256 that failed, were superseded or were withdrawn. Nothing is sent.`,
		Args: cobra.MaximumNArgs(1),
	}
	cancel := &cobra.Command{
		Use:   "cancel KEY [--version N | --operation ID]",
		Short: "Supersede a pending write, so that it never applies",
		Long: `Stop sending the pending writes of KEY, or the one of version N. A server may
already hold such a write, so the command then takes its version: it writes the
key's current value again, or a tombstone if the key is absent.

Exit with code 1 if the write was applied first, or if no server answers. In the
second case the write is no longer sent; run the command again to supersede it.

A cancellation moves the later writes of KEY down one version. If that makes N
ambiguous, the command cancels nothing and prints each write's operation ID.`,
		Args: cobra.ExactArgs(1),
	}
	command := newParentCommand("pending", "List or cancel the writes that timed out", list, cancel)
	flags := addSessionFlags(command)
	flags.holdsPendingWrites = true
	flags.addKeyFileFlag(cancel)
	version := cancel.Flags().Uint64("version", 0, "cancel only the write of this `version`")
	operationID := cancel.Flags().String("operation", "", "cancel only the write with this operation `ID`, as in 'pending list --json'")
	cancel.MarkFlagsMutuallyExclusive("version", "operation")
	list.RunE = func(command *cobra.Command, arguments []string) error {
		return listPendingWrites(command, flags, strings.Join(arguments, ""))
	}
	command.RunE = list.RunE
	cancel.RunE = func(command *cobra.Command, arguments []string) error {
		return cancelPendingWrites(command, flags, arguments[0], *version, *operationID)
	}
	return command
}

// listUnreceipted returns the writes without a receipt, of key unless that is empty.
func listUnreceipted(c *client.Client, key string) []client.WriteStatus {
	return slices.DeleteFunc(c.ListWrites(), func(write client.WriteStatus) bool {
		return write.Receipt != client.WriteReceipt{} || (key != "" && write.Key != key)
	})
}

func listPendingWrites(command *cobra.Command, flags *sessionFlags, key string) error {
	flags.isInspection = true
	return flags.runSession(command, func(_ context.Context, c *client.Client) (err error) {
		writes := listUnreceipted(c, key)
		if len(writes) == 0 {
			printProgress(command, "no write is pending")
		}
		for _, write := range writes {
			err = errors.Join(err, printResult(command, write, describeWrite(write)))
		}
		return err
	})
}

// checkVersionIsUnambiguous fails if the pending write with that version may have got it from a write that left the queue. writes are those of one key.
func checkVersionIsUnambiguous(writes []client.WriteStatus, version uint64) error {
	firstVersion, isPending := version, false
	for _, write := range writes {
		if write.State == client.WritePending {
			firstVersion, isPending = min(firstVersion, write.Version), isPending || write.Version == version
		}
	}
	isRenumbered, candidates := false, ""
	for _, write := range writes {
		if write.Version >= firstVersion && write.Version <= version {
			isRenumbered = isRenumbered || write.State != client.WritePending
			candidates += fmt.Sprintf("\n  --operation %x  %s", write.OperationID[:], describeWrite(write))
		}
	}
	if isPending && isRenumbered {
		return fmt.Errorf("--version %d is ambiguous, because the versions of pending writes have changed; nothing was canceled. Select one write:%s", version, candidates)
	}
	return nil
}

func cancelPendingWrites(command *cobra.Command, flags *sessionFlags, key string, version uint64, operationID string) error {
	return flags.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
		writes := slices.DeleteFunc(listUnreceipted(c, key), func(write client.WriteStatus) bool { return write.Replacement || key == "" })
		if err := checkVersionIsUnambiguous(writes, version); err != nil {
			return err
		}
		writes = slices.DeleteFunc(writes, func(write client.WriteStatus) bool {
			return (write.State != client.WritePending && write.State != client.WriteWithdrawn) || (version != 0 && write.Version != version) ||
				(command.Flags().Changed("operation") && !strings.EqualFold(operationID, hex.EncodeToString(write.OperationID[:])))
		})
		if len(writes) == 0 {
			return fmt.Errorf("key %q has no such pending write; 'tallyrod pending list' shows them", key)
		}
		// Canceling an earlier write first would send the later ones in its place.
		for _, write := range slices.Backward(writes) {
			status, cancelErr := c.CancelWrite(ctx, write.OperationID)
			if cancelErr == nil {
				cancelErr = printResult(command, status, fmt.Sprintf("%s version %d: canceled; it will never apply", status.Key, status.Version))
			}
			err = errors.Join(err, cancelErr)
		}
		return err
	})
}

func describeWrite(write client.WriteStatus) string {
	content := fmt.Sprintf("value with SHA-256 %x", write.ValueHash[:8])
	if write.ValueHash == (protocol.Hash{}) {
		content = "deletion"
	}
	return strings.TrimSuffix(fmt.Sprintf("%s version %d (%s): %s: %s", write.Key, write.Version, content, write.State, strings.Join(strings.Fields(write.Reason), " ")), ": ")
}

// writeOutcomes follows the pending writes of earlier runs, which can leave the outbox during a long run.
type writeOutcomes struct{ latest sync.Map }

func (o *writeOutcomes) recordState(write client.WriteStatus) {
	if _, isFollowed := o.latest.Load(write.OperationID); isFollowed {
		o.latest.Store(write.OperationID, write)
	}
}

// resolveEarlierWrites sends the state directory's pending writes, for a command that writes without it.
// It fails if one under prefix stays pending, because a later run would send it and undo that command.
func (f *sessionFlags) resolveEarlierWrites(command *cobra.Command, prefix string) error {
	if _, err := os.Stat(f.getStateDirectory(defaultStateDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return f.runSession(command, func(ctx context.Context, c *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
		defer cancel()
		for _, write := range c.ListWrites() {
			if write.State != client.WritePending || !strings.HasPrefix(write.Key, prefix) {
				continue
			}
			if status, err := c.WaitForWrite(ctx, write, client.WriteReceipted); status.State == client.WritePending {
				return fmt.Errorf("an earlier write of key %q is pending, and could apply later: %w", write.Key, err)
			}
		}
		return nil
	})
}

// resendEarlierWrites announces and sends the pending writes of earlier runs. The
// returned function reports what became of them, and of any that went to a successor log. earlier are the writes at the start of the run.
func resendEarlierWrites(command *cobra.Command, c *client.Client, earlier []client.WriteStatus, outcomes *writeOutcomes) (reportOutcomes func()) {
	pending := slices.DeleteFunc(slices.Clone(earlier), func(write client.WriteStatus) bool { return write.State != client.WritePending })
	printWrites(command, pending, "sending an earlier run's write of %s", "sending %d writes of an earlier run")
	for _, write := range pending {
		outcomes.latest.Store(write.OperationID, write)
	}
	c.ResendWritesAndWait(command.Context(), resendTimeout)
	return func() {
		current := map[protocol.OperationID]client.WriteStatus{}
		for _, write := range outcomes.latest.Range {
			current[write.(client.WriteStatus).OperationID] = write.(client.WriteStatus)
		}
		for _, write := range c.ListWrites() {
			current[write.OperationID] = write
		}
		var unresolved, applied []client.WriteStatus
		for _, before := range earlier {
			switch after, found := current[before.OperationID]; {
			case after.State == client.WritePending:
				unresolved = append(unresolved, after)
			case !found || (before.State != client.WritePending && after.Receipt == before.Receipt):
			case after.State == client.WriteReceipted || after.State == client.WriteSaved:
				applied = append(applied, after)
			default:
				printProgress(command, "earlier write of %s", describeWrite(after))
			}
		}
		printWrites(command, applied, "earlier write of %s", "%d earlier writes are receipted")
		if len(unresolved) > maxDescribedWrites {
			printProgress(command, "%d earlier writes are still pending; 'tallyrod pending list' shows them", len(unresolved))
			return
		}
		for _, write := range unresolved {
			printProgress(command, "earlier write of %s; %s", describeWrite(write), describeCancellation(write))
		}
	}
}

func describeCancellation(write client.WriteStatus) string {
	effect := "stops it"
	if write.ValueHash == (protocol.Hash{}) {
		effect = "works only until it is forced"
	}
	return fmt.Sprintf("'tallyrod pending cancel %s' %s", quoteShellWord(write.Key), effect)
}

// maxDescribedWrites is the number of writes above which a report only counts them.
const maxDescribedWrites = 10

// printWrites prints each write with writeFormat, or their number with countFormat.
func printWrites(command *cobra.Command, writes []client.WriteStatus, writeFormat, countFormat string) {
	if len(writes) > maxDescribedWrites {
		printProgress(command, countFormat, len(writes))
		return
	}
	for _, write := range writes {
		printProgress(command, writeFormat, describeWrite(write))
	}
}

// waitForRestoredWrites waits for the pending writes among earlier, for each key on which this run has started to work. A run that
// finds a successor log restores a key's lost writes one by one, and must not exit while an older value is current.
func waitForRestoredWrites(ctx context.Context, c *client.Client, earlier []client.WriteStatus) {
	current, isChanged := map[protocol.OperationID]client.WriteStatus{}, map[string]bool{}
	for _, write := range c.ListWrites() {
		current[write.OperationID] = write
	}
	for _, before := range earlier {
		isChanged[before.Key] = isChanged[before.Key] || current[before.OperationID].Receipt != before.Receipt
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(client.DefaultTimeout, cancel)
	defer timeout.Stop()
	for _, before := range earlier {
		if write := current[before.OperationID]; write.State == client.WritePending && isChanged[write.Key] {
			_, _ = c.WaitForWrite(ctx, write, client.WriteReceipted) // resendEarlierWrites reports the outcome.
			timeout.Reset(client.DefaultTimeout)
		}
	}
}
