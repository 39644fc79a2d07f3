// Package cosigning is the deterministic core that obtains confirmations and signs a replica's checkpoints.
//
// The leader streams its log under proposals to the aggregators of group 0, verifies their cosignatures, and announces
// each new quorum to the other replicas. A follower does so while the leader cannot reach the aggregators.
// Every replica holds its responses until a quorum covers their head, and only then signs it.
//
// The core has no clock, disk, network or goroutine. Its owner calls event methods with the time on any
// monotonic scale, then [Core.TakeEffects].
package cosigning

import (
	"slices"
	"sort"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// TimerInterval is the interval between two calls of Core.Tick.
	TimerInterval = 25 * time.Millisecond
	// holdTimeout leaves time for the Tick that ends a hold.
	holdTimeout = protocol.MaxConfirmationHold - TimerInterval - 5*time.Millisecond
	// stallTimeout exceeds the round trip to any member.
	stallTimeout = time.Second
	// maxQuorums are kept, so that the confirmation of a view of the last seconds needs few hashes.
	maxQuorums = 512
	maxHolds   = 16 << 10
)

// Log is the replica's stored log. It may grow during a call to the core.
type Log interface {
	Size() uint64
	HeadAt(size uint64) (protocol.TreeHead, error)
	// GetActiveLog returns the log with the entry format of its current state.
	GetActiveLog() (*protocol.Log, error)
}

// Config is the fixed input of a Core.
type Config struct {
	// Key is the replica's node key.
	Key        protocol.PublicKey
	LedgerID   protocol.Hash
	Identity   *protocol.Log
	SigningKey *protocol.PrivateKey
	Log        Log
}

// Release ends a hold.
type Release[Held any] struct {
	Held Held
	// Checkpoint is that of the head of HoldForCheckpoint, or zero if the calls must be refused.
	Checkpoint protocol.Checkpoint
	// Cosignatures are those of a quorum, on heads of the log that extend the view, or nil. They are immutable.
	Cosignatures []protocol.Cosignature
}

// Effects is the output of the events since the previous TakeEffects.
type Effects[Held any] struct {
	// Pushes are sent in order. Each result goes to AddAnswer.
	Pushes []Push
	// Announcement, unless nil, goes to ReceiveAnnouncement of every other replica's core.
	Announcement []byte
	Releases     []Release[Held]
}

// Status is a snapshot of a Core.
type Status struct {
	// Checkpoint is the largest that the replica has signed or adopted, or zero.
	Checkpoint protocol.Checkpoint
	// HasQuorum is false from a confirmation's timeout until the cosignatures have caught up.
	HasQuorum     bool
	ConfirmedSize uint64
	// Lag is the time that the last head took to be confirmed, or without a quorum, the age of the first that was overdue.
	Lag time.Duration
	// ReplayedSize is what the fastest 2f+1 aggregators have reported to the replica that streams.
	ReplayedSize uint64
	// IsUnreachable says that fewer than 2f+1 aggregators answer this replica, even late, and that no other has recently announced more.
	IsUnreachable bool
	// MemberCount counts the members of the configurations that are in force or scheduled.
	MemberCount int
}

// quorum has cosignatures of 2f+1 members of one configuration, ascending by size.
type quorum []protocol.Cosignature

type hold[Held any] struct {
	unconfirmedView
	held Held
	// unsignedHead is zero if the hold waits only for cosignatures.
	unsignedHead protocol.TreeHead
}

type unconfirmedView struct {
	size   uint64
	expiry time.Duration
}

// Core collects cosignatures for one replica. Held is the owner's description of
// responses that wait, which the core only passes back. A Core is not safe for concurrent use.
type Core[Held any] struct {
	config Config
	now    time.Duration
	leader protocol.PublicKey
	status Status

	// head is the largest that the voters have agreed on, and previousSize the size of the one before.
	head         protocol.TreeHead
	previousSize uint64
	proposal     protocol.Proposal
	early        earlySigning
	// unconfirmed has this replica's heads within holdTimeout, and overdueSize is that of the last one that expired.
	unconfirmed []unconfirmedView
	overdueSize uint64
	// lagStart is the arrival time of the last head that left unconfirmed while there was a quorum.
	lagStart time.Duration
	holds    []hold[Held]
	// quorums is ascending by size, and of one configuration.
	quorums          []quorum
	quorumTime       time.Duration
	announcementTime time.Duration

	// groups has the cosigners of each configuration that is in force or scheduled, and streams their members.
	groups  []*protocol.Cosigners
	streams []*stream
	// isStreaming is true on the leader, and on a follower that probes or streams in its place.
	isStreaming bool
	failover    failover

	effects Effects[Held]
}

// New returns a core without aggregators.
func New[Held any](config Config) *Core[Held] {
	return &Core[Held]{config: config, status: Status{HasQuorum: true}}
}

// GetStatus returns the current status.
func (c *Core[Held]) GetStatus() Status { return c.status }

// SetLeader takes the leader's node key, or zero. It does nothing if that is unchanged.
func (c *Core[Held]) SetLeader(now time.Duration, leader protocol.PublicKey) {
	if c.now = now; leader == c.leader {
		return
	}
	// Confirmations that are overdue because the leader failed say nothing about the aggregators.
	c.leader, c.unconfirmed, c.overdueSize = leader, nil, 0
	for _, member := range c.streams {
		member.sentSize, member.hasFailed = c.status.ConfirmedSize, false // Nor do failed pushes of an earlier term.
	}
	c.advance()
}

