package inbound

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

const acceptRetryDelay = 20 * time.Millisecond

// With defaultMaxConnections, four aggregators hold a connection for each of 250,000 sessions. An evicted one costs another handshake.
const defaultMaxConnections, defaultMaxHTTP2Requests = 65536, 16384

// ServerOptions configures a [Server]. A zero limit selects its default.
type ServerOptions struct {
	// Key is the TLS identity that clients pin. Nil selects plaintext, which
	// is allowed only on a loopback address.
	Key *protocol.PrivateKey
	// Certificates are served to clients whose SNI name they match.
	Certificates []CertificateSource
	// RepeatsMLKEM makes every resumed session repeat the post-quantum key exchange, so that a quantum computer
	// cannot read a recording even with a stolen ticket or ticket key. It is off by default because it
	// costs an edge about a tenth more CPU (journal/edge-cpu.md). Turn it on if that threat matters.
	RepeatsMLKEM bool
	// RefusesByQueueDelay applies an admission.Limiter to anonymous calls and handshakes.
	RefusesByQueueDelay bool
	// DefersHedges makes a ClientHello without a ticket wait longer in that limiter. It suits a node to which each client keeps returning.
	DefersHedges bool
	// PeersOnly requires mutual TLS with a key from [Server.SetAllowedPeers].
	PeersOnly bool
	// Filter, if set, refuses a call by returning an error. It runs before the
	// handler and again before the response is sent. For a mounted handler,
	// route is the prefix.
	Filter func(peer protocol.PublicKey, route string) error
	// Logger, if set, reports callers of another release.
	Logger *slog.Logger

	// MaxConnections bounds open connections (default 65,536), and also HTTP/2 requests (default 16,384).
	// A further connection evicts one that has been idle for long.
	MaxConnections int
	// MaxCalls bounds unanswered calls (default 65,536).
	MaxCalls int64
	// MaxRequestBytes bounds the total size of their requests (default 256 MiB).
	MaxRequestBytes int64
	// MaxResponseBytes bounds the total size of unsent responses (default 256 MiB).
	MaxResponseBytes int64
	// Spool, if set, keeps large responses out of that limit.
	Spool *SpoolOptions
	// IOTimeout closes a connection whose handshake, read or write stalls
	// (default 20 s).
	IOTimeout time.Duration
}

// Stats is a snapshot of a server's load.
type Stats struct {
	Connections   int64
	Calls         int64 // unanswered
	RequestBytes  int64 // of unanswered calls
	ResponseBytes int64 // unsent, in memory
	SpooledBytes  int64 // of the unsent responses that are read from files
	Overloads     int64 // calls and connections refused by a limit since the start
	Handshakes    int64 // completed since the start
	Resumptions   int64 // among Handshakes
	QueueDelay    time.Duration
}

type route struct {
	name            string
	maxRequestBytes int
	handler         Handler
	priority        admission.Priority
}

// Server serves routes over HTTP and streams on one port. Register all routes
// before calling Serve.
type Server struct {
	options    ServerOptions
	listener   deadlineListener
	tlsConfig  *tls.Config
	httpServer *fasthttp.Server
	routes     map[string]*route
	mounts     []mount
	// unknownRouteErr, if set, is the refusal of every unknown route and path.
	unknownRouteErr error
	goroutines      sync.WaitGroup
	versionLog      rate.Sometimes

	// nextPollTime and busyUntil are in nanoseconds since clockOrigin. busyUntil is in the future while any poller is busy.
	nextPollTime, busyUntil atomic.Int64
	pollerCount             atomic.Int64
	writesDirectly          bool

	callCount                                  atomic.Int64
	anonymousBytes, edgeBytes, registeredBytes byteCounts
	spool                                      *spool // nil without ServerOptions.Spool
	spooledBytes                               atomic.Int64
	uploads                                    uploadSet
	http2Requests                              *HTTP2Limiter
	overloadCount                              atomic.Int64
	limiter                                    *admission.Limiter

	handshakes                      *handshakeQueue
	handshakeCount, resumptionCount atomic.Int64
	classifyHints                   HintClassifier // may be nil
	sorter                          *socketSorter  // nil without classifyHints
	// connCount is len(conns).
	connCount atomic.Int64

	mutex                sync.Mutex
	conns                map[*serverConn]struct{}
	allowedPeers         []protocol.PublicKey
	registeredNodes      []protocol.PublicKey
	edges                protocol.EdgeList
	registeredConnCounts map[protocol.PublicKey]int
	pollers              []*poller
}

