package load

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// Client is an SDK client whose operations, attestations and write states are recorded.
type Client struct {
	ID history.ClientID
	// SDK is the client itself. Operations made directly on it are not recorded.
	// That of an independent reader is valid only between lockSession and unlockSession.
	SDK *client.Client

	generator *Generator
	device    *device // nil unless the client is independent
	phase     history.Phase
	clock     skewedClock
	// lastOperation is the largest operation number that a call has returned.
	lastOperation atomic.Uint32
	// sessionEnd is the last operation number that the end of a session accounts for.
	sessionEnd atomic.Uint32
	// needsAttestation is set while an operation is neither attested nor abandoned.
	needsAttestation atomic.Bool
	// sessionReferences counts a reader's open session and its reads in flight.
	sessionReferences atomic.Int32
	abandonsSession   atomic.Bool
	// isStopped is set once the drain has closed the SDK client. Only the drain uses it.
	isStopped bool
}

// skewedClock is the system clock with a constant offset.
type skewedClock struct {
	client.SystemClock
	offset time.Duration
}

func (c *skewedClock) Now() time.Time { return time.Now().Add(c.offset) }

// clientSettings are the SDK's options and the fields of [ClientOptions] that the generator applies.
type clientSettings struct {
	options           client.Options
	failsClosed       bool
	endpointOverrides map[string]string
}

// newClient creates the client with a global index, from which the seed derives its key and clock offset.
func (g *Generator) newClient(index int, phase history.Phase, settings clientSettings) (_ *Client, err error) {
	options := settings.options
	c := &Client{ID: history.ClientID(index + 1), generator: g, phase: phase}
	random := newRandom(g.scenario.Seed, streamClients, index)
	c.clock.offset = time.Duration((2*random.Float64() - 1) * float64(g.scenario.Readers.ClockSkew))
	options.AttestationKey = protocol.NewKeyFromSeed([32]byte(generateBytes(random.Uint64(), 32)))
	options.Clock, options.ContinueAfterViolation, options.Confirmation = &c.clock, !settings.failsClosed, g.scenario.Readers.Confirmation
	if phase != history.PhaseLoad {
		options.Confirmation = g.getPolicyAfterCheat()
	} else if g.scenario.Readers.FailsClosed {
		options.ContinueAfterViolation = false
	}
	if options.SigningKey != nil {
		options.OnWriteState = c.recordWriteState
	}
	onAttestation := options.OnAttestation
	options.OnAttestation = func(result client.AttestationResult) {
		// An attestation that was restored from a store has no SignedAt.
		isRestored := result.SignedAt.IsZero()
		result.SignedAt, result.SentAt = cmp.Or(result.SignedAt, result.SentAt).Add(-c.clock.offset), result.SentAt.Add(-c.clock.offset)
		if c.recordAttestation(result, isRestored); onAttestation != nil {
			onAttestation(result)
		}
	}
	if settings.endpointOverrides != nil {
		c.device = &device{options: options, endpointOverrides: settings.endpointOverrides}
		return c, c.openSession()
	}
	if phase != history.PhaseLoad || !g.hasIndependentClients() {
		c.SDK, err = g.network.NewClient(options)
		return c, err
	}
	c.device = &device{options: options, endpointOverrides: g.config.EndpointOverrides}
	if bounds := g.scenario.Readers.RoundTrip; len(bounds) > 0 {
		c.device.roundTrip = bounds[0] + time.Duration(random.Int64N(int64(bounds[1]-bounds[0])+1))
	}
	if options.SigningKey != nil {
		return c, c.openSession()
	}
	c.device.options.AttestationKey, c.device.options.Store, c.device.options.RetainedOperations = nil, client.NewMemoryStore(), 1
	return c, nil
}

// Get reads key.
func (c *Client) Get(ctx context.Context, key string) (client.Item, error) {
	return c.read(ctx, key, c.generator.recorder.Now())
}

// Put writes the next version of key.
func (c *Client) Put(ctx context.Context, key string, value []byte) (client.WriteStatus, error) {
	return c.write(ctx, client.Mutation{Key: key, Value: value}, c.generator.recorder.Now())
}

