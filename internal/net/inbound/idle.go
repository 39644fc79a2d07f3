package inbound

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// SetIdleTimeout makes server close each connection that is idle for timeout. It replaces http.Server.IdleTimeout, whose timer
// net/http restarts when an HTTP/2 connection ends with open streams. That keeps their memory, outside any limit, until it expires.
func SetIdleTimeout(server *http.Server, timeout time.Duration) {
	var timers sync.Map
	onStateChange := server.ConnState
	server.IdleTimeout = -1
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if timer, found := timers.LoadAndDelete(conn); found {
			timer.(*time.Timer).Stop()
		}
		if state == http.StateIdle {
			timers.Store(conn, time.AfterFunc(timeout, func() { _ = conn.Close() }))
		}
		if onStateChange != nil {
			onStateChange(conn, state)
		}
	}
}
