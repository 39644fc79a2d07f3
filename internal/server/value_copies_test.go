package server

import (
	"bytes"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func makeValueAboveRaftLimit(pattern string) []byte {
	return bytes.Repeat([]byte(pattern), maxRaftValueBytes/len(pattern)+1)
}

// See journal/bug-large-put-on-slow-peer-links.md.
func TestLargeValueBypassesRaftWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, holders, stopped, value := &session{cluster: c}, c.replicas[:2], c.replicas[2], makeValueAboveRaftLimit("value")
	c.stop(stopped)
	client.requireWrite(holders[0], c.makeOwnerWrite("key", 1, value))
	for _, target := range holders {
		if _, err := os.Stat(getBlobPath(target, value)); err != nil || isInRaftLog(t, target, value[:4096]) {
			t.Fatalf("%s has the value in its Raft log, or lacks its blob; error %v", target.config.DataDirectory, err)
		}
		c.setFaults(target, netfault.Faults{BlockedInboundRoutes: []string{routeFetchValue}})
	}
	c.start(stopped)
	waitUntil(t, "the replica requests the value", func() bool {
		return c.setFaults(holders[0], netfault.Faults{BlockedInboundRoutes: []string{routeFetchValue}}) > 1
	})
	if !c.getStatus(stopped).LacksValues {
		t.Error("a replica that waits for a committed value does not report lacks_values")
	}
	c.stop(holders[0])
	c.wipeDisk(holders[0])
	c.setFaults(holders[1], netfault.Faults{})
	c.waitUntilServing(stopped)
	client.requireValue(stopped, "key", value)
}

// slowFetchFilter delays each request for a value, and counts those for a snapshot.
type slowFetchFilter struct {
	node.TrafficFilter
	snapshotCount *atomic.Int32
}

func (f slowFetchFilter) FilterOutbound(key protocol.PublicKey, route string) error {
	switch route {
	case routeFetchValue:
		time.Sleep(4 * time.Second)
	case cluster.RouteSnapshot, cluster.RouteSnapshotWithoutBatches:
		f.snapshotCount.Add(1)
	}
	return f.TrafficFilter.FilterOutbound(key, route)
}

func TestSlowFetchOfAValueStartsNoSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, origin, stopped, value := &session{cluster: c}, c.replicas[0], c.replicas[2], makeValueAboveRaftLimit("value")
	c.stop(stopped)
	client.requireWrite(origin, c.makeOwnerWrite("key", 1, value))
	c.largestView.Store(new(origin.running.sequencer.getCheckpoint()))
	var snapshotCount atomic.Int32
	stopped.config.SetTrafficFilter(func(n *node.Node) node.TrafficFilter { return slowFetchFilter{netfault.NewFilter(n), &snapshotCount} })
	c.start(stopped)
	c.waitUntilServing(stopped)
	if count := snapshotCount.Load(); count > 0 {
		t.Fatalf("a replica that lacked one value requested %d snapshots", count)
	}
	client.requireValue(stopped, "key", value)
}

func TestLargeValueNeedsAMajorityOfTheVoters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	client, origin, write := &session{cluster: c}, c.replicas[0], c.makeOwnerWrite("key", 1, makeValueAboveRaftLimit("value"))
	for _, target := range c.replicas[1:3] {
		c.setFaults(target, netfault.Faults{BlockedInboundRoutes: []string{routePinValue}})
	}
	if results, err := client.write(origin, write); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("a value on one voter and one read replica has results %+v and error %v; expected CodeUnavailable", results, err)
	}
	// A copy arrives after its call has timed out. The retry needs no second transfer, and ignores the suspension.
	_, err := c.replicas[1].running.store.PinValue(&write)
	testutil.RequireNoError(t, err)
	client.requireWrite(origin, write)
	client.requireValue(c.replicas[2], "key", write.Value)
}
