package transport

import (
	"errors"
	"time"
)

// This file has what a caller with ClientOptions.HasDialBudget needs to decide on every dial that a stall can cause.

// maxPipelineSilence is for how long, beyond the duration of a dial, requests follow an unanswered one. A node cannot
// see how long a request has been in its socket, so after an outage it would execute those whose callers have left.
const maxPipelineSilence = time.Second

var errDialAbandoned = errors.New("the dial was abandoned, because another node has answered")

// ReplaceIfSilent is CloseIfSilent, and lets the next call open a connection, which also takes the pipelined calls.
func (c *Client) ReplaceIfSilent(duration time.Duration) {
	pool, isHTTP := c.pool.(*httpPool)
	if !isHTTP || !pool.closeIdleConnsIfSilent(duration) || !pool.hasDialBudget {
		return
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.isDialRequested = true
	for conn := range pool.open {
		pool.recallPipelinedCalls(conn)
	}
}

// BypassHeldCall opens a second HTTP connection for the calls that wait behind a short one on the only connection.
func (c *Client) BypassHeldCall() {
	pool, isHTTP := c.pool.(*httpPool)
	if !isHTTP {
		return
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for conn := range pool.open {
		if len(pool.open)+pool.dialCount > 1 || conn.shortCallTime.IsZero() {
			return
		}
		pool.recallPipelinedCalls(conn)
		pool.dialAtOnce()
	}
}

// IsDialing reports whether an HTTP connection is being opened.
func (c *Client) IsDialing() bool {
	pool, isHTTP := c.pool.(*httpPool)
	if !isHTTP {
		return false
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return pool.dialCount > 0
}

// SetDialBackoff makes the HTTP calls of the next duration fail without a dial, if the latest dial has failed and no connection is open.
func (c *Client) SetDialBackoff(duration time.Duration) {
	if pool, isHTTP := c.pool.(*httpPool); isHTTP {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.redialTime = time.Now().Add(duration)
	}
}

// GetHandshakeAge returns for how long the only HTTP connection has waited for its TLS handshake, which shows that the host is up.
func (c *Client) GetHandshakeAge() (age time.Duration, isWaiting bool) {
	pool, isHTTP := c.pool.(*httpPool)
	if !isHTTP {
		return 0, false
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return time.Since(pool.handshakeTime), len(pool.open) == 0 && !pool.handshakeTime.IsZero()
}

// AbandonDial closes the only pending HTTP connection of a session. Without an open one, it fails the calls that wait.
func (c *Client) AbandonDial() {
	pool, isHTTP := c.pool.(*httpPool)
	if !isHTTP {
		return
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if !pool.hasDialBudget || pool.dialCount != 1 {
		return
	}
	for pool.abandonDial(); len(pool.open) == 0 && pool.waiters.Len() > 0; {
		pool.answerWaiter(connLease{err: errDialAbandoned})
	}
}

// The caller of each method below holds the mutex.

// awaitsDialRequest reports whether short calls wait behind an unanswered short call. There is a waiter.
func (p *connPool) awaitsDialRequest() bool {
	if !p.hasDialBudget || p.waiters.Front().Value.(*connWaiter).request == nil || p.waiters.Back().Value.(*connWaiter).request == nil {
		return false
	}
	for conn := range p.open {
		if !conn.shortCallTime.IsZero() && !conn.isDiscardingLongCall {
			return true
		}
	}
	return false
}

// isPipelineSilent reports whether conn has owed a response for too long to take a further request.
func (p *connPool) isPipelineSilent(conn *httpConn) bool {
	return p.hasDialBudget && time.Since(conn.shortCallTime) > p.dialDuration+maxPipelineSilence
}
