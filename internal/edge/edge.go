package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/edgelist"
	"github.com/tallyrod/tallyrod/internal/platform/logconfig"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/quota"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/relay"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	defaultTickInterval = 6 * time.Millisecond
	edgeListInterval    = time.Second
	maxQueryBytes       = 8 << 10
	// drainTimeout bounds the wait for unanswered calls in a planned stop.
	drainTimeout  = time.Second
	drainInterval = 25 * time.Millisecond
)

var (
	errOverloaded = &protocol.Error{Code: protocol.CodeOverloaded, Message: "this edge has too many unanswered requests", RetryAfter: minOutageRetryTime}
	errStopping   = protocol.Errorf(protocol.CodeUnavailable, "this edge is stopping")
	errRetired    = protocol.Errorf(protocol.CodeUnavailable, "the log of this edge has a successor")
)

// Config is the configuration of one edge.
type Config struct {
	// KeyFile is only the edge's TLS identity, and DataDirectory holds only a lock and the temporary files of slow downloads.
	node.Config `yaml:",inline"`
	// Generation selects the log: 0 is the one in the genesis file.
	Generation uint64 `yaml:"generation,omitempty"`
	// TickInterval is the minimum time between two batches of reads (default 6 ms).
	TickInterval time.Duration `yaml:"tick_interval,omitempty"`
}

type edge struct {
	configurations *logconfig.Cache
	takeovers      *logconfig.Takeovers
	config         Config
	node           *node.Node
	log            *protocol.Log
	ledger         *rpc.Client
	relay          *relay.Relay
	advertiser     *edgelist.Advertiser
	edgeList       atomic.Pointer[protocol.EdgeList]
	upstream       atomic.Pointer[upstream]
	metrics        *metrics
	// serverSeed orders the servers during one tick.
	serverSeed atomic.Uint32

	reads     *queue.Queue[*readCall]
	shares    *admission.ShareController
	startTime time.Time
	// pendingKeys counts the keys of the reads that wait for a batch or its answer.
	pendingKeys    quota.Quota
	forwardedCalls quota.Quota
	hashes         hashCache
	confirmations  confirmationCache
	// calls are the goroutines that wait for a server.
	calls sync.WaitGroup

	isStopping, isRetired atomic.Bool
	// needsProbe says that the latest batch or probe has failed.
	needsProbe atomic.Bool
	outage     outageDetector
}

// Run serves until ctx ends. It then refuses new reads and writes, and answers the admitted ones for up to a second.
func Run(ctx context.Context, config Config) (err error) {
	if config.TickInterval < 0 || config.TickInterval > time.Second {
		return node.ConfigError{Err: fmt.Errorf("tick_interval is %s; expected 0 to 1s", config.TickInterval)}
	}
	config.TickInterval = cmp.Or(config.TickInterval, defaultTickInterval)
	e := &edge{config: config, reads: queue.New[*readCall](), shares: admission.NewShareController(0, config.TickInterval), startTime: time.Now()}
	if e.node, err = node.Open(config.Config, "edge"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.node.Close()) }()
	if err := e.open(ctx); err != nil {
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The caller stopped the edge.
		}
		return err
	}
	defer func() { e.upstream.Load().close() }()
	return e.serve(ctx)
}

func (e *edge) open(ctx context.Context) (err error) {
	if e.ledger, err = rpc.NewClient(e.node.Genesis, rpc.Options{Dial: e.node.Dial}); err != nil {
		return err
	}
	if e.configurations, err = logconfig.WaitForGeneration(ctx, e.node, e.ledger, e.config.Generation); err != nil {
		return err
	}
	configurations := e.configurations.ListConfigurations()
	e.log, e.takeovers = protocol.NewLog(configurations[0].Descriptor, nil), logconfig.NewTakeovers(e.node, e.ledger, configurations)
	public := e.node.PublicServer
	public.EnableDirectWrites()
	e.metrics, e.advertiser = newMetrics(e.node.Registry), edgelist.NewAdvertiser(public)
	e.relay = relay.New(public, relay.Options{
		Genesis: e.node.Genesis, Configuration: &configurations[0], Dial: e.node.Dial, Prove: e.proveUnderHead, QueryServer: e.queryServer, Registry: e.node.Registry,
	})
	public.Handle(protocol.RouteRead, receipt.MaxReadRequestBytes, func(call *inbound.Call) { e.admitRead(call, false) })
	public.Handle(protocol.RouteConfirmedRead, receipt.MaxReadRequestBytes, func(call *inbound.Call) { e.admitRead(call, true) })
	public.Handle(protocol.RouteConfirmation, maxQueryBytes, inbound.BlockingWire(e.answerConfirmation))
	e.registerForwardedRoutes()
	return e.setServers(configurations[len(configurations)-1].Servers)
}

