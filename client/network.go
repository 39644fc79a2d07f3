package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	defaultHTTPConnections = 1024
	// maxConcurrentDeliveries bounds the attestations that a process has in flight.
	maxConcurrentDeliveries = 4096
	// A process offers the ledger no more direct attestations than all clients together can get into its blocks.
	directPostsPerBlock, directPostBurst = 8, 256
)

// Network is what the clients of one process share: the genesis, the
// connections, the health of each node and the verified state of the audit.
// It is safe for concurrent use.
type Network struct {
	genesis  *protocol.Genesis
	ledgerID protocol.Hash
	options  NetworkOptions
	// getLedger creates its client on demand, because most sessions never call a validator.
	getLedger func() (*rpc.Client, error)
	// ctx bounds background work; Close ends it.
	ctx    context.Context
	cancel context.CancelFunc
	// deliveryLimiter bounds the attestations in flight, and lowers the bound while they time out.
	deliveryLimiter routing.Limiter
	roundTrip       routing.RoundTrip
	directPosts     *rate.Limiter
	// clientCount includes the closed clients.
	clientCount atomic.Int64
	// current is the directory's latest known log.
	current          atomic.Pointer[auditedLog]
	refresh          sharedFetch[*ledgerState]
	finalStateSample sharedFetch[*contract.State]
	status           *statusChecker
	memberDials      memberDials

	nodesMutex sync.Mutex
	nodes      map[nodeKey]*routing.Node

	// reports maps a sharedReportKey to the function that returns its result.
	reports sync.Map
	// tickets maps the protocol.Endpoint of each connection to its *transport.TicketCache.
	tickets sync.Map

	logsMutex sync.Mutex
	logs      map[protocol.Hash]*auditedLog
}

// auditedLog is one log of the directory and what the process knows about it.
type auditedLog struct {
	*protocol.Log
	network *Network
	nodeSet atomic.Pointer[nodeSet]
	// status never has a later configuration than nodeSet.
	status   atomic.Pointer[session.LogStatus]
	boundary sharedFetch[timedBoundary]
	// relayedStatus is the request of resolveConfiguration.
	relayedStatus sharedFetch[struct{}]
	// confirmations maps a recent view to the *protocol.DetachedConfirmation that a client has verified.
	confirmations sync.Map

	mutex    sync.Mutex
	progress protocol.Progress
	// writers are the clients with receipted or saved writes. It is nil unless trackWrites runs.
	writers map[*Client]struct{}
}

// nodeSet is the set of a log's nodes. Only its edges change.
type nodeSet struct {
	// configurations starts with one that is or was in force; later ones follow in order.
	configurations []protocol.LogConfiguration
	servers        []*routing.Node
	provider       atomic.Pointer[provider]
	// edgeRefreshTime is the uptime at which to ask for the edges.
	edgeRefreshTime atomic.Int64
	// groups is indexed by configuration, then by group.
	groups [][][]*routing.Node
	// lifetime ends, by markReplaced, when the log has a later node set or a successor.
	lifetime     context.Context
	markReplaced context.CancelFunc
}

func (r *nodeSet) getSequence() uint64 { return r.configurations[len(r.configurations)-1].Sequence }

func (r *nodeSet) getServers() []protocol.Endpoint {
	return r.configurations[len(r.configurations)-1].Servers
}

type nodeKind uint8

const (
	// kindAuditor is an aggregator or a validator.
	kindAuditor nodeKind = iota
	kindServer
	// kindEdge is separate because the provider may name and remove edges at will.
	kindEdge
)

type nodeKey struct {
	protocol.Endpoint
	kind nodeKind
}

// NewNetwork returns a Network for the ledger and directory of genesis. It connects on demand.
func NewNetwork(genesis *protocol.Genesis, options NetworkOptions) (*Network, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return newValidatedNetwork(genesis, genesis.ID(), options)
}

// NewIsolatedNetwork returns a Network that shares only the genesis with n. It is
// for a process that opens thousands a second, because it skips the validation of every node's key.
func (n *Network) NewIsolatedNetwork(options NetworkOptions) (*Network, error) {
	return newValidatedNetwork(n.genesis, n.ledgerID, options)
}

