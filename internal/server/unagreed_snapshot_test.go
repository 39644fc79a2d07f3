package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
)

// The extra write is valid, so only its absence from the Raft log reveals it.
func TestMiscomputedSnapshotOfTheOnlyCurrentVoterIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, dropProbes)
	corrupt, followers := c.findLeader()
	lagging, importer := followers[0], followers[1]
	c.stop(lagging) // Its shorter log loses the next election.
	(&session{cluster: c}).requireWrite(corrupt, c.makeOwnerWrite("key", 1, []byte("value")))
	c.stopAll()
	c.appendOffline(corrupt, c.makeOwnerWrite("other", 1, []byte("not in the Raft log")), 0)
	c.wipeDisk(importer)
	// No replica recovers before all run, and each attempt of an import first asks on routeFinalState.
	faults := netfault.Faults{BlockedInboundRoutes: []string{routeFinalState}}
	c.start(corrupt, lagging)
	c.waitUntilListening(corrupt)
	c.waitUntilListening(lagging)
	c.setFaults(corrupt, faults)
	c.setFaults(lagging, netfault.Faults{BlockedInboundRoutes: []string{"/v1/raft/message", "/v1/raft/snapshot"}})
	c.start(importer)
	c.waitUntilListening(importer)
	waitUntil(t, "the importer starts its third attempt", func() bool {
		if size := importer.running.store.Size(); size > 0 {
			t.Fatalf("the replica loaded a miscomputed snapshot of size %d", size)
		}
		return c.setFaults(corrupt, faults) >= 3
	})
}
