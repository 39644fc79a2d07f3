package client_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// createPendingWrites puts values while the servers refuse writes. c must have ManualResend.
func (f *fixture) createPendingWrites(c *client.Client, key string, values ...string) (writes []client.WriteStatus) {
	f.t.Helper()
	f.intercept(onRoute(protocol.RouteWrite, failWith(protocol.CodeForbidden)), f.servers...)
	defer f.intercept(nil, f.servers...)
	for _, value := range values {
		write, err := c.Put(f.ctx, key, []byte(value))
		expectError(f.t, err, client.ErrUnknownOutcome)
		writes = append(writes, write)
	}
	return writes
}

// coverWrites audits the whole log, and waits until no write of c has a receipt.
func (f *fixture) coverWrites(c *client.Client) {
	f.change(func() { f.commit(true) })
	waitUntil(f.t, "the saved writes have left the outbox", func() bool {
		return !slices.ContainsFunc(c.ListWrites(), func(write client.WriteStatus) bool { return write.Receipt != client.WriteReceipt{} })
	})
}

// pruneHistory makes every node refuse to name the holders that are in the log now.
func (f *fixture) pruneHistory() {
	var prunedSize uint64
	f.change(func() { prunedSize = f.log.Size() })
	refuseWrite := editResponse(protocol.RouteWrite, func(response *protocol.WriteResponse) {
		for index, result := range response.Results {
			if result.Holder != nil && result.Holder.Index < prunedSize {
				response.Results[index] = protocol.WriteResult{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodePruned}}}
			}
		}
	})
	f.intercept(func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route == protocol.RouteHolder {
			return failWith(protocol.CodePruned)(ctx, route, answer)
		}
		return refuseWrite(ctx, route, answer)
	}, slices.Concat(f.servers, f.aggregators)...)
}

func TestUnconfirmedConflictFailsNoWrite(t *testing.T) {
	t.Parallel()
	for _, policy := range []client.ConfirmationPolicy{client.ConfirmationRequire, client.ConfirmationWait, client.ConfirmationBackground} {
		t.Run(string(policy), func(t *testing.T) {
			f := newFixture(t)
			c := f.newClient(client.Options{Confirmation: policy, ManualResend: true})
			f.put(c, "alice/key", "first")
			fork := f.startFork()
			f.change(func() { fork.log.AppendWrite(fork.log.NewWrite("alice", "alice/key", []byte("forged"))) })
			write, err := c.CompareAndSet(client.WithServer(f.ctx, fork.endpoint), "alice/key", 1, []byte("second"))
			expectError(t, err, client.ErrUnknownOutcome)
			expectEqual(t, "state", write.State, client.WritePending)
		})
	}
}

func TestRenumberedWriteIsFoundAfterItHasLeftTheOutbox(t *testing.T) {
	f, options := newFixture(t), client.Options{Store: client.NewMemoryStore(), ManualResend: true}
	c := f.newClient(options)
	writes := f.createPendingWrites(c, "alice/key", "canceled", "kept")
	must(c.CancelWrite(f.ctx, writes[0].OperationID))
	f.put(c, "alice/key", "later")
	f.coverWrites(c)
	expectError(t, c.Close(f.ctx), nil)
	c = f.newClient(options)
	f.waitForWrite(c, writes[1], client.WriteSaved)
	expectEqual(t, "state of the version that the canceled write had", f.getWriteState(c, "alice/key", 1), client.WriteSaved)
	expectError(t, getError(f.newClient(client.Options{}).WaitForWrite(f.ctx, writes[1], client.WriteSaved)), client.ErrUnknownOutcome)
}

func TestStoreFromABackupFailsNoAppliedWrite(t *testing.T) {
	f, store, backup := newFixture(t), client.NewMemoryStore(), client.NewMemoryStore()
	c := f.newClient(client.Options{Store: store, ManualResend: true})
	writes := f.createPendingWrites(c, "alice/key", "first", "second", "third")
	expectError(t, store.Scan("", func(key string, value []byte) error { return backup.Commit([]client.Change{{Key: key, Value: value}}) }), nil)
	c.ResendWrites()
	f.waitForWrite(c, writes[2], client.WriteReceipted)
	f.pruneHistory()
	status, err := f.newClient(client.Options{Store: backup}).WaitForWrite(f.ctx, writes[1], client.WriteReceipted)
	expectError(t, err, client.ErrUnknownOutcome)
	expectEqual(t, "state", status.State, client.WriteSuperseded)
}

func TestEarlierPutNeverMovesAboveALaterDeletion(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	writes := f.createPendingWrites(c, "alice/key", "first", "second")
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		_, _ = answer()
		return nil, protocol.Errorf(protocol.CodeForbidden, "response lost")
	}), f.servers...)
	offlineCtx, cancel := context.WithCancel(f.ctx)
	cancel()
	_, _ = c.CompareAndSet(f.ctx, "alice/key", 0, nil) // It sends the first write, and is not signed.
	expectError(t, getError(c.CancelWrite(offlineCtx, writes[0].OperationID)), client.ErrUnknownOutcome)
	expectEqual(t, "value", string(f.get(c, "alice/key").Value), "first")
	deletion, _ := c.Delete(f.ctx, "alice/key")
	_, _ = c.CancelWrite(offlineCtx, deletion.OperationID)
	wasFound := f.get(c, "alice/key").Found
	f.intercept(nil, f.servers...)
	c.ResendWrites()
	_, _ = c.WaitForWrite(f.ctx, writes[1], client.WriteReceipted)
	expectEqual(t, "the key is found", f.get(c, "alice/key").Found, wasFound)
}

