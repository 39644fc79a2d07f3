// Package hugepage puts a part of the Go heap on transparent huge pages.
package hugepage

import "runtime"

const chunkBytes = 32 << 20

// AdviseHeap makes the next byteCount bytes by which the heap grows use huge pages.
func AdviseHeap(byteCount int) {
	AllocateChunks(byteCount)
	runtime.GC()
}

// AllocateChunks returns byteCount bytes of the heap on huge pages. The runtime clears an allocation of which any
// part was in use before, so a single one would be resident on small pages before the advice could apply.
func AllocateChunks(byteCount int) (chunks [][]byte) {
	for range byteCount / chunkBytes {
		chunk := make([]byte, chunkBytes)
		adviseHugePages(chunk)
		chunks = append(chunks, chunk)
	}
	return chunks
}
