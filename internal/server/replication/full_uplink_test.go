package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// A full uplink follows the lead, so a hand-over gains nothing. The leader cannot tell it from a faulty link before one hand-over.
func TestLeaderThatFillsItsUplinkStays(t *testing.T) {
	runGroups(t, "delay", func(g *testGroup, leader *testReplica) {
		leader.update(func() { leader.Propose(g.now, make([]byte, busyBytesPerSecond)) })
		slowFaults["delay"](leader)
		var err error
		if g.runFor(3 * time.Second); g.findLeader() != leader {
			err = errors.New("the leader handed over")
		}
		testutil.ExpectFailure(g, err)
	})
}
