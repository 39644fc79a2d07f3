package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// runSession leaves the state of one confirmed session in options.Store.
func (f *fixture) runSession(options client.Options) {
	c := f.newClient(options)
	f.get(c, "alice/key")
	expectError(f.t, c.Close(f.ctx), nil)
	f.restartProcess()
}

func delayCall(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
	time.Sleep(100 * time.Millisecond)
	return answer()
}

func answerGarbage(context.Context, string, func() ([]byte, error)) ([]byte, error) {
	return []byte("<html>"), nil
}

func TestFirstCallReachesTheSuccessor(t *testing.T) {
	t.Parallel()
	for name, intercept := range map[string]interceptor{
		"foreign signature": editResponse(protocol.RouteRead, func(r *protocol.ReadResponse) { r.Checkpoint.Signature[0]++ }),
		"signed garbage":    editResponse(protocol.RouteRead, func(r *protocol.ReadResponse) { r.Results = nil }),
		"status 404":        failWith(protocol.CodeNotFound),
		"garbage":           answerGarbage,
		"silence":           stallCall,
	} {
		for _, state := range []string{"new", "returning", "running"} {
			t.Run(name+"/"+state, func(t *testing.T) {
				f := newFixture(t)
				f.appendWrite("alice", "alice/key", "revoked")
				options := client.Options{Store: client.NewMemoryStore(), Confirmation: client.ConfirmationRequire, ManualAttestation: true}
				if state == "returning" {
					f.runSession(options)
				}
				network := must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: time.Millisecond}))
				defer network.Close()
				c := must(network.NewClient(options))
				if state == "running" {
					f.get(c, "alice/key")
					time.Sleep(2 * f.genesis.Ledger.BlockInterval()) // The Network reuses a status for this time.
				}
				f.restartWithSuccessor(protocoltest.NewLog())
				f.intercept(intercept, f.servers...)
				f.intercept(delayCall, f.validators...)
				expectEqual(t, "found", f.get(c, "alice/key").Found, false)

				network.Close()
				f.intercept(failWith(protocol.CodeForbidden), f.validators...)
				expectEqual(t, "found with only the stored status", f.get(f.newClient(options), "alice/key").Found, false)
			})
		}
	}
}

func TestRefusedCallReachesASuccessorThatAppearsLater(t *testing.T) {
	f := newFixture(t)
	network := must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: time.Millisecond}))
	defer network.Close()
	c := must(network.NewClient(client.Options{ManualAttestation: true}))
	f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
	ctx, cancel := context.WithTimeout(f.ctx, 8900*time.Millisecond) // A check at the tracker's steady rate would start after 9 s.
	defer cancel()
	result := make(chan error)
	go func() { result <- getError(c.Get(ctx, "alice/key")) }()
	time.Sleep(3 * time.Second) // The call's first status check finds no successor.
	f.restartWithSuccessor(protocoltest.NewLog())
	expectError(t, <-result, nil)
}

// A returning client's first check waits 3 s for the busy provider.
func TestRefusedCallReachesASuccessorThatAppearsAfterItsFirstCheck(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore(), ManualAttestation: true}
	f.runSession(options)
	network := must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: time.Millisecond}))
	defer network.Close()
	c := must(network.NewClient(options))
	f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
	ctx, cancel := context.WithTimeout(f.ctx, 11900*time.Millisecond)
	defer cancel()
	result := make(chan error)
	go func() { result <- getError(c.Get(ctx, "alice/key")) }()
	time.Sleep(5500 * time.Millisecond)
	f.restartWithSuccessor(protocoltest.NewLog())
	expectError(t, <-result, nil)
}

func TestFailingProviderCannotFloodTheValidators(t *testing.T) {
	f := newFixture(t)
	c := f.newDefaultClient()
	f.intercept(answerGarbage, f.servers...)
	start := time.Now()
	for range 100 {
		expectError(t, getError(c.Get(f.ctx, "key")), client.ErrRejected)
		time.Sleep(50 * time.Millisecond)
	}
	limit := 3 + int(time.Since(start)/(f.genesis.Ledger.EpochDuration()/4))
	for _, validator := range f.validators {
		if callCount := f.countCalls(protocol.RouteLogStatus, validator); callCount > limit {
			t.Errorf("a validator got %d status queries; expected at most %d", callCount, limit)
		}
	}
}

