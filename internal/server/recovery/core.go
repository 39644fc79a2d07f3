// Package recovery is the deterministic core that makes a restarted or restored cluster continue the log that the aggregators hold.
//
// Recovery from peers cannot detect that all of them have old disks. So a replica sequences nothing until its log contains
// the head of a serving voter, or the logs of 2f+1 members of group 0. The leader loads the missing entries through Raft.
//
// The core has no clock, disk, network or goroutine. Its owner calls event methods, then [Core.TakeEffects].
package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// QueryTimeout is how long the core waits for a response before it asks again.
	QueryTimeout = 500 * time.Millisecond
	// GracePeriod is how long the core waits for the ledger and the other aggregators once the log contains those of a quorum.
	GracePeriod = 2 * time.Second
	// monitorInterval separates the comparisons of a current log, which detect a split.
	monitorInterval = 2 * time.Second
	// responseLifetime is how long a response counts as proof of a new log or of a split.
	responseLifetime = 2 * monitorInterval

	migrationAdvice = "have the owner run `tallyrod migrate`"
)

// Values of Status.Refusal.
const (
	RefusalUnchecked = "the log is not yet shown to contain the logs of a quorum of aggregators and the ledger's checkpoints"
	RefusalSplit     = "the log is split: too many aggregators of group 0 hold another branch for this one to be confirmed; " + migrationAdvice
	RefusalPruned    = "the aggregators have pruned entries that this log lacks; start the voters from newer disks, or " + migrationAdvice
)

// refusalBehind names no size, because a replica logs each change of its refusal.
const refusalBehind = "the log is behind a checkpoint that this server has signed, and is catching up; only if no replica or aggregator has that checkpoint, " + migrationAdvice

// Log is the replica's stored log. It may grow during a call to the core.
type Log interface {
	Size() uint64
	HeadAt(size uint64) (protocol.TreeHead, error)
	ReadNode(protocol.NodeID) (protocol.Hash, error)
}

// Config is the fixed input of a Core.
type Config struct {
	// Key is the replica's node key.
	Key      protocol.PublicKey
	Identity *protocol.Log
	// Configuration is the log's at the start of the process.
	Configuration *protocol.LogConfiguration
	Log           Log
	// SignsUnconfirmed says that the server may have signed entries that no aggregator holds.
	SignsUnconfirmed bool
}

// Query is a call of api.RouteCompareLog.
type Query struct {
	To      protocol.Endpoint
	Request api.CompareRequest

	// sequence orders the queries of one core.
	sequence uint64
	// isMonitoring says that the log was already current. Only the ledger's checkpoints then stop it.
	isMonitoring bool
	// isScan says that the page is for replacementScan.
	isScan bool
}

// Effects is the output of the events since the previous TakeEffects.
type Effects struct {
	// HeadQueries are the voters that are asked for the head that they serve. The responses go to AddServedHead.
	HeadQueries []protocol.PublicKey
	// Queries go to aggregators, and the responses to AddComparison.
	Queries []Query
	// Proposal, unless nil, is an encoded Load for replication.Core.Propose.
	Proposal []byte
}

// Status is a snapshot of a Core. Two of them are equal if nothing has changed.
type Status struct {
	// IsCurrent says that the log contains what was confirmed before this start and before the last cold start.
	IsCurrent bool
	// RequiredSize is that of the largest checkpoint that the server is known to have signed.
	RequiredSize uint64
	// Refusal is why the replica must not serve, or empty.
	Refusal string
	// IsStoreObsolete says that the voters have another Raft history. The owner deletes the store and the Raft log, and starts again.
	IsStoreObsolete bool
	// Audit goes to replication.Core.SetAuditState.
	Audit replication.AuditState
}

// DefersVerification reports whether a snapshot of size entries may be loaded although it cannot be linked to the saved head.
// The rest may be in a Raft log whose leader commits nothing without this replica. The log must contain that head before it is current.
func (s *Status) DefersVerification(size, savedSize uint64) bool {
	return !s.IsCurrent && size < savedSize
}

