package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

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

// SetServer sends the client's operations to endpoint only; nil restores the directory's servers.
func (c *Client) SetServer(endpoint *protocol.Endpoint) {
	if endpoint != nil {
		endpoint = new(*endpoint)
	}
	c.server.Store(endpoint)
}

func withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, found := ctx.Deadline(); found {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, DefaultTimeout)
}

// serverCall is one request to the replicas of a log.
type serverCall struct {
	log     *auditedLog
	nodeSet *nodeSet
	servers []*node
	seed    uint32
	route   string
	request []byte

	startedAt time.Time

	// firstFailed is closed when the first replica's call fails during a concurrent failover.
	firstFailed chan struct{}
	// failover is done when a concurrent failover has set response and err.
	failover sync.WaitGroup
	response []byte
	err      error
}

// callServer returns the first response of any replica. The usual call is
// answered by the client's own replica, on the calling goroutine.
func (c *Client) callServer(ctx context.Context, log *auditedLog, route string, request []byte) ([]byte, error) {
	call := &serverCall{log: log, nodeSet: log.nodeSet.Load(), seed: c.seed, route: route, request: request, startedAt: time.Now(), firstFailed: make(chan struct{})}
	call.servers = call.nodeSet.servers
	override := getServerOverride(ctx)
	if override == nil {
		override = c.server.Load()
	}
	if override != nil {
		server, err := c.network.getNode(*override)
		if err != nil {
			return nil, err
		}
		call.servers = []*node{server}
	}
	// The default timeout belongs to the failover, whose end cancels the first call, so the usual call has one timer.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := selectNode(call.servers, c.seed)
	call.failover.Add(1)
	timer := time.AfterFunc(call.getDelay(), func() {
		defer cancel()
		defer call.failover.Done()
		call.waitWhileBusy(ctx, first)
		call.response, call.err = call.failOver(ctx, first)
	})
	response, err := first.call(ctx, route, request)
	switch stopped := timer.Stop(); {
	case err == nil || isRefusal(err):
		return response, err
	case stopped:
		return call.failOver(ctx, first)
	}
	close(call.firstFailed)
	call.failover.Wait()
	return call.response, call.err
}

func (s *serverCall) getDelay() time.Duration {
	return hedgeDelay + time.Duration(len(s.request))*hedgeDelayPerByte
}

// waitWhileBusy wakes only when first could next count as silent, because an overload has thousands of such waits.
func (s *serverCall) waitWhileBusy(ctx context.Context, first *node) {
	for deadline := time.Now().Add(maxBusyWait); time.Now().Before(deadline); {
		untilSilent := hedgeDelay - first.getSilence()
		if untilSilent <= 0 {
			first.suspend()
			return
		}
		select {
		case <-time.After(min(untilSilent, time.Until(deadline))):
		case <-s.firstFailed:
			return
		case <-ctx.Done():
			return
		}
	}
}

// failOver tries every replica, first last, until one answers.
func (s *serverCall) failOver(ctx context.Context, first *node) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, newUnavailableError(ctx, nil)
	}
	if _, found := ctx.Deadline(); !found {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, s.startedAt.Add(DefaultTimeout))
		defer cancel()
	}
	network := s.log.network
	defer time.AfterFunc(serverOutageDelay, func() { network.startRefresh() }).Stop()
	others := slices.DeleteFunc(orderNodes(s.servers, s.seed), func(n *node) bool { return n == first })
	return hedgedCall[[]byte]{
		nodes: append(others, first), delay: s.getDelay(), waitsForBusy: true,
		attempt: func(ctx context.Context, server *node) ([]byte, error) {
			if network.current.Load() != s.log || s.log.nodeSet.Load() != s.nodeSet {
				return nil, errReconfigured
			}
			return server.call(ctx, s.route, s.request)
		},
		isFatal: func(err error) bool { return isRefusal(err) || errors.Is(err, errReconfigured) },
	}.getFirst(ctx)
}
