package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (f *fixture) waitForWrite(c *client.Client, write client.WriteStatus, state client.WriteState) {
	f.t.Helper()
	status, err := c.WaitForWrite(f.ctx, write, state)
	expectError(f.t, err, nil)
	expectEqual(f.t, "state", status.State, state)
}

func (f *fixture) getWriteState(c *client.Client, key string, version uint64) client.WriteState {
	f.t.Helper()
	status, err := c.GetWriteStatus(f.ctx, key, version)
	expectError(f.t, err, nil)
	return status.State
}

func countKeys(store client.Store, prefix string) (keyCount int) {
	_ = store.Scan(prefix, func(string, []byte) error { keyCount++; return nil })
	return keyCount
}

func TestWriteIsKeptUntilAConsistentEpochCoversIt(t *testing.T) {
	f := newFixture(t)
	states, store := make(chan client.WriteState, 8), client.NewMemoryStore()
	c := f.newClient(client.Options{Store: store, OnWriteState: func(status client.WriteStatus) { states <- status.State }})
	var storedBeforeSend atomic.Int64
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		storedBeforeSend.Store(int64(countKeys(store, "write/") + countKeys(store, "value/")))
		return answer()
	}), f.servers...)
	write, otherClient := f.put(c, "alice/key", "value"), f.newClient(client.Options{})
	expectEqual(t, "records stored before sending", storedBeforeSend.Load(), 2)
	expectEqual(t, "own state", f.getWriteState(c, "alice/key", 1), client.WriteReceipted)
	expectEqual(t, "state in another client", f.getWriteState(otherClient, "alice/key", 1), client.WriteReceipted)
	expectError(t, getError(c.GetWriteStatus(f.ctx, "alice/key", 2)), client.ErrNotFound)

	f.change(func() { f.commit(false) })
	for _, expected := range []client.WriteState{client.WritePending, client.WriteReceipted, client.WriteSaved} {
		expectEqual(t, "reported state", <-states, expected)
	}
	expectEqual(t, "state in another client", f.getWriteState(otherClient, "alice/key", 1), client.WriteSaved)
	expectEqual(t, "stored value count", countKeys(store, "value/"), 1)

	f.change(func() { f.commit(true) })
	waitUntil(t, "the write is forgotten", func() bool { return countKeys(store, "write/")+countKeys(store, "value/") == 0 })
	f.waitForWrite(c, write, client.WriteSaved)
}

func TestReceiptThatACommitmentContradictsIsDropped(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/shared", "value")
	fork := f.startFork()
	lost := must(c.Put(client.WithServer(f.ctx, fork.endpoint), "alice/lost", []byte("value")))
	for range 3 {
		f.appendWrite("alice", "alice/other", "value")
	}
	f.change(func() { f.commit(false) })
	status, err := c.WaitForWrite(f.ctx, lost, client.WriteSaved)
	expectError(t, err, client.ErrDropped)
	expectEqual(t, "state", status.State, client.WriteDropped)
	expectEqual(t, "state before the fork", f.getWriteState(c, "alice/shared", 1), client.WriteSaved)
	expectError(t, c.CheckViolation(), client.ErrViolation)
}

func TestEntryOnBothBranchesIsSaved(t *testing.T) {
	f := newFixture(t)
	write := f.put(f.newClient(client.Options{}), "alice/key", "value")
	f.change(func() { f.commit(false) })
	write.Receipt.Head.Root[0]++
	status, err := f.network.WaitUntilSaved(f.ctx, write)
	expectError(t, err, nil)
	expectEqual(t, "state", status.State, client.WriteSaved)
}

func TestSavedNeedsOnlyOneHonestAggregator(t *testing.T) {
	f := newFixture(t)
	var oldRecord protocol.RecordProof
	f.change(func() { oldRecord = *f.proveRecord(0) })
	f.intercept(stallCall, f.aggregators[0])
	f.intercept(editResponse(protocol.RouteProgress, func(r *protocol.ProgressResponse) { r.Record = oldRecord }), f.aggregators[1])
	f.intercept(editResponse(protocol.RouteProof, func(r *protocol.ProofResponse) { r.Proof.Hashes[0][0]++ }), f.aggregators[2])
	c := f.newClient(client.Options{})
	write := f.put(c, "alice/key", "value")
	f.appendWrite("alice", "alice/other", "value")
	f.change(func() { f.commit(false) })
	f.waitForWrite(c, write, client.WriteSaved)
}

