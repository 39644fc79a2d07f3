package relay

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// statusInterval is short because the first call of a session waits for the status. It bounds each validator's signatures for one relay.
	statusInterval = 10 * time.Millisecond
	// statusBatchTimeout ends a batch before its clients ask another relay, which they do after 750 ms.
	statusBatchTimeout = 600 * time.Millisecond
	statusHedgeDelay   = statusBatchTimeout / 4
	maxPendingStatuses = 8 << 10
)

type statusCall struct {
	call    *inbound.Call
	request protocol.StatusRequest
}

func (r *Relay) admitStatusRequest(call *inbound.Call) {
	next := statusCall{call: call}
	if err := protocol.DecodeRequest(call.Request, &next.request); err != nil {
		call.Fail(err)
	} else if !r.statusRequests.add(next) {
		r.finishCall(protocol.RouteRelayStatus, call, nil, errOverloaded)
	}
}

func (r *Relay) runStatusBatches(ctx context.Context) {
	r.statusRequests.run(ctx, statusInterval, r.relayStatusRequests)
}

// relayStatusRequests obtains one status for the root of all challenges.
func (r *Relay) relayStatusRequests(ctx context.Context, calls []statusCall) {
	challenges := make([]protocol.Hash, len(calls))
	for index := range calls {
		challenges[index] = calls[index].request.Challenge
	}
	tree := protocol.NewBatchTree(challenges)
	response, err := r.fetchStatus(ctx, protocol.StatusRequest{Challenge: tree.Root()})
	for index, next := range calls {
		own := response
		if response.Fresh != nil {
			own.Fresh = &protocol.FreshStatus{Status: response.Fresh.Status, Signatures: response.Fresh.Signatures}
			path, upperPath := &own.Fresh.Path, &response.Fresh.Path
			tree.ExtendPath(path, index)
			path.Directions |= upperPath.Directions << len(path.Siblings)
			path.Siblings = append(path.Siblings, upperPath.Siblings...)
		}
		r.finishCall(protocol.RouteRelayStatus, next.call, &own, err)
	}
}

// fetchStatus answers also while an edge's servers are down. All its sessions check the status then, and would dial the aggregators.
func (r *Relay) fetchStatus(ctx context.Context, request protocol.StatusRequest) (response protocol.StatusResponse, err error) {
	if r.options.QueryServer == nil {
		return protocol.StatusResponse{Fresh: r.collectSignatures(ctx, request)}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	collected := make(chan *protocol.FreshStatus, 1)
	collect := func() {
		fresh := r.collectSignatures(ctx, request)
		if collected <- fresh; fresh != nil {
			cancel()
		}
	}
	hedge := time.AfterFunc(statusHedgeDelay, collect)
	err = r.options.QueryServer(ctx, protocol.RouteRelayStatus, &request, &response)
	if isHedged := !hedge.Stop(); err == nil {
		return response, nil
	} else if !isHedged {
		collect()
	}
	if fresh := <-collected; fresh != nil {
		return protocol.StatusResponse{Fresh: fresh}, nil
	}
	return protocol.StatusResponse{}, err
}

// collectSignatures returns the first status that more than a third of the validators sign for request, or nil.
func (r *Relay) collectSignatures(ctx context.Context, request protocol.StatusRequest) *protocol.FreshStatus {
	ctx, cancel := context.WithTimeout(ctx, statusBatchTimeout)
	defer cancel()
	genesis, encoded := r.options.Genesis, wire.Encode(&request)
	validators, indexes := r.dialNodes(genesis.Validators)
	collector := api.StatusCollector{Genesis: genesis, LedgerID: r.ledgerID, Request: request}
	var collectorMutex sync.Mutex
	results, err := routing.Call[*protocol.FreshStatus]{
		Nodes: routing.OrderNodes(validators, rand.Uint32()), NeededCount: genesis.GetValidatorWitnessCount(), HedgeDelay: statusHedgeDelay, HedgesToAll: true,
		Attempt: func(ctx context.Context, validator *routing.Node) (result *protocol.FreshStatus, err error) {
			var answer api.SignedStatus
			if err = validator.CallWire(ctx, api.RouteSignStatus, encoded, &answer); err == nil {
				collectorMutex.Lock()
				defer collectorMutex.Unlock()
				result, err = collector.AddAnswer(indexes[validator], &answer)
			}
			if err != nil {
				return nil, routing.MarkFinal(err)
			}
			return result, nil
		},
		IsComplete: func(results []*protocol.FreshStatus) bool { return cmp.Or(results...) != nil },
	}.Run(ctx)
	if err != nil {
		return nil
	}
	return cmp.Or(results...)
}
