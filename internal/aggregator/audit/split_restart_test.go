package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// Members 0 and 1 hold one branch and member 2 the other. No member can tell its restart from an old disk.
func TestRestartsOnASplitLogLeaveAQuorumOfLastHeadsWithoutASilentMember(t *testing.T) {
	checkLastHeads := func(t *testing.T, restartCount int) error {
		c := newCluster(t, 0)
		c.runBlocks(2)
		c.setReplayStopped(true)
		side := c.server.Fork()
		writeKey(c.server, "key", "main")
		writeKey(side, "key", "side")
		c.members[0].log.replayFrom(c.server)
		c.members[1].log.replayFrom(c.server)
		c.members[2].log.replayFrom(side)
		c.members[3].core = nil
		c.runBlocks(4)
		for _, m := range c.members[:restartCount] {
			c.startMember(m)
		}
		c.runBlocks(4)
		var uncertainCount int
		for _, m := range c.members[:3] {
			last, err := m.core.Retire(c.sealRetirement("owner"))
			if c.requireNoError(err); last.IsUncertain {
				uncertainCount++
			}
		}
		if !audit.HasLastHeadQuorum(c.genesis.Log.AggregatorGroups[0], 3, uncertainCount) {
			return fmt.Errorf("%d of 3 last heads are uncertain, which is no quorum", uncertainCount)
		}
		return nil
	}
	t.Run("one restart", func(t *testing.T) { testutil.RequireNoError(t, checkLastHeads(t, 1)) })
	t.Run("two restarts", func(t *testing.T) { testutil.ExpectFailure(t, checkLastHeads(t, 2)) })
}
