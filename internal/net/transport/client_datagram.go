package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/datagram"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxDatagramCalls bounds the sockets for one endpoint. Further calls use connections, whose handshakes they share.
	maxDatagramCalls = 8
	// minPaddedBytes lets a view answer or a log status return without a second request.
	minPaddedBytes = 640
	// probeDelay is the silence after which a path that has not answered before is probed. Most answers come sooner.
	probeDelay = 100 * time.Millisecond
	// openPathHedgeDelay is how long the calls on a path that passes datagrams may stay unanswered before one is hedged. The handshakes
	// of all its clients would slow a slow node further, but one whose datagram port is flooded can answer only over a connection.
	openPathHedgeDelay = 3 * time.Second
	// timedOutDuration is the timeout of a view query. After so long without an answer the next call is hedged at once, because it may carry a victim's view.
	timedOutDuration = 2 * time.Second
)

// DatagramOptions makes a [Client] call some routes over UDP, so that the server needs no handshake and keeps no connection.
// A call continues over a connection if it gets no answer or is too large. An endpoint without TLS or a pinned
// key, with a path, or behind HTTPS_PROXY gets no datagram.
type DatagramOptions struct {
	Routes []string
	// Dial opens a connected UDP socket.
	Dial DialFunc
	// GetTimeout returns the time after which a datagram that a node answers at once counts as lost.
	GetTimeout func() time.Duration
	// Network is shared by the clients on one host.
	Network *DatagramNetwork
}

// DatagramNetwork is the latest observation of any endpoint, and the assumption for one that has none. The zero value has no observation.
type DatagramNetwork struct{ isBlocked, isOpen atomic.Bool }

type hedgeDelayContextKey struct{}

// WithDatagramHedgeDelay returns a context under which a call also uses a connection once its datagrams have been unanswered for delay, or sooner.
func WithDatagramHedgeDelay(ctx context.Context, delay time.Duration) context.Context {
	return context.WithValue(ctx, hedgeDelayContextKey{}, delay)
}

// DialUDP is the usual [DatagramOptions.Dial].
func DialUDP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", address)
}

// datagramPath is what a Client knows about the UDP port of its endpoint.
type datagramPath struct {
	options *DatagramOptions
	address string
	// ctx ends when the Client is closed.
	ctx       context.Context
	cancel    context.CancelFunc
	nodeKey   protocol.PublicKey
	key       atomic.Pointer[datagram.Key]
	callCount atomic.Int32
	// answeredAddress is the IP address and port that answered the latest call, or nil. It saves a DNS query.
	answeredAddress atomic.Pointer[string]
	// unansweredTime is the total duration of the calls since the latest answer.
	unansweredTime atomic.Int64
	// isBlocked says that only a connection answered the latest call.
	isBlocked atomic.Bool
}

