package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

// sendWrite reports whether write holds its version, and whether any write does.
func (c *testCluster) sendWrite(ctx context.Context, replicaIndex int, write protocol.WriteWithValue) (isApplied, isTaken bool) {
	var response protocol.WriteResponse
	request := &protocol.WriteRequest{Writes: []protocol.WriteWithValue{write}}
	if transport.CallWire(ctx, c.replicas[replicaIndex].client, protocol.RouteWrite, request, &response) != nil || response.Results[0].Holder == nil {
		return false, false
	}
	return *response.Results[0].Holder.Entry.Write == write.Write, true
}

func TestDeletionAppliesBesideAFasterWriter(t *testing.T) {
	t.Parallel()
	const maxAttemptCount, latency = 20, 300 * time.Millisecond
	c := startCluster(t, 3, 0)
	ctx, cancel := context.WithCancel(t.Context())
	var version atomic.Uint64
	writerDone := make(chan struct{})
	defer func() { cancel(); <-writerDone }()
	go func() {
		defer close(writerDone)
		for ctx.Err() == nil {
			if _, isTaken := c.sendWrite(ctx, 0, c.makeOwnerWrite("key", version.Load()+1, []byte("value"))); isTaken {
				version.Add(1)
			}
		}
	}()
	waitUntil(t, "the faster writer runs", func() bool { return version.Load() > 1 })
	deletion := c.makeOwnerWrite("key", 1, nil)
	for range maxAttemptCount {
		deletion.Write.Version = version.Load() + 1
		c.log.SignWrite(&deletion.Write, ownerKey)
		time.Sleep(latency)
		if isApplied, _ := c.sendWrite(ctx, 1, deletion); isApplied {
			waitUntil(t, "the faster writer resumes", func() bool { return version.Load() > deletion.Write.Version })
			return
		}
	}
	t.Errorf("the deletion has lost %d attempts", maxAttemptCount)
}

func TestReservationOfAnAbandonedWriteExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, abandoned := &session{cluster: c}, c.makeOwnerWrite("key", 1, nil)
	for version := uint64(1); version <= 3; version++ {
		client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", version, []byte("value")))
		abandoned.Write.Version = version
		c.log.SignWrite(&abandoned.Write, ownerKey)
		if isApplied, isTaken := c.sendWrite(t.Context(), 0, abandoned); isApplied || !isTaken {
			t.Fatalf("version %d has no conflict", version)
		}
	}
}
