package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/protocol"
)

// makeKeys returns one key for each letter of names.
func makeKeys(names string) (keys []protocol.PublicKey) {
	for _, name := range []byte(names) {
		keys = append(keys, protocol.PublicKey{name})
	}
	return keys
}

func TestRecoveryQuorum(t *testing.T) {
	last := Position{Term: 5, Index: 90}
	states := map[byte]logState{
		'a': {IsRecovering: true}, // the recovering replica
		'l': {Term: 5, Leader: protocol.PublicKey{'l'}, Last: last},
		'f': {Term: 5, Leader: protocol.PublicKey{'l'}, Last: Position{Term: 4, Index: 99}},
		'g': {Term: 5, Last: Position{Term: 5, Index: 80}},
		'n': {Term: 6},
		'r': {Term: 5, IsRecovering: true},
	}
	for _, test := range []struct {
		name, voters, answers string
		expected              *recoveryOutcome
	}{
		{"leader and follower", "alf", "lf", &recoveryOutcome{5, last, true}},
		{"leader alone", "alf", "l", nil},
		{"follower alone", "alf", "f", nil},
		{"all voters, one recovering", "alr", "lr", &recoveryOutcome{5, last, false}},
		{"majority of five", "alfgn", "lfg", &recoveryOutcome{5, last, true}},
		{"majority without the leader", "alfgn", "fgn", nil},
		{"majority with a deposed leader", "alfgn", "lfn", nil},
		{"majority with a recovering voter", "alfgr", "lfr", nil},
		{"all five with a deposed leader", "alfgn", "lfgn", &recoveryOutcome{6, last, false}},
		{"a read replica's answer", "alf", "lg", nil},
		{"recovery of a read replica", "lfg", "lf", &recoveryOutcome{5, last, true}},
	} {
		// The recovering replica's own list of voters is outdated.
		answers := map[protocol.PublicKey]recoveryAnswer{{'a'}: {State: states['a'], MembershipIndex: 1, Voters: makeKeys("axy")}}
		for _, key := range makeKeys(test.answers) {
			answers[key] = recoveryAnswer{State: states[key[0]], MembershipIndex: 2, Voters: makeKeys(test.voters)}
		}
		if actual := evaluateAnswers(protocol.PublicKey{'a'}, answers); fmt.Sprint(actual) != fmt.Sprint(test.expected) {
			t.Errorf("%s: outcome is %v; expected %v", test.name, actual, test.expected)
		}
	}
}

func TestNewClusterNeedsEqualVoterLists(t *testing.T) {
	for lastList, isExpected := range map[string]bool{"cba": true, "abd": false} {
		answers := map[protocol.PublicKey]recoveryAnswer{{'a'}: {Voters: makeKeys("abc")}, {'b'}: {Voters: makeKeys("abc")}, {'c'}: {Voters: makeKeys(lastList)}}
		if outcome := evaluateAnswers(protocol.PublicKey{'a'}, answers); (outcome != nil) != isExpected {
			t.Errorf("voters %s: outcome is %v", lastList, outcome)
		}
	}
}

func TestVoterDoesNotStartAClusterThatHasOtherVoters(t *testing.T) {
	for startedVoters, expectedTaskCount := range map[string]int{"abc": 1, "bc": 0} {
		c := New(Config{Key: protocol.PublicKey{'a'}, Configured: Membership{Voters: makeKeys("abc")}, Log: raft.NewMemoryStorage()})
		c.Tick(0, true)
		answer := recoveryAnswer{State: logState{Term: 1, Last: bootstrapPosition}, MembershipIndex: 1, Voters: makeKeys(startedVoters)}
		for index := range 4 { // two rounds with two peers
			c.AddRecoveryAnswer(0, c.effects.Queries[index], encodeCBOR(answer))
		}
		if c.recovery.outcome == nil || len(c.effects.Tasks) != expectedTaskCount {
			t.Errorf("voters %s: outcome is %v with %d tasks; expected %d", startedVoters, c.recovery.outcome, len(c.effects.Tasks), expectedTaskCount)
		}
	}
}

func TestBallotRejectsVoteOfRestartedReplica(t *testing.T) {
	var counted ballot
	candidate := incarnations{}
	for index, step := range []struct {
		term, voter uint64
		known       incarnations
		isAdmitted  bool
	}{
		{7, 2, incarnations{2: 10}, true},
		{7, 3, incarnations{2: 11, 3: 10}, false}, // replica 2 has restarted since its vote
		{7, 4, incarnations{4: 10}, false},
		{8, 3, incarnations{2: 11, 3: 10}, true},
		{8, 2, incarnations{2: 11, 3: 9}, true},
		{9, 2, incarnations{2: 10}, false}, // a delayed vote of the old process
	} {
		if actual := counted.admit(&raftpb.Message{Term: &step.term, From: &step.voter, Context: step.known.encode()}, candidate); actual != step.isAdmitted {
			t.Errorf("vote %d: admitted is %t", index, actual)
		}
	}
}

func TestMembershipPlan(t *testing.T) {
	for _, test := range []struct{ current, target, lagging, expectedVoterSets string }{
		{"abc", "abd", "c", "abc ab abd"},
		{"abc", "ade", "c", "abc ab abd abde ade"},
		{"abc", "abd", "d", "abc"},
		{"abc", "abd", "b", "abc"},
		{"abc", "abcde", "", "abc abcd abcde"},
		{"abcde", "abf", "", "abcde abde abe abef abf"},
		{"abc", "abd", "", "abc abcd abd"},
		{"abcd", "abd", "b", "abcd abd"},
	} {
		current, target := &Membership{Voters: makeKeys(test.current)}, &Membership{Voters: makeKeys(test.target), ReadReplicas: makeKeys("r")}
		var voterSets []string
		for found := true; found; {
			names := ""
			for _, key := range current.Voters {
				names += string(key[:1])
			}
			voterSets = append(voterSets, names)
			var step membershipStep
			if step, found = planStep(current, target, func(key protocol.PublicKey) bool { return string(key[:1]) != test.lagging }); found {
				current = step.applyTo(current, 1)
			}
		}
		if actual := strings.Join(slices.Compact(voterSets), " "); actual != test.expectedVoterSets {
			t.Errorf("%+v: voter sets are %q", test, actual)
		}
		if hasSameKeys(current.Voters, target.Voters) && !hasSameKeys(current.ReadReplicas, target.ReadReplicas) {
			t.Errorf("%+v: read replicas are %v", test, current.ReadReplicas)
		}
	}
}

func TestEntryAfterAGapIsNotApplied(t *testing.T) {
	applier := NewApplier(nil, Applied{Position: Position{Term: 1, Index: 5}})
	for _, test := range []struct {
		index     uint64
		isApplied bool
	}{{7, false}, {6, true}, {8, false}, {7, true}} {
		if err := applier.applyEntry(&raftpb.Entry{Index: &test.index, Data: []byte{fragmentContinued}}); (err == nil) != test.isApplied {
			t.Errorf("entry %d: error is %v; expected it to be applied: %t", test.index, err, test.isApplied)
		}
	}
}
