package server

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestEdgeGetsNoPageSlotOfTheAggregators(t *testing.T) {
	t.Parallel()
	edgeKey := protocol.GenerateKey()
	c := startCluster(t, 3, 0, func(config *Config) {
		config.Edges = protocol.EdgeList{{URL: "https://" + testutil.ReserveAddress(t), PublicKey: edgeKey.Public()}}
	})
	target := c.replicas[0]
	waitUntil(t, "the edge is registered", func() bool { return target.running.ledger.view.Load() != nil })
	testutil.RequireNoError(t, target.running.pageSlots[pageClass{mayBeSlow: true}].Acquire(t.Context(), maxConcurrentPages))
	edge := c.dial(target, transport.ClientOptions{Key: edgeKey})
	if err := c.call(edge, protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, new(protocol.RecordsResponse)); !protocol.HasCode(err, protocol.CodeOverloaded) {
		t.Errorf("with the anonymous slots taken, an edge's request for a page returned %v; expected status 429", err)
	}
}

func TestOmittedValuesHoldNoMemory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	(&session{cluster: c}).requireWrite(c.replicas[0], c.makeOwnerWrite("key", 1, make([]byte, directory.MaxInlineValueBytes)))
	lookups, heldBytes := make([]directory.Lookup, protocol.MaxRequestKeys), 0
	testutil.RequireNoError(t, readKeys(c.replicas[0].running.store, slices.Repeat([]protocol.KeyQuery{{Key: "key", KnownVersion: 1}}, len(lookups)), lookups))
	for index := range lookups {
		heldBytes += cap(lookups[index].Value)
	}
	if heldBytes > 0 {
		t.Errorf("the omitted values hold %d bytes", heldBytes)
	}
}