// Listen binds address (host:port; port 0 selects a free port).
func Listen(address string, options ServerOptions) (*Server, error) {
	maxHTTP2Requests := cmp.Or(options.MaxConnections, defaultMaxHTTP2Requests)
	options.MaxConnections = cmp.Or(options.MaxConnections, defaultMaxConnections)
	if limit := GetConnectionLimit(); options.MaxConnections > limit {
		if options.Logger != nil && !options.PeersOnly {
			options.Logger.Warn("the descriptor limit lowers max_connections", "configured", options.MaxConnections, "effective", limit)
		}
		options.MaxConnections = limit
	}
	options.MaxCalls = cmp.Or(options.MaxCalls, 65536)
	options.MaxRequestBytes = cmp.Or(options.MaxRequestBytes, 256<<20)
	options.MaxResponseBytes = cmp.Or(options.MaxResponseBytes, 256<<20)
	options.IOTimeout = cmp.Or(options.IOTimeout, 20*time.Second)
	s := newServer(options, min(maxHTTP2Requests, options.MaxConnections))
	host, _, err := net.SplitHostPort(address)
	switch {
	case err != nil:
	case options.Key != nil:
		s.tlsConfig, err = s.newTLSConfig()
	case options.PeersOnly || len(options.Certificates) > 0:
		err = errors.New("plaintext cannot be combined with peer authentication or certificates")
	case !framing.IsLoopbackHost(host):
		err = errors.New("plaintext is allowed only on a loopback address")
	}
	if err == nil {
		s.listener, err = s.listenForConnections(address)
	}
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	return s, nil
}

// newServer returns a server without a listener. options has its defaults.
func newServer(options ServerOptions, maxHTTP2Requests int) *Server {
	s := &Server{
		options: options, routes: map[string]*route{}, conns: map[*serverConn]struct{}{}, versionLog: rate.Sometimes{Interval: versionLogInterval},
		registeredConnCounts: map[protocol.PublicKey]int{}, handshakes: newHandshakeQueue((runtime.GOMAXPROCS(0) + 1) / 2),
		limiter: admission.NewLimiter(runtime.GOMAXPROCS(0), rand.Uint64()),
	}
	s.Handle(protocol.RoutePing, 0, func(call *Call) { call.Respond(nil) })
	s.httpServer, s.spool = s.newHTTPServer(), newSpool(options.Spool, options.MaxConnections)
	s.http2Requests = NewHTTP2Limiter(max(maxHTTP2Requests, maxConcurrentStreams), options.IOTimeout)
	return s
}

// Address returns the bound host:port.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Endpoint returns the endpoint of the bound address.
func (s *Server) Endpoint() protocol.Endpoint {
	if s.options.Key == nil {
		return protocol.Endpoint{URL: "http://" + s.Address()}
	}
	return protocol.Endpoint{URL: "https://" + s.Address(), PublicKey: s.options.Key.Public()}
}

// Handle registers handler for the route name. Requests larger than
// maxRequestBytes get CodeTooLarge. It panics on an invalid or duplicate route.
func (s *Server) Handle(name string, maxRequestBytes int, handler Handler) {
	if framing.CheckRequest(name, maxRequestBytes) != nil || s.routes[name] != nil {
		panic(fmt.Sprintf("transport: route %q with maxRequestBytes %d is invalid or already registered", name, maxRequestBytes))
	}
	s.routes[name] = &route{name: name, maxRequestBytes: maxRequestBytes, handler: handler, priority: getPriority(name)}
}

