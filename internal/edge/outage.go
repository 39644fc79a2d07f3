package edge

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// While the servers are reachable and cannot answer, an edge names a retry time. That keeps its clients
// from dialing them, which would prolong the outage (journal/flash-crowd.md).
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
}

func newOutageRefusal() error {
	return &protocol.Error{Code: protocol.CodeOverloaded, Message: "the servers do not answer this edge yet", RetryAfter: minOutageRetryTime + rand.N(3*minOutageRetryTime)}
}

// convertError returns the refusal for a call that failed upstream with err. It is fallback unless that call timed out at reachable servers.
func (d *outageDetector) convertError(err, fallback error) error {
	if errors.Is(err, clienterror.ErrUnavailable) && !d.isCutOff.Load() {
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
		isStalled := (answeredAt == nil || time.Since(*answeredAt) > stallDelay/2) && d.waitingReadCount.Load() >= minStalledReads && !d.isCutOff.Load()
		if isStalled {
			refuse()
		}
		result <- isStalled
	})
	return func(isAnswered bool) bool {
		if d.waitingReadCount.Add(-int64(readCount)); isAnswered {
			d.answeredAt.Store(new(time.Now()))
		}
		return !timer.Stop() && <-result
	}
}
