package replication

import (
	"cmp"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/protocol"
)

// storage completes the log as a raft.Storage.
type storage struct {
	*raft.MemoryStorage
	hardState  *raftpb.HardState
	membership *Membership
}

// InitialState implements raft.Storage.
func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.membership.makeConfState(), nil
}

// Snapshot names the least position from which a follower can use the log. The follower downloads a later one.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	base, _ := GetBounds(s.MemoryStorage)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

func (c *Core) startRaft(hardState *raftpb.HardState) {
	_, c.state.Last = GetBounds(c.config.Log)
	unapplied, _ := c.config.Log.Entries(c.applied.Index+1, c.state.Last.Index+1, math.MaxUint64) // It fails only if there are none.
	c.demotion.recordEntries(unapplied)
	c.state.Term, c.election.leaderTerm = hardState.GetTerm(), hardState.GetTerm()
	c.election.configuredTicks = int(c.config.ElectionTimeout / c.config.GetTickInterval())
	c.election.timeoutTicks = c.election.configuredTicks
	c.resetElectionTimer()
	c.raft, c.err = raft.NewRawNode(&raft.Config{
		ID: c.id, Storage: storage{c.config.Log, hardState, c.membership}, Applied: c.applied.Index,
		Logger: cmp.Or[raft.Logger](c.config.Logger, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}),
		// This is when a leader without a majority steps down. It has tried to hand over by then.
		ElectionTick: 2 * c.election.timeoutTicks, HeartbeatTick: c.election.getHeartbeatTicks(), PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, MaxInflightBytes: 4 << 20,
		MaxCommittedSizePerReady: 64 << 20, MaxUncommittedEntriesSize: 128 << 20,
	})
}

// FinishAppends takes the appends that have become durable, in order.
func (c *Core) FinishAppends(now time.Duration, appends ...Append) {
	c.now = now
	for _, finished := range appends {
		if c.health.appends.finish(now); c.raft == nil {
			c.startRaft(finished.HardState)
		}
		for _, response := range finished.responses {
			if response.GetTo() != c.id {
				c.sendRaftMessage(response)
			} else if !c.isLeavingVotersAcknowledgment(response) {
				_ = c.raft.Step(response) // The only error is this replica's own acknowledgment after its removal.
			}
		}
	}
	c.advance()
}

func (c *Core) receiveRaftMessage(from protocol.PublicKey, data []byte) {
	message := new(raftpb.Message)
	if c.raft != nil && proto.Unmarshal(data, message) == nil && message.GetFrom() == deriveID(from) && message.GetTo() == c.id && message.GetTerm() > 0 {
		c.step(message)
	}
}

// isWellFormed reports whether a correct replica can send message. The Raft library panics on some others.
func (c *Core) isWellFormed(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp:
		previous := Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		for _, entry := range message.GetEntries() {
			if entry.GetIndex() != previous.Index+1 || entry.GetTerm() < previous.Term || entry.GetTerm() > message.GetTerm() {
				return false
			}
			previous = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
		return true
	case raftpb.MsgAppResp: // A leader's log only grows during its term.
		return !c.isLeader() || message.GetTerm() != c.state.Term || message.GetIndex() <= c.state.Last.Index
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp: // Only ReadIndex, which no replica calls, sets a context.
		return len(message.GetContext()) == 0
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
		return true
	case raftpb.MsgTransferLeader: // A follower would forward it with its term set.
		return c.isLeader() && message.GetTerm() == c.state.Term
	default:
		return false
	}
}

// step passes a peer's message to Raft, with the corrections that a lost disk makes necessary.
func (c *Core) step(message *raftpb.Message) {
	if !c.isWellFormed(message) {
		return
	}
	isAccepted := true
	c.fanout.recordSender(message.GetFrom())
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		c.incarnations.raiseOwn(c.id, message.GetContext())
		candidate := Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		isAccepted = !c.state.IsRecovering || !candidate.IsBefore(c.recovery.outcome.floor)
	case raftpb.MsgTimeoutNow, raftpb.MsgPreVoteResp: // Either starts an election. The response may be for an earlier process.
		isAccepted = !c.state.IsRecovering
	case raftpb.MsgVoteResp:
		isAccepted = message.GetReject() || c.ballot.admit(message, c.incarnations)
	case raftpb.MsgHeartbeat:
		// The commit index relies on acknowledgments, and those of an earlier process may be void.
		if message.GetTerm() != c.acknowledged.Term {
			message.Commit = new(uint64(0))
		}
		message.Commit = new(min(message.GetCommit(), c.acknowledged.Index))
	case raftpb.MsgHeartbeatResp:
		// Each can make the library repeat a full append, and a follower that was paused or cut off answers many at once.
		if isAccepted = !slices.Contains(c.heartbeatResponders, message.GetFrom()); isAccepted {
			c.heartbeatResponders = append(c.heartbeatResponders, message.GetFrom())
		}
	case raftpb.MsgApp:
		isAccepted = !c.detectConflict(message)
	case raftpb.MsgAppResp:
		if message.GetReject() && c.hasLostEntries(message) {
			c.restartTerm(message)
			return
		}
		isAccepted = !c.isLeavingVotersAcknowledgment(message)
	case raftpb.MsgSnap:
		isAccepted = c.resolveSnapshot(message)
	default:
	}
	isYielded := c.election.isYielding && message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject()
	if isAccepted && !isYielded {
		c.recordElectionMessage(message)
		_ = c.raft.Step(message) // The errors are a local message type and a sender that is no member.
	}
}

