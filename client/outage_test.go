package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestStatusChecksOfOneEpochAskTheSameValidators(t *testing.T) {
	const queryCount = 6
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations = true })
	for range queryCount {
		expectEqual(t, "confirmed", f.get(f.newClient(client.Options{}), "key").Confirmed, false)
		time.Sleep(2 * f.genesis.Ledger.BlockInterval()) // The Network reuses a result for this time.
	}
	reusedCount := 0 // A hedge may reach further validators.
	for _, validator := range f.validators {
		if f.countCalls(protocol.RouteLogStatus, validator) >= queryCount-1 {
			reusedCount++
		}
	}
	expectEqual(t, "the validators are reused", reusedCount >= f.genesis.GetValidatorWitnessCount(), true)
}

func TestSessionEndPostsOneMatchedAttestation(t *testing.T) {
	const sessionCount = 4
	f := newFixture(t)
	c := f.newClient(client.Options{Confirmation: client.ConfirmationWait, ManualAttestation: true})
	f.intercept(onRoute(protocol.RouteAttest, failWith(protocol.CodeUnavailable)), f.aggregators[:2]...)
	f.intercept(onRoute(protocol.RouteSubmit, func(context.Context, string, func() ([]byte, error)) ([]byte, error) { return nil, nil }), f.validators...)
	canceledCtx, cancel := context.WithCancel(f.ctx)
	cancel()
	for _, ctx := range [sessionCount]context.Context{canceledCtx, canceledCtx, canceledCtx, f.ctx} {
		f.get(c, "key")
		expectNotCovered(t, getError(c.Attest(ctx)), false)
	}
	expectEqual(t, "posts", f.countCalls(protocol.RouteSubmit, f.validators...), 1)
	expectNotCovered(t, getError(c.Attest(f.ctx)), false)
	expectEqual(t, "posts after a repetition", f.countCalls(protocol.RouteSubmit, f.validators...), 1+sessionCount)
	f.intercept(nil, f.aggregators...)
}

func TestRestartedClientSendsOneMatchedAttestationUntilAQuorumReturns(t *testing.T) {
	const earlierCount = 5
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	f.intercept(onRoute(protocol.RouteAttest, failWith(protocol.CodeUnavailable)), f.aggregators[:2]...)
	canceledCtx, cancel := context.WithCancel(f.ctx)
	cancel()
	for range earlierCount {
		f.get(c, "key")
		expectEqual(t, "a canceled Attest fails", getError(c.Attest(canceledCtx)) != nil, true)
	}
	expectNotCovered(t, c.Close(f.ctx), true)

	f.restartProcess()
	f.change(func() { f.aggregators[2].attestations = nil })
	c = f.newClient(options)
	f.get(c, "key")
	expectNotCovered(t, c.Close(f.ctx), true)
	expectEqual(t, "sent attestations", len(f.listAttestations(f.aggregators[2])), 2)

	f.restartProcess()
	f.intercept(nil, f.aggregators...)
	expectError(t, f.newClient(options).Close(f.ctx), nil)
	expectEqual(t, "attestations of the returned aggregators", len(f.listAttestations(f.aggregators[:2]...)), earlierCount+1)
	expectEqual(t, "stored keys", countKeys(options.Store, "attestation/")+countKeys(options.Store, "matched/"), 0)
}
