package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/client/status"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// statusChecker drives the status.Tracker of a Network.
type statusChecker struct {
	network       *Network
	validatorSeed uint32
	createdAt     time.Time
	// validity is a copy of the tracker's, which every call reads.
	validity atomic.Pointer[status.Validity]
	// affinity is that of the latest client that has needed a check. Its connection carries the request.
	affinity atomic.Pointer[routing.Affinity]
	// askedProvider got the latest request to the provider.
	askedProvider atomic.Pointer[routing.Node]

	mutex   sync.Mutex // guards the fields below
	tracker status.Tracker
	timer   *time.Timer
	// checkCtx ends with the running check. It is nil between checks.
	checkCtx context.Context
	endCheck context.CancelCauseFunc
	// listMembers returns the same order of the aggregators throughout the running check.
	listMembers func() ([]*routing.Node, error)
}

func newStatusChecker(n *Network) *statusChecker {
	s := &statusChecker{network: n, validatorSeed: rand.Uint32(), createdAt: time.Now()}
	s.tracker.Config = status.Config{
		Ledger: &n.genesis.Ledger, GenerateHash: protocol.GenerateHash,
		GetRoundTrip: func() time.Duration { estimate, _ := n.roundTrip.Get(); return estimate },
		GetMemberCount: func() int {
			group := n.current.Load().status.Load().GetCosigners().Group
			return len(group) - group.Quorum() + 1
		},
		IsMemberConnected: func() bool { return n.current.Load().hasMemberConnection() },
		GetMemberLoad:     n.getMemberLoad,
	}
	s.validity.Store(new(status.Validity))
	s.affinity.Store(&routing.Affinity{Seed: rand.Uint32()})
	return s
}

// statusWait is a caller's handle of a check. The zero value has ended.
type statusWait struct {
	check    *status.Check
	finished <-chan struct{}
}

// wait returns the error of the check.
func (w statusWait) wait(ctx context.Context) error {
	if w.check == nil {
		return nil
	}
	if w.finished != nil {
		select {
		case <-w.finished:
		case <-ctx.Done():
			return routing.NewUnavailableError(ctx, nil)
		}
	}
	return w.check.Err
}

// runEvent runs an event of the tracker and starts its effects. It returns the handle of the event's check, which may be nil.
func (s *statusChecker) runEvent(event func(now time.Time) *status.Check) (result statusWait) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result.check = event(time.Now())
	effects := s.tracker.TakeEffects()
	if s.checkCtx == nil && len(effects.Requests) > 0 {
		s.checkCtx, s.endCheck = context.WithCancelCause(context.Background())
		s.listMembers = sync.OnceValues(func() ([]*routing.Node, error) {
			return s.network.listMembers(s.network.current.Load().status.Load().GetCosigners().Group, s.affinity.Load().Seed)
		})
	}
	if result.check != nil && !result.check.IsFinished {
		result.finished = s.checkCtx.Done()
	}
	if s.tracker.Validity != *s.validity.Load() {
		s.validity.Store(new(s.tracker.Validity))
	}
	if s.timer != nil && (effects.Finished != nil || effects.TickAfter > 0) {
		s.timer.Stop()
	}
	if effects.Finished != nil {
		s.endCheck(transport.ErrSuperseded)
		s.checkCtx = nil
	}
	if effects.TickAfter > 0 {
		s.timer = time.AfterFunc(effects.TickAfter, func() { s.update(s.tracker.Tick) })
	}
	for _, request := range effects.Requests {
		checkCtx, listMembers := s.checkCtx, s.listMembers
		go func() {
			err := s.performRequest(checkCtx, &request, listMembers)
			s.update(func(now time.Time) { s.tracker.FinishRequest(now, request, err) })
		}()
	}
	return result
}

func (s *statusChecker) update(event func(now time.Time)) {
	s.runEvent(func(now time.Time) *status.Check { event(now); return nil })
}

// prefetch starts the check that awaitRecent would wait for, in parallel with a request on the connection of affinity.
func (s *statusChecker) prefetch(affinity *routing.Affinity) {
	if s.validity.Load().IsRenewalDue(time.Now()) {
		s.affinity.Store(affinity)
		s.update(s.tracker.Prefetch)
	}
}

// isExpired reports whether awaitRecent would wait.
func (s *statusChecker) isExpired() bool { return s.validity.Load().IsExpired(time.Now()) }

// awaitRecent returns nil once the status has been checked within the last epoch. The caller has just received a response.
func (s *statusChecker) awaitRecent(ctx context.Context) error {
	if !s.validity.Load().IsRenewalDue(time.Now()) {
		return nil
	}
	switch err := s.runEvent(s.renew).wait(ctx); {
	case err == nil, errors.Is(err, status.ErrRefused):
		return err
	case ctx.Err() != nil:
		return routing.NewUnavailableError(ctx, nil)
	}
	return s.network.ctx.Err()
}

func (s *statusChecker) renew(now time.Time) *status.Check {
	check := s.tracker.Renew(now)
	if asked := s.askedProvider.Load(); asked != nil && asked != s.getProvider() {
		s.tracker.ChangeProvider(now)
	}
	return check
}

func (s *statusChecker) getProvider() *routing.Node {
	return s.network.current.Load().nodeSet.Load().provider.Load().GetCurrentServer(s.affinity.Load())
}