// SetAllowedPeers replaces the allow-list of a PeersOnly server and closes the
// connections of keys that are no longer listed.
func (s *Server) SetAllowedPeers(keys []protocol.PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.allowedPeers = slices.Clone(keys)
	for conn := range s.conns {
		if conn.peer != (protocol.PublicKey{}) && !slices.Contains(keys, conn.peer) {
			conn.cancel()
		}
	}
}

// Stats returns the current load.
func (s *Server) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Stats{
		Connections:   int64(len(s.conns)),
		Calls:         s.callCount.Load(),
		RequestBytes:  s.getRequestBytes(),
		ResponseBytes: s.getResponseBytes(), SpooledBytes: s.spooledBytes.Load(),
		Overloads:   s.overloadCount.Load(),
		Handshakes:  s.handshakeCount.Load(),
		Resumptions: s.resumptionCount.Load(),

		QueueDelay: s.limiter.GetQueueDelay(time.Since(clockOrigin)),
	}
}

// Serve accepts connections until ctx ends or Close is called. It then closes
// all connections and waits until no handler is running.
func (s *Server) Serve(ctx context.Context) error {
	defer s.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, s.Close)
	startConn := s.startConn
	if s.classifyHints != nil {
		s.sorter = s.startSocketSorter(ctx)
		startConn = s.sorter.sortSocket
		defer s.sorter.stop()
	}
	for {
		socket, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case isTransientAcceptError(err):
			time.Sleep(acceptRetryDelay)
		case err != nil:
			return fmt.Errorf("accept on %s: %w", s.Address(), err)
		default:
			startConn(ctx, socket)
		}
	}
}

// Close releases the port, which also ends Serve.
func (s *Server) Close() { _ = s.listener.Close() }

// startCall admits a call of requestBytes bytes on the route name.
func (s *Server) startCall(conn *serverConn, name []byte, requestBytes int) (*Call, error) {
	route := s.routes[string(name)]
	if route == nil {
		return nil, s.refuseUnknownRoute(conn.peer, string(name))
	}
	if err := s.filterCall(conn.peer, route.name); err != nil {
		return nil, err
	}
	if err := route.checkRequestSize(requestBytes); err != nil {
		return nil, err
	}
	if err := conn.checkQueueDelay(route); err != nil {
		return nil, err
	}
	if err := conn.admitCall(); err != nil {
		return nil, err
	}
	return &Call{conn: conn, route: route}, nil
}

func (r *route) checkRequestSize(size int) error {
	if size > r.maxRequestBytes {
		return protocol.Errorf(protocol.CodeTooLarge, "request of %d bytes on route %s exceeds the limit of %d", size, r.name, r.maxRequestBytes)
	}
	return nil
}

func (s *Server) filterCall(peer protocol.PublicKey, route string) error {
	if s.options.Filter == nil {
		return nil
	}
	return s.options.Filter(peer, route)
}

var clockOrigin = time.Now()

// EnableDirectWrites makes [Call.Respond] write a small HTTP response to the socket itself, and uses few pollers. That saves
// thread wake-ups if the goroutines that respond have nothing more urgent to do. It must precede Serve.
func (s *Server) EnableDirectWrites() { s.writesDirectly = true }

// DeferPolling lets a busy server leave new requests unread until deadline or PollRequests,
// which saves thread wake-ups when their handlers would only queue them.
func (s *Server) DeferPolling(deadline time.Time) {
	s.nextPollTime.Store(int64(deadline.Sub(clockOrigin)))
}

// ResumePolling ends the effect of DeferPolling.
func (s *Server) ResumePolling() {
	if s.getDeferral() > 0 {
		s.nextPollTime.Store(0)
		s.wakePollers()
	}
}

func (s *Server) getDeferral() time.Duration {
	return time.Duration(s.nextPollTime.Load()) - time.Since(clockOrigin)
}
