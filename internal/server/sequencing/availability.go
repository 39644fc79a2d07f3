package sequencing

import (
	"math"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// TimerInterval is the interval between two calls of Core.Tick.
	TimerInterval = 25 * time.Millisecond
	// staleHeadTimeout is how long Status.Head may trail the log before the replica asks for a tick.
	staleHeadTimeout = 250 * time.Millisecond
	// RefusalNoLeader is the Status.Refusal after two election timeouts without a leader.
	RefusalNoLeader = "the cluster has no leader that this replica can reach"
	// RefusalNoRootQuorum is the Status.Refusal while too few voters report their roots to this replica.
	RefusalNoRootQuorum = "this replica hears no majority of the voters, whose roots it needs to sign"
	// maxSilentTicks counts calls of Core.Tick and not time, so that a pause of this process silences no peer.
	maxSilentTicks = uint64(RequestTimeout / TimerInterval)
)

// availability holds the times until which each condition for serving counts as met.
type availability struct {
	leaderExpiry, headExpiry, currentLogExpiry time.Duration
	// headSize is that of the head that last extended headExpiry.
	headSize uint64
	// tickCount counts the calls of Core.Tick, and reportTicks has its value at each peer's latest root report.
	tickCount   uint64
	reportTicks map[protocol.PublicKey]uint64
}

// hearsRootQuorum reports whether enough voters for an agreement, with this replica if it is one, have recently reported a root.
func (c *Core[Requests]) hearsRootQuorum() bool {
	heardCount := 0
	for _, key := range c.cluster.Membership.Voters {
		if key == c.config.Key || c.availability.tickCount <= c.availability.reportTicks[key]+maxSilentTicks {
			heardCount++
		}
	}
	return heardCount >= c.getRootQuorum()
}

// updateAvailability decides whether requests are admitted. It also asks for
// a tick when the replica lacks a current head, as after a start or a snapshot.
func (c *Core[Requests]) updateAvailability() {
	a, logSize, headSize := &c.availability, c.config.Log.Size(), c.status.Head.Size
	if a.tickCount++; c.cluster.Leader != (protocol.PublicKey{}) {
		a.leaderExpiry = c.now + 2*c.config.ElectionTimeout
	}
	if headSize > 0 && (headSize == logSize || headSize > a.headSize) {
		a.headExpiry, a.headSize = c.now+staleHeadTimeout, headSize
	}
	if c.status.Refusal == "" && logSize >= c.Recovery.GetStatus().RequiredSize {
		a.currentLogExpiry = c.now + RequestTimeout/2
	}
	// A serving replica that has just fallen behind a commitment still admits requests; their ticks wait.
	if c.now < a.currentLogExpiry {
		logSize = math.MaxUint64
	}
	reason := c.findSigningRefusal(logSize)
	switch {
	case reason != "":
	case c.now >= a.leaderExpiry:
		reason = RefusalNoLeader
	case c.config.Log.NeedsInitialState():
		reason = "the initial records of this successor log have not been loaded"
	case c.now >= a.headExpiry:
		a.headExpiry = c.now + staleHeadTimeout
		var none Requests
		c.Submit(c.now, none, new(Submission))
	}
	// Requests would time out in a dispute, and add to the batches that a third replica must sequence again.
	if reason == "" && (headSize == 0 || (c.status.IsDisputed && c.now > c.agreement.disputeTime+RequestTimeout)) {
		reason = "waiting for a second replica to agree on a root"
	} else if reason == "" && !c.hearsRootQuorum() {
		reason = RefusalNoRootQuorum
	}
	c.status.Refusal = reason
}
