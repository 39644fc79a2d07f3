package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestAdmittedWritesFollowCoresAndNotReplicas(t *testing.T) {
	const smallWriteBytes = 300
	for coreCount, maxWrites := range map[int]int64{1: 2_800, 8: 22_000, 64: 22_000} {
		for _, replicaCount := range []int{3, 12, 32} {
			if total := int64(replicaCount) * (maxPendingWriteBytes / computeWriteCost(smallWriteBytes, 1, replicaCount, coreCount)); total > maxWrites {
				t.Errorf("%d replicas of %d cores admit %d writes; expected at most %d", replicaCount, coreCount, total, maxWrites)
			}
			if cost := computeWriteCost(protocol.MaxMessageBytes, protocol.MaxRequestWrites, replicaCount, coreCount); cost > maxPendingWriteBytes {
				t.Errorf("%d replicas of %d cores never admit the largest request, whose cost is %d", replicaCount, coreCount, cost)
			}
		}
	}
}

func TestBusyLeaderLeavesRequestsToItsPeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client := &session{cluster: c}
	var writeCount int
	waitUntil(t, "the leader refuses a read", func() bool {
		leader, others := c.findLeader()
		writeCount++
		client.fillRaftLog(others[0], fmt.Sprint(writeCount), 512<<10)
		_, err := client.read(leader, protocol.KeyQuery{Key: "key"})
		return protocol.HasCode(err, protocol.CodeUnavailable) && strings.Contains(err.Error(), errDelegated.Error())
	})
	leader, _ := c.findLeader()
	waitUntil(t, "the idle leader answers", func() bool {
		_, err := client.read(leader, protocol.KeyQuery{Key: "key"})
		return err == nil
	})
}
