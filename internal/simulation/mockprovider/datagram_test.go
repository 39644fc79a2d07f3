package mockprovider

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

func hasAddress(endpoints []protocol.Endpoint, address string) bool {
	return slices.ContainsFunc(endpoints, func(endpoint protocol.Endpoint) bool { return endpoint.URL == "https://"+address })
}

// unreliableSocket sends each datagram as often as countCopies says, given its index and count fields.
type unreliableSocket struct {
	net.Conn
	countCopies func(index, count byte) int
}

func (s unreliableSocket) Write(encoded []byte) (byteCount int, err error) {
	for range s.countCopies(encoded[1], encoded[2]) {
		_, err = s.Conn.Write(encoded)
	}
	return len(encoded), err
}

// newUnreliableDial affects only the datagrams to aggregators.
func (c *cluster) newUnreliableDial(countCopies func(index, count byte) int) transport.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := transport.DialUDP(ctx, address)
		if !hasAddress(c.cosigners.Group, address) {
			return socket, err
		}
		return unreliableSocket{socket, countCopies}, err
	}
}

// Anonymous clients cause these losses by filling a node's table of incomplete requests, or its queue for new keys.
func TestUnreliableDatagramsPreventNoConviction(t *testing.T) {
	t.Parallel()
	for name, countCopies := range map[string]func(index, count byte) int{
		"lost fragments":      func(index, _ byte) int { return max(0, 1-int(index)) },
		"echo without answer": func(_, count byte) int { return max(0, 1-int(count)) },
		"replay":              func(_, _ byte) int { return 5 },
	} {
		t.Run(name, func(t *testing.T) {
			if name != "lost fragments" {
				skipUnlessFull(t)
			}
			c := startCluster(t)
			stale := c.revokeKey(honestMembers...)
			stale.appendTicks(paddingCount - 1000)
			victim := c.newClientOnNetwork(client.NetworkOptions{DialDatagrams: c.newUnreliableDial(countCopies)}, client.Options{ManualAttestation: true})
			c.requireConviction(c.readStale(victim, stale, 1), victimKey)
		})
	}
}

// The victim's first status check takes 3 s, for which its report must not wait.
func TestEchoesOfAllNodesDelayNoConviction(t *testing.T) {
	skipUnlessFull(t)
	c := startCluster(t)
	stale := c.revokeKey(honestMembers...)
	stale.appendTicks(paddingCount - 1000)
	victim := c.newClientOnNetwork(client.NetworkOptions{DialDatagrams: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := transport.DialUDP(ctx, address)
		return unreliableSocket{socket, func(_, count byte) int { return max(0, 1-int(count)) }}, err
	}}, client.Options{ManualAttestation: true})
	c.requireConviction(c.readStale(victim, stale, 1), victimKey)
}

func TestWithheldConfirmationArrivesOverEitherTransportAlone(t *testing.T) {
	c := startCluster(t)
	c.provider.withholdConfirmations()
	dialOnlyServers := func(ctx context.Context, address string) (net.Conn, error) {
		if !hasAddress(c.genesis.Log.Servers, address) {
			return nil, errors.ErrUnsupported
		}
		return transport.DialTCP(ctx, address)
	}
	for name, options := range map[string]client.NetworkOptions{
		"datagrams": {Dial: dialOnlyServers, DialDatagrams: transport.DialUDP},
		"HTTPS":     {Dial: transport.DialTCP},
	} {
		reader := c.newClientOnNetwork(options, client.Options{Confirmation: client.ConfirmationRequire})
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
