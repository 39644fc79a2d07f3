package ledger

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxQueryBytes   = 256
	longPollTimeout = time.Second
)

// handleQuery adapts a query of the core.
func handleQuery[Request any, P wire.Pointer[Request], Response wire.Message](v *validator, query func(*consensus.Core, *Request) (Response, error)) inbound.Handler {
	return inbound.BlockingWire(func(ctx context.Context, request P) (Response, error) {
		return callCore(v, v.queryQueues.selectQueue(inbound.GetRegisteredKey(ctx)), func(core *consensus.Core) (Response, error) { return query(core, request) })
	})
}

func (v *validator) registerRoutes() {
	server := v.node.PublicServer
	server.Handle(protocol.RouteSubmit, protocol.MaxTransactionBytes, v.handleSubmit)
	server.Handle(protocol.RouteLogStatus, maxQueryBytes, limitAnonymousCalls(anonymousProofRate, v.logStatus.handleCall))
	server.Handle(api.RouteSignStatus, maxQueryBytes, limitAnonymousCalls(anonymousSignatureRate, v.handleSignStatus))
	server.Handle(api.RouteHeads, maxQueryBytes, inbound.BlockingWire(v.pollHeads))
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
	server.Handle(api.RouteRecordTimes, maxQueryBytes, handleQuery(v, func(core *consensus.Core, request *protocol.RecordRequest) (*api.RecordTimes, error) {
		return core.GetRecordTimes(request.Index)
	}))
	server.Handle(api.RouteQueuedViews, maxQueryBytes, handleQuery(v, func(core *consensus.Core, request *api.QueuedViewsRequest) (*api.QueuedViews, error) {
		return core.GetQueuedViews(request), nil
	}))
	server.Handle(api.RouteStatus, maxQueryBytes, inbound.Blocking(v.handleStatus))
}

func (v *validator) handleSubmit(call *inbound.Call) {
	queue := v.submitQueues.selectQueue(call.GetRegisteredKey())
	if queue.isFull() {
		call.Fail(errQueueFull)
		return
	}
	inbound.Blocking(func(_ context.Context, transaction []byte) ([]byte, error) {
		return callCore(v, queue, func(*consensus.Core) ([]byte, error) { return nil, v.inputs.Submit(slices.Clone(transaction)) })
	})(call)
}

func (v *validator) pollHeads(ctx context.Context, request *api.HeadsRequest) (*api.Heads, error) {
	if current := v.headsVersion.Load(); current.sequence == request.Sequence {
		select {
		case <-current.ended:
		case <-time.After(longPollTimeout):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return callCore(v, v.queryQueues.selectQueue(inbound.GetRegisteredKey(ctx)), func(core *consensus.Core) (*api.Heads, error) {
		if request.OmitsBlocks {
			return core.GetHeads(core.GetSequence())
		}
		return core.GetHeads(request.Sequence)
	})
}

func (v *validator) getStatus(nodeKey protocol.PublicKey, request api.StatusRequest) (*api.Status, error) {
	return callCore(v, v.queryQueues.selectQueue(nodeKey), func(core *consensus.Core) (*api.Status, error) { return core.GetStatus(request), nil })
}

func (v *validator) handleStatus(ctx context.Context, encoded []byte) ([]byte, error) {
	var request api.StatusRequest
	if len(encoded) > 0 {
		if err := protocol.DecodeJSON(encoded, &request); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "status request: %v", err)
		}
	}
	status, err := v.getStatus(inbound.GetRegisteredKey(ctx), request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(status)
}
