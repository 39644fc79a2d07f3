package recovery

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// aggregator is the state of the queries of one aggregator.
type aggregator struct {
	// response is that of the latest successful query, or nil. Its View is verified.
	response     *api.LogComparison
	responseTime time.Duration
	// page has the verified entries of response.
	page Load
	// isPageSigned says that page is under a checkpoint, and not only under a proposal.
	isPageSigned bool
	// request is that of response.
	request api.CompareRequest
	// firstSequence is the least of a query whose response still counts.
	firstSequence uint64
	nextQueryTime time.Duration
	nextScanTime  time.Duration
	hasFailed     bool
}

// listConfigurations returns several during a handover, when any of them may have confirmed the last entries.
func (c *Core) listConfigurations() []protocol.LogConfiguration {
	if c.tip != nil {
		return c.tip.Configurations
	}
	return []protocol.LogConfiguration{*c.config.Configuration}
}

// listGroups returns group 0 of each configuration, and the other groups.
func (c *Core) listGroups() (cosigning, others []protocol.AggregatorGroup) {
	for _, configuration := range c.listConfigurations() {
		cosigning, others = append(cosigning, configuration.AggregatorGroups[0]), append(others, configuration.AggregatorGroups[1:]...)
	}
	return cosigning, others
}

// hasGroup reports whether group 0 of some configuration satisfies matches.
func (c *Core) hasGroup(matches func(protocol.AggregatorGroup) bool) bool {
	cosigning, _ := c.listGroups()
	return slices.ContainsFunc(cosigning, matches)
}

func (c *Core) listAggregators(endpoints []protocol.Endpoint) (nodes []*aggregator) {
	for _, endpoint := range endpoints {
		if c.aggregators[endpoint.PublicKey] == nil {
			c.aggregators[endpoint.PublicKey] = &aggregator{firstSequence: c.queryCount + 1}
		}
		nodes = append(nodes, c.aggregators[endpoint.PublicKey])
	}
	return nodes
}

func (c *Core) queryAggregators(size uint64) {
	cosigning, others := c.listGroups()
	for groupIndex, group := range slices.Concat(cosigning, others) {
		for index, node := range c.listAggregators(group) {
			if c.now < node.nextQueryTime || c.isLoadPending(size) {
				continue
			}
			// The request for a page also fences the member against late pages. Only the leader needs one that is not empty.
			needsFence := !c.status.IsCurrent && !c.cluster.IsRecovering && (node.response == nil || node.response.Size <= size)
			request := api.CompareRequest{Size: size, WithPage: groupIndex < len(cosigning) && (c.canLoad() || needsFence)}
			if node.nextQueryTime = c.now + QueryTimeout; c.status.IsCurrent || (request.WithPage && c.canLoad()) {
				node.nextQueryTime = c.now + monitorInterval
			}
			c.queryCount++
			c.effects.Queries = append(c.effects.Queries, Query{group[index], request, c.queryCount, c.status.IsCurrent, false})
		}
	}
}

// AddComparison takes the response to a Query, or nil if the call failed. It keeps and modifies response.
func (c *Core) AddComparison(query Query, response *api.LogComparison) {
	node := c.aggregators[query.To.PublicKey]
	if node != nil && query.isScan {
		c.addScannedPage(node, query.Request.Size, response)
		return
	}
	if node == nil || query.sequence < node.firstSequence {
		return
	}
	if node.hasFailed = response == nil; !c.status.IsCurrent && c.status.Refusal == RefusalUnchecked {
		node.nextQueryTime = 0
	}
	if response == nil {
		return
	}
	if query.isMonitoring || c.config.Identity.VerifyCheckpoint(response.View) != nil {
		response.View = protocol.Checkpoint{}
	}
	c.requireSize(response.View.Size)
	node.response, node.responseTime, node.firstSequence = response, c.now, query.sequence
	node.request, node.page = query.Request, c.verifyPage(query.Request.Size, response.Page, c.config.Log.ReadNode)
	node.isPageSigned = response.Page != nil && response.Page.Proposal == nil
}

// isContained reports whether the replica's log contains that of node.
func (c *Core) isContained(node *aggregator) bool {
	return node.response.Prefix.Size == node.response.Size && !c.lacksHead(node.response.Prefix)
}

// isFencedAt reports whether node has responded to a request for the entries from index on.
func (a *aggregator) isFencedAt(index uint64) bool {
	return a.request == api.CompareRequest{Size: index, WithPage: true}
}

// isConflicting reports whether node holds another branch.
func (c *Core) isConflicting(node *aggregator) bool {
	own, err := c.config.Log.HeadAt(node.response.Prefix.Size)
	return err == nil && own.Size > 0 && own != node.response.Prefix
}

func (c *Core) isRecent(node *aggregator) bool { return c.now < node.responseTime+responseLifetime }

