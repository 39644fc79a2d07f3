package audit_test

import (
	"slices"
	"testing"
)

// setDisksFull applies to the first memberCount members.
func (c *cluster) setDisksFull(memberCount int, isFull bool) {
	for _, m := range c.members[:memberCount] {
		m.log.status.IsDiskFull, m.log.status.RefusesAttestations = isFull, isFull
	}
}

func TestBacklogAfterFullDisksIsNotOverdue(t *testing.T) {
	for name, test := range map[string]struct {
		outageCount, outageBlocks uint64
		isRestart                 bool
	}{
		"one outage":       {1, 360, false},
		"restart":          {1, 360, true},
		"repeated outages": {9, 40, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			setBacklog := func(hasBacklog bool) {
				// An honest server signs only what f+1 honest members hold.
				for _, m := range c.members[:2] {
					m.isReplayStopped = hasBacklog
				}
			}
			setBacklog(true)
			writeKey(c.server, "key", "large")
			for range test.outageCount {
				c.runBlocks(1)
				c.setDisksFull(len(c.members), true)
				c.runBlocks(test.outageBlocks)
				c.setDisksFull(len(c.members), false)
			}
			if test.isRestart {
				c.suspendMembers(len(c.members), c.getHeight(), true)
			}
			c.runBlocks(5 * c.genesis.Ledger.EpochBlocks)
			c.requireOutcomes()
			setBacklog(false)
			c.finishEpoch(12)
			c.requireOutcomes(slices.Repeat([]string{"consistent"}, 13)...)
		})
	}
}

func TestLogThatIsWithheldAfterFullDisksIsOverdue(t *testing.T) {
	c := newCluster(t, 0)
	for _, m := range c.members {
		m.isReplayStopped = true
	}
	c.setDisksFull(len(c.members), true)
	writeKey(c.server, "key", "large")
	c.finishEpoch(0)
	c.setDisksFull(len(c.members), false)
	c.runBlocks(c.genesis.Ledger.EpochBlocks / 2)
	c.requireOutcomes("unverified:log_withheld")
}

func TestFullDisksAtABoundaryExtendTheWindow(t *testing.T) {
	for name, outageBlocks := range map[string]uint64{"within the window": 16, "beyond the window": 22} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.runToHeight(c.genesis.Ledger.BoundaryHeight(0) - 4)
			c.setDisksFull(2, true)
			c.runBlocks(outageBlocks)
			c.setDisksFull(2, false)
			c.runBlocks(c.genesis.Ledger.EpochBlocks/4 + 2) // a client's retry interval and the relay's timeout
			c.requireAcknowledgmentEpoch(0, 0)
			c.requireAcknowledgmentEpoch(1, 0)
			c.finishEpoch(0)
			c.requireOutcomes("consistent")
		})
	}
}
