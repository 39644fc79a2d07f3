package inbound

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// Handler starts one call. It runs on the connection's goroutine, in arrival
// order, and must not block. It must arrange for [Call.Respond] or [Call.Fail]
// to be called; until then the call counts against the server's limits. A
// message from [Peer.Send] needs no response.
type Handler func(call *Call)

// Call is one request that awaits its response. Its methods may be called from
// any goroutine. Only the first Respond or Fail has an effect.
type Call struct {
	// Request belongs to the handler. It is never reused, so it may be retained
	// and aliased for any time.
	Request []byte
	// WrapResponse, if the handler sets it, replaces the argument of Respond.
	WrapResponse func(response []byte) []byte
	// ListSharedValues, if the handler sets it, returns the values in the response, in order. Respond calls it only to spool that.
	ListSharedValues func() []SharedValue

	conn           *serverConn
	route          *route
	id             uint64
	announcedBytes int
	deadline       time.Duration // since clockOrigin, or 0 if the caller sent no timeout
	reservedBytes  atomic.Int64
	byteCounts     *byteCounts // has reservedBytes
	oneWay         bool
	blocking       bool
	finished       atomic.Bool
	isOverloaded   atomic.Bool
	// deliverResponse, if set, takes the response in place of conn. spooled, unless it is nil, replaces body.
	deliverResponse func(status uint16, body []byte, spooled *spooledBody)
}

// Peer returns the authenticated key of the caller on a peer server, and the
// zero key on a public server.
func (c *Call) Peer() protocol.PublicKey { return c.conn.peer }

// Context ends when the server stops or notices that the connection is closed.
// It does not end when the caller merely abandons the call.
func (c *Call) Context() context.Context { return c.conn.ctx }

// IsExpired reports whether the timeout that the caller sent has passed.
func (c *Call) IsExpired() bool { return c.deadline > 0 && time.Since(clockOrigin) > c.deadline }

// setTimeout takes the value of framing.TimeoutHeader.
func (c *Call) setTimeout(milliseconds string) {
	if timeout := framing.ParseMilliseconds(milliseconds); timeout > 0 {
		c.deadline = time.Since(clockOrigin) + timeout
	}
}

// Respond completes the call. It copies response and never waits for the network. One above
// 512 KiB may be written to a file; see [SpoolOptions]. If the
// caller has a backlog of unread responses it receives CodeOverloaded instead.
func (c *Call) Respond(response []byte) {
	if !c.finish() {
		return
	}
	if c.WrapResponse != nil {
		response = c.WrapResponse(response)
	}
	if err := c.checkResponse(len(response)); err != nil {
		c.sendResponse(encodeError(err))
		return
	}
	if spooled := c.spoolResponse(response); spooled != nil && c.deliverResponse != nil {
		c.deliverResponse(framing.StatusOK, nil, spooled)
	} else if spooled != nil {
		c.conn.sendSpooledBody(c.id, spooled)
	} else if err := c.conn.admitToMemory(len(response)); err != nil {
		c.sendResponse(encodeError(err))
	} else {
		c.sendResponse(framing.StatusOK, response)
	}
}

func (c *Call) sendResponse(status uint16, body []byte) {
	if c.deliverResponse != nil {
		c.deliverResponse(status, body, nil)
		return
	}
	c.conn.sendResponse(c.id, status, body)
}

// Fail completes the call with err. The caller receives the code of the
// *protocol.Error that err wraps, CodeUnavailable for a context error, and
// otherwise CodeInternal.
func (c *Call) Fail(err error) {
	if c.finish() {
		status, body := encodeError(err)
		c.isOverloaded.Store(status == uint16(protocol.CodeOverloaded))
		c.sendResponse(status, body)
	}
}

// finish releases the call's reservation and reports whether a response is due.
func (c *Call) finish() bool {
	if c.finished.Swap(true) {
		return false
	}
	c.conn.releaseCall()
	c.releaseRequestBytes()
	return !c.oneWay
}

func (c *Call) checkResponse(size int) error {
	server := c.conn.server
	if size > framing.MaxMessageBytes {
		return protocol.Errorf(protocol.CodeTooLarge, "response of %d bytes on route %s exceeds the limit of %d", size, c.route.name, framing.MaxMessageBytes)
	}
	return server.filterCall(c.conn.peer, c.route.name)
}

