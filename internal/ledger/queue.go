package ledger

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxQueuedCalls = 1024
	// Each queue may use the core for queueTimePerSecond, after a burst of queueTimeBurst.
	queueTimePerSecond = 150 * time.Millisecond
	queueTimeBurst     = 500 * time.Millisecond
)

var errQueueFull = protocol.Errorf(protocol.CodeOverloaded, "the validator has %d waiting calls", maxQueuedCalls)

// callQueue admits one public call at a time to the core, within a share of its time. So consensus
// waits for at most one call of each queue, and a flood of one queue does not delay another.
type callQueue struct {
	mutex     sync.Mutex
	callCount atomic.Int64
	// budget counts microseconds.
	budget *rate.Limiter
}

// callQueues reserve capacity for registered nodes.
type callQueues struct{ registered, anonymous callQueue }

func newCallQueues() *callQueues {
	queues := new(callQueues)
	for _, queue := range []*callQueue{&queues.registered, &queues.anonymous} {
		queue.budget = rate.NewLimiter(rate.Limit(queueTimePerSecond.Microseconds()), int(queueTimeBurst.Microseconds()))
	}
	return queues
}

func (q *callQueues) selectQueue(isRegistered bool) *callQueue {
	if isRegistered {
		return &q.registered
	}
	return &q.anonymous
}

func (q *callQueue) isFull() bool { return q.callCount.Load() >= maxQueuedCalls }

// callCore runs use as one step of the core, through queue.
func callCore[T any](v *validator, queue *callQueue, use func(*consensus.Core) (T, error)) (result T, err error) {
	defer queue.callCount.Add(-1)
	if queue.callCount.Add(1) > maxQueuedCalls {
		return result, errQueueFull
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	var elapsed time.Duration
	isRunning := v.runStep(func() {
		start := time.Now()
		result, err = use(v.core)
		elapsed = min(time.Since(start), queueTimeBurst)
	})
	if !isRunning {
		return result, protocol.Errorf(protocol.CodeUnavailable, "validator %d is stopping", v.index)
	}
	if delay := queue.budget.ReserveN(time.Now(), int(elapsed.Microseconds())).Delay(); delay > time.Millisecond {
		_ = wait.Sleep(v.ctx, delay) // the next step notices the end of v.ctx
	}
	return result, err
}