// Delete writes a tombstone as the next version of key.
func (c *Client) Delete(ctx context.Context, key string) (client.WriteStatus, error) {
	return c.write(ctx, client.Mutation{Key: key, Delete: true}, c.generator.recorder.Now())
}

// GetLastOperation returns the largest operation number that a call has returned.
func (c *Client) GetLastOperation() uint64 { return uint64(c.lastOperation.Load()) }

// Attest ends the client's session with an attestation. An independent reader closes its SDK client, and returns no results.
func (c *Client) Attest(ctx context.Context) ([]client.AttestationResult, error) {
	c.sessionEnd.Store(math.MaxUint32)
	defer func() { c.sessionEnd.Store(c.lastOperation.Load()) }()
	if c.isIndependentReader() {
		return nil, c.closeWithAttestation(ctx)
	}
	return c.sendAttestations(ctx)
}

// sendAttestations leaves needsAttestation set if an attestation stays in the outbox.
func (c *Client) sendAttestations(ctx context.Context) ([]client.AttestationResult, error) {
	if err := c.lockSession(); err != nil {
		return nil, err
	}
	defer c.unlockSession()
	c.needsAttestation.Store(false)
	results, err := c.SDK.Attest(ctx)
	if err != nil || !areAllCovered(results) {
		c.needsAttestation.Store(true)
	}
	return results, err
}

func areAllCovered(results []client.AttestationResult) bool {
	return !slices.ContainsFunc(results, func(result client.AttestationResult) bool { return !result.Covered })
}

// abandon ends the client's session without an attestation.
func (c *Client) abandon() {
	c.needsAttestation.Store(false)
	confirmed := c.getConfirmedOperation()
	if c.isIndependentReader() {
		c.closeSession()
	} else {
		c.SDK.Abandon()
	}
	c.generator.recorder.Record(&history.Abandonment{Client: c.ID, LastOperation: c.lastOperation.Load(), ConfirmedOperation: confirmed})
}

// Disconnect ends all requests of a client with EndpointOverrides for good, as the end of its process would. Call RecordKill once its calls have returned.
func (c *Client) Disconnect() {
	c.SDK.Abandon()
	c.device.network.Close()
}

// RecordKill records that the client will never attest.
func (c *Client) RecordKill() { c.abandon() }

// getConfirmedOperation returns 0 between the sessions of an independent client.
func (c *Client) getConfirmedOperation() uint32 {
	if c.device != nil {
		c.device.mutex.RLock()
		defer c.device.mutex.RUnlock()
	}
	if c.SDK == nil {
		return 0
	}
	return uint32(c.SDK.GetConfirmedOperation())
}

func (c *Client) read(ctx context.Context, key string, scheduled history.Time) (client.Item, error) {
	return c.performRead(ctx, key, c.startOperation(scheduled))
}

func (c *Client) performRead(ctx context.Context, key string, operation history.Operation) (item client.Item, err error) {
	if err = c.lockSession(); err == nil {
		defer c.unlockSession()
		item, err = c.SDK.Get(ctx, key)
	}
	operation.Returned, item.Key = c.generator.recorder.Now(), key
	c.recordRead(operation, item, err)
	return item, err
}

func (c *Client) write(ctx context.Context, mutation client.Mutation, scheduled history.Time) (client.WriteStatus, error) {
	operation := c.startOperation(scheduled)
	var result client.WriteResult
	if mutation.Delete {
		result.WriteStatus, result.Err = c.SDK.Delete(ctx, mutation.Key)
	} else {
		result.WriteStatus, result.Err = c.SDK.Put(ctx, mutation.Key, mutation.Value)
	}
	operation.Returned = c.generator.recorder.Now()
	c.recordWrite(operation, mutation, result)
	return result.WriteStatus, result.Err
}

func (c *Client) startOperation(scheduled history.Time) history.Operation {
	now := c.generator.recorder.Now()
	return history.Operation{Client: c.ID, Invoked: now, Delay: now - scheduled, Phase: c.phase}
}

// recordRead hashes the value that the application got, and does not take the SDK's hash.
func (c *Client) recordRead(operation history.Operation, item client.Item, err error) {
	operation.Key, operation.Version, operation.IsConfirmed = item.Key, uint32(item.Version), err == nil && item.Confirmed
	operation.LogSize = item.Head.Size
	if item.Found {
		operation.ValueHash = new(protocol.HashBytes(item.Value))
	}
	c.recordOperation(&operation, item.Operation, err)
}

