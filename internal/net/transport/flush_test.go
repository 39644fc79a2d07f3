package transport

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

// Flush fills the socket of a receiver that has stopped, so one write is partial and the writer's goroutine completes it.
func TestFlushKeepsOrderAndDoesNotWaitForTheReceiver(t *testing.T) {
	t.Parallel()
	const messageCount, messageBytes = 600, 40 << 10
	makeMessage := func(index uint32) []byte {
		return bytes.Repeat(binary.BigEndian.AppendUint32(nil, index), messageBytes/4)
	}
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), PeersOnly: true})
	server.SetAllowedPeers([]protocol.PublicKey{newTestKey(2).Public()})
	var receivedCount atomic.Uint32
	resumed := make(chan struct{})
	server.Handle("/message", messageBytes, func(call *inbound.Call) {
		if index := receivedCount.Add(1) - 1; !bytes.Equal(call.Request, makeMessage(index)) {
			t.Errorf("message %d starts with %x", index, call.Request[:4])
		}
		<-resumed
	})
	startServer(t, server)
	peer := newTestPeer(t, newTestKey(2), server)
	for index := range uint32(messageCount) {
		if !peer.Queue("/message", makeMessage(index)) {
			t.Errorf("message %d was dropped", index)
		}
		if peer.Flush(); index == 0 {
			waitUntil(t, "the first message arrives", func() bool { return receivedCount.Load() == 1 })
		}
	}
	close(resumed)
	waitUntil(t, "all messages arrive", func() bool { return receivedCount.Load() == messageCount })
}
