package inbound

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// This file lets the owner of a server rank a connection by the hints in its ClientHello, before any costly step (journal/view-hints.md).

// Up to maxExcessSockets may wait for admission beyond MaxConnections, in the reserved descriptors. The addresses of registered nodes have a further quarter.
const maxExcessSockets = 512

// At 10,000 dials a second, the accept queue of 4,096 is full after 400 ms.
const acceptHelpInterval, maxHelpedAccepts = 5 * time.Millisecond, 1024

// HandshakeClass selects the queue in which a ClientHello waits. The queues that have waiters take turns.
type HandshakeClass uint8

// The classes, in ascending priority. All but the first are exempt from refusal, and are evicted last.
const (
	// HandshakeOrdinary is the class of a connection without a hint. A connection does not leave it.
	HandshakeOrdinary HandshakeClass = iota
	// HandshakeUndecided waits in the ordinary queue until its class changes.
	HandshakeUndecided
	HandshakeElevated
	HandshakeUrgent
)

// HintClassifier gets the hints of one ClientHello, which anyone can forge, and must neither block nor retain them.
// It returns nil for an ordinary connection, or a function that returns the current class while the connection waits.
type HintClassifier func(hints [][]byte) (getClass func() HandshakeClass)

// SetHintClassifier makes a TLS server rank its handshakes by the hints of transport.WithHint. It must precede Serve.
func (s *Server) SetHintClassifier(classifier HintClassifier) {
	if s.tlsConfig != nil {
		s.classifyHints = classifier
	}
}

// helloClass is the result of a HintClassifier. The zero value stands for a ClientHello that it has not seen.
type helloClass struct {
	isKnown, hasHints bool
	get               func() HandshakeClass
}

// classifyHello takes the start of a connection's first record.
func (s *Server) classifyHello(record []byte) (class helloClass) {
	if s.classifyHints == nil {
		return class
	}
	hints, isKnown := parseHints(record)
	if class.isKnown = isKnown; len(hints) > 0 {
		class.get, class.hasHints = s.classifyHints(hints), true
	}
	return class
}

// parseHints returns up to framing.MaxHints hints of a ClientHello (RFC 8446, section 4.1.2), and whether record includes its
// ALPN extension. record may be truncated, because a ClientHello with ML-KEM has two TCP segments.
func parseHints(record cryptobyte.String) (hints [][]byte, hasProtocols bool) {
	const extensionALPN, extensionsLengthBytes = 16, 2
	var extension, names, name cryptobyte.String
	if !skipToExtensions(&record) || !record.Skip(extensionsLengthBytes) {
		return nil, false
	}
	for kind := uint16(0); record.ReadUint16(&kind) && record.ReadUint16LengthPrefixed(&extension); {
		if kind != extensionALPN || !extension.ReadUint16LengthPrefixed(&names) {
			continue
		}
		for len(hints) < framing.MaxHints && names.ReadUint8LengthPrefixed(&name) {
			if hint, found := bytes.CutPrefix(name, []byte(framing.ProtocolHintPrefix)); found {
				hints = append(hints, hint)
			}
		}
		return hints, true
	}
	return nil, false
}

// socketSorter keeps the kernel's accept queue short, which would otherwise drop the SYNs of urgent connections with all others.
// It starts those at once. Ordinary sockets wait for Server.startClassifiedConn in pending, and are closed if that has no room.
type socketSorter struct {
	server *Server
	ctx    context.Context
	// excessLimit is maxExcessSockets, or less under a low descriptor limit.
	excessLimit int
	// lastAcceptTime is in nanoseconds since clockOrigin.
	lastAcceptTime atomic.Int64
	// running is read-locked by each helpAccept, and locked for good when pending is closed.
	running sync.RWMutex
	pending chan pendingSocket
}

type pendingSocket struct {
	socket net.Conn
	class  helloClass
}

// startSocketSorter returns a sorter that needs stop after the last sortSocket.
func (s *Server) startSocketSorter(ctx context.Context) *socketSorter {
	excessLimit := min(maxExcessSockets, GetConnectionLimit()/8)
	sorter := &socketSorter{server: s, ctx: ctx, excessLimit: excessLimit, pending: make(chan pendingSocket, s.options.MaxConnections+2*excessLimit)}
	s.goroutines.Go(func() {
		for next := range sorter.pending {
			if ctx.Err() != nil {
				_ = next.socket.Close()
			} else {
				s.startClassifiedConn(ctx, next.socket, next.class)
			}
		}
	})
	return sorter
}

func (s *socketSorter) stop() {
	s.running.Lock()
	close(s.pending)
}

func (s *socketSorter) sortSocket(ctx context.Context, socket net.Conn) {
	server, buffer := s.server, firstRecordPool.Get().(*[maxFirstRecordBytes]byte)
	s.lastAcceptTime.Store(int64(time.Since(clockOrigin)))
	class := server.classifyHello(peekSocket(socket, buffer[:]))
	if firstRecordPool.Put(buffer); class.get != nil {
		if conn := server.addConn(ctx, socket, class); conn != nil {
			go conn.serve()
		}
		return
	}
	excess := len(s.pending) - max(server.options.MaxConnections-int(server.connCount.Load()), 0)
	if excess < s.excessLimit || (excess < s.excessLimit+s.excessLimit/reserveDivisor && server.handshakes.isNodeSource(getSourcePrefix(socket.RemoteAddr()))) {
		select {
		case s.pending <- pendingSocket{socket, class}:
			return
		default:
		}
	}
	if server.overloadCount.Add(1); class.hasHints {
		sendHintRefusal(socket)
	}
	refuseSocket(socket)
}

// helpAccept empties the accept queue if nothing has for acceptHelpInterval. Goroutines have no priorities, so under load that of
// Serve waits for hundreds of milliseconds behind those of the connections, which therefore call this. s may be nil.
func (s *socketSorter) helpAccept() {
	if s == nil {
		return
	}
	now, last := time.Since(clockOrigin), s.lastAcceptTime.Load()
	if now-time.Duration(last) < acceptHelpInterval || !s.lastAcceptTime.CompareAndSwap(last, int64(now)) || !s.running.TryRLock() {
		return
	}
	defer s.running.RUnlock()
	for range maxHelpedAccepts {
		socket := acceptQueued(s.server.listener)
		if socket == nil {
			return
		}
		s.sortSocket(s.ctx, socket)
	}
}