func (c *Client) recordWrite(operation history.Operation, mutation client.Mutation, result client.WriteResult) {
	operation.IsWrite, operation.Key, operation.Version = true, mutation.Key, uint32(result.Version)
	operation.IsConfirmed, operation.LogSize = result.Err == nil && result.Confirmed, result.Receipt.Head.Size
	operation.IsSaved = result.State == client.WriteSaved
	if result.Err != nil {
		operation.OperationID = result.OperationID
	}
	if !mutation.Delete {
		operation.ValueHash = new(protocol.HashBytes(mutation.Value))
	}
	if c.phase != history.PhaseLoad {
		c.generator.mutex.Lock()
		c.generator.extraKeys[mutation.Key] = true
		c.generator.mutex.Unlock()
	}
	c.recordOperation(&operation, result.Operation, result.Err)
}

func (c *Client) recordOperation(operation *history.Operation, number uint64, err error) {
	switch {
	case err == nil:
		operation.Outcome, operation.Number = history.OutcomeOK, uint32(number)
		raiseTo(&c.lastOperation, operation.Number)
	case errors.Is(err, client.ErrConflict):
		operation.Outcome = history.OutcomeConflict
	case errors.Is(err, client.ErrRejected):
		operation.Outcome = history.OutcomeRejected
	default:
		operation.Outcome = history.OutcomeUnknown
	}
	c.needsAttestation.Store(true)
	c.generator.recorder.Record(operation)
}

func (c *Client) recordWriteState(write client.WriteStatus) {
	if write.State != client.WritePending {
		c.recordWriteStatus(write)
	}
}

func (c *Client) recordWriteStatus(write client.WriteStatus) {
	status := &history.WriteStatus{
		Key: write.Key, Version: uint32(write.Version), State: write.State, Observed: c.generator.recorder.Now(), Client: c.ID, OperationID: write.OperationID,
	}
	if write.ValueHash != (protocol.Hash{}) {
		status.ValueHash = &write.ValueHash
	}
	if write.Receipt != (client.WriteReceipt{}) {
		status.LogSize, status.Log = write.Receipt.Index+1, c.generator.monitor.getSuccessorID(write.Receipt.Log)
	}
	if write.State == client.WriteReceipted {
		c.needsAttestation.Store(true) // the SDK may have resent the write after its call returned
	}
	c.generator.recorder.Record(status)
}

func (c *Client) recordAttestation(result client.AttestationResult, isRestored bool) {
	recorder := c.generator.recorder
	if !result.Covered {
		recorder.Record(&history.DirectPost{Client: c.ID, Observed: recorder.Now()})
		return
	}
	if c.isIndependentReader() && c.device.registerCoverage(result.Hash) {
		return
	}
	attestation := &history.Attestation{
		Client: c.ID, Epoch: result.Epoch, Signed: recorder.ConvertTime(result.SignedAt),
		Invoked: recorder.ConvertTime(result.SentAt), Returned: recorder.Now(),
		FirstOperation: uint32(result.FirstOperation), OperationCount: uint32(result.OperationCount),
		RejectedCount: uint32(result.RejectedCount), ViewCount: uint32(result.ViewCount), ByteCount: uint32(result.ByteCount), IsDirect: result.Direct, IsRestored: isRestored,
	}
	// sessionEnd omits the operations whose calls failed, so it decides only if the generator also attests at the boundaries.
	attestsAtBoundaries := c.generator.scenario.Readers.Attest == scenario.AttestEpochBoundary
	attestation.EndsSession = !result.Scheduled && (!attestsAtBoundaries || attestation.GetEndOperation()-1 <= c.sessionEnd.Load())
	if !result.Direct {
		raiseTo(&c.generator.lastEpoch, result.Epoch)
	}
	recorder.Record(attestation)
}

// raiseTo sets an atomic integer to value unless it is already larger.
func raiseTo[T uint32 | uint64](target interface {
	Load() T
	CompareAndSwap(old, value T) bool
}, value T) {
	for old := target.Load(); old < value && !target.CompareAndSwap(old, value); {
		old = target.Load()
	}
}
