package client_test

import (
	"encoding/json"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

func TestDirectlyAttestedOperationCanBeProven(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Store: client.NewMemoryStore()})
	operation := f.get(c, "key").Operation
	f.intercept(failWith(protocol.CodeForbidden), f.aggregators[:2]...)
	posted, err := c.Attest(f.ctx)
	expectError(t, err, client.ErrNotCovered)
	f.change(func() { f.state.Logs[0].DirectReceipts = []contract.DirectReceipt{{AttestationHash: posted[0].Hash}} })
	expectEqual(t, "direct", f.attest(c).Direct, true)

	f.intercept(nil, f.aggregators...)
	expectError(t, getError(c.ProveOperation(f.ctx, operation)), client.ErrNotFinal)
	f.change(func() {
		f.commit(true)
		for _, aggregator := range f.aggregators {
			aggregator.epoch = 1
		}
	})
	expectError(t, getError(verify.CheckAttestation(f.genesis, must(json.Marshal(must(c.ProveOperation(f.ctx, operation)))))), nil)
}

func TestEpochOfAnEvictedLogIsNotCalledUndecided(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	operation := f.get(c, "key").Operation
	f.attest(c)
	configuration, _, _ := f.startReplacements()
	configuration.Descriptor.Generation = 4
	f.change(func() {
		f.state.Logs = []contract.LogState{{ID: configuration.Descriptor.ComputeID(), Configurations: []protocol.LogConfiguration{configuration}}}
	})
	f.intercept(onRoute(protocol.RouteProgress, failWith(protocol.CodeNotFound)), f.aggregators...)
	f.restartProcess()
	expectError(t, getError(f.newClient(options).ProveOperation(f.ctx, operation)), nil)
}
