package replication

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/protocol"
)

// Routes on the peer port. Their version is that of the messages.
const (
	RouteRaft   = "/v4/raft/message"
	RouteFanout = "/v4/raft/relay"
	RouteReport = "/v4/raft/report"
	// RouteProbe takes messages that should not wait behind the others.
	RouteProbe = "/v4/raft/probe"
	// RouteRecovery takes a Query. The other routes take a Message.
	RouteRecovery = "/v4/raft/recovery"
)

const maxTickInterval = 25 * time.Millisecond

// Config is the input of a Core at the start of its process.
type Config struct {
	Key   protocol.PublicKey
	LogID protocol.Hash
	// Configured is the membership in this replica's configuration.
	Configured      Membership
	ElectionTimeout time.Duration
	// Log has the stored entries and includes Applied's position. The owner changes it as each Append says.
	Log *raft.MemoryStorage
	// HardState is that of the last durable Append, with a commit index from Applied's index to the end of Log.
	HardState *raftpb.HardState
	Applied   Applied
	// Incarnation should exceed that of every earlier start, as the wall clock does. Recovery corrects a lower one.
	Incarnation uint64
	// Seed determines the election timeouts.
	Seed uint64
	// Logger takes the Raft library's log. It may be nil.
	Logger raft.Logger
}

// GetTickInterval returns the interval between two calls of Core.Tick.
func (c *Config) GetTickInterval() time.Duration { return min(c.ElectionTimeout/10, maxTickInterval) }

// Message is a one-way message for the Receive method of another replica's core.
type Message struct {
	To    protocol.PublicKey
	Route string
	Data  []byte
}

// Append is a change of the stored log. Its parts apply in the order of the fields.
type Append struct {
	// Reset, unless zero, replaces all entries with an empty log that follows it.
	Reset Position
	// Entries replace any from the index of the first on.
	Entries   []*raftpb.Entry
	HardState *raftpb.HardState

	responses []*raftpb.Message
}

// Effects is the output of the events since the previous TakeEffects.
type Effects struct {
	Messages []Message
	// Queries go to AnswerRecovery of another replica's core, and its answer to AddRecoveryAnswer.
	Queries []Query
	// Appends are made durable in order, and then go to FinishAppends.
	Appends []Append
	// Tasks go to Applier.Run in order, and then to FinishTask.
	Tasks    []*Task
	Warnings effect.Warnings
}

// Status is a replica's view of the cluster. Two of them are equal if nothing has changed.
type Status struct {
	Term uint64
	// Leader is zero if none is known.
	Leader protocol.PublicKey
	// IsRecovering is true until the log has everything that this replica may have acknowledged before its start.
	IsRecovering bool
	// RecoveryRefusal says why the last round of queries has not let the replica recover, or is empty.
	RecoveryRefusal string
	// IsAbandoned says that the replica has committed entries that the voters' log lacks, as after their restore from older disks.
	IsAbandoned bool
	// IsSuperseded adds that a voter with their log has a store that makes this one unnecessary, and that the aggregators hold every signed entry.
	IsSuperseded bool
	// HasOtherCluster says that the replica cannot recover, and that a peer has answered with another ClusterID.
	HasOtherCluster bool
	// HasAppliedTerm says that the store has every entry before those of the current term.
	HasAppliedTerm bool
	// ColdStartCount grows whenever a majority of the voters is found to recover at once. The
	// cluster then cannot prove that its log is current, also if this replica has kept running.
	ColdStartCount uint64
	// ClusterID is that of the store or, while that is empty, that of the peers from which the replica recovers.
	ClusterID ClusterID
	// ShedsRequests says that the replica has resigned, or that its storage or network is much slower than that of most voters.
	ShedsRequests bool
	// IsBusyDistributor says that the replica passes the appends of a busy log on to other read replicas.
	IsBusyDistributor bool
	// Membership is the applied one, which is empty before the replica has joined. Both are immutable.
	Membership, Configured *Membership
}

// Core is one replica's part of the Raft group. It is not safe for concurrent use.
type Core struct {
	config Config
	id     uint64
	random *rand.Rand
	now    time.Duration

	clusterID  ClusterID
	state      logState
	applied    Applied
	membership *Membership
	configured *configuration

	recovery     recovery
	incarnations incarnations
	ballot       ballot

	// raft is nil until the first recovery round has succeeded and its term is durable.
	raft *raft.RawNode
	// acknowledged is the highest append that this process has accepted from the leader of acknowledged.Term.
	acknowledged Position
	// heartbeatResponders have answered a heartbeat since the last tick.
	heartbeatResponders []uint64
	// restoredIndex is that of the last snapshot, which includes every earlier membership change.
	restoredIndex uint64
	demotion      demotion
	isDownloading bool
	election      election
	health        health
	leadership    leadership
	fanout        fanoutPlan
	reports       storeReports

	effects Effects
	err     error
}

