package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

func TestAttestationIsSmallAndKeepsReceiptsPrivate(t *testing.T) {
	f := newFixture(t)
	var reported []client.AttestationResult
	c := f.newClient(client.Options{OnAttestation: func(result client.AttestationResult) { reported = append(reported, result) }})
	for range 20 {
		f.get(c, "key")
	}
	result := f.attest(c)
	expectEqual(t, "operations", [2]uint64{result.FirstOperation, result.OperationCount}, [2]uint64{1, 20})
	expectEqual(t, "acknowledgment count", len(result.Acknowledgments), 3)
	expectEqual(t, "under 400 bytes", result.ByteCount < 400, true)
	expectEqual(t, "uploads for confirmed views", f.countCalls(protocol.RouteReceipts, f.aggregators...), 0)
	expectEqual(t, "attestations without an operation", len(must(c.Attest(f.ctx))), 0)
	f.get(c, "key")
	expectError(t, c.Close(f.ctx), nil)
	expectEqual(t, "callback count", len(reported), 2)
	expectEqual(t, "first operation", reported[1].FirstOperation, 21)
	expectError(t, getError(c.Get(f.ctx, "key")), client.ErrClosed)
}

// Such acknowledgments complete a delivery on the calling goroutine, once its connections are open.
func TestAcknowledgmentsThatRequestNoReceiptsCoverTheAttestation(t *testing.T) {
	f := newFixture(t)
	f.intercept(editResponse(protocol.RouteAttest, func(a *protocol.Acknowledgment) { a.RequestsReceipts = false }), f.aggregators...)
	f.change(func() { f.aggregators[0].epoch, f.aggregators[1].epoch = 1, 1 })
	for range 8 {
		c := f.newClient(client.Options{})
		f.get(c, "key")
		result := f.attest(c)
		expectEqual(t, "covering epoch", result.Epoch, 1)
		expectEqual(t, "acknowledgment count", len(result.Acknowledgments), 3)
	}
}

func TestOneFaultyAggregatorChangesNothing(t *testing.T) {
	t.Parallel()
	for name, breakNode := range map[string]func(*fixture, *mockNode){
		"paused":        func(f *fixture, node *mockNode) { f.intercept(stallCall, node) },
		"refusing":      func(f *fixture, node *mockNode) { f.intercept(failWith(protocol.CodeInvalid), node) },
		"distant epoch": func(f *fixture, node *mockNode) { f.change(func() { node.epoch = 50 }) },
		"next epoch":    func(f *fixture, node *mockNode) { f.change(func() { node.epoch = 1 }) },
		"false conflict": func(f *fixture, node *mockNode) {
			f.change(func() {
				node.log = f.log.Fork()
				for range 20 {
					node.log.AppendTick(protocol.Hash{1})
				}
			})
		},
		"unsigned epoch": func(f *fixture, node *mockNode) {
			f.intercept(editResponse(protocol.RouteAttest, func(a *protocol.Acknowledgment) { a.Epoch++ }), node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			breakNode(f, f.aggregators[0])
			for range 8 { // each client prefers other aggregators
				c := f.newClient(client.Options{})
				f.get(c, "key")
				result := f.attest(c)
				expectEqual(t, "covering epoch", result.Epoch, 0)
				expectEqual(t, "acknowledgment count", len(result.Acknowledgments), 3)
				expectError(t, c.CheckViolation(), nil)
			}
		})
	}
}

func TestCoveringEpochIsTheMaximum(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.aggregators[0].epoch, f.aggregators[1].epoch = 1, 1 })
	c := f.newClient(client.Options{})
	f.get(c, "key")
	expectEqual(t, "covering epoch", f.attest(c).Epoch, 1)
}

