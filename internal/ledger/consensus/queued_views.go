package consensus

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxQueuedViews = 4 * api.QueuedViewsPageSize
	// cursorsPerSlot keeps the cursors of a restarted validator apart from its earlier ones.
	cursorsPerSlot = 1 << 20
)

// queuedViews holds the latest distinct views of one log's direct attestations, in order of arrival. Aggregators
// read them, because only a holder of the log can tell a victim's view from those that fill the direct lane.
type queuedViews struct {
	log         protocol.Hash
	firstCursor uint64
	views       []protocol.Checkpoint
	// arrivalSlots has an element for each of views.
	arrivalSlots map[protocol.TreeHead]uint64
}

// removeOldest also applies the mempool's expiry, because an aggregator that starts from a listing needs a proof for each old view.
func (q *queuedViews) removeOldest(slot uint64) {
	for len(q.views) > maxQueuedViews || (len(q.views) > 0 && q.arrivalSlots[q.views[0].TreeHead]+maxWaitingSlots < slot) {
		delete(q.arrivalSlots, q.views[0].TreeHead)
		q.views, q.firstCursor = q.views[1:], q.firstCursor+1
	}
}

// addAttestation takes a transaction that the application has admitted to api.ClassQueued.
func (q *queuedViews) addAttestation(data []byte, slot uint64) {
	var transaction protocol.Transaction
	if wire.Decode(data, &transaction) != nil || transaction.DirectAttestation == nil {
		return
	}
	if transaction.Log != q.log {
		*q = queuedViews{log: transaction.Log, firstCursor: slot * cursorsPerSlot, arrivalSlots: map[protocol.TreeHead]uint64{}}
	}
	for _, view := range transaction.DirectAttestation.Views {
		if _, found := q.arrivalSlots[view.TreeHead]; !found {
			q.views, q.arrivalSlots[view.TreeHead] = append(q.views, view), slot
		}
	}
	q.removeOldest(slot)
}

// GetQueuedViews returns the page at request.Cursor, or the first page if that cursor is not retained.
func (c *Core) GetQueuedViews(request *api.QueuedViewsRequest) *api.QueuedViews {
	q := &c.mempool.queuedViews
	if q.removeOldest(c.slot); request.Log != q.log {
		return new(api.QueuedViews)
	}
	viewCount, start := uint64(len(q.views)), request.Cursor-min(request.Cursor, q.firstCursor)
	if start > viewCount {
		start = 0
	}
	end := min(viewCount, start+api.QueuedViewsPageSize)
	return &api.QueuedViews{NextCursor: q.firstCursor + end, Views: slices.Clone(q.views[start:end])}
}
