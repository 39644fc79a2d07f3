package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

var policies = []client.ConfirmationPolicy{client.ConfirmationRequire, client.ConfirmationWait, client.ConfirmationBackground}

func TestReturningSessionCallsOnlyOneServer(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.answersViews = true, true })
	options := client.Options{Store: client.NewMemoryStore()}
	var keys []protocol.PublicKey
	for session := range 2 {
		c := f.newClient(options)
		expectEqual(t, "confirmed", f.get(c, "key").Confirmed, true)
		keys = append(keys, c.PublicKey())
		expectError(t, c.Close(f.ctx), nil)
		expectEqual(t, "attestation key", f.listAttestations(f.aggregators...)[session].Client, keys[session])
		f.restartProcess()
		if session == 0 {
			expectEqual(t, "the first session asked two validators", f.countCalls(protocol.RouteLogStatus, f.validators...) >= 2, true)
			for _, node := range slices.Concat(f.aggregators, f.validators) {
				node.server.Close()
			}
		}
	}
	expectEqual(t, "the sessions have the same key", keys[0] == keys[1], false)
}

func TestAggregatorsConfirmWhatTheProviderDoesNot(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
	f.intercept(stallCall, f.aggregators[0])
	for range 4 { // each client prefers other aggregators
		c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire})
		expectEqual(t, "write is confirmed", f.put(c, "alice/key", "value").Confirmed, true)
		expectEqual(t, "read is confirmed", f.get(c, "alice/key").Confirmed, true)
	}
	f.change(func() {
		expectEqual(t, "an aggregator has receipts", slices.ContainsFunc(f.aggregators, func(n *mockNode) bool { return len(n.uploads) > 0 }), false)
	})
}

func TestClientsOfANetworkShareTheProvidersConfirmation(t *testing.T) {
	f := newFixture(t)
	// Over HTTP, the first client's query could wait behind the write that this test holds.
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{Transport: client.TransportStream}))
	t.Cleanup(f.network.Close)
	options := client.Options{Confirmation: client.ConfirmationBackground}
	first, second := f.newClient(options), f.newClient(options)
	f.put(first, "alice/first", "old")
	f.put(second, "alice/second", "old")
	// The second client's write is applied before the first's, and answered after that is confirmed, under the same checkpoint.
	applied, confirmed, written := make(chan struct{}), make(chan struct{}), make(chan client.WriteStatus)
	markApplied := sync.OnceFunc(func() { close(applied) })
	f.intercept(editResponse(protocol.RouteWrite, func(response *protocol.WriteResponse) {
		markApplied()
		<-confirmed
		f.change(func() {
			log := f.getLog(f.servers[1])
			views := protocol.ViewList{Sizes: response.Proof.Cuts[:1], HoldsPrefix: true}
			response.Checkpoint, response.Proof = log.Checkpoint(), must(views.Prove(log.Size(), []uint64{response.Results[0].Holder.Index}, log.ReadNode))
		})
	}), f.servers[1])
	go func() {
		written <- must(second.Put(client.WithServer(f.ctx, f.servers[1].endpoint), "alice/second", []byte("new")))
	}()
	<-applied
	status := must(first.Put(client.WithServer(f.ctx, f.servers[0].endpoint), "alice/first", []byte("new")))
	waitUntil(t, "the first write is confirmed", func() bool { return first.GetConfirmedOperation() == status.Operation })
	f.change(func() { f.withholdsConfirmations = true })
	close(confirmed)
	status = <-written
	waitUntil(t, "the second write is confirmed", func() bool { return second.GetConfirmedOperation() == status.Operation })
}

// startStaleServer returns a server that lacks the last writes of "alice/key", and whose next views conflict with the aggregators' log.
func (f *fixture) startStaleServer() protocol.Endpoint {
	fork := f.startFork()
	f.appendWrite("alice", "alice/key", "current")
	f.appendWrite("alice", "alice/key", "newer")
	f.change(func() { f.answersViews = true })
	return fork.endpoint
}

func TestStaleFirstReadFailsUnderEveryPolicy(t *testing.T) {
	t.Parallel()
	for _, policy := range policies {
		t.Run(string(policy), func(t *testing.T) {
			f := newFixture(t)
			f.appendWrite("alice", "alice/key", "revoked")
			item, err := f.newClient(client.Options{Confirmation: policy}).Get(client.WithServer(f.ctx, f.startStaleServer()), "alice/key")
			expectError(t, err, client.ErrViolation)
			expectEqual(t, "value", string(item.Value), "")
		})
	}
}

