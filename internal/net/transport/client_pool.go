package transport

import (
	"bufio"
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// At most minConcurrentDials connections are being opened, or one for every
// connsPerDial that are open if that is more. A TLS handshake costs as much as
// twenty calls, so opening one for every call of a backlog would grow the backlog.
const (
	minConcurrentDials = 4
	connsPerDial       = 64
)

// With PrefersOneConnection, up to maxQueuedCalls calls wait for the only connection, each for its round trip and queueMargin.
const (
	maxQueuedCalls = 3
	queueMargin    = 100 * time.Millisecond
)

// After a failed dial, calls fail without another for a time within these bounds, less a random half. An outage ends after maxDialGap without a dial.
const minDialBackoff, maxDialBackoff, maxDialGap = 200 * time.Millisecond, 3 * time.Second, 15 * time.Second

// connPool lends HTTP connections. A call that finds none idle takes the first
// that another call releases or that a dial opens.
type connPool struct {
	target         target
	maxConns       int
	prefersOneConn bool
	hasDialBudget  bool
	// discardResponse reads one response and releases the connection.
	discardResponse func(*httpConn)
	// ctx ends the dials when the pool closes.
	ctx    context.Context
	cancel context.CancelFunc

	mutex     sync.Mutex
	open      map[*httpConn]struct{} // nil after close
	idle      []*httpConn            // most recently used last
	waiters   list.List              // of *connWaiter, oldest first
	dialCount int
	// abandonDial ends the latest dial, which began at dialTime.
	abandonDial context.CancelFunc
	dialTime    time.Time
	// handshakeTime is when the latest dial got its TCP connection and began TLS. It is zero once a dial has ended.
	handshakeTime time.Time
	// idleTime is when a connection last became idle or passed to a pipelined call.
	idleTime time.Time
	// dialDuration is that of the latest connection: two round trips with TLS.
	dialDuration time.Duration
	// timedWaiter is the latest waiter for which deferDials has set a timer.
	timedWaiter *list.Element
	stallTimer  *time.Timer
	// isDialRequested is set by ReplaceIfSilent, until the next dial or response.
	isDialRequested bool
	// Every dial since outageTime has failed, the latest with dialErr. None starts before redialTime.
	dialErr                error
	outageTime, redialTime time.Time
	// sentHints are those of the latest ClientHello that had any.
	sentHints []string
}

// connWaiter is a call without a connection. It is in connPool.waiters unless pipelinedCall is set.
type connWaiter struct {
	leases        chan connLease
	arrivalTime   time.Time
	element       *list.Element
	pipelinedCall *pipelinedCall
	// request is the whole HTTP request, or nil if it may not be pipelined.
	request []byte
	// sent is notified when the request is pipelined. The call reports that itself, because no callback may run under connPool.mutex.
	sent chan struct{}
	// hint is that of WithHint until a ClientHello has it, and otherwise zero.
	hint hint
}

type httpConn struct {
	socket net.Conn
	stream progressConn // beneath reader
	reader *bufio.Reader
	// interrupted receives an element when interruptWhenDone has set the deadline.
	interrupted chan struct{}
	// isReused says that the connection has carried a call or has been idle.
	isReused bool
	// connPool.mutex guards the fields below. shortCallTime is zero unless a short call waits for its response.
	shortCallTime                       time.Time
	idleTime                            time.Time
	acceptsPipelinedCalls, isDiscarding bool
	// isDiscardingLongCall says that shortCallTime belongs to a canceled call that was not short.
	isDiscardingLongCall bool
	pipelinedCalls       []*pipelinedCall
}

type connLease struct {
	conn *httpConn
	// isSent says that the request was pipelined.
	isSent bool
	err    error
}

func newConnPool(target target, maxConns int, prefersOneConn bool) *connPool {
	p := &connPool{target: target, maxConns: maxConns, prefersOneConn: prefersOneConn, open: map[*httpConn]struct{}{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.target.takeHints = p.takeHints
	return p
}

// acquireConn leases a connection that the caller must pass to releaseConn. It may pipeline request, unless that is nil.
func (p *connPool) acquireConn(ctx context.Context, request []byte) connLease {
	p.mutex.Lock()
	if p.open == nil {
		p.mutex.Unlock()
		return connLease{err: errClientClosed}
	}
	if conn := p.popIdleConn(); conn != nil {
		p.mutex.Unlock()
		return connLease{conn: conn}
	}
	waiting := &connWaiter{arrivalTime: time.Now(), leases: make(chan connLease, 1), request: request, sent: make(chan struct{}, 1)}
	waiting.element = p.waiters.PushBack(waiting)
	defer p.addHint(ctx, waiting)()
	p.sendPipelinedCalls()
	p.startDials()
	p.mutex.Unlock()

	for {
		select {
		case <-waiting.sent:
			reportSent(ctx)
			reportProgress(ctx, len(request))
		case lease := <-waiting.leases:
			if len(waiting.sent) > 0 {
				reportProgress(ctx, len(request))
			}
			return lease
		case <-ctx.Done():
			p.cancelWaiter(waiting, errors.Is(context.Cause(ctx), ErrSuperseded))
			return connLease{err: ctx.Err()}
		}
	}
}

func (p *connPool) cancelWaiter(waiting *connWaiter, isSuperseded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if waiting.pipelinedCall != nil {
		waiting.pipelinedCall.detachWaiter()
	} else if len(waiting.leases) == 0 {
		if p.waiters.Remove(waiting.element); isSuperseded {
			p.abandonUnneededDial(p.hasDialBudget)
		}
	} else if lease := <-waiting.leases; lease.isSent {
		go p.discardResponse(lease.conn)
	} else if lease.conn != nil {
		p.offerConn(lease.conn)
	}
}

func (p *connPool) hasConnection() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.open)+p.dialCount > 0
}

// takeIdleConn is acquireConn without waiting. It returns nil if no connection is idle.
func (p *connPool) takeIdleConn() *httpConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.popIdleConn()
}

