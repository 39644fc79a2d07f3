package aggregator

import (
	"context"
	"fmt"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// backlog is a continuation of the mock server's log that is too long for a protocoltest.Log.
type backlog struct {
	store      *directory.Store
	checkpoint protocol.Checkpoint
	// beforeAnswer runs for each request for entries. Its error is the answer.
	beforeAnswer func(ctx context.Context) error
}

// buildBacklog appends the registrations of publisherCount publishers, and writeCount writes of new keys.
func (c *cluster) buildBacklog(publisherCount, writeCount int) *backlog {
	identity, ownerKey := c.server.log.Log, protocoltest.NewKey("owner")
	store, err := directory.Open(directory.Options{Path: c.TempDir(), Log: identity})
	c.requireNoError(err)
	c.Cleanup(func() { c.requireNoError(store.Close()) })
	_, err = store.Replay(c.server.buildPage(0), directory.Commit{})
	c.requireNoError(err)
	appendWrites := func(count int, makeWrite func(number int) (protocol.Write, []byte, *protocol.PrivateKey)) {
		for begin := 0; begin < count; begin += protocol.MaxPageItems {
			writes := make([]protocol.WriteWithValue, min(protocol.MaxPageItems, count-begin))
			runConcurrently(runtime.GOMAXPROCS(0), len(writes), func(offset int) {
				write, value, signer := makeWrite(begin + offset)
				write.Version, write.ValueHash = 1, protocol.HashBytes(value)
				identity.SignWrite(&write, signer)
				writes[offset] = protocol.WriteWithValue{Write: write, Value: value}
			})
			result, err := store.Sequence(directory.Batch{Writes: writes}, directory.Commit{})
			c.requireNoError(err)
			c.requireNoError(result.Results[0].Refusal)
		}
	}
	keys := make([]*protocol.PrivateKey, publisherCount)
	appendWrites(publisherCount, func(number int) (protocol.Write, []byte, *protocol.PrivateKey) {
		keys[number] = protocoltest.NewKey(strconv.Itoa(number))
		publicKey := keys[number].Public()
		return protocol.Write{Key: fmt.Sprintf("%sp%d", protocol.RegistrationPrefix, number)}, publicKey[:], ownerKey
	})
	appendWrites(writeCount, func(number int) (protocol.Write, []byte, *protocol.PrivateKey) {
		publisher := number % publisherCount
		return protocol.Write{Key: fmt.Sprintf("p%d/key-%d", publisher, number), RegistrationVersion: 1}, []byte("value"), keys[publisher]
	})
	return &backlog{store: store, checkpoint: identity.SignCheckpoint(store.GetStatus().Head, protocoltest.NewKey("server"))}
}

func TestBacklogIsReplayedThroughAFailedAndAStalledFetch(t *testing.T) {
	c := newCluster(t)
	source := c.buildBacklog(10, 4*protocol.MaxPageItems)
	var requestCount atomic.Int64
	source.beforeAnswer = func(ctx context.Context) error {
		switch requestCount.Add(1) {
		case 3:
			return protocol.Errorf(protocol.CodeUnavailable, "injected failure")
		case 5:
			<-ctx.Done()
		}
		return nil
	}
	c.server.backlog.Store(source)
	c.runAggregators(0)
	c.waitUntil("the aggregator", func() bool { return c.getPath(0, StatusPath) != "" })
	c.waitUntil("the replay", func() bool { return c.getStatus(0).Replayed == source.checkpoint.TreeHead })
}

// BenchmarkReplay has one aggregator catch up with writes of 20,000 publishers, from a server that takes 40 ms
// for a page, with and without 16,384 attestations in flight. Run it with -benchtime 1000000x.
func BenchmarkReplay(b *testing.B) {
	b.Run("idle", func(b *testing.B) { benchmarkReplay(b, 0) })
	b.Run("intake", func(b *testing.B) { benchmarkReplay(b, 16384) })
}

func benchmarkReplay(b *testing.B, senderCount int) {
	c := newCluster(b)
	source := c.buildBacklog(20_000, b.N)
	source.beforeAnswer = func(context.Context) error {
		time.Sleep(40 * time.Millisecond)
		return nil
	}
	c.startAggregators(0, 1, 2)
	c.stops[1]()
	c.stops[2]()
	requests := c.encodeAttestations(senderCount, []protocol.Checkpoint{source.checkpoint})
	var acknowledgedCount atomic.Int64
	b.ResetTimer()
	c.server.backlog.Store(source)
	stopSenders := testutil.RunInBackground(c.ctx, b, func(ctx context.Context) error {
		runConcurrently(senderCount, senderCount, func(index int) {
			for ctx.Err() == nil {
				if _, err := c.clients[0].Call(ctx, protocol.RouteAttest, requests[index]); err == nil {
					acknowledgedCount.Add(1)
				}
			}
		})
		return nil
	})
	c.waitUntil("the replay", func() bool { return c.getStatus(0).Replayed == source.checkpoint.TreeHead })
	b.StopTimer()
	b.ReportMetric(float64(source.checkpoint.Size)/b.Elapsed().Seconds(), "entries/s")
	b.ReportMetric(float64(acknowledgedCount.Load())/b.Elapsed().Seconds(), "attestations/s")
	stopSenders()
}
