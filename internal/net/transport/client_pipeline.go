package transport

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// With PrefersOneConnection, a short call sends its request behind those of other short calls on the only connection, and
// reads its response in turn (journal/pipelining.md). Every route is idempotent, so it is sent again if that turn does not come.

const (
	// A busy caller starts framing.MaxPipelinedCalls calls within burstDuration.
	burstDuration = 200 * time.Millisecond
	// maxBlockingBytes is the size of a response at which the calls behind it go to another connection.
	maxBlockingBytes = 64 << 10
)

// isShortCall is false for long polls and large requests.
func isShortCall(route string, request []byte) bool {
	switch route {
	case protocol.RouteRead, protocol.RouteConfirmedRead, protocol.RouteWrite, protocol.RouteConfirmedWrite, protocol.RouteConfirmation,
		protocol.RouteRelayAttest, protocol.RouteRelayBoundary, protocol.RouteRelayStatus, protocol.RouteEdges, protocol.RouteProof,
		protocol.RouteRelayViolation, protocol.RouteReport:
		return len(request) <= maxStartedBytes
	}
	return false
}

// startPipeline lets short calls follow the one that has just sent its request on conn.
func (p *connPool) startPipeline(conn *httpConn) {
	if !p.prefersOneConn {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn.acceptsPipelinedCalls, conn.shortCallTime = true, time.Now()
	p.sendPipelinedCalls()
}

// redirectPipelinedCalls is called while conn receives a large response.
func (p *connPool) redirectPipelinedCalls(conn *httpConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn.shortCallTime = time.Time{}
	if p.recallPipelinedCalls(conn) {
		p.dialForWaiters()
	}
}

// The caller of each method below holds the mutex.

// isBurst reports whether the waiters come from a busy caller. Those that a slow node has accumulated justify no handshake.
func (p *connPool) isBurst() bool {
	if p.waiters.Len() < framing.MaxPipelinedCalls {
		return false
	}
	newest, older := p.waiters.Back(), p.waiters.Back()
	for range framing.MaxPipelinedCalls - 1 {
		older = older.Prev()
	}
	return newest.Value.(*connWaiter).arrivalTime.Sub(older.Value.(*connWaiter).arrivalTime) < burstDuration
}

func (p *connPool) isQueueTooLong() bool {
	return p.isBurst() || p.waiters.Len() > maxQueuedCalls && p.waiters.Back().Value.(*connWaiter).request == nil
}

// sendPipelinedCalls sends the requests of the waiting short calls, if there are few connections and one accepts them.
func (p *connPool) sendPipelinedCalls() {
	if len(p.open) > minConcurrentDials || p.waiters.Len() == 0 {
		return
	}
	for conn := range p.open {
		if p.isPipelineSilent(conn) {
			continue
		}
		for next := p.waiters.Front(); next != nil && conn.acceptsPipelinedCalls && len(conn.pipelinedCalls)+1 < framing.MaxPipelinedCalls; {
			waiting := next.Value.(*connWaiter)
			if next = next.Next(); waiting.request != nil && conn.countPipelinedBytes()+len(waiting.request) <= maxStartedBytes {
				p.sendPipelinedCall(conn, waiting)
			}
		}
	}
}

func (c *httpConn) countPipelinedBytes() (byteCount int) {
	for _, sent := range c.pipelinedCalls {
		byteCount += sent.byteCount
	}
	return byteCount
}

// pipelinedCall is a pipelined request. Its response is discarded if waiter is nil.
type pipelinedCall struct {
	waiter    *connWaiter
	byteCount int
	timer     *time.Timer // nil with a dial budget
}

func (p *connPool) sendPipelinedCall(conn *httpConn, waiting *connWaiter) {
	p.waiters.Remove(waiting.element)
	sent := &pipelinedCall{waiter: waiting, byteCount: len(waiting.request)}
	waiting.pipelinedCall, conn.pipelinedCalls = sent, append(conn.pipelinedCalls, sent)
	if _, err := conn.stream.Conn.Write(waiting.request); err != nil {
		// A canceled call's deadline fails only some writes, and the later responses would go to the wrong calls.
		_ = conn.socket.Close()
	} else {
		wait.Notify(waiting.sent)
	}
	if p.hasDialBudget {
		return
	}
	// A node that is slow to answer would be as slow on a further connection.
	sent.timer = time.AfterFunc(stalledDialDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if sent.waiter != nil && p.recallPipelinedCalls(conn) {
			p.dialAtOnce()
		}
	})
}

// recallPipelinedCalls makes the pipelined calls of conn wait for a connection again, and reports whether there were any.
func (p *connPool) recallPipelinedCalls(conn *httpConn) (hasRecalled bool) {
	conn.acceptsPipelinedCalls = false
	for _, sent := range slices.Backward(conn.pipelinedCalls) {
		if waiting := sent.detachWaiter(); waiting != nil {
			waiting.element, hasRecalled = p.waiters.PushFront(waiting), true
		}
	}
	return hasRecalled
}

// passToPipelinedCall gives conn to the call whose response is next, and returns false if there is none.
func (p *connPool) passToPipelinedCall(conn *httpConn) bool {
	if len(conn.pipelinedCalls) == 0 {
		return false
	}
	waiting := conn.pipelinedCalls[0].detachWaiter()
	conn.shortCallTime, p.idleTime = time.Now(), time.Now()
	if conn.pipelinedCalls = slices.Delete(conn.pipelinedCalls, 0, 1); waiting != nil {
		waiting.leases <- connLease{conn: conn, isSent: true}
	} else {
		go p.discardResponse(conn)
	}
	return true
}

func (f *pipelinedCall) detachWaiter() (waiting *connWaiter) {
	if waiting, f.waiter = f.waiter, nil; waiting != nil {
		waiting.pipelinedCall = nil
	}
	if f.timer != nil {
		f.timer.Stop()
	}
	return waiting
}
