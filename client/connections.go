package client

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/client/routing"
)

const spareConnectionTimeout = 2 * time.Second

// closeSpareConnections closes the unused connections to all nodes but current. After
// one stall, every session would otherwise keep a connection to each node that it has tried.
func (l *auditedLog) closeSpareConnections(current *routing.Node) {
	sweepTime, now := &l.nodeSet.Load().provider.Load().sweepTime, routing.ReadUptime()
	if int64(now) < sweepTime.Load() {
		return
	}
	sweepTime.Store(int64(now + spareConnectionTimeout))
	l.network.nodesMutex.Lock()
	defer l.network.nodesMutex.Unlock()
	for _, node := range l.network.nodes {
		if node != current {
			node.CloseIfUnused(spareConnectionTimeout)
		}
	}
}
