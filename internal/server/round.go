package server

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

// Routes on the peer port. Their message is a round number of 8 bytes.
const (
	// routeCollect asks a replica to submit the requests that it has admitted.
	routeCollect = "/v1/server/collect"
	// routeCollected follows those submissions on the same connection.
	routeCollected   = "/v1/server/collected"
	roundNumberBytes = 8
)

// maxDeferredRounds is for how many tick intervals the transport leaves requests to a round that is late.
const maxDeferredRounds = 4

// Every replica waits for the leader's rounds. After one that took twice the tick interval, a leader
// that has read replicas admits only maxLateLeaderKeys for lateLeaderRounds, and leaves the rest to them.
const (
	maxLateLeaderKeys = 1024
	lateLeaderRounds  = 16
	// So does any leader for lagPenaltyRounds once its writes have waited maxReplicationLag for their commit.
	// Its responses would otherwise keep the uplink from replication (journal/separate-machines.md).
	maxReplicationLag = 250 * time.Millisecond
	lagPenaltyRounds  = 256
)

// scheduler aligns the submissions of all replicas with the leader's batches,
// so that a request waits for one tick interval and not for two in a row. In a
// round, the leader collects every replica's submissions and proposes them.
// Only latency depends on rounds: a replica that is not asked submits by itself.
type scheduler struct {
	replica *replica
	// requested is the latest round that the leader has announced to this replica, until it is answered.
	requested   atomic.Pointer[roundRequest]
	isRequested chan struct{}
	isCollected chan struct{}
	// lateRoundPenalty counts the rounds until a leader that was late admits maxPendingKeys again.
	lateRoundPenalty atomic.Int32
	delegation       delegation

	mutex sync.Mutex
	round uint64
	// awaited are the peers that the current round waits for: those that answered during the previous one.
	awaited, responsive map[protocol.PublicKey]bool
}

type roundRequest struct {
	leader protocol.PublicKey
	number []byte
}

func newScheduler(r *replica) *scheduler {
	return &scheduler{
		replica: r, isRequested: make(chan struct{}, 1), isCollected: make(chan struct{}, 1),
		round: rand.Uint64(), awaited: map[protocol.PublicKey]bool{}, responsive: map[protocol.PublicKey]bool{},
	}
}

func (s *scheduler) run(ctx context.Context) error {
	r, interval := s.replica, s.replica.config.TickInterval
	timer, err := wait.NewPreciseTimer(ctx)
	if err != nil {
		return err
	}
	defer timer.Close()
	for isBusy := false; ctx.Err() == nil && err == nil; {
		if !isBusy {
			s.waitForWork(ctx)
		}
		start := time.Now()
		// Requests stay in their sockets until a round polls for them.
		r.node.PublicServer.DeferPolling(start.Add(maxDeferredRounds * interval))
		if r.cluster.GetState().Leader != r.key {
			s.lateRoundPenalty.Store(0)
			s.followRound()
			isBusy = waitForSignal(ctx, s.isRequested, interval*5/4-time.Since(start))
		} else if isBusy = s.leadRound(ctx); isBusy {
			err = timer.Sleep(interval - time.Since(start))
			s.noteLeaderRound(time.Since(start) > 2*interval)
		}
	}
	return err
}

func (s *scheduler) noteLeaderRound(isLate bool) {
	penalty := max(0, s.lateRoundPenalty.Load()-1)
	if isLate && len(s.replica.cluster.GetMembership().ReadReplicas) > 0 {
		penalty = max(penalty, lateLeaderRounds)
	}
	if s.replica.sequencer.window.getLag(time.Now()) > maxReplicationLag {
		penalty = lagPenaltyRounds
	}
	s.lateRoundPenalty.Store(penalty)
}

// getPendingKeyLimit returns how many keys of unanswered reads the replica admits now.
func (s *scheduler) getPendingKeyLimit() int64 {
	if s.lateRoundPenalty.Load() > 0 {
		return maxLateLeaderKeys
	}
	return maxPendingKeys
}

func (s *scheduler) waitForWork(ctx context.Context) {
	r := s.replica
	r.node.PublicServer.ResumePolling()
	select {
	case <-ctx.Done():
	case <-s.isRequested:
	case <-r.reads.Ready():
	case <-r.writes.Ready():
	case <-r.sequencer.unverified.Ready():
	case <-r.sequencer.unproposed.Ready():
	}
}

// leadRound proposes the submissions of all replicas, and reports whether there were any.
func (s *scheduler) leadRound(ctx context.Context) bool {
	r := s.replica
	r.node.PublicServer.PollRequests()
	// This replica's writes return from their second check before the verifier's answer.
	r.submitWrites(r.writes.Take())
	awaitedCount := s.requestSubmissions()
	r.node.FlushPeers()
	if awaitedCount > 0 {
		waitForSignal(ctx, s.isCollected, r.config.TickInterval/2)
	}
	r.sequencer.verifySubmissions()
	r.node.PublicServer.PollRequests() // Reads need no signature check, so those that arrived meanwhile join this batch.
	r.submitReads(r.reads.Take())
	r.node.FlushPeers() // A replica that has just lost the lead has queued submissions.
	byteCount := r.sequencer.proposeBatches()
	s.delegation.noteRound(time.Now(), byteCount, awaitedCount)
	return byteCount > 0 || r.sequencer.window.hasWaiting()
}

// requestSubmissions starts a round and returns the number of peers that it waits for.
func (s *scheduler) requestSubmissions() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.round++
	s.awaited, s.responsive = s.responsive, s.awaited
	clear(s.responsive)
	select {
	case <-s.isCollected: // The previous round timed out just before its last answer.
	default:
	}
	number := binary.BigEndian.AppendUint64(nil, s.round)
	for _, key := range s.replica.node.PeerKeys() {
		if peer := s.replica.node.Peer(key); peer == nil || !peer.Queue(routeCollect, number) {
			delete(s.awaited, key)
		}
	}
	return len(s.awaited)
}

func (s *scheduler) receiveCollected(call *transport.Call) {
	defer call.Respond(nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peer := call.Peer()
	s.responsive[peer] = true
	if len(call.Request) == roundNumberBytes && binary.BigEndian.Uint64(call.Request) == s.round && s.awaited[peer] {
		if delete(s.awaited, peer); len(s.awaited) == 0 {
			wait.Notify(s.isCollected)
		}
	}
}

func (s *scheduler) receiveCollect(call *transport.Call) {
	s.requested.Store(&roundRequest{call.Peer(), call.Request})
	wait.Notify(s.isRequested)
	call.Respond(nil)
}

// followRound submits this replica's requests, and answers the leader's request if there is one.
func (s *scheduler) followRound() {
	r, request := s.replica, s.requested.Swap(nil)
	r.sequencer.verifySubmissions()
	r.node.PublicServer.PollRequests()
	r.submitWrites(r.writes.Take())
	r.submitReads(r.reads.Take())
	r.sequencer.proposeBatches() // Raft drops what peers sent to a former leader, and they send it again.
	if request != nil {
		if leader := r.node.Peer(request.leader); leader != nil {
			leader.Queue(routeCollected, request.number)
		}
	}
	r.node.FlushPeers()
}

// waitForSignal reports whether signal arrives before timeout and the end of ctx.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-signal:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}
