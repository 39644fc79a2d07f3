package replication

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestRecoveringReadReplicaGetsAppendsDirectly(t *testing.T) {
	group := startGroup(t, "abc", 1)
	leader, keys := group.findLeader(), makeKeys("rs")
	ids := []uint64{deriveID(keys[0]), deriveID(keys[1])}
	isRelayed := func() bool {
		leader.relays.recordSender(ids[0])
		leader.relays.recordSender(ids[1])
		leader.relays.assignGroups(ids, nil, group.now)
		return leader.relays.relays[ids[1]] == ids[0]
	}
	if !isRelayed() {
		t.Fatal("the second read replica has no relay")
	}
	_, err := leader.AnswerRecovery(group.now, keys[1], encodeCBOR(recoveryRequest{Incarnation: 1}))
	testutil.RequireNoError(t, err)
	if isRelayed() {
		t.Fatal("the second read replica has a relay after its recovery query")
	}
}
