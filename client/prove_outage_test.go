package client_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestProofIsNotReportedLostWhileItsAggregatorIsDown(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Store: client.NewMemoryStore()})
	operation := f.get(c, "key").Operation
	holderKey := f.attest(c).Acknowledgments[0].Aggregator
	holder := f.aggregators[slices.IndexFunc(f.aggregators, func(node *mockNode) bool { return node.key.Public() == holderKey })]
	for range 3 {
		f.change(func() { f.commit(true) })
	}
	f.intercept(onRoute(protocol.RouteBundleProof, failWith(protocol.CodeNotFound)), f.aggregators...)
	expectError(t, getError(c.ProveOperation(f.ctx, operation)), client.ErrNotFound)

	f.intercept(failWith(protocol.CodeUnavailable), holder)
	_, err := c.ProveOperation(f.ctx, operation)
	expectError(t, err, client.ErrUnavailable)
	expectEqual(t, "the error is also ErrNotFound", errors.Is(err, client.ErrNotFound), false)

	f.intercept(nil, holder)
	expectError(t, getError(c.ProveOperation(f.ctx, operation)), nil)
}
