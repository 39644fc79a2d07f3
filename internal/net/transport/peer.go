package transport

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// Peer is a client of a PeersOnly server. Calls, one-way messages and urgent messages use
// separate connections, so a bulk transfer does not delay consensus messages;
// there is no ordering between the three.
type Peer struct {
	*Client
	messages, urgentMessages *streamPool
}

// NewPeer returns a client that authenticates as key to the server with
// peerKey at address (host:port). It does not connect. options.Stream and
// options.MaxConnections are ignored.
func NewPeer(key *protocol.PrivateKey, peerKey protocol.PublicKey, address string, options ClientOptions) (*Peer, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("peer address %q: expected HOST:PORT: %w", address, err)
	}
	if peerKey == (protocol.PublicKey{}) {
		return nil, fmt.Errorf("peer at %q has no public key", address)
	}
	endpoint := protocol.Endpoint{URL: "https://" + address, PublicKey: peerKey}
	options.Key, options.MaxConnections = key, 1
	target, err := parseEndpoint(endpoint, options)
	if err != nil {
		return nil, err
	}
	// A peer is reached directly, and no certificate authority can vouch for it.
	target.proxy = nil
	target.tlsConfig.VerifyConnection = func(state tls.ConnectionState) error { return checkPin(state, peerKey) }
	return &Peer{
		Client:   &Client{endpoint: endpoint, filter: options.Filter, pool: newStreamPool(target, options, 0)},
		messages: newStreamPool(target, options, 0), urgentMessages: newStreamPool(target, options, 0),
	}, nil
}

// Send copies message into the send queue and returns without blocking. It
// returns false if the message was dropped because the queue is full or the
// last connection attempt has just failed. An accepted message is still lost if
// the connection fails. The messages of one connection reach the handler in
// order; across a reconnection, messages of the old connection may arrive late.
func (p *Peer) Send(route string, message []byte) bool {
	defer p.Flush()
	return p.Queue(route, message)
}

// Queue is Send, except that the message waits for Flush. The two send several messages with one system call.
func (p *Peer) Queue(route string, message []byte) bool {
	return p.send(p.messages, route, message)
}

// QueueUrgent is Queue for a small message that must not wait behind the others.
func (p *Peer) QueueUrgent(route string, message []byte) bool {
	return p.send(p.urgentMessages, route, message)
}

// Flush sends the queued messages, on the caller's goroutine as far as that needs no waiting.
func (p *Peer) Flush() {
	for _, pool := range []*streamPool{p.urgentMessages, p.messages} {
		if stream := pool.slots[0].Load(); stream != nil {
			stream.writer.Flush()
		}
	}
}

// CountSegments sums [framing.CountSegments] over the connections of one-way messages. The counts wrap around, and fall when a connection ends.
func (p *Peer) CountSegments() (sentCount, lostCount uint32) {
	for _, pool := range []*streamPool{p.messages, p.urgentMessages} {
		if stream := pool.slots[0].Load(); stream != nil && stream.socket.Load() != nil {
			sent, lost := framing.CountSegments(*stream.socket.Load())
			sentCount, lostCount = sentCount+sent, lostCount+lost
		}
	}
	return sentCount, lostCount
}

func (p *Peer) send(pool *streamPool, route string, message []byte) bool {
	if framing.CheckRequest(route, len(message)) != nil || p.filterCall(route) != nil {
		return false
	}
	stream := pool.getStream(0)
	header := framing.FrameHeader{Kind: framing.FrameMessage, Argument: uint16(len(route))}
	return stream.ctx.Err() == nil && stream.writer.AppendFrame(header, route, message, framing.MaxQueuedBytes, false)
}

// Close closes both connections.
func (p *Peer) Close() {
	p.Client.Close()
	p.messages.close()
	p.urgentMessages.close()
}
