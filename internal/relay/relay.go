// Package relay forwards clients' attestations and queries to the aggregators and the validators, in
// batches, so that a client needs no connection but the one to its provider. Every answer is signed or proven,
// so a relay is not trusted. It verifies the answers only to keep a faulty node from spoiling them.
package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxRequestBytes = 8 << 10
	// batchTimeout ends a batch before its clients take the relay for silent, which they do after 1 s or more.
	batchTimeout = 900 * time.Millisecond
)

var (
	errOverloaded = protocol.Errorf(protocol.CodeOverloaded, "this relay has too many unanswered requests")
	errNoQuorum   = protocol.Errorf(protocol.CodeUnavailable, "no quorum of aggregators answered the relay in time")
)

// Options configure a Relay.
type Options struct {
	Genesis *protocol.Genesis
	// Configuration is the log's until SetConfiguration.
	Configuration *protocol.LogConfiguration
	// Dial returns the shared client of an aggregator or a validator.
	Dial func(protocol.Endpoint) (*transport.Client, error)
	// Prove returns the proof of positions under head, or an error if head is not on the provider's log.
	// Without it, the relay answers no progress queries.
	Prove func(ctx context.Context, head protocol.TreeHead, positions []uint64) (protocol.RangeProof, error)
	// QueryServer, if set, gets the batches of status requests, so that the validators' load does not grow with the edges.
	// The relay asks the validators itself only if that fails or is late.
	QueryServer func(ctx context.Context, route string, request, response wire.Message) error
	Registry    prometheus.Registerer
}

// Relay serves the relay routes of one log.
type Relay struct {
	options       Options
	ledgerID      protocol.Hash
	log           *protocol.Log
	configuration atomic.Pointer[protocol.LogConfiguration]
	calls         *prometheus.CounterVec

	attestations   *batcher[*attestationCall]
	boundaries     *batcher[*inbound.Call]
	statusRequests *batcher[statusCall]
	notices        *noticeCache
	progress       progressFeed
	status         statusFeed

	mutex sync.Mutex
	// nodes retains the health of each aggregator and validator between batches.
	nodes map[protocol.Endpoint]*routing.Node
}

// NewStatusRelay returns the relay of a validator, which needs no Configuration. It answers only status requests, while run runs.
func NewStatusRelay(server *inbound.Server, options Options) (run func(context.Context)) {
	return newRelay(server, options).runStatusBatches
}

func newRelay(server *inbound.Server, options Options) *Relay {
	r := &Relay{
		options: options, ledgerID: options.Genesis.ID(), nodes: map[protocol.Endpoint]*routing.Node{},
		statusRequests: newBatcher[statusCall](maxPendingStatuses/4, maxPendingStatuses),
		calls: promauto.With(options.Registry).NewCounterVec(
			prometheus.CounterOpts{Name: "tallyrod_relay_calls_total", Help: "Relayed attestations, boundary queries and status requests."}, []string{"route", "result"}),
	}
	server.Handle(protocol.RouteRelayStatus, maxRequestBytes, r.admitStatusRequest)
	return r
}

// New returns a relay that answers on server while Run runs.
func New(server *inbound.Server, options Options) *Relay {
	r := newRelay(server, options)
	r.log, r.notices = protocol.NewLog(options.Configuration.Descriptor, protocol.NewSignatureCache(1<<10)), newNoticeCache()
	r.attestations = newBatcher[*attestationCall](fullAttestationCount, maxPendingAttestations)
	r.attestations.hasFailed = hasNoQuorum
	r.boundaries = newBatcher[*inbound.Call](maxPendingBoundaries/4, maxPendingBoundaries)
	r.SetConfiguration(options.Configuration)
	server.Handle(protocol.RouteRelayAttest, maxRequestBytes, r.admitAttestation)
	server.Handle(protocol.RouteRelayBoundary, len(protocol.Hash{}), r.admitBoundaryQuery)
	server.Handle(protocol.RouteLogStatus, 0, inbound.BlockingWire(r.answerStatus))
	if options.Prove != nil {
		server.Handle(protocol.RouteRelayViolation, maxRequestBytes, r.admitViolationQuery)
		server.Handle(protocol.RouteProgress, maxRequestBytes, inbound.BlockingWire(r.answerProgress))
	}
	return r
}

// SetConfiguration takes the final configuration that audits the first open epoch, under which the aggregators sign. It must not be modified afterwards.
func (r *Relay) SetConfiguration(configuration *protocol.LogConfiguration) {
	r.configuration.Store(configuration)
}

// Run forwards requests until ctx ends. It returns nil.
func (r *Relay) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { r.attestations.run(ctx, attestationInterval, r.relayAttestations) })
	tasks.Go(func() { r.boundaries.run(ctx, boundaryInterval, r.relayBoundaryQueries) })
	tasks.Go(func() { r.runStatusBatches(ctx) })
	tasks.Go(func() { r.followStatus(ctx) })
	if r.options.Prove != nil {
		r.followProgress(ctx)
	}
	tasks.Wait()
	return nil
}

// dialNodes returns the nodes of the valid endpoints, and the index of each among endpoints.
func (r *Relay) dialNodes(endpoints []protocol.Endpoint) (nodes []*routing.Node, indexes map[*routing.Node]int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	indexes = make(map[*routing.Node]int, len(endpoints))
	for index, endpoint := range endpoints {
		client, err := r.options.Dial(endpoint)
		if err != nil {
			continue
		}
		if known := r.nodes[endpoint]; known == nil || known.Client != client {
			r.nodes[endpoint] = routing.NewNode(client)
		}
		nodes, indexes[r.nodes[endpoint]] = append(nodes, r.nodes[endpoint]), index
	}
	return nodes, indexes
}

func (r *Relay) callNode(ctx context.Context, endpoint protocol.Endpoint, route string, request []byte, response wire.Message) error {
	client, err := r.options.Dial(endpoint)
	if err != nil {
		return err
	}
	encoded, err := client.Call(ctx, route, request)
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

// finishCall answers a call on route with response, or else with err.
func (r *Relay) finishCall(route string, call *inbound.Call, response wire.Message, err error) {
	if err != nil {
		r.calls.WithLabelValues(route, "failed").Inc()
		call.Fail(err)
		return
	}
	r.calls.WithLabelValues(route, "answered").Inc()
	wire.Transform(response, func(encoded []byte) any { call.Respond(encoded); return nil })
}