// newDatagramPath returns nil unless target may get datagrams.
func newDatagramPath(target target, nodeKey protocol.PublicKey, options *DatagramOptions) *datagramPath {
	if options == nil || target.tlsConfig == nil || nodeKey.IsZero() || target.pathPrefix != "" || target.proxy != nil {
		return nil
	}
	p := &datagramPath{options: options, address: target.address, nodeKey: nodeKey}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// getKey returns one key for the Client's lifetime, so that only its first request costs a key exchange.
func (p *datagramPath) getKey() (key *datagram.Key, err error) {
	if key = p.key.Load(); key == nil {
		key, err = datagram.GenerateKey(p.nodeKey)
		p.key.Store(key)
	}
	return key, err
}

// HasDatagrams reports whether the client may send datagrams to its endpoint.
func (c *Client) HasDatagrams() bool { return c.datagrams != nil }

// IsReachable reports whether the endpoint has answered a datagram or a probe, and no call has shown it to be down since.
func (c *Client) IsReachable() bool {
	return c.datagrams != nil && c.datagrams.answeredAddress.Load() != nil
}

// acceptsCall is false for a nil path.
func (p *datagramPath) acceptsCall(route string, request []byte) bool {
	return p != nil && len(request) <= datagram.MaxBodyBytes && slices.Contains(p.options.Routes, route) && p.ctx.Err() == nil
}

// roundTrip returns the first result, of the datagrams or of their hedge over pool.
func (p *datagramPath) roundTrip(ctx context.Context, pool roundTripper, route string, request []byte) (response, error) {
	defer p.callCount.Add(-1)
	if p.callCount.Add(1) > maxDatagramCalls {
		return pool.roundTrip(ctx, route, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	var hedge sync.WaitGroup
	defer hedge.Wait()
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	callPool := sync.OnceValues(func() (response, error) {
		defer cancel()
		if err := ctx.Err(); err != nil {
			return response{}, err
		}
		return pool.roundTrip(ctx, route, request)
	})
	result, err := p.exchangeDatagrams(ctx, &datagram.Request{Route: route, Body: request}, func() { hedge.Go(func() { _, _ = callPool() }) })
	if err == nil && result.OmittedBytes == 0 {
		return response{status: int(result.Status), body: result.Body}, nil
	}
	fallback, fallbackErr := callPool()
	if fallbackErr == nil && p.answeredAddress.Load() == nil {
		p.recordOutcome(nil)
	}
	return fallback, fallbackErr
}

func (p *datagramPath) recordOutcome(answeredAddress *string) {
	p.answeredAddress.Store(answeredAddress)
	p.isBlocked.Store(answeredAddress == nil)
	p.options.Network.isBlocked.Store(answeredAddress == nil)
	p.options.Network.isOpen.Store(answeredAddress != nil)
}

// exchangeDatagrams sends request until it is answered, the port is unreachable or ctx ends. It calls startHedge at most once.
// The response has OmittedBytes only if no padding would let the body pass.
func (p *datagramPath) exchangeDatagrams(ctx context.Context, request *datagram.Request, startHedge func()) (datagram.Response, error) {
	exchange, address := datagramExchange{request: request, timeout: p.options.GetTimeout(), startHedge: startHedge}, p.address
	exchange.probeAt, exchange.hedgeAt = probeDelay, probeDelay+exchange.timeout
	if unansweredTime := time.Duration(p.unansweredTime.Load()); unansweredTime < timedOutDuration {
		exchange.openPathHedgeAt = openPathHedgeDelay - unansweredTime
	}
	if answered := p.answeredAddress.Load(); answered != nil {
		address, exchange.probeAt, exchange.hedgeAt = *answered, never, exchange.openPathHedgeAt
	} else if p.isBlocked.Load() || p.options.Network.isBlocked.Load() {
		exchange.probeAt, exchange.hedgeAt = 0, 0
	} else if p.options.Network.isOpen.Load() { // Only a firewall at this node would block the path.
		exchange.probeAt, exchange.hedgeAt = exchange.timeout, exchange.timeout+exchange.getRetransmissionDelay()
	}
	if delay, found := ctx.Value(hedgeDelayContextKey{}).(time.Duration); found {
		exchange.probeAt, exchange.hedgeAt, exchange.openPathHedgeAt = min(exchange.probeAt, delay/2), min(exchange.hedgeAt, delay), min(exchange.openPathHedgeAt, delay)
	}
	socket, err := p.options.Dial(ctx, address)
	if err != nil {
		return datagram.Response{}, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	key, err := p.getKey()
	if err != nil {
		return datagram.Response{}, err
	}
	recordAnswer := func() { p.recordOutcome(new(socket.RemoteAddr().String())) }
	exchange.onEcho = recordAnswer
	start := time.Now()
	result, err := exchange.run(socket, key)
	if err == nil {
		p.unansweredTime.Store(0)
		recordAnswer()
		return result, nil
	}
	if p.unansweredTime.Add(int64(time.Since(start))); !exchange.isEchoed && (exchange.hedgeAt == never || ctx.Err() == nil) {
		p.answeredAddress.Store(nil) // The node may have moved.
	}
	return result, err
}
