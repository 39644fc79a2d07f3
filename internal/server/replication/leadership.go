package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallyrod/tallyrod/protocol"
)

// A replica is slow only in comparison with the others, so nothing changes while all are slow (journal/leadership.md).
const (
	// A leader hands over once its commit delay has exceeded slownessFactor times another voter's, plus commitDelayMargin, for slownessDuration.
	slownessFactor    = 2
	commitDelayMargin = 3 * time.Millisecond
	slownessDuration  = 600 * time.Millisecond
	// Any voter leaves requests to the others while its storage delay exceeds a majority's likewise, by storageDelayMargin.
	storageDelayMargin = 50 * time.Millisecond
	// The same holds for its network delay. If that recovers within reviewDelay, the requests caused
	// it and would only overload another voter, so the rule is off for overloadDuration.
	networkDelayMargin = 25 * time.Millisecond
	overloadDuration   = 20 * time.Second
	// For handoverPenalty a former leader offers the delay that it had plus penaltyMargin. If leading
	// itself makes a replica slow, or all are erratic, the lead therefore visits each voter at most once in that time.
	handoverPenalty = 2 * time.Minute
	penaltyMargin   = 100 * time.Millisecond
	// A replica that is still slow between one and two reviewDelay after its hand-over has a fault of its own, and gets no penalty.
	reviewDelay = 2 * time.Second
	// A full uplink looks like a faulty link, but would follow the lead, and a hand-over prolongs the overload.
	// So for busyDuration after any leader has proposed busyBytesPerSecond, the leader's network counts only while no voter has a penalty for its own.
	busyBytesPerSecond = 2 << 20
	busyDuration       = 20 * time.Second
	// busyDelayMargin replaces commitDelayMargin meanwhile, because leading then slows any replica.
	busyDelayMargin = 25 * time.Millisecond
)

// slowness is true once a condition has held for slownessDuration more than it has not, until the reverse.
type slowness struct {
	excess time.Duration
	isSlow bool
}

func (s *slowness) addSample(isExceeded bool, duration time.Duration) {
	if !isExceeded {
		duration = -duration
	}
	s.excess = max(0, min(s.excess+duration, slownessDuration))
	s.isSlow = s.excess == slownessDuration || (s.isSlow && s.excess > 0)
}

type leadership struct {
	commits, storage, network slowness
	// networkHealthyTime is the last at which network was not slow. It is ignored until overloadExpiry.
	networkHealthyTime, overloadExpiry time.Duration
	// penaltyDelay is the least delay that this replica offers until penaltyExpiry.
	penaltyDelay, penaltyExpiry time.Duration
	// isNetworkPenalty says that its network delay exceeded networkDelayMargin at the hand-over.
	isNetworkPenalty bool
	// proposedBytes counts from windowStart. Until busyExpiry the leader may itself fill its uplink.
	proposedBytes           int
	windowStart, busyExpiry time.Duration
	isResigned              bool
	drain                   uplinkDrain
}

// Resign prepares a planned stop: the replica hands over if it leads, and is not chosen as a successor.
// It reports whether a hand-over is still in progress, and may be repeated.
func (c *Core) Resign(now time.Duration) (isHandingOver bool) {
	if c.now, c.leadership.isResigned = now, true; !c.isLeader() {
		return false
	}
	successor, _ := c.selectSuccessor()
	c.transferLeadership(successor)
	c.advance()
	return successor != protocol.PublicKey{}
}

// getOfferedDelay returns the commit delay that the leader may expect of this replica as its successor.
func (c *Core) getOfferedDelay() time.Duration {
	switch l := &c.leadership; {
	case l.isResigned || c.state.IsRecovering || c.isDownloading:
		return maxDelay
	case c.now < l.penaltyExpiry && !c.isLeader():
		return max(c.estimateCommitDelay(), l.penaltyDelay)
	}
	return c.estimateCommitDelay()
}

// selectSuccessor returns the fastest voter to which the leader has sent its whole log, or zero.
func (c *Core) selectSuccessor() (successor protocol.PublicKey, commitDelay time.Duration) {
	commitDelay = maxDelay
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { // in order of id
		key := c.findKey(id)
		voter, isCurrent := c.health.voters[key], progress.Match == c.state.Last.Index || (progress.State == tracker.StateReplicate && progress.Next > c.state.Last.Index)
		if voter != nil && isCurrent && slices.Contains(c.configured.Voters, key) && c.now < voter.expiry && voter.latest.commitDelay < commitDelay {
			successor, commitDelay = key, voter.latest.commitDelay
		}
	})
	return successor, commitDelay
}

