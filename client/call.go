package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// unknownCosignersTimeout is how long a confirmation by an unknown configuration waits for the validators, before its view goes to the aggregators.
const unknownCosignersTimeout = time.Second

// sessionCall is one read or write request, from the core to the server and back. Its methods take the mutex.
type sessionCall struct {
	*session.Call
	client *Client
	log    *auditedLog
	// avoidedURLs names the replicas to try last, and replica is the one that answered.
	avoidedURLs []string
	replica     *routing.Node
	// startSequence is that of the configuration whose servers got the request.
	startSequence uint64
	// isWrite is also set for the reads that serve a write.
	isWrite bool
}

func (c *Client) startCall(ctx context.Context, isWrite bool, queries ...protocol.KeyQuery) (call sessionCall, err error) {
	policy := c.getPolicy(ctx)
	if err := policy.Validate(); err != nil {
		return call, err
	}
	call.client, call.isWrite = c, isWrite
	call.log, err = c.admitCall(ctx, func(now time.Duration) (err error) {
		if getAge(c.lastCallAt) >= c.network.genesis.Ledger.EpochDuration() {
			c.session.ExpireSession()
		}
		c.lastCallAt = time.Now()
		if call.Call, err = c.session.StartCall(now, policy, isWrite, queries...); err == nil {
			call.RetriesConfirmation = policy == ConfirmationRequire && ctx.Value(noRetriesContextKey{}) == nil
		}
		call.startSequence = c.session.GetLog().GetSequence()
		return err
	})
	return call, err
}

// exchangeMessages sends request, decodes the response into receipt and calls verify, or else rejects the response.
// checkpoint is that of receipt.
func (s *sessionCall) exchangeMessages(ctx context.Context, route, confirmedRoute string, request, receipt wire.Message,
	checkpoint *protocol.Checkpoint, verify func(*protocol.Confirmation)) (responseByteCount int, err error) {
	confirmed, response := protocol.ConfirmedResponse{Receipt: receipt}, receipt
	routed := routing.Request{Route: route, Body: wire.Encode(request), IsWrite: route == protocol.RouteWrite, ServesWrite: s.isWrite, AvoidedURLs: s.avoidedURLs}
	if s.RequestsConfirmation {
		routed.Route, response = confirmedRoute, &confirmed
	}
	if read, isRead := request.(*protocol.ReadRequest); isRead && !slices.ContainsFunc(read.Queries, requestsValue) {
		routed.RecordCount = len(read.Queries)
	}
	s.ResolveCosigners = func(view protocol.Frontier, confirmation *protocol.Confirmation) bool {
		return s.resolveCosigners(ctx, view, confirmation)
	}
	// An answer without the log's signature, such as a proxy's maintenance page, is a rejection only once no other replica is left.
	for {
		answer, err := s.client.callServer(ctx, s.log, routed)
		if err != nil {
			return 0, err
		}
		s.replica, responseByteCount, err = answer.Replica, len(answer.Body), wire.Decode(answer.Body, response)
		if transport.RecycleResponse(answer.Body); err != nil {
			s.Reject(*checkpoint, err)
		} else {
			s.client.learnMissingPolicies(ctx, s.log, receipt)
			verify(confirmed.Confirmation)
		}
		if s.HasCheckpoint() {
			return responseByteCount, nil
		}
		url := s.replica.Endpoint().URL
		if slices.Contains(routed.ExcludedURLs, url) {
			s.client.network.status.checkAfterFailure(ctx) // A successor may answer at the same addresses.
			return responseByteCount, nil
		}
		s.client.affinity.Reject(s.replica)
		s.ClearRejection()
		reflect.ValueOf(receipt).Elem().SetZero() // wire.Decode needs a zero value.
		confirmed.Confirmation = nil
		routed.ExcludedURLs = append(routed.ExcludedURLs, url)
	}
}

func requestsValue(query protocol.KeyQuery) bool { return query.KnownVersion != protocol.AnyVersion }

// resolveCosigners gives the call the status that says whether the signers of confirmation are in force. Without one, it returns false.
func (s *sessionCall) resolveCosigners(ctx context.Context, view protocol.Frontier, confirmation *protocol.Confirmation) bool {
	network, statusCtx := s.client.network, ctx
	// A provider must not delay the report of a view with a confirmation that is invalid or names an unknown configuration.
	if known := s.log.status.Load(); network.status.isExpired() {
		if confirmation.ConfigurationSequence > known.GetSequence() {
			var cancel context.CancelFunc
			statusCtx, cancel = context.WithTimeout(ctx, unknownCosignersTimeout)
			defer cancel()
		} else if !known.IsConfirmed(view, confirmation) {
			return false
		}
	}
	if network.status.awaitRecent(statusCtx) != nil {
		return false
	}
	s.Log = s.log.resolveConfiguration(ctx, &s.client.affinity, s.log.status.Load(), confirmation.ConfigurationSequence)
	return true
}

// finishCall gives the response to the core, waits for the outcome that the policy asks for, and makes the session durable.
// With the mutex held, it calls onValid if the response is valid, and onFinished if the application may see it.
func (s *sessionCall) finishCall(ctx context.Context, onValid, onFinished func()) error {
	c := s.client
	c.mutex.Lock()
	c.followDirectory()
	err := c.session.ReceiveResponse(c.readClock(), s.Call)
	if c.applyEffects(); err == nil {
		c.saveChangedRouting()
		onValid()
		if err = s.waitForOutcome(ctx); err == nil {
			onFinished()
		} else if isEndedBySuccessor(err) {
			err = errReconfigured // the next attempt looks for the successor, and fails without one
		}
	}
	c.mutex.Unlock()
	if persistErr := c.awaitStore(ctx, callCommitGrace, c.persist); err == nil {
		s.log.closeSpareConnections(s.replica)
		c.refreshEdgesIfDue(s.log, s.replica)
		return persistErr
	}
	if errors.Is(err, ErrRejected) {
		c.affinity.Reject(s.replica)
		if c.network.status.checkAfterFailure(ctx); c.network.current.Load().status.Load().GetSequence() > s.startSequence {
			return errReconfigured
		}
	}
	if errors.Is(err, session.ErrLogReplaced) || errors.Is(err, session.ErrReadOutdated) {
		return errReconfigured
	}
	return err
}

// waitForOutcome is called with the mutex held, and releases it while it waits.
func (s *sessionCall) waitForOutcome(ctx context.Context) error {
	if s.IsFinished {
		return s.Err
	}
	c := s.client
	retryStop, _ := ctx.Value(retryStopContextKey{}).(<-chan struct{})
	for !s.IsFinished {
		if ctx.Err() != nil {
			c.session.StopRetries(s.Call)
			c.applyEffects()
			return fmt.Errorf("%w: %w", cmp.Or(s.Err, ErrUnconfirmed), ctx.Err())
		}
		finished := c.watchCalls()
		c.mutex.Unlock()
		select {
		case <-finished:
		case <-ctx.Done():
		case <-retryStop:
			retryStop = nil
			c.updateSession(func(time.Duration) { c.session.StopRetries(s.Call) })
		}
		c.mutex.Lock()
	}
	if s.Err != nil {
		return s.Err
	}
	return c.checkResponseLog(s.log)
}
