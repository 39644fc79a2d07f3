package sequencing

import "time"

// Admission is the share of the reads and writes that a serving replica takes.
type Admission uint8

// Admission levels.
const (
	AdmitAll Admission = iota
	// AdmitFew is a small limit of unanswered reads.
	AdmitFew
	// AdmitNone leaves reads and writes to the other replicas.
	AdmitNone
)

// Every replica waits for the leader, whose responses share its processors and its uplink with replication.
// So the leader has one rule: after a loadWindow in which replication needed it, it sheds its own
// clients for sheddingDuration, which outlasts the gaps between the batches of a congested cluster.
// It sheds all of them if minSparePeers can take them, and otherwise most (journal/separate-machines.md).
const (
	loadWindow       = 250 * time.Millisecond
	sheddingDuration = 2 * time.Second
	minSparePeers    = 4
	// maxWindowBytes of proposals in a loadWindow are about 6,000 small writes a second.
	maxWindowBytes = 512 << 10
)

// leaderLoad measures the leader's rounds.
type leaderLoad struct {
	windowStart time.Duration
	// byteCount, peerCount and lateTime describe the window. lateTime is the total of the rounds that took twice the tick interval.
	byteCount, peerCount int
	lateTime             time.Duration

	// level applies until expiry.
	level  Admission
	expiry time.Duration
	// busyExpiry is sheddingDuration after the last window with maxWindowBytes or with writes that did not commit.
	busyExpiry time.Duration
}

// recordLeaderRound takes a round of the leader that has just ended.
func (c *Core[Requests]) recordLeaderRound() {
	l := &c.load
	if duration := c.now - c.round.startTime; duration > 2*c.config.TickInterval {
		l.lateTime += duration
	}
	l.peerCount = max(l.peerCount, c.round.peerCount)
	hasSparePeers, hasReadReplicas := l.peerCount >= minSparePeers, len(c.cluster.Membership.ReadReplicas) > 0
	if c.window.getLag(c.now) > loadWindow || (hasReadReplicas && l.lateTime > loadWindow/2) || (hasSparePeers && l.byteCount >= maxWindowBytes) {
		if l.level, l.expiry = max(l.level, AdmitFew), c.now+sheddingDuration; hasSparePeers {
			l.level = AdmitNone
		}
	}
	if l.byteCount >= maxWindowBytes || c.window.getLag(c.now) > loadWindow {
		l.busyExpiry = c.now + sheddingDuration
	}
	if c.now-l.windowStart >= loadWindow {
		*l = leaderLoad{windowStart: c.now, level: l.level, expiry: l.expiry, busyExpiry: l.busyExpiry}
	}
	c.updateAdmission()
}

func (c *Core[Requests]) updateAdmission() {
	if c.now >= c.load.expiry || !c.isLeader() {
		c.load.level = AdmitAll
	}
	c.status.Admission, c.status.AreWritesQueued = c.load.level, c.now < c.submissions.queueingExpiry
	c.status.IsUplinkBusy = c.isLeader() && c.now < c.load.busyExpiry
	if c.cluster.ShedsRequests {
		c.status.Admission = AdmitNone
	}
}
