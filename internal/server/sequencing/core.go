package sequencing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Routes on the peer port.
const (
	// RouteVerify takes a submission whose writes only its origin has verified.
	RouteVerify = "/v4/server/verify"
	// RoutePropose takes a submission that has no writes, or whose writes two replicas have verified.
	RoutePropose = "/v4/server/propose"
	// RouteCollect asks a replica to submit the requests that it has admitted.
	RouteCollect = "/v4/server/collect"
	// RouteCollected follows those submissions on the same connection.
	RouteCollected = "/v4/server/collected"
	// RouteRoot takes the head that a replica has computed for a batch.
	RouteRoot = "/v4/server/root"
	// RouteLightClients takes an empty message, which says that its sender has light clients.
	RouteLightClients = "/v4/server/light-clients"
)

// Log is the replica's stored log. It may grow during a call to the core.
type Log interface {
	Size() uint64
	HeadAt(size uint64) (protocol.TreeHead, error)
	ReadNode(protocol.NodeID) (protocol.Hash, error)
	NeedsInitialState() bool
}

// Config is the fixed input of a Core.
type Config struct {
	// Key is the replica's node key.
	Key      protocol.PublicKey
	Identity *protocol.Log
	// Configuration is the log's at the start of the process.
	Configuration                 *protocol.LogConfiguration
	Log                           Log
	TickInterval, ElectionTimeout time.Duration
	// MinWriteRate is the number of writes a second that a leader proposes however far the aggregators lag.
	MinWriteRate int
	// UnreplayedEntries is how far the log may be ahead of idle aggregators before writes are paced. The default is 2,048.
	UnreplayedEntries int
	// SignsUnconfirmed is that of recovery.Config.
	SignsUnconfirmed bool
	// Seed must differ between the processes of one replica, because it numbers their submissions.
	Seed uint64
}

// Message is a one-way message for the Receive method of another replica's core.
type Message struct {
	To    protocol.PublicKey
	Route string
	Data  []byte
}

// AgreedTick is a tick whose head may be proposed. Its requests are answered once that is signed.
type AgreedTick[Requests any] struct {
	Head protocol.TreeHead
	// Timeout bounds the wait for the signature.
	Timeout     time.Duration
	Submissions []*Pending[Requests]
}

// Failure is a submission whose requests must be refused. Its writes may still be applied.
type Failure[Requests any] struct {
	Requests Requests
	Err      error
}

// Effects is the output of the events since the previous TakeEffects. Each submission ends in Agreed or in Failures.
type Effects[Requests any] struct {
	Messages []Message
	// Proposals go to replication.Core.Propose, in order.
	Proposals [][]byte
	Agreed    []AgreedTick[Requests]
	Failures  []Failure[Requests]
	// IsStepDue ends the wait of the latest Step.
	IsStepDue   bool
	Recovery    recovery.Effects
	ResendCount int
	Warnings    effect.Warnings
}

// Status is a snapshot of a Core. Two of them are equal if nothing has changed.
type Status struct {
	// Head is that of the latest AgreedTick, or zero.
	Head protocol.TreeHead
	// AgreedSize is that of the last head that most voters have computed too, proposed or not. AgreedIndex is its Raft index.
	AgreedSize, AgreedIndex uint64
	// IsDisputed says that a peer has reported another root since then.
	IsDisputed bool
	Recovery   recovery.Status
	// Refusal is why the replica does not serve, or empty.
	Refusal string
	// Admission applies to reads and writes while Refusal is empty.
	Admission Admission
	// IsUplinkBusy says that this replica leads, and has recently proposed many bytes or seen its writes lag.
	IsUplinkBusy bool
	// AreWritesQueued says that this replica's writes have recently waited long, so it should admit fewer.
	AreWritesQueued bool
	// HasLightClients says that some replica has recently had a request of a light connection.
	HasLightClients bool
}

// Core sequences the requests of one replica. Requests is the owner's description of those in one
// submission, which the core only passes back. A Core is not safe for concurrent use.
type Core[Requests any] struct {
	// Recovery takes the responses to the queries of Effects.Recovery. This core passes on all its other events.
	Recovery *recovery.Core

	config Config
	random *rand.Rand
	now    time.Duration
	status Status

	cluster replication.Status
	// peers are the other configured replicas, and members the other ones of the applied membership.
	peers, members []protocol.PublicKey

	submissions  submissions[Requests]
	round        round
	window       proposalWindow
	pacer        pacer
	load         leaderLoad
	clients      clientClasses
	agreement    agreement[Requests]
	availability availability

	effects Effects[Requests]
	err     error
}

