package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const heartbeatsPerTimeout = 5

// election replaces the election timer of the Raft library, whose random source no seed controls. Only a
// leader passes its ticks to the library. The timer counts ticks, so a pause of this process does not expire it.
type election struct {
	// timeoutTicks is configuredTicks plus two round trips to a quorum, without which a slow network could elect nobody.
	configuredTicks, timeoutTicks int
	// tickCredit slows the library's clock by the ratio of the two.
	tickCredit int
	isLeading  bool
	// silentTicks have passed since the last message of a leader. The replica campaigns delayTicks after the timeout.
	silentTicks, delayTicks int
	// isLeaderUnreachable says that a message for the leader could not be sent since then, or that it answers no probes.
	isLeaderUnreachable bool
}

func (e *election) getHeartbeatTicks() int { return e.timeoutTicks / heartbeatsPerTimeout }

// getSilenceTimeoutTicks is doubled while the log is busy. A full uplink drops packets, and a
// TCP connection that loses a retransmission too is silent for longer than the default timeout.
func (c *Core) getSilenceTimeoutTicks() int {
	if c.isLogBusy() {
		return 2 * c.election.timeoutTicks
	}
	return c.election.timeoutTicks
}

// getTimeoutTicks is one missed heartbeat if the leader refuses connections, as it does after its process has died.
func (c *Core) getTimeoutTicks() int {
	if c.election.isLeaderUnreachable {
		return c.election.getHeartbeatTicks() + 1
	}
	return c.getSilenceTimeoutTicks()
}

// resetElectionTimer lets the voters succeed a known leader in turn, so that they do not split the vote. Later attempts are random.
func (c *Core) resetElectionTimer() {
	e, voters := &c.election, c.membership.Voters
	e.silentTicks, e.isLeaderUnreachable, e.delayTicks = 0, false, c.random.IntN(e.timeoutTicks)
	if leaderIndex := slices.Index(voters, c.state.Leader); leaderIndex >= 0 && c.isVoter() {
		rank := (slices.Index(voters, c.config.Key) - leaderIndex - 1 + len(voters)) % len(voters)
		e.delayTicks = rank * e.getHeartbeatTicks()
	}
}

func (c *Core) tickElection() {
	e := &c.election
	e.timeoutTicks = e.configuredTicks
	if roundTrip := c.findQuorumRoundTrip(); roundTrip < maxDelay {
		e.timeoutTicks += int(2 * roundTrip / c.config.GetTickInterval())
	}
	// A leader that receives nothing still sends, until its TCP window is full. A busy one's answers wait behind its appends.
	if leader := c.health.voters[c.state.Leader]; leader != nil && c.now < leader.expiry && leader.unansweredTicks >= e.timeoutTicks && !c.isLogBusy() {
		e.isLeaderUnreachable = true
	}
	if e.isLeading {
		if e.tickCredit += e.configuredTicks; e.tickCredit >= e.timeoutTicks {
			e.tickCredit -= e.timeoutTicks
			c.raft.Tick()
		}
	} else if e.silentTicks++; e.silentTicks >= c.getTimeoutTicks()+e.delayTicks && c.isVoter() {
		c.resetElectionTimer()
		if c.state.IsRecovering {
			_ = c.raft.ForgetLeader() // A local message is never refused.
		} else {
			_ = c.raft.Campaign() // Likewise.
		}
	}
}

// recordElectionMessage takes each message of a peer before the Raft library does.
func (c *Core) recordElectionMessage(message *raftpb.Message) {
	e := &c.election
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= c.state.Term {
			e.silentTicks, e.isLeaderUnreachable = 0, false
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		// The library ignores a candidate for as long as it knows a leader. The candidate's timer may be one tick ahead.
		if e.silentTicks < c.getTimeoutTicks()-1 {
			return
		}
		if (Position{message.GetLogTerm(), message.GetIndex()}).IsBefore(c.state.Last) {
			e.delayTicks = 0
		} else {
			_ = c.raft.ForgetLeader() // A local message is never refused.
		}
	default:
	}
}
