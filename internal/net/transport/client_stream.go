package transport

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// redialInterval is the minimum time between two connection attempts of one
	// slot. In between, calls fail at once with the previous error.
	redialInterval     = 100 * time.Millisecond
	streamWriteTimeout = 20 * time.Second
	// busyStreamCalls is the count of unanswered calls at which the next slot is used.
	busyStreamCalls = 1024
)

var errSendBacklog = protocol.Errorf(protocol.CodeOverloaded, "the client's limit of %d unsent request bytes is reached", framing.MaxQueuedBytes)

// streamPool spreads calls over a fixed number of slots with one stream each.
type streamPool struct {
	target           target
	maxResponseBytes int
	idleTimeout      time.Duration
	flushInterval    time.Duration
	ctx              context.Context
	cancel           context.CancelCauseFunc
	slots            []atomic.Pointer[clientStream]
	// downloads has the context of each running Peer.Download as a key.
	downloads sync.Map
}

func newStreamPool(target target, options ClientOptions, flushInterval time.Duration) *streamPool {
	if options.Key != nil {
		flushInterval = 0
	}
	pool := &streamPool{
		target:           target,
		maxResponseBytes: cmp.Or(options.MaxResponseBytes, framing.MaxMessageBytes),
		idleTimeout:      cmp.Or(options.IdleTimeout, 5*time.Second),
		flushInterval:    flushInterval,
		slots:            make([]atomic.Pointer[clientStream], cmp.Or(options.MaxConnections, 4)),
	}
	pool.ctx, pool.cancel = context.WithCancelCause(context.Background())
	return pool
}

func (p *streamPool) roundTrip(ctx context.Context, route string, request []byte) (response, error) {
	call := p.selectStream().startCall(route, request)
	return call.finish(ctx)
}

// selectStream returns the first stream that is not busy, or else the least
// busy one. Concentrating the calls coalesces more frames per system call.
func (p *streamPool) selectStream() *clientStream {
	best := p.getStream(0)
	for index := 1; index < len(p.slots) && best.callCount.Load() >= busyStreamCalls; index++ {
		if stream := p.getStream(index); stream.callCount.Load() < best.callCount.Load() {
			best = stream
		}
	}
	return best
}

func (p *streamPool) hasConnection() bool {
	stream := p.slots[0].Load()
	return stream != nil && stream.ctx.Err() == nil
}

func (p *streamPool) close() { p.cancel(errClientClosed) }

// getStream returns the stream of a slot, replacing it if it has failed.
func (p *streamPool) getStream(slotIndex int) *clientStream {
	slot := &p.slots[slotIndex]
	current := slot.Load()
	if current != nil && (current.ctx.Err() == nil || time.Since(current.startTime) < redialInterval) {
		return current
	}
	stream := &clientStream{
		pool:      p,
		startTime: time.Now(),
		writer:    framing.NewFrameWriter(p.flushInterval, new(atomic.Int64)),
		waiters:   map[uint64]chan callResult{},
	}
	stream.ctx, stream.cancel = context.WithCancelCause(p.ctx)
	if !slot.CompareAndSwap(current, stream) {
		stream.cancel(nil)
		return slot.Load()
	}
	go stream.run()
	return stream
}

type callResult struct {
	response response
	err      error
}

var waiterPool = sync.Pool{New: func() any { return make(chan callResult, 1) }}

// clientStream is one connection. It queues frames from its creation, while
// the connection is still being established.
type clientStream struct {
	pool      *streamPool
	startTime time.Time
	writer    *framing.FrameWriter
	ctx       context.Context
	cancel    context.CancelCauseFunc
	callCount atomic.Int64
	socket    atomic.Pointer[net.Conn] // nil until it is connected

	mutex      sync.Mutex
	lastCallID uint64
	waiters    map[uint64]chan callResult
}

// streamCall is a request on a stream. It has a result once waiter is nil.
type streamCall struct {
	stream *clientStream
	callID uint64
	waiter chan callResult
	result callResult
}

