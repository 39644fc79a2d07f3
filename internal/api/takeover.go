package api

import (
	ledgerapi "github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteTakeover is the route on which a server or an aggregator proves that a later configuration has taken over.
const RouteTakeover = "/v4/takeover" // TakeoverRequest, TakeoverResponse

// TakeoverRequest has the sequence of the configuration that is active for the caller.
type TakeoverRequest struct {
	Sequence uint64
}

// Code implements wire.Message.
func (r *TakeoverRequest) Code(c *wire.Codec) { c.Uint(&r.Sequence) }

// TakeoverResponse answers a TakeoverRequest.
type TakeoverResponse struct {
	// Final is the sender's latest final block, or nil unless a later configuration is active in it.
	Final *ledgerapi.FinalState
}

// Code implements wire.Message.
func (r *TakeoverResponse) Code(c *wire.Codec) { wire.Optional(c, &r.Final) }
