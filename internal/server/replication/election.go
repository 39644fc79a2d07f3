package replication

import "go.etcd.io/raft/v3/raftpb"

const heartbeatsPerTimeout = 5

// election replaces the election timer of the Raft library, whose random source no seed controls. Only a
// leader passes its ticks to the library. The timer counts ticks, so a pause of this process does not expire it.
type election struct {
	timeoutTicks int
	isLeading    bool
	// silentTicks have passed since the last message of a leader. The replica campaigns at campaignTicks.
	silentTicks, campaignTicks int
}

func (c *Core) resetElectionTimer() {
	e := &c.election
	e.silentTicks, e.campaignTicks = 0, e.timeoutTicks+c.random.IntN(e.timeoutTicks)
}

func (c *Core) tickElection() {
	e := &c.election
	if e.isLeading {
		c.raft.Tick()
	} else if e.silentTicks++; e.silentTicks >= e.campaignTicks && c.isVoter() {
		c.resetElectionTimer()
		if c.state.IsRecovering {
			_ = c.raft.ForgetLeader() // A local message is never refused.
		} else {
			_ = c.raft.Campaign() // Likewise.
		}
	}
}

// noteElectionMessage takes each message of a peer before the Raft library does.
func (c *Core) noteElectionMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= c.state.Term {
			c.election.silentTicks = 0
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		// The library ignores a candidate for as long as it knows a leader.
		if c.election.silentTicks >= c.election.timeoutTicks {
			_ = c.raft.ForgetLeader() // A local message is never refused.
		}
	default:
	}
}
