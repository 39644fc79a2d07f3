package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// No message revokes a signature, so this holds only after CancelWrite or a later write of the key.
func TestWithdrawnWriteNeverApplies(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.intercept(onRoute(protocol.RouteWrite, failWith(protocol.CodeTooLarge)), f.servers...)
	status, putErr := c.Put(f.ctx, "alice/key", []byte("value"))
	expectError(t, putErr, client.ErrWithdrawn)
	f.change(func() { // Signatures are deterministic, so this is the write that the server received.
		kept := f.log.NewWrite("alice", "alice/key", []byte("value"))
		kept.OperationID, kept.Version = status.OperationID, status.Version
		f.log.SignWrite(kept, protocoltest.NewKey("alice"))
		applyWrites(f.log, &protocol.WriteRequest{Writes: []protocol.WriteWithValue{{Write: *kept, Value: []byte("value")}}})
	})
	var err error
	if f.get(c, "alice/key").Found {
		err = errors.New("the server has applied the withdrawn write")
	}
	testutil.ExpectFailure(t, err)
}

func TestPutWithACachedVersionAppliesAfterPruning(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	f.appendWrite("alice", "alice/key", "second")
	f.appendWrite("alice", "alice/key", "third")
	f.pruneHistory()
	time.Sleep(outbox.DefaultLimits().MaxSentVersionAge) // A real node prunes only after a final verdict.
	expectEqual(t, "version", f.put(c, "alice/key", "fourth").Version, 4)
}

// See journal/bug-cached-version-drops-write.md.
func TestPutWithARecentVersionAppliesAfterPruning(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	// The entries are pruned after the put has chosen its version, however slow the test runs.
	pruneVersion := sync.OnceFunc(func() {
		f.appendWrite("alice", "alice/key", "second")
		f.appendWrite("alice", "alice/key", "third")
		f.pruneHistory()
	})
	f.intercept(onRoute(protocol.RouteWrite, func(context.Context, string, func() ([]byte, error)) ([]byte, error) {
		pruneVersion()
		return nil, protocol.Errorf(protocol.CodeUnavailable, "injected failure")
	}), f.servers...)
	status, err := c.Put(f.ctx, "alice/key", []byte("fourth"))
	if err != nil {
		expectEqual(t, "state", status.State, client.WriteSuperseded)
	}
	testutil.ExpectFailure(t, err)
}

// The same store and responses occur if the queued write never applied, which is why TestRestartSupersedesOnlyPrunedWrites fails.
func TestBackupFailsNoWriteThatAppliedWithAPrunedVersion(t *testing.T) {
	f := newFixture(t)
	store, backup := client.NewMemoryStore(), client.NewMemoryStore()
	original := f.newClient(client.Options{Store: store, ManualResend: true})
	writes := f.createPendingWrites(original, "alice/key", "canceled", "queued")
	expectError(t, store.Scan("", func(key string, value []byte) error { return backup.Commit([]client.Change{{Key: key, Value: value}}) }), nil)
	expectError(t, getError(original.CancelWrite(f.ctx, writes[0].OperationID)), nil)
	original.ResendWritesAndWait(f.ctx, time.Minute)
	applied := f.get(original, "alice/key")
	expectEqual(t, "value", string(applied.Value), "queued")
	expectEqual(t, "version", applied.Version, 1)
	f.pruneHistory()
	f.appendWrite("alice", "alice/key", "later")

	restored := f.newClient(client.Options{Store: backup})
	status, _ := restored.WaitForWrite(f.ctx, writes[1], client.WriteReceipted)
	expectEqual(t, "state", status.State, client.WriteSuperseded)
}

func TestUnconfirmedConflictFailsNoWriteWithContinueAfterViolation(t *testing.T) {
	f := newFixture(t)
	checkUnconfirmedConflict(f)
}

func TestUnconfirmedConflictFailsNoWriteOnAConvictedLog(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.state.Logs[0].Progress.Convicted, f.commitsAtOnce = true, true })
	checkUnconfirmedConflict(f)
}

func checkUnconfirmedConflict(f *fixture) {
	c := f.newClient(client.Options{Confirmation: client.ConfirmationWait, ContinueAfterViolation: true, ManualResend: true})
	f.put(c, "alice/key", "first")
	fork := f.startFork()
	f.change(func() { fork.log.AppendWrite(fork.log.NewWrite("alice", "alice/key", []byte("forged"))) })
	for range 4 { // The saved head then contradicts the fork.
		f.appendWrite("alice", "alice/other", "value")
	}
	write, err := c.CompareAndSet(client.WithServer(f.ctx, fork.endpoint), "alice/key", 1, []byte("second"))
	expectError(f.t, err, client.ErrUnknownOutcome)
	expectEqual(f.t, "state", write.State, client.WritePending)
}

func TestSavedConflictBlocksNoKeyOnAConvictedLog(t *testing.T) {
	f := newFixture(t)
	f.change(func() {
		f.state.Logs[0].Progress.Convicted, f.commitsAtOnce, f.withholdsConfirmations = true, true, true
	})
	c := f.newClient(client.Options{ContinueAfterViolation: true, ManualResend: true})
	f.put(c, "alice/key", "first")
	f.appendWrite("alice", "alice/key", "concurrent")
	expectEqual(t, "version", f.put(c, "alice/key", "second").Version, 3)
}