func newValidatedNetwork(genesis *protocol.Genesis, ledgerID protocol.Hash, options NetworkOptions) (*Network, error) {
	if err := options.Transport.validate(); err != nil {
		return nil, err
	}
	if options.MaxConnections < 0 {
		return nil, fmt.Errorf("%w: MaxConnections is %d", ErrInvalid, options.MaxConnections)
	}
	if options.MaxConnections == 0 && options.Transport != TransportStream {
		options.MaxConnections = defaultHTTPConnections
	}
	n := &Network{
		genesis: genesis, ledgerID: ledgerID, options: options, deliveryLimiter: routing.Limiter{MaxCallCount: maxConcurrentDeliveries},
		directPosts: rate.NewLimiter(rate.Every(genesis.Ledger.BlockInterval()/directPostsPerBlock), directPostBurst),
		nodes:       map[nodeKey]*routing.Node{}, logs: map[protocol.Hash]*auditedLog{},
	}
	n.status = newStatusChecker(n)
	if options.RoundTrip > 0 {
		n.roundTrip.AddSample(options.RoundTrip)
	}
	_, err := n.adoptStatus(session.LogFacts{}, []protocol.LogConfiguration{genesis.Log})
	if err != nil {
		return nil, err
	}
	n.getLedger = sync.OnceValues(func() (*rpc.Client, error) {
		return rpc.NewClient(genesis, rpc.Options{Dial: n.dialValidator, Cache: options.SignatureCache, RoundTrip: &n.roundTrip})
	})
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n, nil
}

// Genesis returns the genesis, which must not be modified.
func (n *Network) Genesis() *protocol.Genesis { return n.genesis }

// GetVerifierKey returns the C2SP verifier key for the checkpoints of the directory's latest known log.
func (n *Network) GetVerifierKey() string { return n.current.Load().FormatVerifierKey() }

// Close ends background work and closes the connections. Close the clients first, so that they can attest.
func (n *Network) Close() {
	n.cancel()
	n.nodesMutex.Lock()
	defer n.nodesMutex.Unlock()
	for _, connected := range n.nodes {
		connected.Close()
	}
	n.nodes = nil
}

func (n *Network) dialValidator(endpoint protocol.Endpoint) (*transport.Client, error) {
	validator, err := n.getNode(endpoint)
	if err != nil {
		return nil, err
	}
	return validator.Client, nil
}

func (n *Network) getNode(endpoint protocol.Endpoint) (*routing.Node, error) {
	return n.getNodeByKey(nodeKey{Endpoint: endpoint})
}

func (n *Network) getNodeByKey(key nodeKey) (*routing.Node, error) {
	n.nodesMutex.Lock()
	defer n.nodesMutex.Unlock()
	if n.nodes == nil {
		return nil, ErrClosed
	}
	if n.nodes[key] == nil {
		target := key.Override(n.options.EndpointOverrides)
		var onDial func(time.Time, transport.DialStage)
		if key.kind == kindAuditor && !slices.Contains(n.genesis.Validators, key.Endpoint) {
			onDial = func(start time.Time, stage transport.DialStage) { n.recordMemberDial(key.PublicKey, start, stage) }
		}
		connection, err := transport.NewClient(target, transport.ClientOptions{
			Stream: n.options.Transport == TransportStream, MaxConnections: n.options.MaxConnections, PrefersOneConnection: true,
			HasDialBudget: key.kind != kindAuditor, Dial: n.options.Dial, OnDial: onDial, SessionCache: n.getTicketCache(target),
		})
		if err != nil {
			return nil, err
		}
		n.nodes[key] = routing.NewNode(connection)
	}
	return n.nodes[key], nil
}

func (n *Network) getTicketCache(target protocol.Endpoint) *transport.TicketCache {
	cache, _ := n.tickets.LoadOrStore(target, new(transport.TicketCache))
	return cache.(*transport.TicketCache)
}

func (n *Network) getNodes(endpoints []protocol.Endpoint) ([]*routing.Node, error) {
	return n.getNodesOfKind(endpoints, kindAuditor)
}

