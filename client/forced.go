package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// A round's timeout doubles between these bounds while no quorum responds. It ignores the estimate of a round trip, which the provider controls.
	minForceRoundTimeout, maxForceRoundTimeout = 4 * time.Second, 16 * time.Second
	// lateMemberTimeout bounds a round once a quorum has responded. One that needs a late member gets at least slowMemberTimeout in all.
	lateMemberTimeout, slowMemberTimeout = time.Second, 2750 * time.Millisecond
	// LookupTimeout is how long a deletion should wait for a read that only checks its key, since the provider may refuse that read.
	LookupTimeout = 2 * time.Second
)

// getLookupTimeout returns LookupTimeout with its round trips. Their limit leaves a call of DefaultTimeout the time to force its deletion.
func (n *Network) getLookupTimeout() time.Duration {
	return min(n.roundTrip.ExtendTimeout(LookupTimeout), 2*LookupTimeout)
}

// forcingDriver runs the rounds that the outbox asks for. The client's mutex guards it.
type forcingDriver struct {
	// timer is nil until the first poll is scheduled.
	timer *time.Timer
	// failureCount selects among the configuration in force and the scheduled ones.
	failureCount int
	// roundTimeout is 0 unless the latest round got no quorum.
	roundTimeout time.Duration
}

// scheduleForcing replaces the time of the next pollForcing. The caller holds the mutex.
func (c *Client) scheduleForcing(delay time.Duration) {
	if forcing := &c.outbox.forcing; forcing.timer == nil {
		forcing.timer = time.AfterFunc(delay, c.pollForcing)
	} else {
		forcing.timer.Reset(delay)
	}
}

// pollForcing starts the rounds that are due. It takes the mutex.
func (c *Client) pollForcing() {
	c.changeOutbox(func(o *outboxDriver) {
		if c.closed || c.network.ctx.Err() != nil {
			return
		}
		c.followDirectory()
		c.detectSuspension()
		polled := c.handleOutboxEvent(outbox.PollForcing{IsResendPaused: c.isResendPaused()})
		for _, round := range polled.Rounds {
			go c.runForceRound(c.log, round, o.forcing.failureCount, max(o.forcing.roundTimeout, minForceRoundTimeout))
		}
		if polled.WakeAt != 0 && !polled.WakesForcing {
			c.scheduleForcing(polled.WakeAt - routing.ReadUptime())
		}
	})
}

// runForceRound asks the members of log, and commits the copy that the outbox signs for their answer.
func (c *Client) runForceRound(log *auditedLog, round outbox.ForceRound, failureCount int, roundTimeout time.Duration) {
	runLookup := func(timeout time.Duration, lookUp func(context.Context)) {
		ctx, cancel := context.WithTimeout(c.network.ctx, timeout)
		defer cancel()
		lookUp(ctx)
	}
	c.network.status.prefetch(&c.affinity)
	candidates := log.status.Load().ListCosigners()
	cosigners := candidates[failureCount%len(candidates)]
	answer := outbox.ForceAnswered{
		Deletion: round.Deletion, Quorum: cosigners.Group.Quorum(), VersionSkip: protocol.SelectForcedVersion(0, rand.New(rand.NewChaCha8(protocol.GenerateHash()))),
	}
	answer.Responses = c.network.askMembers(cosigners, &round, round.NewRequest(log.ID, protocol.GenerateHash()), roundTimeout)
	hasFailed := len(answer.Responses) < answer.Quorum
	if hasFailed {
		runLookup(c.network.roundTrip.ExtendTimeout(LookupTimeout), c.network.status.checkAfterFailure)
	} else if !round.IsDetached && !round.NeedsNoSignature(answer.Responses, answer.Quorum) {
		// The outbox may sign a copy, and needs to know whether it does so as the owner. The entry of a deletion without a caller says that.
		runLookup(c.network.getLookupTimeout(), func(ctx context.Context) { c.checkOwnershipAtMembers(ctx) })
	}
	var isClosed bool
	c.changeOutbox(func(o *outboxDriver) {
		if o.forcing.roundTimeout = 0; hasFailed {
			o.forcing.failureCount, o.forcing.roundTimeout = failureCount+1, min(2*roundTimeout, maxForceRoundTimeout)
		}
		if isClosed = c.closed; !isClosed {
			c.detectSuspension()
			c.handleOutboxEvent(answer)
		}
	})
	if !isClosed {
		_ = c.commitOutbox() // A failure schedules the next attempt, and the copy waits for that.
	}
}

// askMembers returns the verified responses that arrive before they decide round, or within timeout.
func (n *Network) askMembers(cosigners *protocol.Cosigners, round *outbox.ForceRound, request *protocol.ForceRequest, timeout time.Duration) (responses []protocol.ForceResponse) {
	members, err := n.getNodes(cosigners.Group)
	if err != nil {
		return nil
	}
	// A late member still gets the request.
	callCtx, cancel := context.WithTimeout(n.ctx, timeout)
	encoded, arrivals := wire.Encode(request), make(chan *protocol.ForceResponse, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			response := new(protocol.ForceResponse)
			if member.CallWire(callCtx, protocol.RouteForce, encoded, response) != nil || cosigners.VerifyForceResponse(request, response, index) != nil {
				response = nil
			}
			arrivals <- response
		})
	}
	go func() { calls.Wait(); cancel() }()
	var lateTimeout <-chan time.Time
	startedAt := time.Now()
	for range members {
		select {
		case <-lateTimeout:
			return responses
		case response := <-arrivals:
			if response == nil {
				continue
			}
			if responses = append(responses, *response); round.IsDecided(responses, cosigners.Group.Quorum()) {
				return responses
			} else if len(responses) == cosigners.Group.Quorum() {
				remaining := lateMemberTimeout
				if round.NeedsLateMember(responses, cosigners.Group.Quorum()) {
					remaining = max(remaining, slowMemberTimeout-time.Since(startedAt))
				}
				lateTimeout = time.After(remaining)
			}
		}
	}
	return responses
}
