package server

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/server/tiles"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxQueryBytes      = 8 << 10
	maxConcurrentPages = 16
	// A follower of the log gets a page every pageInterval, or at once if fullPageEntries are waiting.
	pageInterval    = 25 * time.Millisecond
	fullPageEntries = 1024
	longPollTimeout = time.Second
)

var errNoCheckpoint = protocol.Errorf(protocol.CodeUnavailable, "this replica has no checkpoint yet")

func (r *replica) registerRoutes() {
	public, peers := r.node.PublicServer, r.node.PeerServer
	public.Handle(protocol.RouteRead, receipt.MaxReadRequestBytes, func(call *inbound.Call) { r.admitRead(call, false) })
	public.Handle(protocol.RouteConfirmedRead, receipt.MaxReadRequestBytes, func(call *inbound.Call) { r.admitRead(call, true) })
	public.Handle(receipt.RouteBatch, receipt.MaxBatchRequestBytes, r.admitBatch)
	public.Handle(protocol.RouteWrite, protocol.MaxMessageBytes, func(call *inbound.Call) { r.admitWrite(call, false) })
	public.Handle(protocol.RouteConfirmedWrite, protocol.MaxMessageBytes, func(call *inbound.Call) { r.admitWrite(call, true) })
	public.Handle(protocol.RouteConfirmation, maxQueryBytes, r.newConfirmationHandler())
	public.Handle(api.RouteOffer, api.MaxOfferBytes, inbound.Blocking(r.handleOffer))
	public.Handle(protocol.RouteCommitment, protocol.MaxCommitmentRequestBytes, inbound.Blocking(r.ledger.answerCommitment))
	public.Handle(protocol.RouteEntries, maxQueryBytes, serveStoredLog(r, r.answerEntries))
	public.Handle(protocol.RouteProof, maxQueryBytes, serveStoredLog(r, r.answerProof))
	public.Handle(protocol.RouteRecords, maxQueryBytes, serveStoredLog(r, r.answerRecords))
	public.Handle(protocol.RouteRecordsAt, maxQueryBytes, serveStoredLog(r, r.answerRecordsAt))
	public.Handle(api.RouteHashGroup, maxQueryBytes, serveStoredLog(r, r.answerHashGroup))
	public.Handle(protocol.RouteHolder, maxQueryBytes, serveQuery(r, r.answerHolder))
	public.Handle(protocol.RouteServerState, 0, serveQuery(r, r.answerServerState))
	public.Mount(StatusPath, http.HandlerFunc(r.serveStatus))
	public.Mount(tiles.Prefix, tiles.NewHandler(r.log, tileStore{r.store}, r.confirmer.getCheckpoint))

	r.sequencer.registerRoutes(peers)
	r.registerValueRoutes(peers)
	peers.Handle(cosigning.RouteQuorum, maxQueryBytes, r.confirmer.receiveAnnouncement)
	peers.Handle(routeHistory, maxQueryBytes, inbound.BlockingWire(r.answerHistory))
	peers.Handle(routeRetention, 0, inbound.Blocking(r.answerRetention))
	peers.Handle(routePrefix, maxQueryBytes, inbound.BlockingWire(r.answerPrefix))
	peers.Handle(routeFinalState, 0, inbound.BlockingWire(r.ledger.answerFinalState))
}

// serveQuery is serveStoredLog for an answer that could be stale, so it also needs a log that has become current.
func serveQuery[T any, Request wire.Pointer[T], Response wire.Message](r *replica, answer func(context.Context, Request) (Response, error)) inbound.Handler {
	return serveStoredLog(r, func(ctx context.Context, request Request) (response Response, err error) {
		if r.getAgreedHeadSize() == 0 {
			return response, errNoCheckpoint
		}
		return answer(ctx, request)
	})
}

// serveStoredLog adapts a function that reads the store. A local fault is CodeUnavailable, because another replica can answer.
func serveStoredLog[T any, Request wire.Pointer[T], Response wire.Message](r *replica, answer func(context.Context, Request) (Response, error)) inbound.Handler {
	return inbound.BlockingWire(func(ctx context.Context, request Request) (wire.Message, error) {
		if r.getAgreedHeadSize() == 0 && r.getProvingSize() == 0 {
			return nil, errNoCheckpoint
		}
		var response Response
		err := r.store.RetryWithHashes(ctx, func() (err error) {
			response, err = answer(ctx, request)
			return err
		})
		if r.ReportReadError(err); errors.Is(err, directory.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
			err = protocol.Errorf(protocol.CodeUnavailable, "%v", err)
		}
		return response, err
	})
}

// pageClass separates the pages that must not delay each other: those of anonymous callers and edges, and those that may wait for object storage.
type pageClass struct{ isForRegisteredNode, mayBeSlow bool }

func newPageSlots() map[pageClass]*semaphore.Weighted {
	slots := map[pageClass]*semaphore.Weighted{}
	for _, class := range []pageClass{{false, false}, {false, true}, {true, false}, {true, true}} {
		slots[class] = semaphore.NewWeighted(maxConcurrentPages)
	}
	return slots
}