func TestUnknownOutcomeIsResolvedAfterARestart(t *testing.T) {
	t.Parallel()
	loseResponse := func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		_, _ = answer()
		return nil, protocol.Errorf(protocol.CodeUnavailable, "response lost")
	}
	for name, test := range map[string]struct {
		intercept     interceptor
		meanwhile     func(*fixture)
		expectedState client.WriteState
		expectedValue string
	}{
		"request lost":  {failWith(protocol.CodeUnavailable), func(*fixture) {}, client.WriteReceipted, "mine"},
		"response lost": {loseResponse, func(*fixture) {}, client.WriteReceipted, "mine"},
		"false refusal": {failWith(protocol.CodeForbidden), func(*fixture) {}, client.WriteReceipted, "mine"},
		"version taken": {failWith(protocol.CodeUnavailable), func(f *fixture) { f.appendWrite("alice", "alice/key", "other") }, client.WriteFailed, "other"},
		"publisher revoked": {failWith(protocol.CodeUnavailable), func(f *fixture) {
			must(f.newClient(client.Options{SigningKey: protocoltest.NewKey("owner")}).RevokePublisher(client.WithServer(f.ctx, f.aggregators[0].endpoint), "alice"))
		}, client.WriteFailed, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f, directory := newFixture(t), t.TempDir()
			store := must(client.OpenDirectoryStore(f.ctx, directory))
			f.intercept(onRoute(protocol.RouteWrite, test.intercept), f.servers...)
			c := f.newClient(client.Options{Store: store})
			f.get(c, "alice/key")
			write, err := c.Put(f.withTimeout(), "alice/key", []byte("mine"))
			expectError(t, err, client.ErrUnknownOutcome)
			expectEqual(t, "state", f.getWriteState(c, "alice/key", write.Version), client.WritePending)

			f.restartProcess()
			expectError(t, store.Close(), nil)
			test.meanwhile(f)
			f.intercept(nil, f.servers...)
			store = must(client.OpenDirectoryStore(f.ctx, directory))
			defer store.Close()
			c = f.newClient(client.Options{Store: store})
			defer c.Close(f.ctx)
			status, _ := c.WaitForWrite(f.ctx, write, client.WriteReceipted)
			expectEqual(t, "state", status.State, test.expectedState)
			item := f.get(c, "alice/key")
			expectEqual(t, "value", string(item.Value), test.expectedValue)
			expectEqual(t, "applied twice", item.Version > 1, false)
		})
	}
}

func TestPutRetriesAfterAConflictAndCompareAndSetDoesNot(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	readCount := f.countReads()
	f.put(c, "alice/key", "second")
	expectEqual(t, "read count with a known version", f.countReads(), readCount)

	f.appendWrite("alice", "alice/key", "third")
	expectEqual(t, "version", f.put(c, "alice/key", "fourth").Version, 4)
	f.appendWrite("alice", "alice/key", "fifth")
	for _, expectedVersion := range []uint64{4, 0, 3, 6} {
		expectError(t, getError(c.CompareAndSet(f.ctx, "alice/key", expectedVersion, nil)), client.ErrConflict)
	}
	expectError(t, getError(c.CompareAndSet(f.ctx, "alice/key", 5, nil)), nil)
	expectEqual(t, "outbox length", len(c.ListWrites()), 4)
}