func TestVictimUploadsReceiptsAfterARestartAndFailsClosed(t *testing.T) {
	t.Parallel()
	for maxReceipts, expectedUploads := range map[int]int{0: 3, 2: 2, -1: 0} {
		t.Run(fmt.Sprint("MaxReceipts=", maxReceipts), func(t *testing.T) {
			f := newFixture(t)
			options, fork := client.Options{Store: client.NewMemoryStore(), MaxReceipts: maxReceipts}, f.startFork()
			f.appendWrite("alice", "alice/key", "current")
			f.appendWrite("alice", "alice/key", "newer")
			c := f.newClient(options)
			for range 3 {
				must(c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key"))
			}
			f.restartProcess()
			c = f.newClient(options)
			result := f.attest(c)
			expectEqual(t, "operation count", result.OperationCount, 3)
			expectError(t, getError(c.Get(f.ctx, "alice/key")), client.ErrViolation)
			f.change(func() {
				index := slices.IndexFunc(f.aggregators, func(n *mockNode) bool { return n.endpoint.PublicKey == result.Acknowledgments[0].Aggregator })
				expectEqual(t, "uploaded receipts", len(f.aggregators[index].uploads), expectedUploads)
				for _, observation := range f.aggregators[index].uploads {
					expectError(t, getError(f.log.VerifyObservation(&observation)), nil)
				}
			})
		})
	}
}

func TestAttestationStaysInTheOutboxUntilItIsCovered(t *testing.T) {
	t.Parallel()
	for name, cover := range map[string]func(*fixture, protocol.Hash){
		"by aggregators": func(f *fixture, _ protocol.Hash) { f.intercept(nil, f.aggregators...) },
		"by the ledger": func(f *fixture, hash protocol.Hash) {
			f.change(func() { f.state.Logs[0].DirectReceipts = []contract.DirectReceipt{{AttestationHash: hash}} })
		},
		"by a consistent epoch": func(f *fixture, _ protocol.Hash) { f.change(func() { f.commit(true) }) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			options := client.Options{Store: client.NewMemoryStore()}
			c := f.newClient(options)
			f.get(c, "key")
			f.intercept(failWith(protocol.CodeForbidden), f.aggregators[:2]...)
			f.intercept(onRoute(protocol.RouteSubmit, failWith(protocol.CodeOverloaded)), f.validators...)
			expectNotCovered(t, c.Close(f.ctx), true)

			f.intercept(nil, f.validators...)
			c = f.newClient(options)
			var posted client.AttestationResult
			for range 2 {
				results, err := c.Attest(f.ctx)
				expectNotCovered(t, err, true)
				posted = results[0]
				expectEqual(t, "direct and covered", [2]bool{posted.Direct, posted.Covered}, [2]bool{true, false})
			}
			f.change(func() { expectEqual(t, "posted attestation", f.direct[0].Hash(), posted.Hash) })

			cover(f, posted.Hash)
			f.restartProcess()
			expectEqual(t, "covered", f.attest(f.newClient(options)).Covered, true)
			expectEqual(t, "stored attestations", countKeys(options.Store, "attestation/"), 0)
		})
	}
}

func TestFullOutboxNeverDropsASession(t *testing.T) {
	t.Parallel()
	const outboxCapacity = 64
	for name, store := range map[string]client.Store{"without a store": nil, "with a store": client.NewMemoryStore()} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			c := f.newClient(client.Options{Store: store})
			canceled, cancel := context.WithCancel(f.ctx)
			cancel()
			for range outboxCapacity {
				f.get(c, "key")
				_, _ = c.Attest(canceled) // signs, and delivers nothing
			}
			head := f.get(c, "key").Head
			// The ledger accepts each attestation, but never covers one.
			f.intercept(failWith(protocol.CodeForbidden), f.aggregators...)
			expectError(t, getError(c.Attest(f.ctx)), client.ErrOutboxFull)

			isLastSession := func(attestation *protocol.Attestation) bool { return attestation.Views[0].TreeHead == head }
			if store == nil {
				expectNotCovered(t, c.Close(f.ctx), false)
				f.change(func() { expectEqual(t, "last view is posted", slices.ContainsFunc(f.direct, isLastSession), true) })
				return
			}
			expectError(t, c.Close(f.ctx), client.ErrOutboxFull)
			f.intercept(nil, f.aggregators...)
			expectError(t, f.newClient(client.Options{Store: store}).Close(f.ctx), nil)
			expectEqual(t, "last view is acknowledged", slices.ContainsFunc(f.listAttestations(f.aggregators...), isLastSession), true)
		})
	}
}

