package mockprovider

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestWithheldConfirmationArrivesOverEitherTransportAlone(t *testing.T) {
	c := startCluster(t)
	c.provider.withholdConfirmations()
	dialOnlyServers := func(ctx context.Context, address string) (net.Conn, error) {
		if !slices.ContainsFunc(c.genesis.Log.Servers, func(server protocol.Endpoint) bool { return server.URL == "https://"+address }) {
			return nil, errors.ErrUnsupported
		}
		return transport.DialTCP(ctx, address)
	}
	for name, options := range map[string]client.NetworkOptions{
		"datagrams": {Dial: dialOnlyServers, DialDatagrams: transport.DialUDP},
		"HTTPS":     {Dial: transport.DialTCP},
	} {
		network := must(client.NewNetwork(c.genesis, options))
		c.Cleanup(network.Close)
		reader := must(network.NewClient(client.Options{Confirmation: client.ConfirmationRequire}))
		c.waitUntil("a confirmed read over "+name, func() bool {
			item, err := reader.Get(c.Context(), victimKey)
			return err == nil && item.Confirmed
		})
		c.waitUntil("a covered attestation over "+name, func() bool {
			_, err := reader.Attest(c.Context())
			return err == nil
		})
	}
}
