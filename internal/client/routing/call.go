package routing

import (
	"context"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/transport"
)

// maxSmallTransferBytes fits TCP's initial window, so such an exchange takes one round trip.
const maxSmallTransferBytes = 14 << 10

// Call tries nodes in order until enough of them succeed. It replaces each attempt that fails
// or is late, cancels none before the end, and retries a node with backoff unless it refused.
type Call[T any] struct {
	Nodes     []*Node
	RoundTrip *RoundTrip
	// NeededCount is the number of successes needed, and of nodes started at once (default 1).
	NeededCount int
	// Hold is how long a healthy node may hold the request, as in a long poll.
	Hold time.Duration
	// HedgesToAll starts all remaining nodes instead of one more, even if the first answers other calls.
	HedgesToAll bool
	// ReplacesSlowNodes marks and hedges the nodes that take three times as long as most of those needed, and at least
	// two hedge delays more. A lower threshold marks healthy aggregators during a boundary (journal/aggregator-overload.md).
	ReplacesSlowNodes bool
	Attempt           func(context.Context, *Node) (T, error)
	// IsFatal, if set, selects the errors that end the whole call.
	IsFatal func(error) bool
	// IsComplete, if set, can ask for more than NeededCount results.
	IsComplete func([]T) bool

	// replicas is set for a call of a Balancer, whose Nodes has only the first replica.
	replicas *replicaCall
}

// GetFirst runs a call that needs one result.
func (c Call[T]) GetFirst(ctx context.Context) (zero T, err error) {
	results, err := c.Run(ctx)
	if err != nil {
		return zero, err
	}
	return results[0], nil
}

// Run returns the results so far even when it fails.
func (c Call[T]) Run(ctx context.Context) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &runningCall[T]{Call: c}
	r.timeout, _ = ctx.Value(timeoutContextKey{}).(*timeoutContext)
	r.schedule = schedule{
		roundTrip: c.RoundTrip, neededCount: max(c.NeededCount, 1), hold: c.Hold, hedgesToAll: c.HedgesToAll, replacesSlowNodes: c.ReplacesSlowNodes,
		startedAt: ReadUptime(), slowAt: never,
	}
	r.schedule.addNodes(c.Nodes)
	if c.replicas == nil {
		return r.runAttempts(ctx, nil)
	}
	return r.runFirstAttemptInline(ctx, cancel)
}

// runningCall performs the attempts that its schedule selects.
type runningCall[T any] struct {
	Call[T]
	timeout  *timeoutContext
	results  []T
	outcomes chan outcome[T]

	// mutex guards the fields below, which the attempts' progress reports change.
	mutex    sync.Mutex
	schedule schedule
	// maxByteCount is the largest transfer of any attempt. Repeating one does not postpone the timeout.
	maxByteCount int
}

type outcome[T any] struct {
	target *target
	value  T
	err    error
}

// runFirstAttemptInline saves the usual read or write a goroutine. If that attempt is late, a timer's goroutine runs the others.
func (r *runningCall[T]) runFirstAttemptInline(ctx context.Context, cancel context.CancelFunc) (results []T, err error) {
	r.schedule.minHedgeDelay, r.outcomes = r.replicas.minHedgeDelay, make(chan outcome[T])
	first := r.schedule.targets[0]
	first.start(r.schedule.startedAt)
	var hedging sync.WaitGroup
	hedging.Add(1)
	timer := time.AfterFunc(minHedgeMargin, func() {
		defer hedging.Done()
		defer cancel()
		results, err = r.runAttempts(ctx, nil)
	})
	firstOutcome := r.performAttempt(ctx, first)
	if timer.Stop() {
		return r.runAttempts(ctx, &firstOutcome)
	}
	r.sendOutcome(ctx, firstOutcome)
	hedging.Wait()
	return results, err
}