// Core compares one replica's log with those of other nodes. It is not safe for concurrent use.
type Core struct {
	config  Config
	now     time.Duration
	status  Status
	cluster replication.Status
	// tip is nil until the ledger has responded.
	tip *contract.LogState
	// queryCount numbers the queries.
	queryCount uint64
	attempt
	effects Effects
}

// attempt is what a cold start invalidates, because more may have been confirmed since.
type attempt struct {
	aggregators map[protocol.PublicKey]*aggregator
	// headQueryTimes has the time of the next query of each voter that has been asked.
	headQueryTimes map[protocol.PublicKey]time.Duration
	// servedHead is that of a serving voter, until the log has reached its size. It is zero without one.
	servedHead protocol.TreeHead
	// graceExpiry is set once the log contains those of a quorum.
	graceExpiry time.Duration
	// The entries from loadStart are not proposed again before loadExpiry.
	loadStart  uint64
	loadExpiry time.Duration
	scan       replacementScan
}

// New returns a core whose log is not current.
func New(config Config) *Core {
	c := &Core{config: config}
	c.startAttempt()
	return c
}

// GetStatus returns the current status.
func (c *Core) GetStatus() Status { return c.status }

// TakeEffects returns and clears the pending effects.
func (c *Core) TakeEffects() Effects {
	effects := c.effects
	c.effects = Effects{}
	return effects
}

// FindRefusal returns why the replica must not serve a log of size entries, or "".
func (c *Core) FindRefusal(size uint64) string {
	if size < c.status.RequiredSize && c.status.Refusal != RefusalSplit && c.status.Refusal != RefusalPruned {
		return refusalBehind
	}
	return c.status.Refusal
}

func (c *Core) startAttempt() {
	c.status.IsCurrent, c.status.Refusal = false, RefusalUnchecked
	c.attempt = attempt{aggregators: map[protocol.PublicKey]*aggregator{}, headQueryTimes: map[protocol.PublicKey]time.Duration{}}
	c.scan.versions = map[string]uint64{}
}

// SetCluster takes the status of the replication core.
func (c *Core) SetCluster(cluster replication.Status) {
	if cluster.IsRecovering != c.cluster.IsRecovering || cluster.ColdStartCount != c.cluster.ColdStartCount || cluster.IsAbandoned != c.cluster.IsAbandoned {
		c.startAttempt()
	}
	c.cluster = cluster
}

// SetLedger takes the audit of this log at the ledger's tip.
func (c *Core) SetLedger(tip *contract.LogState) {
	if c.tip = tip; c.isConvicted() {
		c.status.RequiredSize = 0
	}
	for _, head := range c.listLedgerHeads() {
		c.requireSize(head.Size)
	}
}

// isConvicted says that the log has nothing left to protect, and its owner needs the data.
func (c *Core) isConvicted() bool { return c.tip != nil && c.tip.ConvictionCount > 0 }

func (c *Core) requireSize(size uint64) {
	if !c.isConvicted() {
		c.status.RequiredSize = max(c.status.RequiredSize, size)
	}
}

func (c *Core) listLedgerHeads() []protocol.TreeHead {
	if c.tip == nil {
		return nil
	}
	heads := []protocol.TreeHead{c.tip.LatestCommitment().TreeHead}
	for _, view := range c.tip.Views {
		heads = append(heads, view.Checkpoint.TreeHead)
	}
	return heads
}

// lacksHead is false for a head whose hashes are archived. Anyone can name one, and the log has the audited entries of that size, so no wait could add any.
func (c *Core) lacksHead(expected protocol.TreeHead) bool {
	actual, err := c.config.Log.HeadAt(expected.Size)
	return expected.Size > 0 && !errors.Is(err, api.ErrHashesArchived) && (err != nil || actual != expected)
}

