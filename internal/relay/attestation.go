package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// Each batch costs every aggregator an fsync and a signature, and the relay their verification. No read waits for one.
	attestationInterval    = 100 * time.Millisecond
	fullAttestationCount   = 64
	maxPendingAttestations = 16 << 10
	// A batch goes to a quorum first, which spares the aggregators a quarter of the work, and to
	// others after hedgeDelay. That exceeds the time for which an aggregator waits for its replay.
	hedgeDelay = protocol.MaxConfirmationHold + 100*time.Millisecond
)

// attestationCall is an admitted attestation with the valid acknowledgments that it has so far.
type attestationCall struct {
	call        *inbound.Call
	attestation protocol.Attestation
	response    protocol.RelayedAcknowledgments
	// matchedEpochs has the epoch of each acknowledgment that matches every view.
	matchedEpochs []uint64
	isAnswered    bool
	// lacksQuorum says that the call has failed.
	lacksQuorum bool
}

func hasNoQuorum(calls []*attestationCall) bool {
	return !slices.ContainsFunc(calls, func(next *attestationCall) bool { return !next.lacksQuorum })
}

func (r *Relay) admitAttestation(call *inbound.Call) {
	admitted := &attestationCall{call: call}
	if err := protocol.DecodeRequest(call.Request, &admitted.attestation); err != nil {
		call.Fail(err)
	} else if admitted.attestation.Log != r.log.ID {
		call.Fail(protocol.Errorf(protocol.CodeNotFound, "attestation is of log %s; this relay serves log %s", admitted.attestation.Log, r.log.ID))
	} else if !r.attestations.add(admitted) {
		r.finishCall(protocol.RouteRelayAttest, call, nil, errOverloaded)
	}
}

func (r *Relay) relayAttestations(ctx context.Context, calls []*attestationCall) {
	configuration := r.configuration.Load()
	callsByGroup := make([][]*attestationCall, len(configuration.AggregatorGroups))
	for _, next := range calls {
		index := configuration.SelectGroup(next.attestation.Client)
		callsByGroup[index] = append(callsByGroup[index], next)
	}
	var batches sync.WaitGroup
	for index, group := range configuration.AggregatorGroups {
		for batch := range slices.Chunk(callsByGroup[index], protocol.MaxBatchAttestations) {
			batches.Go(func() { r.relayBatch(ctx, group, batch) })
		}
	}
	batches.Wait()
}

type memberAnswer struct {
	aggregator *routing.Node
	member     int
	// acknowledgments has a verified one, or nil, for each attestation of the batch.
	acknowledgments []*protocol.Acknowledgment
}

// relayBatch answers each call as soon as a quorum covers it, and the others with what they have at the end.
func (r *Relay) relayBatch(ctx context.Context, group protocol.AggregatorGroup, calls []*attestationCall) {
	batch, hashes := protocol.AttestationBatch{Attestations: make([]protocol.Attestation, len(calls))}, make([]protocol.Hash, len(calls))
	for index, next := range calls {
		batch.Attestations[index], hashes[index] = next.attestation, next.attestation.Hash()
		next.response.Acknowledgments = make([]protocol.RelayedAcknowledgment, 0, group.Quorum())
		next.matchedEpochs = make([]uint64, 0, group.Quorum())
	}
	request := wire.Encode(&batch)
	aggregators, members := r.dialNodes(group)
	// The acknowledgments that each call has collected decide its outcome, whatever ends the batch.
	_, _ = routing.Call[*memberAnswer]{
		Nodes: routing.OrderNodes(aggregators, rand.Uint32()), NeededCount: group.Quorum(), HedgeDelay: hedgeDelay,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (*memberAnswer, error) {
			var response protocol.AcknowledgmentBatch
			if aggregator.CallWire(ctx, protocol.RouteAttestBatch, request, &response) == nil {
				member := members[aggregator]
				return &memberAnswer{aggregator, member, r.log.ExpandAcknowledgments(r.ledgerID, group[member].PublicKey, &batch, hashes, &response)}, nil
			} else if ctx.Err() == nil {
				aggregator.MarkSlow()
			}
			return nil, routing.MarkFinal(errNoQuorum)
		},
		IsSufficient: func(answer *memberAnswer) bool {
			if !r.addAnswer(group, calls, answer) {
				answer.aggregator.MarkSlow()
			}
			return !slices.ContainsFunc(calls, func(next *attestationCall) bool { return !next.isAnswered })
		},
		IsComplete: func([]*memberAnswer) bool { return false },
	}.Run(ctx)
	for _, next := range calls {
		if next.isAnswered {
			continue
		}
		var err error
		if next.lacksQuorum = len(next.response.Acknowledgments) < group.Quorum(); next.lacksQuorum {
			err = errNoQuorum
		}
		r.finishCall(protocol.RouteRelayAttest, next.call, &next.response, err)
	}
}

// addAnswer answers the calls that answer completes. It reports whether answer matches the views of any call.
func (r *Relay) addAnswer(group protocol.AggregatorGroup, calls []*attestationCall, answer *memberAnswer) (hasMatch bool) {
	for index, acknowledgment := range answer.acknowledgments {
		next := calls[index]
		if next.isAnswered || acknowledgment == nil {
			continue
		}
		relayed := protocol.RelayedAcknowledgment{Member: uint64(answer.member), Acknowledgment: *acknowledgment}
		next.response.Acknowledgments = append(next.response.Acknowledgments, relayed)
		if slices.ContainsFunc(acknowledgment.Statuses, func(status protocol.ViewStatus) bool { return status != protocol.ViewMatched }) {
			continue
		}
		next.matchedEpochs, hasMatch = append(next.matchedEpochs, acknowledgment.Epoch), true
		slices.Sort(next.matchedEpochs)
		if count, hasOutlier := group.SelectAcknowledgments(next.matchedEpochs); count > 0 && !hasOutlier {
			next.isAnswered = true
			r.finishCall(protocol.RouteRelayAttest, next.call, &next.response, nil)
		}
	}
	return hasMatch
}