func TestWriteThatIsNotStoredIsNotPending(t *testing.T) {
	f, store := newFixture(t), &failingStore{Store: client.NewMemoryStore()}
	c := f.newClient(client.Options{Store: store, ManualResend: true})
	f.put(c, "alice/first", "value")
	f.createPendingWrites(c, "alice/queued", "value")
	for _, key := range []string{"alice/first", "alice/queued"} {
		store.isFailing.Store(true)
		write, err := c.Delete(f.ctx, key)
		expectError(t, err, errDiskFull)
		expectEqual(t, "state of the deletion of "+key, write.State, "")
		store.isFailing.Store(false)
		expectEqual(t, "version of the next write", f.put(c, key, "next").Version, 2)
	}
}

// unsyncedStore applies each commit, and then fails it while isFailing is set.
type unsyncedStore struct{ failingStore }

func (s *unsyncedStore) Commit(changes []client.Change) error {
	if err := s.Store.Commit(changes); err != nil {
		return err
	}
	return s.failingStore.Commit(nil)
}

func TestWriteThatAFailedCommitHasStoredIsSent(t *testing.T) {
	f, store := newFixture(t), &unsyncedStore{failingStore{Store: client.NewMemoryStore()}}
	c := f.newClient(client.Options{Store: store})
	f.put(c, "alice/key", "value")
	store.isFailing.Store(true)
	write, err := c.Delete(f.ctx, "alice/key")
	expectError(t, err, client.ErrUnknownOutcome)
	store.isFailing.Store(false)
	f.waitForWrite(c, write, client.WriteReceipted)
}

func TestCancellationIsReportedOnlyOnceItIsStored(t *testing.T) {
	f, store := newFixture(t), &failingStore{Store: client.NewMemoryStore()}
	var isReportedFailed atomic.Bool
	c := f.newClient(client.Options{Store: store, ManualResend: true, OnWriteState: func(write client.WriteStatus) { isReportedFailed.Store(write.State == client.WriteFailed) }})
	writes := f.createPendingWrites(c, "alice/key", "first", "second")
	store.isFailing.Store(true)
	status, err := c.CancelWrite(f.ctx, writes[1].OperationID)
	expectEqual(t, "failure is reported", isReportedFailed.Load(), false)
	expectError(t, err, client.ErrUnknownOutcome)
	expectEqual(t, "returned state", status.State, client.WritePending)
	expectEqual(t, "listed state", c.ListWrites()[1].State, client.WritePending)
	store.isFailing.Store(false)
	waitUntil(t, "the failure is reported", isReportedFailed.Load)
}

func TestWaitUnderRequireNeedsAConfirmation(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire, ManualResend: true})
	write := f.createPendingWrites(c, "alice/key", "value")[0]
	f.change(func() { f.withholdsConfirmations = true })
	c.ResendWrites()
	expectError(t, getError(c.WaitForWrite(f.ctx, write, client.WriteReceipted)), client.ErrUnconfirmed)
	f.appendWrite("alice", "alice/key", "later")
	f.change(func() { f.withholdsConfirmations = false })
	expectEqual(t, "confirmed", must(c.WaitForWrite(f.ctx, write, client.WriteReceipted)).Confirmed, true)
}

func TestCancelWriteAsksForTheHolderOfAnOlderVersion(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	var writes []client.WriteStatus
	for _, key := range []string{"alice/retained", "alice/pruned"} {
		writes = append(writes, f.createPendingWrites(c, key, "canceled")...)
		f.appendWrite("alice", key, "first")
		f.appendWrite("alice", key, "second")
	}
	status, err := c.CancelWrite(f.ctx, writes[0].OperationID)
	expectError(t, err, nil)
	expectEqual(t, "state", status.State, client.WriteFailed)
	f.pruneHistory()
	status, err = c.CancelWrite(f.ctx, writes[1].OperationID)
	expectError(t, err, client.ErrUnknownOutcome)
	expectEqual(t, "state without the entry", status.State, client.WriteSuperseded)
}

func TestCreateIfAbsentIsAConflictAfterPruning(t *testing.T) {
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "first")
	f.appendWrite("alice", "alice/key", "second")
	f.pruneHistory()
	c := f.newClient(client.Options{SigningKey: protocoltest.NewKey("owner")})
	expectError(t, getError(c.CompareAndSet(f.ctx, "alice/key", 0, nil)), client.ErrConflict)
}

