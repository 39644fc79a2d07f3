package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// With signs_unconfirmed, an honest server commits to entries that no member has space for.
func TestFullDisksOnlyDelayTheVerdictOfAProviderThatSignsUnconfirmed(t *testing.T) {
	checkVerdict := func(t *testing.T, fullCount int) error {
		c := newCluster(t, 0)
		for _, m := range c.members[:fullCount] {
			m.isReplayStopped = true
		}
		c.setDisksFull(fullCount, true)
		writeKey(c.server, "key", "unconfirmed")
		c.finishEpoch(2)
		c.setDisksFull(fullCount, false)
		c.setReplayStopped(false)
		c.finishEpoch(3)
		return c.checkFirstVerdict(c.server.Size())
	}
	t.Run("two full disks", func(t *testing.T) { testutil.RequireNoError(t, checkVerdict(t, 2)) })
	t.Run("four full disks", func(t *testing.T) { testutil.ExpectFailure(t, checkVerdict(t, 4)) })
}