func TestBacklogIsDeliveredAtLowConcurrencyAfterTimeouts(t *testing.T) {
	const clientCount, maxConcurrency = 96, 32
	f := newFixture(t)
	clients := make([]*client.Client, clientCount)
	for index := range clients {
		clients[index] = f.newClient(client.Options{})
		f.get(clients[index], "key")
	}
	attestAll := func(ctx context.Context) {
		var calls sync.WaitGroup
		for _, c := range clients {
			calls.Go(func() { _, _ = c.Attest(ctx) }) // the attestations are counted below
		}
		calls.Wait()
	}
	f.intercept(onRoute(protocol.RouteAttest, stallCall), f.aggregators...)
	attestAll(f.withTimeout())

	var callCount atomic.Int64
	f.intercept(onRoute(protocol.RouteAttest, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		defer callCount.Add(-1)
		if count := callCount.Add(1); count > int64(maxConcurrency*len(f.aggregators)) {
			t.Errorf("the aggregators have %d calls; expected at most %d each", count, maxConcurrency)
		}
		time.Sleep(50 * time.Millisecond)
		return answer()
	}), f.aggregators...)
	attestAll(f.ctx)
	expectEqual(t, "attestation count", len(f.listAttestations(f.aggregators...)), clientCount)
}

// The slow aggregator answers other calls, so it never counts as silent.
func TestSlowAggregatorBecomesTheSpare(t *testing.T) {
	const clientCount = 80
	f := newFixture(t)
	clients := make([]*client.Client, clientCount)
	for index := range clients {
		clients[index] = f.newClient(client.Options{ManualAttestation: true})
		f.get(clients[index], "key")
	}
	f.intercept(onRoute(protocol.RouteAttest, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		time.Sleep(time.Second)
		return answer()
	}), f.aggregators[0])
	defer testutil.RunInBackground(f.ctx, t, func(ctx context.Context) error {
		return wait.Repeat(ctx, 5*time.Millisecond, func() error {
			_, _ = f.network.GetProgress(ctx) // it fails only when ctx ends
			return nil
		})
	})()
	for _, c := range clients {
		f.attest(c)
	}
	if callCount := f.countCalls(protocol.RouteAttest, f.aggregators[0]); callCount > clientCount/4 {
		t.Errorf("the slow aggregator received %d of %d attestations; expected at most a quarter", callCount, clientCount)
	}
}

func TestProcessPostsNoMoreThanTheDirectLaneTakes(t *testing.T) {
	const clientCount, burst, postsPerBlock = 600, 256, 8
	f, start, postedCount := newFixture(t), time.Now(), 0
	f.intercept(failWith(protocol.CodeForbidden), f.aggregators...)
	for range clientCount {
		c := f.newClient(client.Options{ManualAttestation: true})
		f.get(c, "key")
		results, err := c.Attest(f.ctx)
		expectNotCovered(t, err, false)
		postedCount += len(results)
	}
	if limit := burst + postsPerBlock*int(1+time.Since(start)/f.genesis.Ledger.BlockInterval()); postedCount < burst || postedCount > limit {
		t.Errorf("%d attestations were posted; expected %d to %d", postedCount, burst, limit)
	}
}

func TestCloseDoesNotWaitForAStalledServer(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.get(c, "key")
	release, errs := make(chan struct{}), make(chan error)
	f.intercept(func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		<-release
		return answer()
	}, f.servers...)
	callCount := f.countCalls(protocol.RouteRead, f.servers...)
	go func() { errs <- getError(c.Get(f.ctx, "key")) }()
	waitUntil(t, "the read is stalled", func() bool { return f.countCalls(protocol.RouteRead, f.servers...) > callCount })
	expectError(t, c.Close(f.ctx), nil)
	expectEqual(t, "attestation count", len(f.listAttestations(f.aggregators...)), 1)
	close(release)
	expectError(t, <-errs, client.ErrClosed)
}

