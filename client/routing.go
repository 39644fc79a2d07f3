package client

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/status"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// DefaultTimeout bounds an operation whose context has no deadline. It restarts while a large
// transfer makes progress at 16 KiB/s or more. A write gets 1 s more for each 250 KB of values.
const DefaultTimeout = 10 * time.Second

// errReconfigured makes an operation start again under the directory's new configuration.
var errReconfigured = errors.New("the directory's configuration changed")

type serverContextKey struct{}

// WithServer returns a context whose operations go to endpoint only, instead
// of the directory's servers. The responses are verified as any others.
func WithServer(ctx context.Context, endpoint protocol.Endpoint) context.Context {
	return context.WithValue(ctx, serverContextKey{}, &endpoint)
}

func getServerOverride(ctx context.Context) *protocol.Endpoint {
	endpoint, _ := ctx.Value(serverContextKey{}).(*protocol.Endpoint)
	return endpoint
}

func withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return routing.WithDefaultTimeout(ctx, DefaultTimeout)
}

// callServer returns the first response of any replica of log.
func (c *Client) callServer(ctx context.Context, log *auditedLog, request routing.Request) (routing.Response, error) {
	nodes := log.nodeSet.Load()
	balancer := nodes.provider.Load().Balancer
	if override := getServerOverride(ctx); override == nil {
		request.Affinity = &c.affinity
	} else if server, err := c.network.getNodeByKey(nodeKey{*override, kindServer}); err != nil {
		return routing.Response{}, err
	} else {
		balancer, request.Affinity = log.newBalancer(nodes, nil, []*routing.Node{server}), new(routing.Affinity)
	}
	c.network.status.prefetch(&c.affinity)
	request.Closed = c.closing
	response, err := balancer.Call(ctx, request)
	if err != nil && !errors.Is(err, errReconfigured) && !errors.Is(err, context.Canceled) && !errors.Is(err, ErrClosed) && !routing.IsShed(err) {
		if c.network.status.checkAfterFailure(ctx); nodes.lifetime.Err() != nil && ctx.Err() == nil {
			err = errReconfigured
		}
	}
	return response, err
}

// newBalancer returns a balancer whose calls end when nodes is no longer the directory's node set.
func (l *auditedLog) newBalancer(nodes *nodeSet, edges, servers []*routing.Node) *routing.Balancer {
	maxConnections := l.network.options.MaxConnections
	if l.network.options.Transport == TransportStream {
		maxConnections = 0
	}
	return routing.NewBalancer(slices.Concat(edges, servers), routing.BalancerOptions{
		EdgeCount: len(edges), MaxConnections: maxConnections,
		RoundTrip: &l.network.roundTrip,
		OnOutage:  func(callEnded <-chan struct{}) { go l.network.pollStatus(callEnded) },
		Replaced:  nodes.lifetime.Done(),
		CheckConfiguration: func() error {
			if l.network.current.Load() != l || l.nodeSet.Load() != nodes {
				return errReconfigured
			}
			return nil
		},
	})
}

// pollStatus looks for new servers until callEnded, because those of a retired log refuse a call before the ledger shows its successor.
func (n *Network) pollStatus(callEnded <-chan struct{}) {
	for {
		// At twice the tracker's rate, its burst puts a second check into the middle of the call's timeout.
		n.status.startAfterFailure()
		nextPoll := time.After(n.genesis.Ledger.EpochDuration() / status.FailureCheckDivisor / 2)
		select {
		case <-callEnded:
			return
		case <-nextPoll:
		}
	}
}

// restoreRouting makes a returning client start with the replica, the round trip and the TLS ticket of its previous session.
func (c *Client) restoreRouting(identitySeed protocol.Hash) error {
	digest := protocol.HashBytes(protocol.Statement("routing seed", &identitySeed))
	c.affinity.Seed = binary.BigEndian.Uint32(digest[:])
	var microseconds uint64
	found, err := loadMessage(c.options.Store, roundTripKey, protocol.Layout(func(c *wire.Codec) { c.Uint(&microseconds) }))
	if _, isMeasured := c.network.roundTrip.Get(); found && !isMeasured {
		c.network.roundTrip.AddSample(time.Duration(microseconds) * time.Microsecond)
	}
	var ticket storedTicket
	found, ticketErr := loadMessage(c.options.Store, ticketKey, &ticket)
	if found {
		c.network.getTicketCache(ticket.Server).Restore(ticket.Ticket)
	}
	return errors.Join(err, ticketErr)
}

// storedTicket resumes the TLS session with the server that the client used last.
type storedTicket struct {
	Server protocol.Endpoint
	Ticket []byte
}

// Code implements wire.Message.
func (t *storedTicket) Code(c *wire.Codec) {
	t.Server.Code(c)
	wire.Bytes(c, &t.Ticket, protocol.MaxMessageBytes)
}

// saveChangedRouting lets a session that ends without an attestation be resumed too. The caller holds the mutex.
func (c *Client) saveChangedRouting() {
	if c.journal != nil && c.journal.savedServer != c.getCurrentServer() {
		c.saveRouting()
	}
}

// saveRouting adds what restoreRouting reads to the next commit. The caller holds the mutex.
func (c *Client) saveRouting() {
	if c.journal == nil {
		return
	}
	c.journal.savedServer = c.getCurrentServer()
	c.saveEdges()
	if roundTrip, isMeasured := c.network.roundTrip.Get(); isMeasured {
		c.journal.putMessage(func() string { return roundTripKey }, protocol.Uint(uint64(roundTrip.Microseconds())))
	}
	server := c.journal.savedServer.Endpoint()
	if ticket := c.network.getTicketCache(server).Encode(); ticket != nil {
		c.journal.putMessage(func() string { return ticketKey }, &storedTicket{Server: server, Ticket: ticket})
	}
}

// getCurrentServer returns the server to which the client has a connection. The caller holds the mutex.
func (c *Client) getCurrentServer() *routing.Node {
	return c.log.nodeSet.Load().provider.Load().GetCurrentServer(&c.affinity)
}