func TestBackgroundVictimReportsItsReadWithoutAnAttestation(t *testing.T) {
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "revoked")
	c := f.newClient(client.Options{Confirmation: client.ConfirmationBackground})
	expectEqual(t, "first read is confirmed", f.get(c, "other").Confirmed, true)
	f.intercept(onRoute(protocol.RouteConfirmation, stallCall), f.servers...)
	item := must(c.Get(client.WithServer(f.ctx, f.startStaleServer()), "alice/key"))
	expectEqual(t, "value and confirmation", fmt.Sprint(string(item.Value), " ", item.Confirmed), "revoked false")
	waitUntil(t, "the client fails closed", func() bool { return c.CheckViolation() != nil })
	var keys []string
	f.change(func() {
		for _, aggregator := range f.aggregators {
			for _, observation := range aggregator.uploads {
				keys = append(keys, observation.Key)
			}
		}
	})
	expectEqual(t, "revealed keys", fmt.Sprint(slices.Compact(keys)), "[alice/key]")
	expectEqual(t, "attestation count", len(f.listAttestations(f.aggregators...)), 0)
}

func TestPolicyOfOneCallWithTwoAggregatorsDown(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
	f.intercept(failWith(protocol.CodeUnavailable), f.aggregators[:2]...)
	c, requiring := f.newClient(client.Options{}), client.WithConfirmation(f.ctx, client.ConfirmationRequire)
	expectEqual(t, "write is confirmed", f.put(c, "alice/key", "value").Confirmed, false)
	expectEqual(t, "read is confirmed", f.get(c, "alice/key").Confirmed, false)
	item, err := c.Get(requiring, "alice/key")
	expectError(t, err, client.ErrUnconfirmed)
	expectEqual(t, "value", string(item.Value), "")
	write, err := c.Put(requiring, "alice/key", []byte("next"))
	expectError(t, err, client.ErrUnconfirmed)
	expectError(t, err, client.ErrUnknownOutcome)
	expectEqual(t, "state", write.State, client.WriteReceipted)
	expectError(t, getError(c.Get(client.WithConfirmation(f.ctx, "never"), "key")), client.ErrInvalid)
}

func TestSessionsStartWithTwoAggregatorsPausedAndAreConfirmedAfterwards(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
	f.intercept(stallCall, f.aggregators[:2]...)
	c := f.newClient(client.Options{})
	expectEqual(t, "read is confirmed during the pause", f.get(c, "alice/key").Confirmed, false)
	f.intercept(nil, f.aggregators[:2]...)
	item, err := c.Get(client.WithConfirmation(f.ctx, client.ConfirmationRequire), "alice/key")
	expectEqual(t, "error", err, nil)
	expectEqual(t, "read is confirmed after the pause", item.Confirmed, true)
}

func TestUnverifiedLogFailsUnconfirmedReadsAndTakesWrites(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.commit(true); f.isUnverified = true })
	c := f.newClient(client.Options{})
	f.get(c, "key")
	f.change(func() { f.withholdsConfirmations = true })
	for range 2 {
		expectError(t, getError(c.Get(f.ctx, "key")), client.ErrUnverified)
		f.put(c, "alice/key", "value")
	}
}

func TestConfirmationSufficesWithoutValidators(t *testing.T) {
	f := newFixture(t)
	f.intercept(failWith(protocol.CodeForbidden), f.validators...)
	expectEqual(t, "confirmed", f.get(f.newClient(client.Options{}), "key").Confirmed, true)
}

func TestClientGoesToTheAggregatorsIfTheRelayFails(t *testing.T) {
	t.Parallel()
	edit := func(edit func(*protocol.RelayedAcknowledgments)) interceptor {
		return editResponse(protocol.RouteRelayAttest, edit)
	}
	for name, intercept := range map[string]interceptor{
		"refused":   onRoute(protocol.RouteRelayAttest, failWith(protocol.CodeNotFound)),
		"no quorum": edit(func(r *protocol.RelayedAcknowledgments) { r.Acknowledgments = r.Acknowledgments[:2] }),
		"repeated":  edit(func(r *protocol.RelayedAcknowledgments) { copy(r.Acknowledgments[2:], r.Acknowledgments) }),
		"forged": edit(func(r *protocol.RelayedAcknowledgments) {
			r.Acknowledgments[0].Member, r.Acknowledgments[1].Member = 1, 0
		}),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.change(func() { f.relays, f.relaysStatus = true, true })
			f.intercept(intercept, slices.Concat(f.servers, f.aggregators)...)
			c := f.newClient(client.Options{})
			f.get(c, "key")
			expectEqual(t, "covered", f.attest(c).Covered, true)
			expectEqual(t, "a quorum was asked directly", f.countCalls(protocol.RouteAttest, f.aggregators...) >= 3, true)
		})
	}
}

