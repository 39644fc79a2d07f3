package load

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/hugepage"
	"github.com/tallyrod/tallyrod/internal/platform/memory"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	// The heap is resident up to residentRatio times what was live before the load. A collection scans every
	// simulated client, which no real client would wait for, so it starts only one such unit below.
	// The difference is for the garbage of a boundary, during which no collection starts.
	residentRatio = 9
	// Independent clients have about ten times the live heap, in several processes.
	independentResidentRatio = 5
	// A collection delays reads for 200 ms, so the only load process of a run uses up to a quarter of the memory to make
	// them rare. It takes no more than the run's garbage, at garbageBytesPerOperation (journal/confirmation-cost.md).
	memoryDivisor            = 4
	garbageBytesPerOperation = 8 << 10
	drainGCPercent           = 300
	heapCheckInterval        = 100 * time.Millisecond
	pageBytes                = 4096
	// initialHeapBytes exceeds the heap during the preload of 300,000 clients and a million keys.
	initialHeapBytes = 3 << 30
)

// isHeapTuned is false for a light load, and if the user has set GOGC.
func (g *Generator) isHeapTuned() bool {
	return g.hasTraffic && (g.isHighRate() || g.hasManySessions()) && os.Getenv("GOGC") == ""
}

func (g *Generator) hasManySessions() bool {
	const minSessionCount = 2000
	return g.hasIndependentClients() && g.scenario.Readers.OnlineFraction*float64(g.trafficShard.countOwned(g.scenario.Readers.Count)) >= minSessionCount
}

// getResidentRatio returns the size of the resident heap in units of liveBytes.
func (g *Generator) getResidentRatio(liveBytes uint64) uint64 {
	if g.hasIndependentClients() {
		return independentResidentRatio
	}
	if g.trafficShard.Count > 1 {
		return residentRatio
	}
	garbageBytes := uint64(g.getOperationRate()*g.scenario.Duration.Seconds()) * garbageBytesPerOperation
	return max(residentRatio, min(memory.GetLimit()/memoryDivisor/liveBytes, 2+garbageBytes/liveBytes))
}

func measureHeap() (liveBytes, totalBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64()
}

// adviseInitialHeap puts the clients, the signature cache and the history's keys on huge
// pages, because each operation and each collection accesses them at random.
func (g *Generator) adviseInitialHeap() {
	if g.isHeapTuned() {
		hugepage.AdviseHeap(initialHeapBytes)
	}
}

// prepareHeap takes the page faults of the load's heap before the load starts.
func (g *Generator) prepareHeap(ctx context.Context) {
	if !g.isHeapTuned() {
		return
	}
	runtime.GC()
	liveBytes, _ := measureHeap()
	g.heapBudget = heapBudget((g.getResidentRatio(liveBytes) - 1) * liveBytes)
	debug.SetGCPercent(g.heapBudget.getGCPercent(liveBytes))
	chunks := hugepage.AllocateChunks(int(g.heapBudget))
	_ = runEach(ctx, len(chunks), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error { // fails only if ctx ends
		for offset := 0; offset < len(chunks[index]); offset += pageBytes {
			chunks[index][offset] = 1
		}
		return nil
	})
	runtime.GC()
}

// heapBudget is the heap size in bytes at which the generator starts a collection, while the live heap is under half of it.
type heapBudget uint64

// getThreshold returns the heap size at which the generator starts a collection. The history of a long run outgrows the budget.
func (b heapBudget) getThreshold(liveBytes uint64) uint64 { return max(uint64(b), 2*liveBytes) }

// getGCPercent puts the runtime's own goal one budget above the threshold. Near that goal, allocating goroutines must assist the
// collector, which delayed reads by 100 ms (journal/woodvale-tuning.md). Only that goal bounds the heap during a long boundary or a
// slow collection, so it must not be a fixed multiple of a live heap that grows.
func (b heapBudget) getGCPercent(liveBytes uint64) int {
	return int(100*(b.getThreshold(liveBytes)+uint64(b))/liveBytes) - 100
}

// collectGarbage starts the collections until ctx ends, and then leaves them to the runtime again.
func (t *traffic) collectGarbage(ctx context.Context) {
	if !t.isHeapTuned() {
		return
	}
	budget, percent, previousLiveBytes := t.heapBudget, drainGCPercent, uint64(0)
	for wait.Sleep(ctx, heapCheckInterval) == nil {
		liveBytes, totalBytes := measureHeap()
		if liveBytes != previousLiveBytes { // SetGCPercent stops the world.
			percent, previousLiveBytes = budget.getGCPercent(liveBytes), liveBytes
			debug.SetGCPercent(percent)
		}
		if totalBytes > budget.getThreshold(liveBytes) && !t.isAtBoundary.Load() {
			runtime.GC()
		}
	}
	debug.SetGCPercent(min(percent, drainGCPercent))
}
