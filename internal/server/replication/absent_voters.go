package replication

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// Without a leader, recovery needs every voter, because any of them may have the only current disk. A voter that the operators
// have replaced never answers. If the server signs only what the aggregators hold, most voters can continue without it as after
// a restore: they take a new term, and sign nothing until their log contains those of a quorum of aggregators.

// finishIncompleteRound ends a round whose answers do not suffice by themselves.
func (c *Core) finishIncompleteRound() {
	r := &c.recovery
	newest := findNewestAnswer(c.config.Key, r.answers)
	absent, absentConfigured := c.listAbsentVoters(newest.Voters), c.listAbsentVoters(c.configured.Voters)
	hasMajority := 2*len(absent) < len(newest.Voters)
	// A new voter may know a later membership, in which the others here are a minority.
	areReplaced := newest.MembershipIndex > 0 && c.configured.Version > 0 && c.configured.Version >= newest.MembershipVersion && len(absentConfigured) == 0
	if isReplaced, isSuperseded := c.judgeOtherCluster(); isReplaced {
		r.absence, r.refusal, r.isSuperseded = "", RefusalAbandoned, isSuperseded
		return
	}
	switch {
	case areReplaced && hasMajority && r.audit.HoldsSignedEntries:
		outcome := evaluateAnswers(c.config.Key, r.answers, absent...)
		c.finishRound(outcome, r.outcome == nil || outcome.floor.IsBefore(r.outcome.floor))
	case r.outcome != nil || len(absent) == 0:
		r.absence = ""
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
func (c *Core) judgeOtherCluster() (isReplaced, isSuperseded bool) {
	r := &c.recovery
	if r.outcome != nil || c.applied.Index == 0 || !r.audit.HoldsSignedEntries || hasSameKeys(findNewestAnswer(c.config.Key, r.answers).Voters, c.configured.Voters) {
		return false, false
	}
	for _, key := range c.listAbsentVoters(c.configured.Voters) {
		answer, found := r.otherClusterAnswers[key]
		if !found || !hasSameKeys(answer.Voters, c.configured.Voters) {
			return false, false
		}
		isReplaced, isSuperseded = true, isSuperseded || answer.LogSize >= r.audit.LogSize
	}
	return isReplaced, isSuperseded
}

func (c *Core) listAbsentVoters(voters []protocol.PublicKey) []protocol.PublicKey {
	return slices.DeleteFunc(slices.Clone(voters), func(key protocol.PublicKey) bool {
		_, found := c.recovery.answers[key]
		return found
	})
}
