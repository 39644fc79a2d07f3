package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// hintDialDelay is how long a call waits for a handshake that lacks its hint. It exceeds the two round trips of a phone.
const hintDialDelay = 500 * time.Millisecond

// ErrHintRefused says that the node has read the hints of a ClientHello, and has had no room for its connection. Nothing authenticates that.
var ErrHintRefused = errors.New("the node is overloaded")

func isHintRefusal(err error) bool {
	alert, found := errors.AsType[*net.OpError](err)
	return found && alert.Op == "remote error" && alert.Err.Error() == tls.AlertError(framing.AlertHintRefused).Error()
}

type hintKey struct{}

// hint is the value of hintKey.
type hint struct {
	name   string // for ALPN
	onSent func()
}

// WithHint makes an HTTP call that needs a connection send content in the ClientHello, unencrypted, so that the node can
// serve that handshake first (journal/view-hints.md). content has at most 241 bytes. A node or proxy that knows no hints ignores it.
// onSent, unless it is nil, runs on its own goroutine when the node has accepted a connection for that ClientHello.
func WithHint(ctx context.Context, content []byte, onSent func()) context.Context {
	return context.WithValue(ctx, hintKey{}, hint{framing.ProtocolHintPrefix + string(content), onSent})
}

func (t target) getTLSConfig() *tls.Config {
	if t.takeHints == nil {
		return t.tlsConfig
	}
	hints := t.takeHints()
	if len(hints) == 0 {
		return t.tlsConfig
	}
	config := t.tlsConfig.Clone()
	config.NextProtos = slices.Concat(config.NextProtos, hints)
	return config
}

// takeHints returns the distinct hints of the latest waiters that no ClientHello has had.
func (p *connPool) takeHints() (hints []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for element := p.waiters.Back(); element != nil && len(hints) < framing.MaxHints; element = element.Prev() {
		waiting := element.Value.(*connWaiter)
		if name := waiting.hint.name; name != "" && !slices.Contains(hints, name) {
			hints = append(hints, name)
		}
		if waiting.hint.onSent != nil {
			go waiting.hint.onSent()
		}
		waiting.hint = hint{}
	}
	if len(hints) > 0 {
		p.sentHints = hints
	}
	return hints
}

// The caller of each method below holds the mutex.

// addHint gives waiting the hint of ctx, if that has one. The call runs stop when it waits no more.
func (p *connPool) addHint(ctx context.Context, waiting *connWaiter) (stop func() bool) {
	added, found := ctx.Value(hintKey{}).(hint)
	if !found || p.target.tlsConfig == nil {
		return func() bool { return false }
	}
	waiting.hint = added
	// The provider can start a handshake that is queued for seconds, with a harmless view, just before it cheats.
	return time.AfterFunc(hintDialDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		isBehindHandshake := !p.handshakeTime.IsZero() && !p.handshakeTime.Before(p.dialTime)
		if isBehindHandshake && p.hasNewHint() && p.dialCount < min(minConcurrentDials, p.maxConns-len(p.open)) {
			p.startDial()
		}
	}).Stop
}

// hasNewHint reports whether a waiter has a hint that the node has not just received.
func (p *connPool) hasNewHint() bool {
	for element := p.waiters.Back(); element != nil; element = element.Prev() {
		if name := element.Value.(*connWaiter).hint.name; name != "" && !slices.Contains(p.sentHints, name) {
			return true
		}
	}
	return false
}
