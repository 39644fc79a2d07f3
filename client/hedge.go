package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// hedgeDelay is how long a node may be silent before another is tried too.
	hedgeDelay = 200 * time.Millisecond
	// maxBusyWait bounds the wait for a node that is slow but answers other calls.
	// Hedging such calls at once would multiply the load of an overloaded cluster.
	maxBusyWait = 1500 * time.Millisecond
	minBackoff  = 25 * time.Millisecond
	maxBackoff  = time.Second
)

var errNoNodeLeft = errors.New("no node is left to try")

// hedgedCall tries nodes in order until enough of them succeed. Each failure,
// and each delay without a result, starts one more node. A node that fails is
// retried with backoff unless it refuses. No call is canceled before the end.
type hedgedCall[T any] struct {
	nodes []*node
	// neededCount is the number of successes needed, and of nodes started at once.
	neededCount int
	delay       time.Duration
	// waitsForBusy postpones hedging, up to maxBusyWait, while the nodes answer other calls.
	waitsForBusy bool
	// replacesSlowNodes marks and hedges the nodes that take three times as long as most of those needed, and at least
	// two delays more. A lower threshold marks healthy aggregators during a boundary (journal/aggregator-overload.md).
	replacesSlowNodes bool
	// hedgesToAll starts all remaining nodes instead of one more.
	hedgesToAll bool
	attempt     func(context.Context, *node) (T, error)
	// isFatal, if set, selects the errors that end the whole call.
	isFatal func(error) bool
	// isComplete, if set, can ask for more than neededCount results.
	isComplete func([]T) bool
}

type attemptOutcome[T any] struct {
	node  *node
	value T
	err   error
}

// run returns the results so far even when it fails.
func (h hedgedCall[T]) run(ctx context.Context) (results []T, lastErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, unstarted, startedAt := make(chan attemptOutcome[T]), h.nodes, time.Now()
	var running []*node
	startOne := func() {
		if len(unstarted) > 0 {
			go h.repeatAttempt(ctx, unstarted[0], outcomes)
			running, unstarted = append(running, unstarted[0]), unstarted[1:]
		}
	}
	startNext := func() {
		for startOne(); h.hedgesToAll && len(unstarted) > 0; {
			startOne()
		}
	}
	for range h.neededCount {
		startOne()
	}
	ticker := time.NewTicker(h.delay)
	defer ticker.Stop()
	var slowTimeout <-chan time.Time
	for len(running) > 0 && len(results)+len(running)+len(unstarted) >= h.neededCount {
		select {
		case <-ctx.Done():
			return results, newUnavailableError(ctx, lastErr)
		case <-ticker.C:
			if !h.waitsForBusy || time.Since(startedAt) > maxBusyWait || h.suspendSilentNodes(running) {
				startNext()
			}
		case <-slowTimeout:
			for range markSlowNodes(h.nodes[:h.neededCount], running) {
				startNext()
			}
		case outcome := <-outcomes:
			if outcome.err == nil || isRefusal(outcome.err) {
				running = slices.DeleteFunc(running, func(n *node) bool { return n == outcome.node })
			}
			if outcome.err == nil {
				if results = append(results, outcome.value); len(results) < h.neededCount {
					slowTimeout = cmp.Or(slowTimeout, h.startSlowTimeout(len(results), time.Since(startedAt)))
					continue
				}
				if h.isComplete == nil || h.isComplete(results) {
					return results, nil
				}
			} else if ctx.Err() == nil {
				if lastErr = outcome.err; h.isFatal != nil && h.isFatal(lastErr) {
					return results, lastErr
				}
				// One spare node is enough. Offering the request to all would multiply the overload by their number.
				if protocol.HasCode(lastErr, protocol.CodeOverloaded) && len(running) > h.neededCount {
					continue
				}
			}
			startNext()
		}
	}
	return results, cmp.Or(lastErr, errNoNodeLeft)
}

// startSlowTimeout returns nil unless resultCount results, after elapsed, are most of those needed.
func (h hedgedCall[T]) startSlowTimeout(resultCount int, elapsed time.Duration) <-chan time.Time {
	if !h.replacesSlowNodes || resultCount <= h.neededCount/2 {
		return nil
	}
	return time.After(max(2*elapsed, 2*h.delay))
}

// markSlowNodes marks and counts those of firstNodes that are still running. A spare may have only just started.
func markSlowNodes(firstNodes, running []*node) (slowCount int) {
	for _, target := range firstNodes {
		if slices.Contains(running, target) {
			target.markSlow()
			slowCount++
		}
	}
	return slowCount
}

// getFirst runs a call that needs one result.
func (h hedgedCall[T]) getFirst(ctx context.Context) (zero T, err error) {
	h.neededCount = 1
	results, err := h.run(ctx)
	if err != nil {
		return zero, err
	}
	return results[0], nil
}

// suspendSilentNodes reports whether any of nodes has answered nothing for the delay.
func (h hedgedCall[T]) suspendSilentNodes(nodes []*node) (found bool) {
	for _, target := range nodes {
		if target.getSilence() >= h.delay {
			target.suspend()
			found = true
		}
	}
	return found
}

func (h hedgedCall[T]) repeatAttempt(ctx context.Context, target *node, outcomes chan<- attemptOutcome[T]) {
	for startedAt := time.Now(); ; {
		value, err := h.attempt(ctx, target)
		select {
		case outcomes <- attemptOutcome[T]{target, value, err}:
		case <-ctx.Done():
			return
		}
		backoff := time.Since(startedAt)
		if !protocol.HasCode(err, protocol.CodeOverloaded) {
			backoff /= 6 // An outage may end at any time, whereas retries prolong an overload.
		}
		backoff = min(max(backoff, minBackoff), maxBackoff)
		if err == nil || isRefusal(err) || wait.Sleep(ctx, backoff+rand.N(backoff)) != nil {
			return
		}
	}
}

func newUnavailableError(ctx context.Context, lastErr error) error {
	if lastErr == nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	return fmt.Errorf("%w: %w; last error: %s", ErrUnavailable, ctx.Err(), lastErr.Error())
}
