package receipt

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteBatch is a route of the server. It takes a BatchRequest and returns a BatchResponse,
// inside a protocol.ConfirmedResponse if the request has TakesConfirmation.
const RouteBatch = "/v1/read-batch"

// Limits of a batch, which has at most protocol.MaxRequestKeys keys.
const (
	MaxBatchNodes        = 4096
	MaxBatchLeaves       = 8192
	MaxBatchValueBytes   = 2 << 20
	MaxBatchRequestBytes = MaxReadRequestBytes + 10*MaxBatchNodes
)

// BatchRequest asks for all that an edge needs to answer the reads of one tick.
type BatchRequest struct {
	// ReadsRoot is the root of the batch tree of the reads' leaves.
	ReadsRoot protocol.Hash
	Queries   []protocol.KeyQuery
	// KnownSize is the log size from which the edge needs the leaf hashes.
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
	// Path starts at ReadsRoot, and Proof is empty. A result lacks its value if that is
	// in the blob store or would exceed MaxBatchValueBytes.
	protocol.ReadResponse
	// Prefix and Leaves hash to the checkpoint. Prefix has KnownSize unless that needs more than MaxBatchLeaves.
	Prefix protocol.Frontier
	Leaves []protocol.Hash
	// Nodes has the hash of each requested node, or zero if the server lacks it.
	Nodes []protocol.Hash
}

// Code implements wire.Message.
func (r *BatchResponse) Code(c *wire.Codec) {
	r.ReadResponse.Code(c)
	r.Prefix.Code(c)
	wire.List(c, &r.Leaves, MaxBatchLeaves)
	wire.List(c, &r.Nodes, MaxBatchNodes)
}
