package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	heartbeatsPerTimeout = 5
	// A leader that answers probes is replaced after a third of the election timeout, or minShortTimeout. A killed process
	// is that silent too, because the kernel frees its memory before it closes its sockets (journal/leadership.md).
	shortTimeoutDivisor = 3
	minShortTimeout     = 100 * time.Millisecond
	// unreachableTicks is the timeout for a leader that refuses connections.
	unreachableTicks = 2
	// Answers to probes keep a leader for up to maxProbedTimeouts election timeouts after its last Raft message.
	maxProbedTimeouts = 4
	// The whole election timeout applies for backoffDuration after a leader was replaced that had only stalled. While the log is busy,
	// each further such election doubles it, because the queue of a full uplink follows the lead.
	backoffDuration     = time.Minute
	maxBackoffDoublings = 2
	// A vote may take longer than the timeout. So each term without a leader, after toleratedLeaderlessTerms, doubles it.
	toleratedLeaderlessTerms = 2
	maxLeaderlessDoublings   = 3
)

// election replaces the election timer of the Raft library, whose random source no seed controls. Only a
// leader passes its ticks to the library. The timer counts ticks, so a pause of this process does not expire it.
type election struct {
	// timeoutTicks is configuredTicks plus two round trips to a quorum, without which a slow network could elect nobody.
	configuredTicks, timeoutTicks int
	// tickCredit slows the library's clock by the ratio of the two.
	tickCredit int
	isLeading  bool
	// silentTicks have passed since a leader's last Raft message or answer to a probe. The replica campaigns delayTicks after the timeout.
	silentTicks, delayTicks int
	// raftSilentTicks have passed since a leader's last Raft message.
	raftSilentTicks int
	// isLeaderUnreachable says that a message for the leader could not be sent since it was last heard, or that it answers no probes.
	isLeaderUnreachable bool
	// isYielding says that a better candidate has campaigned since this replica did. Both would split the vote.
	isYielding bool

	// leaderTerm is the last term with a known leader, or that of the start.
	leaderTerm uint64

	// backoffCount is the number of needless elections, until backoffExpiry.
	backoffCount  int
	backoffExpiry time.Duration
}

// suspicion says that this replica has given up a leader for its silence. The zero value is none.
type suspicion struct {
	// The election was needless if that leader answers a probe before deadline, unless it is still slow at reviewTime.
	deadline, reviewTime time.Duration
	// isCounted says that backoffCount includes it.
	isCounted bool
}

func (e *election) getHeartbeatTicks() int { return e.timeoutTicks / heartbeatsPerTimeout }

func (c *Core) getShortTimeout() time.Duration {
	return max(c.config.ElectionTimeout/shortTimeoutDivisor, minShortTimeout)
}

func (c *Core) getTimeoutTicks() int {
	e, leader, shortTimeout := &c.election, c.health.voters[c.state.Leader], c.getShortTimeout()
	switch {
	case e.isLeaderUnreachable:
		return unreachableTicks
	case c.state.Term > e.leaderTerm+toleratedLeaderlessTerms:
		return e.timeoutTicks << min(c.state.Term-e.leaderTerm-toleratedLeaderlessTerms, maxLeaderlessDoublings)
	case e.backoffCount > 1 && c.isLogBusy():
		return e.timeoutTicks << min(e.backoffCount-1, maxBackoffDoublings)
	case e.backoffCount > 0:
		return e.timeoutTicks
	case leader == nil && e.raftSilentTicks < 2*e.timeoutTicks: // An election is in progress, and has two syncs.
		shortTimeout += 2 * c.health.storageDelay
	case leader == nil || c.now >= leader.expiry:
		return e.timeoutTicks
	}
	return e.timeoutTicks - max(0, e.configuredTicks-int(shortTimeout/c.config.GetTickInterval()))
}

// resetElectionTimer adds a random delay to every campaign but the first after a leader.
func (c *Core) resetElectionTimer() {
	e := &c.election
	if e.silentTicks, e.isLeaderUnreachable, e.delayTicks = 0, false, 0; c.state.Leader.IsZero() {
		e.delayTicks = c.random.IntN(c.getTimeoutTicks())
	}
}

