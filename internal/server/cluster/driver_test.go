package cluster

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/internal/server/raftlog"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func getID(name byte) uint64 { return deriveID(protocol.PublicKey{name}) }

// startDriver returns the driver of voter a of abc, without peers or a store. Its log ends at bootstrapPosition.
func startDriver(t *testing.T, floor raftlog.Position) *driver {
	log, err := raftlog.Open(raftlog.Options{FileSystem: vfs.NewMem(), Path: "/raft", RetainedBytes: 8 << 10, Applied: bootstrapPosition})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, log.Close()) })
	c := &Cluster{
		options: Options{Node: &node.Node{Logger: slog.New(slog.DiscardHandler)}}, key: protocol.PublicKey{'a'}, id: getID('a'), log: log,
		inbox:       make(chan *raftpb.Message, 1),
		completions: queue.New[*raftpb.Message](), appends: queue.New[*raftpb.Message](), applications: queue.New[*raftpb.Message](),
	}
	membership := Membership{Voters: makeKeys("abc")}
	c.Configure(membership)
	c.applied.Store(&appliedState{Position: bootstrapPosition, Membership: membership})
	c.floor.Store(&floor)
	c.publishStoredState()
	d, err := c.newDriver()
	testutil.RequireNoError(t, err)
	c.driver.Store(d)
	c.advance()
	return d
}

// deliver passes message from voter b to the driver, and persists what that appends.
func (d *driver) deliver(t *testing.T, message *raftpb.Message) {
	message.From, message.To = new(getID('b')), &d.id
	d.enqueue(message)
	testutil.RequireNoError(t, d.persist(d.appends.Take()))
	testutil.RequireNoError(t, d.err)
}

// A voter sends a pre-vote response after its pending appends, so one may reach the requester's next process.
func TestRecoveringReplicaIgnoresADelayedPreVote(t *testing.T) {
	for floor, expected := range map[raftlog.Position]raft.StateType{bootstrapPosition: raft.StateCandidate, {Term: 1, Index: 9}: raft.StatePreCandidate} {
		d := startDriver(t, floor)
		testutil.RequireNoError(t, d.raft.Campaign())
		d.advance()
		d.deliver(t, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), Term: new(uint64(2))})
		if actual := d.raft.BasicStatus().RaftState; actual != expected {
			t.Errorf("floor %v: state is %s; expected %s", floor, actual, expected)
		}
	}
}

func TestEarlierMembershipChangeDoesNotAlterARestoredSnapshot(t *testing.T) {
	d, term := startDriver(t, bootstrapPosition), new(uint64(2))
	demotion, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(getID('c'))})
	testutil.RequireNoError(t, err)
	d.deliver(t, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: term, LogTerm: &bootstrapPosition.Term, Index: &bootstrapPosition.Index, Commit: new(uint64(2)),
		Entries: []*raftpb.Entry{{Term: term, Index: new(uint64(2)), Type: raftpb.EntryConfChange.Enum(), Data: demotion}},
	})
	// The store has loaded a snapshot in which c is a voter again. The demotion's completion and the offer reach the driver together.
	d.applied.Store(&appliedState{Position: raftlog.Position{Term: *term, Index: 9}, Membership: Membership{Voters: makeKeys("abc")}})
	d.completions.Add(d.applications.Take()[0].GetResponses()[0])
	d.deliver(t, &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), Term: term, Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: term, Index: new(uint64(5))}},
	})
	status := d.raft.Status()
	if actual, expected := status.Config.Voters[0].Slice(), []uint64{getID('a'), getID('b'), getID('c')}; !slices.Equal(actual, expected) || status.Applied != 9 {
		t.Errorf("voters at index %d are %x; expected %x at index 9", status.Applied, actual, expected)
	}
}
