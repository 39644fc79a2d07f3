package mockprovider

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
)

// unansweredConn receives nothing, so its TLS handshake ends with the ClientHello.
type unansweredConn struct{ net.Conn }

func (c unansweredConn) Read([]byte) (int, error) {
	_, _ = io.Copy(io.Discard, c.Conn)
	return 0, io.EOF
}

func TestVictimThatCompletesNoHandshakeConvicts(t *testing.T) {
	c := startCluster(t)
	victim := c.newClientOnNetwork(client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && slices.ContainsFunc(c.aggregators[:], func(config aggregator.Config) bool { return config.ListenAddress == address }) {
			conn = unansweredConn{conn}
		}
		return conn, err
	}}, client.Options{Confirmation: client.ConfirmationRequire, ManualAttestation: true})
	c.provider.serveOnce(victimKey, c.revokeKey(honestMembers...))
	c.runInBackground(func(ctx context.Context) error {
		_, _ = victim.Get(ctx, victimKey) // Nothing confirms it.
		return nil
	})
	c.waitForRecord("a conviction", func(record finalRecord) bool { return record.Conviction != nil })
}
