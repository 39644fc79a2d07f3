package sequencing

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Every request waits for the whole batch that it is in, and for those before it. So no order of requests protects a
// light client from a heavy one: the batches must stay small. One rule does that. While the cluster has light
// clients, each flow is submitted at no more than the share rate. A flow is a connection or a publisher (journal/fair-shares.md).
const (
	// DefaultShareRate is in units of cost a second. A key that is read costs 1.
	DefaultShareRate = 40_000
	// writeCost is that of one write, or of pacedWriteBytes of a request if that is more.
	writeCost = 8
	// A flow may be shareBurst ahead of its rate. One request puts it at most maxShareDebt ahead.
	shareBurst   = 20 * time.Millisecond
	maxShareDebt = 3 * time.Second
	// maxShareCredit bounds the unused time that one step may use.
	maxShareCredit = 100 * time.Millisecond
	// A request that would wait for longer than maxShareWait is refused.
	maxShareWait = 4 * time.Second
	// A request of up to maxLightCost shows a light client, unless its connection has exceeded a share within heavyDuration.
	maxLightCost  = 32
	heavyDuration = 2 * maxShareWait
	// A replica reports its light clients to its peers every lightReportInterval, and each report holds for lightDuration.
	lightReportInterval = 100 * time.Millisecond
	lightDuration       = 500 * time.Millisecond
)

// Demand describes a request to a ShareQueue.
type Demand struct {
	Connection, Flow uint64
	// Cost is 0 for a request that is never delayed.
	Cost int
	// IsLarge is the result of IsLargeRequest.
	IsLarge bool
	// exceedsShare is set by ShareQueue.Advance.
	exceedsShare bool
}

// GetWriteCost returns the Demand.Cost of a request of byteCount bytes with writeCount writes.
func GetWriteCost(writeCount, byteCount int) int {
	return writeCost * writeVolume{writeCount: writeCount, byteCount: byteCount}.countPacedWrites()
}

// IsLargeRequest reports whether a write request yields to smaller ones: it is slowed by
// Status.Congestion, and stays out of their submissions, which the leader proposes first.
func IsLargeRequest(writeCount, byteCount int) bool {
	return writeVolume{writeCount: writeCount, byteCount: byteCount}.countPacedWrites() > maxSmallWrites/4
}

// ShareQueue delays the requests of flows that exceed the share rate, and keeps the order within each flow.
// It is not safe for concurrent use.
type ShareQueue[Request any] struct {
	rate time.Duration
	// nextTimes has the time at which the share rate covers the submitted requests of each flow, unless that is past.
	nextTimes map[uint64]time.Duration
	// stepTime is that of the previous Advance.
	stepTime time.Duration
	waiting  []delayedRequest[Request]
}

type delayedRequest[Request any] struct {
	request     Request
	demand      *Demand
	arrivalTime time.Duration
}

// NewShareQueue returns an empty queue. A rate of 0 selects DefaultShareRate.
func NewShareQueue[Request any](rate int) *ShareQueue[Request] {
	return &ShareQueue[Request]{rate: time.Duration(cmp.Or(rate, DefaultShareRate)), nextTimes: map[uint64]time.Duration{}}
}

// Advance adds arrivals, which demands describe, and removes the requests to submit now and those to refuse.
func (q *ShareQueue[Request]) Advance(now time.Duration, status *Status, arrivals []Request, demands []Demand) (due, refused []Request) {
	for index, request := range arrivals {
		q.waiting = append(q.waiting, delayedRequest[Request]{request, &demands[index], now})
	}
	due = make([]Request, 0, len(q.waiting))
	backlogs := map[uint64]time.Duration{}
	q.waiting = slices.DeleteFunc(q.waiting, func(next delayedRequest[Request]) bool {
		demand := next.demand
		// A late step gets the requests of a longer time, so it gives the credit of that time.
		nextTime, duration := max(q.nextTimes[demand.Flow], q.stepTime, now-maxShareCredit), min(time.Duration(demand.Cost)*time.Second/q.rate, maxShareDebt)
		switch {
		case !status.HasLightClients:
			nextTime = min(nextTime+duration, now+2*shareBurst) // The flow stays heavy, but accumulates no delay.
		case nextTime <= now+shareBurst && demand.IsLarge:
			nextTime += min(duration*time.Duration(1+status.Congestion), maxShareDebt)
		case nextTime <= now+shareBurst:
			nextTime += duration
		case now-next.arrivalTime+backlogs[demand.Flow] < maxShareWait:
			demand.exceedsShare, backlogs[demand.Flow] = true, backlogs[demand.Flow]+duration
			return false
		default:
			demand.exceedsShare, refused = true, append(refused, next.request)
			return true
		}
		q.nextTimes[demand.Flow], demand.exceedsShare, due = nextTime, nextTime > now+shareBurst, append(due, next.request)
		return true
	})
	maps.DeleteFunc(q.nextTimes, func(_ uint64, nextTime time.Duration) bool { return nextTime <= now })
	q.stepTime = now
	return due, refused
}

// IsEmpty reports whether no request waits.
func (q *ShareQueue[Request]) IsEmpty() bool { return len(q.waiting) == 0 }

// clientClasses decides Status.HasLightClients.
type clientClasses struct {
	// heavyExpiries has the heavy connections. The small requests of an import are thus no reason to delay it.
	heavyExpiries               map[uint64]time.Duration
	lightExpiry, nextReportTime time.Duration
}

// ClassifyClients takes the demands that one step has added to a ShareQueue.
func (c *Core[Requests]) ClassifyClients(now time.Duration, demands []Demand) {
	classes, hasLightClient := &c.clients, false
	for _, demand := range demands {
		if demand.exceedsShare {
			classes.heavyExpiries[demand.Connection] = now + heavyDuration
		}
		hasLightClient = hasLightClient || demand.Cost <= maxLightCost && now >= classes.heavyExpiries[demand.Connection]
	}
	if !hasLightClient {
		return
	}
	c.now = now
	if c.recordLightClient(); now >= classes.nextReportTime {
		classes.nextReportTime = now + lightReportInterval
		for _, peer := range c.peers {
			c.send(peer, RouteLightClients, nil)
		}
	}
}

func (c *Core[Requests]) recordLightClient() {
	c.clients.lightExpiry, c.status.HasLightClients = c.now+lightDuration, true
}

func (c *Core[Requests]) expireClientClasses() {
	c.status.HasLightClients = c.now < c.clients.lightExpiry
	maps.DeleteFunc(c.clients.heavyExpiries, func(_ uint64, expiry time.Duration) bool { return c.now >= expiry })
}
