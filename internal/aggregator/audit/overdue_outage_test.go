package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
)

func TestOverdueSuspensionEndsWithoutANewBlock(t *testing.T) {
	c := newCluster(t, 0)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	writeKey(c.server, "key", "second")
	c.finishEpoch(0)
	c.advanceTime(60_000)
	c.requireSuspension(c.members[0], audit.SuspensionOverdue)
	c.isCommitmentHidden = false
	c.advanceTime(2 * c.genesis.Ledger.BlockIntervalMillis)
	c.applyEffects(c.members[0]) // of the commitment that has arrived
	c.requireCosignature(c.members[0], 0)
}