// replaceAggregators makes the validators, and nobody else, show a finished hand-over to a new group, which it returns.
// The servers go on with the signatures of the old group.
func (f *fixture) replaceAggregators() []*mockNode {
	configuration, _, replacements := f.startReplacements()
	configuration.Servers, configuration.FirstEpoch = f.genesis.Log.Servers, 1
	f.intercept(editResponse(protocol.RouteLogStatus, func(proof *protocol.LogStatusProof) {
		time.Sleep(100 * time.Millisecond) // The provider answers first.
		*proof = *protocoltest.ProveLogStatus(f.genesis, protocol.LogStatus{Configurations: []protocol.LogConfiguration{configuration}, DecidedEpochs: 2})
	}), f.validators...)
	return replacements
}

func TestReplacedAggregatorsNeitherConfirmNorCover(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{true, false} {
		for _, reads := range []bool{true, false} {
			for _, relays := range []bool{true, false} {
				t.Run(fmt.Sprintf("restarts=%t,reads=%t,relays=%t", restarts, reads, relays), func(t *testing.T) {
					f := newFixture(t)
					f.change(func() { f.genesis.Ledger.BlockIntervalMillis = 50 })
					f.restartProcess()
					options := client.Options{Store: client.NewMemoryStore(), Confirmation: client.ConfirmationRequire}
					c := f.newClient(options)
					f.get(c, "key")
					f.change(func() { f.relays, f.withholdsConfirmations, f.answersViews = relays, !relays, true })
					replacements := f.replaceAggregators()
					if restarts {
						f.restartProcess()
						c = f.newClient(options)
					} else {
						time.Sleep(f.genesis.Ledger.EpochDuration())
					}
					if reads {
						expectError(t, getError(c.Get(f.ctx, "key")), client.ErrUnconfirmed)
					}
					for _, acknowledgment := range f.attest(c).Acknowledgments {
						isSigner := func(node *mockNode) bool { return node.key.Public() == acknowledgment.Aggregator }
						expectEqual(t, "the acknowledgment is from the new group", slices.ContainsFunc(replacements, isSigner), true)
					}
				})
			}
		}
	}
}

// migrateWithUnattestedSession returns the options of a client that has an attestation of a log whose nodes fail with intercept.
func (f *fixture) migrateWithUnattestedSession(intercept interceptor) client.Options {
	options := client.Options{Store: client.NewMemoryStore()}
	f.get(f.newClient(options), "key")
	f.appendWrite("alice", "alice/key", "value")
	f.change(func() { f.commit(true) })
	f.restartWithSuccessor(protocoltest.NewLog())
	f.intercept(intercept, slices.Concat(f.servers, f.aggregators)...)
	f.get(f.newClient(options), "key")
	return options
}

func TestAttestationThatAReplacedLogCannotTakeIsReportedOnce(t *testing.T) {
	f := newFixture(t)
	options := f.migrateWithUnattestedSession(failWith(protocol.CodeNotFound))
	f.change(func() { f.state.Logs[0].Views = make([]contract.View, contract.DefaultLimits().DirectViews) })
	expectNotCovered(t, f.newClient(options).Close(f.ctx), true)
	f.change(func() { f.state.Logs[1].OpenEpoch = 2 })
	f.restartProcess()
	expectNotCovered(t, f.newClient(options).Close(f.ctx), false)
	expectError(t, f.newClient(options).Close(f.ctx), nil)
}

func TestShortSessionPostsTheAttestationOfASilentReplacedLog(t *testing.T) {
	f := newFixture(t)
	options := f.migrateWithUnattestedSession(stallCall)
	ctx, cancel := context.WithTimeout(f.ctx, client.DefaultTimeout)
	defer cancel()
	expectNotCovered(t, f.newClient(options).Close(ctx), true)
	f.change(func() { expectEqual(t, "the attestation is posted", len(f.direct) > 0, true) })
}