func TestConcurrentPutsGetDistinctVersions(t *testing.T) {
	const putCount = 120
	f := newFixture(t)
	clients := []*client.Client{f.newClient(client.Options{}), f.newClient(client.Options{Store: client.NewMemoryStore()})}
	versions := make([]uint64, putCount)
	var writers sync.WaitGroup
	for index := range versions {
		writers.Go(func() {
			status, err := clients[index%2].Put(f.ctx, "alice/hot", fmt.Append(nil, index))
			if versions[index] = status.Version; err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	expectEqual(t, "value", string(f.get(clients[0], "alice/hot").Value), fmt.Sprint(slices.Index(versions, putCount)))
	slices.Sort(versions)
	expectEqual(t, "distinct version count", len(slices.Compact(versions)), putCount)
}

func TestWriteBatchKeepsOrderAndFailsIndependently(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	mutations := []client.Mutation{
		{Key: "alice/chain", Conditional: true}, {Key: "alice/chain", Conditional: true, ExpectedVersion: 1},
		{Key: "bad\nkey"}, {Key: "bob/key"}, {Key: "alice/twice", Value: []byte("first")}, {Key: "alice/twice", Value: []byte("last")},
	}
	for index := range protocol.MaxRequestWrites + 2 {
		mutations = append(mutations, client.Mutation{Key: fmt.Sprint("alice/", index)})
	}
	expectedErrors := map[int]error{2: client.ErrInvalid, 3: client.ErrUnauthorized}
	for index, result := range c.WriteBatch(f.ctx, mutations) {
		expectError(t, result.Err, expectedErrors[index])
	}
	expectEqual(t, "value", string(f.get(c, "alice/twice").Value), "last")
	expectEqual(t, "version", f.get(c, "alice/chain").Version, 2)
	expectEqual(t, "outbox length", len(c.ListWrites()), len(mutations)-2)
}

func TestDefiniteErrorLeavesNothingBehind(t *testing.T) {
	f := newFixture(t)
	for name, test := range map[string]struct {
		options  client.Options
		key      string
		size     int
		expected error
	}{
		"bad key":          {key: "alice/\x00", expected: client.ErrInvalid},
		"too large":        {key: "alice/key", size: protocol.MaxValueBytes + 1, expected: client.ErrInvalid},
		"owner's key":      {key: "root", expected: client.ErrUnauthorized},
		"other prefix":     {options: client.Options{Publisher: "alice"}, key: "bob/key", expected: client.ErrUnauthorized},
		"unregistered key": {options: client.Options{SigningKey: protocoltest.NewKey("mallory")}, key: "alice/key", expected: client.ErrUnauthorized},
		"full outbox":      {options: client.Options{MaxOutboxBytes: 1000}, key: "alice/key", size: 1000, expected: client.ErrOutboxFull},
	} {
		test.options.Store = client.NewMemoryStore()
		_, err := f.newClient(test.options).Put(f.ctx, test.key, make([]byte, test.size))
		expectError(t, err, test.expected)
		expectEqual(t, name+": stored writes", countKeys(test.options.Store, "write/"), 0)
	}
	expectEqual(t, "write requests", f.countCalls(protocol.RouteWrite, f.servers...), 0)
}

// failingStore fails commits while isFailing is set.
type failingStore struct {
	client.Store
	isFailing atomic.Bool
}

var errDiskFull = errors.New("disk is full")

func (s *failingStore) Commit(changes []client.Change) error {
	if s.isFailing.Load() {
		return errDiskFull
	}
	return s.Store.Commit(changes)
}

func TestNothingIsSentOrReturnedUnlessItIsDurable(t *testing.T) {
	f := newFixture(t)
	store := &failingStore{Store: client.NewMemoryStore()}
	c := f.newClient(client.Options{Store: store})
	f.put(c, "alice/key", "first")
	store.isFailing.Store(true)
	expectError(t, getError(c.Put(f.ctx, "alice/key", []byte("second"))), errDiskFull)
	expectError(t, getError(c.Get(f.ctx, "alice/key")), errDiskFull)
	store.isFailing.Store(false)
	expectEqual(t, "value", string(f.get(c, "alice/key").Value), "first")
	expectEqual(t, "stored writes", countKeys(store, "write/"), 1)
}

func TestPublisherLifecycle(t *testing.T) {
	f := newFixture(t)
	first, second := protocoltest.NewKey("first"), protocoltest.NewKey("second")
	owner, bob := f.newClient(client.Options{SigningKey: protocoltest.NewKey("owner")}), f.newClient(client.Options{SigningKey: first})
	expectError(t, getError(bob.AddPublisher(f.ctx, "bob", first.Public())), client.ErrUnauthorized)
	expectError(t, getError(owner.AddPublisher(f.ctx, "a/b", first.Public())), client.ErrInvalid)
	expectError(t, getError(owner.AddPublisher(f.ctx, "bob", protocol.PublicKey{})), client.ErrInvalid)
	expectError(t, getError(owner.RotatePublisher(f.ctx, "bob", first.Public())), client.ErrNotFound)
	for range 2 {
		expectEqual(t, "registration version", must(owner.AddPublisher(f.ctx, "bob", first.Public())).Version, 1)
	}
	expectError(t, getError(owner.AddPublisher(f.ctx, "bob", second.Public())), client.ErrConflict)
	f.put(bob, "bob/key", "first")

	must(owner.RevokePublisher(f.ctx, "bob"))
	must(owner.AddPublisher(f.ctx, "bob", first.Public()))
	expectEqual(t, "version under the new registration", f.put(bob, "bob/key", "second").Version, 2)

	must(owner.RotatePublisher(f.ctx, "bob", second.Public()))
	expectError(t, getError(bob.Put(f.ctx, "bob/key", nil)), client.ErrUnauthorized)
	expectEqual(t, "outbox length", len(bob.ListWrites()), 2)
}

func TestWriteDoesNotWaitForTheNotificationsOfLaterWrites(t *testing.T) {
	f := newFixture(t)
	var c *client.Client
	var receiptedKeys []string
	closing := make(chan struct{})
	c = f.newClient(client.Options{OnWriteState: func(status client.WriteStatus) {
		if status.State != client.WriteReceipted {
			return
		}
		if status.Key == "alice/first" { // Another write completes during this notification.
			if _, err := c.Put(f.ctx, "alice/second", nil); err != nil {
				t.Error(err)
			}
		} else {
			select {
			case <-closing:
			case <-time.After(client.DefaultTimeout):
				t.Error("the first Put did not return during the notification of the second")
			}
		}
		receiptedKeys = append(receiptedKeys, status.Key)
	}})
	f.put(c, "alice/first", "value")
	close(closing)
	expectError(t, c.Close(f.ctx), nil)
	expectEqual(t, "keys reported before Close returned", fmt.Sprint(receiptedKeys), "[alice/first alice/second]")
}
