package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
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

// viewQueryTimeout bounds a view query, besides its round trips. It allows a hedge and two held answers.
const viewQueryTimeout = 2 * time.Second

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

// queryView asks the aggregators.
func (c *Client) queryView(query *session.ViewQuery) {
	start := time.Now()
	answers := c.shareViewAnswers(query)
	isOverloaded := time.Since(start) >= viewQueryTimeout && c.network.countReachable(query.Cosigners.Group) > query.GetFaultCount()
	if len(answers) > 0 && c.network.status.awaitRecent(c.network.ctx) != nil {
		answers = nil
	}
	finished := *query // An attempt may outlast the query.
	finished.IsOverloaded = isOverloaded
	c.updateSession(func(now time.Duration) { c.session.FinishViewQuery(now, &finished, answers) })
	_ = c.persist() // the next operation repeats a failed commit and reports it
}

// sharedViewLifetime spans the times at which the clients that received one checkpoint send their queries for it.
const sharedViewLifetime = protocol.ViewQueryDeadline

type viewQueryKey struct {
	sequence                     uint64
	view                         protocol.TreeHead
	followsViolation, isRequired bool
}

// shareViewAnswers lets the clients of a Network that have the same view use one query. Each repeats it if an aggregator needs its receipts.
func (c *Client) shareViewAnswers(query *session.ViewQuery) []session.ViewAnswer {
	queries, key := &c.network.viewQueries, viewQueryKey{query.Cosigners.ConfigurationSequence, query.View.TreeHead, query.FollowsViolation, query.IsRequired}
	collect, isShared := queries.LoadOrStore(key, sync.OnceValue(func() []session.ViewAnswer {
		answers := c.collectViewAnswers(query)
		if len(answers) > query.GetFaultCount() || query.IsComplete(answers) {
			time.AfterFunc(sharedViewLifetime, func() { queries.Delete(key) })
		} else {
			queries.Delete(key) // No honest aggregator may have the view, so its repeat must be sent.
		}
		return answers
	}))
	if answers := collect.(func() []session.ViewAnswer)(); !isShared || session.AreAllMatched(answers) {
		return answers
	}
	return c.collectViewAnswers(query)
}

// collectViewAnswers does not wait for aggregators that the previous queries found down. The query goes on, to notice their return.
func (c *Client) collectViewAnswers(query *session.ViewQuery) []session.ViewAnswer {
	outageEnd, results := &c.network.quorumOutageEnd, make(chan []session.ViewAnswer, protocol.MaxGroupSize+1)
	go func() {
		answers := c.runViewQuery(query, func(sufficient []session.ViewAnswer) {
			if int64(routing.ReadUptime()) < outageEnd.Load() {
				results <- slices.Clone(sufficient)
			}
		})
		if query.HasQuorum(answers) {
			outageEnd.Store(0)
		} else if !query.IsComplete(answers) {
			outageEnd.Store(int64(routing.ReadUptime() + viewQueryTimeout))
		}
		results <- answers
	}()
	return <-results
}

func (c *Client) runViewQuery(query *session.ViewQuery, onSufficient func([]session.ViewAnswer)) []session.ViewAnswer {
	members, err := c.network.getNodes(query.Cosigners.Group)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(c.network.ctx)
	defer cancel()
	timeout := time.AfterFunc(c.network.roundTrip.ExtendTimeout(viewQueryTimeout), cancel)
	defer timeout.Stop()
	answers, _ := routing.Call[session.ViewAnswer]{ // the core judges however many answers there are
		Nodes: routing.OrderNodes(members, c.affinity.Seed), RoundTrip: &c.network.roundTrip, HedgesToAll: true, WitnessCount: query.GetFaultCount() + 1, Hold: protocol.MaxConfirmationHold,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (session.ViewAnswer, error) {
			return askAggregator(ctx, query, aggregator, slices.Index(members, aggregator), timeout)
		},
		IsComplete: func(answers []session.ViewAnswer) bool {
			isComplete := query.IsComplete(answers)
			if !isComplete && query.HasQuorum(answers) {
				time.AfterFunc(protocol.MaxConfirmationHold, cancel)
			} else if !isComplete && query.IsSufficient(answers) {
				time.AfterFunc(c.network.roundTrip.ExtendTimeout(protocol.MaxConfirmationHold), cancel)
				onSufficient(answers)
			}
			return isComplete || hasOnlyEvidence(answers)
		},
	}.Run(ctx)
	if !hasOnlyEvidence(answers) || query.IsComplete(answers) {
		return answers
	}
	// Every client gets here within seconds of a cheat. It needs only f further members, and not their evidence.
	informed := *query
	informed.FollowsViolation = true
	others := slices.Delete(slices.Clone(members), answers[0].GetMember(), answers[0].GetMember()+1)
	further, _ := routing.Call[session.ViewAnswer]{
		Nodes: routing.OrderNodes(others, c.affinity.Seed), NeededCount: query.GetFaultCount(), RoundTrip: &c.network.roundTrip, HedgesToAll: true, Hold: protocol.MaxConfirmationHold,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (session.ViewAnswer, error) {
			return askAggregator(ctx, &informed, aggregator, slices.Index(members, aggregator), timeout)
		},
	}.Run(ctx)
	return append(answers, further...)
}

func hasOnlyEvidence(answers []session.ViewAnswer) bool {
	return len(answers) == 1 && answers[0].HasEvidence()
}

// askAggregator returns the latest answer of one aggregator, after it has been offered the receipts that it needs.
// Each upload restarts timeout, because the end of the query evicts receipts and lets the application exit.
func askAggregator(ctx context.Context, query *session.ViewQuery, aggregator *routing.Node, member int, timeout *time.Timer) (session.ViewAnswer, error) {
	ask := func(ctx context.Context, request *protocol.ViewQuery) (session.ViewAnswer, error) {
		var response protocol.ViewAnswer
		if err := aggregator.CallWire(ctx, protocol.RouteView, wire.Encode(request), &response); err != nil {
			return session.ViewAnswer{}, err
		}
		return query.VerifyAnswer(member, &response)
	}
	answer, err := ask(ctx, query.NewRequest())
	if protocol.HasCode(err, protocol.CodeOverloaded) {
		return answer, err
	} else if err != nil { // Calls wait for this query, so it does not wait for an aggregator to recover.
		return answer, routing.MarkFinal(err)
	}
	var latest atomic.Pointer[session.ViewAnswer] // An attempt may outlast offerReceipts.
	isUploaded := offerReceipts(ctx, aggregator, query.ListReceiptRequests(answer), func(ctx context.Context, request *protocol.ViewQuery) error {
		timeout.Reset(uploadTimeout)
		later, err := ask(ctx, request)
		if err == nil {
			latest.Store(&later)
		}
		return err
	})
	result := *cmp.Or(latest.Load(), &answer)
	result.IsUploadFailed = !isUploaded
	return result, nil
}
