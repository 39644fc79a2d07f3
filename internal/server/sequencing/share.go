package sequencing

import (
	"maps"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
)

const (
	// writeCost is that of one write, or of pacedWriteBytes of a request if that is more.
	writeCost = 8
	// A connection that has exceeded a share shows no light client for heavyDuration.
	heavyDuration = 2 * admission.MaxShareWait
	// A replica reports its light clients to its peers every lightReportInterval, and each report holds for lightDuration.
	lightReportInterval = 100 * time.Millisecond
	lightDuration       = 500 * time.Millisecond
)

// GetWriteCost returns the Demand.Cost of a request of byteCount bytes with writeCount writes.
func GetWriteCost(writeCount, byteCount int) int {
	return writeCost * writeVolume{writeCount: writeCount, byteCount: byteCount}.countPacedWrites()
}

// IsLargeRequest reports whether a write request yields to smaller ones: it stays out of their submissions, which the leader proposes first.
func IsLargeRequest(writeCount, byteCount int) bool {
	return writeVolume{writeCount: writeCount, byteCount: byteCount}.countPacedWrites() > maxSmallWrites/4
}

// clientClasses decides Status.HasLightClients.
type clientClasses struct {
	// heavyExpiries has the heavy connections. The small requests of an import are thus no reason to delay it.
	heavyExpiries               map[uint64]time.Duration
	lightExpiry, nextReportTime time.Duration
}

// ClassifyClients takes the demands that one step has added to a ShareQueue.
func (c *Core[Requests]) ClassifyClients(now time.Duration, demands []admission.Demand) {
	classes, hasLightClient := &c.clients, false
	for _, demand := range demands {
		if demand.ExceedsShare {
			classes.heavyExpiries[demand.Connection] = now + heavyDuration
		}
		hasLightClient = hasLightClient || demand.Cost <= admission.MaxLightCost && now >= classes.heavyExpiries[demand.Connection]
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
