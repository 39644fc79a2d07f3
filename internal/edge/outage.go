package edge

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// While the servers answer no edge, an edge names a retry time. That keeps its clients from dialing
// the other edges and the servers, which would prolong the outage (journal/provider-dial-budget.md).
const (
	// If no batch is answered and minStalledReads wait, a read is refused after stallDelay, before its client hedges.
	stallDelay, minStalledReads = 850 * time.Millisecond, 256
	// The retry time is between minOutageRetryTime and four times that.
	minOutageRetryTime = 250 * time.Millisecond
)

// outageDetector tells an outage of the servers from the edge's own loss of them.
type outageDetector struct {
	// isCutOff says that no server has answered the latest request for the list of edges, which needs no leader.
	isCutOff atomic.Bool
	// answeredAt is the time of the latest answered batch, and waitingReadCount counts the reads of those in flight.
	answeredAt       atomic.Pointer[time.Time]
	waitingReadCount atomic.Int64
	// isStalled says that a batch was refused as part of a stall, and none has been answered since.
	isStalled atomic.Bool
	// scope holds the outageScope that the other edges have shown.
	scope atomic.Int32
}

// isLocal reports whether this edge's clients would be served elsewhere.
func (d *outageDetector) isLocal() bool {
	scope := outageScope(d.scope.Load())
	return scope == scopeLocal || scope == scopeUnknown && d.isCutOff.Load()
}

// checkStall refuses a new read or write during a stall, which then leaves no backlog. The reads in flight show when it ends.
func (d *outageDetector) checkStall() error {
	if d.isStalled.Load() && d.waitingReadCount.Load() >= minStalledReads && !d.isLocal() {
		return newOutageRefusal()
	}
	return nil
}

func newOutageRefusal() error {
	return &protocol.Error{Code: protocol.CodeOverloaded, Message: "the servers do not answer this edge yet", RetryAfter: minOutageRetryTime + rand.N(3*minOutageRetryTime)}
}

// convertError returns the refusal for a call that failed upstream with err. It is fallback unless that call timed out in an outage that is not local.
func (d *outageDetector) convertError(err, fallback error) error {
	if errors.Is(err, clienterror.ErrUnavailable) && !d.isLocal() {
		return newOutageRefusal()
	}
	return fallback
}

// convertForwardedError is convertError, except for a call that may wait for the servers' bucket. A retry time would make its client hold back all other reads.
func (d *outageDetector) convertForwardedError(route string, err error) error {
	switch route {
	case protocol.RouteRead, protocol.RouteConfirmedRead, protocol.RouteEntries, protocol.RouteRecords:
		return err
	}
	return d.convertError(err, err)
}

// watchBatch calls refuse if the batch is part of a stall. The batch goes on, or servers that stay slower than stallDelay could never end the stall.
func (d *outageDetector) watchBatch(readCount int, refuse func()) (finish func(isAnswered bool) (isRefused bool)) {
	d.waitingReadCount.Add(int64(readCount))
	result := make(chan bool, 1)
	timer := time.AfterFunc(stallDelay, func() {
		answeredAt := d.answeredAt.Load()
		isStalled := (answeredAt == nil || time.Since(*answeredAt) > stallDelay/2) && d.waitingReadCount.Load() >= minStalledReads && !d.isLocal()
		if isStalled {
			d.isStalled.Store(true)
			refuse()
		}
		result <- isStalled
	})
	return func(isAnswered bool) bool {
		if d.waitingReadCount.Add(-int64(readCount)); isAnswered {
			d.answeredAt.Store(new(time.Now()))
			d.isStalled.Store(false)
			d.isCutOff.Store(false)
		}
		return !timer.Stop() && <-result
	}
}
