package follow

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// selectionInterval is the resolution of a Selector's delays.
	selectionInterval = 25 * time.Millisecond
	// maxTimeoutDoublings lets requests that share a slow link finish in the end.
	maxTimeoutDoublings = 3
	// warningInterval limits the log messages about one source.
	warningInterval = 10 * time.Second
)

// ErrPruned ends a Transfer whose data the sources no longer have.
var ErrPruned = errors.New("the sources no longer retain the requested entries")

// Transfer copies one kind of data from the sources that a Selector chooses.
type Transfer struct {
	*Network
	// Name describes the data in log messages.
	Name      string
	Timing    Timing
	GetDemand func() Demand
	// Fetch requests, verifies and stores a page, and then calls Attempt.Report. Calls for different sources overlap.
	Fetch func(ctx context.Context, attempt *Attempt) error
	// CanSkip, if set, reports whether a listing could replace data that is pruned.
	CanSkip func() bool

	downloads sync.Map // of *download to nil

	mutex     sync.Mutex // guards the fields below
	startTime time.Time
	selector  *Selector[protocol.Endpoint]
	failures  map[protocol.Endpoint]failureHistory
}

type failureHistory struct {
	// timeoutCount counts the timeouts since the source last answered within the shortest one.
	timeoutCount int
	warningTime  time.Time
}

// Run returns nil when ctx ends, ErrPruned if the data is pruned and CanSkip, or a local fault. No Fetch outlasts it.
func (t *Transfer) Run(ctx context.Context) error {
	t.mutex.Lock()
	t.startTime, t.selector, t.failures = time.Now(), NewSelector[protocol.Endpoint](0, t.Timing), map[protocol.Endpoint]failureHistory{}
	t.mutex.Unlock()
	var attempts sync.WaitGroup
	defer attempts.Wait()
	runCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	ticker, finished, rotation := time.NewTicker(selectionInterval), make(chan struct{}, 1), rand.Int()
	defer ticker.Stop()
	for runCtx.Err() == nil {
		selected, isPruned := t.selectAttempts(runCtx, rotation)
		if isPruned && t.CanSkip != nil && t.CanSkip() {
			return ErrPruned
		}
		for _, attempt := range selected {
			attempts.Go(func() {
				defer attempt.cancel()
				if err := t.Fetch(runCtx, attempt); IsLocalFault(err) {
					stop(err)
				} else if runCtx.Err() == nil {
					attempt.finish(err)
				}
				wait.Notify(finished)
			})
		}
		select {
		case <-ticker.C:
		case <-finished:
		case <-runCtx.Done():
		}
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The end of ctx is the normal end of a transfer.
	}
	return context.Cause(runCtx)
}

func (t *Transfer) getMillis() uint64 { return uint64(time.Since(t.startTime).Milliseconds()) }

// selectAttempts rotates the servers by rotation, so that followers do not all prefer the same one.
func (t *Transfer) selectAttempts(ctx context.Context, rotation int) (selected []*Attempt, isPruned bool) {
	demand := t.GetDemand()
	servers, peers := t.ListSources()
	first := rotation % max(1, len(servers))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cancelRedundantDownloads()
	for _, endpoint := range t.selector.Select(t.getMillis(), demand, slices.Concat(servers[first:], servers[:first]), peers) {
		attempt, doublings := &Attempt{transfer: t, endpoint: endpoint}, min(t.failures[endpoint].timeoutCount, maxTimeoutDoublings)
		attemptCtx, cancel := context.WithCancel(ctx)
		attempt.cancel, attempt.Source = cancel, func(route string, request, response wire.Message) error {
			defer func(start time.Time) { attempt.callDuration.Store(int64(time.Since(start))) }(time.Now())
			return t.callSource(attemptCtx, getTimeout(route)<<doublings, endpoint, route, request, response)
		}
		selected = append(selected, attempt)
	}
	return selected, t.selector.IsPruned(t.getMillis())
}

// HasBacklog is Selector.HasBacklog. It is true before Run.
func (t *Transfer) HasBacklog() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.selector == nil || t.selector.HasBacklog(t.getMillis())
}

// HaveServersFailed is Selector.HaveServersFailed.
func (t *Transfer) HaveServersFailed() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.selector != nil && t.selector.HaveServersFailed()
}

// IsExhausted is Selector.IsExhausted.
func (t *Transfer) IsExhausted() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.selector != nil && t.selector.IsExhausted()
}

// Attempt is one use of a source by a Transfer.
type Attempt struct {
	Source Source

	transfer *Transfer
	endpoint protocol.Endpoint
	// cancel ends the calls of Source.
	cancel context.CancelFunc
	// callDuration is that of the call that ended last. Local work does not count against a source.
	callDuration atomic.Int64
	isRecorded   bool
}

// Report records a verified page. isFull says that the page limit has cut it short.
// If the result is true, the attempt may go on to another page.
func (a *Attempt) Report(byteCount int, isFull bool) (mayContinue bool) {
	t, result := a.transfer, Result{ByteCount: uint64(byteCount), DurationMillis: uint64(time.Duration(a.callDuration.Load()).Milliseconds())}
	if isFull {
		result.Outcome = OutcomeFull
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if history, found := t.failures[a.endpoint]; found && time.Duration(a.callDuration.Load()) < proofTimeout {
		t.failures[a.endpoint] = failureHistory{warningTime: history.warningTime}
	}
	t.selector.Record(t.getMillis(), a.endpoint, result)
	a.isRecorded = !isFull || !t.selector.Continue(t.getMillis(), a.endpoint)
	return !a.isRecorded
}

// finish records the end of the attempt, unless Report has. err is no local fault.
func (a *Attempt) finish(err error) {
	if a.isRecorded {
		return
	} else if err == nil {
		a.Report(0, false)
		return
	}
	t, result := a.transfer, Result{Outcome: OutcomeFailed}
	if IsSourceError(err) && protocol.HasCode(err, protocol.CodePruned) {
		result.Outcome = OutcomePruned
	} else if errors.Is(err, errRedundant) {
		result.Outcome = OutcomeRedundant
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.selector.Record(t.getMillis(), a.endpoint, result)
	history := t.failures[a.endpoint]
	if errors.Is(err, context.DeadlineExceeded) {
		history.timeoutCount++
	}
	if result.Outcome != OutcomeRedundant && time.Since(history.warningTime) > warningInterval {
		history.warningTime = time.Now()
		t.Logger.Warn("source is skipped", "data", t.Name, "url", a.endpoint.URL, "error", err)
	}
	t.failures[a.endpoint] = history
}