func (p *connPool) releaseConn(conn *httpConn, isReusable bool) {
	if conn.stream.responseBytes = 0; !isReusable {
		_ = conn.socket.Close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDialRequested, conn.isDiscardingLongCall = false, false
	switch conn.isReused, conn.isDiscarding, conn.shortCallTime = true, false, (time.Time{}); {
	case !isReusable:
		delete(p.open, conn)
		p.recallPipelinedCalls(conn)
	case p.passToPipelinedCall(conn):
		p.sendPipelinedCalls()
	default:
		conn.acceptsPipelinedCalls = false
		p.offerConn(conn)
		p.abandonUnneededDial(false)
	}
	p.startDials()
}

// closeIdleConns makes the next calls use connections that have just worked, or new ones.
func (p *connPool) closeIdleConns() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range p.idle {
		_ = conn.socket.Close()
		delete(p.open, conn)
	}
	p.idle = nil
}

// closeIdleConnsIfSilent is closeIdleConns unless a call has succeeded within duration. After a change of network, all connections are dead.
func (p *connPool) closeIdleConnsIfSilent(duration time.Duration) (isSilent bool) {
	p.mutex.Lock()
	isSilent = time.Since(p.idleTime) >= duration
	for conn := range p.open {
		conn.acceptsPipelinedCalls = conn.acceptsPipelinedCalls && !isSilent
	}
	if p.mutex.Unlock(); isSilent {
		p.closeIdleConns()
	}
	return isSilent
}

// CloseIfSilent closes the idle HTTP connections and pipelines no further call on the others, unless a call has succeeded within duration.
func (c *Client) CloseIfSilent(duration time.Duration) {
	if pool, isHTTP := c.pool.(*httpPool); isHTTP {
		pool.closeIdleConnsIfSilent(duration)
	}
}

// CloseIfUnused closes the HTTP connections of a client that has only a few, if none has been used for duration.
func (c *Client) CloseIfUnused(duration time.Duration) {
	pool, isHTTP := c.pool.(*httpPool)
	if !isHTTP {
		return
	}
	pool.mutex.Lock()
	isUnused := len(pool.idle) > 0 && len(pool.open) <= min(len(pool.idle), minConcurrentDials) && time.Since(pool.idleTime) >= duration
	if pool.mutex.Unlock(); isUnused {
		pool.closeIdleConns()
	}
}