func TestWaitForWriteRefusesAStatusWithoutAWrite(t *testing.T) {
	f := newFixture(t)
	expectError(t, getError(f.newClient(client.Options{}).WaitForWrite(f.ctx, client.WriteStatus{Key: "alice/key"}, client.WriteSaved)), client.ErrInvalid)
}

func TestAddPublisherReturnsTheRegistrationThatApplied(t *testing.T) {
	f, key := newFixture(t), protocoltest.NewKey("bob").Public()
	options := client.Options{SigningKey: protocoltest.NewKey("owner"), ManualResend: true}
	c := f.newClient(options)
	lost := f.createPendingWrites(c, "_publishers/bob", string(key[:]))[0]
	applied := must(f.newClient(options).AddPublisher(f.ctx, "bob", key))
	c.ResendWrites()
	expectError(t, getError(c.WaitForWrite(f.ctx, lost, client.WriteReceipted)), client.ErrConflict)
	expectEqual(t, "operation ID", must(c.AddPublisher(f.ctx, "bob", key)).OperationID, applied.OperationID)
}

// migrate starts a successor log with the present records after edit has changed them, and returns a new client on it.
func (f *fixture) migrate(c *client.Client, options client.Options, edit func(successor *protocoltest.Log)) *client.Client {
	expectError(f.t, c.Close(f.ctx), nil)
	successor := protocoltest.NewLog()
	f.change(func() { successor.Records, successor.Values = maps.Clone(f.log.Records), f.log.Values })
	edit(successor)
	f.restartWithSuccessor(successor)
	c = f.newClient(options)
	f.get(c, "key")
	return c
}

func TestSuccessorLogKeepsSavedAndConfirmedWrites(t *testing.T) {
	f, options := newFixture(t), client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	saved := f.put(c, "alice/key", "saved")
	f.change(func() { f.commit(false) })
	f.waitForWrite(c, saved, client.WriteSaved)
	var confirmed []client.WriteStatus
	for index := range 3 {
		confirmed = append(confirmed, f.put(c, "alice/key", fmt.Sprint(index)))
	}
	c = f.migrate(c, options, func(*protocoltest.Log) {})
	expectEqual(t, "version", f.put(c, "alice/key", "next").Version, 5)
	f.waitForWrite(c, saved, client.WriteSaved)
	for _, write := range confirmed {
		f.waitForWrite(c, write, client.WriteReceipted)
	}
}

func TestWriteWhoseValueAMigrationDeletedIsNotReceipted(t *testing.T) {
	f, options := newFixture(t), client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	lost := f.put(c, "alice/key", "value")
	c = f.migrate(c, options, func(successor *protocoltest.Log) {
		tombstone := &protocol.Write{Key: lost.Key, Version: lost.Version + 1, Tombstone: true, OperationID: lost.OperationID}
		successor.SignWrite(tombstone, protocoltest.NewKey("owner"))
		successor.Records[lost.Key] = tombstone
	})
	expectError(t, getError(c.WaitForWrite(f.ctx, lost, client.WriteReceipted)), client.ErrUnknownOutcome)
	f.put(c, lost.Key, "value")
	item := f.get(c, lost.Key)
	expectEqual(t, "version and value", fmt.Sprint(item.Version, " ", string(item.Value)), "3 value")
}

func TestWriteThatAMigrationLostIsNotReceipted(t *testing.T) {
	f, options := newFixture(t), client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	lost := f.put(c, "alice/key", "lost")
	c = f.migrate(c, options, func(successor *protocoltest.Log) {
		foreign := &protocol.Write{Key: lost.Key, Version: lost.Version + 1, Tombstone: true}
		successor.SignWrite(foreign, protocoltest.NewKey("owner"))
		successor.Records[lost.Key] = foreign
	})
	status, err := c.WaitForWrite(f.ctx, lost, client.WriteReceipted)
	expectError(t, err, client.ErrUnknownOutcome)
	expectEqual(t, "state", status.State, client.WriteSuperseded)
}

func TestCancellationOnABackupFailsNoAppliedWrite(t *testing.T) {
	f, store, backup := newFixture(t), client.NewMemoryStore(), client.NewMemoryStore()
	c := f.newClient(client.Options{Store: store, ManualResend: true})
	queued := f.createPendingWrites(c, "alice/key", "first", "second")[1]
	expectError(t, store.Scan("", func(key string, value []byte) error { return backup.Commit([]client.Change{{Key: key, Value: value}}) }), nil)
	c.ResendWrites()
	f.waitForWrite(c, queued, client.WriteReceipted)
	status, err := f.newClient(client.Options{Store: backup, ManualResend: true}).CancelWrite(f.ctx, queued.OperationID)
	expectError(t, err, client.ErrConflict)
	expectEqual(t, "state", status.State, client.WriteReceipted)
}

func TestSavedWriteOfAnotherClientIsConfirmed(t *testing.T) {
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "value")
	f.change(func() { f.commit(false) })
	status := must(f.newClient(client.Options{}).GetWriteStatus(f.ctx, "alice/key", 1))
	expectEqual(t, "state and confirmation", fmt.Sprint(status.State, " ", status.Confirmed), "saved true")
}
