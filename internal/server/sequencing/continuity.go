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
	// QueryTimeout is how long the core waits for the answer to one of HeadQueries or ViewQueries before it asks again.
	QueryTimeout = 500 * time.Millisecond
	// ContinuityGracePeriod is how long the check waits for the ledger and the further groups once a quorum of the cosigning aggregators has answered.
	ContinuityGracePeriod = 2 * time.Second
	// emptyViewLifetime is how long the answers count that show the log to be new.
	emptyViewLifetime = 2 * time.Second

	missingCheckpointAdvice = "if no replica's disk has it, have the owner run `tallyrod migrate`"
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
	// storedViews are those of the aggregators that have not recovered, whose disks may be old.
	storedViews map[protocol.PublicKey]protocol.Checkpoint
	// viewsExpiry ends the use of views by checkLogNew.
	viewsExpiry time.Duration
	// servedHead is that of a serving voter, until the log has reached its size. It is zero without one.
	servedHead protocol.TreeHead
	// queryExpiries has the time until which each unanswered query is not repeated.
	queryExpiries map[protocol.PublicKey]time.Duration
	// graceExpiry is set when a quorum of aggregators has answered.
	graceExpiry time.Duration
	isReported  bool
}

// SetLedger takes the audit of this log at the ledger's tip. It reports whether this replica
// posts the commitments, which the owner then gets from a Committer for its latest checkpoint.
func (c *Core[Requests]) SetLedger(tip *contract.LogState) (postsCommitments bool) {
	// A convicted log has nothing left to protect, and its owner needs the data.
	if c.continuity.tip = tip; c.isConvicted() {
		c.continuity.requiredSize = 0
	}
	c.requireCheckpoints(listCheckpoints(tip)...)
	return c.isLeader() && c.status.Head.Size > 0 && c.findSigningRefusal(c.status.Head.Size) == ""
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

// restartContinuityCheck discards the answers, because more may have been signed since.
func (c *Core[Requests]) restartContinuityCheck() {
	c.status.IsContinuityChecked, c.continuity = false, continuity{
		tip: c.continuity.tip, requiredSize: c.continuity.requiredSize, viewsExpiry: c.now + emptyViewLifetime,
		views: map[protocol.PublicKey]protocol.Checkpoint{}, storedViews: map[protocol.PublicKey]protocol.Checkpoint{},
		queryExpiries: map[protocol.PublicKey]time.Duration{},
	}
}

// GetServedHead returns the latest agreed head, or zero unless the replica serves.
func (c *Core[Requests]) GetServedHead() protocol.TreeHead {
	if c.status.Refusal != "" || !c.status.IsContinuityChecked {
		return protocol.TreeHead{}
	}
	return c.status.Head
}

// AddServedHead takes the answer to one of HeadQueries, or zero if the call failed.
func (c *Core[Requests]) AddServedHead(voter protocol.PublicKey, head protocol.TreeHead) {
	if check := &c.continuity; c.finishQuery(voter) && check.servedHead.Size == 0 {
		check.servedHead = head
	}
}

// AddLargestView takes the answer to one of ViewQueries, or nil if the call failed.
func (c *Core[Requests]) AddLargestView(aggregator protocol.PublicKey, response *protocol.LargestViewResponse) {
	c.addView(c.continuity.views, aggregator, response)
}

// AddStoredView is AddLargestView for the answer of an aggregator that has not recovered.
func (c *Core[Requests]) AddStoredView(aggregator protocol.PublicKey, response *protocol.LargestViewResponse) {
	c.addView(c.continuity.storedViews, aggregator, response)
}

func (c *Core[Requests]) addView(views map[protocol.PublicKey]protocol.Checkpoint, aggregator protocol.PublicKey, response *protocol.LargestViewResponse) {
	if !c.finishQuery(aggregator) || response == nil {
		return
	}
	var view protocol.Checkpoint
	if response.View != nil && c.config.Identity.VerifyCheckpoint(*response.View) == nil {
		view = *response.View
	}
	views[aggregator] = view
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

// finishQuery reports whether node was asked since the start of the check, and lets it be asked again.
func (c *Core[Requests]) finishQuery(node protocol.PublicKey) (wasAsked bool) {
	if _, wasAsked = c.continuity.queryExpiries[node]; wasAsked {
		c.continuity.queryExpiries[node] = 0
	}
	return wasAsked
}

func (c *Core[Requests]) containsHead(expected protocol.TreeHead) bool {
	actual, err := c.config.Log.HeadAt(expected.Size)
	return expected.Size == 0 || (err == nil && actual == expected)
}

// checkContinuity passes the check once the log contains the head of a serving voter, or every checkpoint that others hold.
func (c *Core[Requests]) checkContinuity() {
	check := &c.continuity
	c.status.Audit = replication.AuditState{IsLogNew: c.checkLogNew(), IsConvicted: c.isConvicted()}
	if c.status.IsContinuityChecked {
		c.status.MissingHead = protocol.TreeHead{}
	}
	if c.status.IsContinuityChecked || c.cluster.IsRecovering {
		return
	}
	if c.isConvicted() || c.compareWithVoters() {
		c.status.IsContinuityChecked = true
		return
	}
	// Only this quorum knows every confirmed checkpoint. The ledger trails it by several blocks.
	hasCosigners, hasAllGroups := c.queryAggregators()
	if !hasCosigners {
		return
	}
	if check.graceExpiry == 0 {
		check.graceExpiry = c.now + ContinuityGracePeriod
	}
	checkpoints, isPastGracePeriod := listCheckpoints(check.tip), c.now > check.graceExpiry
	for _, views := range []map[protocol.PublicKey]protocol.Checkpoint{check.views, check.storedViews} {
		for _, key := range slices.SortedFunc(maps.Keys(views), replication.CompareKeys) {
			checkpoints = append(checkpoints, views[key])
		}
	}
	index := slices.IndexFunc(checkpoints, func(checkpoint protocol.Checkpoint) bool { return !c.containsHead(checkpoint.TreeHead) })
	if index >= 0 {
		c.status.MissingHead = checkpoints[index].TreeHead
	}
	if index >= 0 && isPastGracePeriod && !check.isReported {
		check.isReported = true
		c.effects.Warnings.Addf("the log of size %d lacks the checkpoint of size %d and root %s that this server signed, so nothing is served; %s",
			c.config.Log.Size(), checkpoints[index].Size, checkpoints[index].Root, missingCheckpointAdvice)
	}
	c.status.IsContinuityChecked = index < 0 && (isPastGracePeriod || (check.tip != nil && hasAllGroups))
}

// checkLogNew reports whether the replica recovers with an empty log, and the ledger and a quorum of aggregators have no checkpoint.
func (c *Core[Requests]) checkLogNew() bool {
	check := &c.continuity
	if !c.cluster.IsRecovering || c.config.Log.Size() > 0 || check.requiredSize > 0 || c.isConvicted() {
		return false
	}
	if c.now >= check.viewsExpiry {
		check.viewsExpiry = c.now + emptyViewLifetime
		clear(check.views)
		clear(check.storedViews)
	}
	hasCosigners, _ := c.queryAggregators()
	return hasCosigners && check.tip != nil
}

// compareWithVoters reports whether the log contains the head of a serving voter, which has passed the check since the last cold start.
func (c *Core[Requests]) compareWithVoters() bool {
	head := c.continuity.servedHead
	if head.Size > c.config.Log.Size() {
		return false
	}
	if head.Size > 0 && c.containsHead(head) {
		return true
	}
	c.continuity.servedHead = protocol.TreeHead{} // A snapshot may have left it out.
	for _, key := range c.cluster.Membership.Voters {
		if key != c.config.Key && c.startQuery(key) {
			c.effects.HeadQueries = append(c.effects.HeadQueries, key)
		}
	}
	return false
}

// queryAggregators asks those that have not answered. It reports whether a quorum of group 0 has, and one of each group.
// An aggregator cannot recover in a ledger outage, so f+1 recovered ones suffice if every other member has named its stored view.
func (c *Core[Requests]) queryAggregators() (hasCosigners, hasAllGroups bool) {
	configuration := c.config.Configuration
	if tip := c.continuity.tip; tip != nil {
		configuration = tip.ConfigurationAt(tip.OpenEpoch)
	}
	hasQuorums := make([]bool, len(configuration.AggregatorGroups))
	for index, group := range configuration.AggregatorGroups {
		answerCount, storedCount := 0, 0
		for _, member := range group {
			if _, hasAnswered := c.continuity.views[member.PublicKey]; hasAnswered {
				answerCount++
				continue
			} else if _, isStored := c.continuity.storedViews[member.PublicKey]; isStored {
				storedCount++
			}
			if c.startQuery(member.PublicKey) {
				c.effects.ViewQueries = append(c.effects.ViewQueries, member)
			}
		}
		hasQuorums[index] = answerCount >= group.Quorum() || (answerCount > len(group)-group.Quorum() && answerCount+storedCount == len(group))
	}
	return hasQuorums[0], !slices.Contains(hasQuorums, false)
}
