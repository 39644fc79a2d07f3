package transport

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// stalledDialDelay follows the latest request to a node that answers on neither of two connections, and grows with each further one.
// A further one would not help, and its handshake would prolong an overload.
const stalledDialDelay, maxStalledDialDelay = 4 * time.Second, 8 * time.Second

// markDiscarding counts conn, whose call on route was canceled, as unanswered even if that was a long call.
// A proof may wait for archived hashes at a node that answers all else, so one that was canceled holds back no other call.
func (p *connPool) markDiscarding(conn *httpConn, route string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if conn.isDiscarding = true; conn.shortCallTime.IsZero() || route == protocol.RouteProof {
		conn.shortCallTime, conn.isDiscardingLongCall = time.Now().Add(-p.dialDuration-queueMargin), true
		if p.recallPipelinedCalls(conn) {
			p.dialForWaiters()
		}
	}
}

// deferStalledDials reports whether the waiters of a session must wait for that delay. The caller holds the mutex.
func (p *connPool) deferStalledDials() bool {
	if !p.prefersOneConn || p.waiters.Len() == 0 || p.isBurst() || p.isDialRequested {
		return false
	}
	if p.awaitsDialRequest() {
		return true
	}
	busyCount, minAge := 0, maxStalledDialDelay
	for conn := range p.open {
		if !conn.shortCallTime.IsZero() {
			busyCount, minAge = busyCount+1, min(minAge, time.Since(conn.shortCallTime))
		}
		// No further connection changes the result, and a shared pool has thousands. The timer may then fire early, and is set again.
		if time.Duration(busyCount-1)*stalledDialDelay >= maxStalledDialDelay && minAge < maxStalledDialDelay {
			break
		}
	}
	delay := min(time.Duration(busyCount-1)*stalledDialDelay, maxStalledDialDelay)
	if busyCount == 1 && p.isPipelineOpen() {
		delay = stalledDialDelay
	}
	if minAge >= delay {
		return false
	}
	if p.stallTimer != nil {
		p.stallTimer.Stop()
	}
	p.stallTimer = time.AfterFunc(delay-minAge, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.dialForWaiters()
	})
	return true
}

// isPipelineOpen reports whether the oldest waiter lacks only a free position in a pipeline.
func (p *connPool) isPipelineOpen() bool {
	for conn := range p.open {
		if conn.acceptsPipelinedCalls {
			return p.waiters.Front().Value.(*connWaiter).request != nil
		}
	}
	return false
}
