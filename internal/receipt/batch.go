package receipt

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteBatch is a route of the server. It takes a BatchRequest and returns a BatchResponse,
// inside a protocol.ConfirmedResponse if the request has TakesConfirmation.
const RouteBatch = "/v4/read-batch"

// Limits of a batch, which has at most protocol.MaxRequestKeys keys.
const (
	MaxBatchNodes        = 4096
	MaxBatchTicks        = 256
	MaxBatchValueBytes   = 2 << 20
	MaxBatchRequestBytes = MaxReadRequestBytes + 10*MaxBatchNodes
)

// BatchRequest asks for all that an edge needs to answer the reads of one tick.
type BatchRequest struct {
	// ReadsRoot is the root of the batch tree of the reads' leaves.
	ReadsRoot protocol.Hash
	// Queries should ascend by key hash, which makes the response smallest.
	Queries []protocol.KeyQuery
	// KnownSize is the log size from which the edge needs the log hashes.
	KnownSize uint64
	// Nodes are those below KnownSize that the edge lacks.
	Nodes             []protocol.NodeID
	TakesConfirmation bool
}

// Code implements wire.Message.
func (r *BatchRequest) Code(c *wire.Codec) {
	r.ReadsRoot.Code(c)
	if wire.List(c, &r.Queries, protocol.MaxRequestKeys); len(r.Queries) == 0 {
		c.Failf("batch has no key")
	}
	c.Uint(&r.KnownSize)
	wire.Slice(c, &r.Nodes, MaxBatchNodes, func(c *wire.Codec, node *protocol.NodeID) {
		if level := c.Count(int(node.Level), protocol.MaxTreeHeight); c.Decoding() {
			node.Level = uint8(level)
		}
		c.Uint(&node.Index)
	})
	c.Bool(&r.TakesConfirmation)
}

// BatchResponse answers a BatchRequest.
type BatchResponse struct {
	// Path starts at ReadsRoot. Proof shows the tick, and is cut after each of the latest MaxBatchTicks ticks that
	// end at KnownSize or later. A result lacks its value if that is in the blob store or would exceed MaxBatchValueBytes.
	protocol.ReadResponse
	// SharedCounts says how many of its first siblings each state proof omits, because they are those of the previous one.
	SharedCounts []uint64
	// Nodes has the hash of each requested node, or zero if the server lacks it.
	Nodes []protocol.Hash
}

// Code implements wire.Message.
func (r *BatchResponse) Code(c *wire.Codec) {
	r.ReadResponse.Code(c)
	wire.Uints(c, &r.SharedCounts, protocol.MaxRequestKeys)
	wire.List(c, &r.Nodes, MaxBatchNodes)
}

// OmitSharedSiblings sets SharedCounts and clears those siblings.
func (r *BatchResponse) OmitSharedSiblings() {
	r.SharedCounts = make([]uint64, len(r.Results))
	for index := len(r.Results) - 1; index > 0; index-- {
		siblings, previous, count := r.Results[index].State.Siblings, r.Results[index-1].State.Siblings, 0
		for count < min(len(siblings), len(previous)) && siblings[count] == previous[count] {
			count++
		}
		r.SharedCounts[index] = uint64(count)
		clear(siblings[:count])
	}
}

// RestoreSharedSiblings undoes OmitSharedSiblings.
func (r *BatchResponse) RestoreSharedSiblings() {
	for index := 1; index < min(len(r.Results), len(r.SharedCounts)); index++ {
		previous := r.Results[index-1].State.Siblings
		copy(r.Results[index].State.Siblings, previous[:min(uint64(len(previous)), r.SharedCounts[index])])
	}
}
