package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestPlannedStopHandsOverAndAnswersAdmittedRequests(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.drainTimeout = testTimeout
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	load := c.startWorkload()
	load.waitForProgress()
	load.stop()
	leader, followers := c.findLeader()
	c.setFaults(leader, netfault.Faults{BlockedInboundRoutes: []string{sequencing.RouteRoot}})
	admitted := make(chan error, 1)
	go func() {
		_, err := (&session{cluster: c}).read(leader, protocol.KeyQuery{Key: "key"})
		admitted <- err
	}()
	waitUntil(t, "the read is admitted", func() bool { return leader.running.pendingKeys.GetTotal() > 0 })
	leader.cancel()
	waitUntil(t, "the stopping replica follows another", func() bool {
		successor := leader.running.cluster.GetStatus().Leader
		return successor == followers[0].key || successor == followers[1].key
	})
	_, err := (&session{cluster: c}).read(leader, protocol.KeyQuery{Key: "key"})
	requireCode(t, err, protocol.CodeUnavailable)
	c.setFaults(leader, netfault.Faults{})
	testutil.RequireNoError(t, <-admitted)
	testutil.RequireNoError(t, c.waitForExit(leader))
}
