package routing

import (
	"context"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/net/transport"
)

// maxSmallTransferBytes fits TCP's initial window, so such an exchange takes one round trip.
const maxSmallTransferBytes = 14 << 10

// Call tries nodes in order until enough of them succeed. It replaces each attempt that fails
// or is late, cancels none before the end, and retries a node with backoff unless it refused.
type Call[T any] struct {
	Nodes     []*Node
	RoundTrip *RoundTrip
	// HedgeDelay, if set, replaces RoundTrip for nodes that are nearby: an attempt is late after it, and its node is marked slow.
	HedgeDelay time.Duration
	// MaxHedgeDelay, if set, is the age at which any attempt is late. A call with a fixed timeout needs it, because the provider can inflate RoundTrip.
	MaxHedgeDelay time.Duration
	// NeededCount is the number of successes needed, and of nodes started at once (default 1).
	NeededCount int
	// Hold is how long a healthy node may hold the request, as in a long poll.
	Hold time.Duration
	// HedgesToAll starts all remaining nodes instead of one more, even if the first answers other calls or keeps sending bytes.
	HedgesToAll bool
	// WitnessCount, if set, bounds the nodes that are tried in the first maxBusyWait while none has answered, and those that send a large response at once.
	// So many include an honest one, and each further one would add to an overload.
	WitnessCount int
	// IsSameParty, if set, selects nodes that may all be faulty together. None of them gets a copy of a response that another is sending.
	IsSameParty func(*Node) bool
	// ReplacesSlowNodes marks and hedges the nodes that take three times as long as most of those needed, and at least
	// two hedge delays more. A lower threshold marks healthy aggregators during a boundary (journal/aggregator-overload.md).
	ReplacesSlowNodes bool
	Attempt           func(context.Context, *Node) (T, error)
	// IsFatal, if set, selects the errors that end the whole call.
	IsFatal func(error) bool
	// IsComplete, if set, can ask for more than NeededCount results.
	IsComplete func([]T) bool
	// IsSufficient, if set, sees each result and can end the call with fewer than NeededCount. The call then lasts while any node is left.
	IsSufficient func(T) bool

	// replicas is set for a call of a Balancer, which has started the attempt at Nodes[0]. finishFirst completes that attempt.
	replicas    *replicaCall
	finishFirst func(context.Context, *Node) (T, error)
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
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &runningCall[T]{Call: c, outcomes: make(chan outcome[T])}
	r.timeout, _ = ctx.Value(timeoutContextKey{}).(*timeoutContext)
	r.schedule = schedule{
		replicas: c.replicas, roundTrip: c.RoundTrip, neededCount: max(c.NeededCount, 1), hold: c.Hold, hedgesToAll: c.HedgesToAll, witnessCount: c.WitnessCount, replacesSlowNodes: c.ReplacesSlowNodes,
		fixedHedgeDelay: c.HedgeDelay, maxHedgeDelay: c.MaxHedgeDelay, canEndEarly: c.IsSufficient != nil, startedAt: ReadUptime(), slowAt: never,
		isSameParty: c.IsSameParty,
	}
	for _, node := range c.Nodes {
		r.schedule.targets = append(r.schedule.targets, &target{node: node})
	}
	if c.replicas != nil {
		first := &c.replicas.first
		r.schedule.targets[0], r.schedule.startedAt, r.schedule.minHedgeDelay = first, first.sentAt, c.replicas.computeMinHedgeDelay()
		go r.performAttempt(ctx, first, c.finishFirst)
	}
	results, err := r.runAttempts(ctx)
	if err == nil && c.replicas != nil {
		cancel(transport.ErrSuperseded)
	}
	return results, err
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
	// maxByteCount is the largest transfer of one attempt, or of the latest at every node. Repeating one does not postpone the timeout.
	maxByteCount int
}

type outcome[T any] struct {
	target *target
	value  T
	err    error
}