// New returns a core that proposes nothing yet.
func New[Requests any](config Config, cluster replication.Status) *Core[Requests] {
	c := &Core[Requests]{config: config, random: rand.New(rand.NewPCG(config.Seed, 1)), status: Status{Refusal: "starting"}}
	c.submissions = submissions[Requests]{nextSequence: c.random.Uint64N(wire.MaxUint / 2), pending: map[uint64]*Pending[Requests]{}}
	c.round = round{number: c.random.Uint64(), awaited: map[protocol.PublicKey]bool{}, responsive: map[protocol.PublicKey]bool{}, active: map[protocol.PublicKey]bool{}}
	c.agreement.reports, c.pacer = map[uint64][]peerReport{}, newPacer(config)
	c.availability.reportTicks = map[protocol.PublicKey]uint64{}
	c.Recovery = recovery.New(recovery.Config{
		Key: config.Key, Identity: config.Identity, Configuration: config.Configuration, Log: config.Log, SignsUnconfirmed: config.SignsUnconfirmed,
	})
	c.clients.heavyExpiries = map[uint64]time.Duration{}
	c.SetCluster(0, cluster)
	return c
}

// GetStatus returns the current status.
func (c *Core[Requests]) GetStatus() Status {
	c.status.Recovery = c.Recovery.GetStatus()
	return c.status
}

// SetCluster takes the status of the replication core. It does nothing if that is unchanged.
func (c *Core[Requests]) SetCluster(now time.Duration, cluster replication.Status) {
	previous := c.cluster
	if c.now = now; cluster == previous {
		return
	}
	c.cluster, c.peers, c.members = cluster, cluster.Configured.ListPeers(c.config.Key), cluster.Membership.ListPeers(c.config.Key)
	c.Recovery.SetCluster(cluster)
	if cluster.Term != previous.Term {
		clear(c.agreement.reports) // They may be of a history that a restore has abandoned. The voters repeat their latest.
	}
	if cluster.Term != previous.Term || cluster.Leader != previous.Leader {
		c.submissions.queuedBytes -= c.window.reset()
		c.resendSubmissions(true)
	}
}

// Tick drives the timeouts of requests and the decision to serve. The owner calls it every TimerInterval.
func (c *Core[Requests]) Tick(now time.Duration) {
	c.now = now
	c.resendSubmissions(false)
	c.pacer.sampleReplay()
	c.repeatReport()
	c.Recovery.Tick(now)
	c.updateAvailability()
	c.updateAdmission()
	c.expireClientClasses()
}

// Receive handles a Message from an authenticated peer. It ignores an invalid one, and one of another cluster.
func (c *Core[Requests]) Receive(now time.Duration, from protocol.PublicKey, route string, data []byte) {
	data, isOwnCluster := c.cluster.ClusterID.CutTag(data)
	if c.now = now; !isOwnCluster {
		return
	}
	switch route {
	case RouteVerify:
		if c.cluster.ClusterID != (replication.ClusterID{}) || !isTaggedSubmission(data) {
			c.enqueue(&c.submissions.unverified, data)
		}
	case RoutePropose:
		c.enqueue(&c.submissions.unproposed, data)
	case RouteCollect:
		c.receiveCollect(from, data)
	case RouteCollected:
		c.receiveCollected(from, data)
	case RouteLightClients:
		c.recordLightClient()
	case RouteRoot:
		c.receiveReport(from, data)
	}
}

// isTaggedSubmission recognizes what an empty replica receives before it knows its cluster's ID. That is no corrupt data.
func isTaggedSubmission(data []byte) bool {
	tagIndex := len(data) - replication.ClusterTagBytes
	return tagIndex >= 0 && data[tagIndex] == 0 && new(Submission).decode(data[:tagIndex]) == nil
}

// TakeEffects returns and clears the pending effects. The error is ErrDiverged; the core must then be
// discarded, and the store must never be used again.
func (c *Core[Requests]) TakeEffects() (Effects[Requests], error) {
	effects := c.effects
	effects.Recovery = c.Recovery.TakeEffects()
	if c.effects = (Effects[Requests]{}); c.err != nil {
		return Effects[Requests]{}, c.err
	}
	return effects, nil
}

func (c *Core[Requests]) isLeader() bool { return c.cluster.Leader == c.config.Key }

func (c *Core[Requests]) isVoter() bool {
	return slices.Contains(c.cluster.Membership.Voters, c.config.Key)
}

func (c *Core[Requests]) send(to protocol.PublicKey, route string, data []byte) {
	if to != (protocol.PublicKey{}) {
		c.effects.Messages = append(c.effects.Messages, Message{To: to, Route: route, Data: c.cluster.ClusterID.AppendTag(slices.Clip(data))})
	}
}