// runAttempts is the hedging and retry loop. finished, if not nil, is an outcome that it starts with.
func (r *runningCall[T]) runAttempts(ctx context.Context, finished *outcome[T]) ([]T, error) {
	if finished != nil {
		if isDone, err := r.recordOutcome(ctx, *finished); isDone {
			return r.results, err
		}
	}
	if r.replicas == nil {
		r.outcomes = make(chan outcome[T])
	} else {
		r.schedule.addNodes(r.replicas.listAlternatives())
	}
	timer, failoverAt := time.NewTimer(never), never
	defer timer.Stop()
	for ctx.Err() == nil {
		r.mutex.Lock()
		now := ReadUptime()
		next := r.schedule.planNext(now)
		r.mutex.Unlock()
		if next.err != nil {
			return r.results, next.err
		}
		if next.target != nil {
			failoverAt = min(failoverAt, now)
		}
		hedgeSlots := r.replicas.getRequiredHedgeSlots(next)
		if next.target != nil && hedgeSlots == nil {
			if err := r.startAttempt(ctx, next); err != nil {
				return r.results, err
			}
			continue
		}
		timer.Reset(min(next.wakeAt, r.replicas.watchOutage(failoverAt, now)) - now)
		select {
		case <-ctx.Done():
		case <-timer.C:
		case hedgeSlots <- struct{}{}:
			r.replicas.hasHedgeSlot = true
		case finished := <-r.outcomes:
			if isDone, err := r.recordOutcome(ctx, finished); isDone {
				return r.results, err
			}
		}
	}
	return r.results, NewUnavailableError(ctx, r.schedule.lastErr)
}

func (r *runningCall[T]) startAttempt(ctx context.Context, next plan) error {
	if r.replicas != nil && !next.isHedge {
		if err := r.replicas.admitRetry(ctx, r.schedule.lastErr); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	next.target.start(ReadUptime())
	r.mutex.Unlock()
	go func() { r.sendOutcome(ctx, r.performAttempt(ctx, next.target)) }()
	return nil
}

func (r *runningCall[T]) performAttempt(ctx context.Context, attempted *target) outcome[T] {
	value, err := r.Attempt(transport.WithProgress(ctx, func(byteCount int) { r.noteProgress(attempted, byteCount) }), attempted.node)
	return outcome[T]{attempted, value, err}
}

func (r *runningCall[T]) sendOutcome(ctx context.Context, finished outcome[T]) {
	select {
	case r.outcomes <- finished:
	case <-ctx.Done():
	}
}

func (r *runningCall[T]) noteProgress(attempted *target, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	attempted.noteProgress(byteCount, ReadUptime())
	if addedBytes := attempted.byteCount - max(r.maxByteCount, maxSmallTransferBytes); addedBytes > 0 && r.timeout != nil {
		r.maxByteCount = attempted.byteCount
		r.timeout.noteProgress(addedBytes, attempted.byteCount)
	}
}

func (r *runningCall[T]) recordOutcome(ctx context.Context, finished outcome[T]) (isDone bool, err error) {
	switch {
	case finished.err != nil && ctx.Err() != nil:
		return true, NewUnavailableError(ctx, r.schedule.lastErr)
	case finished.err != nil && r.IsFatal != nil && r.IsFatal(finished.err):
		return true, finished.err
	}
	r.mutex.Lock()
	now := ReadUptime()
	r.schedule.recordOutcome(finished.target, finished.err, now)
	sample, isSmall := now-finished.target.sentAt, finished.target.byteCount <= maxSmallTransferBytes
	r.mutex.Unlock()
	if finished.err != nil {
		return false, nil
	}
	// Other nodes' answers include syncs and queues, so they serve only as a first sample.
	if _, isMeasured := r.RoundTrip.Get(); isSmall && r.replicas != nil {
		r.replicas.latency.AddSample(sample)
	} else if isSmall && !isMeasured && r.Hold == 0 {
		r.RoundTrip.AddSample(sample)
	}
	r.results = append(r.results, finished.value)
	return len(r.results) >= r.schedule.neededCount && (r.IsComplete == nil || r.IsComplete(r.results)), nil
}
