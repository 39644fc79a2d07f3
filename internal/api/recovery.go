package api

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteCompareLog is a route of an aggregator, which signs the response.
const RouteCompareLog = "/v4/compare-log" // CompareRequest, LogComparison

// CompareRequest asks how an aggregator's log relates to a replica's log of Size entries.
type CompareRequest struct {
	Size uint64
	// WithPage asks for the entries from index Size on, with their values. The aggregator then takes the entry at that index from no page that may be older than the request.
	WithPage bool
}

// Code implements wire.Message.
func (r *CompareRequest) Code(c *wire.Codec) {
	c.Uint(&r.Size)
	c.Bool(&r.WithPage)
}

// LogComparison answers a CompareRequest.
type LogComparison struct {
	// IsRecovered is false while the aggregator's disk may be outdated.
	IsRecovered bool
	// The aggregator retains the entries from FirstIndex up to Size. If its log will outgrow the replica's, Size includes the entries that it has yet to replay.
	FirstIndex, Size uint64
	// Prefix is the head of its log at the smaller of the two replayed sizes. It is zero if the aggregator lacks those hashes.
	Prefix protocol.TreeHead
	// View is the largest checkpoint that it knows, or zero.
	View protocol.Checkpoint
	// Page may be nil.
	Page *Page
}

// Code implements wire.Message.
func (r *LogComparison) Code(c *wire.Codec) {
	c.Bool(&r.IsRecovered)
	c.Uint(&r.FirstIndex)
	c.Uint(&r.Size)
	r.Prefix.Code(c)
	r.View.Code(c)
	wire.Optional(c, &r.Page)
}
