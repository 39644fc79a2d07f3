package replication

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestRecoveringReadReplicaGetsAppendsDirectly(t *testing.T) {
	group := startGroup(t, "abc", 1)
	leader, keys := group.findLeader(), makeKeys("rs")
	ids := []uint64{deriveID(keys[0]), deriveID(keys[1])}
	hasDistributor := func() bool {
		leader.fanout.recordSender(ids[0])
		leader.fanout.recordSender(ids[1])
		leader.fanout.assignGroups(ids, nil, group.now)
		return leader.fanout.distributors[ids[1]] == ids[0]
	}
	if !hasDistributor() {
		t.Fatal("the second read replica has no distributor")
	}
	_, err := leader.AnswerRecovery(group.now, keys[1], encodeCBOR(recoveryRequest{Incarnation: 1}))
	testutil.RequireNoError(t, err)
	if hasDistributor() {
		t.Fatal("the second read replica has a distributor after its recovery query")
	}
}
