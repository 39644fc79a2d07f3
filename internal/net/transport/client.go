package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

var errClientClosed = errors.New("client is closed")

// ErrSuperseded is the [context.Cause] of a call that another node has answered. A dial for that call alone is abandoned.
var ErrSuperseded = errors.New("another node has answered")

// Caller is the request/response method of [Client] and [Peer].
type Caller interface {
	Call(ctx context.Context, route string, request []byte) ([]byte, error)
}

// ClientOptions configures a [Client] or a [Peer]. The zero value is valid.
type ClientOptions struct {
	// Stream selects multiplexed frames instead of one HTTP request per call.
	// It costs about a third of the server CPU (journal/transport.md). It is
	// off by default because an HTTP proxy may not forward the upgrade; turn it
	// on for a direct connection that carries many calls.
	Stream bool
	// MaxConnections bounds the connections (default: 256 for HTTP, 4 for
	// streams). A further stream opens only when the earlier ones are busy.
	MaxConnections int
	// PrefersOneConnection makes a few overlapping HTTP calls take turns, because a running call ends sooner than a handshake.
	// It suits a client's session (journal/client-session.md). It is off by default because a node's long poll would delay its other calls.
	PrefersOneConnection bool
	// HasDialBudget, with PrefersOneConnection, opens no connection for the short calls behind an unanswered one until
	// [Client.ReplaceIfSilent] asks for it. It suits a caller that fails over between nodes, and counts its dials to all of them.
	HasDialBudget bool
	// MaxResponseBytes bounds one response (default MaxMessageBytes).
	MaxResponseBytes int
	// IdleTimeout replaces a stream on which not even a heartbeat has arrived
	// (default 5 s; must exceed 1 s, or 2 s with Key).
	IdleTimeout time.Duration
	// Filter, if set, fails a call by returning an error. It runs before the
	// request is sent and again when the response has arrived.
	Filter func(route string) error
	// Key, if set, identifies the calling node to a server that reserves capacity for it.
	Key *protocol.PrivateKey
	// SessionCache keeps the endpoint's TLS resumption tickets (default: a new [TicketCache]).
	SessionCache tls.ClientSessionCache
	// Dial opens each connection (default [DialTCP]).
	Dial DialFunc
	// OnDial, if set, gets each stage of the dial that began at start. It must not block or call the client.
	OnDial func(start time.Time, stage DialStage)
}

// roundTripper is a pool of connections to one server.
type roundTripper interface {
	roundTrip(ctx context.Context, route string, request []byte) (response, error)
	hasConnection() bool
	close()
}

type response struct {
	status int
	body   []byte
	// lacksRefusalHeader is false on a stream, whose responses are always the node's.
	lacksRefusalHeader bool
}

// Client calls one endpoint. It connects on demand, replaces failed
// connections, and is meant to be shared by any number of goroutines.
type Client struct {
	endpoint protocol.Endpoint
	filter   func(route string) error
	pool     roundTripper
}

// NewClient validates endpoint and returns a client without connecting. An
// https endpoint must present its PublicKey or a certificate from the system
// roots. An http endpoint must be a loopback address.
func NewClient(endpoint protocol.Endpoint, options ClientOptions) (*Client, error) {
	target, err := parseEndpoint(endpoint, options)
	if err != nil {
		return nil, err
	}
	client := &Client{endpoint: endpoint, filter: options.Filter}
	if options.Stream {
		client.pool = newStreamPool(target, options, framing.PublicFlushInterval)
	} else {
		client.pool = newHTTPPool(target, options)
	}
	return client, nil
}

// Endpoint returns the endpoint that the client calls.
func (c *Client) Endpoint() protocol.Endpoint { return c.endpoint }

// HasConnection reports whether a connection is open or being opened.
func (c *Client) HasConnection() bool { return c.pool.hasConnection() }

// Call sends request and returns the response, which the caller owns. request
// is not retained. The error is ctx.Err() if ctx ended, and otherwise a
// *protocol.Error: the server's refusal, or CodeUnavailable if the connection failed.
func (c *Client) Call(ctx context.Context, route string, request []byte) ([]byte, error) {
	if err := cmp.Or(ctx.Err(), framing.CheckRequest(route, len(request)), c.filterCall(route)); err != nil {
		return nil, err
	}
	result, err := c.pool.roundTrip(ctx, route, request)
	return c.convertResult(ctx, route, result, err)
}

// convertResult turns the outcome of a round trip into that of [Client.Call].
func (c *Client) convertResult(ctx context.Context, route string, result response, err error) ([]byte, error) {
	if err != nil {
		_, hasOtherKey := errors.AsType[pinError](err)
		isUnreachable, isHintRefused := IsUnreachable(err), isHintRefusal(err)
		if _, refused := errors.AsType[*protocol.Error](err); !refused {
			err = protocol.Errorf(protocol.CodeUnavailable, "call %s%s: %v", c.endpoint.URL, route, err)
		}
		switch {
		case hasOtherKey:
			err = fmt.Errorf("%w: %w", ErrKeyMismatch, err)
		case isUnreachable:
			err = unreachableError{err}
		case isHintRefused:
			err = fmt.Errorf("%w: %w", ErrHintRefused, err)
		}
		return nil, cmp.Or(ctx.Err(), err)
	}
	if err := c.filterCall(route); err != nil {
		return nil, err
	}
	if result.status != framing.StatusOK && result.lacksRefusalHeader {
		return nil, unattributedError{newRefusal(result.status, result.body)}
	} else if result.status != framing.StatusOK {
		return nil, newRefusal(result.status, result.body)
	}
	return result.body, nil
}

// unattributedError is an HTTP error status without framing.RefusalHeader.
type unattributedError struct{ error }

func (e unattributedError) Unwrap() error { return e.error }

// MayBeFromProxy reports whether err is an HTTP error status that is not known to come from the node.
func MayBeFromProxy(err error) bool { return errors.As(err, new(unattributedError)) }

func newRefusal(status int, body []byte) error {
	message, retryAfter := framing.DecodeRefusal(body)
	return &protocol.Error{Code: protocol.ErrorCode(status), Message: message, RetryAfter: retryAfter}
}

// Close closes all connections and fails current and later calls.
func (c *Client) Close() { c.pool.close() }

func (c *Client) filterCall(route string) error {
	if c.filter == nil {
		return nil
	}
	return c.filter(route)
}

func newResponseSizeError(limit int) error {
	return protocol.Errorf(protocol.CodeTooLarge, "response exceeds the client's limit of %d bytes", limit)
}
