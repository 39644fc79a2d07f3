package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

func formatRegistrationKey(name string) (string, error) {
	key := protocol.RegistrationPrefix + name
	if name == "" || strings.Contains(name, "/") || name+"/" == protocol.RegistrationPrefix {
		return "", fmt.Errorf("%w: publisher name %q is empty or reserved, or contains a slash", ErrInvalid, name)
	}
	if err := protocol.ValidateKey(key); err != nil {
		return "", fmt.Errorf("%w: publisher name: %w", ErrInvalid, err)
	}
	return key, nil
}

// NewRegistration returns the mutation that registers a name that has never
// been used. The directory owner passes many of them to WriteBatch.
func NewRegistration(name string, key protocol.PublicKey) (Mutation, error) {
	registrationKey, err := formatRegistrationKey(name)
	if err != nil {
		return Mutation{}, err
	}
	if err := key.Validate(); err != nil {
		return Mutation{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return Mutation{Key: registrationKey, Value: key[:], Conditional: true}, nil
}

// AddPublisher lets key write the keys under name + "/". Only the directory
// owner may call it. It fails with ErrConflict if name has another key; adding
// the same key again returns the existing registration.
func (c *Client) AddPublisher(ctx context.Context, name string, key protocol.PublicKey) (WriteStatus, error) {
	mutation, err := NewRegistration(name, key)
	if err != nil {
		return WriteStatus{}, err
	}
	return c.changeRegistration(ctx, mutation, false)
}

// RotatePublisher replaces the key of a registered publisher. Its existing records stay valid.
func (c *Client) RotatePublisher(ctx context.Context, name string, key protocol.PublicKey) (WriteStatus, error) {
	mutation, err := NewRegistration(name, key)
	if err != nil {
		return WriteStatus{}, err
	}
	return c.changeRegistration(ctx, mutation, true)
}

// RevokePublisher stops a registered publisher's writes. Its existing records stay valid.
// The revocation follows any rotation, also one that is still pending or that runs concurrently.
// It fails with ErrNotFound if name is not registered. A registration that a migration lost can then no longer apply.
func (c *Client) RevokePublisher(ctx context.Context, name string) (WriteStatus, error) {
	registrationKey, err := formatRegistrationKey(name)
	if err != nil {
		return WriteStatus{}, err
	}
	return c.changeRegistration(ctx, Mutation{Key: registrationKey, Delete: true}, true)
}

func (c *Client) changeRegistration(ctx context.Context, mutation Mutation, mustExist bool) (WriteStatus, error) {
	if err := c.resolveOwnership(ctx, fmt.Errorf("%w: only the directory owner's key may change a publisher's registration", ErrUnauthorized)); err != nil {
		return WriteStatus{}, err
	}
	callerCtx := ctx
	ctx, cancel := withDefaultTimeout(c.excludeSignerTime(ctx))
	defer cancel()
	lookupCtx := ctx
	if mutation.Delete {
		lookupCtx, cancel = context.WithTimeout(ctx, c.network.getLookupTimeout())
		defer cancel()
	}
	latest, isPending, err := c.findLatestRegistration(lookupCtx, mutation.Key)
	name, exists := mutation.Key[len(protocol.RegistrationPrefix):], latest != nil && !latest.Tombstone
	switch isRepeated := latest != nil && latest.ValueHash == copyMutation(mutation).ValueHash; {
	case err != nil && mutation.Delete && ctx.Err() == nil: // A provider must not stop a revocation by refusing the read.
		return c.revokeLostRegistration(ctx, mutation, 1)
	case err != nil:
		return WriteStatus{}, err
	case isRepeated && isPending: // The pending write may yet fail, so the mutation follows it.
	case isRepeated && exists:
		status, err := c.getHolderStatus(callerCtx, c.findOwnWrite(mutation.Key, latest.Version), mutation.Key, latest.Version)
		if err != nil {
			return WriteStatus{}, err
		}
		return c.enforcePolicy(callerCtx, status)
	case exists && !mustExist:
		return WriteStatus{}, fmt.Errorf("%w: publisher %q is registered with another key; rotate it instead", ErrConflict, name)
	case !exists && mustExist && isPending:
		return WriteStatus{}, fmt.Errorf("%w: the revocation of publisher %q is pending", ErrNotFound, name)
	case !exists && mutation.Delete && c.mayHaveLostWrites(latest):
		return c.revokeLostRegistration(ctx, mutation, latest.GetVersion()+1)
	case !exists && mustExist:
		return WriteStatus{}, fmt.Errorf("%w: publisher %q is not registered", ErrNotFound, name)
	}
	if mutation.Conditional {
		mutation.ExpectedVersion = latest.GetVersion()
	}
	return c.writeOne(ctx, mutation)
}

// MayHaveUnappliedWrite reports whether a write may still create key, which was never written: one in the outbox, or one that a migration lost.
func (c *Client) MayHaveUnappliedWrite(key string) bool {
	return c.mayHaveLostWrites(nil) || slices.ContainsFunc(c.ListWrites(), func(write WriteStatus) bool { return write.Key == key && write.State != WriteFailed })
}

// mayHaveLostWrites reports whether an outbox may still replace record, which may be nil, by a write that a migration lost.
func (c *Client) mayHaveLostWrites(record *protocol.Write) bool {
	generation := c.network.current.Load().Generation
	return generation > 0 && (record == nil || record.Binding.OriginGeneration < generation)
}

// revokeLostRegistration takes version, which a lost registration would have. The name may be
// misspelled, so it succeeds only if a registration took that version first.
func (c *Client) revokeLostRegistration(ctx context.Context, revocation Mutation, version uint64) (WriteStatus, error) {
	status, err := c.writeOne(ctx, revocation)
	if err != nil || status.Version > version {
		return status, err
	}
	return WriteStatus{}, fmt.Errorf("%w: publisher %q is not registered; it is now marked as revoked, in case its registration is lost or pending",
		ErrNotFound, revocation.Key[len(protocol.RegistrationPrefix):])
}

// findLatestRegistration returns the record of key once the client's pending writes of it have applied.
func (c *Client) findLatestRegistration(ctx context.Context, key string) (latest *protocol.Write, isPending bool, err error) {
	c.changeOutbox(func(o *outboxDriver) {
		if pending, found := o.FindLastPending(key); found {
			latest, isPending = &pending.Write, true
		}
	})
	err = c.readRecords(ctx, []string{key}, func(_ string, record *protocol.Write, _ *readExchange) {
		if c.refreshVersion(key, record.GetVersion()); record.GetVersion() >= latest.GetVersion() {
			latest, isPending = record, false
		}
	})
	return latest, isPending, err
}
