package edge

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// runBatch answers the reads of b. The server holds the batch for its confirmation only if every read takes one.
func (e *edge) runBatch(ctx context.Context, b *batch) {
	defer b.recycle()
	defer e.releaseKeys(b.reads)
	failReads := func(newError func() error) {
		e.metrics.failedReads.Add(float64(len(b.reads)))
		for _, read := range b.reads {
			read.call.Fail(newError())
		}
	}
	finishWatch := e.outage.watchBatch(len(b.reads), func() { failReads(newOutageRefusal) })
	confirmation, err := e.fetchBatch(ctx, b)
	if e.needsProbe.Store(err != nil); finishWatch(err == nil) {
		return
	} else if err != nil {
		unavailable := protocol.Errorf(protocol.CodeUnavailable, "no server answered this edge: %v", err)
		failReads(func() error { return e.outage.convertError(err, unavailable) })
		return
	}
	if !b.request.TakesConfirmation {
		if e.answerReads(b, nil) == 0 {
			return
		}
		if detached, err := e.fetchConfirmation(ctx, b.response.Checkpoint.TreeHead); err == nil {
			confirmation = &detached.Confirmation
		}
	}
	e.answerReads(b, receipt.EncodeSuffix(confirmation))
}

// fetchBatch sets b.response, and adds its hashes and its confirmation, which may be nil, to the caches.
func (e *edge) fetchBatch(ctx context.Context, b *batch) (*protocol.Confirmation, error) {
	e.metrics.batches.Inc()
	e.metrics.fetchedKeys.Add(float64(len(b.request.Queries)))
	e.metrics.fetchedNodes.Add(float64(len(b.request.Nodes)))
	start := time.Now()
	encoded, err := e.upstream.Load().batches.callServer(ctx, receipt.RouteBatch, wire.Encode(&b.request))
	if err != nil {
		return nil, err
	}
	e.metrics.batchDuration.Observe(time.Since(start).Seconds())
	e.shares.RecordLatency(time.Since(e.startTime), admission.KindReads, time.Since(start))
	b.encoded = encoded
	response := &b.response
	confirmed, message := protocol.ConfirmedResponse{Receipt: response}, wire.Message(response)
	if b.request.TakesConfirmation {
		message = &confirmed
	}
	if err := wire.DecodeShared(encoded, message); err != nil {
		return nil, err
	}
	if len(response.Results) != len(b.request.Queries) || len(response.Nodes) != len(b.request.Nodes) {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the response has %d results and %d nodes; expected %d and %d",
			len(response.Results), len(response.Nodes), len(b.request.Queries), len(b.request.Nodes))
	}
	// During a migration, a server of the previous log can answer at the same address.
	if err := e.log.VerifyCheckpoint(response.Checkpoint); err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "a server answered for another log than generation %d: %v", e.log.Generation, err)
	}
	response.RestoreSharedSiblings()
	e.confirmations.addConfirmation(confirmed.Confirmation)
	return confirmed.Confirmation, e.hashes.addProof(&response.Proof, response.Checkpoint.TreeHead)
}

// answerReads answers the reads that take no confirmation if suffix is nil, and otherwise those that take one.
// It forwards each read that b cannot answer, and returns the number of reads of the other kind.
func (e *edge) answerReads(b *batch, suffix []byte) (skippedCount int) {
	var response protocol.ReadResponse
	encoded, answeredCount := make([]byte, 0, 4<<10), 0
	for index, read := range b.reads {
		switch err := receipt.CheckViews(&read.Request.Views, b.response.Checkpoint.Size); {
		case read.TakesConfirmation != (suffix != nil):
			skippedCount++
		case err != nil:
			read.call.Fail(err)
		case b.assembleResponse(index, &response):
			encoded = append(wire.Append(encoded[:0], &response), suffix...)
			read.call.Respond(encoded)
			answeredCount++
		default:
			e.forwardRead(read)
		}
	}
	e.metrics.reads.Add(float64(answeredCount))
	return skippedCount
}
