package aggregator

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// entriesTimeout is how long a request for entries waits for the log to grow.
	entriesTimeout = 500 * time.Millisecond
	// maxPageWaiters requests may wait for entries or for their turn, each for at most pageQueueTimeout.
	maxPageWaiters   = 12 << 10
	pageQueueTimeout = 2 * time.Second
	// maxPageBuilders bounds the memory of the pages that are being built, in each pageClass.
	maxPageBuilders = 8
)

// pageClass separates the requests for pages, so that neither slow object storage nor anonymous callers delay a peer's entries.
type pageClass struct{ hasValues, isRegistered bool }

// registerLogRoutes serves the log to peers, mirrors and clients.
func (a *aggregator) registerLogRoutes() {
	server := a.node.PublicServer
	builders := map[pageClass]*semaphore.Weighted{}
	for class := range 4 {
		builders[pageClass{class&1 > 0, class&2 > 0}] = semaphore.NewWeighted(maxPageBuilders)
	}
	buildPage := func(ctx context.Context, withValues bool, build func() (wire.Message, error)) (wire.Message, error) {
		if view := a.ledgerView.Load(); withValues && view != nil && !view.needsValues(a.log.self) && !a.log.GetInventory().IsVerified() {
			return nil, protocol.Errorf(protocol.CodeNotFound, "only the aggregators of group 0 store values")
		}
		ctx, cancel := context.WithTimeout(ctx, pageQueueTimeout)
		defer cancel()
		slots := builders[pageClass{withValues, inbound.IsFromRegisteredNode(ctx)}]
		if slots.Acquire(ctx, 1) != nil {
			return nil, protocol.Errorf(protocol.CodeOverloaded, "%d pages are being built; retry later", maxPageBuilders)
		}
		defer slots.Release(1)
		page, err := build()
		if errors.Is(err, directory.ErrCorrupt) {
			a.stop(err)
		}
		return page, err
	}
	server.Handle(protocol.RouteEntries, maxQueryBytes, handleWire(maxPageWaiters, func(ctx context.Context, request *api.PageRequest) (wire.Message, error) {
		a.waitForEntry(ctx, request.Start, request.AcceptsProposal)
		return buildPage(ctx, request.WithValues, func() (wire.Message, error) {
			return a.log.AnswerPage(request, protocol.Checkpoint{}, protocol.Proposal{})
		})
	}))
	server.Handle(protocol.RouteRecords, maxQueryBytes, handleWire(maxPageWaiters, func(ctx context.Context, request *protocol.RecordsRequest) (wire.Message, error) {
		return buildPage(ctx, request.WithValues, func() (wire.Message, error) { return a.log.AnswerRecords(request) })
	}))
	server.Handle(protocol.RouteRecordsAt, maxQueryBytes, handleWire(maxPageWaiters, func(ctx context.Context, request *protocol.RecordsAtRequest) (wire.Message, error) {
		return buildPage(ctx, true, func() (wire.Message, error) { return a.log.AnswerRecordsAt(request) })
	}))
	server.Handle(protocol.RouteProof, maxQueryBytes, handleWire(maxProofCalls, func(ctx context.Context, request *protocol.ProofRequest) (response wire.Message, err error) {
		err = a.log.RetryWithHashes(ctx, func() (err error) {
			response, err = a.log.AnswerProof(request, protocol.Checkpoint{})
			return err
		})
		return response, err
	}))
	server.Handle(api.RouteHashGroup, maxQueryBytes, handleWire(maxPageWaiters, func(ctx context.Context, request *api.HashGroupRequest) (wire.Message, error) {
		if !inbound.IsFromRegisteredNode(ctx) {
			return nil, api.ErrUnregistered
		}
		return buildPage(ctx, a.log.bucket != nil, func() (wire.Message, error) { return a.log.AnswerHashGroup(request) })
	}))
	server.Handle(protocol.RouteHolder, maxQueryBytes, handleWire(maxPageCalls, func(ctx context.Context, request *protocol.HolderRequest) (wire.Message, error) {
		holder, err := a.log.FindWrite(request.Key, request.Version)
		if err == nil {
			a.waitForEntry(ctx, holder.Index, false)
		}
		return &holder, err
	}))
}

// waitForEntry returns once the log has the entry at index, under its checkpoint unless acceptsProposal is set, or after entriesTimeout.
func (a *aggregator) waitForEntry(ctx context.Context, index uint64, acceptsProposal bool) {
	ctx, cancel := context.WithTimeout(ctx, entriesTimeout)
	defer cancel()
	_, _ = a.log.size.Until(ctx, func(size uint64) bool { // After the timeout the page is empty.
		return size > index && (acceptsProposal || a.log.Store.GetStatus().Checkpoint.Size > index)
	})
}
