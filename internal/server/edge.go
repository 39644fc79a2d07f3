package server

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/parallel"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A batch counts against maxPendingKeys with its keys, and one more for nodesPerKey nodes and for ticksPerKey ticks,
// which take about as long. So an anonymous caller gets no more work done with batches than with reads.
const (
	nodesPerKey = 16
	ticksPerKey = 2
)

// setEdges replaces the edges that clients are told, and that capacity is reserved for.
func (r *replica) setEdges(edges protocol.EdgeList) error {
	if err := edges.Validate(r.ledger.initial.Servers[0].URL); err != nil {
		return fmt.Errorf("edges: %w", err)
	}
	r.advertiser.SetEdges(edges)
	r.node.PublicServer.SetEdges(edges)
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
	read := &readCall{call: call, batch: batch, keyCount: len(batch.Queries) + len(batch.Nodes)/nodesPerKey + len(r.tickSizes.listAfter(batch.KnownSize))/ticksPerKey}
	read.Leaf, read.TakesConfirmation = batch.ReadsRoot, batch.TakesConfirmation
	r.queueRead(read)
}

// batchAnswers has the lookups of batches. Apart from the buffers, which wait for a confirmation, they stay in the processor's cache.
var batchAnswers = sync.Pool{New: func() any { return new(readAnswer) }}

// lookUpBatch is proveRead for the batch of an edge, whose response starts like header. It leaves the rest to encodeBatches.
func (r *replica) lookUpBatch(read *readCall, header *protocol.ReadResponse) error {
	answer := batchAnswers.Get().(*readAnswer)
	answer.response.Checkpoint, answer.response.Tick, answer.response.Path = header.Checkpoint, header.Tick, header.Path
	answer.response.Path.Siblings = slices.Clone(header.Path.Siblings)
	inlineBytes, _, err := answer.lookUp(r.store, read.batch.Queries)
	if err != nil {
		return err
	}
	buffer := bufferPool.Get().(*responseBuffer)
	if !r.reserveResponse(buffer, inlineBytes) {
		r.metrics.overloaded.Inc()
		return errOverloaded
	}
	read.batchAnswer, read.batchBuffer = answer, buffer
	return nil
}

// encodeBatches completes the responses to the edges among requests. An error means that the store is corrupt.
func (r *replica) encodeBatches(requests *requestGroup) error {
	var batches []*readCall
	for _, read := range requests.reads {
		if read.batchAnswer != nil {
			batches, requests.buffers = append(batches, read), append(requests.buffers, read.batchBuffer)
		}
	}
	if len(batches) == 0 {
		return nil
	}
	parallel.ForEach(1+requests.countKeys()/(2*readsPerWorker), len(batches), func(index int) { batches[index].err = r.encodeBatch(batches[index]) })
	for _, read := range batches {
		if errors.Is(read.err, directory.ErrCorrupt) {
			return read.err
		}
	}
	return nil
}

func (r *replica) encodeBatch(read *readCall) error {
	defer batchAnswers.Put(read.batchAnswer)
	response, valueBytes := receipt.BatchResponse{ReadResponse: read.batchAnswer.response}, 0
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
	response.OmitSharedSiblings()
	read.batchBuffer.data = wire.Append(read.batchBuffer.data, &response)
	read.encoded, read.batchAnswer = read.batchBuffer.data, nil
	return nil
}

// tickSizes has the log's size after each of the latest ticks. Every view of a client is at such a size.
type tickSizes struct {
	mutex sync.Mutex
	// sizes is ascending, and its elements are immutable.
	sizes []uint64
}

func (t *tickSizes) addSize(size uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sizes = append(t.sizes[max(0, len(t.sizes)+1-receipt.MaxBatchTicks):], size)
}

func (t *tickSizes) listAfter(size uint64) []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clip(t.sizes[sort.Search(len(t.sizes), func(index int) bool { return t.sizes[index] > size }):])
}

func (r *replica) addLogHashes(response *receipt.BatchResponse, request *receipt.BatchRequest) (err error) {
	size, positions := response.Checkpoint.Size, r.tickSizes.listAfter(max(request.KnownSize, 1)-1)
	response.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(size, append(positions, size-1)...), r.store.ReadNode)
	if err != nil && !errors.Is(err, directory.ErrCorrupt) { // A snapshot or the retention has removed earlier ticks.
		response.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(size, size-1), r.store.ReadNode)
	}
	if err != nil {
		return err
	}
	response.Nodes = make([]protocol.Hash, len(request.Nodes))
	for index, node := range request.Nodes {
		if response.Nodes[index], err = r.store.ReadNode(node); errors.Is(err, directory.ErrCorrupt) {
			return err
		}
	}
	return nil
}
