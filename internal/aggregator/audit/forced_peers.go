package audit

import (
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxRecoveredOffers bounds what a node remembers of one peer's offers while it starts.
const maxRecoveredOffers = 4 * api.MaxForcedDeletions

// recoveredDeletions is what one peer has claimed, for a log that this node may not have yet. A claim has no effect,
// and is not stored, until it is valid in this node's log or f+1 members make it.
type recoveredDeletions struct {
	// offers stand for what a lost disk or a replaced member has acknowledged. They are tried until the log has caught up.
	offers []protocol.Write
	// backlog is the latest Summary.Backlog, and isInBacklog has its elements. It is tried once, when the log has logSize entries.
	backlog     []HeldDeletion
	isInBacklog map[HeldDeletion]bool
	logSize     uint64
}

// listBacklog returns Summary.Backlog.
func (c *Core) listBacklog() (backlog []HeldDeletion) {
	for _, held := range c.forced.pending {
		if held.isQueued && held.state != deletionObsolete && held.state != deletionDropped {
			backlog = append(backlog, held.HeldDeletion)
		}
	}
	return backlog
}

// listGroupsOf returns each group 0 that has peer.
func (c *Core) listGroupsOf(peer protocol.PublicKey) (groups []protocol.AggregatorGroup) {
	for _, configuration := range c.final.ListConfigurations() {
		if group, _, found := configuration.FindAggregator(peer); found && group == 0 {
			groups = append(groups, configuration.AggregatorGroups[0])
		}
	}
	return groups
}

// adoptDeletions takes those of a peer's summary. Before this node cosigns, the offers are due at once.
func (c *Core) adoptDeletions(peer protocol.PublicKey, summary *Summary) {
	if len(summary.Deletions)+len(summary.Backlog) == 0 || c.final == nil || len(c.listGroupsOf(peer)) == 0 {
		return
	}
	if c.forced.recovered == nil {
		c.forced.recovered = map[protocol.PublicKey]*recoveredDeletions{}
	}
	if c.forced.recovered[peer] == nil {
		c.forced.recovered[peer] = new(recoveredDeletions)
	}
	recovered, isStarting := c.forced.recovered[peer], !c.cosigner.hasHandover
	for _, deletion := range summary.Deletions {
		if !c.adoptDeletion(peer, HeldDeletion{Write: deletion}, isStarting) && isStarting && len(recovered.offers) < maxRecoveredOffers && !slices.Contains(recovered.offers, deletion) {
			recovered.offers = append(recovered.offers, deletion)
		}
	}
	if len(summary.Backlog) > 0 && c.NeedsCompleteSummary(peer) {
		recovered.backlog, recovered.isInBacklog, recovered.logSize = summary.Backlog, map[HeldDeletion]bool{}, summary.LastHead.Size
		for _, held := range summary.Backlog {
			recovered.isInBacklog[held] = true
		}
	}
}

// adoptDeletion returns false if claimed is neither valid nor voided, so that a longer log could change the result.
func (c *Core) adoptDeletion(peer protocol.PublicKey, claimed HeldDeletion, isDue bool) bool {
	if (c.log.IsDiskFull && !isDue) || c.forced.findPending(&claimed.Write) != nil || !c.hasRoom(&claimed.Write, peer) {
		return true
	}
	added := &pendingDeletion{HeldDeletion: claimed, source: peer, isQueued: !isDue}
	added.state = c.judgeDeletion(&added.HeldDeletion, c.readKeyRecords(claimed.Key))
	if added.state == deletionObsolete || (added.state == deletionVoided && !c.isInHonestBacklog(peer, claimed)) {
		return false
	}
	if isDeletionSigned(c.config.Identity, &claimed.Write) {
		c.addDeletion(added)
	}
	return true
}

// isInHonestBacklog reports whether f+1 members of a group of peer hold claimed. Whoever has a replaced key can sign a voided deletion at any time.
func (c *Core) isInHonestBacklog(peer protocol.PublicKey, claimed HeldDeletion) bool {
	return slices.ContainsFunc(c.listGroupsOf(peer), func(group protocol.AggregatorGroup) bool {
		holderCount := 0
		for _, member := range group {
			if recovered := c.forced.recovered[member.PublicKey]; recovered != nil && recovered.isInBacklog[claimed] {
				holderCount++
			}
		}
		isProven, _ := group.JudgeVoidedDeletion(holderCount, len(group))
		return isProven
	})
}

// listRecoveredPeers returns the keys of forcedDeletions.recovered in a fixed order.
func (c *Core) listRecoveredPeers() []protocol.PublicKey {
	if len(c.forced.recovered) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(c.forced.recovered), func(left, right protocol.PublicKey) int { return slices.Compare(left[:], right[:]) })
}

// adoptRecoveredOffers follows each change of the log. Once that has caught up, it has the heads of a quorum, in which their offers were valid.
func (c *Core) adoptRecoveredOffers() {
	for _, peer := range c.listRecoveredPeers() {
		recovered := c.forced.recovered[peer]
		recovered.offers = slices.DeleteFunc(recovered.offers, func(deletion protocol.Write) bool {
			return c.adoptDeletion(peer, HeldDeletion{Write: deletion}, true) || c.cosigner.hasCaughtUp
		})
	}
}

// adoptRecoveredBacklogs tries sweepBatchSize deletions of each peer.
func (c *Core) adoptRecoveredBacklogs() {
	for _, peer := range c.listRecoveredPeers() {
		if recovered := c.forced.recovered[peer]; c.log.Size >= recovered.logSize && !c.log.IsDiskFull {
			count := min(len(recovered.backlog), sweepBatchSize)
			for _, claimed := range recovered.backlog[:count] {
				c.adoptDeletion(peer, claimed, false)
			}
			recovered.backlog = recovered.backlog[count:]
		}
	}
}

// hasRecoveredOffer reports whether the next adoptRecoveredOffers will adopt a deletion of key.
func (c *Core) hasRecoveredOffer(key string) bool {
	for _, recovered := range c.forced.recovered {
		for index := range recovered.offers {
			if deletion := &recovered.offers[index]; deletion.Key == key &&
				c.judgeDeletion(&HeldDeletion{Write: *deletion}, c.readKeyRecords(key)) == deletionValid && isDeletionSigned(c.config.Identity, deletion) {
				return true
			}
		}
	}
	return false
}
