package api

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteOffer is a route of a server.
const RouteOffer = "/v4/offer" // Offer, empty

// MaxOfferBytes exceeds the size of the largest Offer.
const MaxOfferBytes = 128 * (protocol.MaxGroupSize + 1)

// Offer has the cosignatures of a quorum, for which the server owes the aggregators a checkpoint.
type Offer struct {
	Cosignatures []protocol.Cosignature
}

// Code implements wire.Message.
func (o *Offer) Code(c *wire.Codec) { wire.List(c, &o.Cosignatures, protocol.MaxGroupSize) }