func (e *edge) serve(callerCtx context.Context) error {
	defer e.calls.Wait()
	ctx, stop := context.WithCancel(context.WithoutCancel(callerCtx))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{e.node.Serve, e.relay.Run, e.runTicks, e.followLedger, e.takeovers.Run, e.followEdgeList, e.trackOutageScope} {
		group.Go(func() error { return task(ctx) })
	}
	select {
	case <-callerCtx.Done():
		e.drain(ctx)
	case <-ctx.Done():
	}
	stop()
	return group.Wait()
}

func (e *edge) drain(ctx context.Context) {
	e.isStopping.Store(true)
	e.node.SetNotReady(errStopping.Error())
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	_ = wait.Until(ctx, drainInterval, func() (bool, error) { return e.node.PublicServer.Stats().Calls == 0, nil })
	_ = wait.Sleep(ctx, drainInterval) // The last responses leave their sockets.
}

func (e *edge) checkServing() error {
	switch {
	case e.isStopping.Load():
		return errStopping
	case e.isRetired.Load():
		return errRetired
	}
	return nil
}

// followLedger applies the log's final configurations.
func (e *edge) followLedger(ctx context.Context) error {
	_ = e.ledger.FollowStates(ctx, func(update rpc.Update) { // It returns when ctx ends.
		if err := e.applyUpdate(update); err != nil {
			e.node.Logger.Error("cannot process a ledger update", "height", update.Final.Header.Height, "error", err)
		}
	})
	return nil
}

func (e *edge) applyUpdate(update rpc.Update) error {
	state, err := contract.DecodeState(update.Final.State)
	if err != nil {
		return err
	}
	log := state.FindGeneration(e.config.Generation)
	if log == nil {
		return nil
	}
	e.isRetired.Store(state.LatestLog().ID != log.ID)
	parameters, finalHeight := e.node.Genesis.Ledger, update.Final.Header.Height
	e.takeovers.SetFinalState(update.GetProvenFinal(), log.ListActiveConfigurations(parameters, finalHeight), log.GetOwnerPolicy())
	e.relay.SetConfiguration(log.FindAcknowledgingConfiguration(parameters, update.Tip.Header.Height, finalHeight))
	e.relay.SetFinalSequence(log.LatestConfiguration().Sequence)
	return errors.Join(e.setServers(log.LatestConfiguration().Servers), e.configurations.Update(log))
}

// followEdgeList copies the servers' list of edges. The edge is ready while that and probeServers succeed.
func (e *edge) followEdgeList(ctx context.Context) error {
	for digest := (protocol.Hash{}); ctx.Err() == nil; _ = wait.Sleep(ctx, edgeListInterval) {
		var response protocol.EdgesResponse
		listErr := e.queryServer(ctx, protocol.RouteEdges, &digest, &response)
		e.outage.isCutOff.Store(listErr != nil)
		if err := cmp.Or(listErr, e.probeServers(ctx), e.checkServing()); err != nil {
			e.node.SetNotReady(err.Error())
			continue
		}
		if response.Edges != nil {
			digest = response.Edges.ComputeDigest()
			e.advertiser.SetEdges(*response.Edges)
			e.edgeList.Store(response.Edges)
		}
		e.node.SetReady()
	}
	return nil
}

// probeServers reads one record after a failed batch, because a server without a leader still lists the edges.
func (e *edge) probeServers(ctx context.Context) error {
	if !e.needsProbe.Load() {
		return nil
	}
	err := e.queryServer(ctx, protocol.RouteRead, newProbeRequest(), new(protocol.ReadResponse))
	if e.needsProbe.Store(err != nil); err == nil {
		e.outage.isStalled.Store(false)
	}
	return err
}
