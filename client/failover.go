package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// DefaultTimeout bounds an operation whose context has no deadline.
	DefaultTimeout = 10 * time.Second
	// hedgeDelayPerByte adds the upload time of a large request, at 4 MB/s.
	hedgeDelayPerByte = 250 * time.Nanosecond
	// serverOutageDelay is how long all servers may fail before the client looks for a new configuration.
	serverOutageDelay = 1500 * time.Millisecond
)

// errReconfigured makes an operation start again under the directory's new configuration.
var errReconfigured = errors.New("the directory's configuration changed")

type serverContextKey struct{}

// WithServer returns a context whose operations go to endpoint only, instead
// of the directory's servers. The responses are verified as any others.
func WithServer(ctx context.Context, endpoint protocol.Endpoint) context.Context {
	return context.WithValue(ctx, serverContextKey{}, &endpoint)
}

func getServerOverride(ctx context.Context) *protocol.Endpoint {
	endpoint, _ := ctx.Value(serverContextKey{}).(*protocol.Endpoint)
	return endpoint
}

func withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return withDefaultDeadline(ctx, time.Now().Add(DefaultTimeout))
}

func withDefaultDeadline(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	if _, found := ctx.Deadline(); found {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, deadline)
}

// serverCall is one request to the replicas of a log.
type serverCall struct {
	log      *auditedLog
	nodeSet  *nodeSet
	balancer *balancer
	seed     uint32
	route    string
	request  []byte
	// deadline applies if the context has none.
	deadline time.Time
}

// callServer returns the first response of any replica. The usual call is
// answered by the first replica that it tries, on the calling goroutine.
func (c *Client) callServer(ctx context.Context, log *auditedLog, route string, request []byte) ([]byte, error) {
	call := &serverCall{log: log, nodeSet: log.nodeSet.Load(), seed: c.seed, route: route, request: request, deadline: time.Now().Add(DefaultTimeout)}
	call.balancer = call.nodeSet.balancer
	if override := getServerOverride(ctx); override != nil {
		server, err := c.network.getNode(*override)
		if err != nil {
			return nil, err
		}
		call.balancer = newBalancer([]*node{server})
	}
	limiter := call.balancer.getLimiter(route)
	var refusal error
	for refusalCount := 0; ; refusalCount++ {
		if err := limiter.acquire(ctx, call.deadline, refusal); err != nil {
			return nil, err
		}
		response, err := call.tryServers(ctx, refusal != nil)
		isOverloaded := protocol.HasCode(err, protocol.CodeOverloaded)
		if isOverloaded {
			refusal, err = err, call.waitBeforeRetry(ctx, err, refusalCount)
		}
		if limiter.release(isOverloaded); !isOverloaded || err != nil {
			return response, err
		}
	}
}

// waitBeforeRetry lets a refused call try one other replica at once, and then backs off exponentially.
func (s *serverCall) waitBeforeRetry(ctx context.Context, refusal error, earlierRefusalCount int) error {
	if earlierRefusalCount == 0 {
		return nil
	}
	ctx, cancel := withDefaultDeadline(ctx, s.deadline)
	defer cancel()
	backoff := min(minBackoff<<min(earlierRefusalCount-1, 8), maxBackoff)
	if backoff == maxBackoff {
		s.log.network.startRefresh()
	}
	if wait.Sleep(ctx, backoff/2+rand.N(backoff/2)) != nil {
		return newUnavailableError(ctx, refusal)
	}
	return s.checkConfiguration()
}

func (s *serverCall) checkConfiguration() error {
	if s.log.network.current.Load() != s.log || s.log.nodeSet.Load() != s.nodeSet {
		return errReconfigured
	}
	return nil
}

