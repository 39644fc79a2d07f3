package server

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/sequencing"
)

// publisherFlowBit separates the flows of publishers from those of connections.
const publisherFlowBit = 1 << 63

// takeDueRequests adds arrivals to queue, and returns the requests to submit now and those to refuse.
func takeDueRequests[Request any](r *replica, queue *sequencing.ShareQueue[Request], arrivals []Request, getDemand func(Request) sequencing.Demand) (due, refused []Request) {
	now, demands := time.Since(r.sequencer.startTime), make([]sequencing.Demand, len(arrivals))
	for index, request := range arrivals {
		demands[index] = getDemand(request)
	}
	if due, refused = queue.Advance(now, r.sequencer.getStatus(), arrivals, demands); len(arrivals) > 0 {
		r.sequencer.update(func(core *sequencingCore, now time.Duration) { core.ClassifyClients(now, demands) })
	}
	return due, refused
}

// getDemand exempts a registered node: the batch of an edge has the reads of many clients.
func (read *readCall) getDemand() sequencing.Demand {
	demand := sequencing.Demand{Connection: read.call.GetConnectionID(), Flow: read.call.GetConnectionID()}
	if !read.call.IsFromRegisteredNode() {
		demand.Cost = read.keyCount
	}
	return demand
}

// getWriteDemand charges a request to the signer of its first write, however many connections that publisher opens.
// Anybody can copy a write from the log, so one that is applied already counts for the connection. So does a single
// small write, which is not worth a lookup.
func (r *replica) getWriteDemand(call *writeCall) sequencing.Demand {
	connection, first := call.call.GetConnectionID(), &call.request.Writes[0].Write
	demand := sequencing.Demand{Connection: connection, Flow: connection, Cost: sequencing.GetWriteCost(len(call.request.Writes), len(call.call.Request))}
	demand.IsLarge = sequencing.IsLargeRequest(len(call.request.Writes), len(call.call.Request))
	if demand.Cost == sequencing.GetWriteCost(1, 0) || slices.Contains(call.isValid, false) {
		return demand
	}
	if r.isVersionFree(first) {
		demand.Flow = publisherFlowBit | binary.BigEndian.Uint64(first.Signer[:])
	}
	return demand
}