func (n *Network) getNodesOfKind(endpoints []protocol.Endpoint, kind nodeKind) (nodes []*routing.Node, err error) {
	nodes = make([]*routing.Node, len(endpoints))
	for index, endpoint := range endpoints {
		if nodes[index], err = n.getNodeByKey(nodeKey{endpoint, kind}); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

func (n *Network) newNodeSet(log *auditedLog, configurations []protocol.LogConfiguration) (*nodeSet, error) {
	servers, err := n.getNodesOfKind(configurations[len(configurations)-1].Servers, kindServer)
	if err != nil {
		return nil, err
	}
	result := &nodeSet{configurations: configurations, servers: servers, groups: make([][][]*routing.Node, len(configurations))}
	result.lifetime, result.markReplaced = context.WithCancel(context.Background())
	result.provider.Store(&provider{Balancer: log.newBalancer(result, nil, servers)})
	result.edgeRefreshTime.Store(int64(routing.ReadUptime() + edgeRetryInterval))
	for index, configuration := range configurations {
		for _, group := range configuration.AggregatorGroups {
			members, err := n.getNodes(group)
			if err != nil {
				return nil, err
			}
			result.groups[index] = append(result.groups[index], members)
		}
	}
	return result, nil
}

// adoptStatus takes verified facts and configurations of one log, unless later ones are known.
func (n *Network) adoptStatus(facts session.LogFacts, configurations []protocol.LogConfiguration) (*auditedLog, error) {
	n.logsMutex.Lock()
	defer n.logsMutex.Unlock()
	status := session.NewLogStatus(n.ledgerID, configurations, n.options.SignatureCache)
	log := n.logs[status.ID]
	if log == nil {
		log = &auditedLog{Log: status.Log, network: n}
		log.status.Store(status)
	}
	if known := log.nodeSet.Load(); known == nil || status.GetSequence() > known.getSequence() {
		next, err := n.newNodeSet(log, configurations)
		if err != nil {
			return nil, err
		}
		if known != nil {
			defer known.markReplaced()
		}
		if known != nil && n.usesEdges(next) {
			previous := known.provider.Load()
			_ = log.setEdges(next, previous.edgesDigest, previous.endpoints) // without the edges, calls go to the servers
		}
		log.nodeSet.Store(next)
	}
	n.logs[status.ID] = log
	log.mergeStatus(facts, configurations)
	if current := n.current.Load(); current == nil {
		n.current.Store(log)
	} else if log.Generation > current.Generation {
		n.current.Store(log)
		current.nodeSet.Load().markReplaced()
	}
	return log, nil
}

func (n *Network) findLog(id protocol.Hash) (*auditedLog, error) {
	n.logsMutex.Lock()
	defer n.logsMutex.Unlock()
	if n.logs[id] == nil {
		return nil, fmt.Errorf("%w: log %s is not a known log of this directory", ErrNotFound, id)
	}
	return n.logs[id], nil
}

func (l *auditedLog) mergeStatus(facts session.LogFacts, configurations []protocol.LogConfiguration) {
	for known := l.status.Load(); !l.status.CompareAndSwap(known, known.Merge(facts, configurations)); {
		known = l.status.Load()
	}
}

// findConfiguration returns the index of the configuration that audits epoch.
func (r *nodeSet) findConfiguration(epoch uint64) (index int) {
	for index+1 < len(r.configurations) && r.configurations[index+1].FirstEpoch <= epoch {
		index++
	}
	return index
}

// listAggregators returns the aggregators in force, in the order that seed selects, then the scheduled ones.
func (l *auditedLog) listAggregators(seed uint32) (aggregators []*routing.Node) {
	nodes := l.nodeSet.Load()
	for _, groups := range nodes.groups[nodes.findConfiguration(l.status.Load().Epoch):] {
		for _, member := range routing.OrderNodes(slices.Concat(groups...), seed) {
			if !slices.Contains(aggregators, member) {
				aggregators = append(aggregators, member)
			}
		}
	}
	return aggregators
}

// listHolders returns every node that holds the log, the aggregators first.
func (l *auditedLog) listHolders(seed uint32) []*routing.Node {
	return append(l.listAggregators(seed), routing.OrderNodes(l.nodeSet.Load().servers, seed)...)
}
