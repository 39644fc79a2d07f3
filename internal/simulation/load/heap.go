package load

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
)

const (
	// minTunedRate is the operations per second of one process from which its heap is tuned.
	minTunedRate = 20_000
	// garbageRatio is the garbage allowed per byte of live heap. A collection
	// scans every simulated client and delays the operations in flight, which no
	// real client would see (journal/woodvale-tuning.md).
	garbageRatio = 4
	pageBytes    = 4096
)

// tuneHeap makes collections rare, and takes the page faults of the larger heap
// before the load starts. It does nothing for a light load, or if GOGC is set.
func (g *Generator) tuneHeap() {
	perSecond := (g.scenario.Readers.ReadsPerSecond + g.scenario.Publishers.WritesPerSecond) / float64(g.config.Shard.Count)
	if perSecond < minTunedRate || os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(100 * garbageRatio)
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	touchHeap(int(stats.HeapAlloc) * (garbageRatio + 1))
	runtime.GC()
}

// touchHeap makes byteCount bytes of the heap resident, and leaves them to the next collection.
func touchHeap(byteCount int) {
	memory := make([]byte, byteCount)
	adviseHugePages(memory)
	var writers sync.WaitGroup
	for part := range slices.Chunk(memory, byteCount/runtime.GOMAXPROCS(0)) {
		writers.Go(func() {
			for offset := 0; offset < len(part); offset += pageBytes {
				part[offset] = 1
			}
		})
	}
	writers.Wait()
}
