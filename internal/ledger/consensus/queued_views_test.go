package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestQueuedViewsIncludeThoseOfARefusedAttestation(t *testing.T) {
	t.Parallel()
	c, log := newContractCluster(t, protocol.FinalityQuorum, 7), protocoltest.NewLog()
	c.runSlots(4)
	validator := c.members[0]
	validator.core.mempool.limits.ClassBlocks = 1
	var views []protocol.Checkpoint
	var err error
	for err == nil {
		views = append(views, log.AppendTick(protocol.Hash{}))
		_, err = c.submitDirectAttestation(validator, log, fmt.Sprint("client", len(views)), 0, views[len(views)-1])
	}
	page := validator.core.GetQueuedViews(&api.QueuedViewsRequest{Log: log.ID})
	if !protocol.HasCode(err, protocol.CodeOverloaded) || !slices.Equal(page.Views, views) {
		t.Fatalf("the validator lists %d of %d views after the error %v", len(page.Views), len(views), err)
	}
}

func TestQueuedViewsAreDistinctBoundedAndPaged(t *testing.T) {
	core, log := new(Core), protocol.Hash{1}
	addView := func(size, slot uint64) {
		attestation := &protocol.Attestation{Views: []protocol.Checkpoint{{TreeHead: protocol.TreeHead{Size: size}}}}
		core.mempool.queuedViews.addAttestation(wire.Encode(&protocol.Transaction{Log: log, DirectAttestation: attestation}), slot)
	}
	requirePage := func(cursor, firstSize uint64, viewCount int) (nextCursor uint64) {
		t.Helper()
		page := core.GetQueuedViews(&api.QueuedViewsRequest{Log: log, Cursor: cursor})
		if len(page.Views) != viewCount || (viewCount > 0 && page.Views[0].Size != firstSize) {
			t.Fatalf("cursor %d gives %d views; expected %d from size %d", cursor, len(page.Views), viewCount, firstSize)
		}
		return page.NextCursor
	}
	addView(1, 1)
	addView(1, 1)
	cursor := requirePage(requirePage(0, 1, 1), 0, 0)
	for size := range uint64(maxQueuedViews + 9) {
		addView(size+1, 1)
	}
	cursor = requirePage(requirePage(cursor, 10, api.QueuedViewsPageSize), 10+api.QueuedViewsPageSize, api.QueuedViewsPageSize)
	requirePage(1<<64-1, 10, api.QueuedViewsPageSize)
	log = protocol.Hash{2}
	requirePage(cursor, 0, 0)
	addView(20, 2)
	requirePage(cursor, 20, 1)
	core.slot = 3 + maxWaitingSlots
	requirePage(0, 0, 0)
}
