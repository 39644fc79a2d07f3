package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/enforcement"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// forceRoundTimeout bounds the wait for the members' responses, besides its round trips.
	forceRoundTimeout  = time.Second
	forceRetryInterval = 250 * time.Millisecond
	// acknowledgedPollInterval separates the rounds that check whether later writes have made an acknowledged deletion invalid.
	acknowledgedPollInterval = time.Second
	// maxFinalForceRounds bounds the enforcement after the ordinary deletion has failed: a query and a submission for two configurations.
	maxFinalForceRounds = 4
	// maxActiveEnforcers bounds the deletions that a client offers to the members at once, besides revocations of publishers.
	// A member takes only 64 of a publisher in 4 s.
	maxActiveEnforcers = 16
	// LookupTimeout is how long a deletion should wait for a read that only checks its key, since the provider may refuse that read.
	LookupTimeout = 2 * time.Second
)

// enforcer forces one deletion if the provider does not confirm it.
type enforcer struct {
	mutation *outbox.Mutation
	// The client's mutex guards these two. A put of the key supersedes an enforcer that has sent no deletion.
	isSuperseded, hasSent bool
	// isResent says that the deletion is from the store, and has no call.
	isResent bool
	// isOnlyForm says that the call has ended before the outbox signed the ordinary deletion.
	isOnlyForm bool

	deletion enforcement.Deletion
	// sentVersion is that of the latest forced deletion that the outbox knows.
	sentVersion uint64
	// failureCount selects among the configuration in force and the scheduled ones.
	failureCount int
}

// submitAndEnforce is submitMutations that forces the unconditional deletions which are late or fail.
func (c *Client) submitAndEnforce(ctx context.Context, mutations []outbox.Mutation) (results []outbox.Result, cause error) {
	enforcers, turn, err := c.registerEnforcers(ctx, mutations)
	if err != nil {
		return slices.Repeat([]outbox.Result{{Err: err}}, len(mutations)), err
	} else if len(enforcers) == 0 {
		return c.submitMutations(ctx, turn)
	}
	defer c.unregisterEnforcers(enforcers)
	runAll := func(run func(index int, e *enforcer)) {
		var calls sync.WaitGroup
		for index, e := range enforcers {
			calls.Go(func() { run(index, e) })
		}
		calls.Wait()
	}
	delay, isDone := enforcement.Delay, make(chan struct{})
	if remaining := getRemainingTime(ctx); remaining > 0 {
		delay = min(delay, max(remaining/2, forceRoundTimeout))
	}
	runningCtx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(delay, func() {
		defer close(isDone)
		runAll(func(_ int, e *enforcer) {
			c.offerDeletion(runningCtx, e, -1)
			c.runEnforcer(runningCtx, e, enforcement.Finished, -1)
		})
	})
	results, cause = c.submitMutations(ctx, turn)
	if cancel(); !timer.Stop() {
		<-isDone
	} else if !slices.ContainsFunc(results, func(result outbox.Result) bool { return result.Err != nil }) {
		return results, cause
	}
	ctx, cancel = withDefaultTimeout(ctx)
	defer cancel()
	runAll(func(index int, e *enforcer) { results[index].Err = c.finishEnforcer(ctx, e, &results[index]) })
	return results, cause
}

// registerEnforcers returns one for each unconditional deletion, by its index, and the turn of the call.
// It first waits for any forced deletion that could otherwise apply over one of the puts.
func (c *Client) registerEnforcers(ctx context.Context, mutations []outbox.Mutation) (enforcers map[int]*enforcer, turn *writeTurn, err error) {
	var doubtfulKeys []string
	c.changeOutbox(func(o *outboxDriver) {
		turn = o.turns.addTurn(mutations)
		for index := range mutations {
			mutation, running := &mutations[index], c.outbox.enforcers[mutations[index].Key]
			if mutation.ValueHash.IsZero() && !mutation.IsConditional {
				if enforcers == nil {
					enforcers = map[int]*enforcer{}
				}
				enforcers[index] = &enforcer{mutation: mutation}
				c.outbox.enforcers[mutation.Key] = append(running, enforcers[index])
			} else if !mutation.ValueHash.IsZero() {
				pending, found := o.FindLastPending(mutation.Key)
				isDoubtful := (len(running) == 0 && found && pending.Write.Tombstone) || o.unsignedDeletions[mutation.Key] != nil
				for _, e := range running {
					e.isSuperseded, isDoubtful = e.isSuperseded || !e.hasSent, isDoubtful || e.hasSent || e.isResent
				}
				if isDoubtful {
					doubtfulKeys = append(doubtfulKeys, mutation.Key)
				}
			}
		}
	})
	for _, key := range doubtfulKeys {
		if err := c.awaitForcedDeletion(ctx, key); err != nil {
			c.unregisterEnforcers(enforcers)
			c.changeOutbox(func(o *outboxDriver) { o.turns.removeTurn(turn) })
			return nil, nil, err
		}
	}
	return enforcers, turn, nil
}

