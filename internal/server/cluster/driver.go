package cluster

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/raftlog"
	"github.com/tallyrod/tallyrod/internal/transport"
)

const (
	electionTicks  = 10
	heartbeatTicks = 2
)

// driver owns the Raft state machine. It never waits for the disk or the network, so it runs
// on the goroutine that has an input for it, which saves a thread wake-up per message.
type driver struct {
	*Cluster
	// mutex guards the remaining fields.
	mutex sync.Mutex
	// err stops the driver; run returns it.
	err  error
	raft *raft.RawNode
	// current is the next State to publish.
	current State
	// acknowledged is the highest append that this process has accepted from the leader of acknowledged.Term.
	acknowledged raftlog.Position
	// restoredIndex is that of the last snapshot, which includes every earlier membership change.
	restoredIndex uint64
	ballot        ballot
	relays        relayPlan
}

// storage completes the log as a raft.Storage.
type storage struct {
	*raftlog.Log
	membership *Membership
}

// InitialState implements raft.Storage.
func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.GetState(), s.membership.makeConfState(), nil
}

// Snapshot names the least position from which a follower can use the log. The follower downloads a later one.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	base, _ := s.GetBounds()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

func (c *Cluster) newDriver() (*driver, error) {
	logger := slog.NewLogLogger(c.options.Node.Logger.Handler(), slog.LevelDebug)
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: c.id, Storage: storage{c.log, c.GetMembership()}, Applied: c.applied.Load().Index, Logger: &raft.DefaultLogger{Logger: logger},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, MaxInflightBytes: 4 << 20,
		MaxCommittedSizePerReady: 64 << 20, MaxUncommittedEntriesSize: 128 << 20,
	})
	return &driver{Cluster: c, raft: rawNode, current: *c.GetState(), relays: newRelayPlan()}, err
}

func (d *driver) run(ctx context.Context) error {
	d.driver.Store(d)
	defer d.driver.Store(nil)
	d.advance()
	return wait.Repeat(ctx, d.options.ElectionTimeout/electionTicks, func() error {
		defer d.advance()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.err == nil {
			d.raft.Tick()
			d.reconcileMembership()
			d.planRelays(time.Now())
		}
		return d.err
	})
}

// advance passes the queued inputs to Raft, and sends all queued messages.
func (c *Cluster) advance() {
	if d := c.driver.Load(); d != nil {
		d.mutex.Lock()
		if d.err == nil {
			d.err = d.handleInputs()
		}
		d.mutex.Unlock()
	}
	c.options.Node.FlushPeers()
}

func (d *driver) handleInputs() error {
	// A completion must not come between a snapshot's restore and its Ready, which sets restoredIndex.
	for _, message := range d.completions.Take() {
		if err := d.complete(message); err != nil {
			return err
		}
	}
	for range len(d.inbox) {
		d.step(<-d.inbox)
	}
	for d.publish(); d.raft.HasReady(); {
		d.handleReady(d.raft.Ready())
	}
	return nil
}

// step passes a proposal or a peer's message to Raft, with the corrections that a lost disk makes necessary.
func (d *driver) step(message *raftpb.Message) {
	isAccepted := true
	d.relays.noteSender(message.GetFrom())
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		isAccepted = !d.current.IsRecovering || !candidate.IsBefore(*d.floor.Load())
	case raftpb.MsgTimeoutNow, raftpb.MsgPreVoteResp: // Either starts an election. The response may be for an earlier process.
		isAccepted = !d.current.IsRecovering
	case raftpb.MsgVoteResp:
		isAccepted = message.GetReject() || d.ballot.admit(message, &d.incarnations)
	case raftpb.MsgHeartbeat:
		// The commit index relies on acknowledgments, and those of an earlier process may be void.
		if message.GetTerm() != d.acknowledged.Term {
			message.Commit = new(uint64(0))
		}
		message.Commit = new(min(message.GetCommit(), d.acknowledged.Index))
	case raftpb.MsgAppResp:
		if message.GetReject() && d.hasLostEntries(message) {
			d.restartTerm(message)
			return
		}
	case raftpb.MsgSnap:
		isAccepted = d.resolveSnapshot(message)
	case raftpb.MsgUnreachable:
		d.raft.ReportUnreachable(message.GetFrom())
		return
	default:
	}
	if isAccepted {
		_ = d.raft.Step(message) // The errors are a dropped proposal and a sender that is no member.
	}
}

// hasLostEntries reports whether a rejected append shows that a follower lacks entries that it acknowledged.
func (d *driver) hasLostEntries(rejection *raftpb.Message) (hasLost bool) {
	if status := d.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != rejection.GetTerm() {
		return false
	}
	d.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasLost = hasLost || (id == rejection.GetFrom() && rejection.GetRejectHint() < progress.Match)
	})
	return hasLost
}

