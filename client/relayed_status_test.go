package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (f *fixture) countAllCalls(nodes ...*mockNode) (callCount int) {
	for _, route := range []string{protocol.RouteRelayStatus, protocol.RouteLogStatus, protocol.RouteAttest, protocol.RouteRelayAttest, protocol.RouteEpoch, protocol.RouteSubmit} {
		callCount += f.countCalls(route, nodes...)
	}
	return callCount
}

func TestHealthySessionCallsOnlyItsServer(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus = true, true })
	options := client.Options{Store: client.NewMemoryStore(), Confirmation: client.ConfirmationRequire}
	for range 2 { // A new client, and then a returning one.
		f.restartProcess()
		c := f.newClient(options)
		expectEqual(t, "confirmed", f.get(c, "key").Confirmed, true)
		expectError(t, c.Close(f.ctx), nil)
	}
	expectEqual(t, "status requests", f.countCalls(protocol.RouteRelayStatus, f.servers...), 2)
	expectEqual(t, "attestations", f.countCalls(protocol.RouteRelayAttest, f.servers...), 2)
	calledServers := slices.DeleteFunc(slices.Clone(f.servers), func(server *mockNode) bool {
		return f.countAllCalls(server)+f.countCalls(protocol.RouteConfirmedRead, server) == 0
	})
	expectEqual(t, "called servers", len(calledServers), 1)
	expectEqual(t, "calls to aggregators and validators", f.countAllCalls(slices.Concat(f.aggregators, f.validators)...), 0)
}

func TestStatusFollowsACallThatFailsOver(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus = true, true })
	options := client.Options{Store: client.NewMemoryStore(), Confirmation: client.ConfirmationRequire}
	c := f.newClient(options)
	f.get(c, "key")
	expectError(t, c.Close(f.ctx), nil)
	first := slices.IndexFunc(f.servers, func(server *mockNode) bool { return f.countCalls(protocol.RouteRelayStatus, server) > 0 })
	f.intercept(func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route == protocol.RouteRelayStatus {
			return stallCall(ctx, route, answer)
		}
		time.Sleep(50 * time.Millisecond) // The status request has been sent by then.
		return failWith(protocol.CodeUnavailable)(ctx, route, answer)
	}, f.servers[first])
	f.restartProcess()
	f.get(f.newClient(options), "key")
	expectEqual(t, "status requests to aggregators", f.countCalls(protocol.RouteRelayStatus, f.aggregators...), 0)
}

// The aggregators refuse the view, so only the status shows the log's end.
func TestProviderCannotHideTheEndOfItsLog(t *testing.T) {
	for outcome, expected := range map[string]error{"convicted": client.ErrViolation, "retired": client.ErrRetired} {
		for _, tactic := range []string{"withheld", "refused", "unsigned", "delayed", "replayed", "edited", "one signer"} {
			t.Run(outcome+"/"+tactic, func(t *testing.T) {
				f := newFixture(t)
				f.change(func() { f.relays, f.relaysStatus = true, true })
				options := client.Options{Store: client.NewMemoryStore(), ManualAttestation: true, Confirmation: client.ConfirmationBackground}
				var earlier protocol.StatusResponse
				f.intercept(editResponse(protocol.RouteRelayStatus, func(response *protocol.StatusResponse) { f.change(func() { earlier = *response }) }), f.servers...)
				c := f.newClient(options)
				f.get(c, "key")
				expectError(t, c.Close(f.ctx), nil)

				f.change(func() {
					f.state.Logs[0].Progress.Convicted, f.state.Logs[0].Retired = outcome == "convicted", outcome == "retired"
				})
				cheat := editResponse(protocol.RouteRelayStatus, func(response *protocol.StatusResponse) {
					switch tactic {
					case "unsigned":
						response.Fresh = nil
					case "delayed":
						time.Sleep(100 * time.Millisecond)
					case "replayed":
						f.change(func() { *response = earlier })
					case "edited":
						response.Fresh.Status.Convicted, response.Fresh.Status.Retired = false, false
					case "one signer":
						response.Fresh.Signatures = response.Fresh.Signatures[:1]
					}
				})
				switch tactic {
				case "withheld":
					cheat = onRoute(protocol.RouteRelayStatus, stallCall)
				case "refused":
					cheat = onRoute(protocol.RouteRelayStatus, failWith(protocol.CodeUnavailable))
				}
				f.intercept(cheat, f.servers...)
				f.restartProcess()
				ctx, cancel := context.WithTimeout(f.ctx, 4*time.Second) // A call on a retired log waits for a successor.
				defer cancel()
				expectError(t, getError(f.newClient(options).Get(ctx, "key")), expected)
				expectEqual(t, "calls to validators", f.countAllCalls(f.validators...), 0)
			})
		}
	}
}

func TestValidatorsAreAskedOnlyAfterEnoughAggregatorsToIncludeAnHonestOne(t *testing.T) {
	f := newFixture(t)
	replayed := protocoltest.SignFreshStatus(f.genesis, f.getLogStatus(), protocol.NewStatusRequest(protocol.Hash{}))
	f.change(func() { f.relaysStatus = true })
	f.intercept(editResponse(protocol.RouteRelayStatus, func(response *protocol.StatusResponse) { *response = *replayed }), f.nodes...)
	expectEqual(t, "confirmed", f.get(f.newClient(client.Options{ManualAttestation: true}), "key").Confirmed, true)
	expectEqual(t, "asked aggregators", f.countCalls(protocol.RouteRelayStatus, f.aggregators...), 2)
	expectEqual(t, "validators asked to relay", f.countCalls(protocol.RouteRelayStatus, f.validators...), 1)
	expectEqual(t, "enough validators were asked", f.countCalls(protocol.RouteLogStatus, f.validators...) >= f.genesis.GetValidatorQuorum(), true)
}

func TestOverloadedValidatorsAreNoOutageOfTheLedger(t *testing.T) {
	for name, c := range map[string]struct {
		code           protocol.ErrorCode
		answeringCount int
		expected       error
	}{
		"outage":   {protocol.CodeUnavailable, 0, nil},
		"overload": {protocol.CodeOverloaded, 0, client.ErrUnconfirmed},
		"overload of all but the faulty validators and a partitioned one": {protocol.CodeOverloaded, protocoltest.NewGenesis(1).GetValidatorWitnessCount(), client.ErrUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.change(func() { f.answersViews = true })
			f.intercept(failWith(c.code), f.validators[c.answeringCount:]...)
			_, err := f.newClient(client.Options{ManualAttestation: true, Confirmation: client.ConfirmationRequire}).Get(f.ctx, "key")
			expectError(t, err, c.expected)
		})
	}
}
