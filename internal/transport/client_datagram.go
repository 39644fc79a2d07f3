package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/transport/datagram"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxDatagramCalls bounds the sockets for one endpoint. Further calls use connections, whose handshakes they share.
	maxDatagramCalls = 8
	// minPaddedBytes lets a view answer or a log status return without a second request.
	minPaddedBytes = 640
	// A connection is tried too after so many unanswered transmissions: the first number until the endpoint has answered a datagram.
	initialTransmissions, establishedTransmissions = 2, 4
)

// DatagramOptions makes a [Client] call some routes over UDP, so that the server needs no handshake and keeps no connection.
// A call continues over a connection if it gets no answer or is too large. An endpoint without TLS or a pinned
// key, with a path, or behind HTTPS_PROXY gets no datagram. Clients on one network may share the options.
type DatagramOptions struct {
	Routes []string
	// Dial opens a connected UDP socket.
	Dial DialFunc
	// GetTimeout returns the time after which a request is sent again.
	GetTimeout func() time.Duration

	// isBlocked is the latest observation of any endpoint, and the assumption for one that has none.
	isBlocked atomic.Bool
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
	if err != nil && fallbackErr == nil {
		p.recordOutcome(nil)
	}
	return fallback, fallbackErr
}

func (p *datagramPath) recordOutcome(answeredAddress *string) {
	p.answeredAddress.Store(answeredAddress)
	p.isBlocked.Store(answeredAddress == nil)
	p.options.isBlocked.Store(answeredAddress == nil)
}

// planExchange returns the address to dial, and the number of unanswered transmissions that start the hedge.
func (p *datagramPath) planExchange() (address string, hedgeThreshold int) {
	if answered := p.answeredAddress.Load(); answered != nil {
		return *answered, establishedTransmissions
	}
	if p.isBlocked.Load() || p.options.isBlocked.Load() {
		return p.address, 0
	}
	return p.address, initialTransmissions
}

// exchangeDatagrams sends request until it is answered, the port is unreachable or ctx ends. It calls startHedge at most once.
// The response has OmittedBytes only if no padding would let the body pass.
func (p *datagramPath) exchangeDatagrams(ctx context.Context, request *datagram.Request, startHedge func()) (datagram.Response, error) {
	address, hedgeThreshold := p.planExchange()
	socket, err := p.options.Dial(ctx, address)
	if err != nil {
		return datagram.Response{}, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	exchange := datagramExchange{socket: socket, responses: map[datagram.MessageID]*datagram.Assembly{}}
	if exchange.key, err = p.getKey(); err != nil {
		return datagram.Response{}, err
	}
	timeout, paddedBytes := p.options.GetTimeout(), minPaddedBytes
	for transmissionCount := 0; ; transmissionCount++ {
		if transmissionCount == hedgeThreshold {
			startHedge()
		}
		if transmissionCount >= hedgeThreshold {
			timeout *= 2
		}
		request.Padding = make([]byte, max(0, paddedBytes-len(request.Body)))
		result, err := exchange.sendAndReceive(request, timeout)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			p.answeredAddress.Store(nil) // The node may have moved.
			continue
		} else if err != nil {
			return result, err
		}
		p.recordOutcome(new(socket.RemoteAddr().String()))
		neededBytes := int(min(result.OmittedBytes, datagram.MaxBodyBytes)) / datagram.MaxAmplification
		if result.OmittedBytes > datagram.MaxBodyBytes || neededBytes <= paddedBytes {
			return result, nil
		}
		paddedBytes = neededBytes
	}
}

// datagramExchange is the socket of one call.
type datagramExchange struct {
	socket net.Conn
	key    *datagram.Key
	// responses has an element for each transmission, because the response to an earlier one may still arrive.
	responses map[datagram.MessageID]*datagram.Assembly
}

// sendAndReceive ignores every datagram that is not an authentic response to a transmission of this exchange.
func (e *datagramExchange) sendAndReceive(request *datagram.Request, timeout time.Duration) (datagram.Response, error) {
	var id datagram.MessageID
	_, _ = rand.Read(id[:]) // never fails
	e.responses[id] = new(datagram.Assembly)
	err := e.socket.SetReadDeadline(time.Now().Add(timeout))
	for _, encoded := range e.key.SealRequest(id, request) {
		if err == nil {
			_, err = e.socket.Write(encoded)
		}
	}
	for buffer := make([]byte, datagram.MaxDatagramBytes); err == nil; {
		var byteCount int
		byteCount, err = e.socket.Read(buffer)
		fragment, isValid := datagram.ParseFragment(buffer[:byteCount])
		if !isValid || e.responses[fragment.ID] == nil {
			continue
		}
		if message := e.responses[fragment.ID].AddFragment(fragment); message != nil {
			if result, err := e.key.OpenResponse(fragment.ID, message); err == nil {
				return result, nil
			}
		}
	}
	return datagram.Response{}, fmt.Errorf("datagram call of route %s: %w", request.Route, err)
}