func TestAttestationLinksTheViewsOfConcurrentRequests(t *testing.T) {
	const viewCount = 2*protocol.MaxViews + 1
	f, store := newFixture(t), client.NewMemoryStore()
	c := f.newClient(client.Options{Store: store})
	f.readConcurrently(c, viewCount)
	result := f.attest(c)
	expectEqual(t, "under 400 bytes", result.ByteCount < 400, true)
	expectEqual(t, "operation count", result.OperationCount, viewCount)
	expectEqual(t, "attested view", f.listAttestations(f.aggregators...)[0].Views[0], c.GetViews()[viewCount-1])
	expectEqual(t, "stored attestations", countKeys(store, "attestation/"), 0)
}

func TestLinkingKeepsTheViewOfAnotherBranch(t *testing.T) {
	f := newFixture(t)
	fork, c := f.startFork(), f.newClient(client.Options{ContinueAfterViolation: true})
	f.appendWrite("alice", "alice/key", "current")
	f.appendWrite("alice", "alice/key", "newer")
	started, release := make(chan struct{}), make(chan struct{})
	noteStart := sync.OnceFunc(func() { close(started) })
	f.intercept(func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		noteStart()
		<-release
		return answer()
	}, fork)
	staleItems := make(chan client.Item)
	go func() { staleItems <- must(c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key")) }()
	<-started
	f.readConcurrently(c, 4)
	close(release)
	stale := <-staleItems
	expectEqual(t, "view count", f.attest(c).ViewCount, 2)
	expectEqual(t, "smaller view", f.listAttestations(f.aggregators...)[0].Views[0].TreeHead, stale.Head)
}

func TestExpiredAttestationIsNotReportedAsUndecided(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Store: client.NewMemoryStore()})
	f.get(c, "key")
	f.attest(c)
	f.change(func() {
		f.commit(true)
		f.commit(true)
	})
	f.intercept(func(_ context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route == protocol.RouteBundleProof {
			return nil, protocol.Errorf(protocol.CodeNotFound, "no retained bundle")
		}
		return answer()
	}, f.aggregators...)
	expectError(t, getError(c.ProveOperation(f.ctx, 1)), client.ErrNotFound)
}

func TestProveOperation(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Store: client.NewMemoryStore(), RetainedOperations: 4})
	for session := range 3 {
		for index := range 3 {
			f.get(c, fmt.Sprint("key", 3*session+index+1))
		}
		f.attest(c)
	}
	f.get(c, "unattested")
	expectEqual(t, "oldest retained operation", must(c.ListOperations())[0].Number, 4)
	expectError(t, getError(c.ProveOperation(f.ctx, 3)), client.ErrNotFound)
	expectError(t, getError(c.ProveOperation(f.ctx, 5)), client.ErrNotFinal)
	f.change(func() { f.commit(true) })
	expectError(t, getError(c.ProveOperation(f.ctx, 10)), client.ErrNotFinal)

	document := must(json.Marshal(must(c.ProveOperation(f.ctx, 5))))
	expectEqual(t, "is an attestation file", verify.IsAttestationFile(document), true)
	file := must(verify.CheckAttestation(f.genesis, document))
	expectEqual(t, "explanation names the key", bytes.Contains([]byte(file.Explain()[0]), []byte(`read key "key5"`)), true)

	// Change the last digit of each number, hash, key and signature in turn.
	for _, match := range regexp.MustCompile(`[0-9a-f]{8}"|key5"|[0-9][,\]}]`).FindAllIndex(document, -1) {
		changed, index := bytes.Clone(document), match[1]-2
		if changed[index] = '1'; document[index] == '1' {
			changed[index] = '2'
		}
		if _, err := verify.CheckAttestation(f.genesis, changed); err == nil {
			t.Errorf("accepted a change at ...%s", changed[max(0, index-90):index+1])
		}
	}
}
