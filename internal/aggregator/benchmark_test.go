package aggregator

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// BenchmarkIntake sends distinct clients' attestations to one aggregator over loopback streams,
// 16,384 at a time. Their views are in its log, or beyond it. Run it with -benchtime 100000x.
func BenchmarkIntake(b *testing.B) {
	b.Run("matched", func(b *testing.B) { benchmarkIntake(b, protocol.RouteAttest, modeServing) })
	b.Run("unknown", func(b *testing.B) { benchmarkIntake(b, protocol.RouteAttest, modePaused) })
}

// BenchmarkViewQuery is BenchmarkIntake with view queries, 4,096 at a time.
func BenchmarkViewQuery(b *testing.B) {
	b.Run("matched", func(b *testing.B) { benchmarkIntake(b, protocol.RouteView, modeServing) })
	b.Run("unknown", func(b *testing.B) { benchmarkIntake(b, protocol.RouteView, modePaused) })
}

func benchmarkIntake(b *testing.B, route string, mode replicaMode) {
	c := newCluster(b)
	c.startAggregators(0, 1, 2)
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(mode))
	}
	var views []protocol.Checkpoint
	for range 1000 {
		views = append(views, c.server.editLog(func(*protocoltest.Log) {}))
	}
	c.waitUntil("the replay", func() bool { return mode == modePaused || c.getStatus(0).Replayed.Size >= views[len(views)-1].Size })
	var requests [][]byte
	callCount := maxQueuedViewQueries / 2
	if route == protocol.RouteAttest {
		requests, callCount = c.encodeAttestations(b.N, views), 16384
	} else {
		for _, view := range views {
			requests = append(requests, wire.Encode(&protocol.ViewQuery{Log: c.server.log.ID, View: view}))
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	runConcurrently(callCount, b.N, func(index int) {
		if _, err := c.clients[0].Call(c.ctx, route, requests[index%len(requests)]); err != nil {
			b.Error(err)
		}
	})
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
}

// encodeAttestations returns the attestations of count clients, each with one of views.
func (c *cluster) encodeAttestations(count int, views []protocol.Checkpoint) [][]byte {
	requests := make([][]byte, count)
	runConcurrently(runtime.GOMAXPROCS(0), count, func(index int) {
		attestation := &protocol.Attestation{Log: c.server.log.ID, Views: views[index%len(views):][:1]}
		attestation.Sign(protocoltest.NewKey(fmt.Sprint("client", index)))
		requests[index] = wire.Encode(attestation)
	})
	return requests
}

func runConcurrently(workerCount, taskCount int, run func(index int)) {
	var workers sync.WaitGroup
	var nextIndex atomic.Int64
	for range workerCount {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
				run(index)
			}
		})
	}
	workers.Wait()
}
