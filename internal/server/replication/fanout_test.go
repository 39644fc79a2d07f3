package replication

import (
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestSilentOrLaggingReadReplicaLeavesItsGroup(t *testing.T) {
	plan, now := newFanoutPlan(), time.Hour
	expectDistributors := func(heard []uint64, isLagging map[uint64]bool, expected map[uint64]uint64) {
		t.Helper()
		for _, id := range heard {
			plan.recordSender(id)
		}
		if plan.assignGroups([]uint64{1, 2, 3, 4}, isLagging, now); !maps.Equal(plan.distributors, expected) {
			t.Fatalf("distributors are %v; expected %v", plan.distributors, expected)
		}
		now += fanoutPenalty * 2 / 3
	}
	all := []uint64{1, 2, 3, 4}
	expectDistributors(all, nil, map[uint64]uint64{1: 1, 2: 1, 3: 1, 4: 4})
	expectDistributors(all[1:], nil, map[uint64]uint64{2: 2, 3: 2, 4: 4})
	expectDistributors(all, map[uint64]bool{3: true}, map[uint64]uint64{2: 2, 4: 4})
	expectDistributors(all, nil, map[uint64]uint64{1: 1, 2: 1, 4: 4})
}

func TestEqualAppendsShareOneMessageInOrder(t *testing.T) {
	plan := newFanoutPlan()
	plan.distributors = map[uint64]uint64{1: 1, 2: 1}
	for _, pair := range [][2]uint64{{1, 10}, {2, 10}, {1, 11}, {1, 12}, {2, 11}, {2, 12}} {
		if !plan.add(&raftpb.Message{Type: raftpb.MsgApp.Enum(), To: &pair[0], Index: &pair[1]}) {
			t.Fatalf("the append for replica %d was not queued", pair[0])
		}
	}
	if plan.add(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(uint64(2))}) || plan.add(&raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(3))}) {
		t.Fatal("a heartbeat, or an append for a replica outside the groups, was queued")
	}
	indexes := map[uint64][]uint64{}
	for _, queued := range plan.queue {
		for _, id := range queued.recipients {
			indexes[id] = append(indexes[id], queued.message.GetIndex())
		}
	}
	if expected := []uint64{10, 11, 12}; !slices.Equal(indexes[1], expected) || !slices.Equal(indexes[2], expected) || len(plan.queue[0].recipients) != 2 {
		t.Fatalf("indexes by recipient are %v and the first message is for %v; expected %v and both", indexes, plan.queue[0].recipients, expected)
	}
}

func TestDistributorIsBusyOnlyWhileItForwardsABusyLog(t *testing.T) {
	g := startGroup(t, "abc", 0)
	leader := g.findLeader()
	peers := leader.membership.ListPeers(leader.config.Key)
	distributor, member := g.findReplica(peers[0]), g.findReplica(peers[1])
	message := encodeRaftMessage(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &leader.id, Term: &leader.state.Term})
	leader.update(func() { leader.sendFanoutAppend(distributor.id, fanoutAppend{[]uint64{member.id}, message}) })
	if g.runFor(100 * time.Millisecond); distributor.GetStatus().IsBusyDistributor {
		t.Error("IsBusyDistributor is true without writes")
	}
	leader.update(func() { leader.Propose(g.now, make([]byte, busyBytesPerSecond)) })
	if g.runFor(100 * time.Millisecond); !distributor.GetStatus().IsBusyDistributor || member.GetStatus().IsBusyDistributor {
		t.Errorf("the distributor has status %+v and the member %+v; expected IsBusyDistributor only on the distributor", distributor.GetStatus(), member.GetStatus())
	}
	if g.runFor(fanoutPenalty); distributor.GetStatus().IsBusyDistributor {
		t.Error("IsBusyDistributor is true after the forwarding has ended")
	}
}

func FuzzFanoutAppend(f *testing.F) {
	f.Add(wire.Encode(&fanoutAppend{[]uint64{1, 1 << 62}, []byte("message")}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second fanoutAppend
		if wire.Decode(encoded, &first) != nil {
			return
		}
		if err := wire.Decode(wire.Encode(&first), &second); err != nil || !slices.Equal(first.recipients, second.recipients) {
			t.Fatalf("recipients %v became %v with error %v", first.recipients, second.recipients, err)
		}
	})
}
