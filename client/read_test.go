package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestGetReturnsEachKindOfRecord(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/present", "value")
	f.put(c, "alice/empty", "")
	f.put(c, "alice/deleted", "value")
	expectError(t, getError(c.Delete(f.ctx, "alice/deleted")), nil)

	items, err := c.GetMany(f.ctx, []client.Query{
		{Key: "alice/present"}, {Key: "alice/present", KnownVersion: 1}, {Key: "alice/empty"}, {Key: "alice/deleted", KnownVersion: 1}, {Key: "absent"},
	})
	expectError(t, err, nil)
	for index, expected := range []string{`true 1 false "value"`, `true 1 true ""`, `true 1 false ""`, `false 2 false ""`, `false 0 false ""`} {
		item := items[index]
		expectEqual(t, item.Key, fmt.Sprintf("%t %d %t %q", item.Found, item.Version, item.Unchanged, item.Value), expected)
		expectEqual(t, "operation number", item.Operation, uint64(5+index))
	}
	expectError(t, getError(c.Get(f.ctx, "")), client.ErrInvalid)
	expectError(t, getError(c.GetMany(f.ctx, make([]client.Query, 65))), client.ErrInvalid)
}

func TestRejectedResponseIsCountedAndItsCheckpointAttested(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*protocol.ReadResponse){
		"forged value":   func(r *protocol.ReadResponse) { r.Results[0].Value = []byte("forged") },
		"hidden record":  func(r *protocol.ReadResponse) { r.Results[0] = protocol.ReadResult{} },
		"other request":  func(r *protocol.ReadResponse) { r.Path.Siblings[0][0]++ },
		"missing result": func(r *protocol.ReadResponse) { r.Results = nil },
		"undecodable":    func(r *protocol.ReadResponse) { r.Path.Directions = 1 << 40 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.appendWrite("alice", "alice/key", "value")
			f.intercept(editResponse(protocol.RouteRead, edit), f.servers...)
			c := f.newClient(client.Options{})
			item, err := c.Get(f.ctx, "alice/key")
			expectError(t, err, client.ErrRejected)
			expectEqual(t, "value", string(item.Value), "")
			result := f.attest(c)
			expectEqual(t, "counts", [2]uint64{result.OperationCount, result.RejectedCount}, [2]uint64{0, 1})
			expectEqual(t, "view", f.listAttestations(f.aggregators...)[0].Views[0], f.log.Checkpoint())
		})
	}
}

func TestUnsignedCheckpointDoesNotBecomeAView(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	head := f.get(c, "key").Head
	f.intercept(editResponse(protocol.RouteRead, func(r *protocol.ReadResponse) { r.Checkpoint.Signature[0]++ }), f.servers...)
	expectError(t, getError(c.Get(f.ctx, "key")), client.ErrRejected)
	f.attest(c)
	views := f.listAttestations(f.aggregators...)[0].Views
	expectEqual(t, "view count", len(views), 1)
	expectEqual(t, "view", views[0].TreeHead, head)
}

// go-tuf (CVE-2022-29173) accepted older metadata from a repository after a restart.
func TestGoTUFRestartedClientRejectsOlderData(t *testing.T) {
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "old")
	options := client.Options{Store: client.NewMemoryStore()}
	c, fork := f.newClient(options), f.startFork()
	f.appendWrite("alice", "alice/key", "current")
	expectEqual(t, "value", string(f.get(c, "alice/key").Value), "current")
	f.attest(c)

	f.restartProcess()
	c = f.newClient(options)
	// The copy of the log is smaller than the client's view at first, and grows beyond it.
	for range 8 {
		item, err := c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key")
		if len(item.Value) > 0 || !errors.Is(err, client.ErrRejected) && !errors.Is(err, client.ErrViolation) {
			t.Fatalf("value is %q and error is %v; expected a rejection", item.Value, err)
		}
	}
}

func TestProvenConflictFailsClosedAcrossRestarts(t *testing.T) {
	t.Parallel()
	for _, continues := range []bool{false, true} {
		t.Run(fmt.Sprint("ContinueAfterViolation=", continues), func(t *testing.T) {
			f := newFixture(t)
			options := client.Options{Store: client.NewMemoryStore(), ContinueAfterViolation: continues}
			c, fork := f.newClient(options), f.startFork()
			f.appendWrite("alice", "alice/key", "current")
			stale, err := c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key")
			expectError(t, err, nil)
			// The first proof omits the prefix; the second is complete and shows the conflict.
			expectError(t, getError(c.Get(f.ctx, "alice/key")), client.ErrRejected)
			expectError(t, getError(c.Get(f.ctx, "alice/key")), client.ErrRejected)

			f.restartProcess()
			c = f.newClient(options)
			if continues {
				expectEqual(t, "value", string(f.get(c, "alice/key").Value), "current")
			} else {
				expectError(t, getError(c.Get(f.ctx, "alice/key")), client.ErrViolation)
			}
			f.attest(c)
			expectEqual(t, "attested fork view", f.listAttestations(f.aggregators...)[0].Views[0].TreeHead, stale.Head)
		})
	}
}

