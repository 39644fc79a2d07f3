package inbound

import (
	"bufio"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/protocol"
)

// A read and a write of a socket cost more than serving a small call, so refusals that are answered one by one
// take the capacity that would end them. After one, an anonymous stream has its buffered calls of that
// route refused undecoded, and waits for a turn before it reads again (journal/connection-admission.md).
const (
	turnsPerCoreSecond = 1000
	maxTurnDelay       = 250 * time.Millisecond
)

var (
	routeOverloadedBody = []byte("this route is overloaded")
	errRouteOverloaded  = protocol.Errorf(protocol.CodeOverloaded, "%s", routeOverloadedBody)
)

// streamTurns belongs to the process, as the cores do.
var streamTurns = rate.NewLimiter(rate.Limit(turnsPerCoreSecond*runtime.GOMAXPROCS(0)), 1)

// streamOverload is the latest refusal by a handler. Only the stream's reader uses it.
type streamOverload struct {
	route *route
	// requestBytes is the size of the refused request. A smaller one may still be admitted.
	requestBytes int
}

// recordHandlerResult is called when the handler of call has returned.
func (c *serverConn) recordHandlerResult(call *Call, requestBytes int) {
	if call.isOverloaded.Load() && !c.isRegistered.Load() && c.peer.IsZero() {
		c.overload = streamOverload{call.route, requestBytes}
		c.runWhenDrained(waitForTurn)
	}
}

// expireOverload is called before each frame.
func (c *serverConn) expireOverload(reader *bufio.Reader) {
	if reader.Buffered() == 0 {
		c.overload.route = nil
	}
}

func (c *serverConn) startStreamCall(name []byte, requestBytes int) (*Call, error) {
	if refused := &c.overload; refused.route != nil && refused.route.name == string(name) && 2*requestBytes >= refused.requestBytes {
		return nil, c.server.recordOverload(errRouteOverloaded)
	}
	return c.server.startCall(c, name, requestBytes)
}

func waitForTurn() {
	if streamTurns.Tokens() < -float64(streamTurns.Limit())*maxTurnDelay.Seconds() {
		time.Sleep(maxTurnDelay)
	} else {
		time.Sleep(streamTurns.Reserve().Delay())
	}
}
