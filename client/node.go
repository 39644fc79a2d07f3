package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// probeInterval is how often a suspended node receives a call, to see whether it has recovered.
const probeInterval = 500 * time.Millisecond

// slowDuration is how long an aggregator that was much slower than the others of a quorum is only their spare.
const slowDuration = 5 * time.Second

var processStart = time.Now()

func readUptime() time.Duration { return time.Since(processStart) }

// node is the connection to one server, aggregator or validator, and its
// health as all the clients of a Network have seen it.
type node struct {
	*transport.Client
	// answeredAt and suspendedUntil are uptimes; 0 means never and not suspended.
	answeredAt, suspendedUntil atomic.Int64
	// slowUntil is an uptime. Unlike a suspension, an answer does not end it.
	slowUntil atomic.Int64
}

func (n *node) call(ctx context.Context, route string, request []byte) ([]byte, error) {
	response, err := n.Call(ctx, route, request)
	n.recordOutcome(err)
	return response, err
}

// awaitCall is [transport.PendingCall.Await] for a call to n.
func (n *node) awaitCall(ctx context.Context, call *transport.PendingCall, deadline time.Time) (response []byte, isComplete bool) {
	if response, isComplete = call.Await(ctx, deadline); isComplete {
		n.recordOutcome(nil)
	}
	return response, isComplete
}

// finishCall is [transport.PendingCall.Finish] for a call to n.
func (n *node) finishCall(ctx context.Context, call *transport.PendingCall) ([]byte, error) {
	response, err := call.Finish(ctx)
	n.recordOutcome(err)
	return response, err
}

func (n *node) recordOutcome(err error) {
	switch {
	case err == nil:
		// A store for every call would take the cache line from every other core.
		if now := int64(readUptime()); now-n.answeredAt.Load() >= int64(time.Millisecond) || n.suspendedUntil.Load() != 0 {
			n.answeredAt.Store(now)
			n.suspendedUntil.Store(0)
		}
	case protocol.HasCode(err, protocol.CodeUnavailable):
		n.suspend()
	}
}

func (n *node) callWire(ctx context.Context, route string, request []byte, response wire.Message) error {
	encoded, err := n.call(ctx, route, request)
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

func (n *node) suspend() { n.suspendedUntil.Store(int64(readUptime() + probeInterval)) }

func (n *node) markSlow() { n.slowUntil.Store(int64(readUptime() + slowDuration)) }

func (n *node) isSlow() bool {
	until := n.slowUntil.Load()
	return until != 0 && int64(readUptime()) < until
}

// getSilence returns the time since the node last answered any call.
func (n *node) getSilence() time.Duration {
	answeredAt := time.Duration(n.answeredAt.Load())
	if answeredAt == 0 {
		return math.MaxInt64
	}
	return readUptime() - answeredAt
}

// admitCall reports whether the node is healthy, or this caller is the one to probe it.
func (n *node) admitCall() bool {
	until := n.suspendedUntil.Load()
	if until == 0 {
		return true
	}
	now := readUptime()
	return int64(now) >= until && n.suspendedUntil.CompareAndSwap(until, int64(now+probeInterval))
}

// getPreferredNode returns the node at rank in the order that seed selects. The
// clients of a failed node spread evenly over the others.
func getPreferredNode(nodes []*node, seed uint32, rank int) *node {
	count := uint32(len(nodes))
	index := seed % count
	if rank > 0 {
		index = (index + 1 + (seed/count+uint32(rank))%(count-1)) % count
	}
	return nodes[index]
}

// selectNode returns the most preferred node that is not suspended.
func selectNode(nodes []*node, seed uint32) *node {
	for rank := range nodes {
		if candidate := getPreferredNode(nodes, seed, rank); candidate.admitCall() {
			return candidate
		}
	}
	return getPreferredNode(nodes, seed, 0)
}

// orderNodes returns all nodes by preference, then the slow ones, and the suspended ones last.
func orderNodes(nodes []*node, seed uint32) []*node {
	ordered := make([]*node, 0, len(nodes))
	var slow, suspended []*node
	for rank := range nodes {
		switch candidate := getPreferredNode(nodes, seed, rank); {
		case !candidate.admitCall():
			suspended = append(suspended, candidate)
		case candidate.isSlow():
			slow = append(slow, candidate)
		default:
			ordered = append(ordered, candidate)
		}
	}
	// Every node is slow at times. One that always is has the latest mark.
	slices.SortFunc(slow, func(a, b *node) int { return cmp.Compare(a.slowUntil.Load(), b.slowUntil.Load()) })
	return append(append(ordered, slow...), suspended...)
}

// isRefusal reports whether err is an answer that repeating the request would not change.
func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*protocol.Error](err)
	return ok && refusal.Code < protocol.CodeInternal && refusal.Code != protocol.CodeOverloaded
}