// hasLostEntries reports whether a rejected append shows that a follower lacks entries that it acknowledged.
func (c *Core) hasLostEntries(rejection *raftpb.Message) (hasLost bool) {
	if !c.isLeader() || c.state.Term != rejection.GetTerm() {
		return false
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasLost = hasLost || (id == rejection.GetFrom() && rejection.GetRejectHint() < progress.Match)
	})
	return hasLost
}

// restartTerm makes the leader win a new term at once. Raft lowers a follower's match index at no other time.
func (c *Core) restartTerm(rejection *raftpb.Message) {
	c.effects.Warnings.Addf("follower %s lost acknowledged entries; starting a new term", c.findKey(rejection.GetFrom()))
	_ = c.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &c.id, To: &c.id, Term: new(rejection.GetTerm() + 1)}) // This type is never refused.
}

// advance turns the Raft library's output into effects. Every event ends with it, so recovery answers include
// each term and entry that a message reveals, and no task finishes between a restore and its restoredIndex.
func (c *Core) advance() {
	if c.raft == nil {
		return
	}
	for c.raft.HasReady() {
		c.handleReady(c.raft.Ready())
	}
	c.state.IsRecovering = c.state.IsRecovering && (c.state.Last.IsBefore(c.recovery.outcome.floor) || c.recovery.awaitsFirstVoters)
}

func (c *Core) handleReady(ready raft.Ready) {
	if ready.SoftState != nil {
		c.state.Leader, c.election.isLeading = c.findKey(ready.Lead), ready.RaftState == raft.StateLeader
		c.resetElectionTimer()
	}
	if c.state.Term = max(c.state.Term, ready.GetTerm()); !c.state.Leader.IsZero() {
		c.election.leaderTerm = c.state.Term
	}
	if metadata := ready.Snapshot.GetMetadata(); metadata.GetIndex() > 0 {
		c.state.Last, c.restoredIndex = Position{metadata.GetTerm(), metadata.GetIndex()}, metadata.GetIndex()
	}
	if count := len(ready.Entries); count > 0 {
		c.state.Last = Position{ready.Entries[count-1].GetTerm(), ready.Entries[count-1].GetIndex()}
		c.recordEntries(ready.Entries)
		c.demotion.recordEntries(ready.Entries)
	}
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			c.dispatchAppend(message, ready.MustSync)
		case raftpb.MsgStorageApply:
			c.health.tasks.start(c.now)
			c.effects.Tasks = append(c.effects.Tasks, &Task{message: message})
		case raftpb.MsgSnap:
			// The follower drives the transfer. Until it acknowledges, each heartbeat repeats this offer.
			c.sendRaftMessage(message)
			c.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
		default:
			if !c.fanout.add(message) {
				c.sendRaftMessage(message)
			}
		}
	}
	c.flushFanout()
}

// dispatchAppend skips the work that a new commit index alone would cause: a
// write, and a repeated acknowledgment. If the leader lacks that acknowledgment, its next heartbeat leads to another.
func (c *Core) dispatchAppend(message *raftpb.Message, mustSync bool) {
	isCommitOnly := !mustSync && message.Commit != nil && message.Snapshot == nil
	responses := slices.DeleteFunc(message.Responses, func(response *raftpb.Message) bool {
		if response.GetType() != raftpb.MsgAppResp || response.GetReject() {
			return false
		}
		if accepted := (Position{response.GetTerm(), response.GetIndex()}); c.acknowledged.IsBefore(accepted) {
			c.acknowledged = accepted
			return false
		}
		return isCommitOnly
	})
	if !isCommitOnly || len(responses) > 0 {
		c.health.appends.start(c.now)
		snapshot := message.GetSnapshot().GetMetadata()
		c.effects.Appends = append(c.effects.Appends, Append{
			Reset: Position{snapshot.GetTerm(), snapshot.GetIndex()}, Entries: message.GetEntries(), HardState: c.raft.BasicStatus().HardState, responses: responses,
		})
	}
}

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgPreVote {
		message.Context = c.incarnations.encode()
	}
	if message.GetType() == raftpb.MsgVoteResp {
		if message.Context = c.incarnations.encode(); !message.GetReject() {
			c.resetElectionTimer()
		}
	}
	if key := c.findKey(message.GetTo()); key != (protocol.PublicKey{}) {
		c.send(key, RouteRaft, encodeRaftMessage(message))
	}
}

func encodeRaftMessage(message *raftpb.Message) []byte {
	buffer := make([]byte, 0, proto.Size(message)+ClusterTagBytes)
	encoded, _ := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message) // The type has neither strings nor required fields, so it always encodes.
	return encoded
}
