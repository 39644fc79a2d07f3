package routing

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// probeInterval is how often a suspended node receives a call, to see whether it has recovered.
	probeInterval = 500 * time.Millisecond
	// slowDuration is how long a node that was much slower than the others of a quorum is only their spare.
	slowDuration = 5 * time.Second
	never        = time.Duration(math.MaxInt64)
)

var processStart = time.Now()

// ReadUptime returns the monotonic time since the process started.
func ReadUptime() time.Duration { return time.Since(processStart) }

// Node is the connection to one server, aggregator or validator, and its health as all callers have seen it.
type Node struct {
	*transport.Client
	urlHash uint64
	// answeredAt and suspendedUntil are uptimes; 0 means never and not suspended.
	answeredAt, suspendedUntil atomic.Int64
	// slowUntil is an uptime. Unlike a suspension, an answer does not end it.
	slowUntil atomic.Int64
}

// NewNode returns a healthy node.
func NewNode(client *transport.Client) *Node {
	digest := protocol.HashBytes([]byte(client.Endpoint().URL))
	return &Node{Client: client, urlHash: binary.BigEndian.Uint64(digest[:])}
}

// Call is [transport.Client.Call], and records the outcome in the node's health.
func (n *Node) Call(ctx context.Context, route string, request []byte) ([]byte, error) {
	response, err := n.Client.Call(ctx, route, request)
	n.recordOutcome(err)
	return response, err
}

func (n *Node) recordOutcome(err error) {
	switch {
	case err == nil || isBusy(err): // Either shows that the node is alive.
		// A store for every call would take the cache line from every other core.
		if now := int64(ReadUptime()); now-n.answeredAt.Load() >= int64(time.Millisecond) || n.suspendedUntil.Load() != 0 {
			n.answeredAt.Store(now)
			n.suspendedUntil.Store(0)
		}
	case getErrorCode(err) >= protocol.CodeInternal:
		n.suspend()
	}
}

// CallWire is Call that decodes the response.
func (n *Node) CallWire(ctx context.Context, route string, request []byte, response wire.Message) error {
	encoded, err := n.Call(ctx, route, request)
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

// needsDial reports whether a call at uptime now would be the first to connect. A recent answer saves the pool's lock.
func (n *Node) needsDial(now time.Duration) bool {
	answeredAt := time.Duration(n.answeredAt.Load())
	return (answeredAt == 0 || now-answeredAt > minHedgeMargin) && !n.HasConnection()
}

func (n *Node) suspend() { n.suspendedUntil.Store(int64(ReadUptime() + probeInterval)) }

// MarkSlow makes [OrderNodes] list the node after the healthy ones for slowDuration.
func (n *Node) MarkSlow() { n.slowUntil.Store(int64(ReadUptime() + slowDuration)) }

func (n *Node) isSlow() bool { return int64(ReadUptime()) < n.slowUntil.Load() }

// admitCall reports whether the node is healthy, or this caller is the one to probe it.
func (n *Node) admitCall() bool {
	until := n.suspendedUntil.Load()
	if until == 0 {
		return true
	}
	now := ReadUptime()
	return int64(now) >= until && n.suspendedUntil.CompareAndSwap(until, int64(now+probeInterval))
}

// compareByPreference is rendezvous hashing: a node that is added or removed moves only its own share of the seeds.
func compareByPreference(seed uint32) func(a, b *Node) int {
	return func(a, b *Node) int {
		return cmp.Compare(rand.NewPCG(a.urlHash, uint64(seed)).Uint64(), rand.NewPCG(b.urlHash, uint64(seed)).Uint64())
	}
}

// OrderNodes returns the healthy nodes in the order that seed selects, then the slow ones, and the suspended ones last.
func OrderNodes(nodes []*Node, seed uint32) []*Node {
	ordered := make([]*Node, 0, len(nodes))
	var slow, suspended []*Node
	for _, candidate := range slices.SortedFunc(slices.Values(nodes), compareByPreference(seed)) {
		switch {
		case !candidate.admitCall():
			suspended = append(suspended, candidate)
		case candidate.isSlow():
			slow = append(slow, candidate)
		default:
			ordered = append(ordered, candidate)
		}
	}
	// Every node is slow at times. One that always is has the latest mark.
	slices.SortFunc(slow, func(a, b *Node) int { return cmp.Compare(a.slowUntil.Load(), b.slowUntil.Load()) })
	return append(append(ordered, slow...), suspended...)
}
