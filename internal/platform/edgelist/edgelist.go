// Package edgelist serves protocol.RouteEdges, on servers and on edges.
package edgelist

import (
	"bytes"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var unchangedResponse = wire.Encode(new(protocol.EdgesResponse))

// Advertiser tells clients the provider's edges. It is safe for concurrent use.
type Advertiser struct{ current atomic.Pointer[encodedList] }

type encodedList struct {
	digest   protocol.Hash
	response []byte
}

// NewAdvertiser registers the route on server. It refuses calls until SetEdges.
func NewAdvertiser(server *inbound.Server) *Advertiser {
	advertiser := new(Advertiser)
	server.Handle(protocol.RouteEdges, len(protocol.Hash{}), advertiser.answerCall)
	return advertiser
}

// SetEdges replaces the list.
func (a *Advertiser) SetEdges(edges protocol.EdgeList) {
	a.current.Store(&encodedList{edges.ComputeDigest(), wire.Encode(&protocol.EdgesResponse{Edges: &edges})})
}

func (a *Advertiser) answerCall(call *inbound.Call) {
	switch current := a.current.Load(); {
	case current == nil:
		call.Fail(protocol.Errorf(protocol.CodeUnavailable, "this node has no list of edges yet"))
	case bytes.Equal(call.Request, current.digest[:]):
		call.Respond(unchangedResponse)
	default:
		call.Respond(current.response)
	}
}
