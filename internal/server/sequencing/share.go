package sequencing

import (
	"maps"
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
	// IsLarge requests may get less than the configured rate. Others may be those of many clients behind a proxy.
	IsLarge bool
	// exceedsShare is set by ShareQueue.Advance.
	exceedsShare bool
}

// NewReadDemand describes a read of keyCount keys.
func NewReadDemand(connection uint64, keyCount int) Demand {
	return Demand{Connection: connection, Flow: connection, Cost: keyCount, IsLarge: keyCount > maxLightCost}
}

// GetWriteCost returns the Demand.Cost of a request of byteCount bytes with writeCount writes.
func GetWriteCost(writeCount, byteCount int) int {
	return writeCost * writeVolume{writeCount: writeCount, byteCount: byteCount}.countPacedWrites()
}

// IsLargeRequest reports whether a write request yields to smaller ones: it stays out of their submissions, which the leader proposes first.
func IsLargeRequest(writeCount, byteCount int) bool {
	return writeVolume{writeCount: writeCount, byteCount: byteCount}.countPacedWrites() > maxSmallWrites/4
}

// ShareQueue delays the requests of flows that exceed the share rate, and keeps the order within each flow.
// It is not safe for concurrent use.
type ShareQueue[Request any] struct {
	// IsObsolete, if set, is asked about a request that becomes due after a wait. An obsolete one is refused at no cost to its flow.
	IsObsolete func(Request) bool

	controller *ShareController
	debts      map[uint64]flowDebt
	// stepTime is that of the previous Advance.
	stepTime time.Duration
	waiting  []delayedRequest[Request]
}

// flowDebt is how far a flow is ahead of the controller's rate and of the configured one. Both are in time at the configured rate.
type flowDebt struct{ current, configured time.Duration }

type delayedRequest[Request any] struct {
	request     Request
	demand      *Demand
	arrivalTime time.Duration
}

// NewShareQueue returns an empty queue.
func NewShareQueue[Request any](controller *ShareController) *ShareQueue[Request] {
	return &ShareQueue[Request]{controller: controller, debts: map[uint64]flowDebt{}}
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
	q.repayDebts(now-q.stepTime-credit, factor)
	due = make([]Request, 0, len(q.waiting))
	q.waiting = slices.DeleteFunc(q.waiting, func(next delayedRequest[Request]) bool {
		demand := next.demand
		debt, duration := q.debts[demand.Flow], min(time.Duration(demand.Cost)*time.Second/time.Duration(q.controller.rate), maxShareDebt)
		charge := min(duration, scaleDuration(maxShareDebt, factor))
		if !demand.IsLarge {
			charge = scaleDuration(duration, min(factor, 1))
		}
		switch isDue := !hasLightClients || debt.current <= currentCredit+scaleDuration(shareBurst, min(factor, 1)); {
		case isDue && next.arrivalTime < now && q.IsObsolete != nil && q.IsObsolete(next.request):
			refused = append(refused, next.request)
			return true
		case !hasLightClients:
		case isDue:
			debt.current += charge
		case now-next.arrivalTime+scaleDuration(backlogs[demand.Flow], 1/factor) < maxShareWait:
			demand.exceedsShare, backlogs[demand.Flow] = true, backlogs[demand.Flow]+charge
			return false
		default:
			demand.exceedsShare, refused = true, append(refused, next.request)
			return true
		}
		debt.configured = min(debt.configured+duration, credit+2*shareBurst)
		q.debts[demand.Flow], demand.exceedsShare, due = debt, debt.configured > credit+shareBurst, append(due, next.request)
		hasHeavyFlow = hasHeavyFlow || demand.exceedsShare
		return true
	})
	if q.repayDebts(credit, factor); hasHeavyFlow || len(q.waiting) > 0 {
		q.controller.recordHeavyFlow(now, hasLightClients, len(q.waiting) > 0)
	}
	q.stepTime = now
	return due, refused
}

func (q *ShareQueue[Request]) repayDebts(elapsed time.Duration, factor float64) {
	for flow, debt := range q.debts {
		if debt = (flowDebt{max(0, debt.current-scaleDuration(elapsed, factor)), max(0, debt.configured-elapsed)}); debt == (flowDebt{}) {
			delete(q.debts, flow)
		} else {
			q.debts[flow] = debt
		}
	}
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
