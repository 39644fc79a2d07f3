package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
)

// slowConnection uploads 1 MB a second.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Microsecond)
	return c.Conn.Write(data)
}

func TestResendWritesAndWaitOutlastsASlowUpload(t *testing.T) {
	f, options := newFixture(t), client.Options{Store: client.NewMemoryStore(), ManualResend: true}
	f.createPendingWrites(f.newClient(options), "alice/large", strings.Repeat("x", 4_000_000))
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return slowConnection{connection}, err
	}}))
	defer f.network.Close()
	c := f.newClient(options)
	c.ResendWritesAndWait(f.ctx, 3*time.Second)
	expectEqual(t, "state", c.ListWrites()[0].State, client.WriteReceipted)
}
