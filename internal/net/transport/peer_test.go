package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestPlaintextRequiresLoopback(t *testing.T) {
	if _, err := inbound.Listen(":0", inbound.ServerOptions{}); err == nil || !strings.Contains(err.Error(), "loopback") {
		t.Errorf("Listen returned %v", err)
	}
	if _, err := NewClient(protocol.Endpoint{URL: "http://node.invalid"}, ClientOptions{}); err == nil {
		t.Error("NewClient accepted plaintext to a remote host")
	}
}

func TestServerIdentityIsVerified(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1)})
	startServer(t, server)
	for _, stream := range []bool{false, true} {
		// The zero key selects the system roots, which reject a self-signed certificate.
		for _, key := range []protocol.PublicKey{newTestKey(2).Public(), {}} {
			client := newTestClient(t, protocol.Endpoint{URL: server.Endpoint().URL, PublicKey: key}, ClientOptions{Stream: stream})
			if _, err := callRoute(client, "/echo", nil); err == nil || !strings.Contains(err.Error(), "certificate") {
				t.Errorf("stream %t, key %s: Call returned %v", stream, key, err)
			}
		}
	}
}

func TestCertificateSelectionAndResumption(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), Certificates: listCertificates(issuer)})
	startServer(t, server)

	browser := &tls.Config{ServerName: issuer.Certificate().DNSNames[0], RootCAs: x509.NewCertPool()}
	browser.RootCAs.AddCert(issuer.Certificate())
	_, socket, err := target{address: server.Address(), tlsConfig: browser, dialSocket: DialTCP}.dial(t.Context(), newGatheringConn)
	if err != nil {
		t.Fatalf("handshake with the operator's certificate: %v", err)
	}
	_ = socket.Close()

	pinned := newTestClient(t, server.Endpoint(), ClientOptions{})
	expectEcho(t, pinned)
	conn, socket, err := pinned.pool.(*httpPool).target.dial(t.Context(), newGatheringConn)
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.Close()
	if !conn.(*tls.Conn).ConnectionState().DidResume {
		t.Error("the second connection did not resume the session")
	}
}

func TestPeerAllowList(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), PeersOnly: true})
	server.Handle("/identity", 16, inbound.BlockingCBOR(func(ctx context.Context, _ struct{}) (protocol.PublicKey, error) {
		return inbound.PeerFromContext(ctx), nil
	}))
	server.SetAllowedPeers([]protocol.PublicKey{newTestKey(2).Public()})
	startServer(t, server)
	listed, unlisted := newTestPeer(t, newTestKey(2), server), newTestPeer(t, newTestKey(3), server)
	if key, err := CallCBOR[protocol.PublicKey](t.Context(), listed, "/identity", struct{}{}); err != nil || key != newTestKey(2).Public() {
		t.Fatalf("/identity returned %s, %v", key, err)
	}
	expectCode(t, listed, "/identity", []byte{0xff}, protocol.CodeInvalid)
	expectCode(t, unlisted, "/echo", nil, protocol.CodeUnavailable)
	expectCode(t, newTestClient(t, server.Endpoint(), ClientOptions{}), "/echo", nil, protocol.CodeUnavailable)

	server.SetAllowedPeers([]protocol.PublicKey{newTestKey(3).Public()})
	waitUntil(t, "the revoked connection is closed", func() bool { return server.Stats().Connections == 0 })
	waitUntil(t, "the new peer is accepted", func() bool { _, err := callRoute(unlisted, "/echo", nil); return err == nil })
	for range 2 { // the second call reconnects with a session ticket
		expectCode(t, listed, "/echo", nil, protocol.CodeUnavailable)
	}
}

func TestSendIsOrderedAndBounded(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), PeersOnly: true})
	var receivedCount atomic.Int64
	server.Handle("/sequence", 16, func(call *inbound.Call) {
		sequence := int64(binary.BigEndian.Uint64(call.Request))
		if expected := receivedCount.Add(1) - 1; sequence != expected {
			t.Errorf("message %d arrived at index %d", sequence, expected)
		}
	})
	var bulkCount atomic.Int64
	server.Handle("/bulk", 1<<20, func(*inbound.Call) { bulkCount.Add(1) })
	server.SetAllowedPeers([]protocol.PublicKey{newTestKey(2).Public()})
	peer := newTestPeer(t, newTestKey(2), server)

	// The server is not accepting yet, so everything stays in the queue.
	const messageCount = 5000
	for sequence := range messageCount {
		if !peer.Send("/sequence", binary.BigEndian.AppendUint64(nil, uint64(sequence))) {
			t.Fatalf("message %d was dropped", sequence)
		}
	}
	var acceptedCount int64
	for bulk := make([]byte, 1<<20); peer.Send("/bulk", bulk); acceptedCount++ {
		if acceptedCount > framing.MaxQueuedBytes>>20 {
			t.Fatal("the send queue exceeds maxQueuedBytes")
		}
	}
	startServer(t, server)
	waitUntil(t, "all accepted messages arrive", func() bool {
		return receivedCount.Load() == messageCount && bulkCount.Load() == acceptedCount
	})
	waitUntilDrained(t, server)
}

func TestUrgentMessagePassesABlockedOne(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), PeersOnly: true})
	var isBlocked, isReceived atomic.Bool
	server.Handle("/block", 0, func(*inbound.Call) { isBlocked.Store(true); <-t.Context().Done() })
	server.Handle("/urgent", 0, func(*inbound.Call) { isReceived.Store(true) })
	server.SetAllowedPeers([]protocol.PublicKey{newTestKey(2).Public()})
	startServer(t, server)
	peer := newTestPeer(t, newTestKey(2), server)
	peer.Send("/block", nil)
	waitUntil(t, "the first message blocks its connection", isBlocked.Load)
	peer.QueueUrgent("/urgent", nil)
	peer.Flush()
	waitUntil(t, "the urgent message arrives", isReceived.Load)
}
