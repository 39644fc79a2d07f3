package sequencing

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// QueryTimeout is how long the core waits for the answer to a LeaderQuery or one of ViewQueries.
	QueryTimeout = 500 * time.Millisecond
	// ContinuityGracePeriod is how long the check waits for both the ledger and the aggregators before one suffices.
	ContinuityGracePeriod = 2 * time.Second
)

// continuity compares the log with what the server signed before this start.
// Recovery from peers cannot detect that all of them were restored from a backup.
type continuity struct {
	// tip is nil until the ledger has answered.
	tip *contract.LogState
	// requiredSize is the size of the largest checkpoint that the server is known to have signed.
	requiredSize uint64
	// views has the largest view of each aggregator that has answered; its size is 0 if it has none.
	views map[protocol.PublicKey]protocol.Checkpoint
	// queryExpiries has the time until which each unanswered query is not repeated.
	queryExpiries map[protocol.PublicKey]time.Duration
	// graceExpiry is set when the ledger or a quorum of aggregators has answered.
	graceExpiry time.Duration
	isReported  bool
}

// SetLedger takes the audit of this log at the ledger's tip. It reports whether this replica
// posts the commitments, which the owner then gets from a Committer for Status.Checkpoint.
func (c *Core[Requests]) SetLedger(tip *contract.LogState) (postsCommitments bool) {
	// A convicted log has nothing left to protect, and its owner needs the data.
	if c.continuity.tip = tip; c.isConvicted() {
		c.continuity.requiredSize = 0
	}
	c.requireCheckpoints(listCheckpoints(tip)...)
	return c.isLeader() && c.status.Checkpoint.Size > 0 && c.findSigningRefusal(c.status.Checkpoint.Size) == ""
}

func (c *Core[Requests]) isConvicted() bool {
	return c.continuity.tip != nil && c.continuity.tip.ConvictionCount > 0
}

// listCheckpoints returns the signed checkpoints at tip, which may be nil.
func listCheckpoints(tip *contract.LogState) []protocol.Checkpoint {
	if tip == nil {
		return nil
	}
	checkpoints := []protocol.Checkpoint{tip.LatestCommitment().Checkpoint}
	for _, view := range tip.Views {
		checkpoints = append(checkpoints, view.Checkpoint)
	}
	return checkpoints
}

func (c *Core[Requests]) requireCheckpoints(checkpoints ...protocol.Checkpoint) {
	if c.isConvicted() {
		return
	}
	for _, checkpoint := range checkpoints {
		c.continuity.requiredSize = max(c.continuity.requiredSize, checkpoint.Size)
	}
}

// AddLeaderAnswer takes the result of a LeaderQuery. A leader that serves has passed the check for the same log.
func (c *Core[Requests]) AddLeaderAnswer(leader protocol.PublicKey, isServing bool) {
	delete(c.continuity.queryExpiries, leader)
	c.status.IsContinuityChecked = c.status.IsContinuityChecked || isServing
}

// AddLargestView takes the answer to one of ViewQueries, or nil if the call failed.
func (c *Core[Requests]) AddLargestView(aggregator protocol.PublicKey, response *protocol.LargestViewResponse) {
	if delete(c.continuity.queryExpiries, aggregator); response == nil {
		return
	}
	var view protocol.Checkpoint
	if response.View != nil && c.config.Identity.VerifyCheckpoint(*response.View) == nil {
		view = *response.View
	}
	c.continuity.views[aggregator] = view
	c.requireCheckpoints(view)
}

// startQuery reports whether node may be asked now.
func (c *Core[Requests]) startQuery(node protocol.PublicKey) bool {
	if c.now < c.continuity.queryExpiries[node] {
		return false
	}
	c.continuity.queryExpiries[node] = c.now + QueryTimeout
	return true
}

// checkContinuity passes the check once the log contains every checkpoint that others hold.
func (c *Core[Requests]) checkContinuity() {
	check := &c.continuity
	if c.status.IsContinuityChecked || c.cluster.IsRecovering {
		return
	}
	if c.isConvicted() {
		c.status.IsContinuityChecked = true
		return
	}
	if !c.isLeader() && c.startQuery(c.cluster.Leader) {
		c.effects.LeaderQuery = c.cluster.Leader
	}
	hasQuorum := c.queryAggregators()
	if check.tip == nil && !hasQuorum {
		return
	}
	if check.graceExpiry == 0 {
		check.graceExpiry = c.now + ContinuityGracePeriod
	}
	checkpoints, isPastGracePeriod := listCheckpoints(check.tip), c.now > check.graceExpiry
	for _, key := range slices.SortedFunc(maps.Keys(check.views), replication.CompareKeys) {
		checkpoints = append(checkpoints, check.views[key])
	}
	index := slices.IndexFunc(checkpoints, func(checkpoint protocol.Checkpoint) bool {
		head, err := c.config.Log.HeadAt(checkpoint.Size)
		return checkpoint.Size > 0 && (err != nil || head != checkpoint.TreeHead)
	})
	if index >= 0 && isPastGracePeriod && !check.isReported {
		check.isReported = true
		c.effects.Warnings.Addf("the log of size %d lacks the checkpoint of size %d and root %s that this server signed; nothing is served until a disk that has it returns",
			c.config.Log.Size(), checkpoints[index].Size, checkpoints[index].Root)
	}
	c.status.IsContinuityChecked = index < 0 && (isPastGracePeriod || (check.tip != nil && hasQuorum))
}

// queryAggregators asks those that have not answered, and reports whether a quorum of each group has.
func (c *Core[Requests]) queryAggregators() (hasQuorum bool) {
	configuration := c.config.Configuration
	if tip := c.continuity.tip; tip != nil {
		configuration = tip.ConfigurationAt(tip.OpenEpoch)
	}
	hasQuorum = true
	for _, group := range configuration.AggregatorGroups {
		answerCount := 0
		for _, member := range group {
			if _, hasAnswered := c.continuity.views[member.PublicKey]; hasAnswered {
				answerCount++
			} else if c.startQuery(member.PublicKey) {
				c.effects.ViewQueries = append(c.effects.ViewQueries, member)
			}
		}
		hasQuorum = hasQuorum && answerCount >= group.Quorum()
	}
	return hasQuorum
}