// restartTerm makes the leader win a new term at once. Raft lowers a follower's match index at no other time.
func (d *driver) restartTerm(rejection *raftpb.Message) {
	d.options.Node.Logger.Warn("a follower lost acknowledged entries; starting a new term", "follower", d.findKey(rejection.GetFrom()))
	_ = d.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: rejection.From, To: &d.id, Term: new(rejection.GetTerm() + 1)})
}

// complete passes the result of a local append or application to Raft.
func (d *driver) complete(message *raftpb.Message) error {
	if message.GetType() == raftpb.MsgStorageApplyResp {
		for _, entry := range message.GetEntries() {
			if entry.GetType() != raftpb.EntryConfChange || entry.GetIndex() <= d.restoredIndex {
				continue
			}
			change := new(raftpb.ConfChange)
			if err := proto.Unmarshal(entry.GetData(), change); err != nil {
				return err
			}
			d.raft.ApplyConfChange(change)
		}
	}
	_ = d.raft.Step(message) // The only error is this replica's own acknowledgment after its removal.
	d.raftAppliedIndex.Store(d.raft.BasicStatus().Applied)
	return nil
}

func (d *driver) handleReady(ready raft.Ready) {
	if ready.SoftState != nil {
		d.current.Leader = d.findKey(ready.Lead)
	}
	d.current.Term = max(d.current.Term, ready.GetTerm())
	if metadata := ready.Snapshot.GetMetadata(); metadata.GetIndex() > 0 {
		d.current.Last, d.restoredIndex = raftlog.Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}, metadata.GetIndex()
	}
	if count := len(ready.Entries); count > 0 {
		d.current.Last = raftlog.Position{Term: ready.Entries[count-1].GetTerm(), Index: ready.Entries[count-1].GetIndex()}
	}
	// Recovery answers must include every term and entry that a message reveals.
	d.publish()
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgStorageAppend {
			d.dispatchAppend(message, ready.MustSync)
		} else {
			d.dispatch(message)
		}
	}
	d.sendRelayed()
}

// dispatchAppend skips the work that a new commit index alone would cause: a
// write, and a repeated acknowledgment. If the leader lacks that acknowledgment, its next heartbeat leads to another.
func (d *driver) dispatchAppend(message *raftpb.Message, mustSync bool) {
	isCommitOnly := !mustSync && message.Commit != nil && message.Snapshot == nil
	message.Responses = slices.DeleteFunc(message.Responses, func(response *raftpb.Message) bool {
		if response.GetType() != raftpb.MsgAppResp || response.GetReject() {
			return false
		}
		if accepted := (raftlog.Position{Term: response.GetTerm(), Index: response.GetIndex()}); d.acknowledged.IsBefore(accepted) {
			d.acknowledged = accepted
			return false
		}
		return isCommitOnly
	})
	if !isCommitOnly || len(message.Responses) > 0 {
		state := d.raft.BasicStatus().HardState
		message.Term, message.Vote, message.Commit = state.Term, state.Vote, state.Commit
		d.appends.Add(message)
	}
}

func (d *driver) publish() {
	if d.current.IsRecovering && !d.current.Last.IsBefore(*d.floor.Load()) {
		d.current.IsRecovering = false
		d.options.Node.Logger.Info("recovered the Raft log", "term", d.current.Term, "index", d.current.Last.Index)
	}
	previous := d.GetState()
	if *previous == d.current {
		return
	}
	d.state.Store(new(d.current))
	if previous.Leader != d.current.Leader || previous.Term != d.current.Term {
		d.options.Node.Logger.Info("leadership changed", "term", d.current.Term, "leader", d.current.Leader)
		wait.Notify(d.leaderChanges)
	}
}

func (d *driver) dispatch(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageApply:
		d.applications.Add(message)
	case raftpb.MsgPreVote:
		if !d.current.IsRecovering {
			d.send(message)
		}
	case raftpb.MsgSnap:
		// The follower drives the transfer. Until it acknowledges, each heartbeat repeats this offer.
		d.send(message)
		d.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	default:
		if !d.relays.add(message) && !d.send(message) {
			d.raft.ReportUnreachable(message.GetTo())
		}
	}
}

// send reports whether message was queued for its destination. The next advance delivers it.
func (c *Cluster) send(message *raftpb.Message) bool {
	if message.GetTo() == c.id {
		c.completions.Add(message)
		return true
	}
	if message.GetType() == raftpb.MsgVoteResp {
		message.Context = c.incarnations.encode()
	}
	peer := c.options.Node.Peer(c.findKey(message.GetTo()))
	encoded, err := proto.Marshal(message)
	return err == nil && peer != nil && peer.Queue(routeRaft, encoded)
}

func (c *Cluster) receiveMessage(call *transport.Call) {
	defer call.Respond(nil)
	message := new(raftpb.Message)
	if c.floor.Load() == nil || proto.Unmarshal(call.Request, message) != nil {
		return
	}
	if message.GetFrom() == deriveID(call.Peer()) && message.GetTo() == c.id && message.GetTerm() > 0 {
		c.enqueue(message)
	}
}
