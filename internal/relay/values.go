package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// valueInterval is short because a write call waits for each query.
	valueInterval          = 10 * time.Millisecond
	maxPendingValueQueries = 8 << 10
)

var errMissingValues = protocol.Errorf(protocol.CodeUnavailable, "no quorum of aggregators has shown the relay that it has the values under this view")

type valueCall struct {
	*inbound.Call
	view protocol.TreeHead
}

func (r *Relay) admitValueQuery(call *inbound.Call) {
	query := valueCall{Call: call}
	if err := protocol.DecodeRequest(call.Request, &query.view); err != nil {
		call.Fail(err)
	} else if !r.valueQueries.add(query) {
		r.finishCall(protocol.RouteRelayValues, call, nil, errOverloaded)
	}
}

func (r *Relay) relayValueQueries(ctx context.Context, queries []valueCall) {
	calls := map[protocol.TreeHead][]*inbound.Call{}
	for _, query := range queries {
		calls[query.view] = append(calls[query.view], query.Call)
	}
	var chunks sync.WaitGroup
	defer chunks.Wait()
	for views := range slices.Chunk(slices.Collect(maps.Keys(calls)), protocol.MaxValueQueryViews) {
		chunks.Go(func() {
			r.collectValueSignatures(ctx, views, func(view protocol.TreeHead, confirmation *protocol.ValueConfirmation, err error) {
				for _, call := range calls[view] {
					r.finishCall(protocol.RouteRelayValues, call, confirmation, err)
				}
			})
		})
	}
}

// collectValueSignatures calls finish once for each of views: as soon as a quorum has its values, or with an error after the last answer.
func (r *Relay) collectValueSignatures(ctx context.Context, views []protocol.TreeHead, finish func(protocol.TreeHead, *protocol.ValueConfirmation, error)) {
	cosigners := protocol.NewCosigners(r.ledgerID, r.log, r.configuration.Load())
	request, answers := wire.Encode(&protocol.ValueQuery{Views: views}), make(chan map[protocol.TreeHead]protocol.ValueSignature, len(cosigners.Group))
	for member, aggregator := range cosigners.Group {
		go func() {
			var answer protocol.ValueAnswer
			var verified map[protocol.TreeHead]protocol.ValueSignature
			if r.callNode(ctx, aggregator, protocol.RouteValues, request, &answer) == nil {
				verified, _ = cosigners.VerifyValueAnswer(member, &answer) // An invalid answer counts as absent.
			}
			answers <- verified
		}()
	}
	signatures := map[protocol.TreeHead][]protocol.ValueSignature{}
	for answerCount := 0; answerCount < len(cosigners.Group) && len(views) > 0; answerCount++ {
		answer := <-answers
		views = slices.DeleteFunc(views, func(view protocol.TreeHead) bool {
			if signature, found := answer[view]; found {
				signatures[view] = append(signatures[view], signature)
			}
			isConfirmed := len(signatures[view]) == cosigners.Group.Quorum()
			if isConfirmed {
				finish(view, &protocol.ValueConfirmation{ConfigurationSequence: cosigners.ConfigurationSequence, Signatures: signatures[view]}, nil)
			}
			return isConfirmed
		})
	}
	for _, view := range views {
		finish(view, nil, errMissingValues)
	}
}
