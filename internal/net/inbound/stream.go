package inbound

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// streamSource lets any byte keep a stream open between frames, and requires progress inside one.
type streamSource struct {
	idle          framing.IdleTimeoutReader
	progress      progressReader
	isInsideFrame bool
}

func (s *streamSource) Read(buffer []byte) (int, error) {
	if s.isInsideFrame {
		return s.progress.Read(buffer)
	}
	return s.idle.Read(buffer)
}

// serveStream completes the upgrade and serves frames until the connection fails.
func (c *serverConn) serveStream() {
	defer c.cancel()
	server, timeout := c.server, c.server.options.IOTimeout
	if c.SetWriteDeadline(time.Now().Add(timeout)) != nil {
		return
	}
	if _, err := io.WriteString(c.Conn, framing.UpgradeResponse); err != nil {
		return
	}
	flushInterval := framing.PublicFlushInterval
	if server.options.PeersOnly || c.isRegistered.Load() {
		flushInterval = 0
	}
	c.stream = framing.NewFrameWriter(flushInterval, &c.getByteCounts().responses)
	c.stream.IsBatched = func() bool { return server.getDeferral() > 0 }
	c.markStream()
	server.goroutines.Go(func() {
		_ = c.stream.Run(c.ctx, c.Conn, timeout)
		c.stream.Close()
		c.cancel()
	})
	c.streamSource = streamSource{idle: framing.IdleTimeoutReader{Conn: c.Conn, Timeout: timeout}, progress: *c.newProgressReader(c.Conn, c.SetReadDeadline)}
	reader := bufio.NewReaderSize(&c.streamSource, framing.ReadBufferBytes)
	for c.serveFrame(reader) == nil {
		c.throttleRefusals()
	}
}

// throttleRefusals stops reading from a client that has a backlog while the
// shared response budget is exhausted, since every refusal adds to the backlog.
func (c *serverConn) throttleRefusals() {
	for c.getBacklogBytes() > framing.ChunkBytes && c.isResponseLimitReached(c.server.options.MaxResponseBytes) {
		time.Sleep(10 * time.Millisecond) // closing the writer clears the backlog
	}
}

// serveFrame reads and dispatches one frame. An error ends the connection; a
// refused call does not.
func (c *serverConn) serveFrame(reader *bufio.Reader) error {
	c.expireOverload(reader)
	c.streamSource.isInsideFrame = false
	header, err := framing.ReadFrameHeader(reader)
	if err != nil {
		return err
	}
	c.streamSource.isInsideFrame, c.streamSource.progress.remainingBytes = true, 0
	// A message stops counting against the limits when its handler returns, so only a peer may send one.
	isMessage := header.Kind == framing.FrameMessage && c.server.options.PeersOnly
	if (header.Kind != framing.FrameRequest && !isMessage) || header.Argument > framing.MaxRouteBytes {
		return fmt.Errorf("invalid client frame: kind %d, route length %d", header.Kind, header.Argument)
	}
	name, err := reader.Peek(int(header.Argument))
	if err != nil {
		return err
	}
	size := int(header.PayloadBytes)
	call, err := c.startStreamCall(name, size)
	_, _ = reader.Discard(len(name)) // cannot fail after Peek
	if err != nil {
		return c.refuseFrame(reader, header, size, err)
	}
	call.id, call.oneWay = header.CallID, isMessage
	if consumed, err := call.readRequest(reader, size); err != nil {
		call.finish()
		if _, ok := errors.AsType[*protocol.Error](err); !ok {
			return err
		}
		return c.refuseFrame(reader, header, size-consumed, err)
	}
	call.route.handler(call)
	c.recordHandlerResult(call, size)
	if call.oneWay && !call.blocking {
		call.finish()
	}
	return nil
}

func (c *serverConn) refuseFrame(reader *bufio.Reader, header framing.FrameHeader, unreadBytes int, refusal error) error {
	switch {
	case header.Kind != framing.FrameRequest:
	case errors.Is(refusal, errRouteOverloaded): // This is most calls of a flood.
		c.sendResponse(header.CallID, uint16(protocol.CodeOverloaded), routeOverloadedBody)
	default:
		c.sendError(header.CallID, refusal)
	}
	_, err := reader.Discard(unreadBytes)
	return err
}
