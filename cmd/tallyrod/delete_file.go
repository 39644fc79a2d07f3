package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxConcurrentDeletionBatches = 32
	maxListedMissingKeys         = 20
	// deletionStallTimeout ends a bulk deletion in which no key has been completed for that long.
	deletionStallTimeout  = 3 * client.DefaultTimeout
	deletionRetryInterval = 500 * time.Millisecond
)

// bulkDeletion is the progress and the result of 'delete --file'.
type bulkDeletion struct {
	DeletedCount int `json:"deleted_count"`
	// ResumedCount counts those of DeletedCount that an earlier run with the state directory had deleted.
	ResumedCount int               `json:"resumed_count"`
	MissingKeys  []string          `json:"missing_keys,omitempty"`
	State        client.WriteState `json:"state"`

	allowsMissing bool
	// signers, unless it is nil, has each key's expected signer, and keeps a record of another one. The client then needs the fallback to the aggregators.
	signers map[string]protocol.PublicKey
	// isConditional keeps the records that another key writes after their read.
	isConditional bool
	keyCount      int
	// earlierWrites has each key's last write in the outbox at the start that has not failed.
	earlierWrites map[string]client.WriteStatus
	// mayHaveLostPuts says that a put which a migration lost could create any key.
	mayHaveLostPuts bool

	// reportProgress restarts deletionStallTimeout.
	reportProgress func()
	// tasks runs the batches and the waits for their pending deletions.
	tasks *errgroup.Group
	// retrySlots limits the repeated batches. They take no slot of a new batch, because the deletion of an absent key fails for as long as the provider refuses.
	retrySlots chan struct{}

	mutex    sync.Mutex
	progress keyProgress
	// lastWrites has the last deletion in each log. Its receipt covers the client's earlier writes.
	lastWrites map[protocol.Hash]client.WriteResult
	// deferredKeys has the keys that the aggregators have shown without a record.
	deferredKeys map[string]bool
}

func runBulkDeletion(command *cobra.Command, flags *writeFlags, path string, allowsMissing bool) error {
	if err := checkWaitFlag(flags.wait); err != nil {
		return err
	}
	input, err := openInput(command, []string{path})
	if err != nil {
		return markUsageError(err)
	}
	defer input.Close()
	keys, err := readKeyList(input)
	if err != nil {
		return newUsageError("nothing was deleted: %s: %w", path, err)
	}
	flags.fallback = client.FallbackAggregators // A provider must not hide which of the keys have records.
	return (&bulkDeletion{allowsMissing: allowsMissing}).run(command, flags, keys)
}

// run deletes keys, waits for the state in --wait and prints the result.
func (d *bulkDeletion) run(command *cobra.Command, flags *writeFlags, keys []string) error {
	d.State = client.WriteReceipted
	err := flags.runSession(command, func(ctx context.Context, c *client.Client) error { return d.deleteKeys(ctx, c, keys, flags.setAwaited) })
	if err == nil && flags.wait != string(client.WriteReceipted) {
		printProgress(command, "receipted; waiting for a final commitment")
		d.State, err = client.WriteSaved, flags.waitUntilSaved(command, slices.Collect(maps.Values(d.lastWrites)))
	}
	if err != nil {
		return fmt.Errorf("%w\n%d of %d deletions are receipted; run the command again to resume", err, d.DeletedCount, len(keys))
	}
	missing := d.MissingKeys
	slices.Sort(missing)
	err = printResult(command, d, fmt.Sprintf("%d keys deleted, %d of them by an earlier run: %s", d.DeletedCount, d.ResumedCount, d.State))
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("%w: %d keys never existed, so check their spelling; --json lists all: %q", client.ErrNotFound, len(missing), missing[:min(len(missing), maxListedMissingKeys)])
	}
	return err
}

