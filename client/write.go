package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Put writes the next version of key, after the client's pending writes of it, and returns
// once it is receipted. After ErrUnknownOutcome the status identifies the pending write. After
// ErrWithdrawn the client does not send it again. After any other error, nothing was or will be written.
func (c *Client) Put(ctx context.Context, key string, value []byte) (WriteStatus, error) {
	return c.writeOne(ctx, Mutation{Key: key, Value: value})
}

// Delete is Put for a tombstone.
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
	results := make([]WriteResult, len(mutations))
	valid, indexes := make([]outbox.Mutation, 0, len(mutations)), make([]int, 0, len(mutations))
	for index, mutation := range mutations {
		results[index].Key = mutation.Key
		if results[index].Err = c.checkMutation(mutation); results[index].Err == nil {
			valid, indexes = append(valid, copyMutation(mutation)), append(indexes, index)
		}
	}
	for len(valid) > 0 {
		count := outbox.CountSubmittable(valid)
		call, cause := c.runWriteCall(ctx, valid[:count])
		commitCtx, cancel := withDefaultTimeout(ctx)
		commitErr := c.awaitOutboxCommit(commitCtx)
		cancel()
		c.confirmCallValues(ctx, call.Results)
		for position := range call.Results {
			result := c.newWriteResult(&call.Results[position], commitErr)
			if result.Err == nil && result.State == WriteReceipted && c.getPolicy(ctx) == ConfirmationRequire {
				result.Confirmed = call.Results[position].IsConfirmed // confirmCallValues has checked its value, perhaps before a successor log began.
			}
			results[indexes[position]] = result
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
	if !mutation.Delete {
		copied.ValueHash = protocol.HashBytes(copied.Value)
	}
	return copied
}

// newWriteResult converts result. commitErr is that of a commit after its call ended.
func (c *Client) newWriteResult(result *outbox.Result, commitErr error) WriteResult {
	converted := WriteResult{WriteStatus: c.newWriteStatus(&result.Status), Err: result.Err}
	if commitErr == nil || result.Err == nil || result.State == "" {
		return converted
	}
	c.changeOutbox(func(o *outboxDriver) {
		stored, isStored := o.FindWrite(converted.OperationID)
		if !isStored && (result.State == outbox.Pending || errors.Is(commitErr, ErrUnavailable)) { // It is sent if the Store recovers.
			converted.State, converted.Err = "", fmt.Errorf("%w: the write of key %q is not stored yet: %w", ErrUnknownOutcome, converted.Key, commitErr)
		} else if stored.State == outbox.Pending && result.State != outbox.Pending { // A later client would send it.
			converted = WriteResult{WriteStatus: c.newWriteStatus(&stored), Err: fmt.Errorf("%w: %w", ErrUnknownOutcome, commitErr)}
		}
	})
	return converted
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
