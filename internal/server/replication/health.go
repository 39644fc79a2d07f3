package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Every voter estimates how long a commit would take if it led: the round trip to a
// quorum, and its own storage. The estimates of all voters are thus comparable.
const (
	probeInterval = 50 * time.Millisecond
	// estimateLifetime is how long a voter's estimate counts after its last probe.
	estimateLifetime = time.Second
	maxDelay         = 2 * time.Second
	// A sample has the weight 1/smoothingDivisor in an estimate.
	smoothingDivisor = 8
)

// probe measures the round trip between two voters, on the connection of the Raft messages.
type probe struct {
	isResponse bool
	// sendTime is that of the request, on its sender's scale.
	sendTime time.Duration
	// commitDelay and storageDelay are the sender's estimates. commitDelay is maxDelay if it must not lead.
	commitDelay, storageDelay time.Duration
}

// Code implements wire.Message.
func (p *probe) Code(c *wire.Codec) {
	c.Bool(&p.isResponse)
	for _, duration := range []*time.Duration{&p.sendTime, &p.commitDelay, &p.storageDelay} {
		microseconds := uint64(duration.Microseconds())
		c.Uint(&microseconds)
		*duration = time.Duration(microseconds) * time.Microsecond
	}
}

// voterHealth is what this replica knows about another voter.
type voterHealth struct {
	roundTrip time.Duration
	// latest is the voter's last probe, which counts until expiry.
	latest probe
	expiry time.Duration
	// silentTicks have passed since its last message, and unansweredTicks since its last answer to a probe.
	silentTicks, unansweredTicks int
}

// queueTimer measures how long operations take that finish in order.
type queueTimer struct {
	startTimes []time.Duration
	latest     time.Duration
}

func (q *queueTimer) start(now time.Duration) { q.startTimes = append(q.startTimes, now) }

func (q *queueTimer) finish(now time.Duration) {
	if len(q.startTimes) > 0 {
		q.latest, q.startTimes = now-q.startTimes[0], q.startTimes[1:]
	}
}

// takeSample returns the time of the last operation since the previous sample, or the age of an unfinished one.
func (q *queueTimer) takeSample(now time.Duration) (sample time.Duration) {
	if sample, q.latest = q.latest, 0; len(q.startTimes) > 0 {
		sample = max(sample, now-q.startTimes[0])
	}
	return sample
}

type health struct {
	// voters has the other voters of the applied membership.
	voters         map[protocol.PublicKey]*voterHealth
	appends, tasks queueTimer
	storageDelay   time.Duration
	nextProbeTime  time.Duration
}

func addSample(estimate *time.Duration, sample time.Duration) {
	*estimate += (min(sample, maxDelay) - *estimate) / smoothingDivisor
}

func (c *Core) updateHealthVoters() {
	previous := c.health.voters
	c.health.voters = map[protocol.PublicKey]*voterHealth{}
	for _, key := range c.membership.Voters {
		if key != c.config.Key && c.isVoter() {
			c.health.voters[key] = cmp.Or(previous[key], new(voterHealth))
		}
	}
}

func (c *Core) tickHealth() {
	h := &c.health
	for _, voter := range h.voters {
		voter.silentTicks++
		voter.unansweredTicks++
	}
	if c.now < h.nextProbeTime {
		return
	}
	h.nextProbeTime = c.now + probeInterval - c.config.GetTickInterval()/2
	addSample(&h.storageDelay, h.appends.takeSample(c.now)+h.tasks.takeSample(c.now))
	for _, key := range c.membership.Voters {
		if h.voters[key] != nil {
			c.sendProbe(key, false, c.now)
		}
	}
}

func (c *Core) sendProbe(to protocol.PublicKey, isResponse bool, sendTime time.Duration) {
	c.send(to, RouteProbe, wire.Encode(&probe{isResponse, sendTime, c.getOfferedDelay(), c.health.storageDelay}))
}

func (c *Core) receiveProbe(from protocol.PublicKey, data []byte) {
	voter := c.health.voters[from]
	var received probe
	if voter == nil || wire.Decode(data, &received) != nil {
		return
	}
	if !received.isResponse {
		voter.latest = received
		c.sendProbe(from, true, received.sendTime)
	} else if received.sendTime <= c.now { // A later one is of an earlier process.
		voter.latest, voter.expiry, voter.unansweredTicks = received, c.now+estimateLifetime, 0
		addSample(&voter.roundTrip, c.now-received.sendTime)
	}
}

// findQuorumDelay returns the least delay that a majority of the voters achieves. One without a recent estimate has maxDelay.
func (c *Core) findQuorumDelay(own time.Duration, getDelay func(*voterHealth) time.Duration) time.Duration {
	delays := append(make([]time.Duration, 0, 8), own)
	for _, voter := range c.health.voters {
		if c.now < voter.expiry {
			delays = append(delays, getDelay(voter))
		} else {
			delays = append(delays, maxDelay)
		}
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

func (c *Core) findQuorumRoundTrip() time.Duration {
	return c.findQuorumDelay(0, func(voter *voterHealth) time.Duration { return voter.roundTrip })
}

func (c *Core) estimateCommitDelay() time.Duration {
	return min(c.health.storageDelay+c.findQuorumRoundTrip(), maxDelay)
}
