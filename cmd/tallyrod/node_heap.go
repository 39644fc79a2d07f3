//go:build !race

package main

// minHeapGrowthBytes are allocated at least between two garbage collections. The runtime has no such setting, but it counts
// an untouched allocation as live. A busy edge otherwise collects 7 times a second (journal/write-pipeline.md).
const minHeapGrowthBytes = 256 << 20

// hugePageHeapBytes exceeds the heap of a busy node, in which each request accesses another connection's state (journal/edge-cpu.md).
const hugePageHeapBytes = 768 << 20
