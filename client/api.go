// Package client is the Go SDK. This file holds the signatures until the implementation replaces it.
package client

import (
	"context"

	"github.com/tallyrod/tallyrod/protocol"
)

// Store is durable key-value storage.
type Store interface{}

// NewMemoryStore returns a Store that outlives a Client but not the process. A simulator needs none: a nil Store is cheaper.
func NewMemoryStore() Store { panic("unimplemented") }

// Network is the process-wide object: genesis, connections, epoch boundary and progress polling.
type Network struct{}

// NewNetwork does not connect.
func NewNetwork(genesis *protocol.Genesis, options NetworkOptions) (*Network, error) {
	panic("unimplemented")
}

// Close closes the connections.
func (n *Network) Close() { panic("unimplemented") }

// NewClient is cheap. A Client serves any number of sessions: Attest or Abandon ends one, the next operation starts one.
func (n *Network) NewClient(options Options) (*Client, error) { panic("unimplemented") }

// GetProgress returns the latest final Progress record.
func (n *Network) GetProgress(ctx context.Context) (protocol.Progress, error) { panic("unimplemented") }

// Open returns a Client with its own Network and a durable store in stateDirectory; Close releases both.
func Open(ctx context.Context, config *Config, stateDirectory string, options Options) (*Client, error) {
	panic("unimplemented")
}

// WithServer sends the operations made with the returned context to endpoint only.
func WithServer(ctx context.Context, endpoint protocol.Endpoint) context.Context {
	panic("unimplemented")
}

// Client is safe for concurrent use.
type Client struct{}

// SetServer sends all operations to endpoint only; nil restores the directory's servers.
func (c *Client) SetServer(endpoint *protocol.Endpoint) { panic("unimplemented") }

// PublicKey returns the attestation key.
func (c *Client) PublicKey() protocol.PublicKey { panic("unimplemented") }

// GetViews returns the checkpoints that the next response must extend.
func (c *Client) GetViews() []protocol.Checkpoint { panic("unimplemented") }

// Get reads key. An absent key is not an error: Item.Found is false.
func (c *Client) Get(ctx context.Context, key string) (Item, error) { panic("unimplemented") }

// GetIfChanged omits the value if knownVersion is current.
func (c *Client) GetIfChanged(ctx context.Context, key string, knownVersion uint64) (Item, error) {
	panic("unimplemented")
}

// GetMany reads up to 64 keys at one log position.
func (c *Client) GetMany(ctx context.Context, queries []Query) ([]Item, error) {
	panic("unimplemented")
}

// Put returns once receipted. With ErrUnknownOutcome the status still has the version. Puts of one key are serialized.
func (c *Client) Put(ctx context.Context, key string, value []byte) (WriteStatus, error) {
	panic("unimplemented")
}

// Delete writes a tombstone.
func (c *Client) Delete(ctx context.Context, key string) (WriteStatus, error) { panic("unimplemented") }

// CompareAndSet writes version expectedVersion+1 or fails with ErrConflict.
func (c *Client) CompareAndSet(ctx context.Context, key string, expectedVersion uint64, value []byte) (WriteStatus, error) {
	panic("unimplemented")
}

// WriteBatch applies any number of mutations in order, 128 per request. Conditional with ExpectedVersion 0 skips the version read.
func (c *Client) WriteBatch(ctx context.Context, mutations []Mutation) []WriteResult {
	panic("unimplemented")
}

// NewRegistration returns the mutation that registers a new publisher, for WriteBatch by the owner.
func NewRegistration(name string, key protocol.PublicKey) (Mutation, error) { panic("unimplemented") }

// AddPublisher registers a publisher; adding the same key again succeeds.
func (c *Client) AddPublisher(ctx context.Context, name string, key protocol.PublicKey) (WriteStatus, error) {
	panic("unimplemented")
}

// RotatePublisher replaces a publisher's key.
func (c *Client) RotatePublisher(ctx context.Context, name string, key protocol.PublicKey) (WriteStatus, error) {
	panic("unimplemented")
}

// RevokePublisher revokes a publisher.
func (c *Client) RevokePublisher(ctx context.Context, name string) (WriteStatus, error) {
	panic("unimplemented")
}

// WaitForWrite waits until write is WriteReceipted or WriteSaved.
func (c *Client) WaitForWrite(ctx context.Context, write WriteStatus, state WriteState) (WriteStatus, error) {
	panic("unimplemented")
}

// GetWriteStatus returns the state of any key and version.
func (c *Client) GetWriteStatus(ctx context.Context, key string, version uint64) (WriteStatus, error) {
	panic("unimplemented")
}

// ListWrites returns the writes in the outbox.
func (c *Client) ListWrites() []WriteStatus { panic("unimplemented") }

// Attest attests now and returns the attestations that it handed over (none if nothing was unattested).
func (c *Client) Attest(ctx context.Context) ([]AttestationResult, error) { panic("unimplemented") }

// Abandon ends the session without attesting. The client stays usable, and its next attestation covers this session.
func (c *Client) Abandon() { panic("unimplemented") }

// Close attests and stops all background work, for good.
func (c *Client) Close(ctx context.Context) error { panic("unimplemented") }
