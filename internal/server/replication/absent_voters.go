package replication

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/protocol"
)

// Without a leader, recovery needs every voter, because any of them may have the only current disk. A voter that the operators
// have replaced never answers. If the server signs only what the aggregators hold, most voters can continue without it as after
// a restore: they take a new term, and sign nothing until their log contains those of a quorum of aggregators.
// If most voters of the disks are gone, one disk starts a new cluster of the configured voters (journal/bug-backups-of-replaced-voters.md).

const (
	refusalEarlierCluster = "this disk is of an earlier cluster, and the current one has no leader; " +
		"if no other voter has been restored, start this one from an empty disk; otherwise start the others from newer disks, or have the owner run `tallyrod migrate`"
	refusalTwoClusters = "the voters' disks are of two clusters; follow the advice of a voter that reports something else, or have the owner run `tallyrod migrate`"
)

// finishIncompleteRound ends a round whose answers do not suffice by themselves.
func (c *Core) finishIncompleteRound() {
	r := &c.recovery
	newest := findNewestAnswer(c.config.Key, r.answers)
	absent, absentConfigured := c.listAbsentVoters(newest.Voters), c.listAbsentVoters(c.configured.Voters)
	// A new voter may know a later membership, in which the others here are a minority.
	areReplaced := newest.MembershipIndex > 0 && c.configured.Version > 0 && c.configured.Version >= newest.MembershipVersion && len(absentConfigured) == 0
	isOfEarlierCluster, isAbandoned, isSuperseded := c.judgeOtherCluster()
	r.hasOtherCluster = len(r.otherClusterAnswers) > 0
	silent := slices.DeleteFunc(slices.Clone(absentConfigured), func(key protocol.PublicKey) bool {
		_, found := r.otherClusterAnswers[key]
		return found
	})
	switch {
	case isAbandoned:
		r.absence, r.refusal, r.isSuperseded = "", RefusalAbandoned, isSuperseded
	case isOfEarlierCluster: // Either cluster's disks may have the only copy of a signed entry.
		r.absence, r.refusal = refusalEarlierCluster, ""
	case areReplaced && c.hasAnswerMajority(newest.Voters) && r.audit.HoldsSignedEntries:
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
	case len(silent) == 0 && len(absentConfigured) > 0:
		r.absence = refusalTwoClusters
	case len(silent) < len(absentConfigured): // A voter of another cluster may have the current disk.
		r.absence = fmt.Sprintf("the voters' disks are of two clusters, and recovery needs every voter: start each, or have the owner run `tallyrod migrate`; no answer from %s", silent)
	case r.audit.HoldsSignedEntries:
		r.absence = fmt.Sprintf("recovery needs every voter: start each, on an empty disk if necessary, or replace it in `voters` if its node.key is lost; no answer from %s", absent)
	default:
		r.absence = fmt.Sprintf("recovery needs every voter: start each, on an empty disk if necessary, or have the owner run `tallyrod migrate`; no answer from %s", absent)
	}
}

// judgeOtherCluster reports whether this disk is of an earlier cluster than that of some configured voters, and whether it is abandoned.
// As after a restore, a store of the later cluster can supersede it.
func (c *Core) judgeOtherCluster() (isOfEarlierCluster, isAbandoned, isSuperseded bool) {
	r := &c.recovery
	if r.outcome != nil || c.applied.Index == 0 {
		return false, false, false
	}
	// If both clusters have the configured voters, the later log decides, as between two histories of one cluster.
	voterAnswers := c.selectVoterAnswers()
	hasConfiguredVoters := hasSameKeys(findNewestAnswer(c.config.Key, voterAnswers).Voters, c.configured.Voters)
	var floor Position
	for _, answer := range voterAnswers {
		if floor.IsBefore(answer.State.Last) {
			floor = answer.State.Last
		}
	}
	absent, otherCount, hasOtherLeader := c.listAbsentVoters(c.configured.Voters), 0, false
	for _, key := range absent {
		answer, found := r.otherClusterAnswers[key]
		if !found || !hasSameKeys(answer.Voters, c.configured.Voters) {
			continue
		}
		otherCount, hasOtherLeader = otherCount+1, hasOtherLeader || answer.State.Leader == key
		if !hasConfiguredVoters || floor.IsBefore(answer.State.Last) {
			isOfEarlierCluster, isSuperseded = true, isSuperseded || r.audit.isSupersededBy(answer)
		}
	}
	isOtherRunning := hasOtherLeader && 2*otherCount > len(c.configured.Voters)
	if otherCount < len(absent) || !isOfEarlierCluster {
		return isOtherRunning, isOtherRunning, false // Otherwise this disk or a silent voter's may be the only current one.
	}
	// RefusalAbandoned advises emptying the other disks, which is safe only if the aggregators hold every signed entry.
	return true, hasOtherLeader || r.audit.HoldsSignedEntries, isSuperseded
}

