//go:build race

package main

// The race detector writes two bytes of shadow memory per allocated byte, even an untouched one,
// so the sizes in node_heap.go would take 2 GB per node (journal/bug-race-tests-exhaust-memory.md).
const (
	minHeapGrowthBytes = 32 << 20
	hugePageHeapBytes  = 0
)
