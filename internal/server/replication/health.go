package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Every voter estimates how long a commit would take if it led: the round trip and loss to a
// quorum, and its own storage. The estimates of all voters are thus comparable.
const (
	probeInterval = 25 * time.Millisecond
	// estimateLifetime is how long a voter's estimate counts after its last probe.
	estimateLifetime = time.Second
	maxDelay         = 2 * time.Second
	// A sample has the weight 1/smoothingDivisor in an estimate.
	smoothingDivisor = 16
	// A loss rate covers about lossSegmentCount segments. Each percent above toleratedLoss counts as 40 ms of round trip,
	// because a lost segment delays everything behind it, and so the slowest commits and not the average one.
	lossSegmentCount = 128
	toleratedLoss    = 0.01
	totalLossDelay   = 4 * time.Second
)

// probe measures the round trip between two voters.
type probe struct {
	isResponse, isLeading, hasNetworkPenalty bool
	// sendTime is that of the request, on its sender's scale.
	sendTime time.Duration
	// commitDelay, storageDelay and networkDelay are the sender's estimates. commitDelay is maxDelay if it must not lead.
	commitDelay, storageDelay, networkDelay time.Duration
	// lossDelay is that of the sender's segments to the recipient.
	lossDelay time.Duration
}

// Code implements wire.Message.
func (p *probe) Code(c *wire.Codec) {
	c.Bool(&p.isResponse)
	c.Bool(&p.isLeading)
	c.Bool(&p.hasNetworkPenalty)
	for _, duration := range []*time.Duration{&p.sendTime, &p.commitDelay, &p.storageDelay, &p.networkDelay, &p.lossDelay} {
		microseconds := uint64(duration.Microseconds())
		c.Uint(&microseconds)
		*duration = time.Duration(microseconds) * time.Microsecond
	}
}

// voterHealth is what this replica knows about another voter.
type voterHealth struct {
	roundTrip time.Duration
	// lossRate is that of this replica's segments to the voter, up to sentCount and lostCount.
	lossRate             float64
	sentCount, lostCount uint32
	// latest is the voter's last probe, which counts until expiry.
	latest probe
	expiry time.Duration
	// silentTicks have passed since its last message, and unansweredTicks since its last answer to a probe.
	silentTicks, unansweredTicks int
	suspicion                    suspicion
}

// addRoundTrip lets the estimate fall faster than it rises, so that one stall does not look like a slow link.
func (v *voterHealth) addRoundTrip(sample time.Duration) {
	if addSample(&v.roundTrip, sample); sample < v.roundTrip {
		v.roundTrip -= (v.roundTrip - sample) / 4
	}
}

func (v *voterHealth) getLossDelay() time.Duration {
	return time.Duration(max(0, v.lossRate-toleratedLoss) * float64(totalLossDelay))
}

func (v *voterHealth) getLinkDelay() time.Duration {
	return min(v.roundTrip+max(v.getLossDelay(), v.latest.lossDelay), maxDelay)
}

// RecordSegments takes the total counts of the transport's segments to peer, which may wrap around or restart.
func (c *Core) RecordSegments(peer protocol.PublicKey, sentCount, lostCount uint32) {
	voter := c.health.voters[peer]
	if voter == nil {
		return
	}
	// The lost ones are negative when a retransmission turns out to be spurious.
	if sent, lost := int32(sentCount-voter.sentCount), int32(lostCount-voter.lostCount); sent >= 0 {
		voter.lossRate = max(0, voter.lossRate+(float64(lost)-float64(voter.lossRate*float64(sent)))/float64(sent+lossSegmentCount))
	}
	voter.sentCount, voter.lostCount = sentCount, lostCount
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
	// hasCaughtUp is false until the replica has applied the backlog of its start.
	hasCaughtUp bool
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
	c.addStorageSample(h.appends.takeSample(c.now) + h.tasks.takeSample(c.now))
	for _, key := range c.membership.Voters {
		if h.voters[key] != nil {
			c.sendProbe(key, false, c.now)
		}
	}
}

// addStorageSample restarts the estimate after the first catch-up, whose delays say nothing about the storage.
func (c *Core) addStorageSample(sample time.Duration) {
	const maxUnappliedEntries = 16
	h := &c.health
	if addSample(&h.storageDelay, sample); h.hasCaughtUp || c.state.IsRecovering {
		return
	}
	if sample < storageDelayMargin && c.applied.Index+maxUnappliedEntries >= c.state.Last.Index {
		h.hasCaughtUp, h.storageDelay, c.leadership.storage = true, sample, slowness{}
	}
}

func (c *Core) sendProbe(to protocol.PublicKey, isResponse bool, sendTime time.Duration) {
	c.send(to, RouteProbe, wire.Encode(&probe{
		isResponse: isResponse, isLeading: c.election.isLeading, hasNetworkPenalty: c.hasNetworkPenalty(),
		sendTime: sendTime, commitDelay: c.getOfferedDelay(),
		storageDelay: c.health.storageDelay, networkDelay: c.estimateNetworkDelay(), lossDelay: c.health.voters[to].getLossDelay(),
	}))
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
		voter.addRoundTrip(c.now - received.sendTime)
		if received.isLeading && from == c.state.Leader {
			c.recordLeaderAnswer()
		}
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

func (c *Core) estimateNetworkDelay() time.Duration {
	return c.findQuorumDelay(0, (*voterHealth).getLinkDelay)
}

func (c *Core) estimateCommitDelay() time.Duration {
	return min(c.health.storageDelay+c.estimateNetworkDelay(), maxDelay)
}
