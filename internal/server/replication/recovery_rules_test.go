package replication

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// recoveringCore is a member of voters a, b and c and read replica r.
type recoveringCore struct {
	*Core
	t       *testing.T
	applier *Applier
}

// discardingStore accepts every change.
type discardingStore struct{ Store }

func (discardingStore) Commit(uint64, []byte, []byte) error { return nil }
func (discardingStore) Sync() error                         { return nil }

// newRecoveringCore returns a core whose log has entryCount uncommitted entries of term 2.
func newRecoveringCore(t *testing.T, name byte, entryCount uint64) *recoveringCore {
	membership, log := Membership{Voters: makeKeys("abc"), ReadReplicas: makeKeys("r")}, raft.NewMemoryStorage()
	storeAppend(t, log, Append{Reset: bootstrapPosition, Entries: makeEntriesOfTerm(2, entryCount)})
	applied := Applied{Position: bootstrapPosition, MembershipIndex: 1, Membership: membership}
	return &recoveringCore{New(Config{
		Key: protocol.PublicKey{name}, Configured: membership, ElectionTimeout: testElectionTimeout, Log: log, Applied: applied,
		HardState: &raftpb.HardState{Term: new(uint64(1)), Commit: new(applied.Index)},
	}), t, NewApplier(discardingStore{}, applied)}
}

func makeEntriesOfTerm(term, count uint64) (entries []*raftpb.Entry) {
	for offset := range count {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(bootstrapPosition.Index + 1 + offset), Data: []byte{fragmentLast, 1}})
	}
	return entries
}

// answerRound answers the current round, or else the next one, as the other voters with states.
func (c *recoveringCore) answerRound(states ...logState) {
	if len(c.effects.Queries) == 0 {
		c.Tick(c.now+QueryTimeout, true)
	}
	queries := c.effects.Queries
	c.effects.Queries = nil
	for index, state := range states {
		c.AddRecoveryAnswer(c.now, queries[index], encodeCBOR(recoveryAnswer{State: state, MembershipIndex: 1, Voters: makeKeys("abc")}))
	}
	c.finishStorage()
}

func (c *recoveringCore) finishStorage() {
	tasks, appends := c.effects.Tasks, c.effects.Appends
	c.effects.Tasks, c.effects.Appends = nil, nil
	for _, task := range tasks {
		testutil.RequireNoError(c.t, c.applier.Run(task))
		c.FinishTask(c.now, task)
	}
	for _, next := range appends {
		storeAppend(c.t, c.config.Log, next)
		c.FinishAppends(c.now, next)
	}
}

// A leader may commit between two answers of one round, and then crash.
func TestRecoveryWithoutALeaderNeedsTwoRounds(t *testing.T) {
	c, running := newRecoveringCore(t, 'a', 1), logState{Term: 2, Last: Position{2, 2}}
	if c.answerRound(running, running); !c.GetStatus().IsRecovering {
		t.Fatal("the replica has recovered after one round")
	}
	if c.answerRound(running, running); c.GetStatus().IsRecovering {
		t.Fatal("the replica has not recovered after two rounds")
	}
}

func TestColdStartIsAnnouncedBeforeTheRecoveryEnds(t *testing.T) {
	c, running, restarted := newRecoveringCore(t, 'a', 1), logState{Term: 2, Last: Position{2, 2}}, logState{Term: 2, Last: Position{2, 2}, IsRecovering: true}
	c.answerRound(running, running)
	if c.answerRound(running, restarted); !c.GetStatus().IsRecovering || !c.recovery.isColdStart {
		t.Fatal("no round tells the running voter of the cold start")
	}
	if c.answerRound(running, restarted); c.GetStatus().IsRecovering {
		t.Fatal("the replica has not recovered after announcing the cold start")
	}
}

func TestNewClusterWaitsUntilEveryVoterHasStoredItsState(t *testing.T) {
	c, stored := newRecoveringCore(t, 'a', 0), logState{Term: 1, Last: bootstrapPosition, IsRecovering: true}
	for _, last := range []logState{{IsRecovering: true}, stored} {
		c.answerRound(stored, last)
		if c.answerRound(stored, last); c.raft == nil || c.GetStatus().IsRecovering != (last != stored) {
			t.Fatalf("beside a voter with state %+v, IsRecovering is %t", last, c.GetStatus().IsRecovering)
		}
	}
}

// The lost disk may have had a vote of that term.
func TestReplicaGrantsNoVoteInItsRecoveredTerm(t *testing.T) {
	c, running := newRecoveringCore(t, 'a', 1), logState{Term: 3, Last: Position{2, 2}}
	c.answerRound(running, running)
	c.answerRound(running, running)
	for termOffset, expected := range []byte("ab") {
		c.step(&raftpb.Message{Type: raftpb.MsgVote.Enum(), From: new(getID('b')), To: &c.id, Term: new(running.Term + uint64(termOffset)), LogTerm: &running.Last.Term, Index: &running.Last.Index})
		if status := c.raft.BasicStatus(); status.GetVote() != getID(expected) {
			t.Errorf("the vote of term %d is not for replica %c", status.GetTerm(), expected)
		}
	}
}

// Saturated cores or disks can delay each vote by more than the election timeout.
func TestVotersWithSlowSyncsElectALeader(t *testing.T) {
	runGroups(t, "sync", func(g *testGroup, leader *testReplica) {
		for _, r := range g.replicas {
			r.syncDelay = 3 * testElectionTimeout
		}
		leader.isStopped = true
		if g.runFor(10 * time.Second); g.now-g.commitTime > 2*time.Second {
			g.Errorf("nothing was committed for %s", g.now-g.commitTime)
		}
	})
}

func TestReplicaDetectsALeaderOfAnotherHistory(t *testing.T) {
	for previous, isAbandoned := range map[Position]bool{{2, 4}: false, {1, 2}: false, {3, 5}: false, {3, 4}: true, {3, 2}: true, {1, 4}: true} {
		c := newRecoveringCore(t, 'r', 3)
		c.applied.Position = Position{2, 4}
		c.detectConflict(&raftpb.Message{Term: new(uint64(3)), LogTerm: &previous.Term, Index: &previous.Index})
		if c.GetStatus().IsAbandoned != isAbandoned {
			t.Errorf("after an append at %v, IsAbandoned is %t", previous, !isAbandoned)
		}
	}
}
