package webserver

import (
	"math"
	"net"
	"net/http"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
)

// newIdleEvictor returns an http.Server.ConnState hook. While connectionLimit connections are open, it closes
// the one that has been idle the longest, so that keep-alive connections exclude no new client.
func newIdleEvictor(connectionLimit int) func(net.Conn, http.ConnState) {
	var mutex sync.Mutex
	open := map[net.Conn]bool{}
	idle, _ := simplelru.NewLRU[net.Conn, struct{}](math.MaxInt, nil) // The only error is a size below 1.
	return func(conn net.Conn, state http.ConnState) {
		mutex.Lock()
		defer mutex.Unlock()
		switch idle.Remove(conn); {
		case state == http.StateNew:
			open[conn] = true
		case state == http.StateIdle && open[conn]:
			idle.Add(conn, struct{}{})
		case state == http.StateClosed, state == http.StateHijacked:
			delete(open, conn)
		}
		if len(open) >= connectionLimit {
			if oldest, _, found := idle.RemoveOldest(); found {
				delete(open, oldest)
				go inbound.CloseIdleConn(oldest)
			}
		}
	}
}