func (c *Core) tickLeadership() {
	l, interval := &c.leadership, c.config.GetTickInterval()
	usualDelay := c.findQuorumDelay(c.health.storageDelay, func(voter *voterHealth) time.Duration { return voter.latest.storageDelay })
	l.storage.addSample(c.health.storageDelay > slownessFactor*usualDelay+storageDelayMargin, interval)
	if c.sampleNetwork(); !c.isLeader() {
		l.drain = uplinkDrain{}
		c.updatePenalty()
		return
	}
	c.updateDrain()
	defer c.releaseProposals() // A hand-over comes first, or it would wait behind them.
	heardCount, hasPenalizedVoter := 1, c.hasNetworkPenalty()
	for _, voter := range c.health.voters {
		if voter.silentTicks < c.election.timeoutTicks-1 {
			heardCount, hasPenalizedVoter = heardCount+1, hasPenalizedVoter || voter.latest.hasNetworkPenalty
		}
	}
	successor, successorDelay := c.selectSuccessor()
	ownDelay, margin := c.estimateCommitDelay(), commitDelayMargin
	if c.isLogBusy() {
		if margin = busyDelayMargin; hasPenalizedVoter || c.hasOwnQueue() {
			ownDelay = c.health.storageDelay
		}
	}
	maxCommitDelay := slownessFactor*successorDelay + margin
	l.commits.addSample(ownDelay > maxCommitDelay, interval)
	switch {
	case heardCount <= len(c.membership.Voters)/2:
		// If only its inbound traffic is lost, its heartbeats would delay an election by another timeout.
		if c.transferLeadership(successor) {
			c.effects.Warnings.Addf("this leader hears no majority; handing over to %s", successor)
		}
	case l.commits.isSlow && !c.startDrain(maxCommitDelay) && c.transferLeadership(successor):
		c.effects.Warnings.Addf("this leader commits in %s, of which storage takes %s; handing over to %s, which would take %s", ownDelay, c.health.storageDelay, successor, successorDelay)
		l.isNetworkPenalty = c.estimateNetworkDelay() > networkDelayMargin
		// The penalty stays below maxDelay, so the replica remains a successor for a leader that stops.
		l.commits, l.penaltyDelay, l.penaltyExpiry = slowness{}, min(ownDelay+penaltyMargin, maxDelay/slownessFactor), c.now+handoverPenalty
	}
}

func (c *Core) sampleNetwork() {
	l, wasSlow := &c.leadership, c.leadership.network.isSlow
	ownDelay := c.estimateNetworkDelay()
	usualDelay := c.findQuorumDelay(ownDelay, func(voter *voterHealth) time.Duration { return voter.latest.networkDelay })
	// Loss on every link makes all estimates erratic, so the majority's must be low.
	isExceeded := usualDelay < networkDelayMargin && ownDelay > slownessFactor*usualDelay+networkDelayMargin
	if l.network.addSample(isExceeded && c.now >= l.overloadExpiry, c.config.GetTickInterval()); l.network.isSlow {
		return
	}
	if wasSlow && c.now < l.networkHealthyTime+reviewDelay {
		l.overloadExpiry = c.now + overloadDuration
	}
	l.networkHealthyTime = c.now
}

// recordEntries takes the entries that the log gains. Committed ones do not count, because they may be an old backlog.
func (c *Core) recordEntries(entries []*raftpb.Entry) {
	l, commitIndex := &c.leadership, c.raft.BasicStatus().GetCommit()
	if c.now-l.windowStart >= time.Second {
		l.windowStart, l.proposedBytes = c.now, 0
	}
	for _, entry := range entries {
		if entry.GetIndex() > commitIndex {
			l.proposedBytes += len(entry.GetData())
		}
	}
	if l.proposedBytes >= busyBytesPerSecond {
		l.busyExpiry = c.now + busyDuration
	}
}

// isLogBusy reports whether replication may be filling the leader's uplink.
func (c *Core) isLogBusy() bool { return c.now < c.leadership.busyExpiry }

func (c *Core) shouldShedRequests() bool {
	return c.leadership.isResigned || c.leadership.storage.isSlow || c.leadership.network.isSlow
}

func (c *Core) hasNetworkPenalty() bool {
	return c.now < c.leadership.penaltyExpiry && c.leadership.isNetworkPenalty
}

func (c *Core) isSlowerThanLeader() bool {
	leader := c.health.voters[c.state.Leader]
	return leader != nil && c.estimateCommitDelay() > slownessFactor*leader.latest.commitDelay+commitDelayMargin
}

func (c *Core) updatePenalty() {
	l := &c.leadership
	if age := c.now - (l.penaltyExpiry - handoverPenalty); age < reviewDelay || age > 2*reviewDelay {
		l.commits = slowness{}
		return
	}
	l.commits.addSample(c.isSlowerThanLeader(), c.config.GetTickInterval())
	if l.commits.isSlow {
		l.penaltyExpiry = 0
	}
}

// transferLeadership stops the proposals and makes successor campaign. It reports false if that is zero or a hand-over is in progress.
func (c *Core) transferLeadership(successor protocol.PublicKey) bool {
	if successor == (protocol.PublicKey{}) || c.raft.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	c.raft.TransferLeader(deriveID(successor))
	// The library would first wait for an acknowledgment of the entries that this message follows.
	c.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &c.id, To: new(deriveID(successor)), Term: &c.state.Term})
	return true
}
