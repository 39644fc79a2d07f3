package client

import (
	"context"
	"fmt"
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
func (c *Client) RevokePublisher(ctx context.Context, name string) (WriteStatus, error) {
	registrationKey, err := formatRegistrationKey(name)
	if err != nil {
		return WriteStatus{}, err
	}
	return c.changeRegistration(ctx, Mutation{Key: registrationKey, Delete: true, Conditional: true}, true)
}

func (c *Client) changeRegistration(ctx context.Context, mutation Mutation, mustExist bool) (WriteStatus, error) {
	if !c.isOwner() {
		return WriteStatus{}, fmt.Errorf("%w: only the directory owner's key may change a publisher's registration", ErrUnauthorized)
	}
	var current *protocol.Write
	err := c.readRecords(ctx, []string{mutation.Key}, func(key string, record *protocol.Write, _ *readExchange) {
		current = record
		c.createOutbox()
		c.outbox.rememberVersion(key, record.GetVersion())
	})
	name, exists := mutation.Key[len(protocol.RegistrationPrefix):], current != nil && !current.Tombstone
	switch {
	case err != nil:
		return WriteStatus{}, err
	case exists && !mutation.Delete && current.ValueHash == protocol.HashBytes(mutation.Value):
		return c.GetWriteStatus(ctx, mutation.Key, current.Version)
	case exists && !mustExist:
		return WriteStatus{}, fmt.Errorf("%w: publisher %q is registered with another key; rotate it instead", ErrConflict, name)
	case !exists && mustExist:
		return WriteStatus{}, fmt.Errorf("%w: publisher %q is not registered", ErrNotFound, name)
	}
	mutation.ExpectedVersion = current.GetVersion()
	return c.writeOne(ctx, mutation)
}
