package inbound

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// pipeline starts the requests that follow an unanswered inline call, the head, on its HTTP
// connection. Their responses leave in the order of the requests (journal/pipelining.md).
type pipeline struct {
	// mutex is held while readAhead reads the connection.
	mutex sync.Mutex
	// isHeadRunning says that nothing but readAhead uses the connection.
	isHeadRunning  bool
	pipelinedCalls []*pipelinedCall
	// unparsed is what readAhead read after the pipelined calls and could not start.
	unparsed []byte
}

// pipelinedCall is a pipelined call. pipeline.mutex guards its fields.
type pipelinedCall struct {
	isHead bool
	status uint16
	body   []byte
	// spooled, unless it is nil, replaces body.
	spooled *spooledBody
	// releaseBody is nil until there is a response. It ends the count of body as unsent bytes.
	releaseBody context.CancelFunc
}

// setHeadRunning reports whether other requests wait for the head.
func (p *pipeline) setHeadRunning(isRunning bool) (hasBacklog bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isHeadRunning = isRunning
	return len(p.pipelinedCalls)+len(p.unparsed) > 0
}

// readAhead starts the requests that have arrived behind a running head.
func (c *serverConn) readAhead(scratch *inlineScratch) {
	for next, request := c.readPipelinedCall(scratch); next != nil; next, request = c.readPipelinedCall(scratch) {
		if request.err != nil {
			status, body := encodeError(request.err)
			c.answerPipelinedCall(next, status, body, nil)
			continue
		}
		request.call.deliverResponse = func(status uint16, body []byte, spooled *spooledBody) {
			c.answerPipelinedCall(next, status, body, spooled)
		}
		request.runHandler(scratch)
	}
}

func (c *serverConn) readPipelinedCall(scratch *inlineScratch) (next *pipelinedCall, request inlineRequest) {
	p := &c.inline.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isHeadRunning || len(p.pipelinedCalls)+1 >= framing.MaxPipelinedCalls || len(p.unparsed)+len(c.inline.socket.unsent) > 0 {
		return nil, request
	}
	count, _ := c.Conn.Read(scratch.buffer[:]) // readInline gets the same error after the responses.
	if count == 0 {
		return nil, request
	}
	request, isCommon := c.parseInlineRequest(scratch, count)
	if !isCommon {
		p.unparsed = bytes.Clone(scratch.buffer[:count])
		return nil, request
	}
	next = new(pipelinedCall)
	p.pipelinedCalls = append(p.pipelinedCalls, next)
	return next, request
}

func (c *serverConn) answerPipelinedCall(answered *pipelinedCall, status uint16, body []byte, spooled *spooledBody) {
	p := &c.inline.pipeline
	if p.mutex.Lock(); answered.isHead {
		p.mutex.Unlock()
		c.sendHeadResponse(status, body, spooled)
		return
	}
	defer p.mutex.Unlock()
	ctx, releaseBody := context.WithCancel(c.ctx)
	countUntilDone(ctx, int64(len(body)), &c.getByteCounts().responses, &c.unsentBytes)
	answered.status, answered.body, answered.spooled, answered.releaseBody = status, bytes.Clone(body), spooled, releaseBody
}

// appendStoredResponses removes the answered calls that follow the head, whose response is in data. A write for each would cost more, and take a round of the poller.
func (c *serverConn) appendStoredResponses(data []byte) []byte {
	p := &c.inline.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.pipelinedCalls) > 0 && p.pipelinedCalls[0].releaseBody != nil && len(data) < framing.SmallMessageBytes {
		next := p.pipelinedCalls[0]
		prefix := getInlinePrefix(next.status, next.body)
		if prefix == "" || next.spooled != nil {
			break
		}
		data, p.pipelinedCalls = c.inline.socket.poller.appendResponse(data, prefix, next.body), slices.Delete(p.pipelinedCalls, 0, 1)
		next.releaseBody()
	}
	return data
}

// advancePipeline follows a response. It reports whether readAhead had read the next request.
func (c *serverConn) advancePipeline(scratch *inlineScratch) bool {
	p := &c.inline.pipeline
	if p.mutex.Lock(); len(p.pipelinedCalls) == 0 {
		unparsed := p.unparsed
		p.unparsed = nil
		if p.mutex.Unlock(); unparsed != nil {
			c.inline.unparsed = unparsed
			c.transferToGoroutine(nil)
		}
		return unparsed != nil
	}
	p.pipelinedCalls[0].isHead = true
	head := *p.pipelinedCalls[0]
	p.pipelinedCalls, p.isHeadRunning = slices.Delete(p.pipelinedCalls, 0, 1), true
	p.mutex.Unlock()
	switch {
	case head.releaseBody == nil:
		c.readAhead(scratch)
	case len(head.body) > framing.SmallMessageBytes:
		go c.sendStoredResponse(head) // Copying it would delay the poller.
	default:
		c.sendStoredResponse(head)
	}
	return true
}

func (c *serverConn) sendStoredResponse(head pipelinedCall) {
	defer head.releaseBody()
	c.sendHeadResponse(head.status, head.body, head.spooled)
}

func (c *serverConn) sendHeadResponse(status uint16, body []byte, spooled *spooledBody) {
	if spooled != nil {
		c.sendSpooledBody(0, spooled)
	} else {
		c.sendResponse(0, status, body)
	}
}
