package server

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/transport/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A batch counts against maxPendingKeys with its keys, and one more for nodesPerKey nodes and for leavesPerKey leaves,
// which take about as long. So an anonymous caller gets no more work done with batches than with reads.
const (
	nodesPerKey  = 16
	leavesPerKey = 64
)

// setEdges replaces the edges that clients are told, and that capacity is reserved for.
func (r *replica) setEdges(edges protocol.EdgeList) error {
	if err := edges.Validate(r.ledger.initial.Servers[0].URL); err != nil {
		return fmt.Errorf("edges: %w", err)
	}
	r.advertiser.SetEdges(edges)
	r.edges.Store(&edges)
	return nil
}

// admitBatch takes the reads of an edge as one read, whose leaf is their root.
func (r *replica) admitBatch(call *inbound.Call) {
	batch := new(receipt.BatchRequest)
	err := r.ledger.checkRetirement(false)
	if err == nil {
		err = r.decodeRequest(call, batch)
	}
	if err != nil {
		call.Fail(err)
		return
	}
	size := r.store.Size()
	if batch.KnownSize > size || size-batch.KnownSize > receipt.MaxBatchLeaves {
		batch.KnownSize = size
	}
	read := &readCall{call: call, batch: batch, keyCount: len(batch.Queries) + len(batch.Nodes)/nodesPerKey + int(size-batch.KnownSize)/leavesPerKey}
	read.Leaf, read.TakesConfirmation = batch.ReadsRoot, batch.TakesConfirmation
	r.queueRead(read)
}

// proveBatch is proveRead for the batch of an edge.
func (r *replica) proveBatch(read *readCall, buffer *responseBuffer) error {
	var keyHashes [readsPerPrefetch]protocol.Hash
	for index, query := range read.batch.Queries {
		offset := index % readsPerPrefetch
		if keyHashes[offset] = protocol.HashKey(query.Key); offset == readsPerPrefetch-1 || index == len(read.batch.Queries)-1 {
			r.store.Prefetch(keyHashes[:offset+1])
		}
	}
	if _, _, err := buffer.answer.lookUp(r.store, read.batch.Queries); err != nil {
		return err
	}
	response, valueBytes := receipt.BatchResponse{ReadResponse: buffer.answer.response}, 0
	response.Proof = protocol.RangeProof{}
	for index := range response.Results {
		if result := &response.Results[index]; valueBytes+len(result.Value) > receipt.MaxBatchValueBytes {
			result.Value = nil
		} else {
			valueBytes += len(result.Value)
		}
	}
	if err := r.addLogHashes(&response, read.batch); err != nil {
		return err
	}
	if !r.reserveResponse(buffer, valueBytes) {
		r.metrics.overloaded.Inc()
		return errOverloaded
	}
	begin := len(buffer.data)
	buffer.data = wire.Append(buffer.data, &response)
	read.encoded = buffer.data[begin:]
	return nil
}

func (r *replica) addLogHashes(response *receipt.BatchResponse, request *receipt.BatchRequest) error {
	size := response.Checkpoint.Size
	start := size - min(size-min(request.KnownSize, size-1), receipt.MaxBatchLeaves)
	prefix, err := protocol.ProveRanges([]uint64{start}, r.store.ReadNode)
	if err != nil {
		return err
	}
	response.Prefix = protocol.Frontier{Size: start, Hashes: prefix.Hashes}
	response.Leaves, response.Nodes = make([]protocol.Hash, size-start), make([]protocol.Hash, len(request.Nodes))
	for offset := range response.Leaves {
		if response.Leaves[offset], err = r.store.ReadNode(protocol.NodeID{Index: start + uint64(offset)}); err != nil {
			return err
		}
	}
	for index, node := range request.Nodes {
		if response.Nodes[index], err = r.store.ReadNode(node); errors.Is(err, directory.ErrCorrupt) {
			return err
		}
	}
	return nil
}
