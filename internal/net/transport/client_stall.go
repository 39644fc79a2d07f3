package transport

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// stalledDialDelay follows the latest request to a node that answers on neither of two connections, and grows with each further one.
// A further one would not help, and its handshake would prolong an overload.
const stalledDialDelay, maxStalledDialDelay = 4 * time.Second, 8 * time.Second

// markDiscarding counts conn, whose call was canceled, as unanswered even if that was a long call.
func (p *connPool) markDiscarding(conn *httpConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if conn.isDiscarding = true; conn.shortCallTime.IsZero() {
		conn.shortCallTime = time.Now().Add(-p.dialDuration - queueMargin)
	}
}

// deferStalledDials reports whether the few waiters of a session must wait for that delay. The caller holds the mutex.
func (p *connPool) deferStalledDials() bool {
	if !p.prefersOneConn || len(p.open) < 2 || p.waiters.Len() == 0 || p.waiters.Len() > framing.MaxPipelinedCalls {
		return false
	}
	delay := min(time.Duration(len(p.open)-1)*stalledDialDelay, maxStalledDialDelay)
	minAge := delay
	for conn := range p.open {
		if minAge = min(minAge, time.Since(conn.shortCallTime)); conn.shortCallTime.IsZero() || minAge < p.dialDuration+queueMargin {
			return false
		}
	}
	if minAge == delay {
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