// AddHead takes each head that the voters have agreed on and that this replica may propose.
func (c *Core[Held]) AddHead(now time.Duration, head protocol.TreeHead) {
	if head.Size <= c.head.Size && !c.containsHead(c.head) { // A snapshot has replaced a longer, abandoned branch.
		c.head, c.unconfirmed, c.overdueSize = protocol.TreeHead{}, nil, 0
	}
	if c.now = now; head.Size > c.head.Size {
		c.head, c.previousSize = head, c.head.Size
		c.unconfirmed = append(c.unconfirmed, unconfirmedView{head.Size, now + holdTimeout})
		c.advance()
	}
}

// HoldForCheckpoint makes held wait, for at most timeout, until head may be signed. AddHead has taken head.
func (c *Core[Held]) HoldForCheckpoint(now time.Duration, head protocol.TreeHead, timeout time.Duration, held Held) {
	c.now = now
	c.addHold(hold[Held]{unconfirmedView{head.Size, now + timeout}, held, head})
}

// Hold makes held wait for the confirmation of the log's prefix of size. It
// is released within protocol.MaxConfirmationHold, and at once while there is no quorum.
func (c *Core[Held]) Hold(now time.Duration, size uint64, held Held) {
	c.now = now
	c.addHold(hold[Held]{unconfirmedView: unconfirmedView{size, now + holdTimeout}, held: held})
}

func (c *Core[Held]) addHold(next hold[Held]) {
	if len(c.holds) >= maxHolds {
		next.expiry = c.now
	}
	if !c.releaseIfDue(next) {
		c.holds = append(c.holds, next)
	}
}

func (c *Core[Held]) releaseIfDue(next hold[Held]) (isReleased bool) {
	release := Release[Held]{Held: next.held, Cosignatures: c.findQuorum(next.size)}
	isDue := release.Cosignatures != nil || !c.status.HasQuorum
	if next.unsignedHead.Size > 0 {
		release.Checkpoint = c.signCheckpoint(next.unsignedHead)
		isDue = release.Checkpoint.Size > 0
	}
	if isReleased = isDue || c.now >= next.expiry; isReleased {
		c.effects.Releases = append(c.effects.Releases, release)
	}
	return isReleased
}

// GetCosignatures returns what a Hold for size would be released with at once, or nil.
func (c *Core[Held]) GetCosignatures(size uint64) []protocol.Cosignature { return c.findQuorum(size) }

// isStalled reports whether a head has waited for stallTimeout without any new quorum. Distant members are always late, but not stalled.
func (c *Core[Held]) isStalled() bool {
	return !c.status.HasQuorum && c.now-max(c.lagStart, c.quorumTime) >= stallTimeout
}

// Tick drives all timeouts.
func (c *Core[Held]) Tick(now time.Duration) {
	c.now = now
	c.failover.addSizeSample(c.head.Size)
	if c.advance(); (c.isStreaming || c.early.announcesRetirement()) && now >= c.announcementTime+announcementInterval {
		c.sendAnnouncement()
	}
}

// TakeEffects returns and clears the pending effects.
func (c *Core[Held]) TakeEffects() (effects Effects[Held]) {
	effects, c.effects = c.effects, Effects[Held]{}
	return effects
}

func (c *Core[Held]) isLeader() bool { return c.leader == c.config.Key }

// addQuorum reports whether next is of a later configuration than the known ones, or confirms more.
func (c *Core[Held]) addQuorum(next quorum) bool {
	if len(c.quorums) > 0 {
		switch sequence := c.quorums[0][0].ConfigurationSequence; {
		case next[0].ConfigurationSequence > sequence:
			c.quorums = nil
		case next[0].ConfigurationSequence < sequence || next[0].Head.Size <= c.status.ConfirmedSize:
			return false
		}
	}
	c.quorums, c.status.ConfirmedSize = append(c.quorums[max(0, len(c.quorums)+1-maxQuorums):], next), next[0].Head.Size
	c.quorumTime = c.now
	return true
}

// findQuorum returns the least quorum that confirms size, unless the log lacks one of its heads yet.
func (c *Core[Held]) findQuorum(size uint64) quorum {
	index := sort.Search(len(c.quorums), func(index int) bool { return c.quorums[index][0].Head.Size >= size })
	if index == len(c.quorums) {
		return nil
	}
	if found := c.quorums[index]; found[len(found)-1].Head.Size <= c.config.Log.Size() && c.containsHead(found[0].Head) {
		return found
	}
	return nil
}

// advance ends the holds that are confirmed or have expired, and continues the streams.
func (c *Core[Held]) advance() {
	for ; len(c.unconfirmed) > 0 && (c.unconfirmed[0].size <= c.status.ConfirmedSize || c.now >= c.unconfirmed[0].expiry); c.unconfirmed = c.unconfirmed[1:] {
		if c.overdueSize <= c.status.ConfirmedSize {
			c.lagStart = c.unconfirmed[0].expiry - holdTimeout
			c.status.Lag = c.now - c.lagStart
		}
		c.overdueSize = c.unconfirmed[0].size
	}
	if c.status.HasQuorum = c.overdueSize <= c.status.ConfirmedSize; !c.status.HasQuorum {
		c.status.Lag = c.now - c.lagStart
	}
	c.holds = slices.DeleteFunc(c.holds, c.releaseIfDue)
	c.advanceCheckpoint()
	c.continueStreams()
}
