package aggregator

import (
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/transport/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxQueuedViewQueries is separate from maxQueuedAttestations, so that queries cannot displace attestations.
	maxQueuedViewQueries = 8 << 10
	// maxCachedViewAnswers covers the checkpoints of several seconds. Hundreds of clients share each.
	maxCachedViewAnswers = 2048
	// maxBareQueryBytes exceeds the size of a query without receipts.
	maxBareQueryBytes = 160
)

// viewAnswerKey holds everything on which the answer to a view query depends, except which extension is cosigned.
type viewAnswerKey struct {
	view       protocol.TreeHead
	status     protocol.ViewStatus
	membership *audit.Membership
	evidence   *protocol.Evidence
	isCosigned bool
}

func newViewAnswerKey(view protocol.TreeHead, status protocol.ViewStatus, state *cosigningState) viewAnswerKey {
	return viewAnswerKey{view, status, state.membership, state.evidence, status == protocol.ViewMatched && state.getCosignedSize() >= view.Size}
}

// newViewHandler decodes a query on the connection's goroutine only if it has no receipts.
func (i *intake) newViewHandler() inbound.Handler {
	uploadSlots := make(chan struct{}, maxUploadCalls)
	return func(call *inbound.Call) {
		if len(call.Request) <= maxBareQueryBytes {
			i.handleViewQuery(call)
			return
		}
		select {
		case uploadSlots <- struct{}{}:
			// The slot is free while the view waits for the replay. Otherwise cheap queries could keep a victim's receipts out.
			i.goroutines.Go(func() {
				defer func() { <-uploadSlots }()
				i.handleViewQuery(call)
			})
		default:
			call.Fail(protocol.Errorf(protocol.CodeOverloaded, "%d uploads of receipts are running; retry later", maxUploadCalls))
		}
	}
}

// discardingResponder stands for a call that has already failed.
type discardingResponder struct{}

// Respond implements responder.
func (discardingResponder) Respond([]byte) {}

// Fail implements responder.
func (discardingResponder) Fail(error) {}

// handleViewQuery adopts the view even if the receipts are refused.
func (i *intake) handleViewQuery(call *inbound.Call) {
	var query protocol.ViewQuery
	if err := protocol.DecodeRequest(call.Request, &query); err != nil {
		call.Fail(err)
		return
	}
	if len(query.Observations) > 0 {
		receipts := &audit.Receipts{ReceiptUpload: protocol.ReceiptUpload{Observations: query.Observations}, Views: []protocol.Checkpoint{query.View}}
		if err := i.addReceipts(receipts, (*audit.Core).AddReceipts); err != nil {
			i.enqueueViewQuery(discardingResponder{}, &query)
			call.Fail(err)
			return
		}
	}
	i.enqueueViewQuery(call, &query)
}

// enqueueViewQuery answers from the cache, or passes the view through the intake like that of an attestation.
func (i *intake) enqueueViewQuery(call responder, query *protocol.ViewQuery) {
	if query.Log != i.identity.ID || query.View.Size == 0 {
		call.Fail(protocol.Errorf(protocol.CodeInvalid, "view has size %d in log %s; expected a positive size in log %s", query.View.Size, query.Log, i.identity.ID))
	} else if encoded, found := i.viewAnswers.Peek(newViewAnswerKey(query.View.TreeHead, protocol.ViewMatched, i.cosigning.Load())); found {
		call.Respond(encoded)
	} else {
		i.enqueueSubmission(&submission{call: call, kind: kindViewQuery, attestation: protocol.Attestation{Views: []protocol.Checkpoint{query.View}}})
	}
	i.metrics.viewQueries.Inc()
}

// answerViewQuery is called once the view is durable. state is that of the step which compared it.
func (i *intake) answerViewQuery(submitted *submission, state *cosigningState) {
	key := newViewAnswerKey(submitted.attestation.Views[0].TreeHead, submitted.statuses[0], state)
	encoded, found := i.viewAnswers.Peek(key)
	if !found {
		answer := key.membership.SignViewAnswer(key.view, key.status, i.node.Key)
		if answer.Evidence = key.evidence; key.isCosigned {
			// It fails only if a snapshot has replaced the log since. The answer stands without it.
			answer.Confirmation, _ = protocol.NewDetachedConfirmation(key.view.Size, []protocol.Cosignature{*state.cosignature}, i.log.ReadNode)
		}
		encoded = wire.Encode(&answer)
		i.viewAnswers.Add(key, encoded)
	}
	i.queuedQueryCount.Add(-1)
	submitted.call.Respond(encoded)
}
