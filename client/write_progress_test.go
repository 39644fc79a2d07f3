package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestDeletionWithACachedVersionAppliesAfterAMigration(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	f.appendWrite("alice", "alice/key", "second")
	f.appendWrite("alice", "alice/key", "third")
	register := f.prepareSuccessor(f.copyState())
	time.Sleep(outbox.DefaultLimits().MaxSentVersionAge)
	register()
	f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
	deletion, err := c.Delete(f.ctx, "alice/key")
	expectError(t, err, nil)
	expectEqual(t, "version", deletion.Version, 4)
}

// offsetClock is the real clock, plus the time for which the device has slept.
type offsetClock struct {
	manualClock
	sleepTime atomic.Int64
}

func (c *offsetClock) Now() time.Time { return time.Now().Add(time.Duration(c.sleepTime.Load())) }

func TestCachedVersionAgesWhileTheDeviceSleeps(t *testing.T) {
	f, clock := newFixture(t), new(offsetClock)
	c := f.newClient(client.Options{Clock: clock})
	f.put(c, "alice/key", "first")
	f.appendWrite("alice", "alice/key", "second")
	f.appendWrite("alice", "alice/key", "third")
	f.pruneHistory()
	clock.sleepTime.Store(int64(time.Minute))
	expectEqual(t, "version", f.put(c, "alice/key", "fourth").Version, 4)
}

// No node answers before queryCount queries are running, so queries in sequence never end.
func TestHoldersAreQueriedConcurrently(t *testing.T) {
	const queryCount = 12
	f := newFixture(t)
	backup, applied := f.createBackupOfRetriedPut(1, queryCount)
	var versions atomic.Uint64
	allStarted := make(chan struct{})
	f.intercept(onRoute(protocol.RouteHolder, func(ctx context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		encoded, err := answer()
		if held := new(protocol.IndexedEntry); err == nil && wire.Decode(encoded, held) == nil {
			const all = 1<<queryCount - 1
			if bit := uint64(1) << (held.Entry.Write.Version - 2) & all; bit != 0 && versions.Or(bit) == all^bit {
				close(allStarted)
			}
		}
		select {
		case <-allStarted:
			return encoded, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}), slices.Concat(f.servers, f.aggregators)...)
	ctx, cancel := context.WithTimeout(f.ctx, 2*client.DefaultTimeout)
	defer cancel()
	expectError(t, getError(f.newClient(client.Options{Store: backup}).WaitForWrite(ctx, applied, client.WriteReceipted)), nil)
}

func TestUnsignedWriteBlocksNoOtherSigner(t *testing.T) {
	f, store := newFixture(t), client.NewMemoryStore()
	f.appendWrite("alice", "alice/key", "first")
	successor := f.copyState()
	lost := f.put(f.newClient(client.Options{Store: store, ManualResend: true}), "alice/key", "lost")
	f.restartProcess()
	f.prepareSuccessor(successor)()
	f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
	owner := f.newClient(client.Options{Store: store, SigningKey: protocoltest.NewKey("owner"), ManualResend: true})
	deletion, err := owner.Delete(f.ctx, "alice/key")
	expectError(t, err, nil)
	expectEqual(t, "version", deletion.Version, 2)
	expectError(t, getError(owner.WaitForWrite(f.ctx, lost, client.WriteReceipted)), client.ErrConflict)
}

func TestRevokedPublisherCancelsItsWrite(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	f.intercept(onRoute(protocol.RouteWrite, failWith(protocol.CodeTooLarge)), f.servers...)
	write, err := c.Put(f.ctx, "alice/key", []byte("value"))
	expectError(t, err, client.ErrWithdrawn)
	f.intercept(nil, f.servers...)
	f.appendWrite("owner", protocol.RegistrationPrefix+"alice", "another key")
	write, err = c.CancelWrite(f.ctx, write.OperationID)
	expectError(t, err, nil)
	expectEqual(t, "state", write.State, client.WriteFailed)
}

func TestRepeatedUploadsDoNotProlongAPut(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	f.put(c, "alice/key", "first")
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		time.Sleep(100 * time.Millisecond)
		f.appendWrite("alice", "alice/key", "concurrent")
		return answer()
	}), f.servers...)
	expectError(t, runWithWatchdog(4*client.DefaultTimeout, func() error {
		return getError(c.Put(t.Context(), "alice/key", make([]byte, 64<<10)))
	}), client.ErrUnavailable)
}

func TestFailedFirstPollDoesNotFillTheOutbox(t *testing.T) {
	f := newFixture(t)
	options, value := client.Options{Store: client.NewMemoryStore(), MaxOutboxBytes: 4000}, string(make([]byte, 3000))
	first := f.newClient(options)
	f.put(first, "alice/key", value)
	expectError(t, first.Close(f.ctx), nil)
	f.restartProcess()
	f.change(func() { f.commit(true) })
	holders := slices.Concat(f.servers, f.aggregators)
	f.intercept(failWith(protocol.CodeNotFound), slices.Concat(holders, f.validators)...)
	pollCount := f.countCalls(protocol.RouteProgress, holders...)
	c := f.newClient(options)
	waitUntil(t, "the second poll", func() bool { return f.countCalls(protocol.RouteProgress, holders...) > pollCount+len(holders) })
	f.intercept(onRoute(protocol.RouteProof, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		time.Sleep(300 * time.Millisecond)
		return answer()
	}), slices.Concat(holders, f.validators)...)
	f.put(c, "alice/key", value)
}

func TestDeletionAppliesBehindARefusedPut(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	f.put(c, "alice/key", "first")
	var puts []client.WriteStatus
	for range 2 {
		put, err := c.Put(f.ctx, "alice/key", []byte(valueWithoutSpace))
		expectError(t, err, client.ErrUnknownOutcome)
		expectEqual(t, "state", put.State, client.WritePending)
		expectEqual(t, "the refusal ends the call", protocol.HasCode(err, protocol.CodeNoSpace), true)
		puts = append(puts, put)
	}
	deletion, err := c.Delete(f.ctx, "alice/key")
	expectError(t, err, nil)
	expectEqual(t, "version", deletion.Version, 2)
	for _, put := range puts {
		expectError(t, getError(c.WaitForWrite(f.ctx, put, client.WriteReceipted)), client.ErrConflict)
	}
}

func TestConditionalDeletionAppliesBehindARefusedPut(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	f.put(c, "alice/key", "first")
	put, err := c.Put(f.ctx, "alice/key", []byte(valueWithoutSpace))
	expectEqual(t, "the put is refused with CodeNoSpace", protocol.HasCode(err, protocol.CodeNoSpace), true)
	result := c.WriteBatch(f.ctx, []client.Mutation{{Key: "alice/key", Delete: true, Conditional: true, ExpectedVersion: put.Version}})[0]
	expectError(t, result.Err, nil)
	expectEqual(t, "found", f.get(c, "alice/key").Found, false)
}