func TestConvictionFailsClosed(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.get(c, "key")
	f.change(func() { f.publishProgress(func(progress *protocol.Progress) { progress.Convicted = true }) })
	expectError(t, getError(f.network.GetProgress(f.ctx)), nil)
	expectError(t, getError(c.Get(f.ctx, "key")), client.ErrViolation)
	expectError(t, getError(c.Put(f.ctx, "alice/key", nil)), client.ErrViolation)
	f.get(f.newClient(client.Options{ContinueAfterViolation: true}), "key")
	f.attest(c)
}

func TestUnprovenConvictionIsIgnored(t *testing.T) {
	f := newFixture(t)
	other := protocoltest.NewGenesis(2)
	forged := protocoltest.ProveRecords(other, protocol.Record{Log: f.log.ID, Progress: &protocol.Progress{Convicted: true}})[0]
	f.intercept(editResponse(protocol.RouteProgress, func(r *protocol.ProgressResponse) { r.Record = *forged }), f.aggregators...)
	progress, err := f.network.GetProgress(f.ctx)
	expectError(t, err, nil)
	expectEqual(t, "convicted", progress.Convicted, false)
}

// readConcurrently makes readCount reads. No response leaves until every request has arrived, so no view links another.
func (f *fixture) readConcurrently(c *client.Client, readCount int) {
	var arrived, readers sync.WaitGroup
	arrived.Add(readCount)
	for range readCount {
		server := f.startNodes("replica", make([]protocol.Endpoint, 1))[0]
		noteArrival := sync.OnceFunc(arrived.Done)
		f.intercept(func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
			noteArrival()
			arrived.Wait()
			return answer()
		}, server)
		readers.Go(func() {
			if _, err := c.Get(client.WithServer(f.ctx, server.endpoint), "key"); err != nil {
				f.t.Error(err)
			}
		})
	}
	readers.Wait()
}

func TestConcurrentViewsAreAllAttestedWithoutAProofThenLinked(t *testing.T) {
	const readCount = 2*protocol.MaxViews + 3
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.intercept(onRoute(protocol.RouteProof, stallCall), slices.Concat(f.aggregators, f.servers)...)
	f.readConcurrently(c, readCount)
	views := c.GetViews()
	expectEqual(t, "view count", len(views), readCount)

	results, err := c.Attest(f.ctx)
	expectError(t, err, nil)
	expectEqual(t, "attestation count", len(results), 3)
	expectEqual(t, "operation count", results[0].OperationCount+results[1].OperationCount+results[2].OperationCount, readCount)
	for _, attestation := range f.listAttestations(f.aggregators...) {
		views = slices.DeleteFunc(views, func(view protocol.Checkpoint) bool { return slices.Contains(attestation.Views, view) })
	}
	expectEqual(t, "unattested view count", len(views), 0)

	for range 3 {
		f.get(c, "key")
	}
	expectEqual(t, "view count", len(c.GetViews()), 1)
}

func TestReadFailsOverAndOtherwiseStaysOnOneReplica(t *testing.T) {
	t.Parallel()
	for name, breakNode := range map[string]func(*fixture, *mockNode){
		"killed":     func(_ *fixture, node *mockNode) { node.server.Close() },
		"paused":     func(f *fixture, node *mockNode) { f.intercept(stallCall, node) },
		"recovering": func(f *fixture, node *mockNode) { f.intercept(failWith(protocol.CodeUnavailable), node) },
		"overloaded": func(f *fixture, node *mockNode) { f.intercept(failWith(protocol.CodeOverloaded), node) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			c := f.newClient(client.Options{})
			for range 10 {
				f.get(c, "key")
			}
			home := slices.MaxFunc(f.servers, func(a, b *mockNode) int {
				return f.countCalls(protocol.RouteRead, a) - f.countCalls(protocol.RouteRead, b)
			})
			if callCount := f.countCalls(protocol.RouteRead, home); callCount < 7 {
				t.Fatalf("the busiest replica got %d of 10 reads", callCount)
			}
			breakNode(f, home)
			f.get(c, "key")
			f.put(c, "alice/key", "value")
		})
	}
}

func TestTimeoutNamesTheLastError(t *testing.T) {
	f := newFixture(t)
	f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
	_, err := f.newClient(client.Options{}).Get(f.withTimeout(), "key")
	expectError(t, err, client.ErrUnavailable)
	expectError(t, err, context.DeadlineExceeded)
	expectEqual(t, "last error is named", strings.Contains(err.Error(), "injected failure"), true)
}
