package replication

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/protocol"
)

// Without a leader, recovery needs every voter, because any of them may have the only current disk. A voter that the operators
// have replaced never answers. If the server signs only what the aggregators hold, most voters can continue without it as after
// a restore: they take a new term, and sign nothing until their log contains those of a quorum of aggregators.
// If most voters of the disks are gone, one disk starts a new cluster of the configured voters (journal/bug-backups-of-replaced-voters.md).

const refusalEarlierCluster = "this disk is of an earlier cluster, and the current one has no leader; start its other voters from newer disks, or have the owner run `tallyrod migrate`"

// finishIncompleteRound ends a round whose answers do not suffice by themselves.
func (c *Core) finishIncompleteRound() {
	r := &c.recovery
	newest := findNewestAnswer(c.config.Key, r.answers)
	absent, absentConfigured := c.listAbsentVoters(newest.Voters), c.listAbsentVoters(c.configured.Voters)
	hasMajority := 2*len(absent) < len(newest.Voters)
	// A new voter may know a later membership, in which the others here are a minority.
	areReplaced := newest.MembershipIndex > 0 && c.configured.Version > 0 && c.configured.Version >= newest.MembershipVersion && len(absentConfigured) == 0
	isOfEarlierCluster, hasOtherLeader, isSuperseded := c.judgeOtherCluster()
	switch {
	case isOfEarlierCluster && (r.audit.HoldsSignedEntries || hasOtherLeader):
		r.absence, r.refusal, r.isSuperseded = "", RefusalAbandoned, isSuperseded && r.audit.HoldsSignedEntries
	case isOfEarlierCluster: // The other cluster's disks may have the only copy of a signed entry.
		r.absence, r.refusal = refusalEarlierCluster, ""
	case areReplaced && hasMajority && r.audit.HoldsSignedEntries:
		outcome := evaluateAnswers(c.config.Key, r.answers, absent...)
		c.finishRound(outcome, r.outcome == nil || outcome.floor.IsBefore(r.outcome.floor))
	case r.outcome != nil || len(absent) == 0:
		r.absence = ""
	case areReplaced && r.audit.HoldsSignedEntries && c.canStartCluster(absent):
		r.absence = ""
		c.startClusterFromStore()
	case areReplaced && r.audit.HoldsSignedEntries && slices.ContainsFunc(absent, c.configured.contains):
		r.absence = fmt.Sprintf("start the replaced voters of this disk again, or remove them from `peers` if they are gone for good, or have the owner run `tallyrod migrate`; no answer from %s", absent)
	case areReplaced:
		r.absence = fmt.Sprintf("start the replaced voters of this disk again, or have the owner run `tallyrod migrate`; no answer from %s", absent)
	case r.audit.HoldsSignedEntries:
		r.absence = fmt.Sprintf("recovery needs every voter: start each, on an empty disk if necessary, or replace it in `voters` if its node.key is lost; no answer from %s", absent)
	default:
		r.absence = fmt.Sprintf("recovery needs every voter: start each, on an empty disk if necessary, or have the owner run `tallyrod migrate`; no answer from %s", absent)
	}
}

// judgeOtherCluster reports whether this disk is of an earlier cluster: every configured voter has answered, and they are the voters of
// another cluster but not of this one. As after a restore, the disk is superseded if one of that cluster has a store at least as large.
func (c *Core) judgeOtherCluster() (isOfEarlierCluster, hasOtherLeader, isSuperseded bool) {
	r := &c.recovery
	if r.outcome != nil || c.applied.Index == 0 || hasSameKeys(findNewestAnswer(c.config.Key, r.answers).Voters, c.configured.Voters) {
		return false, false, false
	}
	for _, key := range c.listAbsentVoters(c.configured.Voters) {
		answer, found := r.otherClusterAnswers[key]
		if !found || !hasSameKeys(answer.Voters, c.configured.Voters) {
			return false, false, false
		}
		isOfEarlierCluster, hasOtherLeader, isSuperseded = true, hasOtherLeader || answer.State.Leader == key, isSuperseded || answer.LogSize >= r.audit.LogSize
	}
	return isOfEarlierCluster, hasOtherLeader, isSuperseded
}

// canStartCluster reports whether this disk is the one from which the configured voters, which have all answered, continue
// without the absent voters. Those must not be peers, because they could still be the majority of a running cluster.
func (c *Core) canStartCluster(absentVoters []protocol.PublicKey) bool {
	r, own := &c.recovery, c.recovery.answers[c.config.Key]
	if !c.isConfiguredVoter() || slices.ContainsFunc(absentVoters, c.configured.contains) || c.clusterID == deriveClusterID(c.config.LogID, c.configured.Voters) {
		return false
	}
	for _, key := range c.configured.Voters {
		// The largest store of the latest membership supersedes the others.
		answer := r.answers[key]
		order := cmp.Or(cmp.Compare(answer.MembershipIndex, own.MembershipIndex), cmp.Compare(answer.LogSize, own.LogSize), CompareKeys(key, c.config.Key))
		if order > 0 || !answer.State.IsRecovering || (answer.MembershipIndex == 0 && !hasSameKeys(answer.Voters, c.configured.Voters)) {
			return false
		}
	}
	// An unapplied change would replace the new membership.
	unapplied, _ := c.config.Log.Entries(c.applied.Index+1, c.state.Last.Index+1, math.MaxUint64) // It fails only if there are none.
	return !slices.ContainsFunc(unapplied, func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange })
}

func (c *Core) isConfiguredVoter() bool { return slices.Contains(c.configured.Voters, c.config.Key) }

// startClusterFromStore gives the store the configured voters and their ClusterID. Once that is durable, the next rounds are those of
// a cold start from one disk. The disks of the earlier cluster exchange no message with the new one.
func (c *Core) startClusterFromStore() {
	c.recovery.awaitsMembership, c.recovery.awaited = true, nil
	c.effects.Warnings.Addf("most voters of this disk are no longer peers; starting a new cluster of the configured voters from it")
	c.effects.Tasks = append(c.effects.Tasks, &Task{applied: Applied{
		Position: c.applied.Position, MembershipIndex: c.applied.Index,
		Membership: Membership{Version: c.configured.Version, Voters: c.configured.Voters}, ClusterID: deriveClusterID(c.config.LogID, c.configured.Voters),
	}})
}

func (c *Core) listAbsentVoters(voters []protocol.PublicKey) []protocol.PublicKey {
	return slices.DeleteFunc(slices.Clone(voters), func(key protocol.PublicKey) bool {
		_, found := c.recovery.answers[key]
		return found
	})
}
