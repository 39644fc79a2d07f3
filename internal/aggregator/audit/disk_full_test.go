package audit_test

import "testing"

func TestFullDisksDelayTheVerdict(t *testing.T) {
	c := newCluster(t, 0)
	setDiskFull := func(isFull bool) {
		// An honest server signs only what f+1 honest members hold.
		for _, m := range c.members[:2] {
			m.log.status.IsDiskFull, m.isReplayStopped = isFull, isFull
		}
	}
	setDiskFull(true)
	writeKey(c.server, "key", "large")
	c.finishEpoch(2)
	c.requireOutcomes()
	setDiskFull(false)
	c.finishEpoch(3)
	c.requireOutcomes("consistent", "consistent", "consistent", "consistent")
}
