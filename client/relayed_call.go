package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/client/status"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
)

// relayedCall drives a session.RelaySchedule.
type relayedCall[T any] struct {
	log      *auditedLog
	affinity *routing.Affinity
	schedule *session.RelaySchedule
	route    string
	request  []byte
	// hint, unless it is nil, goes to a member that is dialed.
	hint []byte
	// verifyResponse checks the answer of a relay. Several calls may run concurrently, also after the end of run.
	verifyResponse func(ctx context.Context, encoded []byte) (result T, isValid bool)
	// askMembers is the direct step. It has returned when run does.
	askMembers func(context.Context) (T, error)
}

type relayOutcome[T any] struct {
	relay   int
	result  T
	isValid bool
	failure session.RelayFailure
}

// newRelayConfig gives the provider timeout besides the round trips.
func (l *auditedLog) newRelayConfig(ctx context.Context, timeout, directTimeout time.Duration) session.RelayConfig {
	if _, isMeasured := l.network.roundTrip.Get(); isMeasured {
		timeout = l.network.extendRelayTimeout(timeout)
	}
	return session.RelayConfig{
		Ledger: &l.network.genesis.Ledger, Group: l.status.Load().GetCosigners().Group, Jitter: rand.Float64(),
		ProviderTimeout: timeout, DirectTimeout: directTimeout, Timeout: limitTimeout(ctx, session.Never, 1), IsMemberConnected: l.hasMemberConnection,
		AreMembersOverloaded: func() bool { return l.network.getMemberLoad() == status.MembersOverloaded },
	}
}

// run returns the first valid answer of a relay, or the outcome of askMembers. Its end closes the dials that no other call needs.
func (c relayedCall[T]) run(ctx context.Context) (result T, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(transport.ErrSuperseded)
	outcomes := make(chan relayOutcome[T], 1+len(c.schedule.Group)) // Each relay has at most one request.
	listMembers := sync.OnceValues(func() ([]*routing.Node, error) { return c.log.network.listMembers(c.schedule.Group, c.affinity.Seed) })
	var directEnded chan struct{}
	startTime, timer, ended := time.Now(), time.NewTimer(session.Never), ctx.Done()
	defer timer.Stop()
	for {
		relays, startsDirect, silenceErr := c.schedule.Advance(time.Since(startTime))
		if silenceErr != nil {
			if cancel(nil); directEnded != nil { // The dials keep their positions in the members' queues.
				<-directEnded
			}
			return result, silenceErr
		}
		for _, relay := range relays {
			go func() { outcomes <- c.askRelay(ctx, relay, listMembers) }()
		}
		if startsDirect {
			directEnded, ended = make(chan struct{}), nil
			go func() {
				defer close(directEnded)
				result, err = c.askMembers(ctx)
			}()
		}
		timer.Reset(c.schedule.GetWakeTime() - time.Since(startTime))
		select {
		case <-timer.C:
		case <-ended:
			return result, routing.NewUnavailableError(ctx, nil)
		case <-directEnded:
			return result, err
		case outcome := <-outcomes:
			if outcome.isValid {
				if cancel(transport.ErrSuperseded); directEnded != nil {
					<-directEnded
				}
				return outcome.result, nil
			}
			c.schedule.RecordFailure(time.Since(startTime), outcome.relay, outcome.failure)
		}
	}
}

func (c relayedCall[T]) askRelay(ctx context.Context, relay int, listMembers func() ([]*routing.Node, error)) (outcome relayOutcome[T]) {
	outcome.relay = relay
	node := c.log.nodeSet.Load().provider.Load().GetCurrentServer(c.affinity)
	if relay != session.RelayProvider {
		members, err := listMembers()
		if err != nil {
			return outcome
		}
		if node = members[relay-1]; c.hint != nil {
			ctx = transport.WithHint(ctx, c.hint, nil)
		}
	} else {
		defer c.log.network.watchRelayedCall(node)()
	}
	// The node's health stays as it is, because a failure is usually that of other aggregators.
	encoded, err := node.Client.Call(ctx, c.route, c.request)
	if err == nil {
		outcome.result, outcome.isValid = c.verifyResponse(ctx, encoded)
	} else if relay != session.RelayProvider && ctx.Err() != nil {
		node.MarkSlow() // Another step has ended first.
	}
	if isRelayBusy(err) {
		outcome.failure = session.RelayBusy
	} else if transport.IsUnreachable(err) {
		outcome.failure = session.RelayUnreachable
	}
	return outcome
}