// tryServers calls one replica, and the others too if that one is silent or
// fails. It leaves a refusal, even for overload, to its caller.
func (s *serverCall) tryServers(ctx context.Context, isRetry bool) (_ []byte, outcome error) {
	startedAt := readUptime()
	defer func() {
		if outcome == nil {
			s.balancer.noteSuccess(s.route, readUptime()-startedAt)
		}
	}()
	index := s.balancer.startCall(s.seed, isRetry, startedAt)
	first, hedgeTime := s.balancer.servers[index], time.Now().Add(s.getDelay())
	call := first.Start(ctx, s.route, s.request)
	if response, isComplete := first.awaitCall(ctx, &call, hedgeTime); isComplete {
		s.balancer.finishCall(index, startedAt, readUptime(), nil)
		return response, nil
	}
	// The default timeout belongs to the failover, whose end cancels the first call.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedge := &struct {
		// firstFailed is closed when the first replica's call fails.
		firstFailed chan struct{}
		// finished is done when the failover has set response and err.
		finished sync.WaitGroup
		response []byte
		err      error
	}{firstFailed: make(chan struct{})}
	hedge.finished.Add(1)
	timer := time.AfterFunc(time.Until(hedgeTime), func() {
		defer cancel()
		defer hedge.finished.Done()
		waitWhileBusy(ctx, first, hedge.firstFailed)
		hedge.response, hedge.err = s.failOver(ctx, first, hedge.firstFailed)
	})
	response, err := first.finishCall(ctx, &call)
	s.balancer.finishCall(index, startedAt, readUptime(), err)
	switch stopped := timer.Stop(); {
	case err == nil || isRefusal(err) || protocol.HasCode(err, protocol.CodeOverloaded):
		return response, err
	case stopped:
		close(hedge.firstFailed)
		return s.failOver(ctx, first, hedge.firstFailed)
	}
	close(hedge.firstFailed)
	hedge.finished.Wait()
	return hedge.response, hedge.err
}

func (s *serverCall) getDelay() time.Duration {
	return s.balancer.getHedgeDelay(s.route) + time.Duration(len(s.request))*hedgeDelayPerByte
}

// waitWhileBusy wakes only when first could next count as silent, because an overload has thousands of such waits.
func waitWhileBusy(ctx context.Context, first *node, firstFailed <-chan struct{}) {
	for deadline := time.Now().Add(maxBusyWait); time.Now().Before(deadline); {
		untilSilent := hedgeDelay - first.getSilence()
		if untilSilent <= 0 {
			first.suspend()
			return
		}
		select {
		case <-time.After(min(untilSilent, time.Until(deadline))):
		case <-firstFailed:
			return
		case <-ctx.Done():
			return
		}
	}
}

// failOver tries every replica, first last, until one answers. An
// overload ends it only after firstFailed, because first may have admitted the call.
func (s *serverCall) failOver(ctx context.Context, first *node, firstFailed <-chan struct{}) ([]byte, error) {
	ctx, cancel := withDefaultDeadline(ctx, s.deadline)
	defer cancel()
	if s.balancer.failovers.Acquire(ctx, 1) != nil {
		return nil, newUnavailableError(ctx, nil)
	}
	defer s.balancer.failovers.Release(1)
	defer time.AfterFunc(serverOutageDelay, func() { s.log.network.startRefresh() }).Stop()
	others := slices.DeleteFunc(orderNodes(s.balancer.servers, s.seed), func(n *node) bool { return n == first })
	return hedgedCall[[]byte]{
		nodes: append(others, first), delay: s.getDelay(), waitsForBusy: true,
		attempt: func(ctx context.Context, server *node) ([]byte, error) {
			if err := s.checkConfiguration(); err != nil {
				return nil, err
			}
			return server.call(ctx, s.route, s.request)
		},
		isFatal: func(err error) bool {
			select {
			case <-firstFailed:
				if protocol.HasCode(err, protocol.CodeOverloaded) {
					return true
				}
			default:
			}
			return isRefusal(err) || errors.Is(err, errReconfigured)
		},
	}.getFirst(ctx)
}
