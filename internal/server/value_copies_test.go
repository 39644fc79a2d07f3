package server

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// A peer cannot provide a value that it has moved to an unavailable bucket.
func TestReturningVoterCompletesAMajorityWithoutAMissedValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, holders, stopped, value := &session{cluster: c}, c.replicas[:2], c.replicas[2], bytes.Repeat([]byte("value"), 120_000)
	c.stop(stopped)
	client.requireWrite(holders[0], c.makeOwnerWrite("key", 1, value))
	c.blockInboundRoutes(holders, routeFetchValue)
	c.start(stopped)
	c.waitUntilServing(stopped)
	c.stop(holders[0])
	client.requireWrite(stopped, c.makeOwnerWrite("other", 1, []byte("small")))
	client.requireValue(stopped, "other", []byte("small"))
	client.requireValue(holders[1], "key", value)
	c.blockInboundRoutes(holders[1:])
	// LacksValues alone omits a value for the first seconds after its write has applied.
	waitUntil(t, "the voter has fetched the value", func() bool {
		return !c.getStatus(stopped).LacksValues && !stopped.running.store.GetInventory().IsMissing(protocol.HashBytes(value))
	})
	client.requireValue(stopped, "key", value)
}

// failingFetchFilter fails the requests for a value for at least 4 s and until isReported, and counts those for a snapshot.
type failingFetchFilter struct {
	node.TrafficFilter
	firstFetchTime *atomic.Pointer[time.Time]
	snapshotCount  *atomic.Int32
	isReported     *atomic.Bool
}

func (f failingFetchFilter) FilterOutbound(key protocol.PublicKey, route string) error {
	switch route {
	case routeFetchValue:
		if f.firstFetchTime.CompareAndSwap(nil, new(time.Now())); time.Since(*f.firstFetchTime.Load()) < 4*time.Second || !f.isReported.Load() {
			return errors.New("injected connection failure")
		}
	case cluster.RouteSnapshot:
		f.snapshotCount.Add(1)
	}
	return f.TrafficFilter.FilterOutbound(key, route)
}

// restoreDiskWithoutValue stops restored with a disk that lacks a referenced value, and returns the value's key.
func (c *testCluster) restoreDiskWithoutValue(restored *testReplica) string {
	client, origin := &session{cluster: c}, c.replicas[0]
	c.stop(restored)
	restore := c.backUpDisks(restored)
	c.start(restored)
	c.waitUntilServing(c.replicas...)
	const key = "large"
	client.requireWrite(origin, c.makeOwnerWrite(key, 1, makeLargeValue(key)))
	c.largestView.Store(new(origin.running.confirmer.getCheckpoint()))
	c.stop(restored)
	restore()
	return key
}

func TestFailedFetchOfAValueStartsNoSnapshot(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, restored := &session{cluster: c}, c.replicas[2]
	key := c.restoreDiskWithoutValue(restored)
	var firstFetchTime atomic.Pointer[time.Time]
	var snapshotCount atomic.Int32
	var isReported atomic.Bool
	restored.config.SetTrafficFilter(func(n *node.Node) node.TrafficFilter {
		return failingFetchFilter{netfault.NewFilter(n), &firstFetchTime, &snapshotCount, &isReported}
	})
	c.start(restored)
	waitUntil(t, "the replica reports lacks_values during a fetch", func() bool { return firstFetchTime.Load() != nil && c.getStatus(restored).LacksValues })
	isReported.Store(true)
	c.waitUntilServing(restored)
	c.waitForBlob(makeLargeValue(key), restored) // The delay after a failed fetch is as long as missingValueTimeout.
	client.requireValue(restored, key, makeLargeValue(key))
	if count := snapshotCount.Load(); count > 0 {
		t.Fatalf("a replica that lacked one value requested %d snapshots", count)
	}
}

// The blocked route stands for peers that have moved the value to an unavailable bucket.
func TestRestoredVoterServesWhileAValueIsUnavailable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	restored := c.replicas[2]
	key := c.restoreDiskWithoutValue(restored)
	c.blockInboundRoutes(c.replicas[:2], routeFetchValue)
	c.start(restored)
	err := errors.New("the voter does not serve within 5 s while one value is unavailable")
	for deadline := time.Now().Add(5 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if c.getStatus(restored).Reason == "" {
			err = nil
		}
	}
	testutil.RequireNoError(t, err)
	c.blockInboundRoutes(c.replicas[:2])
	c.waitUntilServing(restored)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(t, restored.running.store.GetInventory().WaitForValue(ctx, protocol.HashBytes(makeLargeValue(key))))
	(&session{cluster: c}).requireValue(restored, key, makeLargeValue(key))
}
