package aggregator

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/transport/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxAttestationBatchBytes = (protocol.MaxBatchAttestations + 1) * maxAttestationBytes

// relayedBatch collects the results of a protocol.AttestationBatch.
type relayedBatch struct {
	call         responder
	results      []relayedResult
	pendingCount atomic.Int64
}

// relayedResult is the responder of one attestation. It encodes as a protocol.AcknowledgmentResult.
type relayedResult struct {
	batch          *relayedBatch
	acknowledgment *encodedMessage
	refusal        *protocol.Refusal
}

// Code implements wire.Message.
func (r *relayedResult) Code(c *wire.Codec) {
	wire.Union(c, wire.Case(&r.acknowledgment), wire.Case(&r.refusal))
}

// Respond implements responder.
func (r *relayedResult) Respond(acknowledgment []byte) {
	r.acknowledgment = new(encodedMessage(bytes.Clone(acknowledgment)))
	r.batch.completeResult()
}

// Fail implements responder.
func (r *relayedResult) Fail(err error) {
	r.refusal = &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeInternal, Message: err.Error()}}
	if refusal, found := errors.AsType[*protocol.Error](err); found {
		r.refusal.Error = *refusal
	}
	r.batch.completeResult()
}

func (b *relayedBatch) completeResult() {
	if b.pendingCount.Add(-1) == 0 {
		b.call.Respond(wire.Encode(protocol.Layout(func(c *wire.Codec) { wire.List(c, &b.results, protocol.MaxBatchAttestations) })))
	}
}

func (i *intake) handleAttestBatch(call *inbound.Call) {
	var request protocol.AttestationBatch
	if err := protocol.DecodeRequest(call.Request, &request); err != nil {
		call.Fail(err)
		return
	}
	batch := &relayedBatch{call: call, results: make([]relayedResult, len(request.Attestations))}
	batch.pendingCount.Store(int64(len(batch.results)) + 1)
	defer batch.completeResult() // for the extra count, so that an empty batch is answered too
	for index, attestation := range request.Attestations {
		batch.results[index].batch = batch
		submitted := &submission{call: &batch.results[index], kind: kindRelayed, attestation: attestation}
		submitted.encoded = wire.Encode(&submitted.attestation)
		i.enqueueSubmission(submitted)
	}
}

func (a *aggregator) handleBoundary(_ context.Context, nonceRoot *protocol.Hash) (wire.Message, error) {
	state := a.cosigning.Load()
	if state.err != nil {
		return nil, state.err
	}
	return new(state.membership.SignBoundary(*nonceRoot, a.estimateBoundary(a.ledgerView.Load()), state.membership.Member, a.node.Key)), nil
}
