package transport

import (
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

const maxRecycledBytes = 4 << 20

// A caller may retain its response, so a small one never gets a large buffer.
var smallBodies, largeBodies sync.Pool

func getBodyPool(size int) *sync.Pool {
	if size <= framing.SmallMessageBytes {
		return &smallBodies
	}
	return &largeBodies
}

// RecycleResponse lets a later call reuse the memory of response, which the caller must not use again.
func RecycleResponse(response []byte) {
	if cap(response) > 0 && cap(response) <= maxRecycledBytes {
		getBodyPool(cap(response)).Put(&response)
	}
}

// allocateBody returns size bytes of any content, and never nil.
func allocateBody(size int) []byte {
	if body, found := getBodyPool(size).Get().(*[]byte); found && cap(*body) >= size {
		return (*body)[:size]
	}
	return slices.Grow([]byte{}, size)[:size]
}
