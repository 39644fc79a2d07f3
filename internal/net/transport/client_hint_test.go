package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// newHintedClient returns a client of a node that refuses each handshake after queueTime, and the joined hints of each ClientHello.
func newHintedClient(t *testing.T, queueTime time.Duration) (client *Client, listHints func() []string) {
	t.Helper()
	var mutex sync.Mutex
	var received []string
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		mutex.Lock()
		received = append(received, strings.ReplaceAll(strings.Join(hello.SupportedProtos[1:], ","), framing.ProtocolHintPrefix, ""))
		mutex.Unlock()
		time.Sleep(queueTime)
		return nil, errors.Join(hello.Conn.Close(), net.ErrClosed)
	}}
	client, err := NewClient(protocol.Endpoint{URL: "https://127.0.0.1:1"}, ClientOptions{PrefersOneConnection: true, Dial: func(context.Context, string) (net.Conn, error) {
		socket, node := net.Pipe()
		go func() { _ = tls.Server(node, config).HandshakeContext(t.Context()) }()
		return socket, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	return client, func() []string {
		synctest.Wait()
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(received)
	}
}

func TestNewHintDoesNotWaitForAQueuedHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, listHints := newHintedClient(t, 8*time.Second)
		for _, hint := range []string{"decoy", "decoy", "forked"} {
			go func() { _, _ = client.Call(WithHint(t.Context(), []byte(hint), nil), protocol.RouteReport, nil) }()
			time.Sleep(hintDialDelay + time.Millisecond)
		}
		if hints := listHints(); len(hints) != 2 || hints[0] != "decoy" || !strings.HasPrefix(hints[1], "forked") {
			t.Errorf("the ClientHellos have the hints %q; expected one for each distinct hint", hints)
		}
		client.Close()
		time.Sleep(time.Minute)
	})
}

func TestOnlyANewHintEndsTheDialBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, listHints := newHintedClient(t, 0)
		defer client.Close()
		for _, hint := range []string{"decoy", "decoy", "decoy", "forked", "forked"} {
			_, _ = client.Call(WithHint(t.Context(), []byte(hint), nil), protocol.RouteReport, nil)
		}
		if hints, expected := listHints(), []string{"decoy", "decoy", "forked"}; !slices.Equal(hints, expected) {
			t.Errorf("the ClientHellos have the hints %q; expected %q", hints, expected)
		}
	})
}
