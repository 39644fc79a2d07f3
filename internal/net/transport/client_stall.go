package transport

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// stalledDialDelay follows the latest request to a node that answers on none of several connections.
// A further one would not help, and its handshake would prolong an overload.
const stalledDialDelay = 4 * time.Second

// deferStalledDials reports whether the few waiters of a session must wait for that delay. The caller holds the mutex.
func (p *connPool) deferStalledDials() bool {
	if !p.prefersOneConn || len(p.open) < 2 || p.waiters.Len() == 0 || p.waiters.Len() > framing.MaxPipelinedCalls {
		return false
	}
	minAge := stalledDialDelay
	for conn := range p.open {
		if minAge = min(minAge, time.Since(conn.shortCallTime)); conn.shortCallTime.IsZero() || minAge < p.dialDuration+queueMargin {
			return false
		}
	}
	if minAge == stalledDialDelay {
		return false
	}
	if p.stallTimer != nil {
		p.stallTimer.Stop()
	}
	p.stallTimer = time.AfterFunc(stalledDialDelay-minAge, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.dialForWaiters()
	})
	return true
}
