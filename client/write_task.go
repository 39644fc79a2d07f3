package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// writeTask is a checked mutation on its way to a result. It owns its Value.
type writeTask struct {
	Mutation
	result *WriteResult
	// write is the latest attempt that is in the outbox. The client's mutex guards it and isWithdrawn.
	write       *outboxWrite
	isWithdrawn bool
}

// runTasks sets the result of tasks, which fit in one request. A task gets a
// new write only after its previous one is proven never to apply.
func (c *Client) runTasks(ctx context.Context, tasks []*writeTask) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	for tasks = slices.Clone(tasks); len(tasks) > 0; {
		writes, err := c.prepareWrites(ctx, tasks)
		tasks = slices.DeleteFunc(tasks, func(task *writeTask) bool {
			task.result.Err = cmp.Or(task.result.Err, err)
			return task.result.Err != nil
		})
		if len(tasks) > 0 {
			tasks = c.finishAttempt(tasks, c.sendWrites(ctx, writes))
		}
	}
}

// prepareWrites signs a write for each task and makes it durable. It sets the error of a task that cannot have one.
func (c *Client) prepareWrites(ctx context.Context, tasks []*writeTask) ([]*outboxWrite, error) {
	log, err := c.beginOperation(ctx)
	if err != nil {
		return nil, err
	}
	versions, err := c.learnVersions(ctx, tasks)
	if err != nil {
		return nil, err
	}
	signed := make([]*outboxWrite, len(tasks))
	for index, task := range tasks {
		signed[index], task.result.Err = c.signWrite(log, task, versions)
	}
	if ctx.Err() != nil {
		return nil, newUnavailableError(ctx, nil)
	}
	writes, err := c.enqueueWrites(tasks, signed)
	if err != nil {
		return nil, err
	}
	err = c.persist()
	c.mutex.Lock()
	for _, write := range writes {
		if err == nil {
			c.addWriteEvent(write)
		} else {
			write.State, write.problem = WriteFailed, err
		}
	}
	if err != nil {
		c.removeWrites(func(write *outboxWrite) bool { return slices.Contains(writes, write) })
	}
	c.mutex.Unlock()
	c.notifyWriteStates()
	return writes, c.explainStoreFailure(err, tasks)
}

// explainStoreFailure returns err if the store has durably forgotten the writes
// of tasks. Otherwise the failed commit may have landed, and a later client would send them.
func (c *Client) explainStoreFailure(err error, tasks []*writeTask) error {
	if err == nil || c.persist() == nil {
		return err
	}
	for _, task := range tasks {
		if task.result.Err == nil {
			task.result.WriteStatus = task.write.getStatus()
			task.result.State = WritePending
		}
	}
	return fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
}

// enqueueWrites adds the signed writes to the outbox. signed has nil for a task that failed.
func (c *Client) enqueueWrites(tasks []*writeTask, signed []*outboxWrite) ([]*outboxWrite, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, task := range tasks {
		if task.isWithdrawn {
			task.result.Err, signed[index] = context.Canceled, nil
		}
	}
	writes := slices.DeleteFunc(slices.Clone(signed), func(write *outboxWrite) bool { return write == nil })
	if err := c.addWrites(writes); err != nil {
		return nil, err
	}
	for index, task := range tasks {
		task.write = signed[index]
	}
	return writes, nil
}