func (d *bulkDeletion) deleteKeys(ctx context.Context, c *client.Client, keys []string, setAwaited func(string)) error {
	defer d.progress.finish()
	d.keyCount, d.earlierWrites, d.lastWrites = len(keys), map[string]client.WriteStatus{}, map[protocol.Hash]client.WriteResult{}
	d.deferredKeys = map[string]bool{}
	for _, write := range c.ListWrites() {
		if write.State != client.WriteFailed {
			d.earlierWrites[write.Key] = write
		}
	}
	if _, err := c.Network().GetProgress(ctx); err != nil { // It finds the latest log.
		return err
	}
	d.mayHaveLostPuts = c.MayHaveUnappliedWrite("") // No write in the outbox has an empty key.
	errStalled := fmt.Errorf("no deletion was receipted or forced for %s", deletionStallTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The clock stands still while the client waits for its signer.
	startedAt, earlierSignerTime, progressAt := time.Now(), c.GetSignerTime(), new(atomic.Int64)
	readClock := func() time.Duration { return time.Since(startedAt) - (c.GetSignerTime() - earlierSignerTime) }
	go func() {
		for forcedCount := c.CountForcedDeletions(); readClock() < time.Duration(progressAt.Load())+deletionStallTimeout; {
			if wait.Sleep(ctx, deletionRetryInterval) != nil {
				return
			} else if count := c.CountForcedDeletions(); count > forcedCount {
				forcedCount = count
				progressAt.Store(int64(readClock()))
			}
		}
		cancel(errStalled)
	}()
	d.reportProgress = func() {
		progressAt.Store(int64(readClock()))
		setAwaited("the receipts of the deletions")
	}
	var groupCtx context.Context
	d.tasks, groupCtx = errgroup.WithContext(ctx)
	slots := make(chan struct{}, maxConcurrentDeletionBatches)
	d.retrySlots = make(chan struct{}, maxConcurrentDeletionBatches)
	for batch := range slices.Chunk(d.sortKeys(keys), protocol.MaxRequestWrites) {
		slots <- struct{}{}
		d.tasks.Go(func() error {
			failedKeys, err := d.runBatch(groupCtx, c, batch, slots)
			return d.retryDeletions(groupCtx, c, failedKeys, err)
		})
	}
	err := d.tasks.Wait()
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return fmt.Errorf("%w: %w", errStalled, err)
	}
	return err
}

// sortKeys moves the keys with an earlier run's deletion to the end, so that a run that stalls reaches other keys than that one.
func (d *bulkDeletion) sortKeys(keys []string) []string {
	var first, last []string
	for _, key := range keys {
		if earlier, found := d.earlierWrites[key]; found && earlier.ValueHash == (protocol.Hash{}) {
			last = append(last, key)
		} else {
			first = append(first, key)
		}
	}
	return append(first, last...)
}

// isRetryableDeletionError reports whether the provider may have caused err. It can choose any refusal or violation, and none may protect the other keys.
// After a conflict, the next read decides.
func isRetryableDeletionError(err error) bool {
	return err != nil && !errors.Is(err, client.ErrUnauthorized) && !errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrClosed)
}

// retryDeletions repeats the deletions of keys, which have failed with err, while their error is retryable and until ctx ends.
func (d *bulkDeletion) retryDeletions(ctx context.Context, c *client.Client, keys []string, err error) error {
	for isRetryableDeletionError(err) && wait.Sleep(ctx, deletionRetryInterval) == nil {
		d.retrySlots <- struct{}{}
		previousErr := err
		if keys, err = d.runBatch(ctx, c, keys, d.retrySlots); err != nil && ctx.Err() != nil { // The end of ctx hides the cause.
			return previousErr
		}
	}
	return err
}

// runBatch calls tryDeletions unless ctx has ended, and frees the slot that its caller has taken in slots.
func (d *bulkDeletion) runBatch(ctx context.Context, c *client.Client, keys []string, slots <-chan struct{}) (remainingKeys []string, err error) {
	defer func() { <-slots }()
	if ctx.Err() != nil {
		return keys, ctx.Err()
	}
	return d.tryDeletions(ctx, c, keys)
}

// readRecords returns an item for each key, which is zero if no node has answered.
func (d *bulkDeletion) readRecords(ctx context.Context, c *client.Client, keys []string) ([]client.Item, error) {
	queries := make([]client.Query, len(keys))
	for index, key := range keys {
		queries[index] = client.Query{Key: key, KnownVersion: protocol.AnyVersion}
	}
	lookupCtx, cancel := context.WithTimeout(ctx, client.LookupTimeout)
	defer cancel()
	if d.signers != nil {
		lookupCtx = client.WithConfirmation(ctx, client.ConfirmationRequire)
	}
	items, err := c.GetMany(lookupCtx, queries)
	if err != nil && d.signers != nil { // The aggregators have not answered either.
		return nil, err
	} else if err != nil { // A provider must not stop the deletions by refusing the read.
		items = make([]client.Item, len(keys))
	}
	return items, nil
}

// isAbsentAtAggregators reports whether item is from the fallback, which is no operation, and has no record.
func isAbsentAtAggregators(item *client.Item) bool {
	return item.Confirmed && !item.Found && item.Operation == 0
}

// deferKeys counts each of keys as progress once, and returns the error with which they are tried again.
func (d *bulkDeletion) deferKeys(keys []string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		if !d.deferredKeys[key] {
			d.deferredKeys[key] = true
			d.reportProgress()
		}
	}
	return fmt.Errorf("%w: the provider does not answer, and the aggregators have no record of key %q", client.ErrUnavailable, keys[0])
}

