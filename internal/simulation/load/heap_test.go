package load

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

func TestHeapGoalStaysNearAGrownLiveHeapDuringABoundary(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	g := &Generator{scenario: &scenario.Scenario{Readers: scenario.Readers{ReadsPerSecond: 2 * minHeavyRate}}, trafficShard: Shard{Count: 2}, hasTraffic: true}
	running := &traffic{Generator: g}
	running.isAtBoundary.Store(true)
	g.prepareHeap(t.Context())

	// The pages are never touched. They stand for the calls of an outage.
	grown := make([]byte, 4*g.heapBudget)
	defer runtime.KeepAlive(grown)
	runtime.GC()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var collector sync.WaitGroup
	defer collector.Wait()
	defer cancel()
	collector.Go(func() { running.collectGarbage(ctx) })
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	if wait.Until(ctx, heapCheckInterval, func() (bool, error) {
		metrics.Read(samples)
		return samples[0].Value.Uint64() <= 3*samples[1].Value.Uint64(), nil
	}) != nil {
		t.Errorf("the heap's goal is %d bytes; expected at most 3 times the %d live bytes", samples[0].Value.Uint64(), samples[1].Value.Uint64())
	}
}
