package edge

import (
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxSmallRequestBytes = 16 << 10
	// Beyond sharedForwardedCalls, the connections hold equal parts, because a server sees them all as one.
	sharedForwardedCalls = 2048
)

func (e *edge) registerForwardedRoutes() {
	for route, maxRequestBytes := range map[string]int{
		protocol.RouteWrite: protocol.MaxMessageBytes, protocol.RouteConfirmedWrite: protocol.MaxMessageBytes,
		protocol.RouteCommitment: protocol.MaxCommitmentRequestBytes, protocol.RouteProof: maxQueryBytes, protocol.RouteHolder: maxQueryBytes,
		protocol.RouteEntries: maxQueryBytes, protocol.RouteRecords: maxQueryBytes, protocol.RouteServerState: 0,
	} {
		e.node.PublicServer.Handle(route, maxRequestBytes, func(call *inbound.Call) {
			if e.isStopping.Load() {
				call.Fail(errStopping)
			} else {
				e.forwardCall(call, route)
			}
		})
	}
}

func (u *upstream) selectPool(route string, requestBytes int) *serverPool {
	switch {
	case route == protocol.RouteRead || route == protocol.RouteConfirmedRead:
		return u.largeReads
	case route == protocol.RouteEntries || route == protocol.RouteRecords:
		return u.pages
	case requestBytes > maxSmallRequestBytes:
		return u.largeWrites
	}
	return u.smallCalls
}

// forwardCall answers call with a server's response to the same request. It does not block.
func (e *edge) forwardCall(call *inbound.Call, route string) {
	isWrite := route == protocol.RouteWrite || route == protocol.RouteConfirmedWrite
	if err := e.outage.checkStall(); err != nil && isWrite {
		e.metrics.forwardedCalls.WithLabelValues(route, "failed").Inc()
		call.Fail(err)
		return
	}
	if !e.forwardedCalls.Reserve(call.GetConnectionID(), 1, maxSmallCalls, sharedForwardedCalls) {
		e.metrics.overloads.Inc()
		call.Fail(errOverloaded)
		return
	}
	e.calls.Go(func() {
		defer e.forwardedCalls.Release(call.GetConnectionID(), 1)
		if isWrite {
			defer e.outage.watchBatch(0, func() { call.Fail(newOutageRefusal()) })(false)
		}
		response, err := e.upstream.Load().selectPool(route, len(call.Request)).callServer(call.Context(), route, call.Request)
		if err != nil {
			e.metrics.forwardedCalls.WithLabelValues(route, "failed").Inc()
			call.Fail(e.outage.convertForwardedError(route, err))
			return
		}
		e.metrics.forwardedCalls.WithLabelValues(route, "answered").Inc()
		call.ListSharedValues = func() []inbound.SharedValue { return listSharedValues(route, response) }
		call.Respond(response)
		transport.RecycleResponse(response)
	})
}

// listSharedValues returns the values in the response to a read. It hashes them itself, so that one faulty server spoils no other's response.
func listSharedValues(route string, encoded []byte) (values []inbound.SharedValue) {
	var response protocol.ReadResponse
	message := map[string]wire.Message{protocol.RouteRead: &response, protocol.RouteConfirmedRead: &protocol.ConfirmedResponse{Receipt: &response}}[route]
	if message == nil || wire.DecodeShared(encoded, message) != nil {
		return nil
	}
	for _, result := range response.Results {
		values = append(values, inbound.SharedValue{Bytes: result.Value, Hash: protocol.HashBytes(result.Value)})
	}
	return values
}