// listMembers returns the members of group that have responded and satisfy matches.
func (c *Core) listMembers(group protocol.AggregatorGroup, matches func(*aggregator) bool) []*aggregator {
	return slices.DeleteFunc(c.listAggregators(group), func(node *aggregator) bool { return node.response == nil || !matches(node) })
}

// listResponders concatenates listMembers of each group 0, so it can repeat a member.
func (c *Core) listResponders(matches func(*aggregator) bool) []*aggregator {
	cosigning, _ := c.listGroups()
	return c.listMembers(slices.Concat(cosigning...), matches)
}

// hasQuorumIn reports whether 2f+1 recovered members satisfy matches, so that one of them is honest and holds every entry that group has confirmed.
// An aggregator cannot recover in a ledger outage, so f+1 recovered ones suffice if every member does.
func (c *Core) hasQuorumIn(group protocol.AggregatorGroup, matches func(*aggregator) bool) bool {
	members, recoveredCount := c.listMembers(group, matches), 0
	for _, node := range members {
		if node.response.IsRecovered {
			recoveredCount++
		}
	}
	return recoveredCount >= group.Quorum() || (recoveredCount > len(group)-group.Quorum() && len(members) == len(group))
}

// hasQuorum reports whether hasQuorumIn is true for each group 0.
func (c *Core) hasQuorum(matches func(*aggregator) bool) bool {
	return !c.hasGroup(func(group protocol.AggregatorGroup) bool { return !c.hasQuorumIn(group, matches) })
}

// preventsQuorumIn reports whether over f members of group have recently satisfied matches.
func (c *Core) preventsQuorumIn(group protocol.AggregatorGroup, matches func(*aggregator) bool) bool {
	return len(c.listMembers(group, func(node *aggregator) bool { return c.isRecent(node) && matches(node) })) > len(group)-group.Quorum()
}

// preventsQuorum reports whether preventsQuorumIn is true for some group 0.
func (c *Core) preventsQuorum(matches func(*aggregator) bool) bool {
	return c.hasGroup(func(group protocol.AggregatorGroup) bool { return c.preventsQuorumIn(group, matches) })
}

// hasQuorumAt is hasQuorum for the groups that have not pruned index, if there are any. New members may start from a listing.
func (c *Core) hasQuorumAt(index uint64, matches func(*aggregator) bool) (hasQuorum bool) {
	cosigning, _ := c.listGroups()
	for _, group := range cosigning {
		if c.hasQuorumIn(group, matches) {
			hasQuorum = true
		} else if !c.preventsQuorumIn(group, func(node *aggregator) bool { return node.response.FirstIndex > index }) {
			return false
		}
	}
	return hasQuorum
}

// compareWithQuorum returns the fields of replication.AuditState for the log of size entries. A member that lacks the hashes counts for neither.
func (c *Core) compareWithQuorum(size uint64) (isCompatible, isConflicting bool) {
	isCompatible = c.hasQuorum(func(node *aggregator) bool {
		return c.isRecent(node) && node.response.Prefix.Size == min(size, node.response.Size) && !c.lacksHead(node.response.Prefix)
	})
	return isCompatible, c.hasQuorum(func(node *aggregator) bool { return c.isRecent(node) && c.isConflicting(node) })
}

// canStartEmpty reports whether the log is new, or the members can provide all of it.
func (c *Core) canStartEmpty() bool {
	if c.status.RequiredSize == 0 {
		return c.hasQuorum(c.isRecent)
	}
	sources := c.listResponders(func(node *aggregator) bool {
		return node.response.FirstIndex == 0 && node.response.Size >= c.status.RequiredSize
	})
	return !c.config.SignsUnconfirmed && len(sources) > 0 && c.hasQuorum(c.isRecent)
}

// listSources returns the members that have provided the entry at index.
func (c *Core) listSources(index uint64) []*aggregator {
	return c.listResponders(func(node *aggregator) bool { return node.page.Start.Size == index && len(node.page.Entries) > 0 })
}

// isSplitAt reports whether members have provided entries at index, and over f members conflict with each.
func (c *Core) isSplitAt(index uint64) bool {
	sources := c.listSources(index)
	return len(sources) > 0 && !slices.ContainsFunc(sources, func(source *aggregator) bool {
		return !c.preventsQuorum(func(node *aggregator) bool {
			return c.isConflicting(node) || (slices.Contains(sources, node) && !slices.Equal(node.page.Entries[0], source.page.Entries[0]))
		})
	})
}

func (c *Core) findMembersRefusal(size uint64) string {
	switch {
	case c.preventsQuorum(c.isConflicting) && (!c.status.IsCurrent || !c.config.SignsUnconfirmed):
		return RefusalSplit
	case c.status.IsCurrent:
		return ""
	case c.isSplitAt(size):
		return RefusalSplit
	case c.preventsQuorum(func(node *aggregator) bool { return node.response.FirstIndex > size }) &&
		len(c.listResponders(func(node *aggregator) bool { return node.response.FirstIndex <= size && size < node.response.Size })) == 0:
		return RefusalPruned
	}
	return RefusalUnchecked
}
