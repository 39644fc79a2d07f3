package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	defaultMaxOutboxBytes     = 1 << 30
	defaultRetainedOperations = 100_000
)

// Client is one identity that reads, writes and attests. It is safe for
// concurrent use, and serves any number of sessions until Close.
type Client struct {
	network *Network
	options Options
	// seed selects the client's preferred nodes.
	seed uint32
	// release closes what Open created.
	release func() error
	// journal is nil without a Store.
	journal   *journal
	closeOnce sync.Once
	closeErr  error

	// sealMutex keeps a new attestation from delivery while its views are being linked. It is taken before mutex.
	sealMutex sync.Mutex
	// mutex guards the fields below. It is never held during a network call or a callback.
	mutex           sync.Mutex
	closed          bool
	timerGeneration uint32
	// timer drives the session's schedule, and retryTimer the outbox.
	timer, retryTimer Timer
	// nextAttestationTime is when the schedule may attest next at a rate of one per epoch.
	nextAttestationTime time.Time
	// attestedEpoch is the epoch at whose start the schedule last attested.
	attestedEpoch uint64
	// statusCheckedAt is when this session last checked the status of the log.
	statusCheckedAt time.Time
	log             *auditedLog
	session         session
	// attestations are signed and not known to be covered.
	attestations []*sealedAttestation
	// outbox is nil until the first write.
	outbox *outbox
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
	options.MaxReceipts = cmp.Or(options.MaxReceipts, protocol.MaxUploadedReceipts)
	options.MaxOutboxBytes = cmp.Or(options.MaxOutboxBytes, defaultMaxOutboxBytes)
	options.RetainedOperations = cmp.Or(options.RetainedOperations, defaultRetainedOperations)
	if options.Clock == nil {
		options.Clock = SystemClock{}
	}
	c := &Client{network: n, options: options, seed: rand.Uint32(), log: n.current.Load()}
	c.session = session{Log: c.log.ID, FirstOperation: 1, OldestOperation: 1}
	if options.Store != nil {
		if err := c.restore(); err != nil {
			return nil, fmt.Errorf("client state: %w", err)
		}
	} else if options.AttestationKey == nil {
		c.options.AttestationKey = protocol.GenerateKey()
	}
	return c, nil
}

// Open returns a client with its own Network, and with a durable store in
// stateDirectory unless that is empty. Close releases both. config supplies
// options.SigningKey and options.Publisher if they are not set. ctx bounds the
// wait for another process that has the state directory open.
func Open(ctx context.Context, config *Config, stateDirectory string, options Options) (*Client, error) {
	if options.SigningKey == nil {
		key, err := config.LoadKey()
		if err != nil {
			return nil, err
		}
		options.SigningKey, options.Publisher = key, cmp.Or(options.Publisher, config.Publisher)
	}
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

// PublicKey returns the key that verifies the client's attestations.
func (c *Client) PublicKey() protocol.PublicKey { return c.options.AttestationKey.Public() }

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
	c.stopWrites()
	c.mutex.Unlock()

	_, err := c.sealAndDeliver(ctx)
	if err = cmp.Or(err, c.closeJournal()); c.release != nil {
		err = errors.Join(err, c.release())
	}
	return err
}

// beginOperation returns the log and the views for a request, or the reason why the client must not operate.
func (c *Client) beginOperation(ctx context.Context) (*auditedLog, protocol.Views, error) {
	if c.journal != nil && c.journal.failed.Load() {
		if err := c.persist(); err != nil {
			return nil, protocol.Views{}, err
		}
	}
	if c.CheckViolation() == nil {
		if err := c.checkLogStatus(ctx); err != nil {
			return nil, protocol.Views{}, err
		}
	}
	log, views, err := c.snapshotSession()
	if errors.Is(err, ErrViolation) {
		// A conviction is stored here, or a restarted client would read from the convicted server.
		if persistErr := c.persist(); persistErr != nil {
			return nil, protocol.Views{}, errors.Join(err, persistErr)
		}
		// A successor log ends the refusal. If the validators do not answer, it stands.
		_, _ = c.network.startRefresh().wait(ctx)
		return c.snapshotSession()
	}
	return log, views, err
}

func (c *Client) snapshotSession() (*auditedLog, protocol.Views, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return nil, protocol.Views{}, ErrClosed
	}
	c.followDirectory()
	return c.log, c.session.Views.selectForRequest(), cmp.Or(c.checkViolation(), c.session.checkBacklog())
}

// followDirectory moves the client to the latest configuration and log that its Network knows. The caller holds the mutex.
func (c *Client) followDirectory() {
	if current := c.network.current.Load(); current != c.log {
		c.sealSession(c.options.Clock.Now(), false)
		c.stopRetry()
		c.scheduleRetry(0)
		c.log.removeWriter(c)
		c.log = current
		c.session = session{Log: current.ID, FirstOperation: c.session.FirstOperation, OldestOperation: c.session.OldestOperation}
		c.noteSessionChange()
		c.resetWrites()
	}
	c.journal.saveNodeSet(c.log)
	if c.log.convicted.Load() {
		c.recordViolation("it is convicted on the ledger")
	}
}

// recordViolation remembers the first violation of the current log. The caller holds the mutex.
func (c *Client) recordViolation(reason string) {
	if c.session.Violation == "" {
		c.session.Violation = reason
		c.noteSessionChange()
	}
}

func (c *Client) checkViolation() error {
	if c.session.Violation == "" || c.options.ContinueAfterViolation {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrViolation, c.session.Violation)
}

// CheckViolation returns ErrViolation, with the reason, if the client fails
// closed. An attestation can reveal a violation after the operation returned.
func (c *Client) CheckViolation() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followDirectory()
	return c.checkViolation()
}
