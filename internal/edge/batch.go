package edge

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/net/transport"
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
	// keys are request.Queries with the first bytes of their hashes.
	keys []batchKey
	// response points into encoded.
	response receipt.BatchResponse
	encoded  []byte
}

type batchKey struct {
	protocol.KeyQuery
	hashPrefix uint64
}

// batchPool saves allocating the state proofs.
var batchPool = sync.Pool{New: func() any { return &batch{keyIndexes: map[string]int{}, nodeIndexes: map[protocol.NodeID]int{}} }}

// recycle follows the last use of b.
func (b *batch) recycle() {
	results := b.response.Results
	for index := range results {
		results[index] = protocol.ReadResult{State: protocol.StateProof{Siblings: results[index].State.Siblings[:0]}}
	}
	transport.RecycleResponse(b.encoded)
	clear(b.keyIndexes)
	clear(b.nodeIndexes)
	*b = batch{keyIndexes: b.keyIndexes, nodeIndexes: b.nodeIndexes, keys: b.keys[:0], request: receipt.BatchRequest{Queries: b.request.Queries[:0]}}
	b.response.Results = results[:0]
	batchPool.Put(b)
}

// buildBatch takes as many of the first reads as fit one request.
func buildBatch(reads []*readCall, hashes *hashCache) *batch {
	reads = reads[:min(len(reads), protocol.MaxRequestKeys)]
	b := batchPool.Get().(*batch)
	leaves := make([]protocol.Hash, 0, len(reads))
	var missing []protocol.NodeID
	hashes.mutex.RLock()
	defer hashes.mutex.RUnlock()
	b.hashes, b.request.KnownSize, b.request.TakesConfirmation = hashes, hashes.head.Size, true
	for _, read := range reads {
		if len(b.keys)+len(read.Request.Queries) > protocol.MaxRequestKeys || len(b.request.Nodes)+maxReadNodes > receipt.MaxBatchNodes {
			break
		}
		b.addQuery(read.Request.Queries[0], read.FirstKeyHash)
		for _, query := range read.Request.Queries[1:] {
			b.addQuery(query, protocol.HashKey(query.Key))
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
	slices.SortFunc(b.keys, func(left, right batchKey) int { return cmp.Compare(left.hashPrefix, right.hashPrefix) })
	for index, key := range b.keys {
		b.keyIndexes[key.Key], b.request.Queries = index, append(b.request.Queries, key.KeyQuery)
	}
	return b
}

// addQuery makes the batch fetch the key once, with its value unless no query for it needs that.
func (b *batch) addQuery(query protocol.KeyQuery, keyHash protocol.Hash) {
	index, found := b.keyIndexes[query.Key]
	if !found {
		b.keyIndexes[query.Key], b.keys = len(b.keys), append(b.keys, batchKey{query, binary.BigEndian.Uint64(keyHash[:])})
		return
	}
	switch merged := &b.keys[index]; {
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
func (b *batch) assembleResponse(index int, response *protocol.ReadResponse) bool {
	b.hashes.mutex.RLock()
	defer b.hashes.mutex.RUnlock()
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