// AddServedHead takes the response to one of HeadQueries, or zero if the call failed.
func (c *Core) AddServedHead(voter protocol.PublicKey, head protocol.TreeHead) {
	if _, wasAsked := c.headQueryTimes[voter]; wasAsked {
		if c.headQueryTimes[voter] = 0; c.servedHead.Size == 0 {
			c.servedHead = head
		}
	}
}

// Tick sends the due queries, and updates the status.
func (c *Core) Tick(now time.Duration) {
	c.now = now
	size := c.config.Log.Size()
	c.status.Audit = replication.AuditState{IsConvicted: c.isConvicted(), HoldsSignedEntries: !c.config.SignsUnconfirmed}
	if c.cluster.IsRecovering || c.cluster.Leader.IsZero() {
		c.status.Audit.LogSize = size
		c.status.Audit.IsCompatible, c.status.Audit.IsConflicting = c.compareWithQuorum(size)
	}
	if c.cluster.IsRecovering && size > 0 && (c.cluster.IsAbandoned || c.cluster.HasOtherCluster) {
		c.queryAggregators(size) // The responses decide which of two stores supersedes the other.
	}
	switch {
	case c.cluster.IsAbandoned:
		// A voter serves a convicted log without loading it, so this store may be the only complete one.
		c.status.IsStoreObsolete = (c.servedHead.Size > 0 || (c.cluster.IsSuperseded && c.tip != nil)) && !c.isConvicted()
		c.queryVoters()
	case c.cluster.IsRecovering:
		if size == 0 && !c.isConvicted() {
			c.queryAggregators(size)
			c.status.Audit.AllowsBootstrap = c.tip != nil && c.canStartEmpty()
		}
	case c.isConvicted():
		c.status.IsCurrent, c.status.Refusal = true, ""
	default:
		c.queryAggregators(size)
		c.status.IsCurrent = c.status.IsCurrent || c.containsServedHead() || c.catchUp(size)
		c.status.Refusal = c.findMembersRefusal(size)
	}
}

// containsServedHead reports whether the log contains the head of a serving voter, whose log became current after the last cold start.
func (c *Core) containsServedHead() bool {
	if c.servedHead.Size > c.config.Log.Size() {
		return false
	}
	if c.servedHead.Size > 0 && !c.lacksHead(c.servedHead) {
		return true
	}
	c.servedHead = protocol.TreeHead{} // A snapshot may have left it out.
	c.queryVoters()
	return false
}

func (c *Core) queryVoters() {
	for _, key := range c.cluster.Configured.Voters {
		if key != c.config.Key && c.now >= c.headQueryTimes[key] {
			c.headQueryTimes[key], c.effects.HeadQueries = c.now+QueryTimeout, append(c.effects.HeadQueries, key)
		}
	}
}

// catchUp loads the next entries. It reports whether there are none, and the log contains those of a quorum and every known checkpoint.
func (c *Core) catchUp(size uint64) bool {
	// A follower's log may grow faster than the members respond, and it sequences nothing.
	isFollower := !c.cluster.Leader.IsZero() && c.cluster.Leader != c.config.Key
	if c.proposeLoad(size) || !c.hasQuorum(func(node *aggregator) bool { return c.isContained(node) && (isFollower || node.isFencedAt(size)) }) {
		return false
	}
	if c.graceExpiry == 0 {
		c.graceExpiry = c.now + GracePeriod
	}
	// A member that is ahead of the quorum would be left on an abandoned branch.
	heads, isComplete := c.listLedgerHeads(), c.tip != nil
	for _, node := range c.listAggregators(slices.Concat(slices.Concat(c.listGroups())...)) {
		if isComplete = isComplete && (node.hasFailed || (node.response != nil && (c.isContained(node) || c.isConflicting(node)))); node.response != nil {
			heads = append(heads, node.response.View.TreeHead)
		}
	}
	return (isComplete || c.now > c.graceExpiry) && !slices.ContainsFunc(heads, c.lacksHead)
}
