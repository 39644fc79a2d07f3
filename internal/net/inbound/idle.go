package inbound

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// SetIdleTimeout makes server close each connection that is idle for timeout. It replaces http.Server.IdleTimeout, whose timer
// net/http restarts when an HTTP/2 connection ends with open streams. That keeps their memory, outside any limit, until it expires.
func SetIdleTimeout(server *http.Server, timeout time.Duration) {
	var timers sync.Map
	onStateChange := server.ConnState
	server.IdleTimeout = -1
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch timer, found := timers.Load(conn); {
		case found && state == http.StateIdle:
			timer.(*time.Timer).Reset(timeout)
		case found:
			if timer.(*time.Timer).Stop(); state != http.StateActive {
				timers.Delete(conn)
			}
		case state == http.StateIdle:
			timers.Store(conn, time.AfterFunc(timeout, func() { CloseIdleConn(conn) }))
		}
		if onStateChange != nil {
			onStateChange(conn, state)
		}
	}
}

// goAwayFrame has the highest stream ID and NO_ERROR (RFC 9113, section 6.8). net/http cannot send one on a single connection.
const goAwayFrame = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x7f\xff\xff\xff\x00\x00\x00\x00"

// CloseIdleConn closes a connection of an http.Server, with GOAWAY if it uses HTTP/2.
func CloseIdleConn(conn net.Conn) {
	if secured, isTLS := conn.(*tls.Conn); isTLS && secured.ConnectionState().NegotiatedProtocol == framing.ProtocolHTTP2 {
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second)) // An error concerns this client alone.
		_, _ = io.WriteString(conn, goAwayFrame)
	}
	_ = conn.Close()
}
