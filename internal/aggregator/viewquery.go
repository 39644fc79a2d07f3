package aggregator

import (
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxQueuedViewQueries counts distinct views. It is separate from maxQueuedAttestations, so that queries cannot displace attestations.
	maxQueuedViewQueries = 8 << 10
	// maxJoinedViewQueries bounds the further queries for those views.
	maxJoinedViewQueries = 16 << 10
	// maxCachedViewAnswers covers the checkpoints of several seconds. Hundreds of clients share each.
	maxCachedViewAnswers = 2048
	// maxBareQueryBytes exceeds the size of a query without receipts.
	maxBareQueryBytes = 160
)

var errJoinedViewQueries = protocol.Errorf(protocol.CodeOverloaded, "%d view queries wait for the answer to an equal one; retry later", maxJoinedViewQueries)

var errUploadSlots = protocol.Errorf(protocol.CodeOverloaded, "%d uploads of receipts are running; retry later", maxUploadCalls)

// viewAnswerKey holds everything on which the answer to a view query depends, except the evidence and which extension is cosigned.
type viewAnswerKey struct {
	view       protocol.TreeHead
	status     protocol.ViewStatus
	membership *audit.Membership
	// isCosigned says that the answer has this node's cosignature, and isConfirmed that it has those of 2f peers too.
	isCosigned, isConfirmed bool
}

// getViewAnswerKey also returns the peers' cosignatures if key.isConfirmed is set.
func (i *intake) getViewAnswerKey(view protocol.TreeHead, status protocol.ViewStatus, state *cosigningState) (key viewAnswerKey, peers []protocol.Cosignature) {
	key = viewAnswerKey{view: view, status: status, membership: state.membership, isCosigned: status == protocol.ViewMatched && state.getCosignedSize() >= view.Size}
	if key.isCosigned {
		peers, key.isConfirmed = i.peerCosignatures.findCovering(state.membership, view.Size)
	}
	return key, peers
}

// viewResult is the signed answer about a view, without evidence.
type viewResult struct {
	viewAnswerKey
	protocol.ViewAnswer
}

// viewCaller receives the result for a view, or the refusal. It must not block.
type viewCaller func(viewResult, error)

func (i *intake) isLogAwaited() bool { return int64(time.Since(i.startTime)) < i.awaitedUntil.Load() }

// viewCallers lets all queries for one view share one submission. An honest log has a few hundred
// checkpoints a second, so no number of its clients fills the queue that a victim's view needs.
type viewCallers struct {
	mutex       sync.Mutex
	byView      map[protocol.Checkpoint][]viewCaller
	joinedCount int
}

func (v *viewCallers) addCaller(view protocol.Checkpoint, caller viewCaller) (isFirst bool, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if isFirst = len(v.byView[view]) == 0; !isFirst {
		if v.joinedCount == maxJoinedViewQueries {
			return false, errJoinedViewQueries
		}
		v.joinedCount++
	} else if v.byView == nil {
		v.byView = map[protocol.Checkpoint][]viewCaller{}
	}
	v.byView[view] = append(v.byView[view], caller)
	return isFirst, nil
}

func (v *viewCallers) takeCallers(view protocol.Checkpoint) []viewCaller {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	callers := v.byView[view]
	v.joinedCount -= len(callers) - 1
	delete(v.byView, view)
	return callers
}

// viewResponder passes the refusal of a submission on to the callers of its view.
type viewResponder struct {
	discardingResponder
	callers *viewCallers
	view    protocol.Checkpoint
}

// Fail implements responder.
func (r viewResponder) Fail(err error) {
	for _, caller := range r.callers.takeCallers(r.view) {
		caller(viewResult{}, err)
	}
}

