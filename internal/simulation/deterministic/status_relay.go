package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/status"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// statusBatchTimeoutMillis is that of package relay.
const statusBatchTimeoutMillis = 600

// relayStatus answers request on the process of an edge, a server or an aggregator.
func (w *world) relayStatus(relay *process, isFaulty bool, request status.Request, respond func(*protocol.StatusResponse)) {
	if isFaulty {
		w.relayStatusFaultily(relay, request, respond)
		return
	}
	collector, response := w.newStatusCollector(request.Body), new(protocol.StatusResponse)
	collection[*protocol.FreshStatus]{
		nodeCount: w.plan.validatorCount, firstCount: w.genesis.GetValidatorWitnessCount(), timeoutMillis: statusBatchTimeoutMillis,
		isComplete: func([]*protocol.FreshStatus) bool { return response.Fresh != nil },
		ask: func(index int, receive func(*protocol.FreshStatus)) {
			v := w.validators[index]
			call(w, relay, v.process, func() (*api.SignedStatus, bool) { return v.signStatus(request.Body) }, func(answer *api.SignedStatus) {
				if response.Fresh == nil {
					response.Fresh = must(collector.AddAnswer(v.index, answer))
				}
				receive(response.Fresh)
			})
		},
	}.run(w, relay, func([]*protocol.FreshStatus) { respond(copyMessage(response)) })
}

// relayStatusFaultily withholds, refuses, replays, delays or under-signs a status, or has the oldest one signed that any correct validator signs.
func (w *world) relayStatusFaultily(relay *process, request status.Request, respond func(*protocol.StatusResponse)) {
	oldest := &protocol.StatusResponse{Fresh: w.collectOldestStatus(request.Body)}
	first := protocol.LogStatus{Configurations: []protocol.LogConfiguration{w.genesis.Log}}
	switch drawElement(w.random, "withheld", "refused", "replayed", "delayed", "forged", "oldest", "oldest") {
	case "withheld":
	case "refused":
		respond(new(protocol.StatusResponse))
	case "replayed": // The validators signed this for the provider's own nonce when the ledger started.
		respond(protocoltest.SignFreshStatus(w.genesis, first, protocol.StatusRequest{}))
	case "delayed":
		w.scheduleOn(relay, w.drawBetween(1, uint64(request.Timeout.Milliseconds())), func() { respond(oldest) })
	case "forged":
		forged := &protocol.FreshStatus{Status: first}
		for index := range w.plan.faultyValidatorCount {
			forged.Signatures = append(forged.Signatures, w.forgeStatus(index, &forged.Status, request.Body).GetSignature(index))
		}
		respond(&protocol.StatusResponse{Fresh: forged})
	default:
		respond(oldest)
	}
}

// collectOldestStatus reaches every running validator, also across a partition, and has the keys of the faulty ones.
func (w *world) collectOldestStatus(request protocol.StatusRequest) *protocol.FreshStatus {
	collector, results := w.newStatusCollector(request), []*protocol.FreshStatus{}
	for _, v := range w.validators {
		if !v.isRunning || v.isFaulty {
			continue
		}
		if answer, isSigned := v.signStatus(request); isSigned {
			for index := range w.plan.faultyValidatorCount {
				must(collector.AddAnswer(index, w.forgeStatus(index, &answer.Status, request)))
			}
			if result := must(collector.AddAnswer(v.index, answer)); result != nil {
				results = append(results, result)
			}
		}
	}
	if len(results) == 0 {
		return nil
	}
	return slices.MinFunc(results, func(first, second *protocol.FreshStatus) int { return first.Status.Compare(&second.Status) })
}

func (w *world) newStatusCollector(request protocol.StatusRequest) *api.StatusCollector {
	return &api.StatusCollector{Genesis: w.genesis, LedgerID: w.ledgerID, Request: request, Cache: signatureCache}
}

func (w *world) forgeStatus(validatorIndex int, forged *protocol.LogStatus, request protocol.StatusRequest) *api.SignedStatus {
	return &api.SignedStatus{Status: *forged, Signature: validatorKeys[validatorIndex].Sign(forged.FreshStatement(w.ledgerID, request.Challenge, 0))}
}

// signStatus answers api.RouteSignStatus. A faulty validator keeps to the first status that it had.
func (v *validator) signStatus(request protocol.StatusRequest) (*api.SignedStatus, bool) {
	if v.isFaulty {
		first, found := v.getLogStatus()
		if !found {
			return nil, false
		}
		return v.world.forgeStatus(v.index, first, request), true
	}
	// checkRelayedStatus counts true slots, which a clock that is behind would understate by its error.
	clockSlot := max(v.world.getSlot(), v.core.ApplyClockStep(v.world.getSlot()))
	signed, err := new(v.core.GetStatusSigner()).SignStatus(clockSlot, request)
	return signed, err == nil
}
