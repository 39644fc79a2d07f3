package cosigning

import (
	"bytes"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteQuorum takes Effects.Announcement on the peer port.
const RouteQuorum = "/v4/server/quorum"

const (
	announcementInterval = 100 * time.Millisecond
	// announcementLifetime is how long an announcement decides whether a follower streams.
	announcementLifetime = 500 * time.Millisecond
	// A follower lags if it lacks what the recipient had agreed sizeSampleCount timer intervals ago.
	sizeSampleCount = 8
)

// announcement is the state of a replica that streams.
type announcement struct {
	sender protocol.PublicKey
	// isPartitioned says that fewer than 2f+1 aggregators answer the sender.
	isPartitioned            bool
	agreedSize, replayedSize uint64
	// hasEvidence says that the sender knows of valid evidence against the log.
	hasEvidence bool
	// quorum is the latest, or empty.
	quorum quorum
	// retirement is nil unless the sender has signs_unconfirmed, and knows that the log is retired.
	retirement *retirementNotice `sample:"-"`
}

// retirementNotice stops the early signing of a replica that lacks the ledger. The leader must commit to the largest checkpoint before the log freezes.
type retirementNotice struct {
	// checkpoint is the sender's latest, or nil.
	checkpoint *protocol.Checkpoint
}

// Code implements wire.Message.
func (n *retirementNotice) Code(c *wire.Codec) { wire.Optional(c, &n.checkpoint) }

// Code implements wire.Message.
func (a *announcement) Code(c *wire.Codec) {
	a.sender.Code(c)
	c.Bool(&a.isPartitioned)
	c.Bool(&a.hasEvidence)
	c.Uint(&a.agreedSize)
	c.Uint(&a.replayedSize)
	wire.List(c, (*[]protocol.Cosignature)(&a.quorum), protocol.MaxGroupSize)
	wire.Trailing(c, &a.retirement)
}

// failover decides whether a follower streams. While the leader announces a partition from the aggregators or a stalled head, every
// follower probes them. Of those that reach 2f+1 and do not lag, the one with the least key streams.
type failover struct {
	// partitionExpiry ends the leader's partition, and standbyExpiry the stream of a follower with a lesser key.
	partitionExpiry, standbyExpiry time.Duration
	// reachableExpiry ends the latest announcement of a replica that reaches 2f+1 aggregators.
	reachableExpiry time.Duration
	// sizeSamples has this replica's agreed size at the latest timer intervals, oldest first.
	sizeSamples [sizeSampleCount]uint64
	// leaderSize is the leader's agreed size, and stalledCount counts its consecutive announcements of it while this replica was ahead.
	leaderSize   uint64
	stalledCount int
}

// detectStall takes the leader's agreed size. It reports whether the leader has stopped agreeing on heads, as when no root report reaches it.
func (f *failover) detectStall(leaderSize uint64) bool {
	if f.stalledCount++; leaderSize != f.leaderSize || leaderSize >= f.sizeSamples[0] {
		f.leaderSize, f.stalledCount = leaderSize, 0
	}
	return f.stalledCount >= int(announcementLifetime/announcementInterval)
}

func (f *failover) addSizeSample(size uint64) {
	copy(f.sizeSamples[:], f.sizeSamples[1:])
	f.sizeSamples[sizeSampleCount-1] = size
}

// ReceiveAnnouncement takes the Effects.Announcement of another replica, which has verified its cosignatures.
func (c *Core[Held]) ReceiveAnnouncement(now time.Duration, data []byte) {
	var received announcement
	if c.now = now; wire.Decode(data, &received) != nil {
		return
	}
	switch f := &c.failover; {
	case received.sender == c.leader && (f.detectStall(received.agreedSize) || received.isPartitioned):
		f.partitionExpiry = now + announcementLifetime
	case received.sender == c.leader:
		f.partitionExpiry = 0
	case !received.isPartitioned && received.agreedSize >= f.sizeSamples[0] && bytes.Compare(received.sender[:], c.config.Key[:]) < 0:
		f.standbyExpiry = now + announcementLifetime
	}
	if !received.isPartitioned && (!c.isStreaming || c.isPartitioned() || received.replayedSize > c.head.Size) {
		logSize := c.config.Log.Size()
		c.failover.reachableExpiry = now + announcementLifetime
		c.status.ReplayedSize = min(received.replayedSize, logSize)
	}
	c.early.hasEvidence = c.early.hasEvidence || received.hasEvidence
	if notice := received.retirement; notice != nil {
		if c.early.isRetired = true; notice.checkpoint != nil {
			c.adoptCheckpoint(*notice.checkpoint)
		}
	}
	if len(received.quorum) > 0 {
		c.addQuorum(received.quorum)
	}
	c.advance()
}

func (c *Core[Held]) sendAnnouncement() {
	next := announcement{
		sender: c.config.Key, isPartitioned: c.isPartitioned(), hasEvidence: c.early.hasEvidence,
		agreedSize: c.head.Size, replayedSize: c.status.ReplayedSize,
	}
	if len(c.quorums) > 0 {
		next.quorum = c.quorums[len(c.quorums)-1]
	}
	if c.early.announcesRetirement() {
		next.isPartitioned = next.isPartitioned || !c.isStreaming // It must not look like a follower that streams.
		if next.retirement = new(retirementNotice); c.status.Checkpoint.Size > 0 {
			next.retirement.checkpoint = new(c.status.Checkpoint)
		}
	}
	c.effects.Announcement, c.announcementTime = wire.Encode(&next), c.now
}

// isPartitioned reports whether fewer than 2f+1 members of the configuration in force answer this replica.
func (c *Core[Held]) isPartitioned() bool { return !c.hasQuorumOf(c.isReachable) }

func (c *Core[Held]) isReachable(member *stream) bool {
	return member.isAnsweringAt(c.now - min(member.transferTime, maxTransferTime))
}

func (c *Core[Held]) isReplaying(member *stream) bool {
	return c.isReachable(member) || c.now < max(member.laggingExpiry, member.congestionExpiry)
}

// hasQuorumOf reports whether 2f+1 members of the configuration in force match.
func (c *Core[Held]) hasQuorumOf(matches func(*stream) bool) bool {
	if len(c.groups) == 0 {
		return false
	}
	matchCount := 0
	for _, endpoint := range c.groups[0].Group {
		if matches(findStream(c.streams, endpoint)) {
			matchCount++
		}
	}
	return matchCount >= c.groups[0].Group.Quorum()
}

// continueStreams sends the pushes that are due, if this replica streams.
func (c *Core[Held]) continueStreams() {
	wasStreaming := c.isStreaming
	c.status.IsUnreachable = c.now >= c.failover.reachableExpiry && !c.hasQuorumOf(c.isReplaying)
	if c.isStreaming = c.isLeader() || (c.now < c.failover.partitionExpiry && c.now >= c.failover.standbyExpiry); !c.isStreaming {
		return
	}
	if !wasStreaming && !c.isLeader() {
		for _, member := range c.streams {
			member.hasFailed, member.sentSize = true, c.status.ConfirmedSize // until it answers a probe
		}
	}
	// If the aggregators themselves have failed, the remaining ones would get every entry from every replica.
	isProbe := !c.isLeader() && c.isPartitioned()
	if c.head.Size > 0 {
		for _, member := range c.streams {
			c.continueStream(member, isProbe)
			c.queryProgress(member)
		}
	}
}