// CloseSpareConns closes each HTTP connection that has been idle or has owed a canceled call's response for duration, except the latest used, if the client has only a few.
func (c *Client) CloseSpareConns(duration time.Duration) {
	pool, isHTTP := c.pool.(*httpPool)
	if !isHTTP {
		return
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for conn := range pool.open {
		if len(pool.idle) > 0 && conn.isDiscarding && time.Since(conn.shortCallTime) >= duration {
			_ = conn.socket.Close() // Its reader releases it.
		}
	}
	for len(pool.open) <= minConcurrentDials && len(pool.idle) > 1 && time.Since(pool.idle[0].idleTime) >= duration {
		_ = pool.idle[0].socket.Close()
		delete(pool.open, pool.idle[0])
		pool.idle = pool.idle[1:]
	}
}

func (p *connPool) close() {
	p.cancel()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for conn := range p.open {
		_ = conn.socket.Close()
		p.recallPipelinedCalls(conn)
	}
	p.open, p.idle = nil, nil
	for p.waiters.Len() > 0 {
		p.answerWaiter(connLease{err: errClientClosed})
	}
}

// dial gives a new connection, or its error, to the oldest waiter.
func (p *connPool) dial(ctx context.Context, cancel context.CancelFunc) {
	defer cancel()
	startedAt := time.Now()
	stream, socket, err := p.target.dial(ctx, func(socket net.Conn) net.Conn {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.handshakeTime = time.Now()
		return newCoalescingConn(socket)
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handshakeTime = time.Time{}
	if ctx.Err() == nil {
		p.recordDial(err)
	}
	switch p.dialCount--; {
	case err != nil && ctx.Err() != nil: // A later waiter gets a new dial.
	case err != nil:
		p.answerWaiter(connLease{err: err})
	case p.open == nil:
		_ = socket.Close()
	default:
		conn := &httpConn{socket: socket, stream: progressConn{Conn: stream}, interrupted: make(chan struct{}, 1)}
		conn.reader = bufio.NewReader(&conn.stream)
		conn.stream.onLargeResponse = func() { p.redirectPipelinedCalls(conn) }
		p.open[conn], p.dialDuration = struct{}{}, time.Since(startedAt)
		p.offerConn(conn)
	}
	p.startDials()
}

// The caller of each method below holds the mutex.

// recordDial backs off for up to half of the outage so far. Each call's own backoff would multiply the dials by their number.
func (p *connPool) recordDial(err error) {
	now := time.Now()
	if p.dialErr == nil || now.Sub(p.redialTime) > maxDialGap {
		p.dialErr, p.outageTime, p.redialTime = err, now, now // One failure may be an accident.
		return
	}
	backoff := min(max(now.Sub(p.outageTime)/2, minDialBackoff), maxDialBackoff)
	p.dialErr, p.redialTime = err, now.Add(backoff-rand.N(backoff/2))
}

func (p *connPool) popIdleConn() (conn *httpConn) {
	if last := len(p.idle) - 1; last >= 0 {
		conn, p.idle = p.idle[last], p.idle[:last]
	}
	return conn
}

func (p *connPool) startDials() {
	if p.prefersOneConn && len(p.open)+p.dialCount == 1 && !p.isQueueTooLong() {
		p.deferDials()
	} else {
		p.dialForWaiters()
	}
}

// deferDials opens further connections only if the oldest waiter does not get the open one in time.
func (p *connPool) deferDials() {
	oldest := p.waiters.Front()
	if oldest == nil || oldest == p.timedWaiter || p.dialCount > 0 {
		return
	}
	p.timedWaiter = oldest
	time.AfterFunc(p.dialDuration/2+queueMargin, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.waiters.Front() == oldest {
			p.dialForWaiters()
		}
	})
}

func (p *connPool) dialForWaiters() {
	if !p.deferStalledDials() {
		p.dialAtOnce()
	}
}

func (p *connPool) dialAtOnce() {
	maxDialCount := max(minConcurrentDials, len(p.open)/connsPerDial)
	if p.prefersOneConn && !p.isBurst() {
		maxDialCount = 1 // A second handshake with a stalled node would end no sooner than the first.
	}
	if p.prefersOneConn && p.dialErr != nil && len(p.open) == 0 {
		for maxDialCount = 1; p.waiters.Len() > 0 && time.Now().Before(p.redialTime) && !p.hasNewHint(); {
			p.answerWaiter(connLease{err: p.dialErr})
		}
	}
	for p.dialCount < min(p.waiters.Len(), p.maxConns-len(p.open), maxDialCount) {
		p.startDial()
	}
}

func (p *connPool) startDial() {
	ctx, cancel := context.WithCancel(p.ctx)
	p.dialCount, p.dialTime, p.abandonDial, p.isDialRequested = p.dialCount+1, time.Now(), cancel, false
	go p.dial(ctx, cancel)
}

// abandonUnneededDial ends a dial that no call needs any more, if it is slow or with isImmediate. After a stall, the node then skips its handshake.
func (p *connPool) abandonUnneededDial(isImmediate bool) {
	if p.prefersOneConn && p.dialCount == 1 && p.waiters.Len() == 0 && (isImmediate || time.Since(p.dialTime) > p.dialDuration+queueMargin) {
		p.abandonDial()
	}
}

func (p *connPool) offerConn(conn *httpConn) {
	if !p.answerWaiter(connLease{conn: conn}) && p.open != nil {
		conn.isReused, p.idle, p.idleTime = true, append(p.idle, conn), time.Now()
		conn.idleTime = p.idleTime
	}
}

// answerWaiter returns false if no call is waiting.
func (p *connPool) answerWaiter(lease connLease) bool {
	oldest := p.waiters.Front()
	if oldest != nil {
		p.waiters.Remove(oldest).(*connWaiter).leases <- lease
	}
	return oldest != nil
}
