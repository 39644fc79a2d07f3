package ledger

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxQueryBytes   = 256
	maxQueuedCalls  = 1024
	longPollTimeout = time.Second
)

// callQueue admits one public call at a time to the core, so consensus waits for at
// most one call of each queue, and a flood of submissions does not delay queries.
type callQueue struct {
	mutex     sync.Mutex
	callCount atomic.Int64
}

// callCore runs use as one step of the core, through queue.
func callCore[T any](v *validator, queue *callQueue, use func(*consensus.Core) (T, error)) (result T, err error) {
	defer queue.callCount.Add(-1)
	if queue.callCount.Add(1) > maxQueuedCalls {
		return result, protocol.Errorf(protocol.CodeOverloaded, "validator %d has %d waiting calls", v.index, maxQueuedCalls)
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !v.step(func(core *consensus.Core) { result, err = use(core) }) {
		return result, protocol.Errorf(protocol.CodeUnavailable, "validator %d is stopping", v.index)
	}
	return result, err
}

// handleQuery adapts a query of the core.
func handleQuery[Request any, P wire.Pointer[Request], Response wire.Message](v *validator, query func(*consensus.Core, *Request) (Response, error)) transport.Handler {
	return transport.BlockingWire(func(_ context.Context, request P) (Response, error) {
		return callCore(v, &v.queryQueue, func(core *consensus.Core) (Response, error) { return query(core, request) })
	})
}

func (v *validator) registerRoutes() {
	server := v.node.PublicServer
	server.Handle(protocol.RouteSubmit, protocol.MaxTransactionBytes, transport.Blocking(func(_ context.Context, transaction []byte) ([]byte, error) {
		return callCore(v, &v.submitQueue, func(core *consensus.Core) ([]byte, error) { return nil, core.Submit(slices.Clone(transaction)) })
	}))
	server.Handle(protocol.RouteLogStatus, maxQueryBytes, v.logStatus.handleCall)
	server.Handle(api.RouteHeads, maxQueryBytes, transport.BlockingWire(v.pollHeads))
	server.Handle(api.RouteState, maxQueryBytes, handleQuery(v, func(core *consensus.Core, hash *protocol.Hash) (protocol.Layout, error) {
		state, err := core.GetState(*hash)
		return func(c *wire.Codec) { c.Fixed(state) }, err
	}))
	server.Handle(api.RouteFinal, maxQueryBytes, handleQuery(v, func(core *consensus.Core, hash *protocol.Hash) (*api.FinalState, error) {
		return core.GetFinalState(*hash)
	}))
	server.Handle(api.RouteRecords, maxQueryBytes, handleQuery(v, func(core *consensus.Core, request *protocol.RecordRequest) (*api.RecordPage, error) {
		return core.GetRecordPage(request.Index)
	}))
	server.Handle(protocol.RouteRecordProof, maxQueryBytes, handleQuery(v, func(core *consensus.Core, request *protocol.RecordRequest) (*protocol.RecordProof, error) {
		return core.GetRecordProof(request.Index)
	}))
	server.Handle(api.RouteFindRecord, maxQueryBytes, handleQuery(v, func(core *consensus.Core, request *api.LabelRequest) (*protocol.RecordProof, error) {
		return core.FindRecordProof(request.Label)
	}))
	server.Handle(api.RouteStatus, maxQueryBytes, transport.Blocking(v.handleStatus))
	v.node.HandleControl(api.RouteControlStatus, transport.Blocking(v.handleStatus))
	v.node.HandleControl(api.RouteControlFault, transport.Blocking(v.handleFault))
}

func (v *validator) pollHeads(ctx context.Context, request *api.HeadsRequest) (*api.Heads, error) {
	if current := v.generation.Load(); current.sequence == request.Sequence {
		select {
		case <-current.ended:
		case <-time.After(longPollTimeout):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return callCore(v, &v.queryQueue, func(core *consensus.Core) (*api.Heads, error) {
		if request.OmitsBlocks {
			return core.GetHeads(core.GetSequence())
		}
		return core.GetHeads(request.Sequence)
	})
}

func (v *validator) getStatus(request api.StatusRequest) (*api.Status, error) {
	return callCore(v, &v.queryQueue, func(core *consensus.Core) (*api.Status, error) { return core.GetStatus(request), nil })
}

func (v *validator) handleStatus(_ context.Context, encoded []byte) ([]byte, error) {
	var request api.StatusRequest
	if len(encoded) > 0 {
		if err := protocol.DecodeJSON(encoded, &request); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "status request: %v", err)
		}
	}
	status, err := v.getStatus(request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(status)
}

func (v *validator) handleFault(_ context.Context, encoded []byte) ([]byte, error) {
	var fault api.Fault
	if err := protocol.DecodeJSON(encoded, &fault); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "fault: %v", err)
	}
	v.node.Logger.Warn("ledger fault injected", "fault", fault)
	return callCore(v, &v.queryQueue, func(core *consensus.Core) ([]byte, error) { return nil, core.InjectFault(fault) })
}