// startCall queues request without blocking. The caller must call finish unless await returns true.
func (s *clientStream) startCall(route string, request []byte) streamCall {
	waiter := waiterPool.Get().(chan callResult)
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return streamCall{stream: s, result: callResult{err: context.Cause(s.ctx)}}
	}
	s.lastCallID++
	call := streamCall{stream: s, callID: s.lastCallID, waiter: waiter}
	s.waiters[call.callID] = waiter
	s.mutex.Unlock()

	s.callCount.Add(1)
	if !s.enqueue(framing.FrameRequest, call.callID, route, request) {
		call.abandon(cmp.Or(context.Cause(s.ctx), errSendBacklog))
	}
	return call
}

// await reports whether the call has a result before timeout, which may be nil, fires and before ctx ends.
func (c *streamCall) await(ctx context.Context, timeout <-chan time.Time) bool {
	if c.waiter == nil {
		return true
	}
	select {
	case c.result = <-c.waiter:
		waiterPool.Put(c.waiter) // only here is it certain that no result is still to arrive
		c.waiter = nil
		c.stream.callCount.Add(-1)
	case <-timeout:
	case <-ctx.Done():
	}
	return c.waiter == nil
}

func (c *streamCall) finish(ctx context.Context) (response, error) {
	if !c.await(ctx, nil) {
		c.abandon(ctx.Err())
	}
	return c.result.response, c.result.err
}

func (c *streamCall) abandon(err error) {
	c.stream.takeWaiter(c.callID)
	c.stream.callCount.Add(-1)
	c.waiter, c.result = nil, callResult{err: err}
}

func (s *clientStream) enqueue(kind framing.FrameKind, callID uint64, route string, payload []byte) bool {
	header := framing.FrameHeader{Kind: kind, CallID: callID, Argument: uint16(len(route))}
	return s.writer.Enqueue(header, route, payload, framing.MaxQueuedBytes)
}

func (s *clientStream) takeWaiter(callID uint64) chan callResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waiter := s.waiters[callID]
	delete(s.waiters, callID)
	return waiter
}

// run owns the connection and fails the remaining calls when it ends.
func (s *clientStream) run() {
	var writing sync.WaitGroup
	s.cancel(s.connectAndRead(&writing))
	writing.Wait()
	s.writer.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, waiter := range s.waiters {
		waiter <- callResult{err: context.Cause(s.ctx)}
	}
	s.waiters = nil
}

func (s *clientStream) connectAndRead(writing *sync.WaitGroup) error {
	conn, socket, err := s.pool.target.dial(s.ctx, newGatheringConn)
	if err != nil {
		return err
	}
	s.socket.Store(&socket)
	context.AfterFunc(s.ctx, func() { _ = socket.Close() })
	reader := bufio.NewReaderSize(framing.IdleTimeoutReader{Conn: conn, Timeout: s.pool.idleTimeout}, framing.ChunkBytes)
	if err := s.upgradeConn(conn, reader); err != nil {
		return fmt.Errorf("stream upgrade: %w", err)
	}
	writing.Go(func() { s.cancel(s.writer.Run(s.ctx, conn, streamWriteTimeout)) })
	for {
		if err := s.readResponse(reader); err != nil {
			return err
		}
	}
}

func (s *clientStream) upgradeConn(conn net.Conn, reader *bufio.Reader) error {
	target := s.pool.target
	_, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n",
		target.pathPrefix+framing.StreamPath, target.hostHeader, framing.StreamProtocol)
	if err != nil {
		return err
	}
	var header fasthttp.ResponseHeader
	if err := header.Read(reader); err != nil {
		return err
	}
	if header.StatusCode() != http.StatusSwitchingProtocols {
		return fmt.Errorf("HTTP status %d for protocol %s, expected 101", header.StatusCode(), framing.StreamProtocol)
	}
	return nil
}

func (s *clientStream) readResponse(reader *bufio.Reader) error {
	header, err := framing.ReadFrameHeader(reader)
	if err != nil {
		return err
	}
	if header.Kind != framing.FrameResponse {
		return fmt.Errorf("invalid server frame: kind %d", header.Kind)
	}
	result := callResult{response: response{status: int(header.Argument)}}
	if size := int(header.PayloadBytes); size > s.pool.maxResponseBytes {
		result.err = newResponseSizeError(s.pool.maxResponseBytes)
		_, err = reader.Discard(size)
	} else {
		result.response.body = allocateBody(size)
		err = s.pool.readBody(reader, result.response.body)
	}
	if err != nil {
		return err
	}
	if waiter := s.takeWaiter(header.CallID); waiter != nil {
		waiter <- result
	}
	return nil
}
