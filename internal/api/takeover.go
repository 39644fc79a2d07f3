package api

import (
	ledgerapi "github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteTakeover is the route on which a server or an aggregator proves that a later configuration has taken over, or that a later owner policy is final.
const RouteTakeover = "/v4/takeover" // TakeoverRequest, TakeoverResponse

// TakeoverRequest has the sequences of the configuration that is active for the caller, and of its latest owner policy.
type TakeoverRequest struct {
	Sequence, PolicySequence uint64
}

// Code implements wire.Message.
func (r *TakeoverRequest) Code(c *wire.Codec) {
	c.Uint(&r.Sequence)
	c.Uint(&r.PolicySequence)
}

// TakeoverResponse answers a TakeoverRequest.
type TakeoverResponse struct {
	// Final is the sender's latest final block, or nil unless it has a later active configuration or a later policy.
	Final *ledgerapi.FinalState
}

// Code implements wire.Message.
func (r *TakeoverResponse) Code(c *wire.Codec) { wire.Optional(c, &r.Final) }
