// Package admission shares the capacity of a server or an edge among its clients.
package admission

import (
	"slices"
	"time"
)

// Every request waits for the whole batch that it is in, and for those before it. So no order of requests protects a
// light client from a heavy one: the batches must stay small. One rule does that. While the cluster has light
// clients, each flow is submitted at no more than the rate of a ShareController. A flow is a connection or a publisher (journal/fair-shares.md).
const (
	// DefaultShareRate is in units of cost a second. A key that is read costs 1.
	DefaultShareRate = 40_000
	// Beyond SharedKeysPerCore unanswered keys, which are about 60 ms of work, the connections of a node hold equal parts.
	SharedKeysPerCore = 4096
	// A flow may be shareBurst ahead of its rate. One request puts it at most maxShareDeficit ahead.
	shareBurst      = 20 * time.Millisecond
	maxShareDeficit = 3 * time.Second
	// maxShareCredit bounds the unused time that one step may use.
	maxShareCredit = 100 * time.Millisecond
	// A request that would wait for longer than MaxShareWait is refused.
	MaxShareWait = 4 * time.Second
	// A request of up to MaxLightCost shows a light client, unless its connection has recently exceeded a share.
	MaxLightCost = 32
)

// Demand describes a request to a ShareQueue.
type Demand struct {
	Connection, Flow uint64
	// Cost is 0 for a request that is never delayed.
	Cost int
	// IsLarge requests may get less than the configured rate. Others may be those of many clients behind a proxy, or the backlog of one key.
	IsLarge bool
	// ExceedsShare is set by ShareQueue.Advance.
	ExceedsShare bool
}

// NewReadDemand describes a read of keyCount keys.
func NewReadDemand(connection uint64, keyCount int) Demand {
	return Demand{Connection: connection, Flow: connection, Cost: keyCount, IsLarge: keyCount > MaxLightCost}
}

// ShareQueue delays the requests of flows that exceed the share rate, and keeps the order within each flow.
// It is not safe for concurrent use.
type ShareQueue[Request any] struct {
	// IsObsolete, if set, is asked about a request that becomes due after a wait. An obsolete one is refused at no cost to its flow.
	IsObsolete func(Request) bool

	controller *ShareController
	deficits   map[uint64]flowDeficit
	// stepTime is that of the previous Advance.
	stepTime time.Duration
	waiting  []delayedRequest[Request]
}

// flowDeficit is how far a flow is ahead of the controller's rate and of the configured one. Both are in time at the configured rate.
type flowDeficit struct{ current, configured time.Duration }

type delayedRequest[Request any] struct {
	request     Request
	demand      *Demand
	arrivalTime time.Duration
}

// NewShareQueue returns an empty queue.
func NewShareQueue[Request any](controller *ShareController) *ShareQueue[Request] {
	return &ShareQueue[Request]{controller: controller, deficits: map[uint64]flowDeficit{}}
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// Advance adds arrivals, which demands describe, and removes the requests to submit now and those to refuse.
func (q *ShareQueue[Request]) Advance(now time.Duration, hasLightClients bool, arrivals []Request, demands []Demand) (due, refused []Request) {
	for index, request := range arrivals {
		q.waiting = append(q.waiting, delayedRequest[Request]{request, &demands[index], now})
	}
	// A late step gets the requests of a longer time, so it gives the credit of that time.
	credit, factor := min(now-q.stepTime, maxShareCredit), q.controller.GetFactor()
	currentCredit, backlogs, hasHeavyFlow := scaleDuration(credit, factor), map[uint64]time.Duration{}, false
	q.decayDeficits(now-q.stepTime-credit, factor)
	due = make([]Request, 0, len(q.waiting))
	q.waiting = slices.DeleteFunc(q.waiting, func(next delayedRequest[Request]) bool {
		demand := next.demand
		deficit, duration := q.deficits[demand.Flow], min(time.Duration(demand.Cost)*time.Second/time.Duration(q.controller.rate), maxShareDeficit)
		charge := min(duration, scaleDuration(maxShareDeficit, factor))
		if !demand.IsLarge {
			charge = scaleDuration(duration, min(factor, 1))
		}
		switch isDue := !hasLightClients || deficit.current <= currentCredit+scaleDuration(shareBurst, min(factor, 1)); {
		case isDue && next.arrivalTime < now && q.IsObsolete != nil && q.IsObsolete(next.request):
			refused = append(refused, next.request)
			return true
		case !hasLightClients:
		case isDue:
			deficit.current += charge
		case now-next.arrivalTime+scaleDuration(backlogs[demand.Flow], 1/factor) < MaxShareWait:
			demand.ExceedsShare, backlogs[demand.Flow] = true, backlogs[demand.Flow]+charge
			return false
		default:
			demand.ExceedsShare, refused = true, append(refused, next.request)
			return true
		}
		deficit.configured = min(deficit.configured+duration, credit+2*shareBurst)
		q.deficits[demand.Flow], demand.ExceedsShare, due = deficit, deficit.configured > credit+shareBurst, append(due, next.request)
		hasHeavyFlow = hasHeavyFlow || demand.ExceedsShare
		return true
	})
	if q.decayDeficits(credit, factor); hasHeavyFlow || len(q.waiting) > 0 {
		q.controller.recordHeavyFlow(now, hasLightClients, len(q.waiting) > 0)
	}
	q.stepTime = now
	return due, refused
}

func (q *ShareQueue[Request]) decayDeficits(elapsed time.Duration, factor float64) {
	for flow, deficit := range q.deficits {
		if deficit = (flowDeficit{max(0, deficit.current-scaleDuration(elapsed, factor)), max(0, deficit.configured-elapsed)}); deficit == (flowDeficit{}) {
			delete(q.deficits, flow)
		} else {
			q.deficits[flow] = deficit
		}
	}
}

// IsEmpty reports whether no request waits.
func (q *ShareQueue[Request]) IsEmpty() bool { return len(q.waiting) == 0 }
