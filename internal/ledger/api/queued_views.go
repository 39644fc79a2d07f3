package api

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteQueuedViews takes a QueuedViewsRequest and returns QueuedViews.
const RouteQueuedViews = "/v1/ledger/views"

// QueuedViewsPageSize bounds QueuedViews.Views.
const QueuedViewsPageSize = 4096

// QueuedViewsRequest asks for the views of Log from Cursor, which is 0 or the NextCursor of the same validator.
type QueuedViewsRequest struct {
	Log    protocol.Hash
	Cursor uint64
}

// Code implements wire.Message.
func (r *QueuedViewsRequest) Code(c *wire.Codec) {
	r.Log.Code(c)
	c.Uint(&r.Cursor)
}

// QueuedViews has views of the valid direct attestations that a validator has received, even if its mempool refused them.
type QueuedViews struct {
	NextCursor uint64
	Views      []protocol.Checkpoint
}

// Code implements wire.Message.
func (q *QueuedViews) Code(c *wire.Codec) {
	c.Uint(&q.NextCursor)
	wire.List(c, &q.Views, QueuedViewsPageSize)
}