// start returns a check that fails unless more than a third of the validators prove a status, which it adopts.
func (s *statusChecker) start() statusWait { return s.runEvent(s.tracker.Start) }

// startAfterFailure finds out whether nodes that have failed a call were replaced, unless it has done so too often.
func (s *statusChecker) startAfterFailure() statusWait {
	return s.runEvent(s.tracker.StartAfterFailure)
}

// checkAfterFailure waits for startAfterFailure. Without a status, the failed call's own error stands.
func (s *statusChecker) checkAfterFailure(ctx context.Context) { _ = s.startAfterFailure().wait(ctx) }

// discardResult makes the next start check again.
func (s *statusChecker) discardResult() { s.update(func(time.Time) { s.tracker.DiscardResult() }) }

func (s *statusChecker) performRequest(checkCtx context.Context, request *status.Request, listMembers func() ([]*routing.Node, error)) error {
	n := s.network
	parent, supersede := context.WithCancelCause(n.ctx)
	defer supersede(nil)
	if request.Source != status.SourceProvider { // Its cancellation could close the connection that carries the calls.
		defer context.AfterFunc(checkCtx, func() { supersede(context.Cause(checkCtx)) })()
	}
	ctx, cancel := context.WithTimeout(parent, request.Timeout)
	defer cancel()
	var relays []*routing.Node
	var err error
	switch request.Source {
	case status.SourceProvider:
		relays = []*routing.Node{s.getProvider()}
		s.askedProvider.Store(relays[0])
	case status.SourceAggregator:
		if relays, err = listMembers(); err == nil {
			relays = relays[request.Member%len(relays):]
		}
	case status.SourceValidatorRelay:
		if relays, err = s.listValidators(); err == nil {
			relays = relays[request.Member%len(relays):]
		}
	case status.SourceValidators:
		return s.queryValidators(ctx, request.SkipsUnreachable)
	}
	if err != nil {
		return err
	}
	var response protocol.StatusResponse
	switch err := (relayNode{relays[0]}).callWire(ctx, protocol.RouteRelayStatus, wire.Encode(&request.Body), &response); {
	case isRelayBusy(err) || errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", status.ErrBusy, err)
	case transport.IsUnreachable(err):
		return fmt.Errorf("%w: %w", status.ErrUnreachable, err)
	case err != nil:
		return err
	}
	proven, err := request.VerifyResponse(n.genesis, n.ledgerID, &response, n.options.SignatureCache)
	if err == nil {
		_, err = n.adoptStatus(session.NewLogFacts(proven, true), proven.Configurations)
	}
	return err
}

// listValidators changes its order with each epoch, so that a faulty or lagging validator does not stay the first.
func (s *statusChecker) listValidators() ([]*routing.Node, error) {
	n := s.network
	validators, err := n.getNodes(n.genesis.Validators)
	return routing.OrderNodes(validators, s.validatorSeed+uint32(time.Since(s.createdAt)/n.genesis.Ledger.EpochDuration())), err
}

// queryValidators adopts the latest status that any validator proves, but fails if too few answer, because those could all show an old one.
func (s *statusChecker) queryValidators(ctx context.Context, skipsUnreachable bool) error {
	n := s.network
	validators, err := s.listValidators()
	if err != nil {
		return err
	}
	var refusingValidators sync.Map
	statuses, err := routing.Call[*protocol.LogStatus]{
		Nodes: validators, NeededCount: n.genesis.GetValidatorQuorum(), RoundTrip: &n.roundTrip, Hold: protocol.MaxConfirmationHold,
		IsSufficient: func(*protocol.LogStatus) bool { return false }, // The proofs of fewer than a quorum count too.
		Attempt: func(ctx context.Context, validator *routing.Node) (*protocol.LogStatus, error) {
			var proof protocol.LogStatusProof
			if err := validator.CallWire(ctx, protocol.RouteLogStatus, nil, &proof); err != nil {
				if protocol.HasCode(err, protocol.CodeOverloaded) {
					refusingValidators.Store(validator, nil)
				} else if skipsUnreachable && transport.IsUnreachable(err) {
					err = routing.MarkFinal(err)
				}
				return nil, err
			}
			refusingValidators.Delete(validator)
			if err := proof.Verify(n.genesis, n.options.SignatureCache); err != nil {
				return nil, routing.MarkFinal(err)
			}
			return &proof.Status, nil
		},
	}.Run(ctx)
	refusalCount := 0
	for range refusingValidators.Range {
		refusalCount++
	}
	if err = status.CheckProofCount(n.genesis, len(statuses), refusalCount, err); len(statuses) > 0 {
		latest := slices.MaxFunc(statuses, (*protocol.LogStatus).Compare)
		if _, err := n.adoptStatus(session.NewLogFacts(latest, err == nil), latest.Configurations); err != nil {
			return err
		}
	}
	return err
}

func (c *Client) queryStatus() {
	c.network.status.affinity.Store(&c.affinity)
	err := c.network.status.start().wait(c.network.ctx)
	c.updateSession(func(now time.Duration) { c.session.FinishStatusQuery(now, err) })
	_ = c.persist() // the next operation repeats a failed commit and reports it
}