func TestScheduleAttestsAtTheRelayedOrDirectBoundary(t *testing.T) {
	t.Parallel()
	// The offset after the boundary is at most half the window, so a window of 100 ms shows the boundary alone, at 21.875 s.
	for _, test := range []struct {
		relays                            bool
		blockIntervalMillis, windowBlocks uint64
		maxSeconds                        float64
	}{{false, 100, 1, 22}, {true, 100, 1, 22}, {false, 500, 16, 22 + 4}, {true, 500, 16, 22 + 4}} {
		relays := test.relays
		t.Run(fmt.Sprint("relays=", relays, "/window=", test.windowBlocks), func(t *testing.T) {
			f, clock := newFixture(t), new(manualClock) // the clock starts in year 1
			f.change(func() {
				ledger := &f.genesis.Ledger
				f.relays, ledger.WindowBlocks = relays, test.windowBlocks
				ledger.BlockIntervalMillis, ledger.EpochBlocks = test.blockIntervalMillis, 30_000/test.blockIntervalMillis
			})
			f.restartProcess()
			results := make(chan client.AttestationResult, 1)
			// The views of an abandoned session count as unconfirmed in the next client.
			store := client.NewMemoryStore()
			abandoned := f.newClient(client.Options{Store: store})
			f.get(abandoned, "key")
			abandoned.Abandon()
			f.newClient(client.Options{Store: store, Clock: clock, OnAttestation: func(result client.AttestationResult) { results <- result }})
			if delay := clock.fireTimer(t) + clock.fireTimer(t); delay.Seconds() < 18 || delay.Seconds() > test.maxSeconds {
				t.Fatalf("attested after %s; expected 18s to %gs", delay, test.maxSeconds)
			}
			result := <-results
			expectEqual(t, "scheduled", result.Scheduled, true)
			expectEqual(t, "signing time", result.SignedAt, clock.Now())
			expectEqual(t, "aggregators were asked for the boundary", f.countCalls(protocol.RouteEpoch, f.aggregators...) > 0, !relays)
		})
	}
}

func TestAttestationDuringTheWaitHasTheOperation(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
	release, errs, c := make(chan struct{}), make(chan error), f.newClient(client.Options{})
	f.intercept(onRoute(protocol.RouteReport, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		<-release
		return answer()
	}), f.aggregators...)
	go func() { errs <- getError(c.Get(f.ctx, "key")) }()
	waitUntil(t, "the read waits", func() bool { return f.countCalls(protocol.RouteReport, f.aggregators...) > 0 })
	expectEqual(t, "operation count", f.attest(c).OperationCount, 1)
	close(release)
	expectError(t, <-errs, nil)
	expectEqual(t, "further attestations", len(must(c.Attest(f.ctx))), 0)
}

func TestBackgroundReadIsConfirmedLaterByTheProvider(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Confirmation: client.ConfirmationBackground})
	f.get(c, "key")
	item := f.get(c, "key")
	expectEqual(t, "confirmed", item.Confirmed, false)
	waitUntil(t, "the read is confirmed", func() bool { return c.GetConfirmedOperation() == item.Operation })
}

func TestWriteIsFollowedThroughTheRelayOrWithoutIt(t *testing.T) {
	t.Parallel()
	for _, relays := range []bool{true, false} {
		t.Run(fmt.Sprint("relays=", relays), func(t *testing.T) {
			f := newFixture(t)
			f.change(func() { f.commitsAtOnce = true })
			if relays {
				f.intercept(failWith(protocol.CodeForbidden), slices.Concat(f.aggregators, f.validators)...)
			} else {
				f.intercept(onRoute(protocol.RouteProgress, stallCall), f.servers...)
			}
			c := f.newClient(client.Options{})
			f.put(c, "alice/key", "value")
			waitUntil(t, "a consistent epoch covers the write", func() bool { return len(c.ListWrites()) == 0 })
		})
	}
}

// BenchmarkOpenReturningSession measures what a session costs before its first request.
func BenchmarkOpenReturningSession(b *testing.B) {
	genesis := protocoltest.NewGenesis(1)
	for index := len(genesis.Validators); index < protocol.MaxValidators; index++ {
		name := fmt.Sprint("validator", index)
		genesis.Validators = append(genesis.Validators, protocol.Endpoint{URL: "https://" + name + ".invalid", PublicKey: protocoltest.NewKey(name).Public()})
	}
	options := client.Options{Store: client.NewMemoryStore()}
	shared := must(client.NewNetwork(genesis, client.NetworkOptions{}))
	defer shared.Close()
	b.ReportAllocs()
	for b.Loop() {
		network := must(shared.NewIsolatedNetwork(client.NetworkOptions{}))
		if err := must(network.NewClient(options)).Close(b.Context()); err != nil {
			b.Fatal(err)
		}
		network.Close()
	}
}
