package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

const defaultRetainedOperations = 100_000

// Client is one identity that reads, writes and attests. It is safe for
// concurrent use, and serves any number of sessions until Close.
type Client struct {
	network         *Network
	options         Options
	affinity        routing.Affinity
	providerMonitor providerMonitor
	memberBatcher   memberBatcher
	// isOnlineKey says that the signing key has been the online key of an owner policy.
	isOnlineKey atomic.Bool
	// signerPause is nil unless the signing key is an external signer.
	signerPause *routing.Pause
	// release closes what Open created.
	release func() error
	// journal is nil without a Store.
	journal   *journal
	closeOnce sync.Once
	closeErr  error
	// closing is closed by Close, which ends the requests of running calls.
	closing chan struct{}

	// startedAt is the origin of the core's time.
	startedAt time.Time

	// mutex guards the fields below. It is never held during a network call, a signature check or a callback.
	mutex   sync.Mutex
	closed  bool
	log     *auditedLog
	session *session.Core
	// lastCallAt is when the latest call started, by the system's clocks.
	lastCallAt time.Time
	// timer calls the core at tickAt.
	timer  Timer
	tickAt time.Duration
	// callsFinished, if not nil, is closed when a call that waits for its confirmation finishes.
	callsFinished chan struct{}
	// reportsDelivered is closed when the session core has no open report, or is nil.
	reportsDelivered chan struct{}
	// outbox is nil until the first write.
	outbox *outboxDriver
}

// NewClient returns a client with the state in options.Store, if any. It
// resumes the attestations and writes that the store holds.
func (n *Network) NewClient(options Options) (*Client, error) {
	switch {
	case options.MaxReceipts > protocol.MaxUploadedReceipts:
		return nil, fmt.Errorf("%w: MaxReceipts is %d; the limit is %d", ErrInvalid, options.MaxReceipts, protocol.MaxUploadedReceipts)
	case strings.Contains(options.Publisher, "/"):
		return nil, fmt.Errorf("%w: publisher name %q contains a slash", ErrInvalid, options.Publisher)
	}
	if err := cmp.Or(options.Confirmation.Validate(), options.Fallback.Validate()); err != nil {
		return nil, err
	}
	if options.ContinueAfterViolation {
		options.Confirmation = cmp.Or(options.Confirmation, ConfirmationWait)
	}
	n.clientCount.Add(1)
	options.Confirmation = cmp.Or(options.Confirmation, DefaultConfirmation)
	options.MaxOutboxBytes = cmp.Or(options.MaxOutboxBytes, outbox.DefaultLimits().MaxBytes)
	options.RetainedOperations = cmp.Or(options.RetainedOperations, defaultRetainedOperations)
	if options.Clock == nil {
		options.Clock = SystemClock{}
	}
	c := &Client{network: n, options: options, affinity: routing.Affinity{Seed: rand.Uint32()}, startedAt: options.Clock.Now(), tickAt: session.Never}
	if options.SigningKey != nil && options.SigningKey.HasSigner() {
		c.signerPause = new(routing.Pause)
	}
	if c.closing = make(chan struct{}); options.Store == nil {
		c.createSession(n.current.Load(), protocol.GenerateHash())
	} else if err := c.restore(); err != nil {
		return nil, fmt.Errorf("client state: %w", err)
	}
	return c, nil
}

func (c *Client) createSession(log *auditedLog, keySeed protocol.Hash) {
	c.log, c.session = log, session.New(session.Config{
		Ledger: &c.network.genesis.Ledger, Limits: &session.DefaultLimits, GenerateHash: protocol.GenerateHash, BoundaryOffset: rand.Float64(),
		Key: c.options.AttestationKey, SelectFirstMember: c.selectFirstMember, KeySeed: keySeed, MaxReceipts: c.options.MaxReceipts, IsDurable: c.options.Store != nil,
		ManualAttestation: c.options.ManualAttestation, ContinueAfterViolation: c.options.ContinueAfterViolation, OriginUnixMillis: c.startedAt.UnixMilli(),
	}, log.status.Load())
}

// Open returns a client with its own Network, and with a durable store in
// stateDirectory unless that is empty. Close releases both. config supplies
// options.SigningKey, options.Publisher, options.Confirmation and options.Fallback if they are not set. ctx bounds the
// wait for another process that has the state directory open.
func Open(ctx context.Context, config *Config, stateDirectory string, options Options) (*Client, error) {
	if options.SigningKey == nil {
		key, err := config.LoadKey()
		if err != nil {
			return nil, err
		}
		options.SigningKey, options.Publisher = key, cmp.Or(options.Publisher, config.Publisher)
	}
	options.Confirmation, options.Fallback = cmp.Or(options.Confirmation, config.Confirmation), cmp.Or(options.Fallback, config.Fallback)
	network, err := config.NewNetwork()
	if err != nil {
		return nil, err
	}
	release := func() error { network.Close(); return nil }
	if stateDirectory != "" {
		store, err := OpenDirectoryStore(ctx, stateDirectory)
		if err != nil {
			return nil, errors.Join(err, release())
		}
		options.Store, release = store, func() error { network.Close(); return store.Close() }
	}
	c, err := network.NewClient(options)
	if err != nil {
		return nil, errors.Join(err, release())
	}
	c.release = release
	return c, nil
}

// Network returns the client's Network.
func (c *Client) Network() *Network { return c.network }

// Close attests and stops the client's background work. It does not wait for
// running operations: they fail with ErrClosed, so the application never sees
// a response that is not attested. It waits for no block, and returns nil only if
// the audit covers every operation. Otherwise the error has a [*NotCoveredError].
// A repeated call returns the result of the first.
func (c *Client) Close(ctx context.Context) error {
	c.closeOnce.Do(func() { c.closeErr = c.closeSession(ctx) })
	return c.closeErr
}

func (c *Client) closeSession(ctx context.Context) error {
	c.mutex.Lock()
	c.followDirectory()
	c.closed = true
	c.session.Close()
	c.applyEffects()
	c.stopWrites()
	c.mutex.Unlock()
	close(c.closing)

	_, err := c.sealAndDeliver(ctx)
	c.Abandon()
	c.waitForNotifier(ctx)
	closeErr := c.awaitStore(ctx, attestationCommitGrace, func() error {
		if c.release == nil {
			return c.closeJournal()
		}
		return errors.Join(c.closeJournal(), c.release())
	})
	return cmp.Or(err, closeErr)
}