// The conflict is saved, but no member of a convicted log confirms it.
func TestWriteThatLosesItsVersionOnAConvictedLogIsDecidedUnderRequire(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire, ContinueAfterViolation: true, ManualResend: true})
	write := f.createPendingWrites(c, "alice/key", "pending")[0]
	f.appendWrite("alice", "alice/key", "concurrent")
	f.change(func() {
		f.withholdsConfirmations, f.commitsAtOnce = true, true
		f.publishProgress(func(progress *protocol.Progress) {
			progress.Saved, progress.Convicted = f.log.Checkpoint().TreeHead, true
		})
	})
	must(f.network.GetProgress(f.ctx))
	c.ResendWrites()
	status, _ := c.WaitForWrite(f.ctx, write, client.WriteReceipted)
	expectEqual(t, "state", status.State, client.WriteFailed)
}

// A server reserves a contended key for 4 s, in which a distant client has no time for an inspection.
func TestContendedDeletionUnderBackgroundHasOneInspection(t *testing.T) {
	f := newFixture(t)
	log := f.startFormat2Log()
	c := f.newClient(client.Options{Confirmation: client.ConfirmationBackground, ManualResend: true})
	f.put(c, "alice/key", "first")
	var attemptCount atomic.Int64
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		if attemptCount.Add(1) <= 5 {
			f.change(func() { log.AppendWrite(log.NewWrite("owner", "alice/key", []byte("concurrent"))) })
		}
		return answer()
	}), f.nodes...)
	var earlierReadCount int
	f.change(func() { earlierReadCount = len(f.readNonces) })
	must(c.Delete(f.ctx, "alice/key"))
	f.change(func() { expectEqual(t, "read count", len(f.readNonces)-earlierReadCount, 1) })
}

// A server reserves a contended key for an operation ID, so every attempt must have the same one.
func TestDeletionKeepsItsOperationIDThroughConflicts(t *testing.T) {
	const conflictCount = 20
	f := newFixture(t)
	var operationIDs sync.Map
	c := f.newClient(client.Options{ManualResend: true, OnWriteState: func(write client.WriteStatus) { operationIDs.Store(write.OperationID, true) }})
	var attemptCount atomic.Int64
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		if attemptCount.Add(1) <= conflictCount {
			f.appendWrite("alice", "alice/key", "concurrent")
		}
		return answer()
	}), f.servers...)
	deletion, err := c.Delete(f.ctx, "alice/key")
	expectError(t, err, nil)
	for id := range operationIDs.Range {
		expectEqual(t, "an attempt has the operation ID of the deletion", id == deletion.OperationID, true)
	}
}

func TestBackupFromDuringACallFailsNoAppliedWrite(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ concurrentCount, laterCount int }{{1, 0}, {3, 30}, {30, 1}} {
		t.Run(fmt.Sprint(test.concurrentCount, "+", test.laterCount), func(t *testing.T) {
			write, err := restoreBackupOfRetriedPut(t, test.concurrentCount, test.laterCount)
			expectError(t, err, nil)
			expectEqual(t, "state", write.State, client.WriteReceipted)
		})
	}
}

func restoreBackupOfRetriedPut(t *testing.T, concurrentCount, laterCount int) (client.WriteStatus, error) {
	f := newFixture(t)
	backup, applied := f.createBackupOfRetriedPut(concurrentCount, laterCount)
	return f.newClient(client.Options{Store: backup}).WaitForWrite(f.ctx, applied, client.WriteReceipted)
}

func TestCancellationDuringTheResendOfABackupFailsNoAppliedWrite(t *testing.T) {
	f := newFixture(t)
	backup, applied := f.createBackupOfRetriedPut(1, 1)
	c := f.newClient(client.Options{Store: backup, ManualResend: true})
	canceledCtx, cancel := context.WithCancel(f.ctx)
	cancel()
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		_, _ = c.CancelWrite(canceledCtx, applied.OperationID) // It only withdraws the write.
		return answer()
	}), f.servers...)
	c.ResendWritesAndWait(f.ctx, time.Minute)
	status, err := c.CancelWrite(f.ctx, applied.OperationID)
	expectError(t, err, client.ErrConflict)
	expectEqual(t, "version", status.Version, applied.Version)
}

func (f *fixture) createBackupOfRetriedPut(concurrentCount, laterCount int) (client.Store, client.WriteStatus) {
	store, backup := client.NewMemoryStore(), client.NewMemoryStore()
	c := f.newClient(client.Options{Store: store, ManualResend: true})
	f.put(c, "alice/key", "first")
	for range concurrentCount {
		f.appendWrite("alice", "alice/key", "concurrent")
	}
	copyStore := sync.OnceValue(func() error {
		return store.Scan("", func(key string, value []byte) error { return backup.Commit([]client.Change{{Key: key, Value: value}}) })
	})
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		_ = copyStore()
		return answer()
	}), f.servers...)
	applied := f.put(c, "alice/key", "retried")
	expectError(f.t, copyStore(), nil)
	for range laterCount {
		f.appendWrite("alice", "alice/key", "later")
	}
	return backup, applied
}
