package ledger

import (
	"cmp"
	"context"
	"runtime"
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
	// Each queue may use the core for queueTimeShare per second, after a burst of queueTimeBurst.
	queueTimeShare = 150 * time.Millisecond
	queueTimeBurst = 500 * time.Millisecond
)

var errQueueFull = protocol.Errorf(protocol.CodeOverloaded, "the validator has %d waiting calls", maxQueuedCalls)

// timeShare admits one public call at a time to the core, within a share of its time. So consensus
// waits for at most one call of each share, and a flood of one share does not delay another.
type timeShare struct {
	// turn holds a token while a call runs.
	turn chan struct{}
	// budget counts microseconds.
	budget *rate.Limiter
}

func newTimeShare() *timeShare {
	return &timeShare{make(chan struct{}, 1), rate.NewLimiter(rate.Limit(queueTimeShare.Microseconds()), int(queueTimeBurst.Microseconds()))}
}

// callQueue holds the calls of one registered node, or of all anonymous callers. The queues of a share are served round-robin.
type callQueue struct {
	share *timeShare
	// head holds a token while a call of this queue runs or waits for share.turn.
	head      chan struct{}
	callCount atomic.Int64
}

// callQueues reserve capacity for registered nodes, which the provider or a faulty aggregator cannot take from the others.
type callQueues struct {
	registered, anonymous *timeShare
	mutex                 sync.Mutex
	byNode                map[protocol.PublicKey]*callQueue
}

func newCallQueues() *callQueues {
	return &callQueues{registered: newTimeShare(), anonymous: newTimeShare(), byNode: map[protocol.PublicKey]*callQueue{}}
}

// selectQueue takes the key of a registered node, or the zero key for an anonymous caller.
func (q *callQueues) selectQueue(nodeKey protocol.PublicKey) *callQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.byNode[nodeKey]
	if queue == nil {
		if queue = (&callQueue{share: q.registered, head: make(chan struct{}, 1)}); nodeKey.IsZero() {
			queue.share = q.anonymous
		}
		q.byNode[nodeKey] = queue
	}
	return queue
}

func (q *callQueue) isFull() bool { return q.callCount.Load() >= maxQueuedCalls }

// runCall waits for the queue's turn. call returns the time that it has used.
func (q *callQueue) runCall(ctx context.Context, call func() time.Duration) error {
	defer q.callCount.Add(-1)
	if q.callCount.Add(1) > maxQueuedCalls {
		return errQueueFull
	}
	q.head <- struct{}{}
	defer func() { <-q.head }()
	q.share.turn <- struct{}{}
	defer func() { <-q.share.turn }()
	runtime.Gosched() // A goroutine inherits the time slice of the one that wakes it, so the waiting calls would keep a core from consensus.
	usedTime := min(call(), queueTimeBurst)
	if delay := q.share.budget.ReserveN(time.Now(), int(usedTime.Microseconds())).Delay(); delay > time.Millisecond {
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
