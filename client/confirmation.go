package client

import (
	"cmp"
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ConfirmationPolicy says whether a call waits until 2f+1 aggregators have cosigned the log that answered it.
// Confirmed operations are linearizable, whatever the provider does.
type ConfirmationPolicy = session.Policy

// Confirmation policies. Under each, the first call of a session waits, and an unconfirmed view goes to the aggregators within 1.5 s.
const (
	// ConfirmationRequire fails a call that is not confirmed by its deadline, with ErrUnconfirmed.
	ConfirmationRequire = session.PolicyRequire
	// ConfirmationWait returns an unconfirmed result only after the aggregators were told about it.
	// While fewer than 2f+1 of them answer, it is ConfirmationBackground.
	ConfirmationWait = session.PolicyWait
	// ConfirmationBackground returns at once, and obtains the confirmation afterwards.
	ConfirmationBackground = session.PolicyBackground
	// DefaultConfirmation applies if neither Options nor WithConfirmation selects a policy.
	DefaultConfirmation = ConfirmationRequire
)

type policyContextKey struct{}

// WithConfirmation returns a context whose operations use policy instead of Options.Confirmation.
func WithConfirmation(ctx context.Context, policy ConfirmationPolicy) context.Context {
	return context.WithValue(ctx, policyContextKey{}, policy)
}

type noRetriesContextKey struct{}

// disableConfirmationRetries returns a context whose requests fail when their confirmation steps end, because other work waits for them.
func disableConfirmationRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRetriesContextKey{}, true)
}

type retryStopContextKey struct{}

// withRetryStop returns a context on which stopRetries has the effect of disableConfirmationRetries, also for a running request.
func withRetryStop(ctx context.Context) (_ context.Context, stopRetries context.CancelFunc) {
	stopCtx, stopRetries := context.WithCancel(context.Background())
	return context.WithValue(ctx, retryStopContextKey{}, stopCtx.Done()), stopRetries
}

func (c *Client) getPolicy(ctx context.Context) ConfirmationPolicy {
	policy, _ := ctx.Value(policyContextKey{}).(ConfirmationPolicy)
	return cmp.Or(policy, c.options.Confirmation)
}

// GetConfirmedOperation returns the number up to which every operation is known to be confirmed.
// Compare it with the Operation of a result that was returned unconfirmed.
func (c *Client) GetConfirmedOperation() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.GetConfirmedOperation()
}

// queryConfirmation asks the provider, unless another client of the Network has the confirmation of the same view.
func (c *Client) queryConfirmation(log *auditedLog, query *session.ConfirmationQuery) {
	if shared, found := log.confirmations.Load(query.View); !found || !query.VerifyResponse(shared.(*protocol.DetachedConfirmation)) {
		c.fetchConfirmation(log, query)
	}
	c.updateSession(func(now time.Duration) { c.session.FinishConfirmationQuery(now, query) })
}

func (c *Client) fetchConfirmation(log *auditedLog, query *session.ConfirmationQuery) {
	response := new(protocol.DetachedConfirmation)
	if log.callRelay(c.network.ctx, protocol.ViewQueryDeadline, &c.affinity, protocol.RouteConfirmation, wire.Encode(&query.View), response) != nil {
		return
	}
	if c.network.status.awaitRecent(c.network.ctx) != nil {
		return
	}
	query.Log = log.resolveConfiguration(c.network.ctx, &c.affinity, log.status.Load(), response.Confirmation.ConfigurationSequence)
	if view := query.View; query.VerifyResponse(response) {
		log.confirmations.Store(view, response)
		time.AfterFunc(sharedViewLifetime, func() { log.confirmations.Delete(view) })
	}
}
