package inbound

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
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

func TestKeyExchangeOutranksALaterAnsweredCall(t *testing.T) {
	t.Parallel()
	server := listenEcho(t, ServerOptions{Key: protocol.GenerateKey()})
	testutil.RunInBackground(t.Context(), t, server.Serve)
	dialedAt := time.Since(clockOrigin)
	client, err := tls.Dial("tcp", server.Address(), &tls.Config{InsecureSkipVerify: true})
	testutil.RequireNoError(t, err)
	defer client.Close()
	server.mutex.Lock()
	defer server.mutex.Unlock()
	answered := &serverConn{server: server}
	answered.lastActive.Store(int64(dialedAt + 3*time.Second))
	for conn := range server.conns {
		if now := dialedAt + 4*time.Second; conn.getEvictionRank(now) > answered.getEvictionRank(now) {
			return
		}
	}
	t.Error("a connection without its first call is evicted 4 s after its key exchange, before one that has had its answer")
}