func TestKnownVersionOfAReplacedLogIsNotCalledUnchanged(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	f.appendWrite("alice", "alice/key", "stolen")
	f.runSession(options)
	successor := protocoltest.NewLog()
	f.restartWithSuccessor(successor)
	f.change(func() { successor.AppendWrite(successor.NewWrite("owner", "alice/key", []byte("replacement"))) })
	expectEqual(t, "value", string(must(f.newClient(options).GetIfChanged(f.ctx, "alice/key", 1)).Value), "replacement")
	f.restartProcess()
	expectEqual(t, "unchanged", must(f.newClient(options).GetIfChanged(f.ctx, "alice/key", 1)).Unchanged, false)
	for cached, expected := range map[string]string{"stolen": "false replacement", "replacement": "true "} {
		item := must(f.newClient(client.Options{}).GetIfValueChanged(f.ctx, "alice/key", protocol.HashBytes([]byte(cached))))
		expectEqual(t, "answer for the cached value "+cached, fmt.Sprintf("%t %s", item.Unchanged, item.Value), expected)
	}
}

func TestCallLeavesReplicasThatAnswerWithAMaintenancePage(t *testing.T) {
	f := newFixture(t)
	f.intercept(answerGarbage, f.servers[1:]...)
	for range 16 { // Each client prefers a random replica.
		c := f.newClient(client.Options{})
		f.put(c, "alice/key", "value")
		expectEqual(t, "rejected count", f.attest(c).RejectedCount, 0)
	}
}

func TestMaintenancePageDoesNotPreemptASlowReplica(t *testing.T) {
	f := newFixture(t)
	f.intercept(answerGarbage, f.servers[1:]...)
	f.intercept(editResponse(protocol.RouteRead, func(*protocol.ReadResponse) { time.Sleep(500 * time.Millisecond) }), f.servers[0])
	network := must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: time.Millisecond}))
	defer network.Close()
	expectEqual(t, "confirmed", f.get(must(network.NewClient(client.Options{ManualAttestation: true})), "key").Confirmed, true)
}

func TestUnsignedResponseLeavesNothingInTheNextOne(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
	var isEdited atomic.Bool
	f.intercept(editResponse(protocol.RouteRead, func(response *protocol.ReadResponse) {
		if !isEdited.Swap(true) {
			response.Checkpoint.Signature[0]++
			return
		}
		f.change(func() { // The repeated read is alone in its batch, so its path is empty.
			for nonce := range f.readNonces {
				response.Checkpoint = f.log.AppendTick(protocol.HashReadRequest(nonce, protocol.HashKey("key")))
			}
			size := f.log.Size()
			response.Tick, response.Path, response.Proof = protocol.Entry{}, protocol.BatchPath{}, f.log.Prove(size, size-1)
			expectError(t, wire.Decode(f.log.Entries[size-1], &response.Tick), nil)
		})
	}), f.servers...)
	expectEqual(t, "found", f.get(f.newClient(client.Options{}), "key").Found, false)
}

func TestObsoleteAttestationDoesNotStopThePruningOfOperations(t *testing.T) {
	f := newFixture(t)
	options := f.migrateWithUnattestedSession(failWith(protocol.CodeNotFound))
	f.change(func() { f.state.Logs = f.state.Logs[1:] })
	expectNotCovered(t, f.newClient(options).Close(f.ctx), false)
	options.RetainedOperations = 1
	f.runSession(options)
	expectEqual(t, "retained operations", len(must(f.newClient(options).ListOperations())), 1)
}

func TestSessionExpiresWhileTheDeviceSleeps(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.genesis.Ledger.BlockIntervalMillis = 50 })
	f.restartProcess()
	c := f.newClient(client.Options{Clock: new(manualClock), Confirmation: client.ConfirmationBackground})
	f.get(c, "key")
	f.change(func() { f.state.Logs[0].Progress.Convicted = true })
	time.Sleep(f.genesis.Ledger.EpochDuration())
	f.intercept(delayCall, f.validators...)
	expectError(t, getError(c.Get(f.ctx, "key")), client.ErrViolation)
}
