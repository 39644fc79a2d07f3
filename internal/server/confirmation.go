package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxPushPages hold the largest batch. An aggregator fetches the rest of a longer push itself.
const maxPushPages = 3

type (
	// releaseFunction takes the fields of a cosigning.Release.
	releaseFunction = func(protocol.Checkpoint, []protocol.Cosignature)
	cosigningCore   = cosigning.Core[releaseFunction]
)

// confirmer connects the cosigning core to the clock, the aggregators and the peers.
type confirmer struct {
	replica   *replica
	startTime time.Time
	// pushes is bounded by the core's limit of unanswered pushes.
	pushes     *queue.Queue[cosigning.Push]
	checkpoint atomic.Pointer[protocol.Checkpoint]
	forcer     forcer
	signing    signingMonitor

	mutex sync.Mutex
	core  *cosigningCore
}

func newConfirmer(r *replica) *confirmer {
	core := cosigning.New[releaseFunction](cosigning.Config{Key: r.key, LedgerID: r.node.Genesis.ID(), Identity: r.log, SigningKey: r.signingKey, Log: r.store})
	f := &confirmer{replica: r, startTime: time.Now(), pushes: queue.New[cosigning.Push](), core: core}
	f.checkpoint.Store(new(protocol.Checkpoint))
	return f
}

// getCheckpoint returns the latest checkpoint, whose size is 0 before the first.
func (f *confirmer) getCheckpoint() protocol.Checkpoint { return *f.checkpoint.Load() }

func (f *confirmer) getProposal() protocol.Proposal {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.core.GetProposal()
}

func (f *confirmer) getStatus() cosigning.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.core.GetStatus()
}

func (f *confirmer) getCosignatures(size uint64) []protocol.Cosignature {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.core.GetCosignatures(size)
}

// update passes an event to the core and performs its effects on the caller's goroutine.
func (f *confirmer) update(event func(core *cosigningCore, now time.Duration)) {
	node := f.replica.node
	f.mutex.Lock()
	now := time.Since(f.startTime)
	f.core.SetLeader(now, f.replica.cluster.GetStatus().Leader)
	f.core.SetSignsUnconfirmed(f.replica.config.SignsUnconfirmed || f.replica.config.signingOverride.Load())
	event(f.core, now)
	status := f.core.GetStatus()
	if status.Checkpoint != f.getCheckpoint() {
		f.checkpoint.Store(new(status.Checkpoint))
	}
	f.signing.recordStatus(now, &status)
	effects := f.core.TakeEffects()
	for _, push := range effects.Pushes {
		f.pushes.Add(push)
	}
	f.mutex.Unlock()
	if effects.Announcement != nil {
		for _, key := range node.PeerKeys() {
			if peer := node.Peer(key); peer != nil {
				peer.Queue(cosigning.RouteQuorum, effects.Announcement)
			}
		}
		node.FlushPeers()
	}
	for _, release := range effects.Releases {
		release.Held(release.Checkpoint, release.Cosignatures)
	}
}

// hold calls release once the log's prefix of size is confirmed, or is not in time.
func (f *confirmer) hold(size uint64, release func([]protocol.Cosignature)) {
	f.update(func(core *cosigningCore, now time.Duration) {
		core.Hold(now, size, func(_ protocol.Checkpoint, cosignatures []protocol.Cosignature) { release(cosignatures) })
	})
}

func (f *confirmer) receiveAnnouncement(call *inbound.Call) {
	f.update(func(core *cosigningCore, now time.Duration) { core.ReceiveAnnouncement(now, call.Request) })
	call.Respond(nil)
}

func (f *confirmer) runTimer(ctx context.Context) error {
	return wait.Repeat(ctx, cosigning.TimerInterval, func() error { f.update((*cosigningCore).Tick); return nil })
}

// streamLog sends the pushes. Aggregators that are equally far share one encoding.
func (f *confirmer) streamLog(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	var encoded cosigning.Push
	var requests [][]byte
	return f.pushes.Consume(ctx, func(pushes []cosigning.Push) error {
		for _, push := range pushes {
			if encoded.To = push.To; requests == nil || push != encoded {
				encoded, requests = push, f.encodeRequests(push)
			}
			var started []transport.PendingCall
			dial := f.replica.node.Dial
			if push.IsProgressQuery {
				dial = f.replica.node.DialHTTP
			}
			if client, err := dial(push.To); err == nil {
				for _, request := range requests {
					started = append(started, client.Start(ctx, api.RouteCosign, request))
				}
			}
			timeout := f.addPushSize(&push, requests)
			calls.Go(func() { f.finishPush(ctx, push, started, timeout) })
		}
		return nil
	})
}

// encodeRequests returns one request for each page of push. Only the last waits for a cosignature.
func (f *confirmer) encodeRequests(push cosigning.Push) (requests [][]byte) {
	for start, size := push.Start, push.Proposal.Head.Size; ; {
		request := api.CosignRequest{Start: start, WithEvidence: push.WithEvidence}
		if start < size {
			// Without the page, as after a snapshot, the aggregator fetches the entries from another replica.
			if request.Page, _ = f.replica.store.BuildStreamPage(start, push.Checkpoint, push.Proposal); request.Page != nil {
				start += uint64(len(request.Page.Entries))
			}
		} else if push.Checkpoint.Size > 0 {
			request.Page = &api.Page{EntriesResponse: protocol.EntriesResponse{Checkpoint: push.Checkpoint}}
		}
		if request.Page == nil || start == size || len(requests) == maxPushPages-1 {
			request.MinimumSize = size
			return append(requests, wire.Encode(&request))
		}
		requests = append(requests, wire.Encode(&request))
	}
}

func (f *confirmer) addPushSize(push *cosigning.Push, requests [][]byte) (timeout time.Duration) {
	byteCount := 0
	for _, request := range requests {
		byteCount += len(request)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.core.AddPushSize(push, byteCount)
}

func (f *confirmer) finishPush(ctx context.Context, push cosigning.Push, started []transport.PendingCall, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var answer *api.CosignResponse
	for index := range started {
		answer = new(api.CosignResponse)
		if encoded, err := started[index].Finish(ctx); err != nil || wire.Decode(encoded, answer) != nil {
			answer = nil
		}
	}
	if answer != nil { // The deletions precede whatever a client sends after a receipt that this answer releases.
		f.submitDeletions(push.To.PublicKey, answer.Deletions)
	}
	f.update(func(core *cosigningCore, now time.Duration) { core.AddAnswer(now, push, answer) })
}