// runAttempts is the hedging and retry loop.
func (r *runningCall[T]) runAttempts(ctx context.Context) ([]T, error) {
	timer, failoverAt := time.NewTimer(never), never
	defer timer.Stop()
	for ctx.Err() == nil {
		r.mutex.Lock()
		now := ReadUptime()
		next, isSent := r.schedule.planNext(now), r.schedule.countBytes() > 0
		r.mutex.Unlock()
		if next.err != nil {
			return r.results, next.err
		}
		var nextRetryTime <-chan struct{}
		if r.replicas != nil && !isSent {
			if nextRetryTime, next.err = r.replicas.class.limiter.checkUnsentCall(r.replicas.startedAt, now); next.err != nil {
				return r.results, next.err
			}
		}
		if next.target != nil || r.schedule.targets[0].isLate {
			failoverAt = min(failoverAt, now)
		}
		hedgeSlots := r.replicas.getRequiredHedgeSlots(next)
		if next.target != nil && hedgeSlots == nil {
			if err := r.startAttempt(ctx, next); err != nil {
				return r.results, err
			}
			continue
		}
		outageAt := r.replicas.getOutageTime(failoverAt)
		if now >= outageAt {
			r.replicas.reportOutage()
			r.mutex.Lock()
			r.schedule.addSecondAttempts(len(r.replicas.Body), now)
			r.mutex.Unlock()
			continue
		}
		timer.Reset(min(next.wakeAt, outageAt) - now)
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-nextRetryTime:
		case <-r.replicas.getReplacedChannel():
			return r.results, r.replicas.balancer.options.CheckConfiguration()
		case <-r.replicas.getClosedChannel():
			return r.results, clienterror.ErrClosed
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
	dialAt := r.replicas.getDialTime(next.target, ReadUptime(), next.isHedge, true)
	if r.mutex.Unlock(); dialAt > 0 { // Another call has just spent the budget.
		return nil
	}
	if next.target.isSecondAttempt {
		next.target.node.ReplaceIfSilent(outageDelay)
	}
	r.mutex.Lock()
	next.target.start(ReadUptime())
	r.mutex.Unlock()
	go r.performAttempt(ctx, next.target, r.Attempt)
	return nil
}

func (r *runningCall[T]) performAttempt(ctx context.Context, attempted *target, attempt func(context.Context, *Node) (T, error)) {
	value, err := attempt(transport.WithProgress(ctx, func(byteCount int) { r.recordProgress(attempted, byteCount) }), attempted.node)
	select {
	case r.outcomes <- outcome[T]{attempted, value, err}:
	case <-ctx.Done():
	}
}

func (r *runningCall[T]) recordProgress(attempted *target, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := ReadUptime()
	if r.replicas != nil && attempted.isLate && attempted.byteCount == 0 {
		r.replicas.balancer.recordLateHandshake(attempted.node, now)
	}
	attempted.recordProgress(byteCount, now)
	countedBytes := attempted.byteCount
	// Hedged attempts share the client's link, so each may be too slow although the link is not.
	if totalBytes := r.schedule.countBytes(); time.Duration(totalBytes)*maxTimePerByte >= now-r.schedule.startedAt {
		countedBytes = totalBytes
	}
	if addedBytes := countedBytes - max(r.maxByteCount, maxSmallTransferBytes); addedBytes > 0 && r.timeout != nil && !r.replicas.isOversized(attempted.byteCount) &&
		r.schedule.successCount < r.schedule.neededCount {
		r.maxByteCount = countedBytes
		r.timeout.recordProgress(addedBytes, attempted.byteCount)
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
		r.replicas.recordFailure(finished.err)
		return false, nil
	}
	if isSmall && r.HedgeDelay == 0 {
		r.addSample(sample)
	}
	if r.timeout != nil && r.IsComplete != nil && len(r.results)+1 == r.schedule.neededCount { // Every further node may be faulty.
		r.timeout.revokeDrainTime()
	}
	if r.results = append(r.results, finished.value); r.IsSufficient != nil && r.IsSufficient(finished.value) {
		return true, nil
	}
	return len(r.results) >= r.schedule.neededCount && (r.IsComplete == nil || r.IsComplete(r.results)), nil
}

func (r *runningCall[T]) addSample(sample time.Duration) {
	// Other nodes' answers include syncs and queues, so they serve only as a first sample.
	if _, isMeasured := r.RoundTrip.Get(); r.replicas != nil {
		r.replicas.latency = sample
		r.replicas.class.latency.AddSample(sample)
	} else if !isMeasured && r.Hold == 0 {
		r.RoundTrip.AddSample(sample)
	}
}