// tryDeletions returns the keys whose deletions have failed, and the error of one of them.
func (d *bulkDeletion) tryDeletions(ctx context.Context, c *client.Client, keys []string) (remainingKeys []string, err error) {
	items, err := d.readRecords(ctx, c, keys)
	if err != nil {
		return keys, err
	}
	var deletions []client.Mutation
	var resumed []client.WriteResult
	var missingKeys, deferredKeys []string
	for index, key := range keys {
		item := &items[index]
		switch earlier, hasEarlier := d.earlierWrites[key]; {
		case item.Confirmed && item.Version == 0 && !d.allowsMissing && !hasEarlier && !d.mayHaveLostPuts, hasOnlyTombstone(item) && !d.allowsMissing && !hasEarlier:
			missingKeys = append(missingKeys, key)
		case item.Confirmed && !item.Found && item.Version == earlier.Version && (earlier.State == client.WriteReceipted || earlier.State == client.WriteSaved):
			resumed = append(resumed, client.WriteResult{WriteStatus: earlier})
		case item.Confirmed && item.Found && d.signers != nil && item.Signer != d.signers[key]:
		case isAbsentAtAggregators(item) && earlier.ValueHash == (protocol.Hash{}): // They force no such deletion, but it would take the turn of another.
			deferredKeys = append(deferredKeys, key)
		case d.isConditional:
			deletions = append(deletions, client.Mutation{Key: key, Delete: true, Conditional: true, ExpectedVersion: item.Version})
		default:
			deletions = append(deletions, client.Mutation{Key: key, Delete: true})
		}
	}
	results := d.writeDeletions(ctx, c, deletions)
	pendingCount := len(deletions) - len(results)
	if remainingKeys, err = d.countBatch(slices.Concat(resumed, results), len(resumed), missingKeys); len(remainingKeys)+len(deferredKeys)+pendingCount < len(keys) {
		d.reportProgress()
	}
	if len(deferredKeys) > 0 {
		return append(remainingKeys, deferredKeys...), cmp.Or(err, d.deferKeys(deferredKeys))
	}
	return remainingKeys, err
}

// writeDeletions is WriteBatch without the results that are pending. The outbox resends and forces those, and a second deletion would only wait behind one.
func (d *bulkDeletion) writeDeletions(ctx context.Context, c *client.Client, deletions []client.Mutation) (finished []client.WriteResult) {
	var pending []client.WriteResult
	for _, result := range c.WriteBatch(ctx, deletions) {
		if result.State != "" && result.State != client.WriteFailed && isRetryableDeletionError(result.Err) {
			pending = append(pending, result)
		} else {
			finished = append(finished, result)
		}
	}
	if len(pending) > 0 { // A provider that withholds their receipts must not hold up the later keys.
		d.tasks.Go(func() error { return d.waitForDeletions(ctx, c, pending) })
	}
	return finished
}

// waitForDeletions waits for the receipts of results until ctx ends, and repeats the deletions that fail.
func (d *bulkDeletion) waitForDeletions(ctx context.Context, c *client.Client, results []client.WriteResult) error {
	for index := range results {
		status, err := c.WaitForWrite(ctx, results[index].WriteStatus, client.WriteReceipted)
		// The outbox also forces a deletion whose receipt is unconfirmed.
		for status.State == client.WriteReceipted && isRetryableDeletionError(err) && wait.Sleep(ctx, deletionRetryInterval) == nil {
			status, err = c.WaitForWrite(ctx, status, client.WriteReceipted)
		}
		if err == nil {
			results[index] = client.WriteResult{WriteStatus: status}
			d.reportProgress()
		}
	}
	failedKeys, err := d.countBatch(results, 0, nil)
	return d.retryDeletions(ctx, c, failedKeys, err)
}

// countBatch returns the keys of the failed results, and one of their errors, which is retryable only if all are.
func (d *bulkDeletion) countBatch(results []client.WriteResult, resumedCount int, missingKeys []string) (failedKeys []string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ResumedCount, d.MissingKeys = d.ResumedCount+resumedCount, append(d.MissingKeys, missingKeys...)
	for _, result := range results {
		switch {
		case result.Err != nil:
			if failedKeys = append(failedKeys, result.Key); err == nil || !isRetryableDeletionError(result.Err) {
				err = result.Err
			}
			continue
		case result.Version == 1 && !d.allowsMissing:
			d.MissingKeys = append(d.MissingKeys, result.Key)
		default:
			d.DeletedCount++
		}
		if log := result.Receipt.Log; result.Receipt.Index >= d.lastWrites[log].Receipt.Index {
			d.lastWrites[log] = result
		}
	}
	d.progress.setCount("deleting", int64(d.DeletedCount+len(d.MissingKeys)), int64(d.keyCount))
	return failedKeys, err
}
