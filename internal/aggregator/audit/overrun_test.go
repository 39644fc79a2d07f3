package audit_test

import (
	"slices"
	"testing"
)

// finishEpochWithOverrun is finishEpoch for members whose pages take slowdownFactor times as long as they may.
func (c *cluster) finishEpochWithOverrun(epoch, slowdownFactor uint64) {
	interval := c.genesis.Ledger.BlockIntervalMillis
	for c.getHeight() < c.genesis.Ledger.BoundaryHeight(epoch+1) {
		for _, m := range c.members {
			m.log.status.OverrunMillis += interval - interval/slowdownFactor
		}
		c.runBlocks(1)
	}
}

func (c *cluster) startBacklog() {
	c.setSlow()
	c.setReplayStopped(true)
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2, 3)
}

func TestOwnLagOfManyEpochsIsNotOverdue(t *testing.T) {
	c := newCluster(t, 0)
	c.startBacklog()
	c.finishEpochWithOverrun(11, 4)
	c.requireOutcomes()
	c.setReplayStopped(false)
	c.finishEpoch(12)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 13)...)
}

func TestOverrunExtendsTheDeferralOnlyByTheSlowdown(t *testing.T) {
	c := newCluster(t, 0)
	c.startBacklog()
	c.finishEpochWithOverrun(7, 2)
	c.requireOutcomes()
	c.finishEpochWithOverrun(8, 2)
	c.requireOutcomes("unverified:log_withheld", "unverified:log_withheld")
}

func TestOverrunBeforeTheCloseDefersNothing(t *testing.T) {
	c := newCluster(t, 0)
	for _, m := range c.members {
		m.log.status.OverrunMillis = 1 << 30
	}
	c.startBacklog()
	c.finishEpoch(4)
	c.requireOutcomes("unverified:log_withheld")
}