// learnVersions returns the version of each task's key and of each registration that names the signing key.
func (c *Client) learnVersions(ctx context.Context, tasks []*writeTask) (map[string]uint64, error) {
	versions, isRegistration := make(map[string]uint64, len(tasks)+1), map[string]bool{}
	var unknownKeys []string
	c.mutex.Lock()
	c.createOutbox()
	lookUp := func(key string, isUsable func(uint64) bool) {
		if version, found := c.outbox.findVersion(key); found && isUsable(version) {
			versions[key] = version
		} else if !slices.Contains(unknownKeys, key) {
			unknownKeys = append(unknownKeys, key)
		}
	}
	for index, task := range tasks {
		if slices.ContainsFunc(tasks[:index], func(earlier *writeTask) bool { return earlier.Key == task.Key }) {
			continue // its version follows the earlier task's
		}
		// A write whose version skips ahead could be applied later, so a nonzero expectation is checked first.
		if !task.Conditional || task.ExpectedVersion > 0 {
			lookUp(task.Key, func(version uint64) bool { return !task.Conditional || version == task.ExpectedVersion })
		}
		if registrationKey, _ := protocol.GetRegistrationKey(task.Key); !c.isOwner() {
			isRegistration[registrationKey] = true
			lookUp(registrationKey, func(uint64) bool { return true })
		}
	}
	c.mutex.Unlock()

	signer := c.options.SigningKey.Public()
	return versions, c.readRecords(ctx, unknownKeys, func(key string, current *protocol.Write, _ *readExchange) {
		if !isRegistration[key] || (current != nil && current.ValueHash == protocol.HashBytes(signer[:])) {
			versions[key] = current.GetVersion()
			c.outbox.rememberVersion(key, current.GetVersion())
		}
	})
}

// signWrite returns the write of the key's next version, and advances versions.
func (c *Client) signWrite(log *auditedLog, task *writeTask, versions map[string]uint64) (*outboxWrite, error) {
	write := protocol.Write{Key: task.Key, Version: versions[task.Key] + 1, Tombstone: task.Delete}
	if registrationKey, _ := protocol.GetRegistrationKey(task.Key); !c.isOwner() {
		if write.RegistrationVersion = versions[registrationKey]; write.RegistrationVersion == 0 {
			return nil, fmt.Errorf("%w: signing key %s is not registered as publisher %q",
				ErrUnauthorized, c.options.SigningKey.Public(), registrationKey[len(protocol.RegistrationPrefix):])
		}
	}
	if task.Conditional && versions[task.Key] != task.ExpectedVersion {
		return nil, fmt.Errorf("%w: key %q has version %d; expected %d", ErrConflict, task.Key, versions[task.Key], task.ExpectedVersion)
	}
	if !task.Delete {
		write.ValueHash = protocol.HashBytes(task.Value)
	}
	_, _ = rand.Read(write.OperationID[:]) // crypto/rand.Read never returns an error
	log.SignWrite(&write, c.options.SigningKey)
	versions[task.Key] = write.Version
	return &outboxWrite{Write: write, ValueBytes: uint64(len(task.Value)), value: task.Value}, nil
}

// finishAttempt sets the results of tasks after sendWrites, and returns those that need a new write.
func (c *Client) finishAttempt(tasks []*writeTask, sendErr error) (retries []*writeTask) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var failed []*outboxWrite
	for _, task := range tasks {
		write := task.write
		c.releaseWrite(write)
		if write.State == WriteFailed {
			failed = append(failed, write)
		}
		if write.State == WriteFailed && (!task.Conditional || errors.Is(write.problem, ErrUnauthorized)) {
			retries = append(retries, task)
		} else {
			*task.result = write.getResult(sendErr)
		}
	}
	if len(failed) > 0 {
		c.removeWrites(func(write *outboxWrite) bool { return slices.Contains(failed, write) })
	}
	return retries
}

// getResult returns the outcome for the caller that created w. The caller holds the mutex.
func (w *outboxWrite) getResult(sendErr error) WriteResult {
	result := WriteResult{WriteStatus: w.getStatus()}
	switch w.State {
	case WritePending, WriteSuperseded:
		result.Err = fmt.Errorf("%w: key %q version %d is %s: %w", ErrUnknownOutcome, w.Write.Key, w.Write.Version, w.State, cmp.Or(sendErr, w.problem, errReconfigured))
	case WriteFailed:
		result.Err = w.problem
	case WriteReceipted, WriteSaved, WriteDropped:
		if !w.isReleased {
			result.Err = fmt.Errorf("%w: key %q version %d is %s: %w", ErrUnknownOutcome, w.Write.Key, w.Write.Version, w.State, cmp.Or(sendErr, ErrUnconfirmed))
		}
	}
	return result
}
