package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

// changePublisherKey runs change, a revocation or a rotation, and then completes the deletions that it or an earlier one has voided.
func changePublisherKey(command *cobra.Command, flags *writeFlags, name string, change func(context.Context, *client.Client) (client.WriteStatus, error)) error {
	var status client.WriteStatus
	var mayHaveApplied bool
	flags.isRevocation = true
	err := flags.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		var err error
		if status, err = change(ctx, c); errors.Is(err, client.ErrDeletionForced) {
			// While the provider withholds a deletion of the publisher, the revocation needs most of one timeout. It will apply, and void that deletion.
			ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
			defer cancel()
			if receipted, waitErr := c.WaitForWrite(ctx, status, client.WriteReceipted); waitErr == nil {
				status, err = receipted, nil
			}
		}
		mayHaveApplied = err == nil || isRetryableDeletionError(err)
		return newWriteResults(status, err)
	})
	switch {
	case errors.Is(err, client.ErrNotFound): // A second run of a revocation finds no registration.
	case err != nil && !mayHaveApplied:
		return err
	case err != nil: // The change may have applied, also in an earlier run, and the provider must not prevent the rest by refusing this client.
		_, voidedErr := completeVoidedDeletions(command, flags, name, client.WriteStatus{})
		return errors.Join(err, voidedErr, fmt.Errorf("run the command again until it succeeds, because the change voids the pending forced deletions of publisher %q", name))
	}
	deletedCount, voidedErr := completeVoidedDeletions(command, flags, name, status)
	if deletedCount > 0 {
		return voidedErr
	}
	return errors.Join(err, voidedErr)
}

// completeVoidedDeletions repeats, with the owner's key, the forced deletions of a publisher that change has voided. change may be zero.
func completeVoidedDeletions(command *cobra.Command, flags *writeFlags, name string, change client.WriteStatus) (deletedCount int, err error) {
	var voided []client.VoidedDeletion
	minLogSize := change.Receipt.Head.Size
	err = flags.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		var err error
		if voided, err = c.ListVoidedDeletions(ctx, name, minLogSize); err != nil {
			return newWriteResults(client.WriteStatus{}, err)
		}
		var deletions []client.Mutation
		for _, deletion := range voided {
			if deletion.Proven {
				deletions = append(deletions, client.Mutation{Key: deletion.Key, Delete: true, Conditional: true, ExpectedVersion: deletion.Version})
			}
		}
		if deletedCount = len(deletions); deletedCount == 0 {
			return nil
		}
		printProgress(command, "the publisher had forced %d deletions that the provider has not applied; repeating them with the owner's key", deletedCount)
		results := slices.DeleteFunc(c.WriteBatch(ctx, deletions), func(result client.WriteResult) bool { return errors.Is(result.Err, client.ErrConflict) })
		for _, result := range results {
			minLogSize = max(minLogSize, result.Receipt.Head.Size)
		}
		if !slices.ContainsFunc(results, func(result client.WriteResult) bool { return result.Err != nil }) { // A conflict may be with a deletion that is still pending.
			if voided, err = c.ListVoidedDeletions(ctx, name, minLogSize); err != nil {
				results = append(results, client.WriteResult{Err: err})
			}
		}
		return results
	})
	if err == nil && len(voided) > 0 {
		err = fmt.Errorf("the aggregators still report these records:%s", describeVoidedDeletions(voided))
	}
	if err != nil {
		err = fmt.Errorf("the deletions that publisher %q has forced with an earlier key may not have applied; run the command again: %w", name, err)
	}
	return deletedCount, err
}

// checkVoidedOwnerDeletions returns an error that lists the forced deletions of replaced owner keys. A thief may have signed them, so only the owner can repeat them.
func checkVoidedOwnerDeletions(ctx context.Context, c *client.Client) error {
	voided, err := c.ListVoidedDeletions(ctx, "", 0)
	if err != nil {
		return fmt.Errorf("the policy is saved, but the replaced key's forced deletions are unknown; run the command again: %w", err)
	} else if len(voided) == 0 {
		return nil
	}
	return fmt.Errorf("the policy is saved, but these deletions and revocations of a replaced key never applied:%s\n"+
		"Repeat each with 'tallyrod delete' or 'tallyrod publisher revoke'. If a thief asked for one, write that record again, or revoke and add that publisher", describeVoidedDeletions(voided))
}

func describeVoidedDeletions(voided []client.VoidedDeletion) (description string) {
	for _, deletion := range voided {
		if description += fmt.Sprintf("\n  %q version %d", deletion.Key, deletion.Version); !deletion.Proven {
			description += ", unless the aggregators that did not answer deny it"
		}
	}
	return description
}