func (c *Client) unregisterEnforcers(enforcers map[int]*enforcer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range enforcers {
		key := e.mutation.Key
		if e.isOnlyForm && e.hasSent && e.deletion.State != enforcement.Finished {
			c.outbox.unsignedDeletions[key] = e
		}
		if c.outbox.enforcers[key] = slices.DeleteFunc(c.outbox.enforcers[key], func(other *enforcer) bool { return other == e }); len(c.outbox.enforcers[key]) == 0 {
			delete(c.outbox.enforcers, key)
		}
	}
}

// awaitForcedDeletion returns once the members show no forced deletion of key that their logs lack.
func (c *Client) awaitForcedDeletion(ctx context.Context, key string) error {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	c.mutex.Lock()
	unsigned := c.outbox.unsignedDeletions[key]
	c.mutex.Unlock()
	for {
		cosigners := c.network.current.Load().status.Load().ListCosigners()[0]
		quorum, request := cosigners.Group.Quorum(), &protocol.ForceRequest{Log: cosigners.Log.ID, Nonce: protocol.GenerateHash(), Key: key}
		responses := c.network.askMembers(ctx, cosigners, request, func(responses []protocol.ForceResponse) bool {
			return len(responses) >= quorum && !enforcement.IsPending(responses, quorum)
		})
		if !enforcement.IsPending(responses, quorum) && ctx.Err() == nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.outbox.unsignedDeletions[key] == unsigned && len(responses) >= quorum {
				delete(c.outbox.unsignedDeletions, key)
			}
			return nil
		} else if wait.Sleep(ctx, forceRetryInterval) != nil {
			return fmt.Errorf("%w: nothing was written, because an earlier deletion of key %q could replace it", ErrDeletionPending, key)
		}
	}
}

// offerDeletion waits for a slot, and makes rounds until the members have acknowledged the deletion.
func (c *Client) offerDeletion(ctx context.Context, e *enforcer, roundCount int) {
	if e.deletion.State < enforcement.Acknowledged && !strings.HasPrefix(e.mutation.Key, protocol.RegistrationPrefix) {
		select {
		case c.outbox.enforcerSlots <- struct{}{}:
			defer func() { <-c.outbox.enforcerSlots }()
		case <-ctx.Done():
			return
		}
	}
	c.runEnforcer(ctx, e, enforcement.Acknowledged, roundCount)
}

// runEnforcer makes rounds until the deletion has reached target. A negative roundCount sets no limit.
func (c *Client) runEnforcer(ctx context.Context, e *enforcer, target enforcement.State, roundCount int) {
	for ; e.deletion.State < target && roundCount != 0 && ctx.Err() == nil; roundCount-- {
		c.network.status.prefetch(&c.affinity)
		log := c.network.current.Load()
		if e.deletion.Log != log.Log {
			e.deletion = enforcement.Deletion{
				Log: log.Log, Key: e.mutation.Key, SigningKey: c.options.SigningKey, IsOwner: c.checkOwnershipAtMembers(ctx),
				IsResent: e.isResent, IsOnlyForm: e.isOnlyForm, OperationID: e.mutation.OperationID, Random: rand.New(rand.NewChaCha8(protocol.GenerateHash())),
			}
		}
		ordinary, isStopped := c.prepareForceRound(e)
		if isStopped {
			return
		}
		candidates := log.status.Load().ListCosigners()
		cosigners := candidates[e.failureCount%len(candidates)]
		quorum, request := cosigners.Group.Quorum(), e.deletion.NewRequest(protocol.GenerateHash(), ordinary)
		responses := c.network.askMembers(ctx, cosigners, request, func(responses []protocol.ForceResponse) bool { return e.deletion.IsDecided(responses, quorum) })
		if len(responses) < quorum && ctx.Err() == nil {
			e.failureCount++
			c.network.status.checkAfterFailure(ctx)
		}
		ordinary, _ = c.prepareForceRound(e)
		if isSigned := e.deletion.AddResponses(responses, quorum, ordinary); !isSigned && e.deletion.State < target && roundCount != 1 {
			interval := forceRetryInterval
			if e.deletion.State == enforcement.Acknowledged {
				interval = acknowledgedPollInterval
			}
			_ = wait.Sleep(ctx, interval) // The loop checks ctx.
		}
	}
}

