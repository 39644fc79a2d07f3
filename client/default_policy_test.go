package client_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// newDefaultClient returns a reader with the SDK's default policy.
func (f *fixture) newDefaultClient() *client.Client {
	return must(f.network.NewClient(client.Options{ManualAttestation: true}))
}

// startLargerFork returns a server that lacks the revocation of "alice/key", and whose views are beyond the aggregators' log.
func (f *fixture) startLargerFork() *mockNode {
	f.appendWrite("alice", "alice/key", "revoked")
	fork := f.startFork()
	f.appendWrite("alice", "alice/key", "current")
	f.change(func() {
		for f.answersViews = true; fork.log.Size() <= f.log.Size(); {
			fork.log.AppendTick(protocol.Hash{})
		}
	})
	return fork
}

func TestDefaultPolicyReturnsNoRevokedKey(t *testing.T) {
	t.Parallel()
	for pausedCount := range 5 {
		t.Run(fmt.Sprint("pausedCount=", pausedCount), func(t *testing.T) {
			f := newFixture(t)
			fork, c := f.startLargerFork(), f.newDefaultClient()
			f.intercept(stallCall, f.aggregators[:pausedCount]...)
			for range 2 {
				item, err := c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key")
				expectError(t, err, client.ErrUnconfirmed)
				expectEqual(t, "value", string(item.Value), "")
			}
		})
	}
}

func TestDefaultPolicyReadsWithoutOneAggregatorAndTheLedger(t *testing.T) {
	t.Parallel()
	for member := range 4 {
		t.Run(fmt.Sprint("member=", member), func(t *testing.T) {
			f := newFixture(t)
			c := f.newDefaultClient()
			f.get(c, "key")
			f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
			f.intercept(stallCall, append(f.validators, f.aggregators[member])...)
			expectEqual(t, "confirmed", f.get(c, "key").Confirmed, true)
		})
	}
}

func TestContinueAfterViolationReadsAConvictedLogWithoutAPolicy(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.state.Logs[0].Progress.Convicted = true })
	c := must(f.network.NewClient(client.Options{ManualAttestation: true, ContinueAfterViolation: true}))
	expectEqual(t, "confirmed", f.get(c, "key").Confirmed, false)
}
