package replication

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func getID(name byte) uint64 { return deriveID(protocol.PublicKey{name}) }

// startCore returns voter a of abc after its recovery round, without peers or a store. Its log ends at bootstrapPosition.
func startCore(t *testing.T, floor Position) *Core {
	membership := Membership{Voters: makeKeys("abc")}
	c := New(Config{
		Key: protocol.PublicKey{'a'}, Configured: membership, ElectionTimeout: testElectionTimeout,
		Log: raft.NewMemoryStorage(), Applied: Applied{bootstrapPosition, 1, membership, ClusterID{}},
	})
	c.recovery.outcome = &recoveryOutcome{floor: floor}
	c.adoptTerm(bootstrapPosition)
	c.persist(t)
	return c
}

// persist stores the pending appends and returns the pending tasks.
func (c *Core) persist(t *testing.T) (tasks []*Task) {
	for {
		effects, err := c.TakeEffects()
		testutil.RequireNoError(t, err)
		if tasks = append(tasks, effects.Tasks...); len(effects.Appends) == 0 {
			return tasks
		}
		for _, next := range effects.Appends {
			storeAppend(t, c.config.Log, next)
		}
		c.FinishAppends(0, effects.Appends...)
	}
}

// deliver passes message from voter b to the core, and returns the tasks that it causes.
func (c *Core) deliver(t *testing.T, message *raftpb.Message) []*Task {
	message.From, message.To = new(getID('b')), &c.id
	c.Receive(0, protocol.PublicKey{'b'}, RouteRaft, encodeRaftMessage(message))
	return c.persist(t)
}

// A voter sends a pre-vote response after its pending appends, so one may reach the requester's next process.
func TestRecoveringReplicaIgnoresADelayedPreVote(t *testing.T) {
	for floor, expected := range map[Position]raft.StateType{bootstrapPosition: raft.StateCandidate, {Term: 1, Index: 9}: raft.StatePreCandidate} {
		c := startCore(t, floor)
		testutil.RequireNoError(t, c.raft.Campaign())
		c.advance()
		c.deliver(t, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), Term: new(uint64(2))})
		if actual := c.raft.BasicStatus().RaftState; actual != expected {
			t.Errorf("floor %v: state is %s; expected %s", floor, actual, expected)
		}
	}
}

func TestEarlierMembershipChangeDoesNotAlterARestoredSnapshot(t *testing.T) {
	c, term := startCore(t, bootstrapPosition), new(uint64(2))
	demotion, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(getID('c'))})
	testutil.RequireNoError(t, err)
	download := c.deliver(t, &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), Term: term, Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: term, Index: new(uint64(5))}},
	})[0]
	entries := c.deliver(t, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: term, LogTerm: &bootstrapPosition.Term, Index: &bootstrapPosition.Index, Commit: new(uint64(2)),
		Entries: []*raftpb.Entry{{Term: term, Index: new(uint64(2)), Type: raftpb.EntryConfChange.Enum(), Data: demotion}},
	})[0]
	// The store loads a snapshot in which c is a voter again.
	for _, task := range []*Task{download, entries} {
		task.applied = Applied{Position{*term, 9}, 8, Membership{Voters: makeKeys("abc")}, ClusterID{}}
		c.FinishTask(0, task)
	}
	c.persist(t)
	status := c.raft.Status()
	if actual, expected := status.Config.Voters[0].Slice(), []uint64{getID('a'), getID('b'), getID('c')}; !slices.Equal(actual, expected) || status.Applied != 9 {
		t.Errorf("voters at index %d are %x; expected %x at index 9", status.Applied, actual, expected)
	}
}

func TestSeedReplaysAnElection(t *testing.T) {
	runElection := func(seed uint64) []byte {
		g := startGroup(t, "abcde", seed)
		g.findLeader().isStopped = true
		g.runFor(2 * time.Second)
		g.findLeader()
		return g.trace.Sum(nil)
	}
	if first := runElection(1); !bytes.Equal(first, runElection(1)) || bytes.Equal(first, runElection(2)) {
		t.Error("the messages differ for one seed, or are equal for two")
	}
}
