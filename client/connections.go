package client

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
)

// A client that needs an auditor once needs it again during the same fault, when its handshakes are scarce.
const spareConnectionTimeout, auditorConnectionTimeout = 2 * time.Second, 30 * time.Second

// closeSpareConnections closes the unused connections, except one to current. After
// one stall, every session would otherwise keep a connection to each node that it has tried.
func (l *auditedLog) closeSpareConnections(current *routing.Node) {
	sweepTime, now := &l.nodeSet.Load().provider.Load().sweepTime, routing.ReadUptime()
	if int64(now) < sweepTime.Load() {
		return
	}
	sweepTime.Store(int64(now + spareConnectionTimeout))
	l.network.nodesMutex.Lock()
	defer l.network.nodesMutex.Unlock()
	for key, node := range l.network.nodes {
		switch {
		case node == current:
			node.CloseSpareConns(spareConnectionTimeout)
		case key.kind == kindAuditor:
			node.CloseIfUnused(auditorConnectionTimeout)
		default:
			node.CloseIfUnused(spareConnectionTimeout)
		}
	}
}

// newDatagramOptions returns nil if datagrams would bypass the application's Dial.
func (n *Network) newDatagramOptions(routes []string) *transport.DatagramOptions {
	options := &transport.DatagramOptions{Routes: routes, Network: &n.datagramNetwork, Dial: n.options.DialDatagrams, GetTimeout: n.roundTrip.GetDatagramTimeout}
	if options.Dial == nil && n.options.Dial != nil {
		return nil
	} else if options.Dial == nil {
		options.Dial = transport.DialUDP
	}
	return options
}

func (n *Network) selectDatagramOptions(key nodeKey) *transport.DatagramOptions {
	if key.kind != kindAuditor {
		return nil
	}
	if slices.Contains(n.genesis.Validators, key.Endpoint) {
		return n.validatorDatagrams
	}
	return n.aggregatorDatagrams
}
