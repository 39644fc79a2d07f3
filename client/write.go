package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Put writes the next version of key, after the client's pending writes of it, and returns
// once it is receipted. After ErrUnknownOutcome the status identifies the pending write. After
// ErrWithdrawn the client does not send it again. After any other error, nothing was or will be written.
func (c *Client) Put(ctx context.Context, key string, value []byte) (WriteStatus, error) {
	return c.writeOne(ctx, Mutation{Key: key, Value: value})
}

// Delete is Put for a tombstone. If the provider has not confirmed it after 3 s, the client also gives it to
// the aggregators, which enforce it in a log of entry format 2. That goes on while the deletion is pending; see ErrDeletionForced.
func (c *Client) Delete(ctx context.Context, key string) (WriteStatus, error) {
	return c.writeOne(ctx, Mutation{Key: key, Delete: true})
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
// raise the throughput. A request has at most one mutation of each key.
// DefaultTimeout restarts with each request; once it expires,
// the mutations of later requests fail with ErrUnavailable.
func (c *Client) WriteBatch(ctx context.Context, mutations []Mutation) []WriteResult {
	return c.applyMutations(c.excludeSignerTime(ctx), mutations)
}

// GetSignerTime returns how long the client has waited for the crypto.Signer of its signing key. No write's default timeout counts that time.
func (c *Client) GetSignerTime() time.Duration { return c.signerPause.GetDuration() }

func (c *Client) excludeSignerTime(ctx context.Context) context.Context {
	if c.signerPause == nil {
		return ctx
	}
	return routing.WithPause(ctx, c.signerPause)
}

func (c *Client) applyMutations(ctx context.Context, mutations []Mutation) []WriteResult {
	results := make([]WriteResult, len(mutations))
	valid, indexes := make([]outbox.Mutation, 0, len(mutations)), make([]int, 0, len(mutations))
	var ownershipErr error
	resolvesOwnership := !c.isOwner() && slices.ContainsFunc(mutations, func(mutation Mutation) bool { return errors.Is(c.checkMutation(mutation), ErrUnauthorized) })
	earlierCalls, leaveQueue := c.joinOwnershipQueue(mutations, resolvesOwnership)
	defer leaveQueue()
	if resolvesOwnership {
		ownershipErr = c.resolveOwnership(ctx, nil)
	}
	waitForAll(ctx, earlierCalls)
	for index, mutation := range mutations {
		results[index].Key = mutation.Key
		if results[index].Err = c.checkMutation(mutation); results[index].Err == nil {
			valid, indexes = append(valid, copyMutation(mutation)), append(indexes, index)
		} else if errors.Is(results[index].Err, ErrUnauthorized) {
			results[index].Err = cmp.Or(ownershipErr, results[index].Err)
		}
	}
	for len(valid) > 0 {
		count := outbox.CountSubmittable(valid)
		wasOwner := c.isOwner()
		submitted, cause := c.submitMutations(ctx, valid[:count], leaveQueue)
		if !wasOwner { // The next request may have later mutations of these keys.
			cause = cmp.Or(c.repeatAsOwner(ctx, valid[:count], submitted), cause)
		}
		for position := range submitted {
			results[indexes[position]] = WriteResult{WriteStatus: newWriteStatus(&submitted[position].Status), Err: submitted[position].Err}
		}
		if valid, indexes = valid[count:], indexes[count:]; errors.Is(cause, ErrUnavailable) {
			for _, index := range indexes {
				results[index].Err = cause
			}
			break
		}
	}
	return results
}

func copyMutation(mutation Mutation) outbox.Mutation {
	copied := outbox.Mutation{Key: mutation.Key, Value: bytes.Clone(mutation.Value), IsConditional: mutation.Conditional, ExpectedVersion: mutation.ExpectedVersion}
	if copied.OperationID = generateOperationID(); !mutation.Delete {
		copied.ValueHash = protocol.HashBytes(copied.Value)
	}
	return copied
}

func generateOperationID() protocol.OperationID {
	random := protocol.GenerateHash()
	return protocol.OperationID(random[:])
}

// submitMutations runs one call of the outbox, and onStarted once the outbox has it. cause is the error that ended it, or nil.
func (c *Client) submitMutations(ctx context.Context, mutations []outbox.Mutation, onStarted func()) (results []outbox.Result, cause error) {
	submit, valueBytes := outbox.Submit{Mutations: mutations, RequiresConfirmation: c.getPolicy(ctx) == ConfirmationRequire}, 0
	submit.SkipsConfirmation = c.getPolicy(ctx) == ConfirmationBackground
	for index := range mutations {
		valueBytes += len(mutations[index].Value)
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		submit.RepeatTimeout = getWriteTimeout(valueBytes)
	}
	call := newOutboxCall(ctx, valueBytes)
	submit.RemainingTime = getRemainingTime(ctx)
	// The call enters the outbox before it waits for anything, so that no later call of its keys overtakes it, and its deletions are forced meanwhile.
	c.startOutboxCall(call, func() outbox.Event {
		c.detectSuspension()
		submit.Call = call.id
		return submit
	})
	onStarted()
	if c.waitForCapacity(call.ctx, mutations); call.ctx.Err() == nil {
		if _, cause = c.beginOperation(call.ctx); cause != nil {
			c.updateOutbox(outbox.Detach{Call: call.id, Cause: cause, AwaitsForcing: true})
		}
	}
	return c.finishOutboxCall(call, cause)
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
