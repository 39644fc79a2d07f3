package server

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// publisherFlowBit separates the flows of publishers from those of connections.
const publisherFlowBit = 1 << 63

// takeDueRequests adds arrivals to queue, and returns the requests to submit now and those to refuse.
func takeDueRequests[Request any](r *replica, queue *admission.ShareQueue[Request], arrivals []Request, getDemand func(Request) admission.Demand) (due, refused []Request) {
	now, demands := time.Since(r.sequencer.startTime), make([]admission.Demand, len(arrivals))
	for index, request := range arrivals {
		demands[index] = getDemand(request)
	}
	if due, refused = queue.Advance(now, r.sequencer.getStatus().HasLightClients, arrivals, demands); len(arrivals) > 0 {
		r.sequencer.update(func(core *sequencingCore, now time.Duration) { core.ClassifyClients(now, demands) })
	}
	return due, refused
}

// recordLatency takes an answered tick.
func (r *replica) recordLatency(tick agreedTick) {
	now, kind, latency := time.Since(r.sequencer.startTime), admission.KindReads, time.Duration(math.MaxInt64)
	for _, pending := range tick.Submissions {
		if requests := &pending.Requests; len(requests.reads)+len(requests.writes) > 0 && now-pending.SubmitTime < latency {
			kind, latency = requests.getKind(), now-pending.SubmitTime
		}
	}
	if latency <= now {
		r.shares.RecordLatency(now, kind, latency)
	}
}

func (g *requestGroup) getKind() admission.SubmissionKind {
	switch {
	case len(g.writes) == 0:
		return admission.KindReads
	case g.writes[0].isLarge():
		return admission.KindLargeWrites
	}
	return admission.KindSmallWrites
}

func (w *writeCall) isLarge() bool {
	return sequencing.IsLargeRequest(len(w.request.Writes), len(w.call.Request))
}

// getDemand exempts a registered node: the batch of an edge has the reads of many clients.
func (read *readCall) getDemand() admission.Demand {
	demand := admission.Demand{Connection: read.call.GetConnectionID(), Flow: read.call.GetConnectionID()}
	if !read.call.IsFromRegisteredNode() {
		demand = admission.NewReadDemand(demand.Connection, read.keyCount)
	}
	return demand
}

const (
	signerWindow       = 100 * time.Millisecond
	maxUnchargedWrites = 32
)

// recentSigners counts the single small writes of each signer in the current signerWindow.
type recentSigners struct {
	windowEnd   time.Time
	writeCounts map[protocol.PublicKey]int
}

func (s *recentSigners) addWrite(signer protocol.PublicKey) (writeCount int) {
	if now := time.Now(); now.After(s.windowEnd) {
		*s = recentSigners{now.Add(signerWindow), make(map[protocol.PublicKey]int, len(s.writeCounts))}
	}
	s.writeCounts[signer]++
	return s.writeCounts[signer]
}

// getWriteDemand charges a request to the signer of its first write, however many connections that publisher opens.
// Anybody can copy a write from the log, so one that is applied already counts for the connection. So do a signer's
// first single small writes in each signerWindow, which are not worth a lookup. The caller holds writeShareMutex.
func (r *replica) getWriteDemand(call *writeCall) admission.Demand {
	connection, first := call.call.GetConnectionID(), &call.request.Writes[0].Write
	demand := admission.Demand{Connection: connection, Flow: connection, Cost: sequencing.GetWriteCost(len(call.request.Writes), len(call.call.Request))}
	demand.IsLarge = call.isLarge() && !isKeyBacklog(call.request.Writes, demand.Cost)
	if slices.Contains(call.isValid, false) || (demand.Cost == sequencing.GetWriteCost(1, 0) && r.recentSigners.addWrite(first.Signer) <= maxUnchargedWrites) {
		return demand
	}
	if call.wasUnapplied = r.isVersionFree(first); call.wasUnapplied {
		demand.Flow = publisherFlowBit | binary.BigEndian.Uint64(first.Signer[:])
	}
	return demand
}

// isKeyBacklog reports whether writes are small and of one key. An SDK merges single ones into such a request when they have to wait,
// so a lower rate than theirs would sustain its own cause.
func isKeyBacklog(writes []protocol.WriteWithValue, cost int) bool {
	return cost == sequencing.GetWriteCost(len(writes), 0) && !slices.ContainsFunc(writes, func(next protocol.WriteWithValue) bool { return next.Write.Key != writes[0].Write.Key })
}

// isAppliedElsewhere reports whether call is a hedged copy, and another was applied while it waited. A client that still needs the receipts sends it again.
func (r *replica) isAppliedElsewhere(call *writeCall) bool {
	writes := call.request.Writes
	return call.wasUnapplied && !r.isVersionFree(&writes[0].Write) && !r.isVersionFree(&writes[len(writes)-1].Write)
}

// countEarlyChecks returns how many signatures of call are verified on arrival. If it may wait for its share, the first suffices to name its flow.
func (r *replica) countEarlyChecks(call *writeCall) int {
	if count := len(call.request.Writes); count < minPartWrites || !r.sequencer.getStatus().HasLightClients {
		return count
	}
	return 1
}

// A large request is submitted in parts, each once the previous one is signed. They are smaller beside light clients.
const (
	maxPartCount = 64
	// minPartWrites applies while writes wait for their share, and idlePartWrites otherwise. A KiB counts as a write.
	minPartWrites, idlePartWrites = 64, 256
)

// getPartCost returns the writeCall.partCost of requests that are due now. The caller holds writeShareMutex.
func (r *replica) getPartCost() int {
	switch {
	case !r.sequencer.getStatus().HasLightClients:
		return sequencing.GetWriteCost(sequencing.MaxSubmissionWrites, sequencing.MaxSubmissionBytes)
	case r.writeShares.IsEmpty():
		return max(r.shares.GetTickCost(), sequencing.GetWriteCost(idlePartWrites, 0))
	}
	return max(r.shares.GetTickCost(), sequencing.GetWriteCost(minPartWrites, 0))
}

// selectNextPart advances partBegin and partEnd.
func (w *writeCall) selectNextPart() {
	writes, byteCount := w.request.Writes, 0
	for w.partBegin = w.partEnd; w.partEnd < len(writes); w.partEnd++ {
		if count := w.partEnd - w.partBegin; count*maxPartCount >= len(writes) && sequencing.GetWriteCost(count, byteCount) >= w.partCost {
			return
		}
		if next := writes[w.partEnd]; !isLargeValue(next) {
			byteCount += len(next.Write.Key) + len(next.Value)
		}
	}
}

func (w *writeCall) hasNextPart() bool { return w.partEnd < len(w.request.Writes) }

// submitNextParts moves the calls that have another part from signed to new submissions.
func (r *replica) submitNextParts(signed *requestGroup) {
	signed.writes = slices.DeleteFunc(signed.writes, func(call *writeCall) bool {
		hasNextPart := call.hasNextPart()
		if hasNextPart {
			r.startPart(call)
		}
		return hasNextPart
	})
}