func (c *Core) tickElection() {
	e := &c.election
	e.timeoutTicks = e.configuredTicks
	if roundTrip := c.findQuorumRoundTrip(); roundTrip < maxDelay {
		e.timeoutTicks += int(2 * roundTrip / c.config.GetTickInterval())
	}
	// A leader that receives nothing still sends, until its TCP window is full. A busy one's answers may be lost in its full uplink.
	if leader := c.health.voters[c.state.Leader]; leader != nil && c.now < leader.expiry && leader.unansweredTicks >= e.timeoutTicks && !c.isLogBusy() {
		e.isLeaderUnreachable = true
	}
	if c.updateBackoff(); e.isLeading {
		if e.tickCredit += e.configuredTicks; e.tickCredit >= e.timeoutTicks {
			e.tickCredit -= e.timeoutTicks
			c.raft.Tick()
		}
		return
	}
	e.raftSilentTicks++
	if !c.isVoter() && !c.state.Leader.IsZero() && e.raftSilentTicks >= c.getReadReplicaTimeoutTicks() {
		_ = c.raft.ForgetLeader() // A local message is never refused.
	}
	if e.silentTicks++; e.silentTicks >= c.getTimeoutTicks()+e.delayTicks && c.isVoter() {
		c.startCampaign()
	}
}

// getReadReplicaTimeoutTicks allows for heartbeats that wait behind large appends, because a read replica exchanges no probes.
func (c *Core) getReadReplicaTimeoutTicks() int {
	if c.isLogBusy() {
		return maxProbedTimeouts * c.election.timeoutTicks
	}
	return c.election.timeoutTicks
}

func (c *Core) startCampaign() {
	c.suspectLeader()
	c.election.isYielding = false
	c.resetElectionTimer()
	if c.state.IsRecovering {
		_ = c.raft.ForgetLeader() // A local message is never refused.
	} else {
		_ = c.raft.Campaign() // Likewise.
	}
}

func (c *Core) suspectLeader() {
	if leader := c.health.voters[c.state.Leader]; leader != nil && !c.election.isLeaderUnreachable {
		leader.suspicion = suspicion{deadline: c.now + 2*c.config.ElectionTimeout, reviewTime: c.now + reviewDelay}
	}
}

func (c *Core) updateBackoff() {
	e := &c.election
	if c.now >= e.backoffExpiry {
		e.backoffCount = 0
	}
	for key, voter := range c.health.voters {
		switch s := &voter.suspicion; {
		case s.isCounted && c.now >= s.reviewTime:
			if *s = (suspicion{}); voter.roundTrip >= c.getShortTimeout() && key != c.state.Leader {
				e.backoffCount--
			}
		case !s.isCounted && c.now < s.deadline && voter.unansweredTicks <= 1 && c.state.Leader != key && !c.state.Leader.IsZero():
			s.isCounted, e.backoffCount, e.backoffExpiry = true, e.backoffCount+1, c.now+backoffDuration
		}
	}
}

// recordLeaderAnswer takes an answer to a probe in which the leader says that it still leads. Its Raft messages may wait behind large appends.
func (c *Core) recordLeaderAnswer() {
	if e := &c.election; e.raftSilentTicks < maxProbedTimeouts*e.timeoutTicks {
		e.silentTicks, e.isLeaderUnreachable = 0, false
	}
}

// recordElectionMessage takes each message of a peer before the Raft library does.
func (c *Core) recordElectionMessage(message *raftpb.Message) {
	e := &c.election
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= c.state.Term {
			e.silentTicks, e.raftSilentTicks, e.isLeaderUnreachable = 0, 0, false
		}
	case raftpb.MsgPreVote:
		c.recordCandidate(message.GetFrom(), Position{message.GetLogTerm(), message.GetIndex()})
	default:
	}
}

func (c *Core) recordCandidate(id uint64, last Position) {
	e, isBehind := &c.election, last.IsBefore(c.state.Last)
	switch {
	case c.state.Leader.IsZero() && isBehind:
		e.delayTicks = 0
	case c.state.Leader.IsZero():
		e.isYielding = e.isYielding || last != c.state.Last || id < c.id
	case e.silentTicks < c.getTimeoutTicks()-1: // The candidate's timer may be one tick ahead.
	case isBehind && c.isVoter():
		c.startCampaign()
	default:
		// The library ignores a candidate for as long as it knows a leader.
		c.suspectLeader()
		_ = c.raft.ForgetLeader() // A local message is never refused.
	}
}
