package replication

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheBacklogOfAStartDoesNotCountAsSlowStorage(t *testing.T) {
	runGroups(t, "backlog", func(g *testGroup, leader *testReplica) {
		follower := g.replicas[(slices.Index(g.replicas, leader)+1)%len(g.replicas)]
		for _, isStart := range []bool{true, false} {
			follower.syncTime = g.now + 3*time.Second
			if g.runFor(2900 * time.Millisecond); isStart {
				follower.health.hasCaughtUp = false
			}
			wasShedding := follower.GetStatus().ShedsRequests
			if g.runFor(400 * time.Millisecond); !wasShedding || follower.GetStatus().ShedsRequests == isStart {
				g.Errorf("isStart %t: ShedsRequests is %t during the backlog and %t after it", isStart, wasShedding, follower.GetStatus().ShedsRequests)
			}
		}
	})
}
