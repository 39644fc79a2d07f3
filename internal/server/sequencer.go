package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// A message above maxOneWayBytes stays off the connection that carries Raft's heartbeats.
const maxOneWayBytes = 512 << 10

type (
	sequencingCore    = sequencing.Core[requestGroup]
	pendingSubmission = sequencing.Pending[requestGroup]
	agreedTick        = sequencing.AgreedTick[requestGroup]
)

// sequencer connects the sequencing core to the clock, the peers and Raft.
type sequencer struct {
	replica   *replica
	startTime time.Time
	status    atomic.Pointer[sequencing.Status]
	isStepDue chan struct{}

	// mutex guards core and err, which stops the replica.
	mutex sync.Mutex
	core  *sequencingCore
	err   error
}

func newSequencer(r *replica, configuration *protocol.LogConfiguration) *sequencer {
	s := &sequencer{replica: r, startTime: time.Now(), isStepDue: make(chan struct{}, 1)}
	s.core = sequencing.New[requestGroup](sequencing.Config{
		Key: r.key, Identity: r.log, Configuration: configuration, Log: r.store, SignsUnconfirmed: r.config.SignsUnconfirmed,
		TickInterval: r.config.TickInterval, ElectionTimeout: r.config.ElectionTimeout, MinWriteRate: r.config.MinWriteRate, Seed: rand.Uint64(),
	}, *r.cluster.GetStatus())
	s.status.Store(new(s.core.GetStatus()))
	return s
}

// getStatus returns the core's current status, which must not be modified.
func (s *sequencer) getStatus() *sequencing.Status { return s.status.Load() }

// getRefusal returns why the replica does not serve, or "".
func (s *sequencer) getRefusal() string {
	if s.replica.isDiskFull {
		return reasonDiskFull
	}
	if refusal := s.getStatus().Refusal; refusal != "" || s.replica.confirmer.getCheckpoint().Size > 0 {
		return refusal
	}
	return "waiting for 2f+1 aggregators to cosign a head of the log"
}

// checkServing returns why the replica does not serve, or nil.
func (s *sequencer) checkServing() error {
	if refusal := s.getRefusal(); refusal != "" {
		return &protocol.Error{Code: protocol.CodeUnavailable, Message: refusal}
	}
	return nil
}

func (s *sequencer) run(ctx context.Context) (err error) {
	ticker := time.NewTicker(sequencing.TimerInterval)
	defer ticker.Stop()
	for readiness := ""; err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-s.replica.cluster.StatusChanges():
		case <-ticker.C:
		}
		s.update((*sequencingCore).Tick)
		s.replica.node.FlushPeers()
		readiness = s.replica.publishReadiness(readiness)
		s.mutex.Lock()
		err = s.err
		s.mutex.Unlock()
		if err == nil && s.getStatus().Recovery.IsStoreObsolete {
			err = errStoreObsolete
		}
	}
	return err
}

// update passes an event to the core and performs its effects on the caller's goroutine,
// which saves a thread wake-up. The messages leave with the next FlushPeers.
func (s *sequencer) update(event func(core *sequencingCore, now time.Duration)) {
	r, effects := s.replica, s.handleEvent(event)
	if effects.IsStepDue {
		wait.Notify(s.isStepDue)
	}
	for _, proposal := range effects.Proposals {
		r.cluster.Propose(proposal)
	}
	for _, tick := range effects.Agreed {
		r.dispatchTick(tick)
	}
	for _, failure := range effects.Failures {
		r.failRequests(&failure.Requests, failure.Err)
	}
	s.startRecoveryEffects(&effects.Recovery)
	for _, warning := range effects.Warnings {
		r.node.Logger.Warn(warning)
	}
	r.metrics.resends.Add(float64(effects.ResendCount))
}

// handleEvent is the part of update that keeps the order of events: it queues the messages and publishes the status.
func (s *sequencer) handleEvent(event func(*sequencingCore, time.Duration)) (effects sequencing.Effects[requestGroup]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return effects
	}
	now := time.Since(s.startTime)
	s.core.SetCluster(now, *s.replica.cluster.GetStatus())
	event(s.core, now)
	effects, s.err = s.core.TakeEffects()
	if status := s.core.GetStatus(); status != *s.getStatus() {
		s.status.Store(new(status))
	}
	for _, message := range effects.Messages {
		if peer := s.replica.node.Peer(message.To); peer != nil && len(message.Data) > maxOneWayBytes {
			go s.sendLargeMessage(peer, message)
		} else if peer == nil || !peer.Queue(message.Route, message.Data) {
			s.core.ReportUndelivered(now, message)
		}
	}
	return effects
}

func (s *sequencer) sendLargeMessage(peer *transport.Peer, message sequencing.Message) {
	ctx, cancel := context.WithTimeout(context.Background(), sequencing.GetRequestTimeout(len(message.Data)))
	defer cancel()
	if _, err := peer.Call(ctx, message.Route, message.Data); err != nil {
		s.update(func(core *sequencingCore, now time.Duration) { core.ReportUndelivered(now, message) })
	}
}

func (s *sequencer) registerRoutes(peers *inbound.Server) {
	for route, maxBytes := range map[string]int{
		sequencing.RouteVerify: sequencing.MaxEncodedSubmissionBytes, sequencing.RoutePropose: sequencing.MaxEncodedSubmissionBytes,
		sequencing.RouteCollect: sequencing.RoundNumberBytes, sequencing.RouteCollected: sequencing.RoundNumberBytes, sequencing.RouteRoot: maxQueryBytes,
		sequencing.RouteLightClients: 0,
	} {
		peers.Handle(route, maxBytes+replication.ClusterTagBytes, func(call *inbound.Call) {
			s.update(func(core *sequencingCore, now time.Duration) { core.Receive(now, call.Peer(), route, call.Request) })
			call.Respond(nil)
		})
	}
	peers.Handle(routeServing, 0, inbound.BlockingWire(s.handleServedHead))
}