// initialRequestBytes is the most that a request reserves before any of its body has arrived.
const initialRequestBytes = 1 << 10

// readRequest reads until EOF or limit bytes, and returns the count of bytes consumed.
func (c *Call) readRequest(reader io.Reader, limit int) (int, error) {
	c.announcedBytes = limit
	if buffered, isBuffered := reader.(*bufio.Reader); isBuffered && buffered.Buffered() >= limit {
		return c.fillRequest(reader, limit)
	}
	server := c.conn.server
	if server.options.PeersOnly || c.conn.isRegistered.Load() {
		return c.fillRequest(reader, framing.SmallMessageBytes)
	}
	body := server.uploads.addUpload(c, reader)
	count, err := c.fillRequest(body, initialRequestBytes)
	if server.uploads.removeUpload(body) {
		return count, net.ErrClosed
	}
	return count, err
}

// fillRequest makes the buffer and its reservation grow from initialBytes with the bytes received.
func (c *Call) fillRequest(reader io.Reader, initialBytes int) (int, error) {
	for len(c.Request) < c.announcedBytes {
		filled := len(c.Request)
		size := min(c.announcedBytes, max(initialBytes, 4*filled))
		if err := c.reserveRequestBytes(size); err != nil {
			return filled, err
		}
		grown := make([]byte, size)
		copy(grown, c.Request)
		count, err := io.ReadFull(reader, grown[filled:])
		c.Request = grown[:filled+count]
		if err != nil {
			return len(c.Request), err
		}
	}
	return len(c.Request), nil
}

// Blocking adapts a function that may block, such as a long poll, by running
// each call on its own goroutine. ctx is [Call.Context], so the function must
// set its own timeout. [Server.Serve] waits for it to return.
func Blocking(handle func(ctx context.Context, request []byte) ([]byte, error)) Handler {
	return func(call *Call) {
		call.blocking = true
		call.conn.server.goroutines.Go(func() {
			response, err := handle(context.WithValue(call.Context(), callContextKey{}, call), call.Request)
			if err != nil {
				call.Fail(err)
				return
			}
			call.Respond(response)
		})
	}
}

type callContextKey struct{}

// PeerFromContext returns [Call.Peer] inside a [Blocking] or [BlockingCBOR] function.
func PeerFromContext(ctx context.Context) (peer protocol.PublicKey) {
	if call, found := ctx.Value(callContextKey{}).(*Call); found {
		peer = call.Peer()
	}
	return peer
}

// SetSharedValues sets [Call.ListSharedValues] inside a [Blocking] function.
func SetSharedValues(ctx context.Context, values []SharedValue) {
	if call, found := ctx.Value(callContextKey{}).(*Call); found {
		call.ListSharedValues = func() []SharedValue { return values }
	}
}

// IsFromRegisteredNode returns [Call.IsFromRegisteredNode] inside a [Blocking] function.
func IsFromRegisteredNode(ctx context.Context) bool {
	call, found := ctx.Value(callContextKey{}).(*Call)
	return found && call.IsFromRegisteredNode()
}

// IsFromEdge reports, inside a [Blocking] function, whether the caller has proven a key of [Server.SetEdges].
func IsFromEdge(ctx context.Context) bool {
	call, found := ctx.Value(callContextKey{}).(*Call)
	return found && call.conn.isEdge.Load()
}

// GetRegisteredKey returns [Call.GetRegisteredKey] inside a [Blocking] function.
func GetRegisteredKey(ctx context.Context) (key protocol.PublicKey) {
	if call, found := ctx.Value(callContextKey{}).(*Call); found {
		key = call.GetRegisteredKey()
	}
	return key
}

// encodeError returns the status and body that represent err on the wire.
func encodeError(err error) (status uint16, body []byte) {
	code, retryAfter := protocol.CodeInternal, time.Duration(0)
	if refusal, ok := errors.AsType[*protocol.Error](err); ok && refusal.Code >= 400 && refusal.Code <= 599 {
		code, retryAfter = refusal.Code, refusal.RetryAfter
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		code = protocol.CodeUnavailable
	}
	return uint16(code), framing.EncodeRefusal(err.Error(), retryAfter)
}
