package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// writeLongLog appends more entries than a snapshot contains.
func (c *testCluster) writeLongLog(target *testReplica) {
	client := &session{cluster: c}
	for batchIndex := range 50 {
		var writes []protocol.WriteWithValue
		for index := range 100 {
			writes = append(writes, c.makeOwnerWrite(fmt.Sprint("long/", batchIndex, "/", index), 1, []byte("value")))
		}
		retryTimeouts(c, func() ([]protocol.WriteResult, error) { return client.write(target, writes...) })
	}
}

func (c *testCluster) getReadiness(target *testReplica) string {
	body, err := c.getPage(target, node.ReadinessPath)
	testutil.RequireNoError(c, err)
	return strings.TrimSpace(string(body))
}

func (c *testCluster) waitUntilReady(targets ...*testReplica) {
	c.waitUntilServing(targets...)
	for _, target := range targets {
		waitUntil(c, target.config.DataDirectory+" is ready", func() bool { return c.getReadiness(target) == "ok" })
	}
}

func (c *testCluster) blockInboundRoutes(targets []*testReplica, routes ...string) {
	for _, target := range targets {
		c.setFaults(target, netfault.Faults{BlockedInboundRoutes: routes})
	}
}

func TestReplacingEveryVoterWaitsForTheHistory(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	old := slices.Clone(c.replicas)
	c.writeLongLog(old[0])
	c.blockInboundRoutes(old, routeHistory)
	isVoter := func(target *testReplica) bool { return slices.Contains(c.getStatus(target).Voters, target.key) }

	// The first new voter is promoted at once, because the two others hold the history.
	first := c.addReplica()
	c.configure(c.replicas, []*testReplica{first, old[1], old[2]})
	c.start(first)
	waitUntil(t, "the first new voter is promoted", func() bool { return isVoter(first) })
	second := c.addReplica()
	c.configure(c.replicas, []*testReplica{first, second, old[2]})
	c.start(second)
	c.waitUntilServing(first, second)
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if c.getReadiness(first) == "ok" || c.getReadiness(second) == "ok" || !isVoter(old[1]) {
			t.Fatalf("a replica is ready or a second voter is replaced, with %d entries missing", c.getStatus(second).MissingEntries)
		}
	}
	(&session{cluster: c}).requireValue(second, "long/0/0", []byte("value"))

	c.blockInboundRoutes(old)
	c.waitUntilReady(first, second)
	waitUntil(t, "the second new voter is promoted", func() bool { return isVoter(second) })
	c.stop(old[:2]...)
	for _, target := range []*testReplica{first, second} {
		testutil.RequireNoError(t, c.call(target.client, protocol.RouteEntries, &protocol.EntriesRequest{Start: 1}, new(protocol.EntriesResponse)))
	}
}

func TestHistoryThatNoReplicaHasBlocksNothing(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	old := slices.Clone(c.replicas)
	c.writeLongLog(old[0])
	c.blockInboundRoutes(old, routeHistory)
	// Each replica is wiped before the previous one is ready.
	for _, target := range old {
		c.stop(target)
		c.wipeDisk(target)
		c.start(target)
		c.waitUntilServing(old...)
	}
	c.waitUntilReady(old...)
	if status := c.getStatus(old[0]); status.MissingEntries == 0 {
		t.Fatalf("status is %+v; expected missing entries", status)
	}
	results := retryTimeouts(c, func() ([]protocol.WriteResult, error) {
		return (&session{cluster: c}).write(old[0], c.makeOwnerWrite("long/0/0", 1, []byte("conflict")))
	})
	if refusal := results[0].Refusal; refusal == nil || refusal.Error.Code != protocol.CodePruned {
		t.Errorf("a conflict with a lost entry has result %+v; expected CodePruned", results[0])
	}
	added := c.addReplica()
	c.configure(c.replicas, c.replicas[1:])
	c.start(added)
	waitUntil(t, "the new voter is promoted", func() bool { return slices.Contains(c.getStatus(added).Voters, added.key) })
}

// A client fails over after a failed call, but not after the refusal of one write in a response.
func TestConflictInUncopiedHistoryFailsTheWholeCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	copier, client := c.replicas[0], &session{cluster: c}
	original := client.requireWrite(copier, c.makeOwnerWrite("key", 1, []byte("first")))
	client.requireWrite(copier, c.makeOwnerWrite("key", 2, []byte("second")))
	c.writeLongLog(copier)
	c.blockInboundRoutes(c.replicas, routeHistory)
	c.stop(copier)
	c.wipeDisk(copier)
	c.start(copier)
	c.waitUntilServing(c.replicas...)

	client = &session{cluster: c}
	writes := []protocol.WriteWithValue{c.makeOwnerWrite("key", 1, []byte("conflict")), c.makeOwnerWrite("other", 1, []byte("value"))}
	waitUntil(t, "the replica that copies history fails the call", func() bool {
		results, err := client.write(copier, writes...)
		if !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Fatalf("results are %+v and the error is %v; expected CodeUnavailable", results, err)
		}
		return strings.Contains(err.Error(), "still copying")
	})
	results := retryTimeouts(c, func() ([]protocol.WriteResult, error) { return client.write(c.replicas[1], writes...) })
	if results[0].Holder == nil || results[0].Holder.Index != original.Index || results[1].Holder == nil || *results[1].Holder.Entry.Write != writes[1].Write {
		t.Errorf("another replica returned %+v; expected the holder at index %d and a receipt", results, original.Index)
	}
}
