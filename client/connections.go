package client

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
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
