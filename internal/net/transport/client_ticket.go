package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// MaxTicketBytes bounds the result of [TicketCache.Encode].
const MaxTicketBytes = 64 << 10

// TicketCache holds the latest TLS resumption ticket of one endpoint, and can outlive the process. The zero value is empty.
type TicketCache struct {
	session atomic.Pointer[tls.ClientSessionState]
}

// Get implements tls.ClientSessionCache.
func (c *TicketCache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.session.Load()
	return session, session != nil
}

// Put implements tls.ClientSessionCache.
func (c *TicketCache) Put(_ string, session *tls.ClientSessionState) { c.session.Store(session) }

// runHandshake keeps the ticket of config if the connection ends during the handshake, as at a busy node. crypto/tls deletes
// it after any error, which is right only after a TLS alert or a failed verification, because the ticket may be their cause.
func runHandshake(ctx context.Context, conn *tls.Conn, config *tls.Config) error {
	if config.ClientSessionCache == nil {
		return conn.HandshakeContext(ctx)
	}
	ticket, hasTicket := config.ClientSessionCache.Get(config.ServerName)
	err := conn.HandshakeContext(ctx)
	if err == nil || !hasTicket {
		return err
	}
	socketErr, isSocketErr := errors.AsType[*net.OpError](err)
	isInterrupted := ctx.Err() != nil || isHintRefusal(err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.ErrClosedPipe) ||
		isSocketErr && (socketErr.Op == "read" || socketErr.Op == "write")
	if _, hasNewTicket := config.ClientSessionCache.Get(config.ServerName); isInterrupted && !hasNewTicket {
		config.ClientSessionCache.Put(config.ServerName, ticket)
	}
	return err
}

type encodedTicket struct{ ticket, state []byte }

func (t *encodedTicket) Code(c *wire.Codec) {
	wire.Bytes(c, &t.ticket, MaxTicketBytes)
	wire.Bytes(c, &t.state, MaxTicketBytes)
}

// Encode returns the ticket and its secret, or nil if there is none that can be stored.
func (c *TicketCache) Encode() []byte {
	ticket, state, err := c.session.Load().ResumptionState()
	if err != nil || state == nil {
		return nil
	}
	encodedState, err := state.Bytes()
	if encoded := wire.Encode(&encodedTicket{ticket, encodedState}); err == nil && len(encoded) <= MaxTicketBytes {
		return encoded
	}
	return nil
}

// Restore takes a result of Encode unless the cache has a ticket. It ignores one that does
// not decode, such as that of another Go version, which only costs a full handshake.
func (c *TicketCache) Restore(encoded []byte) {
	var decoded encodedTicket
	if wire.Decode(encoded, &decoded) != nil {
		return
	}
	if state, err := tls.ParseSessionState(decoded.state); err == nil {
		session, _ := tls.NewResumptionState(decoded.ticket, state) // nil after an error
		c.session.CompareAndSwap(nil, session)
	}
}
