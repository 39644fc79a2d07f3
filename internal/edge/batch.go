package edge

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxReadNodes is the most nodes that the range proof of one read has.
const maxReadNodes = (protocol.MaxViews + 1) * 2 * protocol.MaxTreeHeight

var emptyValueHash = protocol.HashBytes(nil)

// batch is the reads that one request to a server answers.
type batch struct {
	reads   []*readCall
	tree    protocol.BatchTree
	request receipt.BatchRequest
	// keyIndexes and nodeIndexes are the positions in request.Queries and request.Nodes.
	keyIndexes  map[string]int
	nodeIndexes map[protocol.NodeID]int
	hashes      *hashCache
	response    receipt.BatchResponse
}

// buildBatch takes as many of the first reads as fit one request.
func buildBatch(reads []*readCall, hashes *hashCache) *batch {
	reads = reads[:min(len(reads), protocol.MaxRequestKeys)]
	b := &batch{keyIndexes: make(map[string]int, len(reads)), nodeIndexes: map[protocol.NodeID]int{}, hashes: hashes}
	leaves := make([]protocol.Hash, 0, len(reads))
	var missing []protocol.NodeID
	hashes.mutex.RLock()
	defer hashes.mutex.RUnlock()
	b.request = receipt.BatchRequest{KnownSize: hashes.head.Size, Queries: make([]protocol.KeyQuery, 0, len(reads)), TakesConfirmation: true}
	for _, read := range reads {
		if len(b.request.Queries)+len(read.Request.Queries) > protocol.MaxRequestKeys || len(b.request.Nodes)+maxReadNodes > receipt.MaxBatchNodes {
			break
		}
		for _, query := range read.Request.Queries {
			b.addQuery(query)
		}
		missing = hashes.appendMissingNodes(missing[:0], &read.Request.Views)
		for _, node := range missing {
			if _, found := b.nodeIndexes[node]; !found {
				b.nodeIndexes[node], b.request.Nodes = len(b.request.Nodes), append(b.request.Nodes, node)
			}
		}
		b.request.TakesConfirmation, leaves = b.request.TakesConfirmation && read.TakesConfirmation, append(leaves, read.Leaf)
	}
	b.reads, b.tree = slices.Clone(reads[:len(leaves)]), protocol.NewBatchTree(leaves)
	b.request.ReadsRoot = b.tree.Root()
	return b
}

// addQuery makes the batch fetch the key once, with its value unless no query for it needs that.
func (b *batch) addQuery(query protocol.KeyQuery) {
	index, found := b.keyIndexes[query.Key]
	if !found {
		b.keyIndexes[query.Key], b.request.Queries = len(b.request.Queries), append(b.request.Queries, query)
		return
	}
	switch merged := &b.request.Queries[index]; {
	case merged.KnownVersion == protocol.AnyVersion:
		merged.KnownVersion = query.KnownVersion
	case query.KnownVersion != protocol.AnyVersion && query.KnownVersion != merged.KnownVersion:
		merged.KnownVersion = 0
	}
}

// readNode is a protocol.NodeReader. The caller has read-locked b.hashes.
func (b *batch) readNode(node protocol.NodeID) (protocol.Hash, error) {
	hash, err := b.hashes.readNode(node)
	if err != nil {
		if index, found := b.nodeIndexes[node]; found && !b.response.Nodes[index].IsZero() {
			return b.response.Nodes[index], nil
		}
	}
	return hash, err
}

// assembleResponse overwrites response with that of the read at index, and reports whether the batch has all that it needs.
// The caller has read-locked b.hashes.
func (b *batch) assembleResponse(index int, response *protocol.ReadResponse) bool {
	read, valueBytes := b.reads[index], 0
	response.Checkpoint, response.Tick, response.Results = b.response.Checkpoint, b.response.Tick, response.Results[:0]
	for _, query := range read.Request.Queries {
		result := b.response.Results[b.keyIndexes[query.Key]]
		if query.OmitsValue(result.State.Record) {
			result.Value = nil
		} else if len(result.Value) == 0 && result.State.Record.ValueHash != emptyValueHash {
			return false
		}
		if len(read.Request.Queries) > 1 {
			result.State.Siblings = slices.Clone(result.State.Siblings) // CompleteResponse clears some.
		}
		response.Results, valueBytes = append(response.Results, result), valueBytes+len(result.Value)
	}
	path := &response.Path
	*path = protocol.BatchPath{Siblings: path.Siblings[:0]}
	b.tree.ExtendPath(path, index)
	path.Directions |= b.response.Path.Directions << len(path.Siblings)
	path.Siblings = append(path.Siblings, b.response.Path.Siblings...)
	return len(path.Siblings) <= protocol.MaxBatchDepth && read.CompleteResponse(response, valueBytes, b.readNode) == nil
}
