package trie

import (
	"sync"

	"github.com/tallyrod/tallyrod/internal/store/offheap"
)

const (
	chunkBits   = 18 // A chunk of the smallest element, 8 bytes, is one huge page.
	chunkLength = 1 << chunkBits
	blockLength = 512
	maxElements = 1 << 31
)

// arena is an array that grows by chunks, so elements never move.
type arena[T any] struct {
	chunks [maxElements / chunkLength]*[chunkLength]T
}

func (a *arena[T]) get(index uint32) *T {
	return &a.chunks[index%maxElements>>chunkBits][index%chunkLength]
}

// grow makes index addressable.
func (a *arena[T]) grow(index uint32) {
	if chunk := &a.chunks[index>>chunkBits]; *chunk == nil {
		*chunk = (*[chunkLength]T)(offheap.Allocate[T](chunkLength))
	}
}

func (a *arena[T]) free() {
	for index, chunk := range &a.chunks {
		if chunk != nil {
			offheap.Free(chunk[:])
			a.chunks[index] = nil
		}
	}
}

// allocator gives out arena indexes in blocks, so that shards rarely contend.
type allocator struct {
	mutex      sync.Mutex
	blockCount uint32
}

// allocate returns the index at *cursor and advances it, first moving it to a new block if necessary.
// Block 0 is unused, so that index 0 can mean "empty".
func (a *allocator) allocate(cursor *uint32, grow func(index uint32)) uint32 {
	if *cursor%blockLength == 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.blockCount++; a.blockCount >= maxElements/blockLength-1 {
			panic("state trie exceeds 2^31 nodes")
		}
		*cursor = a.blockCount * blockLength
		grow(*cursor)
	}
	*cursor++
	return *cursor - 1
}
