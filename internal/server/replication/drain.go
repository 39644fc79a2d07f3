package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The queue of a full uplink delays probes as a faulty link does, but it empties when the leader stops sending.
// So the leader of a busy log holds its proposals back before it hands over for its round trip (journal/bug-nearly-full-uplink.md).
const (
	// drainSampleDuration is the time for probes after the last commit of a drain.
	drainSampleDuration = 6 * probeInterval
	// maxDrainDuration is half of a request's timeout.
	maxDrainDuration = time.Second
)

// uplinkDrain is the state of that test.
type uplinkDrain struct {
	isActive bool
	// startRoundTrip is the round trip to a quorum at startTime. uncommittedTime is the last at which an entry was uncommitted.
	startTime, startRoundTrip, uncommittedTime time.Duration
	// held are the fragments of each proposal since startTime.
	held [][]*raftpb.Entry
	// isOwnQueue is the result of the last drain, which counts until resultExpiry.
	isOwnQueue   bool
	resultExpiry time.Duration
}

// hasOwnQueue reports whether this leader's own traffic has recently caused its network delay.
func (c *Core) hasOwnQueue() bool {
	return c.leadership.drain.isOwnQueue && c.now < c.leadership.drain.resultExpiry
}

// startDrain reports whether a hand-over must wait for a drain. maxCommitDelay is the largest that needs no hand-over.
func (c *Core) startDrain(maxCommitDelay time.Duration) bool {
	d, roundTrip, storageDelay := &c.leadership.drain, c.findQuorumRoundTrip(), c.health.storageDelay
	if !d.isActive && c.isLogBusy() && c.now >= d.resultExpiry && storageDelay <= maxCommitDelay && storageDelay+roundTrip > maxCommitDelay {
		*d = uplinkDrain{isActive: true, startTime: c.now, startRoundTrip: roundTrip, uncommittedTime: c.now}
	}
	return d.isActive
}

// updateDrain ends a drain once the round trip has halved, or has had the time to.
func (c *Core) updateDrain() {
	d := &c.leadership.drain
	if !d.isActive {
		return
	}
	if c.raft.BasicStatus().GetCommit() < c.state.Last.Index {
		d.uncommittedTime = c.now
	}
	if d.isOwnQueue = c.findQuorumRoundTrip() <= d.startRoundTrip/2; d.isOwnQueue {
		c.leadership.commits = slowness{}
	} else if c.now < min(d.uncommittedTime+drainSampleDuration, d.startTime+maxDrainDuration) {
		return
	}
	d.isActive, d.resultExpiry = false, c.now+overloadDuration
}

// releaseProposals appends the held proposals unless a drain is active.
func (c *Core) releaseProposals() {
	if d := &c.leadership.drain; !d.isActive {
		for _, entries := range d.held {
			_ = c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.id, Entries: entries}) // The only error is a dropped proposal.
		}
		d.held = nil
	}
}