// readPage bounds the memory of concurrent pages.
func readPage[Response any](ctx context.Context, r *replica, mayBeSlow bool, read func() (*Response, error)) (*Response, error) {
	slots := r.pageSlots[pageClass{inbound.IsFromRegisteredNode(ctx) && !inbound.IsFromEdge(ctx), mayBeSlow}]
	ctx, cancel := context.WithTimeout(ctx, longPollTimeout)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		r.metrics.overloaded.Inc()
		return nil, errOverloaded
	}
	defer slots.Release(1)
	return read()
}

func (r *replica) getCheckpointSize() uint64 { return r.confirmer.getCheckpoint().Size }

func (r *replica) getAgreedHeadSize() uint64 { return r.sequencer.getStatus().Head.Size }

// waitForSize polls until getSize returns at least size.
func waitForSize(ctx context.Context, getSize func() uint64, size uint64, interval time.Duration) error {
	for deadline := time.Now().Add(longPollTimeout); getSize() < size; {
		if time.Now().After(deadline) || wait.Sleep(ctx, interval) != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "this replica has no checkpoint of size %d yet", size)
		}
	}
	return nil
}

// isUplinkReserved reports whether replication needs this replica's uplink, so that others should serve the pages of values.
func (r *replica) isUplinkReserved() bool {
	status := r.sequencer.getStatus()
	return (status.IsUplinkBusy && status.Admission != sequencing.AdmitAll) || r.cluster.GetStatus().IsBusyDistributor
}

func (r *replica) answerEntries(ctx context.Context, request *api.PageRequest) (*api.Page, error) {
	if request.WithValues && r.isUplinkReserved() {
		return nil, errDelegated
	}
	getSize := r.getProvingSize
	if request.AcceptsProposal && r.getAgreedHeadSize() > 0 {
		getSize = r.getAgreedHeadSize
	}
	if getSize() < request.Start+fullPageEntries {
		_ = wait.Sleep(ctx, pageInterval)
	}
	// A replica that is cut off must not let a follower believe that the log has stopped growing.
	if waitForSize(ctx, getSize, request.Start+1, pageInterval) != nil {
		if refusal := r.sequencer.checkServing(); refusal != nil {
			return nil, refusal
		}
	}
	isArchived := r.bucket != nil && request.Start < r.store.GetStatus().FirstIndex
	return readPage(ctx, r, isArchived || request.WithValues, func() (*api.Page, error) {
		checkpoint := r.getProvingCheckpoint()
		if isArchived {
			return api.NewPage(r.bucket.AnswerEntries(ctx, r.store, &request.EntriesRequest, checkpoint))
		}
		return r.store.AnswerPage(request, checkpoint, r.confirmer.getProposal())
	})
}

func (r *replica) answerProof(_ context.Context, request *protocol.ProofRequest) (*protocol.ProofResponse, error) {
	return r.store.AnswerProof(request, r.getProvingCheckpoint())
}

func (r *replica) proveUnderHead(ctx context.Context, head protocol.TreeHead, positions []uint64) (proof protocol.RangeProof, err error) {
	err = r.store.RetryWithHashes(ctx, func() (err error) {
		if err = r.checkHead(head); err == nil {
			proof, err = protocol.ProveRanges(protocol.NormalizeCuts(head.Size, positions...), r.store.ReadNode)
		}
		return err
	})
	return proof, err
}

// checkHead returns an error unless head is a prefix of the log that is not empty.
func (r *replica) checkHead(head protocol.TreeHead) error {
	if actual, err := r.store.HeadAt(head.Size); errors.Is(err, api.ErrHashesArchived) {
		return err
	} else if err != nil || actual != head || head.Size == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "this replica's log has no prefix of size %d and root %s", head.Size, head.Root)
	}
	return nil
}

func (r *replica) answerRecords(ctx context.Context, request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
	if r.getAgreedHeadSize() == 0 { // The caller could not get a later entry.
		return r.answerRecordsAt(ctx, &protocol.RecordsAtRequest{Size: r.getProvingSize(), RecordsRequest: *request})
	}
	return readPage(ctx, r, request.WithValues, func() (*protocol.RecordsResponse, error) {
		response, err := r.store.AnswerRecords(request)
		if err != nil {
			return nil, err
		}
		return response, waitForSize(ctx, r.getListableSize, r.store.Size(), r.config.TickInterval)
	})
}

// getListableSize returns the size of the checkpoint, against which a listing is verified. Without a
// cosigning quorum it returns that of the agreed head, because the members may be waiting for these records or values.
func (r *replica) getListableSize() uint64 {
	if r.confirmer.getStatus().HasQuorum {
		return r.getCheckpointSize()
	}
	return r.getAgreedHeadSize()
}

func (r *replica) answerHolder(ctx context.Context, request *protocol.HolderRequest) (*protocol.IndexedEntry, error) {
	holder, err := r.store.FindWrite(request.Key, request.Version)
	if err != nil {
		return nil, err
	}
	return &holder, waitForSize(ctx, r.getListableSize, holder.Index+1, r.config.TickInterval)
}
