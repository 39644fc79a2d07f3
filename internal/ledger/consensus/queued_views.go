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
	isHeld      map[protocol.TreeHead]bool
}

// addAttestation takes a transaction that the application has admitted to api.ClassQueued.
func (q *queuedViews) addAttestation(data []byte, slot uint64) {
	var transaction protocol.Transaction
	if wire.Decode(data, &transaction) != nil || transaction.DirectAttestation == nil {
		return
	}
	if transaction.Log != q.log {
		*q = queuedViews{log: transaction.Log, firstCursor: slot * cursorsPerSlot, isHeld: map[protocol.TreeHead]bool{}}
	}
	for _, view := range transaction.DirectAttestation.Views {
		if q.isHeld[view.TreeHead] {
			continue
		}
		if q.views, q.isHeld[view.TreeHead] = append(q.views, view), true; len(q.views) > maxQueuedViews {
			delete(q.isHeld, q.views[0].TreeHead)
			q.views, q.firstCursor = q.views[1:], q.firstCursor+1
		}
	}
}

// GetQueuedViews returns the page at request.Cursor, or the first page if that cursor is not retained.
func (c *Core) GetQueuedViews(request *api.QueuedViewsRequest) *api.QueuedViews {
	q := &c.mempool.queuedViews
	if request.Log != q.log {
		return new(api.QueuedViews)
	}
	viewCount, start := uint64(len(q.views)), request.Cursor-min(request.Cursor, q.firstCursor)
	if start > viewCount {
		start = 0
	}
	end := min(viewCount, start+api.QueuedViewsPageSize)
	return &api.QueuedViews{NextCursor: q.firstCursor + end, Views: slices.Clone(q.views[start:end])}
}