// detectLaterCluster takes a message with the tag of another cluster. A read replica that has kept running sends no query, so only
// a configured voter's heartbeat of a later term shows it that the voters have started that cluster.
func (c *Core) detectLaterCluster(from protocol.PublicKey, route string, tagged []byte) {
	if c.raft == nil || c.isVoter() || c.isConfiguredVoter() || !slices.Contains(c.configured.Voters, from) || route != RouteRaft || len(tagged) < ClusterTagBytes {
		return
	}
	message := new(raftpb.Message)
	if proto.Unmarshal(tagged[:len(tagged)-ClusterTagBytes], message) == nil && message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() > c.state.Term {
		c.recovery.conflict = c.applied.Position
	}
}

// selectVoterAnswers returns the round's answers of this replica and of the configured voters.
func (c *Core) selectVoterAnswers() map[protocol.PublicKey]recoveryAnswer {
	answers := maps.Clone(c.recovery.answers)
	maps.DeleteFunc(answers, func(key protocol.PublicKey, _ recoveryAnswer) bool {
		return key != c.config.Key && !slices.Contains(c.configured.Voters, key)
	})
	return answers
}

// discardLostMemberships removes the answers of read replicas whose MembershipIndex is beyond every voter's log, if most voters of the
// stores are absent. Raft would run with the stored voters and elect no leader. The round continues as if those replicas were down.
func (c *Core) discardLostMemberships() {
	r := &c.recovery
	if r.outcome != nil || len(c.listAbsentVoters(c.configured.Voters)) > 0 {
		return
	}
	voterAnswers := c.selectVoterAnswers()
	stored := findNewestAnswer(c.config.Key, voterAnswers)
	if stored.MembershipIndex == 0 || c.hasAnswerMajority(stored.Voters) {
		return
	}
	var lastIndex uint64
	for _, answer := range voterAnswers {
		lastIndex = max(lastIndex, answer.State.Last.Index)
	}
	remaining := maps.Clone(r.answers)
	maps.DeleteFunc(remaining, func(key protocol.PublicKey, answer recoveryAnswer) bool {
		// An answer with an absent majority or a later version may be of a cluster that still runs.
		return answer.MembershipIndex > lastIndex && !slices.Contains(stored.Voters, key) && !slices.Contains(answer.Voters, key) &&
			c.hasAnswerMajority(answer.Voters) && answer.MembershipVersion <= c.configured.Version
	})
	r.answers = remaining
}

func (c *Core) hasAnswerMajority(voters []protocol.PublicKey) bool {
	return 2*len(c.listAbsentVoters(voters)) < len(voters)
}

// preferClusterOfVoter makes an empty replica follow the ClusterID of a configured voter, also if a read replica of another cluster has answered first.
func (c *Core) preferClusterOfVoter(from protocol.PublicKey, answer *recoveryAnswer) {
	r := &c.recovery
	if r.outcome != nil || !slices.Contains(c.configured.Voters, from) || !c.isOfOtherCluster(answer) ||
		findNewestAnswer(c.config.Key, c.selectVoterAnswers()).MembershipIndex > 0 {
		return
	}
	maps.DeleteFunc(r.answers, func(key protocol.PublicKey, earlier recoveryAnswer) bool {
		return earlier.MembershipIndex > 0 && !slices.Contains(earlier.Voters, key)
	})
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
		if answer.MembershipIndex > 0 && !answer.HoldsSignedEntries {
			return false // Its LogSize may be unset, and no other store would supersede it.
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
