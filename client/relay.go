package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// callRelay makes one call over the connection that the client already has: that of its preferred server,
// unless another has answered more recently. The caller goes to the aggregators itself if the call fails.
func (l *auditedLog) callRelay(ctx context.Context, timeout time.Duration, seed uint32, route string, request []byte, response wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	server := slices.MinFunc(orderNodes(l.nodeSet.Load().servers, seed), func(a, b *node) int {
		return cmp.Compare(a.getSilence()/time.Second, b.getSilence()/time.Second)
	})
	return server.callRelay(ctx, route, request, response)
}

// callRelay leaves the server's health alone, because a failure is usually that of the aggregators.
func (n *node) callRelay(ctx context.Context, route string, request []byte, response wire.Message) error {
	encoded, err := n.Call(ctx, route, request)
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

// limitTimeout returns timeout, or the given share of the time that ctx has left if that is less.
func limitTimeout(ctx context.Context, timeout time.Duration, share float64) time.Duration {
	if deadline, found := ctx.Deadline(); found {
		return min(timeout, time.Duration(share*float64(time.Until(deadline))))
	}
	return timeout
}
