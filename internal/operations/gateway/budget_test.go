package gateway

import (
	"runtime/debug"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestValuesFitInTheMemoryLimit(t *testing.T) {
	const limitBytes = 400 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	handler, _ := newTestHandler()
	cache, responseCount := handler.values, int(newMemoryBudget(getMemoryLimit()).largeResponseCount)
	total := cache.maxIdleBytes + cache.maxActiveBytes + cache.maxActiveBytes/reserveDivisor + responseCount*responseCopyCount*protocol.MaxValueBytes
	if total > limitBytes*3/4 || cache.maxActiveBytes < protocol.MaxValueBytes || responseCount == 0 {
		t.Errorf("values may take %d of %d bytes, with %d being sent and %d responses", total, limitBytes, cache.maxActiveBytes, responseCount)
	}
}