// New returns a recovering core.
func New(config Config) *Core {
	c := &Core{
		config: config, id: deriveID(config.Key), random: rand.New(rand.NewPCG(config.Seed, 0)),
		fanout: newFanoutPlan(), reports: storeReports{historyExpiries: map[protocol.PublicKey]time.Duration{}},
	}
	c.incarnations = incarnations{c.id: config.Incarnation}
	c.Configure(config.Configured)
	c.setApplied(config.Applied)
	_, last := GetBounds(config.Log)
	committedTerm, _ := config.Log.Term(config.HardState.GetCommit()) // The log has that index.
	c.recovery.committed = Position{committedTerm, config.HardState.GetCommit()}
	c.state = logState{Term: config.HardState.GetTerm(), IsRecovering: true, Last: last}
	return c
}

// GetStatus returns the current status.
func (c *Core) GetStatus() Status {
	return Status{
		Term: c.state.Term, Leader: c.state.Leader, IsRecovering: c.state.IsRecovering, ShedsRequests: c.shouldShedRequests(),
		IsBusyDistributor: c.now < c.fanout.forwardingExpiry && c.isLogBusy(), Membership: c.membership, Configured: &c.configured.Membership,
		RecoveryRefusal: c.getRecoveryRefusal(), ColdStartCount: c.recovery.coldStartCount, ClusterID: c.clusterID,
		IsAbandoned: c.getRecoveryRefusal() == RefusalAbandoned, HasAppliedTerm: c.applied.Term == c.state.Term,
		IsSuperseded: c.recovery.refusal == RefusalAbandoned && c.recovery.isSuperseded, HasOtherCluster: c.recovery.outcome == nil && c.recovery.hasOtherCluster,
	}
}

// Tick drives all timeouts. hasHistory says that the store's log has no gap that a peer could fill.
func (c *Core) Tick(now time.Duration, hasHistory bool) {
	c.now = now
	c.tickRecovery()
	if c.raft == nil {
		return
	}
	if now >= c.reports.nextTime {
		c.sendReport(hasHistory)
	}
	c.heartbeatResponders = c.heartbeatResponders[:0]
	c.tickHealth()
	c.tickLeadership()
	c.tickElection()
	c.reconcileMembership()
	c.planFanout()
	c.advance()
}

// Receive handles a Message from an authenticated peer. It ignores an invalid one, and one of another cluster.
func (c *Core) Receive(now time.Duration, from protocol.PublicKey, route string, data []byte) {
	data, isOwnCluster := c.clusterID.CutTag(data)
	if !isOwnCluster {
		c.detectLaterCluster(from, route, data)
		return
	}
	if c.now = now; c.health.voters[from] != nil {
		c.health.voters[from].silentTicks = 0
	}
	switch route {
	case RouteProbe:
		c.receiveProbe(from, data)
	case RouteRaft:
		c.receiveRaftMessage(from, data)
	case RouteFanout:
		c.receiveFanoutAppend(from, data)
	case RouteReport:
		c.receiveReport(from, data)
	}
	c.advance()
}

// ReportUnreachable says that a Message could not be sent to peer.
func (c *Core) ReportUnreachable(peer protocol.PublicKey) {
	if c.raft == nil {
		return
	}
	c.election.isLeaderUnreachable = c.election.isLeaderUnreachable || peer == c.state.Leader
	id := deriveID(peer)
	c.raft.ReportUnreachable(id)
	for recipient, distributor := range c.fanout.distributors {
		if distributor == id {
			c.raft.ReportUnreachable(recipient)
		}
	}
}

// GetCompactionLimit returns the index from which the log must stay after the store's next sync, and whether
// a replica may still need the older entries that follow its snapshot.
func (c *Core) GetCompactionLimit() (index uint64, hasRecentDownload bool) {
	if c.raft != nil {
		index = min(c.raft.BasicStatus().Applied, c.applied.Index)
	}
	return index, c.now < c.reports.downloadExpiry
}

// TakeEffects returns and clears the pending effects. After an error the core must be discarded.
func (c *Core) TakeEffects() (Effects, error) {
	effects := c.effects
	if c.effects = (Effects{}); c.err != nil {
		return Effects{}, c.err
	}
	return effects, nil
}

func (c *Core) isLeader() bool { return c.state.Leader == c.config.Key }

func (c *Core) send(to protocol.PublicKey, route string, data []byte) {
	c.effects.Messages = append(c.effects.Messages, Message{to, route, c.clusterID.AppendTag(data)})
}

func (c *Core) setApplied(applied Applied) {
	if c.membership == nil || applied.MembershipIndex != c.applied.MembershipIndex || applied.ClusterID != c.applied.ClusterID {
		c.membership = new(applied.Membership)
		c.updateHealthVoters()
	}
	if c.applied = applied; applied.Index > 0 {
		c.clusterID = applied.ClusterID
	}
}
