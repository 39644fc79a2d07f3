package inbound

import (
	"testing"
	"time"
)

func TestFullPortKeepsTheHandshakesThatItWillServeNext(t *testing.T) {
	server, now := &Server{options: ServerOptions{IOTimeout: 20 * time.Second}}, time.Minute
	newConn := func(age time.Duration, isQueued bool) *serverConn {
		conn := &serverConn{server: server}
		conn.lastActive.Store(int64(now - age))
		conn.isQueued.Store(isQueued)
		return conn
	}
	inEvictionOrder := []*serverConn{newConn(2*time.Second, false), newConn(0, true), newConn(6*time.Second, true), newConn(10*time.Millisecond, false)}
	for index, conn := range inEvictionOrder[1:] {
		if inEvictionOrder[index].getEvictionRank(now) >= conn.getEvictionRank(now) {
			t.Errorf("connection %d is evicted before connection %d", index+1, index)
		}
	}
}
