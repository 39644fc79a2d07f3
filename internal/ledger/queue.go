package ledger

import (
	"cmp"
	"context"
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
	// turn holds a token while a call runs.
	turn      chan struct{}
	callCount atomic.Int64
	// budget counts microseconds.
	budget *rate.Limiter
}

// callQueues reserve capacity for registered nodes.
type callQueues struct{ registered, anonymous callQueue }

func newCallQueues() *callQueues {
	queues := new(callQueues)
	for _, queue := range []*callQueue{&queues.registered, &queues.anonymous} {
		queue.turn = make(chan struct{}, 1)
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

// runCall waits for the queue's turn. call returns the time that it has used.
func (q *callQueue) runCall(ctx context.Context, call func() time.Duration) error {
	defer q.callCount.Add(-1)
	if q.callCount.Add(1) > maxQueuedCalls {
		return errQueueFull
	}
	q.turn <- struct{}{}
	defer func() { <-q.turn }()
	usedTime := min(call(), queueTimeBurst)
	if delay := q.budget.ReserveN(time.Now(), int(usedTime.Microseconds())).Delay(); delay > time.Millisecond {
		_ = wait.Sleep(ctx, delay) // the call is complete either way
	}
	return nil
}

// callCore runs use as one step of the core, through queue.
func callCore[T any](v *validator, queue *callQueue, use func(*consensus.Core) (T, error)) (result T, err error) {
	queueErr := queue.runCall(v.ctx, func() (usedTime time.Duration) {
		isRunning := v.runStep(func() {
			start := time.Now()
			result, err = use(v.core)
			usedTime = time.Since(start)
		})
		if !isRunning {
			err = protocol.Errorf(protocol.CodeUnavailable, "validator %d is stopping", v.index)
		}
		return usedTime
	})
	return result, cmp.Or(queueErr, err)
}
