package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Put writes the next version of key and returns once it is receipted. After
// ErrUnknownOutcome the status identifies the pending write; after any other
// error, nothing was or will be written.
func (c *Client) Put(ctx context.Context, key string, value []byte) (WriteStatus, error) {
	return c.writeUnconditionally(ctx, Mutation{Key: key, Value: value})
}

// Delete is Put for a tombstone.
func (c *Client) Delete(ctx context.Context, key string) (WriteStatus, error) {
	return c.writeUnconditionally(ctx, Mutation{Key: key, Delete: true})
}

// CompareAndSet is Put if the key's version is expectedVersion, and otherwise fails with ErrConflict.
func (c *Client) CompareAndSet(ctx context.Context, key string, expectedVersion uint64, value []byte) (WriteStatus, error) {
	return c.writeOne(ctx, Mutation{Key: key, Value: value, Conditional: true, ExpectedVersion: expectedVersion})
}

func (c *Client) writeOne(ctx context.Context, mutation Mutation) (WriteStatus, error) {
	result := c.WriteBatch(ctx, []Mutation{mutation})[0]
	return result.WriteStatus, result.Err
}

// WriteBatch applies mutations in order, up to 128 in a request, and returns
// one result for each. They succeed or fail independently. Concurrent batches
// raise the throughput, and a conditional mutation that expects version 0 needs
// no version read.
func (c *Client) WriteBatch(ctx context.Context, mutations []Mutation) []WriteResult {
	results := make([]WriteResult, len(mutations))
	var tasks []*writeTask
	for index, mutation := range mutations {
		results[index].Key = mutation.Key
		if results[index].Err = c.checkMutation(mutation); results[index].Err == nil {
			mutation.Value = bytes.Clone(mutation.Value)
			tasks = append(tasks, &writeTask{Mutation: mutation, result: &results[index]})
		}
	}
	for len(tasks) > 0 {
		count := countFitting(tasks, func(task *writeTask) uint64 { return uint64(len(task.Value)) })
		count = countOrdered(tasks[:count])
		c.runTasks(ctx, tasks[:count])
		tasks = tasks[count:]
	}
	return results
}

// countOrdered returns how many of the leading tasks may share a request. A
// retry after a conflict must not overtake a later mutation of its key, so one
// key may repeat only as conditional mutations of consecutive versions.
func countOrdered(tasks []*writeTask) int {
	previous := make(map[string]*writeTask, len(tasks))
	for index, task := range tasks {
		if earlier := previous[task.Key]; earlier != nil && (!earlier.Conditional || task.ExpectedVersion != earlier.ExpectedVersion+1) {
			return index
		}
		previous[task.Key] = task
	}
	return len(tasks)
}

// countFitting returns how many of the leading items fit in one request; at least one does.
func countFitting[T any](items []T, getValueBytes func(T) uint64) int {
	var totalBytes uint64
	for index, item := range items {
		if totalBytes += getValueBytes(item); index > 0 && (index == protocol.MaxRequestWrites || totalBytes > protocol.MaxValueBytes) {
			return index
		}
	}
	return len(items)
}

func (c *Client) isOwner() bool {
	return c.options.SigningKey != nil && c.options.SigningKey.Public() == c.network.genesis.Log.Descriptor.Owner
}

func (c *Client) checkMutation(mutation Mutation) error {
	key, publisher := mutation.Key, c.options.Publisher
	_, delegable := protocol.GetRegistrationKey(key)
	switch err := protocol.ValidateKey(key); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	case len(mutation.Value) > protocol.MaxValueBytes:
		return fmt.Errorf("%w: value of key %q has %d bytes; the limit is %d", ErrInvalid, key, len(mutation.Value), protocol.MaxValueBytes)
	case mutation.Delete && len(mutation.Value) > 0:
		return fmt.Errorf("%w: deletion of key %q has a value", ErrInvalid, key)
	case mutation.ExpectedVersion >= wire.MaxUint || (mutation.ExpectedVersion > 0 && !mutation.Conditional):
		return fmt.Errorf("%w: expected version %d of key %q is too large, or Conditional is not set", ErrInvalid, mutation.ExpectedVersion, key)
	case c.options.SigningKey == nil:
		return fmt.Errorf("%w: the client has no signing key (key_file in client.yaml)", ErrUnauthorized)
	case c.isOwner():
		return nil
	case publisher != "" && !strings.HasPrefix(key, publisher+"/"):
		return fmt.Errorf("%w: key %q does not start with %q, and the signing key is not the directory owner's", ErrUnauthorized, key, publisher+"/")
	case !delegable:
		return fmt.Errorf("%w: only the directory owner may write key %q; a publisher's keys start with its name and a slash", ErrUnauthorized, key)
	}
	return nil
}

// queuedMutation is a Put or Delete that waits for a running one of the same key.
type queuedMutation struct {
	writeTask
	done chan struct{}
}

// writeUnconditionally keeps concurrent writes of one key from conflicting with
// each other: those that arrive while one runs go together in the next request,
// with consecutive versions.
func (c *Client) writeUnconditionally(ctx context.Context, mutation Mutation) (WriteStatus, error) {
	if c.checkMutation(mutation) != nil || getServerOverride(ctx) != nil {
		return c.writeOne(ctx, mutation)
	}
	key := mutation.Key
	c.mutex.Lock()
	c.createOutbox()
	queue, isRunning := c.outbox.queues[key]
	if !isRunning {
		c.outbox.queues[key] = nil
		c.mutex.Unlock()
		defer c.startNextQueued(key)
		return c.writeOne(ctx, mutation)
	}
	mutation.Value = bytes.Clone(mutation.Value)
	queued := &queuedMutation{writeTask{Mutation: mutation, result: &WriteResult{WriteStatus: WriteStatus{Key: key}}}, make(chan struct{})}
	c.outbox.queues[key] = append(queue, queued)
	c.mutex.Unlock()

	select {
	case <-queued.done:
		return queued.result.WriteStatus, queued.result.Err
	case <-ctx.Done():
		return c.leaveQueue(ctx, queued)
	}
}

// leaveQueue withdraws a mutation whose caller has stopped waiting, unless it is already signed.
func (c *Client) leaveQueue(ctx context.Context, queued *queuedMutation) (WriteStatus, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queued.isWithdrawn = true
	if index := slices.Index(c.outbox.queues[queued.Key], queued); index >= 0 {
		c.outbox.queues[queued.Key] = slices.Delete(c.outbox.queues[queued.Key], index, index+1)
	}
	if queued.write == nil || queued.write.State == WriteFailed {
		return WriteStatus{Key: queued.Key}, newUnavailableError(ctx, nil)
	}
	result := queued.write.getResult(ctx.Err())
	return result.WriteStatus, result.Err
}

func (c *Client) startNextQueued(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.outbox.queues[key]
	if len(queue) == 0 {
		delete(c.outbox.queues, key)
		return
	}
	count := countFitting(queue, func(queued *queuedMutation) uint64 { return uint64(len(queued.Value)) })
	c.outbox.queues[key] = slices.Clone(queue[count:])
	go func() {
		tasks := make([]*writeTask, count)
		for index := range tasks {
			tasks[index] = &queue[index].writeTask
		}
		c.runTasks(c.network.ctx, tasks)
		for _, queued := range queue[:count] {
			close(queued.done)
		}
		c.startNextQueued(key)
	}()
}
