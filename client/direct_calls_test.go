package client_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// Each direct call costs an aggregator a full handshake, which delays the relay's next batch too.
func TestOneFailedRelayCallCausesNoDirectAttestation(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus = true, true })
	var hasFailed atomic.Bool
	f.intercept(onRoute(protocol.RouteRelayAttest, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		if hasFailed.Swap(true) {
			return answer()
		}
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the batch has timed out")
	}), f.servers...)
	c := f.newClient(client.Options{})
	f.get(c, "key")
	f.attest(c)
	expectEqual(t, "calls to aggregators and validators", f.countAllCalls(slices.Concat(f.aggregators, f.validators)...), 0)
}

func TestSessionSharesOneMemberWhileItsProviderRelaysNothing(t *testing.T) {
	for name, withhold := range map[string]interceptor{"refused": failWith(protocol.CodeUnavailable), "silent": stallCall} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.change(func() { f.relays, f.relaysStatus = true, true })
			f.intercept(func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
				if strings.HasPrefix(route, "/v1/relay/") {
					return withhold(ctx, route, answer)
				}
				return answer()
			}, f.servers...)
			c := f.newClient(client.Options{})
			f.get(c, "key")
			f.attest(c)
			calledNodes := slices.DeleteFunc(slices.Concat(f.aggregators, f.validators), func(node *mockNode) bool { return f.countAllCalls(node) == 0 })
			expectEqual(t, "called aggregators and validators", len(calledNodes), 1)
		})
	}
}

func TestConfirmedSessionCallsNoValidatorWhileTheAggregatorsLackAQuorum(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.relays, f.relaysStatus = true, true })
	options := client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	f.get(c, "key")
	f.intercept(onRoute(protocol.RouteRelayAttest, failWith(protocol.CodeUnavailable)), f.nodes...)
	f.intercept(failWith(protocol.CodeUnavailable), f.aggregators[:2]...)
	ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	expectNotCovered(t, c.Close(ctx), true)
	expectEqual(t, "calls to validators", f.countAllCalls(f.validators...), 0)
	f.intercept(nil, f.nodes...)
	expectEqual(t, "covered by the next run", f.attest(f.newClient(options)).Covered, true)
}

func TestClientThatOnlyClosesFindsTheReplacedAggregatorsBehindBusyRelays(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	f.get(c, "key")
	f.intercept(onRoute(protocol.RouteRelayAttest, failWith(protocol.CodeUnavailable)), slices.Concat(f.servers, f.aggregators)...)
	expectNotCovered(t, c.Close(f.withTimeout()), true)
	f.restartProcess()
	replacements := f.replaceAggregators()
	ctx, cancel := context.WithTimeout(f.ctx, 6*time.Second)
	defer cancel()
	_ = f.newClient(options).Close(ctx) // The replacements' epoch decides whether it is covered.
	expectEqual(t, "the replacements have the attestation", len(f.listAttestations(replacements...)), 1)
}