// prepareForceRound returns the state of the ordinary deletion, and tells the outbox of a forced one that is about to be sent.
func (c *Client) prepareForceRound(e *enforcer) (ordinary enforcement.Ordinary, isStopped bool) {
	c.changeOutbox(func(o *outboxDriver) {
		status, _ := o.FindWrite(e.mutation.OperationID)
		ordinary = enforcement.Ordinary{Version: status.Write.Version, KnownVersion: status.KnownVersion}
		isStopped = e.isSuperseded || c.closed || (e.isResent && (status.State != outbox.Pending || status.IsStopped))
		if version := e.deletion.GetVersion(); !isStopped && version != 0 && version != e.sentVersion {
			forced := outbox.DeletionForced{Key: e.mutation.Key, OperationID: e.mutation.OperationID, Version: version}
			e.hasSent, e.sentVersion = true, version
			o.turns.recordForcedDeletion(forced)
			c.handleOutboxEvent(forced)
		}
	})
	return ordinary, isStopped
}

// enforceStoredDeletions forces the unconditional deletions of an earlier client that stay pending. The caller holds the mutex.
func (c *Client) enforceStoredDeletions() {
	ctx := c.network.ctx
	for status := range c.outbox.ListWrites() {
		write := &status.Write
		if last, _ := c.outbox.FindLastPending(write.Key); last.Write.OperationID != write.OperationID || !write.Tombstone || len(c.outbox.enforcers[write.Key]) > 0 ||
			!status.IsUnconditional || status.IsReplacement || c.options.SigningKey == nil || write.Signer != c.options.SigningKey.Public() {
			continue
		}
		e := &enforcer{mutation: &outbox.Mutation{Key: write.Key, OperationID: write.OperationID}, isResent: true}
		c.outbox.enforcers[write.Key] = append(c.outbox.enforcers[write.Key], e)
		go func() {
			defer c.unregisterEnforcers(map[int]*enforcer{0: e})
			if wait.Sleep(ctx, enforcement.Delay) == nil {
				c.offerDeletion(ctx, e, -1)
			}
		}()
	}
}

// finishEnforcer takes the result of the ordinary deletion, and returns the error of the call.
func (c *Client) finishEnforcer(ctx context.Context, e *enforcer, result *outbox.Result) error {
	err, wasAcknowledged := result.Err, e.deletion.State == enforcement.Acknowledged
	if err == nil || errors.Is(err, ErrUnauthorized) || errors.Is(err, ErrClosed) {
		return err
	}
	// Nothing will resend an unsigned deletion or raise its limit, so the copy without one may outlast ctx by a round.
	// An unknown outcome without a state is that of a signed deletion, which is sent once the store recovers.
	if e.isOnlyForm = result.State == "" && !errors.Is(err, ErrUnknownOutcome); e.isOnlyForm {
		if e.deletion.AbandonOrdinary(); e.hasSent && ctx.Err() != nil {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), c.network.roundTrip.ExtendTimeout(callCommitGrace))
			defer cancel()
		}
	}
	switch c.offerDeletion(ctx, e, maxFinalForceRounds); {
	case !e.hasSent:
		return err
	case e.deletion.State == enforcement.Signed && !wasAcknowledged:
		return fmt.Errorf("%w: some aggregators may hold the deletion: %w", ErrUnknownOutcome, err)
	}
	return fmt.Errorf("%w: %w", ErrDeletionForced, err)
}

// askMembers returns the verified responses that arrive before isDecided accepts them, or in time.
func (n *Network) askMembers(ctx context.Context, cosigners *protocol.Cosigners, request *protocol.ForceRequest, isDecided func([]protocol.ForceResponse) bool) (responses []protocol.ForceResponse) {
	members, err := n.getNodes(cosigners.Group)
	if err != nil {
		return nil
	}
	// A late member still gets the request.
	callCtx, cancel := context.WithTimeout(n.ctx, n.roundTrip.ExtendTimeout(forceRoundTimeout))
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
	for range members {
		select {
		case <-ctx.Done():
			return responses
		case response := <-arrivals:
			if response != nil {
				if responses = append(responses, *response); isDecided(responses) {
					return responses
				}
			}
		}
	}
	return responses
}
