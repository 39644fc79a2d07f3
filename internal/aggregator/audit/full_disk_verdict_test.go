package audit_test

import (
	"testing"
)

// See journal/bug-migration-frees-no-disk.md.
func TestFullDisksDoNotDeferACheatedEpoch(t *testing.T) {
	c := newCluster(t, 0)
	c.attestView(c.signPaddedView(100), 0, 1, 2)
	c.setDisksFull(len(c.members), true)
	c.finishEpoch(1) // The window stays open for the clients that the members refuse.
	c.requireOutcomes("unverified:view_unresolved")
}

func TestCheatedEpochIsDecidedInTimeWhileFullDisksTakeAttestations(t *testing.T) {
	c := newCluster(t, 0)
	for _, m := range c.members {
		m.log.status.IsDiskFull = true
	}
	c.attestView(c.signPaddedView(100), 0, 1, 2)
	c.finishEpoch(0)
	c.requireOutcomes("unverified:view_unresolved")
}