// newViewHandler serves the clients of the third release, which send receipts only after an answer. It decodes a query on the connection's goroutine only if it has no receipts.
func (i *intake) newViewHandler() inbound.Handler {
	return func(call *inbound.Call) {
		if len(call.Request) <= maxBareQueryBytes {
			i.handleViewQuery(call)
			return
		}
		select {
		case i.uploadSlots <- struct{}{}:
			// The slot is free while the view waits for the replay. Otherwise cheap queries could keep a victim's receipts out.
			i.goroutines.Go(func() {
				defer func() { <-i.uploadSlots }()
				i.handleViewQuery(call)
			})
		default:
			call.Fail(errUploadSlots)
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

func (i *intake) enqueueViewQuery(call responder, query *protocol.ViewQuery) {
	if err := i.checkViewQuery(query.Log, query.View); err != nil {
		call.Fail(err)
		return
	}
	omitsEvidence := query.OmitsEvidence
	i.enqueueView(query.View, false, func(result viewResult, err error) {
		if err != nil {
			call.Fail(err)
			return
		}
		state, verdict := i.cosigning.Load(), i.lastVerdict.Load()
		if !omitsEvidence {
			result.Evidence = state.evidence
		}
		result.IsStatusNormal = state.suspension.IsStatusNormal() && (verdict == nil || verdict.Outcome == protocol.Consistent)
		call.Respond(wire.Encode(&result.ViewAnswer))
	})
}

func (i *intake) checkViewQuery(log protocol.Hash, view protocol.Checkpoint) error {
	if i.metrics.viewQueries.Inc(); log != i.identity.ID || view.Size == 0 {
		return protocol.Errorf(protocol.CodeInvalid, "view has size %d in log %s; expected a positive size in log %s", view.Size, log, i.identity.ID)
	}
	return nil
}

// enqueueView answers from the cache, or passes the view through the intake like that of an attestation.
// hasReceipts says that the core already has the view's receipts.
func (i *intake) enqueueView(view protocol.Checkpoint, hasReceipts bool, caller viewCaller) {
	expectedStatus := protocol.ViewMatched
	if view.Size > i.log.Size() {
		expectedStatus = protocol.ViewUnknown
		i.awaitedUntil.Store(int64(time.Since(i.startTime) + unknownViewTimeout))
	}
	key, _ := i.getViewAnswerKey(view.TreeHead, expectedStatus, i.cosigning.Load())
	if answer, found := i.viewAnswers.Peek(key); found {
		caller(viewResult{key, answer}, nil)
	} else if isFirst, err := i.viewCallers.addCaller(view, caller); err != nil {
		caller(viewResult{}, err)
	} else if isFirst {
		i.enqueueSubmission(&submission{
			call: viewResponder{callers: &i.viewCallers, view: view}, kind: kindViewQuery, hasReceipts: hasReceipts,
			attestation: protocol.Attestation{Views: []protocol.Checkpoint{view}},
		})
	}
}

// answerViewQuery is called once the view is durable. state is that of the step which compared it.
func (i *intake) answerViewQuery(submitted *submission, state *cosigningState) {
	i.goroutines.Go(func() {
		view := submitted.attestation.Views[0]
		result := i.buildViewAnswer(view.TreeHead, submitted.statuses[0], state)
		callers := i.viewCallers.takeCallers(view)
		i.queuedQueryCount.Add(-1)
		for _, caller := range callers {
			caller(result, nil)
		}
	})
}

// buildViewAnswer may wait for the peers' cosignatures. The answer has no evidence.
func (i *intake) buildViewAnswer(view protocol.TreeHead, status protocol.ViewStatus, state *cosigningState) viewResult {
	key, peers := i.getViewAnswerKey(view, status, state)
	if key.isCosigned && !key.isConfirmed {
		i.collectCosignatures(state.membership, view.Size)
		key, peers = i.getViewAnswerKey(view, status, state)
	}
	answer, found := i.viewAnswers.Peek(key)
	if found {
		return viewResult{key, answer}
	}
	if answer = key.membership.SignViewAnswer(view, status, i.node.Key); key.isCosigned {
		// It fails only if a snapshot has replaced the log since. The answer stands without it.
		answer.Confirmation, _ = protocol.NewDetachedConfirmation(view.Size, append([]protocol.Cosignature{*state.cosignature}, peers...), i.log.ReadNode)
	}
	i.viewAnswers.Add(key, answer)
	return viewResult{key, answer}
}
