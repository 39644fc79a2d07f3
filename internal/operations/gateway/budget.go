package gateway

import (
	"cmp"
	"math"
	"runtime/debug"

	"github.com/tallyrod/tallyrod/internal/platform/memory"
	"github.com/tallyrod/tallyrod/protocol"
)

// responseCopyCount is the number of copies of a value while its response is received and decoded.
const responseCopyCount = 2

// memoryBudget divides the process's memory among the holders of values.
type memoryBudget struct {
	idleBytes, activeBytes int
	largeResponseCount     int64
}

// getMemoryLimit returns the lower of GOMEMLIMIT and the limit of the cgroup or machine.
func getMemoryLimit() int64 {
	return min(debug.SetMemoryLimit(-1), cmp.Or(int64(memory.GetLimit()), math.MaxInt64))
}

// newMemoryBudget leaves over a quarter of limitBytes to connections and garbage. The largest value always fits.
func newMemoryBudget(limitBytes int64) memoryBudget {
	return memoryBudget{
		idleBytes:          int(min(maxIdleBytes, limitBytes/8)),
		activeBytes:        int(min(maxActiveBytes, max(protocol.MaxValueBytes, limitBytes/4))),
		largeResponseCount: min(maxConcurrentReads, max(1, limitBytes/4/(responseCopyCount*protocol.MaxValueBytes))),
	}
}
